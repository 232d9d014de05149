# Clones that met while no controller led both wrote

**Found by** a model that rechecked the fixes for evictions: `recheck3-clones-both-write-after-leader-outage`. Release 0.3.0 has it too.

**Symptom.** A clone got the one path that the owner lacked, and was refused on the others. The controller returned 14 s later, and both kept their paths. After 35 s there was not even a warning.

**Cause.** A node judged its association's age at the time when it heard of the conflict, not at the first refusal. And a conflict expired after 30 s, whether or not a leader, or every node, had heard of it.

**Fix.** A node keeps a conflict until its entry is ambiguous. It reports the ages of the conflict and of its association, and the leader compares each association with the earliest conflict. If a node is unreachable when a conflict would end, and has reported no association, its path is evicted.

**Cost.** A conflict that a leader hears late still stops new paths for 30 s, and evicts every path that is newer than it. Without the agent, a conflict beside an absent node needs `delete conflict`. Nodes of 0.3.0 report no ages, and judge as before.

**Not covered,** by reading: the refusing nodes restart before any leader has heard them, or the leader stops between its acknowledgement and the commit of the eviction and has no successor for 30 s. The refusal is then forgotten, which leaves [clones on different nodes](bug-clones-on-different-nodes.md).

**Tests.** The simulator's `identical_clone_that_connects_without_a_controller_is_evicted_later`, and `node_that_misses_a_whole_conflict_is_evicted_until_the_operator_ends_it`.
