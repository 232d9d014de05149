# A salvage merged a forked replica

**Found by** a model that tested the known part: `known/k4-recover-merges-forked-replica`. After `recover volume`, 16 of 16 blocks held abandoned writes.

**Cause.** Only a serving target's `Skip` compared lineages. A salvage compared none, and the highest stamp won.

**Fix.** The target compares each member's committed position with the lineage of the highest one, sends `MarkDiverged` to those that it rejects, and chooses no log until the record has dropped them. The mark can therefore stay in memory: nothing has erased the evidence when its node restarts.

**Rejected.** Giving the salvage's `Skip` that lineage would exclude members whose tails the salvage itself had committed.

**Cost.** A block that only the forked replica holds from before the fork stays in the orphan. A forked replica on an older release ignores the mark, and the salvage waits until its node is stopped and the command repeated.

**Tests.** `salvage_does_not_merge_a_forked_member_that_no_target_has_contacted` in the simulator.

**Another model checked the test.** The script no longer reaches the cause: its setup now needs a first `recover volume`, which drops the forked member before the salvage in question. The simulator's test does reach it. The member returns only for the salvage, and the test now also requires a safety violation once `Safeguard::Lineage` is removed.
