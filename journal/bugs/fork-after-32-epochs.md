# A forked replica became in-sync after 32 epochs

**Found by** a model that tested the known part: `known/k4-fork-after-32-epochs`. The replica returned abandoned writes, and lacked later ones.

**Cause.** The lineage kept 32 epochs, and an older position was compared by its sequence number alone. Only the replica compared, and release 0.2.0 does not.

**Fix.** A position before a lineage that may be truncated is rejected. The lineage keeps 256 epochs, so that a flapping target does not discard the base of a delta. The target compares too.

**A short lineage.** A target of release 0.2.0 records no lineage, and a hole in a log that spans epochs resets one. A position before such a lineage passed by its number. Rejecting it would orphan healthy replicas in every upgrade from 0.2.0. Copying the whole replica does not help either, because an abandoned write wins by its stamp, and erasing it first gives up the base of a restore. So the replica records durably that it is unproven, catches up, and compares its hashes with a complete member before it reports itself complete.

On the real programs, with two nodes of 0.2.0 rolled back, such a replica became in-sync with 15 wrong blocks under 0.3.0, and is an orphan now. A salvage rejects it if the latest member is a complete replica, to which it could add no write.

**Without a replica to compare with,** a restore skipped the comparison, other members copied from the unproven replica, and a salvage merged it. A model that reviewed the known issues showed that they could wait instead. Now:

- The comparison is never skipped, and a replica that needs one serves no changes.
- A member refuses blocks from a source that precedes its lineage, and asks required members before stale ones.
- A salvage waits for `--accept-unproven-replicas` unless a chain of lineages leads to each member. `--accept-data-loss` does not suffice, because the target finds the replica only after that command.
- The target reports the replicas, and the volume's message names them and the remedies.

Orphaning the replica instead would lose the only copy of the older writes in the far likelier case that it is intact.

**Cost.** Up to 3 KiB for each replica in the catalog. A replica that misses over 256 epochs is rebuilt, and is no base for a restore. A comparison reads both replicas at the background rate, and an orphan that it finds has already received the later writes. One new kind of log record, and three tagged fields. A restore that needs a stale replica of 0.2.0, or one that precedes a short lineage, waits although that replica may be intact. A target before 0.4.0 does not wait.

**Tests.** `forked_member_is_kept_as_an_orphan_after_any_number_of_epochs` and `member_that_has_missed_200_epochs_resynchronizes` in the simulator, and `replication/tests/replicators/forks.rs`. The simulator's `restore_from_*` and `salvage_merges_an_unproven_replica_only_with_consent` cover each remedy. They and four tests on the replicators failed before the wait existed.
