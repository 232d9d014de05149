# What limits the copies

**Problem.** With [the new budget](copy-budget.md), a catch-up of scattered blocks ran at 128 to 154 MB/s where the goal is 250, a rebuild at 213 to 231 where it is 800, and the hosts' write p99 rose by up to 7 ms where the bound is 2.

All runs are `bench patch-cycle --scenario copy` as in [the benchmarks](../docs/benchmarks.md#copy-rates): eight nodes with TLS and loop devices in tmpfs, on 32 AMD EPYC cores. The receiver takes 6,000 writes a second.

## A wrong start

The first twelve runs gave 64 to 535 MB/s without a pattern, and the machine's CPUs waited up to 53 s for the host's. The early runs were the slow ones. A fresh virtual machine probably faults in each page of tmpfs from its host, so all later runs on tmpfs first wrote and deleted 24 to 96 GB there, and the wait then usually stayed below 2 s. The lowest figures of the earlier journal entry may have the same cause.

## Where the time goes

A profile of 2 s, with one shard a node:

| Copy | MB/s | Receiver's shard | Its largest parts | Sources' shards | Budget used at the receiver |
|---|---|---|---|---|---|
| Catch-up, unpaced | 157 | 99% | Copying memory 9%, building leaves 5%, checksums 4%, AES 3% | 67 to 92% | Not paced |
| Rebuild into an empty node, unpaced | 492 | 97% | Copying memory 23%, AES 7%, the socket 3%, checksums 3% | 58 to 82% | Not paced |
| Rebuild into a loaded node | 176 | 95% | Copying memory 12% | 58 to 90% | 99% |
| The same with a fixed window of 384 KiB | 419 | 98% | Copying memory 18% | 57 to 78% | 77% |
| The same with 8 MiB, and copies of 1 MiB | 432 | 99% | Copying memory 17%, AES 9% | 57 to 83% | 15% |

The device's limits are 520 and 3,450 MB/s, so **the shard's thread is the limit, and not the disk**. Sources that copy little are 55% busy with the hosts' requests alone. A larger window bought no rate beyond 419 MB/s, and raised the p99 from 6.1 to 21 ms.

## Changes

**No host waits for a returning node until its copies end.** The first promotion used to make the budget pace all other copies, and the hosts of that volume then shared a saturated thread with them. Promoting it early gains nothing for the wave, which waits for the last replica. A replica that its volume needs is still promoted at once, and so is one whose volume has fewer than two in sync. The cost is that a volume stays on two required replicas for up to 30 s longer.

| One shard, one build | MB/s | Write p99 (control), ms | Worst pause, ms |
|---|---|---|---|
| Promotions at once | 127 | 77 (3.0) | 116 |
| Delayed, two runs | 143, 157 | 5.5 (2.8), 4.4 (2.6) | 12 |

**Copies stop before busy volumes do.** Both waited at the same share of the log's generation, so copies held it there, and a busy volume got one write for each step of writeback. The first version of the delay showed that: a p99 of 3 to 5 s, with pauses of 0.5 to 1.4 s. The table above avoided it by sending a copying node heavy writes without credit. That failed the simulator's test of a disk that is slower than its load, with pauses of 1.4 to 1.7 s even when the backlog was limited to 100 ms. So credit stays, and copies stop at 58% instead of 70%.

**A scan skips unchanged regions in one step,** instead of three tree lookups for each of a group's 128. Those lookups were 14% of a source's thread, and are 1 to 2% now, on another machine. A new leaf is filled in one pass, and the buffer pool keeps room for single pages. Their gains were not measured apart.

## Results

Three alternating runs against ad0eba0d, which precedes these changes and others in the data path. Each cell has MB/s, and then the write p99 and its control in ms.

| Copy | Shards | Before | After |
|---|---|---|---|
| Catch-up | 1 | 129: 4.4, 2.5<br>134: 4.6, 2.3<br>171: 255, 2.2 | 145: 5.3, 4.6<br>213: 4.1, 2.7<br>184: 4.8, 2.9 |
| Catch-up | 3 | 150: 5.9, 2.7<br>115: 4.2, 2.8<br>141: 4.1, 2.5 | 202: 12.5, 1,012<br>325: 4.8, 2.9<br>256: 5.3, 3.2 |
| Rebuild, empty node | 3 | Not run | 651: 5.6, 3.5<br>665: 4.4, 2.9<br>621: 5.0, 3.2 |
| Rebuild, loaded node | 3 | | 421: 5.2, 3.1<br>448: 4.6, 2.8<br>474: 4.7, 2.9 |
| Balancing | 3 | Not run | 197: 4.2, 3.1<br>140: 3.1, 2.8<br>141: 3.0, 2.8 |

In the first of the later runs the CPUs waited 111 s for the host's. A fourth catch-up on three shards gave 292 MB/s with 4.9 and 3.3 ms. Of the 32 cores, 5.4 were then computing, 8.7 sending, 0.5 waiting for disks and 16.4 idle.

**A bug that the simulator found.** A replica that was replaced during the delay got the notice, and never its end, so it stayed `syncing`. The end now goes to whichever replica the volume has.

## Half of a rebuild went through the log

Data bypassed the log from runs of 256 KiB, and a copy beside hosts is at most that long. So every shorter one was written twice, in the hosts' frames. A temporary counter gave the logged share of the copied bytes. Copies now bypass the log from 64 KiB, which is the allocator's shortest run for that.

| Copy | Logged with 256 KiB, one run | With 64 KiB |
|---|---|---|
| Rebuild into a loaded node | 54% | 6 to 11%, in six runs with several sizes and counts of copies |
| Rebuild into an empty node | 46% | 10 and 1% |
| Balancing | 41% | 4 and 2% |

The rates of those runs cannot be compared with the others. The command lacked `--dir /dev/shm`, so the eight loop devices were in the temporary directory, probably on one virtual disk. The control p99 was 8 ms to 4.8 s, and the CPUs waited up to 1,289 s for the host's in the later runs. The rebuilds ran at 17 to 177 MB/s with either threshold. The results above precede this change.

## After that change

Two virtual machines with 32 AMD EPYC cores ran builds with a temporary counter of the budget's rounds: the first 932d26bc, and the second that commit with some later fixes. Each cell has MB/s, and then the write p99 and its control in ms. A row's *wait* is how long the CPUs waited for the host's in its 1 to 3 minutes.

| Machine, and wait | Catch-up | Rebuild, empty node | Rebuild, loaded node | Balancing of 6 GiB in 120 volumes |
|---|---|---|---|---|
| First, 48 s | 164: 4.2, 3.1 | 561: 5.4, 2.9 | 356: 6.1, 5.8 | 223: 3.6, 2.9 |
| First, 223 s | 123: 5.0, 2.8 | 453: 12.0, 2.8 | 413: 4.0, 2.9 | No move |
| First, 7 s | 67: 11.8, 3.9 | 501: 4.6, 2.8 | 428: 4.4, 2.9 | 80: 4.7, 2.7 |
| Second, 232 s | 126: 4.5, 3.1<br>304 for 4.3 GiB: 8.9, 3.3 | | | |
| Second, at most 4 s | 308: 4.6, 2.6<br>115 with one shard: 4.8, 3.2 | 500: 4.4, 2.9 | 371: 3.6, 2.6 | 310: 3.4, 2.6 |

The first machine slowed down during its third row, for a reason that was not found. Its CPUs hardly waited, but the controls' p99 of its later runs was mostly 9 to 14 ms, and a catch-up with one shard had a p99 of 35 s in its control too. That did not recur on the second machine.
The balancing without a move had a control p99 of 12 ms. A balancing omits a node that is degraded at the request, and the first node has every volume, which is the likely cause.

| Attempt, each by itself | MB/s | Without it | Verdict |
|---|---|---|---|
| Bypass the log from 64 KiB, loaded node | 356 to 428 | 311, in one run after the first machine had slowed down | Kept. The logged share is 14 to 26% instead of 60%. A gain in rate is not shown, because the earlier build had 421 to 474 |
| Twice the allowance on the p99, catch-up | 306 | 308 | No gain, because no host waits for the receiver |
| The whole budget for balancing instead of three quarters | 316, 247 | 310 | No gain |
| Copies of 512 KiB; a first window of 768 KiB; 16 installs; 12 moves | 84 to 163 | | Not usable: these ran after the first machine had slowed down |

In the quiet runs the sources used 20 to 47% of their budgets. The receiver of a rebuild used 79 to 97% of its own, with a window of about 250 KiB, and its three shards were 68 to 77% busy. The empty node is paced too, because hosts wait for each replica that it has finished. Why it was faster in the earlier build was not established.

**A wrong reading.** A scheduled verification of 450 volumes with 5 MB each ran at 4 MB/s. The schedule starts one comparison a second on a node, so that was the size of a volume. With 128 MiB each it ran at 130 MB/s.

On a third such machine, four nodes at 5,000 IOPS shared one virtio disk under ext4, once. fio wrote 1,599 MB/s to it in sequence, and in blocks of 4 KiB it wrote 294 and read 312. A catch-up ran at 95 MB/s with a write p99 of 38 ms (control: 8), and a loaded rebuild at 268 with 48 ms (control: 154).

## What stands in the way

- **One shard** cannot take 250 MB/s of scattered blocks or 800 of a rebuild beside 6,000 writes a second. A node has one shard for every 8 cores.
- **A received byte is copied five times:** from the socket, twice in rustls, into the link's buffer and into an aligned one. That is the largest part of a rebuild's profile. rustls's unbuffered interface would save two.
- **A loaded destination is near the bound on p99** at 370 to 470 MB/s, so 800 needs less latency for each byte, and no larger budget. Each copy of 256 KiB is its own durable write to unwritten extents. Batching their flushes is untried.
- **Balancing of small volumes** leaves most of the bound unused. Four moves run on a node at a time, and these volumes have 7 MB each. With 27 MB it reached 208 MB/s and a rise of 0.6 ms, so the gaps between moves are a part of the miss. With 51 MB it reached 310 MB/s on a quiet machine.
- **Nodes that share one disk** each budget it as their own, and a returning node does not know that hosts wait for the same device.
