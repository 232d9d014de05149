# An eviction outlasted its conflict

**Found by** a model that rechecked the fixes for evictions and pending fences: `recheck3-agent-locked-out-after-leader-change`, `recheck3-old-node-evicts-successor` and `recheck3-delete-conflict-is-undone`. All came with [the stored evictions](evicted-clone-returns.md).

**Symptoms.** Every node refused the only machine: one with the agent after a change of leader, a successor beside nodes of 0.3.0, and one that connected right after `delete conflict`.

**Causes.** Only the leader's memory said that the host has the agent, and a refused host cannot say it again. And a node reports `Evicted` for 30 s after its last refusal, which the leader took for an unrecorded eviction by a leader of 0.3.0.

**Fix.** The record keeps `has_evicted_agent`, and `has_ended_eviction`, after which no report is adopted. Adopting only from a node's first report would have restored the eviction at a change of leader.

**Cost.** A new leader keeps the eviction of a host with the agent for 30 s, so that running clones can conflict again. If a controller of 0.3.0 leads after an eviction has ended, a further one that it orders for that host is not adopted.

**Tests.** `eviction_of_a_host_with_the_agent_expires_under_the_next_leader`, `late_report_restores_no_eviction_that_has_ended` and `eviction_that_no_leader_has_recorded_is_adopted`.
