# A target whose clock was stopped acknowledged writes after `recover volume`

**Found by** a model that reviewed the fix for [cut-off nodes](cut-off-nodes-serve.md), and shown in the simulator. No script stops a machine's clock.

**Symptom.** Both required members are paused with their clocks stopped, and the volume is recovered from a stale member. Resumed while cut off, they acknowledge writes for up to 7 s, which are lost.

**Cause.** The leader took 8 s on its own clock as proof that a lease had expired on another machine's.

**Fix.** No command relies on a lease. `recover volume` needs `--powered-off` for the absent nodes unless a connected node has a member for which every target waits. That member stays and is fenced, or it is damaged and answers no target. `replace node` and `delete disk` already had that rule. The wait for the lease and the leader's evidence for it are removed.

**Kept.** The lease still limits the loss after a wrong statement. Removing it would change both protocols, and so would removing the tag `has_unfenced_target`, which is no longer set.

**Rejected.** Accepting the command and waiting until the new target has fenced the absent members: dead nodes never answer, so the usual case would hang after the record had changed. A reset control stream proves no exit either, because a proxy or firewall can send it.

**Cost.** A recovery from a stale replica whose required members are all absent is never unattended, and the operator must be able to power those nodes off. It no longer takes 8 s.

**Tests.** The simulator's `salvage_loses_no_write_of_a_target_whose_clock_was_stopped` and `salvage_from_a_stale_member_needs_no_statement_*`, the scenarios `absent_targets`, and `members_that_only_their_host_reaches_*` on real processes.
