# The write path: a shared log, direct, in front of the page cache

**Problem.** A 4 KiB block must never be torn, and a node's 450 replicas each need durable writes. Three choices had to be made: log or in-place writes, whether large writes bypass the log, and page cache or `O_DIRECT`. How the log write is scheduled is in shard-threads.md.

**Machine.** A Firecracker VM with 32 AMD EPYC cores, Linux 7.3, and ext4 without a journal on a virtio disk that has a write cache and no FUA. Other work kept 50 to 100% of the cores and the same disk busy. Variants ran alternately, so compare within a table, and read only large ratios.

## Roofline

| Resource | Measured or counted | Bound |
|---|---|---|
| Synced 8 KiB write | 0.13 to 0.28 ms when the machine is lightly loaded | The latency at depth 1. The store added a thread hop of about 50 µs |
| Random direct 4 KiB writes, depth 32 (fio) | 99,000 a second | Checkpoints, if no block is overwritten within one |
| Synced sequential 1 MiB writes, depth 1 (fio) | 888 MiB/s | A log writes each byte twice, so half of the disk's bandwidth |
| System calls for an isolated write | 1 for the data, 1 for its leaf, 2 for its summary, and a share of the log write | About 1.4 µs each on tmpfs. Neighbours in a flush share the last three |
| Copies of a write | Out of the socket buffer, into the frame, into the page cache | 3, and a fourth for the log on tmpfs |
| Checksums of a write | Frame and block | 2 passes, 2.5% of the profile |
| Cached read | 2 system calls, 1 copy, 1 checksum | Measured 2.1 to 2.9 µs in all |

A write on three replicas therefore needs 3 × 2 page cache writes of 4 KiB on tmpfs before any metadata or networking: about 8 µs. A budget of 10 µs for the whole write is out of reach with a log. The store measured 6.6 µs a replica write on a half-idle machine and 11 µs on a busy one.

## Log, intent log, or bypass

`write_strategies` (an example of the storage crate) implements each on 64 prewritten files, without metadata, and includes the final syncs. Three rounds, worst to best:

| Strategy | 1 × 4 KiB: commit p50, µs | 32 × 4 KiB: IOPS | 2 × 1 MiB: MiB/s | 2 × 1 MiB, second series |
|---|---|---|---|---|
| Log, files through the page cache | 194, 170, 145 | 23,175, 30,489, 36,339 | 265, 283, 556 | 303, 414, 514 |
| Log, files direct | 207, 185, 134 | 5,490, 6,543, 10,280 | 355, 360, 457 | 382, 462, 533 |
| Intent log, then in place | 490, 474, 345 | 933, 1,877, 3,093 | 247, 256, 301 | 280, 880, 1,015 |
| In place, then a commit record (bypass) | 509, 475, 366 | 1,603, 2,164, 2,671 | 244, 298, 926 | 536, 576, 694 |

- **Small writes: the log.** Writing in place needs two syncs in series, and a batch needs one for each file. That is 2.5 times the latency and a tenth of the throughput. An intent log also only names the blocks that may be torn. After a power loss of all replicas nobody could repair them.
- **Large writes: still the log, at a known cost.** Bypassing was up to 1.8 times as fast in the best rounds, near the 2 times of theory, and no faster in the contended ones. It cannot overwrite in place, because an entry may be truncated until it commits and a block may not tear. It would need an allocator and an extent map, and the data sync would hold up the small writes behind it in the shared log. Pauses matter more than bandwidth here, so this was not built into the store. Sequential writes and rebuilds are limited to half of the disk's bandwidth: one store wrote 570 MiB/s.
- **Files: the page cache.** Direct writes from one thread reached a quarter of the throughput. They would need a deep queue, a cache of our own, and read-modify-write for 16-byte leaves. The page cache also merges overwrites and answers reads on the event loop. Its risk is unpaced writeback: see storage-checkpoints.md.

## The log: direct or buffered

`storage_bench`, three alternating runs of 2 s:

| | Direct | Buffered |
|---|---|---|
| Depth 1, p50, µs | 270, 388, 888 | 285, 2,091, 3,091 |
| Depth 1, CPU a write, µs | 133, 174, 226 | 160, 288, 274 |
| Depth 128, IOPS | 57,216, 33,984, 36,672 | 47,552, 38,208, 32,064 |
| Depth 128, p99.9, ms | 12, 15, 13 | 45, 12, 39 |

On a quieter machine the two were level at depth 1 (228 and 258 µs against 228 and 239 µs). Direct is the default: its tail is shorter, and up to 512 MiB of log does not displace cached blocks. `buffered_log` remains for file systems without `O_DIRECT`.

## Smaller changes

| Change | By itself |
|---|---|
| Flushing at 8 MiB instead of 2 MiB, to share more metadata writes | A wrong guess: 11.4, 11.1, 10.9 µs a write against 11.1, 11.4, 11.4, with a worse p99. Not kept |
| Recovery reads 1 MiB windows instead of single frames | Reopening a log of 14,000 frames: from 1.9 to 2.4 s down to 0.23 s |
| Writes to replica files are at most 64 KiB | After a prefill with 1 MiB writes, `ext4_block_write_begin` was the top symbol of a 4 KiB write load, at 8.4% of all samples: it visits every block of a large folio. The gain was not timed separately |
| A lone commit record waits 200 ms for the next synced frame | Removes the second log write that each write caused on its target at low load. Not timed separately |
| `RWF_DSYNC` instead of a write and `fdatasync` | One system call, and one device command where there is FUA. No difference was measurable on this disk |
| Adjacent small changes share one write | Not timed separately |
