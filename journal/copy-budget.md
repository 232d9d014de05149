# A budget that follows the hosts' p99

[Copy rates](copy-rates.md) supersedes the results here. The controller is unchanged.

**Problem.** The [earlier budget](background-budget.md) allowed a quarter more mean latency, and gave deferrable work a 48th of its smallest window. Balancing ran at 2 MB/s on a disk that could write 3,450. The new bound is that the hosts' write p99 rises by at most 2 ms or a half.

## The controller

It keeps the window of bytes for each mean latency, which bounds the queue on any disk. The window's logarithm integrates the share of late requests.

A unit test runs it against one queue of 0.3 to 3 GB/s with 5,000 random writes a second. These steps were needed, each found by that test or its neighbour:

| Step | Result |
|---|---|
| Rate set once in 50 ms | 67% of 3 GB/s, and a p99 of 7.1 ms. A rate a third too high builds 16 ms of queue in one round |
| Rate set by each request | 94%, and 4.2 ms |
| The smallest window's latency is the reference | It ran away to 2 GB/s on a disk that takes 70 MB/s, because that window already hurt. The reference is now measured at 16 MB/s |
| Samples count as unloaded while the previous round was | Ran away too: the first round of each copy entered the reference. A round now counts only once it has ended |
| **All of these** | **78 to 94% of the bandwidth, and a p99 of 1.1 to 1.3 ms above the unloaded latency; up to 4.9 ms above one of 10 ms** |

A frame of the log counts once for each write in it, with the wait of the first. A stall is one sample of the device and 60 late writes.

## On real processes

Eight nodes ran on a virtual machine with 32 AMD EPYC cores. One had a replica of each of 450 volumes, and took 6,000 writes a second. Each had a loop device in tmpfs, unless the row says disk. The rows are single runs of `bench patch-cycle --scenario copy`, in which the machine's CPUs waited for the host's for under 1% of the time.

| Copy | MB/s | Goal | Write p99, ms | Control |
|---|---|---|---|---|
| Scattered catch-up | 65 | 250 | 9.5 | 3.9 |
| The same with a fixed window of 2 MB | 191 | | 39.4 | 2.4 |
| The same with the controller and four shards | 239 | 250 | 8.2 | 2.8 |
| Rebuild | 78 | 800 | 5.1 | 15.3 |
| The same with a fixed window | 430 | | 6.5 | 3.3 |
| Scheduled verification | **58** | 18.2 | **3.3** | 3.4 |
| Scattered catch-up, disk | 71 | | 140 | 5.9 |
| Rebuild, disk | 65 | | 95 | 1,012 |

All nodes shared that disk. fio wrote 1,610 MB/s to it in sequence, and in blocks of 4 KiB it wrote 311 and read 460. Its controls show stalls of its own, so those two rows say little.

Three runs of the first version (e28b73d7), with four such clusters on the machine at once, gave 69 to 80 MB/s for the catch-up, 109 to 209 for the rebuild, and 69 to 84 for balancing, which had been 2. The write p99 was 1.4 to 2.6 times the control's.

Three alternating runs against 0.4.0 had four nodes on 4 Intel Xeon cores. The catch-up went from 70 to 83 MB/s to 128 to 154, the rebuild from 279 to 292 to 213 to 231, and balancing from 3 to 5 to 121 to 204. The catch-up is 1.8 times as fast at about the same p99, and balancing about 40 times as fast. **The rebuild is a quarter slower**, with a lower p99: the old budget was beyond the new bound too. Those runs compare whole releases, so they include the other changes to the data path. Two earlier pairs ran beside a build and are left out; in one of their controls the p99 was 2 s, for an unknown reason.

One run of balancing on the 32 cores, with 8 GiB in 60 volumes, ended at once without a move. Its cause was not found, and it did not recur with less data.

**Only verification meets its goal.** The rates of catch-up, rebuild and balancing are missed, and so is the bound on p99 for catch-up and balancing.

## What stands in the way

- **One shard's CPU.** Even the fixed window gave 191 MB/s of scattered blocks, and hosts then waited for the event loop. A block costs 19 µs on the shard and 6 on the thread that submits disk requests, on a busy Intel Xeon. The profile is flat: writeback 29% of both, the install 12%, completions 9%, decoding 6% and the socket 4%. Each block needs a leaf read, copied, scanned and checksummed twice. The goal needs about 12 µs, or several shards.
- **The bound was missed at the smallest window too.** In the first row the window stayed at 64 KiB, and 61% of the rounds were late. That phase also contains the node's start, its empty cache and 450 promotions. They were not measured apart, so the copies' own part of the rise is unknown. One copy of 64 scattered blocks is 1.2 ms of CPU, so smaller copies are the next thing to try.
- **The reference is too high on a returning node.** Its unloaded p99 was 4.9 to 6.4 ms, where the hosts' control was 2.8 to 3.9. It is measured 100 ms after the copies pause, when their writeback may still run.
- **A rebuild backs off for writes that no host waits for.** The engine counts the writes to syncing replicas as the hosts'. The fixed window shows what ignoring them could gain: 430 MB/s for 3.3 ms more.

## Smaller steps

| Step | Outcome |
|---|---|
| Copied blocks stay out of the block cache; one aligned buffer for each copy; replies are decoded in place | Kept. Together they were about a tenth of the profile. The rate on the busy machine did not show it |
| Leaves that only copies change stay out of the cache | 4% of the profile. Dropped, because hosts are likely to read the blocks that they wrote recently |
| Scattered copies bypass the log | Not built. Each would move a block out of its region's run, and a week's patch cycle moves a million |

## The number of copies

All rebuilds of a dead node start at once, but each went to the least full of 16 sampled nodes. By calculation an empty node among 300 got 24 of 450 replicas. Nodes with two rebuilds now rank last, and in the reconciler's model none gets more than three. Two replicas of 45 GiB take 8 minutes at 209 MB/s and 21 at 78, so the goal of 10 minutes for 20 TiB depends on the rate above. It was not run on real processes.
