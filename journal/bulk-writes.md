# Bulk writes beside light requests

**Problem.** Twenty light requests a second on other volumes cut a stream of 1 MiB writes to a sixth of its rate. A real node always has light requests. The goal is 85%, with the light volumes' p99 no worse than in 0.4.0.

**Cause.** Beside light requests, a window's target is 2.5 times the latency of a small write on the idle disk. No write of 1 MiB is that fast, so the window fell to its smallest size of 64 KiB, and writes were sent in parts of 32 KiB.
The store lets only runs of 256 KiB bypass its log. So each byte was written twice, and only two parts were in flight for each turn of the disk.

**Rule.** A write of at least 256 KiB is a bulk write. A window is at least what its bulk writes send, at their rate of about the last second, in three times the local disk's latency, up to 20 ms and 2 MiB.

- The size follows the sender's own rate, so any number of senders together queue no more than that time.
- The local disk's latency tells a slow disk from a slow link. A link that is the bottleneck is full with a small window, and more would only delay light requests.
- A volume with an established commit log has no bulk writes, because its commits follow them in its own log.

## Options

Three nodes shared five Xeon cores and one ext4 disk of a machine with a load average over 100. One volume had 32 writes of 1 MiB in flight, and 16 others shared 200 requests of 4 KiB a second, half of them writes.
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
