# A commit log beside a 1 MiB writer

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

**Decision.** The window is 1 MiB only while it matters. A replica that receives a large entry within 100 ms of another volume's small request answers `Contended`. The replica decides because the two volumes may share nothing but its log.

On an idle machine, three alternating runs against e3e9869 with a hot volume added: p50 from 11.5 to 12.8 ms down to 6.2 to 7.4 ms, p99 from 56 to 75 ms down to 28 to 33 ms, and the competitors' throughput from 331 to 355 MB/s down to 284 to 323 MB/s. The small writer still waits for about one large write in each queue. Less would need a separate link and log for small writes.

**Reads.** Eight 1 MiB responses queued ahead of a small one on the host's connection. Read data above 64 KiB now goes out in 256 KiB parts that other PDUs overtake: 3.9 ms down to 1.7 ms in one loaded run. Large reads alone were 1,200 to 1,270 a second against 1,280 to 1,620 before, so it may cost them up to a fifth.
