# A stream of new volumes keeps a rollout's next wave from starting

**Found by** a model that tested the fixes: `recheck18-creations-starve-next-wave`.

**Symptom.** With four nodes, waves of two and about seven new two-replica volumes a second, the second wave waited until the creations stopped.

**Cause.** Placement ignores the next wave, whose nodes are the emptiest, and the wave waits for a copy of each volume that lies wholly inside it.

**Fix.** If the last replica of a new volume would complete it inside a running rollout's next wave, it goes to the best node outside, unless that has a higher penalty for
failure domains or space. The rollout would have moved a replica there anyway. Without such a node, and for `replica_nodes`, the placement stays as it was, so none is refused.

**Cost.** That node may be fuller.

**Test.** `new_volumes_avoid_a_wave_that_waits_for_copies` failed before.
