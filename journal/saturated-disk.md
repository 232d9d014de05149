# Queue depths on a saturated disk

**Problem.** With 30 nodes on one virtual disk, the patch cycle paused 75 to 8,366 ms ([bounded-waits.md](bounded-waits.md#the-pause-on-a-saturated-disk)).

## Causes

1. Frames, writeback and the window of a shard's own disk had fixed sizes, so throughput fell as latency rose.
2. The budget learnt of hosts from completions in the last 100 ms. A disk with a longer latency looked idle, and copies then ran unpaced.
3. The budget ignored frames over 128 KiB, which on a slow disk is all of them.
4. Light replicas could fill a generation faster than the busy ones' share rose, so a busy one's wait had no bound.

The second and third were found by reading, and their gains were not measured apart.

**Wrong guess: the disk has latency but bandwidth to spare.** This load writes 650 MB/s. `/proc/diskstats` shows episodes of several seconds in which the disk takes only 300 to 700 MB/s, at 15 to 40 ms a request. The load is open-loop, so a backlog is then inevitable, and only its distribution can be chosen. The first version (a50777b) scaled the depths with latency alone. Alternating with bfadbf9, its worst pauses were 614, 2,125 and 36 ms, against 28, 324 and 2,703 ms.

## Options

`crates/engine/tests/store/slow_disk.rs` simulates one store with 13 MB/s of writes, which need about 25 MB/s of the disk. Each cell is a replica's longest pause, and then the longest latency, in seconds.

| | 120 ms | 200 ms | 22 MB/s | 17 MB/s | 10 MB/s |
|---|---|---|---|---|---|
| Fixed depths | 1.1, 9.4 | 1.2, 3.8 | 0.5, 4.5 | 0.8, 10.7 | 1.8, 11.7 |
| Depths and the busy replicas' first share follow the latency | 0.3, 0.3 | 0.6, 0.6 | 2.0, 3.2 | 2.9, 9.2 | 3.0, 12.1 |
| The same, and one record after 250 ms | 0.3, 0.3 | 0.6, 0.6 | 1.4, 3.2 | 2.4, 9.2 | 3.8, 12.2 |
| Depths only, with factor times latency at most 500 ms | 0.3, 0.6 | 0.6, 2.6 | 1.1, 4.0 | 1.2, 9.7 | 2.1, 11.4 |
| The same, and one record after 500 ms | 0.3, 0.6 | 0.6, 2.6 | 0.9, 4.0 | 1.1, 9.7 | 1.6, 11.4 |
| At most 650 ms, frames but not writeback | 0.8, 6.0 | 0.7, 2.0 | 0.9, 6.0 | 1.0, 9.3 | 2.1, 11.4 |
| **At most 800 ms, twice the first share, one record after 500 ms** | Both under 0.48 | Both under 0.8 | 1.1, 3.5 | 1.2, 9.0 | Not run |

No option wins everywhere. A store cannot tell its own queue from a shared disk's latency, so deeper queues cost about 0.5 s of pause when bandwidth is the limit, and save seconds of latency when it is not. After 250 ms, 450 replicas take more than writeback frees, and fill the generation. A delay that grows with the generation's fill was no better than the fixed one.

On the real disk, 48c503a paused 243, 1,614 and 22 ms, alternating with 7,605, 4,323 and 19 ms for bfadbf9. The disk's slow episodes differ from run to run, so three runs are weak evidence. The goal of 1 s is missed in one.

## A disk far slower than its load

The real disk's slow episodes cannot be repeated, so a blkio cgroup limited all writes of `bench patch-cycle --scenario soak --layout uneven --nodes 8 --iops 6400` for 10 s, to a part of their 220 MB/s. That broke the promise of 5 s. These are trial builds on a busy machine, with the worst pause and the slowest write in seconds.

| | 60%: pause | Slowest | 30%: pause |
|---|---|---|---|
| Before | 3.2 | 9.2 | 5.5, 6.0, 5.9, 5.2, 4.7 |
| Link windows up to 3 MiB | 2.3, with a failover | 7.5 | |
| Any record passes the share after 500 ms, with the next two rows | 2.2 | 8.7 | |
| At most three frames that are not durable | | | 5.9 |
| And all replicas follow writeback | | | 4.3, 4.8 |
| And a starved volume uses the light requests' room | 3.0 | 10.0 | 5.2, 6.3, 5.3 |
| **And it has room of its own instead** | 1.8 | 8.7 | 3.1, 4.7, 2.9, 4.0, 5.7, and 4.3 with failovers |
| The same without the limit on frames | | | 4.9, 3.2, both with dropped replicas |
| The same with 1.5 frames | | | 3.5, 7.7, both with failovers |

The last two rows ran at a load average near 150, which may be the cause of their failures.

**Wrong guess: the pause is in the store.** No record waited there for over 2.7 s in a run that paused for 5.3 s. A volume first waits for credit, which the busy volumes' throttled records hold, and only then for its turn in the store.

The slowest write stays near the length of the episode in every option. The load is open-loop, and fair shares leave the whole deficit to the busiest volumes. The pause still grows with the deficit: it is at least one record of every waiting replica at the disk's rate.

[background-budget.md](background-budget.md) has the merger of the two latency controllers.
