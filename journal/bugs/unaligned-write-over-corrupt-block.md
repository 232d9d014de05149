# An unaligned write failed on a corrupt block that it covered

**Found by** a model that tested the replication part: `replication/unaligned-write-cannot-replace-corrupt-block`. Every attempt got a media error.

**Cause.** The merge read all blocks of the write.

**Fix.** The write is split into its partial blocks and its whole ones, as a zeroing is.

**Cost.** An unaligned write takes up to three log entries and two reads.

**Tests.** `unaligned_write_replaces_a_corrupt_block_that_it_covers` in `crates/replication`.
