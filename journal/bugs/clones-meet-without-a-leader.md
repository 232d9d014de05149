# Clones that met while no controller led both wrote

**Found by** a model that rechecked the fixes for evictions: `recheck3-clones-both-write-after-leader-outage`. Release 0.3.0 has it too.

**Symptom.** A clone got the one path that the owner lacked, and was refused on the others. The controller returned 14 s later, and both kept their paths. After 35 s there was not even a warning.

**Cause.** A node judged its association's age at the time when it heard of the conflict, not at the first refusal. And a conflict expired after 30 s, whether or not a leader, or every node, had heard of it.

**Fix.** A node keeps a conflict until its entry is ambiguous. It reports the ages of the conflict and of its association, and the leader compares each association with the earliest conflict. If a node is unreachable when a conflict would end, and has reported no association, its path is evicted.

**Cost.** A conflict that a leader hears late still stops new paths for 30 s, and evicts every path that is newer than it. Without the agent, a conflict beside an absent node needs `delete conflict`. Nodes of 0.3.0 report no ages, and judge as before.

**Three gaps remained,** which a model found by reading and the simulator then showed.

| Gap | Fix |
|---|---|
| The leader acknowledged a conflict, and stopped before it had committed the eviction | A node's conflict does not expire without a leader's heartbeats |
| The refusing nodes restarted before a leader had heard them | A node keeps the conflict in its inventory with its revision, and its next run reports it in `Hello`. If the host's record is no newer, the leader evicts that node's path before the snapshot, and keeps one other |
| A successor was refused for 30 s, and inherited the eviction of an absent node | A takeover ends the conflict on the nodes, also across its fence, and no eviction follows from that end |

After such a restart the ages are lost, so the path that stays may be the clone's. A first version had no revision and dropped the entry after 5 s, so a node that crashed sooner reopened an ended conflict (`recheck8-returning-node-reopens-ended-conflict`).

**Open.** A node that crashes within the one save after its refusal still forgets it, and no fix exists. Move that crash to just before the clone's Connect arrives: every disk and every other process then holds the same, and no node has seen two machines. That run is [two clones on different nodes](clones-on-different-nodes.md), which cannot be told from one machine. So a remedy could only shorten the window:

| Design | Why it fails |
|---|---|
| Save before the refusal | The crash then ends the Connect with a transport error, which `nvme connect` does not repeat either |
| Tell the peers at the refusal | A new replication message, and a crash before it is sent is the same case |
| After a node's crash, evict the associations that began shortly before it | An eviction lasts until `delete conflict`, so one machine that booted before a crash would lose its working paths. If it ended by itself, the clone's kernel would reconnect |
| Admit no association without a leader | Stops reconnects in an outage of the control plane, and a refusal can be lost on its way to a leader too |

The first was tried in the simulator: the nodes held the Connect instead of refusing it, as they would while their saves were slow, and crashed. Both machines kept a path, as before. The window runs from the detection to the end of the save whenever the refusal is sent, so holding the refusal does not shorten it. The others were not built. `identical_clones_do_not_both_keep_a_path_if_the_refusing_nodes_crash_before_their_saves` is expected to fail.

A model suspected by reading that a declared address, which also changes the record, discards a saved refusal. It does, and a separate revision for ends and takeovers changed nothing in a scenario: only the agent declares addresses, and its conflicts end by themselves, because its clone repeats the Connect and is refused again. That change was not kept.

**Tests.** The simulator's `identical_clone*`, `successor_of_identical_clones_*` and `node_that_returns_after_the_end_of_a_conflict_*`, and `node_that_misses_a_whole_conflict_is_evicted_until_the_operator_ends_it`.
