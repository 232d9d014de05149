# A commit log beside a 1 MiB writer

The windows for each volume that are described here were replaced by [windows for each link and disk](flow-control.md).

**Problem.** Beside eight 1 MiB writes in flight, a depth-1 writer on the same host and nodes went from 0.55 ms to between 6 and 13 ms. Links and the log are FIFO, and the large writer's window let 8 MiB into each.

One run each on a loaded machine, on the disk:

| Window | Large writes split into | Small write, p50 | Large writes a second |
|---|---|---|---|
| 8 MiB | | 13.0 ms | 267 |
| 2 MiB | | 9.3 ms | 238 |
| **1 MiB** | | 3.8 ms | 270 |
| 1 MiB | 256 KiB | 5.1 ms | 230 |
| 512 KiB | 256 KiB | 3.3 ms | 154 |

Splitting was expected to help and did not: the parts keep the window always full, where whole writes leave gaps. A budget for each host or shard was rejected, because one stalled volume would hold it and pause the others.

**First decision.** The window is 1 MiB only while it matters. A replica that receives a large entry within 100 ms of another volume's small request answers `Contended`. The replica decides because the two volumes may share nothing but its log.

On an idle machine, three alternating runs against e3e9869 with a hot volume added: p50 from 11.5 to 12.8 ms down to 6.2 to 7.4 ms, p99 from 56 to 75 ms down to 28 to 33 ms, and the competitors' throughput from 331 to 355 MB/s down to 284 to 323 MB/s. The small writer was still 12 times slower than alone.

## Limiting the hot volume too

The same shape took 5 ms on tmpfs, so the disk was not the cause. By Little's law a request in FIFO queues waits for all bytes in flight, and the hot volume's 128 small writes had no limit.

A request is now light if it has at most 64 KiB and at most 8 of its volume's requests ahead of it. Any other entry gets `Contended` beside a light request of another volume. Two runs each on tmpfs, loaded:

| Window | Entries | Parts | Small write, p50 | All volumes, MB/s |
|---|---|---|---|---|
| 1 MiB | 512 | | 4.7 to 6.8 ms | 387 to 512 |
| 512 KiB | 64 | 256 KiB | 3.1 to 3.6 ms | 459 to 512 |
| **256 KiB** | **32** | **256 KiB** | 2.3 to 2.4 ms | 451 to 472 |
| 256 KiB | 32 | 128 KiB | 2.2 to 2.4 ms | 453 to 500 |
| 128 KiB | 16 | 128 KiB | 1.5 to 1.9 ms | 331 to 408 |

**Decision.** 256 KiB and 32 entries, the smallest window that cost no throughput. On an idle machine and the disk, three alternating runs against 944ec05: p50 from 6.9 to 8.8 ms down to 3.2 to 3.9 ms, p99 from 21 to 41 ms down to 8 to 11 ms, and 210 to 260 MB/s against 229 to 269. The cost is on slow networks: beside a light volume, a volume writes one window for each write latency, which is 260 MB/s at 1 ms. A volume whose oldest queued write has waited 250 ms gets its full window back, or a deep queue on slow disks would reach the 2 s hold limit. A separate link and log for light writes would avoid that, and was not built.

## The scheduler's time slice

A shard that wakes on a busy core waits for the running thread's slice of about 3 ms. Since Linux 6.12 a thread with a shorter slice preempts it. In loaded runs with a slice of 100 µs:

| Shape | Default | 100 µs |
|---|---|---|
| A busy loop on each node's core, p99.9 | 8.1 to 8.6 ms | 4.5 ms |
| The small writer above, p50 | 2.3 to 2.4 ms | 2.0 ms |
| CPU a request, 20 nodes on saturated cores | 186 µs | 197 to 198 µs |

500 µs cost as much and gained less. It is the `time_slice` setting, off because of the CPU time.

## Reads

Eight 1 MiB responses queued ahead of a small one on the host's connection. Read data above 64 KiB now goes out in 256 KiB parts that other PDUs overtake: 3.9 ms down to 1.7 ms in one loaded run. Large reads alone were 1,200 to 1,270 a second against 1,280 to 1,620 before, so it may cost them up to a fifth.
