# A forked replica became in-sync after 32 epochs

**Found by** a model that tested the known part: `known/k4-fork-after-32-epochs`. The replica returned abandoned writes, and lacked later ones.

**Cause.** The lineage kept 32 epochs, and an older position was compared by its sequence number alone. Only the replica compared, and release 0.2.0 does not.

**Fix.** A position before a lineage that may be truncated is rejected. The lineage keeps 256 epochs, so that a flapping target does not discard the base of a delta. The target compares too.

**What is not compared.** A target of release 0.2.0 records no lineage, and a hole in a log that spans epochs resets one. Positions before such a short lineage are still compared by number. Rejecting them would orphan healthy replicas in every upgrade from 0.2.0.

**Cost.** Up to 3 KiB for each replica in the catalog. A replica that misses over 256 epochs is rebuilt, and is no base for a restore.

**Tests.** `forked_member_is_kept_as_an_orphan_after_any_number_of_epochs` and `member_that_has_missed_200_epochs_resynchronizes` in the simulator. `forked_member_is_diverged_if_the_lineage_starts_after_its_epoch` in the replicator tests shows the short lineage, and is expected to fail. Its control passes with a complete one. The fix that remains to try is to copy the whole replica whenever the lineage does not reach its position, which costs a rebuild instead of an orphan.
