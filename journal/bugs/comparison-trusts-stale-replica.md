# After a restore of the store, a stale replica vouched for required ones

**Found by** a model that tested the core part: `core5-comparison-trusts-stale-replica`. Every required replica had lost records, from an image or a corrupt last write. Beside a stale replica, and after a real or suspected restore, the volume became healthy without an acknowledged write.

**Cause.** The first epoch after a restore compares all members, and was conclusive with any usable log. A stale replica's log is usable up to its old position. A guard existed only for a required member whose log was unreadable.

**Fix.** That epoch needs a usable log of a required member, as every other epoch does. This replaces the guard, and also covers required members that are empty or lost.

A model that rechecked it found that an outdated record, or the adoption of an orphan, makes the stale replica a required one (`recheck21-old-record-makes-stale-replica-vouch`, `recheck21-adopted-orphan-vouches-for-images`). So that epoch also waits if `min_copies` required members are incomplete, because they alone may have acknowledged a write.

**Rejected.** Accepting a stale log that is ahead of the required ones. Images from before it fell behind are behind it too.

**Cost.** If the newest record is lost too, and only a member that the restored record does not require has a complete log, the volume waits for `recover volume`. So it does after a restore beside `min_copies` incomplete required members, even if another has every write.

**Open.** A model that rechecked the count found three faults, and there was no time for an attempt at any.

- A regression: members that catch up after the first comparison have gaps, and a second comparison counts those. The volume waits for `recover volume`, which lost nothing in two runs
  (`recheck22-catch-up-gaps-block-comparison`). Counting only lost records should fix it. The count stays, because the silent loss without it was worse.
  [A later fix](failover-during-comparison.md) avoids the failover that caused the second comparison.
- The count omits a delta or a rebuilt replica that the restored record lacks, so the stale replica still vouches (`recheck22-replica-replaced-by-delta-vouches`).
  `replica_that_a_delta_replaced_after_the_backup_*` is expected to fail. The target sees one incomplete member beside a complete one, exactly as after one faulty disk, which must need no `recover volume`.
  Only the leader knows that another node's disk is an image too, and not which volumes had a replica on it. It would have to hold every volume with one incomplete member, and it can hear of a missed position
  up to a heartbeat after the report that lets it confirm the volume. That needs a new state of the recovery with its own remedy. It was reasoned about, and not built.
- The wait names only the remedy that loses data (`recheck22-image-wait-names-only-lossy-remedy`). `wait_for_images_beside_a_required_replica_names_their_latest_disks` is expected to fail.

**Tests.** `stale_replica_does_not_vouch_for_images_after_a_restore_of_the_store` and `replica_that_became_stale_after_the_backup_does_not_vouch_for_images`.
