# Read errors and block ownership

Injected `EIO`s showed that the engine took a failed read for a fact about the data: the end of the log, a damaged container, a lost leaf. Each became permanent with the next write.

**The log.** Refusing to start was safe, but one bad sector cost the node. A hole keeps the node up, but the checkpoint after it destroys what a healthy disk would return. Keeping the file aside does not help, because the hidden frames may name bypassed blocks that the store would reuse. So the store opens failed, with the hole in memory only, and gives the frames up once the controller has dropped each of its replicas. "Another member is in sync" was not enough: every node may have the error at once. Nor was "dropped, with one in-sync member": in 1 of 3,000 seeds that member had an empty disk, and the stale replica and a delta held the only copy. It now takes `min_copies` in-sync members and no delta. Only an offset at which a frame may start counts. One single-replica volume or orphan holds the whole store if the unreadable part [may be its own](bugs/unreadable-page-fails-store.md). `recover volume` and `delete orphan` release it.

**A container's header** is rewritten. It only names the file, and the checksums below it still expose a wrong one.

**In writeback** the store asks for the page's blocks, and replaces the page once all have arrived. The first copied block proves nothing, because a source may have it in memory. Counting copies into gaps failed in the crash model. Without progress for 10 s [its replica fails](bugs/unreadable-page-fails-store.md).

**A copy** took a failed read for corruption. An evacuation then copied the block as corrupt, and deleted its only intact replica. Scans now report the error, and that block waits until it is readable or overwritten.

**Addresses** stay allocated while a read overlaps them. Waiting for all older reads is simpler, but one slow scan would then hold back all freed space.

**Checksums.** A seeded CRC does not help: a CRC is linear, so pages that end with their own still collide. Blocks now have 32 bits of XXH3. A reader also accepts CRC-32C, which needs no flag in leaves, log records and tails, and lets random damage pass with probability 2^-31 instead of 2^-32. The CPU cost was not measured. `verify` asks for XXH3 in a field that 0.2.0 ignores, and repeats the round with CRC-32C if a reply shows that.

**Full disks.** Free extents are allocated again at start, because a checkpoint after each punch would still leave a window. Freed ranges are merged before they enter the catalog. A large discard whose blocks do not merge can still exceed the catalog's reserve.

**Long campaigns** of the crash models found four faults that their first 200 seeds miss.

- The catalog's first frame was read twice. When the newer copy failed the second read, an older sweep in the other copy took its place (2 of 2,000 seeds). The second read now requires the frame that the first one found.
- A failed flush dropped the data of a concurrent bypass write, which reported success (1 of 30,000), or the header that a concurrent flush was to make durable (1 of 10,000). Linux does the same with buffered files: it reports a writeback error once for each open file. A flag on the file that fails all later requests still leaves a race. Serializing the requests would delay each large write by a whole flush. So they run together, and a success counts only once the flushes that overlapped it have succeeded. The cost in latency was not measured by itself.
- The reclaimer runs after the checkpointer. When it finished a map and no other timer was set, the freed space waited for the next request (3 of 20,000).

**On real processes**, strace fails the reads of a single-replica volume: of the log at a start (every other one, all, and all from the sixth on), of the container's header (once, and always), and three in a row in writeback. No write was lost. `verify` found and repaired map pages that were corrupt only on disk, and a disk of 0.1.0 stayed byte for byte the same without `fallocate` or a controller. None of these needed a fix. strace cannot reach io_uring, so only the crash model covers that backend's errors.

**Exchanged files.** An exchange of two catalog files of different sweeps left both pairs with the newer sweep's first frame, and the older sweep seemed lost. Accepting only a pair's own parity recovers the catalog from the other copies, but an exchanged log file would still cost a single-replica volume its last writes. Renaming the files back is not atomic in the crash model. So each start gives the six files the roles that their first frames name.
