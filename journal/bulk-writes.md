# Bulk writes beside light requests

**Problem.** Twenty light requests a second on other volumes cut a stream of 1 MiB writes to a sixth of its rate on a busy disk, and to half on an idle one. A real node always has light requests. The goal is 85%, with the light volumes' p99 no worse than in 0.4.0.

**Cause.** Beside light requests, a window's target is 2.5 times the latency of a small write on the idle disk. No write of 1 MiB is that fast, so the window fell to its smallest size of 64 KiB, and writes were sent in parts of 32 KiB.
The store lets only runs of 256 KiB bypass its log. So each byte was written twice, and only two parts were in flight for each turn of the disk.

**Rule.** A write of at least 256 KiB is a bulk write. A window is at least what its bulk writes send, at their rate of about the last second, in three times the local disk's latency, up to 20 ms and 2 MiB.

- The size follows the sender's own rate, so any number of senders together queue no more than that time.
- The local disk's latency tells a slow disk from a slow link. A link that is the bottleneck is full with a small window, and more would only delay light requests.
- A volume with an established commit log has no bulk writes, because its commits follow them in its own log.

## Results

Three nodes of one shard shared eight AMD EPYC cores and one virtio disk under ext4, with under 1% steal. Release builds of 0.4.0 and of this rule alternated three times, while clusters on tmpfs used the other cores.
One volume had 32 sequential writes of 1 MiB in flight. It ran for 4 s alone, beside 16 volumes that shared 20 and then 200 requests of 4 KiB a second, half of them writes, and alone again.

| | 0.4.0 | With the rule |
|---|---|---|
| Disk: MB/s alone | 460, 508, 536 | 589, 625, 588 |
| Beside 20 requests a second, % | 43, 53, 42 | 93, **74**, **83** |
| Beside 200, % | 57, 55, 48 | **76, 84, 79** |
| Their writes' p50, ms | 2.3, 2.3, 2.3 | 3.8, 3.7, 3.8 |
| Their writes' p99, ms | 4.6, 6.4, 4.1 | **8.3, 7.1, 7.6** |
| tmpfs: beside 200, % | 95, 82, 79 | 99, 93, 101 |
| Their writes' p99, ms | 7.7, 8.5, 6.0 | 4.6, 4.4, 3.3 |

The last two rows also include the other changes since 0.4.0.

**Both goals are missed on the disk, and they conflict there.** The stream needs a queue in the disk to keep it busy, and a light write's flush waits behind that queue. In the options below, each step towards the full rate raised the light p50, from 3.1 to 6.8 ms.
A separate link or log would not shorten the disk's queue, so meeting both needs a disk that serves requests by priority, or another disk for the log. The rule takes 1.8 times the throughput for 1.5 ms at the median.

**A commit log** of 4 KiB writes at depth 1 ran in the same three runs, on the busy volume and on another host's volume:

| The busy volume has in flight | p50 on it, ms | On the other, ms | Its MB/s |
|---|---|---|---|
| 256 requests of 8 KiB, 70% reads | 2.9, 2.9, 2.9 | 2.8, 2.7, 2.7 | 202 to 219 |
| 256 writes of 8 KiB | 2.4, 2.3, 2.4 | 2.3, 2.3, 2.3 | 103 to 114 |
| 32 writes of 1 MiB | 2.2, 1.9, 2.0 | 2.1, 1.8, 1.9 | 238 to 314 |

## Options

Three nodes shared five Xeon cores and one ext4 disk of a machine with a load average over 100. The load is the one above, with 200 light requests a second.
Each row is one run of 3 or 4 s, and the disk's own speed varied by a third.

| Smallest window; longest part | MB/s alone | Beside light requests | Light writes' p50; p99, ms |
|---|---|---|---|
| 0.4.0 | 318, 301 | 62 | 3.1; 12 |
| 64 KiB, as before | 333, 321 | 77 | 3.3; 17 |
| 512 KiB; 256 KiB | 320, 340 | 151 | 3.1; 10 |
| 2 MiB; 512 KiB | 319, 298 | 286 | 5.8; 16 |
| **2 MiB; 1 MiB** | 242, 347 | 283 | 5.9; 14 |
| 4 MiB; 1 MiB | 335, 302 | 329 | 6.5; 90 |
| 2 MiB; 512 KiB, and the store has 512 KiB of bypassed writes in flight instead of 8 MiB | 257, 235 | 232 | 4.6; 12 |
| 4 MiB; 512 KiB, and the store has 1 MiB | 313, 324 | 318 | 6.8; 14 |

## Wrong guesses

- **That the queue could move from the disk into the store,** where light writes pass it. The last two rows tried that. The light latency fell only as far as the stream's rate did, because the queue that keeps the disk busy is the one that a light write waits for.
- **That the rate of one round is enough, once heavy requests have been continuous for 100 ms.** That left 35 and 61% of the rate with limits of 10 ms and twice the local latency, and 57% with the present ones. The local window is probably empty between rounds, and never counted as continuous.
