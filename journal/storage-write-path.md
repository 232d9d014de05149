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

## The alternatives in the real store

4f55516 has all four in the store, selected by `VOLDRAIN_X_VARIANT`, and 90ea8a9 removes them. They were measured with `voldrain bench io` on an idle machine of the same type: three nodes pinned to one core each, one 256 MiB volume with three replicas, three alternating runs of 2 s. The raw disk took 5,600 to 6,900 synced 4 KiB writes a second at depth 1, and 1,360 to 1,780 of 1 MiB at depth 8. Latencies are in ms.

| | Log, page cache | 1. Large writes bypass, in place | 2. The same, into new space | 3. Intent log | 4. Direct files |
|---|---|---|---|---|---|
| Depth-1 write, p50 | 0.52 to 0.58 | | | 0.81 to 0.87 | 0.49 to 0.52 |
| 4 KiB writes a second | 24,600 to 29,600 | | | 15,200 to 17,600 | 23,700 to 25,400 |
| Their p99 | 14 to 15 | | | 13 to 16 | 9.5 to 10 |
| 4 KiB reads a second | 133,000 to 155,000 | | | 145,000 to 152,000 | 21,300 to 22,900 |
| Their p99 | 1.3 to 1.6 | | | 1.4 to 1.5 | 8.2 to 9.2 |
| 1 MiB writes a second | 239 to 314 | 349 to 478 | 237 to 304 | 399 to 436 | 204 to 275 |
| Their p99 | 90 to 151 | 27 to 46 | 38 to 58 | 26 to 27 | 54 to 64 |
| Depth-1 write beside bulk writers, p50 | 5.9 to 7.1 | 6.9 to 9.9 | 8.5 to 10.2 | 8.3 to 9.9 | 6.9 to 10.8 |
| Its p99 | 36 to 46 | 18 to 23 | 18 to 29 | 13 to 14 | 14 to 20 |

- **Host writes stay in the log.** Variant 1 syncs a write of 512 KiB or more to its blocks and then logs checksums. It is 1.3 to 1.5 times as fast, and it is only an upper bound. It overwrites committed data with an entry that may be truncated, a power loss tears blocks, and its log record omits the entry, so it cannot be replayed. A safe version must write elsewhere and free the old blocks. Variant 2 adds just that cost, by punching the range before each write, and has the same defects. The whole gain disappears: on this disk, mounted with `discard`, freeing 1 MiB takes 0.45 ms and writing it 0.65 ms. Two permanent slots for each block would avoid that and double a volume's space. An allocator of our own with an extent map would avoid both, and was not built.
- **No intent log.** Variant 3 syncs a frame of checksums, then writes the blocks and syncs each file. Small writes take 1.5 times as long and reach 0.5 to 0.6 times the rate, with one file; each further file in a batch adds a sync. It lacked replay, the repair of torn blocks from another replica, and a way to undo an uncommitted entry.
- **Files stay in the page cache.** Variant 4 flushes data with Linux AIO, 32 requests or 256 KiB at a time, and reads it directly on the worker threads. Reads of a cached working set fall to a sixth, and writes gain no throughput. It keeps the store's crash ordering, but lacked a block cache, asynchronous reads, and coverage by the model test. Reads of a working set larger than memory were not compared. It is not a switch, because it would need those first.
- **Every alternative had a shorter tail.** None of them leaves much for a checkpoint to sync. That is the price of the chosen design under saturation: see storage-checkpoints.md.

## Copies bypass the log

The bypass is safe and needs no freeing where the blocks were never used, which is the case in a rebuild. It is in the store, the model test and the simulator. In the same runs a rebuild of 2 GiB, restart included, went from 4.44, 4.47 and 3.60 s to 3.06, 3.11 and 3.02 s. That is 700 MB/s, or 37 to 49% of the raw disk. On tmpfs it takes 1.7 s, so the remainder is probably the two syncs of each 1 MiB copy. Allowing 8 MiB of copies in the queue instead of 2 MiB changed nothing (3.26, 2.86, 3.11 s).

