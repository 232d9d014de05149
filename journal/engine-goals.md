# The engine's goals, against release 0.1.0 and SPDK

[The benchmarks](earlier-benchmarks.md#the-data-path) have the method and the ranges. This has each run, the limits and the attempts.
All machines are virtual, with one single-queue virtio disk without FUA, under ext4 without a journal and with online discard.
The 8-core ones ran commit 2372a0c, and the 32-core one 6658662.

## Against SPDK

Each row had its own 8-core machine. Percentages are CPU steal, which mostly hit the systems whose threads sleep.

| Three rounds of 60 s | SPDK | 2372a0c | 0.1.0 | The disk alone |
|---|---|---|---|---|
| Depth 1, p50, µs | 254, 245, 259 | 333, 314, 334 | 339, 420, 322 | Three durable writers: 200, or 220 for a log frame's 8 KiB |
| Skewed 4 KiB, thousands a second | 18.0, 24.7, 22.0 (0 to 2%) | 25.6, 37.7, 24.3 (8, 1, 9%) | 29.5, 15.8, 21.1 (12, 27, 19%) | 31 to 66 thousand random writes, on two machines |
| 1 MiB, MiB/s | 615, 491, 585 | 673, 485, 584 | 475, 365, 341 | 2,378, so 793 for three replicas |
| Its p99, ms | 22, 36, 23 | 20, 34, 26 | 57, 65, 75 | 16 |

**Depth 1** misses 1.25 times SPDK by 8 to 16 µs. On tmpfs a write takes 74 to 94 µs against 53 to 62, and the frame's header block
adds about 20 µs. Polling for 5 ms instead of 0.5, or not pinning, changed nothing: 287 to 330 µs against 298 to 319, in runs of 12 s.
*Wrong guess:* that io_uring hands the write to a kernel worker. Its tracepoint counted none.

**Skewed writes** miss twice SPDK. A host write takes about 1.4 device writes where SPDK takes 3, so 2.1 times is the limit if only
requests count. But it also writes 21 KiB against 12: the log, the block and a share of a leaf, three times.

| Attempt, runs of 12 s | Thousands a second (steal) | Decision |
|---|---|---|
| None | 23.0 (0%), 27.9 (4%), 23.3 (10%) | |
| Write back to new blocks instead of in place | 35.8 (0%), 29.1 (5%), 22.8 (11%) | A gain in one run of three, and it fragments every volume. Not kept |
| `max_log_size` of 512 MiB, which merges more overwrites | 36.6 (2%), 9.1 (37%), 15.2 (21%) | 1.1 device writes for each write, for four times the memory and replay. It stays a setting |
| Frames of 128 KiB | 29.2 (0%), 11.6 (26%), 12.3 (19%) | Not kept |

Steal decides more than any of these, so none is shown to reach the goal.

**1 MiB writes** first gave 224 to 291 MiB/s with a p99 near 200 ms, on a machine that later had 28% steal. *Wrong guesses:* that
containers grow too late, and that the log's flush waits behind 8 MiB of data. On a quieter one, 600 MiB of headroom gave 529 to 722,
2 MiB in flight 545 to 770, and no change 555 to 632.

## Uncached data

| Three runs | Result |
|---|---|
| 6,700 IOPS, 32 cores: read p99; write p99; worst, ms | 2.7, 4.4, 3.7; 4.7, 8.0, 6.7; 11, 34, 14 |
| fio just before, with 13,200 reads, 6,000 writes and 3,600 durable writes a second: read p99; durable p99, ms | 0.7, 1.2, 0.3; 1.3, 2.3, 0.7 |
| Beside other work, 8 cores: read p99; write p99; worst, ms | 16, 15, 17; 22, 20, 24; 121, 62, 46 |
| Saturation, 8 cores, IOPS (steal) | 39,500 (1%), 53,000 (0%), 25,500 (11%) |
| Start; start after a crash, s | 0.21, 0.21, 0.23; 0.32, 0.26, 0.32 |

A request at 6,700 IOPS took 2.0 device reads, 2.3 writes and 0.5 flushes. At saturation it took 1.9 in all, so a disk of 52,000
to 166,000 requests a second allows 27,000 to 87,000. The p99 goals are about fio's own for one request, and a read needs up to three
in series and two round trips. That does not explain the third run, where the disk was fast. The rest was not found. On 8 cores
with a cache of 16 MiB, `busy_poll` cut the two p99 from 14 and 24 ms to 9 and 14 (one run each).

Release 0.1.0 timed out while writing this layout, in all seven attempts whose result was read. On 48 dense volumes with 3 GiB of data
and under 4 GiB of free memory it saturated at 40,100 and 25,200 IOPS with a write p99 of 62 and 73 ms, against 41,200 and 46,000 with
14 and 13 ms. Its page cache saved it two thirds of the device reads. A third pair was cut off under 28% steal.

## Where the latency goes

This ran d95878d, which has the timer that fd89f4a restored, for 18 s a row on an idle 32-core machine. fio ran in between, with Poisson
arrivals of 13,100 reads, 10,500 writes and 4,800 durable writes a second, which is about what the three nodes issue.

| 6,700 IOPS, in ms | Read p50 | Read p99 | Write p50 | Write p99 | Cores of three nodes |
|---|---|---|---|---|---|
| fio, three runs | 0.10 to 0.12 | 0.29 to 0.38 | 0.24 to 0.31 | 0.57 to 0.74 | |
| One shard; the first and last run under `perf`, the third with four load workers like the last two rows | 0.58 to 0.68 | 2.6, 2.2, 4.4, 4.9 | 1.2 to 1.5 | 4.7, 3.9, 6.5, 7.7 | 1.8 |
| The same on tmpfs | 0.39 | 1.6 | 0.50 | 1.9 | 1.4 |
| `busy_poll`; the device stalled for 11 ms in the first run | 0.42 | 3.5, 6.1 | 0.94 | 5.0, 17 | 2.9 |
| Four shards, the default for 32 cores | 0.71 | 1.7 | 1.3 | 2.7 | 2.9 |

*Wrong guess:* that the disk sets the p99. In the first run's block trace, reads, writes and flushes each had a p99 under 0.27 ms. Three
reads in series put the disk's roofline near 0.6 ms for a read, and one durable write at 0.6 to 0.7. Even tmpfs misses the read goal.

The time is spent queueing for the shards' CPU. A request costs 270 µs over the three nodes, so each shard is 60% busy. An iteration takes
61 µs at the median, 523 at p99 and 1,047 at p99.9, and a request needs several on several nodes. On a busy machine, long iterations had the
same profile as short ones, so no periodic job causes them. System calls are 54% of it: `io_uring_enter` 21% and `sendmsg` 17%. Checkpoints are 10%.

The attempts were switched at run time within one cluster, in three alternating rounds of 2 to 6 s. The second machine's host was
contended: fio's read p99 was 0.5 to 1.3 ms, and three durable writers took 416 µs. The skew is log-uniform over 2 GiB.

| Attempt | Read p99, ms | Write p99, ms | Depth 1, p50, µs | Skewed writes, thousands a second |
|---|---|---|---|---|
| None | 6.7, 4.4, 4.9 | 11.8, 7.6, 8.6 | 1,607, 627, 803 | 12.4, 12.3, 14.4 |
| Submit the log frame before writeback is planned | 4.2, 3.5, 7.3 | 7.3, 5.8, 11.7 | 1,295, 631, 647 | |
| Writeback in batches of 8 blocks | | | 827, 643, 711 | |
| Both (b7ede74) | 6.3, 2.6, 4.9 | 9.5, 5.2, 8.0 | 1,431, 647, 847 | 12.8, 12.2, 9.5 |
| Both, with batches of 32 | | | 767, 667, 739 | |
| Both, with 3 regions an iteration instead of 16 | 6.3, 4.4, 3.7 | 12.0, 7.4, 6.2 | | |
| Both, and writeback to new blocks | | | | 15.4, 14.4, 12.8 |
| Both, and `IORING_SETUP_SQPOLL`; not alternated | 10.8, 6.5, 8.6 | 17.2, 10.8, 14.7 | | 23.5, 17.9, 23.1 |

**Decision.** None is kept, and 21c7ef4 removes b7ede74. Twelve more rounds on a busy machine showed no gain at depth 1 either, but both
machines were too noisy to show the 5% that its goal lacks. Writing to new blocks cuts the device writes from 1.6 to between 0.3 and 1.0
for each write, and gains a fifth, but fragments every volume. A submission thread may help deep writes most. It takes a second
core for each shard and disk, and when other work shared those cores, the rate fell from 22,700 to 4,500.

Four shards for 60 s on the contended machine gave 4.6 and 2.4 ms for reads and 8.6 and 5.3 for writes. SPDK was not measured again on an idle machine.

## Hole punches stalled the neighbours

**Problem.** While 1 TiB was discarded, another volume's worst write took 113 and 39 ms, and 420 ms under steal. A trace showed punches of
16 MiB that took 5 to 66 ms, one after the other. The budget charged each as 272 KiB, and its mean latency ignores outliers.

| Option | Result |
|---|---|
| A higher charge | The cost depends on the file system and the device. Not built |
| Punch only on a full or idle disk | A busy node would never return space. Not built |
| **Size each punch by the previous one's duration, and pause 19 times as long** | Chosen. Space returns more slowly under load, and the store can reuse it meanwhile |

| 32 cores, alternating, ms | Before | After |
|---|---|---|
| The neighbour's p99 (control) | 11.0 (8.2), 11.3 (2.9), 13.1 (5.0) | 2.5 (2.2), 4.7 (4.1), 3.3 (3.9) |
| Its worst write (control) | 23 (20), 30 (12), 35 (56) | 13 (8), 14 (13), 11 (9) |

On an 8-core machine with heavy steal, both took 121 ms in one run each.
