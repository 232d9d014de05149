# Read errors and block ownership

Injected `EIO`s showed that the engine took a failed read for a fact about the data: the end of the log, a damaged container, a lost leaf. Each became permanent with the next write.

**At start** a read is retried, and then opening fails. Treating the error as a hole in the log would keep the node up, but the checkpoint after a hole destroys what a healthy disk would return.

**In writeback** a page is retried for 10 s, and then the store fails with its log intact. Failing one replica would cost less, but its changes must then leave the shared log, and nothing else holds them. So one permanently bad sector in a written leaf costs the shard.

**Addresses** stay allocated while a read overlaps them. Waiting for all older reads is simpler, but one slow scan would then hold back all freed space.

**Checksums.** A seeded CRC does not help: a CRC is linear, so pages that end with their own still collide. Blocks now have 32 bits of XXH3. A reader also accepts CRC-32C, which needs no flag in leaves, log records and tails, and lets random damage pass with probability 2^-31 instead of 2^-32. The CPU cost was not measured. Replicas still compare CRC-32C with each other, as 0.2.0 peers require.

**Full disks.** Free extents are allocated again at start, because a checkpoint after each punch would still leave a window. Freed ranges are merged before they enter the catalog. A large discard whose blocks do not merge can still exceed the catalog's reserve.
