# Checkpoints that do not pause writes

**Problem.** The log can be reused only after the replica files are synced: up to 450 files and hundreds of MiB, on the device that every acknowledgement waits for. No volume may pause for more than 50 ms.

Figures are from `storage_bench` on the shared machine of storage-write-path.md.

**Rejected without a run.** `syncfs` is one call, but it writes everything on the file system at once, other processes' data included. One container file for all replicas needs one sync, but 450 replicas of 100 GiB exceed ext4's largest file, so it needs an allocator. `sync_file_range` and a single cache flush do not persist new extents.

## Steps

| Design | Load | Worst write latency |
|---|---|---|
| 1. One job for the whole checkpoint. Acknowledgements stop while the log is full | Saturated, 1 and 3 stores | 423 ms and 1,455 ms |
| 2. Short steps, and a log limit that rises with each finished step | The same | 51 ms and 72 ms, at the same rate for one store (73,000 IOPS) and 17% less for three |
| 2, with steps of 1 MiB | 20,000 IOPS open loop, 450 replicas, 256 MiB log | 3,283, 15, 12 ms |
| 3. Steps of 256 KiB, up to 16 at once as the log nears its limit | The same, alternating | 19, 8, 16 ms |

Design 2 assumed that the amount of data bounds a checkpoint. On a contended disk the number of serial waits does: 450 syncs of several milliseconds each. Running them concurrently lets the block layer merge their cache flushes. Doing so only under pressure keeps the usual checkpoint gentle.

Step size by itself, in design 2, as p99 of three runs: 3.2, 1,449 and 3,783 ms with 256 KiB; 8.1, 731 and 2,550 ms with 1 MiB; 397, 1,342 and 2,507 ms with unpaced writeback. The bad runs with small steps are what led to design 3.

Flushes are sliced in the same way, so a writer that outruns them waits for one job, then of 2 MiB and now of 512 KiB.

## The sync is not paced

Flushes continue during a checkpoint, and its `fdatasync` writes their pages too, all at once. This is the likely reason why saturated 1 MiB writes had a p99 of 90 to 151 ms, and 54 to 64 ms with direct files (storage-write-path.md).

| Option | Outcome |
|---|---|
| **More steps at once if the log is over half full**, so that less is flushed meanwhile | With three at all times (4f55516), idle machine, three runs: 25,500 to 34,900 saturated 4 KiB writes a second against 21,200 to 26,500. A depth-1 writer beside bulk writers had a p99 of 21 to 27 ms against 39 to 66. The store uses four, and only above half, so that the usual checkpoint stays gentle |
| Start the writeback of writes of 256 KiB or more when they are flushed (998c871, removed by 5cb3bd3) | Measured only on a disk that other work kept busy: 74, 173 and 66 writes of 1 MiB a second against 153, 172 and 55, with no consistent change of the tail |
| Hold flushes until the syncs end | Not built: the changes would have to wait in memory, up to 256 MiB a shard |
| Sync only the old ranges, with `sync_file_range` and a small synced write | Not built: Linux does not promise that this persists their extents |

## The apparent regression of 1 MiB writes

**Problem.** Three runs of 2 s gave 305 to 322 MB/s at e3e9869 and 265 to 298 MB/s at d2cb3b6. The suspects were the sizes of flushes, file writes and checkpoint steps, and log writes on the shard's thread.

All runs below are on an idle 32-core VM, with three nodes pinned to one core each and one ext4 disk. One build of 0138188 took each value from the environment.

**First series, in a fixed order**: four runs of 3 s, each after 3 s of 4 KiB writes.

| Variant, in the order of the runs | 1 MiB writes, MB/s | 4 KiB writes a second, thousands |
|---|---|---|
| e3e9869 | 285, 304, 275, 263 | 29, 35, 31, 31 |
| Unchanged | 252, 226, 242, 247 | 37, 31, 38, 33 |
| File writes not split at 64 KiB | 290, 252, 250, 263 | 38, 35, 39, 30 |
| Flushes of 2 MiB | 300, 314, 276, 254 | 30, 28, 29, 35 |
| Checkpoint steps of 1 MiB | 357, 280, 252, 306 | 38, 38, 34, 37 |
| A forced checkpoint runs 1 step at a time | 319, 267, 219, 280 | 38, 26, 29, 38 |
| The same with 16 | 343, 282, 246, 290 | 37, 21, 27, 35 |
| Writes of 256 KiB or more start their writeback at the flush | 341, 284, 200, 252 | 36, 35, 31, 35 |
| The same, and the flush waits for it | 344, 273, 203, 327 | 36, 35, 31, 35 |
| Log writes on a worker thread | 318, 251, 237, 272 | 40, 35, 32, 35 |
| All sizes as at e3e9869 | 310, 275, 241, 249 | 38, 35, 29, 30 |

