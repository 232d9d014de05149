# The comparison of an unproven replica declared an intact one diverged

**Found** by a model that tested the operator's tools: `operator4-comparison-orphans-intact-replica`. In a wave of the upgrade from 0.2.0 under writes, 1 to 3 of 12 volumes got an orphan and a rebuild. Nothing was lost.

**Cause.** A source omits a block that it has overwritten since the gap's end, and that write reaches the replica through its log. Until the commit follows, up to a second later, the replica has the block from before its absence.
Another member that had not heard of the commit either had the version in between, and the difference counted as a fork.

**Fix.** The replica is compared with the target, if that is in sync. The target has committed every write that a source has, and a later stamp exempts a block.

**Rejected.** Waiting until the replica has committed its sources' positions. A source of 0.2.0 names none, and a volume that needs the replica for `min_copies` commits nothing.

**What remains.** A new target that has not committed its first entry can lack that commit too. By reasoning, the same needless rebuild can follow then. It was not seen.

**Test.** `intact_member_is_trusted_if_a_block_of_its_gap_is_overwritten_during_its_catch_up` failed before.
