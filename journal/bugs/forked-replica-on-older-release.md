# A forked replica on an older release became in-sync without a comparison

**Found** by a model that tested the operator's tools: `operator4-forked-old-node-skips-comparison`. After an accepted loss under 0.2.0, the third node returned on 0.2.0 to an upgraded target. It served 15 wrong blocks of 64, and the volume was healthy.

**Cause.** Only the member recorded that it needs a [comparison](fork-after-32-epochs.md), and an older release does not. Its skip then erased the position that showed the need.

**Fix.** The target refuses a full member of an older release that precedes its lineage, so the position stays. After its upgrade the member is compared. The volume's message advises that upgrade.

**Rejected.** Letting the target compare after the skip: a change of target would forget the need, or the result, and no record has a field for it. Comparing before the skip: a restarted member of an older release serves no checksums.

**Cost.** An intact replica that was away for a change of target in an upgrade from 0.2.0, and returns on the older release, stays out of sync until its node is upgraded. A target of an older release still accepts it.

**A regression.** Without a node for a delta, a rollout waited in an earlier wave, and its blocker did not name the upgrade (`recheck17-rollout-waits-for-refused-old-node`, by a model that rechecked this fix). The blocker now names it, and a pending node whose refused replica causes that hold goes first, alone, if it passes every check of a wave. It takes the held wave's number, so that wave keeps its turn, also under the next leader.

**Tests.** `member_of_an_older_release_that_precedes_the_lineage_catches_up_only_after_its_upgrade` failed before. The two `*_advises_the_upgrade_of_a_node_whose_replica_is_refused` cover the messages. `rollout_takes_the_node_whose_replica_is_refused_first` failed before.