Nearly every variant beat the unchanged build, opposite ones included (1 step and 16). That points at the order of the runs and at the disk, not at a setting.

**Second series, shuffled**: six runs of 4 s. The last two columns are the `contended` shape.

| Variant | 1 MiB writes, MB/s (median) | Their p99, ms | Depth-1 writer beside them, p99, ms | All three writers, MB/s |
|---|---|---|---|---|
| e3e9869 | 299 to 337 (316) | 44 to 93 | 48 to 67 | 289 to 358 |
| Unchanged | 284 to 390 (320) | 41 to 106 | 10 to 14 | 240 to 293 |
| Flushes of 2 MiB | 270 to 367 (305) | 67 to 119 | 10 to 13 | 231 to 278 |
| Checkpoint steps of 1 MiB | 271 to 350 (293) | 69 to 98 | 14 to 18 | 233 to 321 |
| Writeback starts at the flush | 265 to 354 (321) | 37 to 51 | 8.4 to 13 | 243 to 314 |
| The same, and the flush waits for it | 292 to 372 (334) | 35 to 46 | 8.1 to 11 | 259 to 325 |

With the order shuffled there is no regression, and the old sizes gain nothing. One build varies by more than the reported difference. This series has no 4 KiB writes before it, so it does not exclude a loss in a short run that follows them.

**That short run itself**: 2 s after 2 s of 4 KiB writes, as `scripts/measure-data-path` does it.

| Series | e3e9869, MB/s | Later commit, MB/s |
|---|---|---|
| Shuffled, 40c0ff8. The VM waited for its host in the last two pairs | 375, 322, 316, 248, 308, 268, 197, 208 | 262, 302, 288, 308, 269, 344, 283, 150 |
| Alternating, 2edb926 | 357, 293, 242, 257, 319 | 236, 278, 254, 263, 276 |

The baseline is ahead in 8 of 13 pairs, and its median is 293 against 276. A loss of about 6% is possible, but the baseline alone ranges from 242 to 375 on an undisturbed host, so no setting can be blamed with runs this short. No size was changed.

**Writeback at the flush, again (220c7e3, removed by 6f70a10).** It halved the p99 above, so it was committed and compared with its parent in four alternating pairs.

| Load | Without | With |
|---|---|---|
| 1 MiB writes for 2 s after 4 KiB writes, MB/s | 288, 257, 283, 287 | 254, 224, 234, 247 |
| Their p99, ms | 55, 76, 114, 73 | 69, 73, 92, 103 |
| One store, 1 MiB writes over 150 replicas, MiB/s | 892, 825, 730, 794 | 837, 946, 871, 781 |
| The same over one 8 MiB replica, MiB/s | 1,277, 1,292, 969, 902 | 971, 893, 1,243, 941 |
| One store, 800 writes of 256 KiB a second, p99, ms | 4.0, 5.6, 4.7, 5.9 | 3.1, 3.3, 3.7, 4.4 |

The short burst lost 12 to 17% in every pair and its tail did not improve. A likely reason is that a burst can otherwise leave up to half a log of file writes for later. The gain is therefore not free, and the change was removed. Starting the writeback only while a checkpoint runs might keep both, and has not been tried.

## Removing segments

Timing every job in a patch cycle showed log syncs of up to 70 ms during a checkpoint's last step, which took 223 ms to remove 23 surplus segments. The file system was mounted with `discard`. A checkpoint now removes one segment at most.

## Open

On ext4 with a journal, on a loop device whose syncs took about 10 ms while all cores were busy, 5,000 IOPS over 450 replicas outran a 64 MiB log and waited up to 1.5 s. A checkpoint has to finish while half of the log fills, so a slow disk needs a large log. A journaling file system on a quiet, fast disk has not been measured.
