# A failover during a full comparison left the volume unavailable

**Found by** `quarantined_volume_of_format_1_recovers_after_the_upgrade`, which hung in 5 of 18 runs on an overloaded machine. The simulator shows the same in 5 of 20 seeds. It is the regression that [an earlier note](comparison-trusts-stale-replica.md) left open.

**Cause.** After a store rollback, a volume had three outdated members and three adopted ones, and its target was on an outdated one. The target chose the right log, which gave the outdated members gaps. The controller then moved the target to a complete replica before the comparison had ended. The new target compared all members again. It found `min_copies` required members with gaps, and had to assume that only they had held some write (`may_lack_every_copy`). The volume stayed unavailable with all nodes online, and advised `recover volume --accept-data-loss`.

**Fix.** The target of a full comparison stays while `min_copies` required members are not ready, unless its own replica has failed. The volume then waits until that target has restored its replica.

**Test.** `comparison_ends_although_its_target_and_two_other_members_are_outdated`, and the former expected failure `complete_replica_serves_beside_two_erased_disks_after_a_restore_of_the_store`.

**Open.** By the same reasoning, a target that restarts or fails during that restore can cause the same stall. Killing it at eight delays, on 20 seeds each, did not reproduce that. A complete fix would let a later target tell the gaps that this comparison made from those that preceded it.
