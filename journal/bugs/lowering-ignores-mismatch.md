# Lowering to one replica kept a misplaced block of 0.2.0

**Found by** a model that tested the core part: `core3-lowering-ignores-mismatch`. The command's comparison found the difference, and both intact copies were deleted.

**Cause.** Only corrupt blocks blocked the change, because lowering is the remedy for replicas that differ. The vote on that block waited in the background queue of weak checksums.

**Fix.** A comparison counts a block as **disputed** if the target's copy has a weak checksum and no other copy of the same write agrees. The target repairs it at once, and lowering waits for a comparison without one. Counting every weak mismatch was rejected: the other replicas repair theirs at a priority that repeated comparisons would starve.

**Cost.** With two replicas that disagree, lowering waits until the block is written again. Reads of it fail anyway. One tagged field in the report.

**Tests.** `verification_reports_a_block_of_the_target_that_no_other_replica_confirms` and `lowering_to_one_replica_waits_for_a_disputed_block_but_not_for_another_mismatch`.