| Rejected by reasoning | Why |
|---|---|
| Also for a host's first write to a block | A copy of an older version can land on the block while the entry is uncommitted, and replay would then find the entry's data gone |
| Also for resyncs | They overwrite, so a crash would tear a block of a replica that a restore may need |
| Also for the 256 KiB copies beside host I/O | Frames are acknowledged in order, so host writes would wait for a sync that allocates blocks |

## The first comparison, without the store

`write_strategies` (an example of the storage crate) implements each on 64 prewritten files, without metadata, and includes the final syncs. Three rounds, worst to best:

| Strategy | 1 × 4 KiB: commit p50, µs | 32 × 4 KiB: IOPS | 2 × 1 MiB: MiB/s | 2 × 1 MiB, second series |
|---|---|---|---|---|
| Log, files through the page cache | 194, 170, 145 | 23,175, 30,489, 36,339 | 265, 283, 556 | 303, 414, 514 |
| Log, files direct | 207, 185, 134 | 5,490, 6,543, 10,280 | 355, 360, 457 | 382, 462, 533 |
| Intent log, then in place | 490, 474, 345 | 933, 1,877, 3,093 | 247, 256, 301 | 280, 880, 1,015 |
| In place, then a commit record (bypass) | 509, 475, 366 | 1,603, 2,164, 2,671 | 244, 298, 926 | 536, 576, 694 |

- **Small writes: the log.** Writing in place needs two syncs in series, and a batch needs one for each file. That is 2.5 times the latency and a tenth of the throughput. An intent log also only names the blocks that may be torn. After a power loss of all replicas nobody could repair them.
- **Large writes: still the log, at a known cost.** Bypassing was up to 1.8 times as fast in the best rounds, near the 2 times of theory, and no faster in the contended ones. It cannot overwrite in place, because an entry may be truncated until it commits and a block may not tear. It would need an allocator and an extent map, and the data sync would hold up the small writes behind it in the shared log. Sequential writes are therefore limited to half of the disk's bandwidth: one store wrote 570 MiB/s.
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
| A cache of block checksums for reads | One system call instead of three for a repeated read. tmpfs, loaded machine, two series of three alternating runs: 131,000 to 148,000 reads a CPU-second against 105,000 to 141,000, and ahead in every pair, by 4 to 40% |
| Flushing at 512 KiB instead of 2 MiB | Saturated on the disk, *idle*: 26,100 to 34,500 writes a second against 21,200 to 26,500, and p50 2.9 to 3.1 ms against 4.5 to 5.3. With 450 sparsely written replicas it took a quarter more system calls, so the threshold grows with the number of changed replicas |
| Frames of at most 192 KiB, to overlap the disk with the network | A wrong guess, *idle*: 23,600 to 26,400 against 21,200 to 26,500. Not kept |
| Writes to replica files of at most 16 KiB | *Idle*: 25,900 to 30,100, within the variation. Not kept |
| Flushes and checkpoints on their own threads, with `SCHED_BATCH` and a 20 ms slice | A wrong guess, *idle*: 22,300 to 27,600, and no better beside bulk writers. Not kept |
| Adjacent small changes share one write | Not timed separately |

*Idle* marks three alternating runs of 3 s with the settings of 4f55516.

## Sparse traffic

Three nodes with 450 replicas each and 2,000 skewed requests a second, 30% of them writes, counted with `perf stat` over 20 s. A replica's write takes 0.7 to 0.9 log writes, each one system call on the shard's own thread. Its share of flushes is 1.9 writes and 0.5 reads, and all worker threads together make at most 0.3 `futex` calls for it. The worker threads are 4% of the server's CPU time and the log write is 21%. The rest is outside the store, so no gain was made for this shape.
