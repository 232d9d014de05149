# The cost of a request

**Problem.** With a real node's load, half of a request's CPU time was our own code, which [the journal had blamed on wake-ups and TCP](shard-threads.md). A prototype with the same messages and no logic cost 63 µs where 0.4.0 cost 175. The goal was half of 0.4.0's cost on tmpfs, and 0.6 times on a disk with TLS, with no higher p99.

## Method

Three nodes with four shards each had a real node's share: 450 replicas and 6,700 IOPS of 4 KiB, 70% reads. They had two peers, not 299. The CPU time is that of all their threads, over 6 or 10 s.

```sh
voldrain bench io --no-disk --seed 1 --shapes open-loop --nodes 3 --shards 4 --volumes 450 --hosts 400 --volume-size 1MiB \
    --iops 20100 --workers 2 --dir /dev/shm
# On a disk: --dir DIRECTORY --tls --node-setting cache_size=16MiB
```

Each comparison alternated with 0.4.0 three times, on a virtual machine with 32 AMD EPYC cores and ext4 on a virtio disk. Three such clusters ran at once, on 10 to 12 cores each. In some rounds the machine waited for its host for up to a fifth of the time. Median latency then rose to 2 to 48 ms on both sides, and batching made requests look cheaper, down to 84 µs. The tables leave those runs out, so some ranges cover two runs.

## Each change

Temporary switches in one binary gave most of these pairs. Compare within a row.

