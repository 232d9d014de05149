# A misplaced block of 0.2.0 got a new checksum without a second vote

**Found** by a model that rechecked [the fix for misplaced blocks](crc-32c-accepts-misplaced-block.md): `recheck13-read-in-wave-certifies-misplaced-block`.
After one read in mid wave, or beside two hung disks, a healthy volume kept returning block 1 for block 0.

**Cause.** A read of a block with a CRC residue went through the repair. The repair accepted the replica's own copy once no in-sync member was left to ask,
and installing it gave it XXH3, which no read compares.

**Found beside it,** with tests that failed:

- The rewrite after `verify`, and the repair of a disputed block, accepted their own copy too if the other members refused the scan.
- A read went without a vote if the in-sync members refused its scan, as hung disks do. The script's `--hung-disks` still showed that after the first fix.
- A corrupt copy counted as a vote. Beside one corrupt and one misplaced copy, the misplaced one replaced the intact one.
- A source of an older release does not say whether its checksums are weak, and was believed alone. On the real programs, an evacuation beside 0.2.0 or 0.3.0 copied
  a misplaced block, which then outvoted and replaced the intact one.

**Fix.** A block with a residue is read like any other block of 0.2.0: compared, and not rewritten. Its rewrite is only queued. So that it is still compared
in a mixed cluster, a member of an older release is asked for its data if no other votes. A rewrite, or the repair of a disputed block, waits for a second vote unless
every other full member has the block corrupt or has lost its disk. A read whose vote an in-sync member has refused is repeated at each tick. Votes count for each block. Data from an older release needs a second source, except in a resync. A member that is offline, degraded or behind a failed link is not asked, because each range would wait up to 9 s for it.

**Rejected.** Making every repair wait. A block that could be read only at a later attempt must be rewritten at once, also in mid wave.

**What failed.** Recognizing a resync by its gap. A dispute raises its block's gap to just below the stamp, so the second attempt looked like a resync, and the real programs still copied the wrong block.
Asking two sources in every resync then kept a volume unavailable beside a hung or cut-off member in an ordinary upgrade (`recheck17-old-source-waits-for-hung-voter`, by a model that rechecked this fix).
The replica now remembers that it has started a rebuild, until it restarts. A resync from an older release therefore remains uncompared, and `resync_does_not_certify_a_misplaced_block_from_a_source_of_an_older_release` is expected to fail. `resync_from_an_older_release_does_not_wait_for_a_member_whose_disk_hangs` failed before.

**Cost.** Reads of blocks of 0.2.0 wait, as writes do, while the disks of all other in-sync members hang. A read of a block on which another replica has just disagreed waits if that replica then leaves, until some member can vote. While a volume's other replicas run
an older release, each read of a block with a residue is paced until its rewrite, and not only the first. A rebuild from an older release reads twice as much, one range at a time.

**Tests.** In `replication/tests/replicators/misplaced_blocks.rs`, these failed before: `block_that_was_read_without_a_second_vote_is_compared_once_the_other_replicas_return`,
`verification_keeps_the_weak_checksum_of_a_block_until_another_replica_has_voted`, `disputed_block_is_not_returned_while_its_repair_has_no_second_vote`,
`catch_up_does_not_wait_for_the_vote_of_an_offline_member`, `read_waits_until_an_in_sync_member_with_a_hung_disk_votes_or_is_dropped`, `corrupt_copy_does_not_confirm_a_misplaced_block`, the two `*_does_not_certify_a_misplaced_block_from_a_source_of_an_older_release` and `read_of_a_block_with_a_crc_residue_asks_another_member_if_the_disk_of_the_first_is_late`.

Release 0.5.0 copies from no daemon before 0.4.0, so it has no test of a resync from an older release.
