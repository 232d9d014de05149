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

Flushes are sliced in the same way, so a writer that outruns them waits for one job of 2 MiB.

## The sync is not paced

Flushes continue during a checkpoint, and its `fdatasync` writes their pages too, all at once. This is the likely reason why saturated 1 MiB writes had a p99 of 90 to 151 ms, and 54 to 64 ms with direct files (storage-write-path.md).

| Option | Outcome |
|---|---|
| **More steps at once if the log is over half full**, so that less is flushed meanwhile | With three at all times (4f55516), idle machine, three runs: 25,500 to 34,900 saturated 4 KiB writes a second against 21,200 to 26,500. A depth-1 writer beside bulk writers had a p99 of 21 to 27 ms against 39 to 66. The store uses four, and only above half, so that the usual checkpoint stays gentle |
| Start the writeback of writes of 256 KiB or more when they are flushed (998c871, removed by 5cb3bd3) | Measured only on a disk that other work kept busy: 74, 173 and 66 writes of 1 MiB a second against 153, 172 and 55, with no consistent change of the tail |
| Hold flushes until the syncs end | Not built: the changes would have to wait in memory, up to 256 MiB a shard |
| Sync only the old ranges, with `sync_file_range` and a small synced write | Not built: Linux does not promise that this persists their extents |

## Removing segments

Timing every job in a patch cycle showed log syncs of up to 70 ms during a checkpoint's last step, which took 223 ms to remove 23 surplus segments. The file system was mounted with `discard`. A checkpoint now removes one segment at most.

## Open

On ext4 with a journal, on a loop device whose syncs took about 10 ms while all cores were busy, 5,000 IOPS over 450 replicas outran a 64 MiB log and waited up to 1.5 s. A checkpoint has to finish while half of the log fills, so a slow disk needs a large log. A journaling file system on a quiet, fast disk has not been measured.