| Change | Without, µs | With, µs | Gain |
|---|---|---|---|
| [Threads that follow the load](shard-threads.md#fewer-threads-than-shards), split by load alone | 222 to 245 | 193 to 202 | 11% |
| Split only at rounds of 0.6 ms, against 0.15 ms | 169 to 180 | 137 to 147 | 19% |
| Iterations that skip the replicator and the stores | 164 to 187 | 163 to 174 | Within the noise. One pair on a Xeon: 127 to 117 |
| [Disk I/O submitted by the shard](disk-submission.md), on the disk | 241 to 245 | 214 | 12% |
| Profile-guided optimization with thin LTO | 175 to 185 | 126 to 132 | 29% |
| The same on the disk | 218 to 224 | 184 to 185 | 17% |
| Transparent huge pages for the heap | 126 to 132 | 116 to 119 | 9%, for 45 MiB a node |
| The same on the disk | 184 to 185 | 168 to 171 | 8% |
| Aligned buffers for large messages, for each 1 MiB write | 2,630 to 2,660 | 2,360 to 2,510 | 8% |

A faster binary also stays on one thread for more of the time, which is a part of the gains of the optimized build and of huge pages. Reusing the log's vectors, `send` for TLS records, and keeping large reads out of the cache were not measured alone.

## Together

| Build | Split at | tmpfs, µs | Read p50; p99, ms | Disk and TLS, µs | Read p50; p99, ms |
|---|---|---|---|---|---|
| 0.4.0, release profile | | 213 to 242 | 0.56 to 0.91; 1.9 to 4.9, once 27 | 291 to 295 | 1.0 to 1.1; 3.3 to 4.0 |
| Release profile | 0.3 ms | 175 to 185 | 0.56 to 0.62; 2.1 to 2.5 | 218 to 224 | 0.68 to 0.76; 1.7 to 3.1 |
| Optimized | 0.2 ms | 146 to 155 | 0.46 to 0.50; 1.9 to 2.0 | | |
| Optimized | 0.3 ms | 126 to 132 | 0.52; 2.0 to 2.2 | 184 to 185 | 0.57 to 0.59; 1.7 to 1.8 |
| Optimized | 0.6 ms | 110 to 115 | 0.42 to 0.49; 1.8 | | |
| Optimized, huge pages | 0.3 ms | 116 to 119 | 0.48 to 0.50; 1.6 to 1.7 | 168 to 171 | 0.59 to 0.60; 1.7 to 1.8 |

The release has huge pages, and splits at 0.5 ms. With `--hosts 149`, most requests cross between shards: 0.4.0 took 222 to 243 µs, and the optimized build 116 to 126.

**The trade-off.** One thread is cheapest, and has the best p99 while it is under about 80% busy. Without the optimized build and huge pages, this machine's one thread was 81 to 83% busy, and had a p99 of 2.5 to 2.7 ms against 1.7 to 2.2 ms for 0.4.0. Two threads had 1.4 to 1.5 ms.

On four cores of a Xeon, the released settings took 98 to 101 µs against 148 to 150, with a read p50 of 0.19 ms against 0.43 ms. The twelve threads of 0.4.0 queue for those cores, which batches their work.

## The optimized build

`packaging/build-binary` trains on a patch cycle with the applications' mix and TLS, and on closed loops of 4 KiB and 1 MiB. It never runs the load above, but its closed loops resemble those of [one volume](#one-volume).

- A benchmark ends its daemons with SIGKILL, so the counters are mapped to their files. `llvm-profdata` calls such a file truncated unless value profiling is off.
- Fat LTO had used over 9 CPU-minutes on the instrumented binary when it was stopped, so the `dist` profile has thin LTO. The whole script takes 6.5 minutes on 32 cores. Fat LTO with a profile was not measured.
- Debian's `llvm-22` reads the profiles of Rust 1.95.

## One volume

The benchmark's host and volume are on one shard, so one thread does all the work. With four shards, three of four pairs are not, and get two threads.

| tmpfs | 0.4.0 | Optimized | With the host on another shard | Goal, times 0.4.0 |
|---|---|---|---|---|
| 4 KiB reads, thousands a second | 127 to 131 | 134 to 145; with huge pages 187 to 194 | 149 to 159 | 1.55 |
| 4 KiB writes | 59 to 72 | 51 to 71 | 68 to 91 | 1.37 |
| 1 MiB reads, MiB/s | 988 to 1,432 | 1,359 to 1,408 | 1,870 to 2,413 | 1.28 |
| 1 MiB writes | 600 to 752 | 618 to 1,042 | 757 to 817 | 1.39 |

These runs of 1.5 s vary widely, and 0.4.0 was not measured with the host on another shard. Three alternating runs on four cores of a loaded Xeon, with the released settings and one shard for both, miss every goal:

| tmpfs | 0.4.0 | Optimized | Ratio of the medians |
|---|---|---|---|
| 4 KiB reads, thousands a second | 127 to 134 | 160 to 180 | 1.30 |
| 4 KiB writes | 45 to 47 | 56 to 60 | 1.27 |
| 1 MiB reads, MiB/s | 1,077 to 1,153 | 1,220 to 1,294 | 1.17 |
| 1 MiB writes | 532 to 583 | 569 to 643 | 1.10 |

**Copies of a large write.** The client library sends 64 KiB in a PDU, so the target assembles a large write, and the store then copied it again to align it. The first buffer is now aligned. On the target's thread, `memmove` fell from 1.95 to 1.15 times the kernel's copy out of the socket. The rate did not change measurably: 239 to 275 MiB/s against 247 to 269 on four busy Xeon cores. A host that sends one PDU had neither copy.

**Threads for large transfers on tmpfs** were tried and not kept. They raised those busy cores' rate to 388 to 452, probably because more threads get more of a contended core. On an idle machine with 32 AMD EPYC cores, three alternating runs of 3 s gave these rates for plain release builds. The 4 KiB reads do not use the threads, so their difference is the noise.

| tmpfs | 0.4.0 | Plain build, aligned | And with those threads |
|---|---|---|---|
| 4 KiB reads, thousands a second | 114 to 130 | 122 to 130 | 108 to 147 |
| 4 KiB writes | 51 to 55 | 46 to 55 | 51 to 57 |
| 1 MiB reads, MiB/s | 743 to 834 | 798 to 957 | 914 to 941 |
| 1 MiB writes | 251 to 509 | 449 to 565 | 484 to 574 |

## The patch cycle at 400,000 IOPS

The goal of 400,000 IOPS with a pause of 50 ms is missed. A plain release build took turns with itself three times, on 32 AMD EPYC cores and tmpfs. It had those threads, and demotion was off.

```sh
voldrain bench patch-cycle --nodes 30 --iops 400000 --layout uneven --dir /dev/shm --closed-ports --mix small --away 4s --warm-up 2s --seed 78 --no-control
```

| Each run, in order | Limit | Without [shared packets](packets.md) | With them |
|---|---|---|---|
| Completed, thousands of IOPS | | 302, 269, 298 | 249, 292, 297 |
| Packets a request | | 2.5, 2.4, 2.4 | 1.9, 1.9, 2.0 |
| Worst pause, s | | 0.8, 1.0, 0.9 | 2.1, 0.9, 0.7 |
| Failovers, without a fault | 0 | 531, 368, 355 | 328, 372, 592 |
| Drain, s: half; last of the three nodes | 0.001 | 1.5; 1.6, 2.2; 2.2, 1.6; 1.6 | 2.9; 2.9, 1.8; 1.8, 1.8; 1.8 |
| Retire, s: last | 0.002 | 0.5, 0.5, 0.5 | 0.9, 0.6, 0.4 |
| Catch up, s: last | 0.5 to 1.3 | 2.6, 2.7, 2.5 | 4.2, 2.6, 2.2 |
| Cores computing; in the kernel | | 15 to 17; 13 to 15 | 15 to 17; 14 to 15 |
| Cores waiting; stolen | | 0.6 to 0.7; 0.2 to 3.8 | 0.5 to 0.7; 0.7 to 1.5 |

The processors are the limit, and all nodes are late together. A request takes about 73 µs in the nodes and 28 µs in the load generators, where 32 cores allow 80 for both. Fewer packets gain nothing here, because long rounds already batch the messages.
A profile of smaller clusters is flat: the nodes' own code is about 55% of their time, and apart from copies none of its functions exceeds 2%. The 32-core run was not profiled, so its large share in the kernel is unexplained.

## With a limit of 55% on a thread

The tables above predate [the limit of 55% on a thread's busy time](shard-threads.md#fewer-threads-than-shards). The binary of `packaging/build-image` then took turns with 0.4.0 three times, on 32 AMD EPYC cores, with runs of 2.5 to 4 s. That build took 13.5 minutes, and its image held the optimized binary.

| | 0.4.0 | Packaged | Ratio of the medians | Goal |
|---|---|---|---|---|
| CPU a request on tmpfs, µs | 213 to 224 | 183 to 196 | 0.87 | 0.5 |
| The same with a limit of 85% | | 147 to 154 | 0.67 | |
| On the disk with TLS | 311 to 315 | 235 to 243 | 0.76 | 0.6 |
| Read p99 of those three, ms | 1.4 to 1.5; 1.6 to 1.7 on the disk | 1.5 to 1.7; 1.5 to 1.6; 2.7 to 3.2 | | No higher |
| One volume: 4 KiB reads, thousands a second | 154 to 171 | 192 to 210 | 1.19 | 1.55 |
| 4 KiB writes | 70 to 75 | 78 to 82 | 1.14 | 1.37 |
| 1 MiB reads, MiB/s | 982 to 1,060 | 1,262 to 1,439 | **1.37** | 1.28 |
| 1 MiB writes | 620 to 773 | 875 to 1,066 | **1.56** | 1.39 |
| 4 KiB writes on the disk, thousands a second | 24 to 27 | 23 to 28 | 1.05 | |

**The CPU goal conflicts with the tail.** It was nearly met only with one thread that was about 80% busy, which has the longer pauses under steal. Without steal, the limit of 85% saved 23% at the same p99. The higher p99 of reads on the disk comes from [the disk's interrupts](disk-submission.md#the-read-p99-on-a-disk-with-one-queue).

**Sends on an unused thread**, alone in a plain build with three alternating runs, took 1 MiB reads from 1,145 to 1,258 MiB/s up to 1,358 to 1,575, and writes from 726 to 906 up to 908 to 1,030. For batches of 4 KiB it lowered reads from 158,000 to 176,000 a second down to 147,000 to 156,000, so it first applied only to payloads of 64 KiB.

| The patch cycle of 30 nodes, with `--away 3s` | Offered, thousands of IOPS | Completed | Worst pause, s | Failovers |
|---|---|---|---|---|
| Plain build, three runs | 400 | 343 to 385 | 0.52 to 1.06 | 0 |
| Packaged, three runs | 400 | 386 to 416 | 0.42 to 0.98 | 0 |
| Packaged, one run | 300 | 306 | 0.075 | 0 |
| Packaged, one run with and one without demotion | 1,000 | 416; 462 | 2.4; 1.4 | 0 |

The completed rates include the probe volumes. At 400,000 IOPS at most 1.2 cores are idle and the load generators take eight, so the pause of 50 ms is missed for lack of CPU. The 328 to 592 failovers above came from a build before 3288e27e, which ended [the verdicts on the disks of threads that wait for a CPU](link-congestion.md#slow-disks-and-slow-cpus). That cause is inferred.

**SPDK** 25.05.1 ran as in [the earlier comparison](engine-goals.md#against-spdk), but for 10 s, with replicas of 256 MiB, and on four cores of a busy Xeon machine. The nodes had a log and a cache of 32 MiB. In two rounds, skewed durable writes ran at 15,700 and 14,900 a second on SPDK, 14,200 and 18,900 on a plain build, and 14,500 and 18,800 on 0.4.0. So twice SPDK is still missed, with 0.9 to 1.3, for the reasons given there.

## From 0.52 to 0.87

The optimized build of 9fc57a85 had cost 0.52 times 0.4.0's CPU. These plain builds took turns three times on 32 AMD EPYC cores without steal, under one load generator.

| Build | tmpfs, µs | Read p99, ms | Disk and TLS, µs | Read p99, ms |
|---|---|---|---|---|
| 0.4.0 | 216 to 225 | 1.4 to 1.5 | 305 to 315 | 1.6 to 1.9 |
| 9fc57a85, which splits a thread at rounds of 0.5 ms | 120 to 125 | 2.3 to 4.9 | 190 to 223 | 5.9 to 10.8 |
| The later code with that rule, and a limit of 55% during stalls | 136, 137, 176 | 2.1 to 2.5 | 253 to 279 | 3.2 to 3.5 |
| The later code with the limit of 55% | Not run | | 267 to 273 | 3.2 to 3.8 |

**The number of threads explains most of the difference, and 0.52 had not kept the p99.** Its comparison was with a 0.4.0 whose p99 was 1.9 to 4.9 ms, on a machine that ran three clusters. On a quiet one, a single thread has 1.5 to 3 times 0.4.0's p99. So that rule was not restored.

The code that was added since then costs about 10% on one thread: 136 against 124 µs here, and 108 to 112 against 99 to 105 µs on five Xeon cores. Demotion's functions are 1.8% of the profile. The rest has no single entry, and was not removed.

| Where a request's time goes: one thread, tmpfs, plain build, Xeon | Share of 116 µs |
|---|---|
| Sending, of which 28 points are the kernel's, with the receiver's softirq and wake-up | 31% |
| Receiving and `epoll_wait` | 13% |
| Writing and reading tmpfs | 9% |
| The engine: log, writeback, reads and completions | About 17% |
| The replicator | About 13% |
| NVMe, routing, the event loop and the rest | About 17% |

## The last changes

| Change, by itself | Without | With | Measured |
|---|---|---|---|
| [A limit of 85% while threads rarely stall](shard-threads.md#the-rules-of-release-050) (90fa26c5), µs | 183 to 196 | 147 to 154 | The fixed limit in the packaged build above. The rule for stalls was not measured alone |
| The sending thread also takes batches of small messages (f8e6703d): one volume's 4 KiB writes, thousands a second | 64 to 72 | 74 to 78 | Plain build, EPYC, three alternating runs |
| Its reads | 167 to 172 | 165 to 168 | The same. An earlier build had lost 7% |
| Its writes; reads on five busy Xeon cores | 56 to 60; 152 to 187 | 60 to 67; 196 to 201 | Three alternating runs of 1.5 s |
| No cached writes for a replica that is not read (78ce9a11): 4 KiB writes | 74 to 78 | 82 to 85 | Plain build, EPYC, with a switch that cached no write |

Handing over only batches of 160 KiB was worse: 70 to 74 thousand writes and 150 to 159 thousand reads. The cache's rule has a price that was not measured: after a switchover, the new target reads recently written blocks from its disk.

## The release's figures

The builds of ba3f776e took turns with 0.4.0 three times, on 32 AMD EPYC cores and one virtio disk under ext4. The packaged binary generated all loads, for 4.2 s, and for 2 s on one volume. Each cell has the runs in order, and each ratio compares the medians.
The machine was noisy: the runs with an asterisk had 1 to 4% steal, and the three patch cycles lost 6.4, 2.4 and 0.5 cores. Three later commits to flow control are not included.

| Goal | 0.4.0 | `cargo install` | Packaged | Ratios of both; goal | What stands in the way |
|---|---|---|---|---|---|
| CPU a request on tmpfs, µs | 234\*, 221, 220 | 210, 185, 170 | 152, 196\*, 140 | 0.84, **0.69**; 0.5 | The p99. One thread costs 0.52 but has at least 1.5 times the p99, so a node runs two. Even one thread spends half of its time in the kernel, mostly on the six messages |
| On the disk with TLS | 316\*, 319, 304 | 272, 281, 270 | 230, 229, 223 | 0.86, **0.73**; 0.6 | The disk's interrupts. Without their CPU it is 189, 189 and 208 µs, or 0.60 |
| Read p99 on tmpfs, ms | 4.0\*, 1.6, 1.5 | 1.9, 4.0, 1.7 | 1.6, 7.2\*, 1.7 | 1.21, **1.08**; 1 | Requests probably queue longer on two threads than on four. The p50 is 7% lower |
| On the disk with TLS | 7.6\*, 2.0, 1.6 | 4.3, 3.6, 3.7 | 3.0, 3.0, 2.6 | 1.88, **1.53**; 1 | [The disk's interrupts](disk-submission.md#the-read-p99-on-a-disk-with-one-queue). Without their CPU it is 1.5 to 1.6 ms, and with `inline_submission = false` 1.5 to 1.7 |
| Packets a request on 300 machines, plain build | | **7.4 to 8.9**, and 3.2 in overload | | 6, and fewer in overload | [TCP acknowledges each reply on an idle connection](packets.md#the-count-on-300-machines), 2.0 packets a request. Fewer needs another protocol |
| 400,000 IOPS on 32 cores: thousands completed; pause, s | | | 253, 353, 400; **1.9, 0.79, 0.52** | 400; 0.05 | The CPU. In the last run the nodes took 21.7 cores and the load generators 8.2, and 1.0 was idle. An earlier build paused for 75 ms at 300,000. No run had a failover |
| One volume: 4 KiB reads, thousands a second | 138, 168, 173 | 136, 127, 154 | 179, 178, 172 | 0.81, **1.05**; 1.55 | The shard's one thread is 93 to 98% busy, and its profile is flat: a third is the engine. On the Xeon the generator's one thread was 75% busy at 145,000 |
| 4 KiB writes | 65, 70, 78 | 73, 55, 83 | 103, 98, 102 | 1.04, 1.45; 1.37 | Met |
| 1 MiB reads, MiB/s | 1,029, 948, 983 | 1,219, 1,040, 1,588 | 1,393, 1,350, 1,418 | 1.24, 1.42; 1.28 | Met |
| 1 MiB writes | 554, 643, 677 | 880, 673, 1,101 | 999, 906, 1,178 | 1.37, 1.55; 1.39 | Met |
| Skewed durable writes, times SPDK | | **0.9 to 1.3** in [an earlier build](#with-a-limit-of-55-on-a-thread) | | 2 | Not run again. [The earlier comparison](engine-goals.md#against-spdk) has the limits |
| A commit log on a busy volume, and a bulk writer beside light requests | | | | 1.5 times; 85% | [The benchmarks](../docs/benchmarks.md#overload) have the figures, and [bulk-writes.md](bulk-writes.md) the limits |

**One volume's 4 KiB reads are worse than before.** The previous packaged build had 1.19. The plain build had equalled 0.4.0 an hour earlier on a quiet machine, with the change to the sending thread. That change costs these reads 2 to 7% on EPYC, and gains 20% on the Xeon. The rest of the difference is unexplained, and may be this run's steal.

## What stands in the way

- **1 MiB reads** are 73% kernel time on the one thread: the copy from tmpfs, the copy to the socket, and the zeroing of the socket's pages. Checksums are 9%.
- **4 KiB writes** are hashed and copied twice on each replica, for the log and at writeback. Those are about 14% of the profile, the cache's insertion 4%, and tmpfs about 17%.
- **Small requests** are still half our code, in which no function exceeds 3% and all copies and allocations together are 6%. TCP is 25%, and sleeping and waking 11%.
- **Packets did not fall.** A request has 6.3 with two peers, and 8.9 on sparse links (12 nodes at 250 IOPS each), as in 0.4.0. Each reply gets an acknowledgement of its own unless the next request follows within the delayed-ACK timer, which [the low minimum RTO](lost-packets.md) bounds. With `tbf` at about 17,000 packets a second and a queue of 300 ms, those nodes sent 10.2 and 11.5 for each completed request, against 8.2 for 0.4.0 with 90 failovers. Messages for different links cannot share a packet, so it needs one link for each pair of nodes instead of one for each pair of shards, or barriers that wait for the previous reply. [packets.md](packets.md) has the cure, and refutes the first of these.

## Wrong guesses

- Skipping idle state machines looked like a tenth of the profile. Much of that is the first cache miss after a wake-up, which the next function then takes.
- Huge pages had been within the noise with a thread for each shard.
- The cache shared the buffer of a one-block read, to save a copy (19d8b5fb). mimalloc takes 8 KiB for an aligned block of 4 KiB, so a node that read 256 MiB grew from 215 to 385 MiB, and that was reverted. The optimized runs above still had it. The log's single blocks have the same overhead, which a slab of aligned pages would remove.
