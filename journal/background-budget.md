# One latency controller, and deferrable work

**Problem.** Replica moves raised the hosts' p99.9 by 2 to 29 times ([replica-moves.md](replica-moves.md)), because they ran at the pace of a catch-up. That pace rose until the mean latency was 1.5 times its own, by a controller that was separate from the one of flow control.

**Method.** Release builds on an idle 32-core AMD EPYC machine, with all nodes on one virtio disk under ext4. Each pair is p99.9 in milliseconds and its control's. The trials had switches for the constants, and one run each.

## The controller

| Option | Outcome |
|---|---|
| The disk grants credit to its links | Not built. It would not see a slow link or CPU |
| Copies take credit from a shard's windows | Not built. A disk has several shards |
| A fixed share of the disk's time | Not built. A disk with parallel queues is always busy |
| **The budget is a window of bytes for each host latency, sized by the windows' controller** | Chosen. The rate falls with latency at once, so the probe of 120 ms in each second is gone |

| Catch-up of uncached data on 8 nodes | Moved volumes | Bystanders | In sync after |
|---|---|---|---|
| d95878d | 18.6, 5.9 | 8.1, 6.1 | 1.2 s |
| Smallest window of 64 KiB | 11.9, 6.6 | 7.5, 6.1 | 1.2 s |
| Of 16 KiB | 10.8, 5.4 | 8.3, 5.3 | 1.5 s |

A smaller window gained nothing, so the remaining factor of 1.8 is probably not the rate of the copies. The phase lasts a second or two, and includes the node's start, its handshakes, its empty cache and the growth of its log. These were not measured apart.

With 16 disks limited to 150 MiB/s, p99.9 in the catch-up fell from 122 to 14 ms. **The cost:** latency that has another cause now lowers the rate too. In the unit test with noise from 0.1 to 6.4 ms it is 79 MB/s. The test used to require 128, and now requires 64.

One round may at most double the rate, or it overshoots a sharp limit by 31%. It may lower the rate only to a quarter. Without that, the simulated catch-up on a disk with half the bandwidth of its load never ended: after 1.1 s the disk was degraded for its backlog, and it failed every probe while the load lasted. A catch-up that needs longer than that on such a disk probably still ends this way.

## Deferrable work

The controller marks what nothing waits for. A node cannot tell that alone: an evacuation's copy looks like a balancing move. The source and the destination each admit such work by their own disk's budget.

| Share of the smallest window's rate | Data | Repair | Balancing | Seconds |
|---|---|---|---|---|
| A 16th | 512 MiB | 6.2, 3.5 | 5.9, 3.5 | 21 + 34 |
| **A 48th** | 256 MiB | 4.0, 3.7 | 3.6, 3.7 | 23 + 41 |

That is about 2 MB/s into one disk here, or six days for a TiB. By calculation, a disk with a latency of 0.1 ms gets 11 MB/s. So `move_bandwidth` replaces the deferral, and so does any reason to wait for the move. A verification that is half an interval late gets the whole budget, or a large disk would never be read in time.

c962b0d then gave ratios of 0.93 to 1.19 for moves in two runs. Its one uncached catch-up had a ratio of 2.5, so the trials' gain over d95878d is not confirmed. Verification's effect on hosts was not measured. [The benchmarks](../docs/benchmarks.md#overload) have these runs.
