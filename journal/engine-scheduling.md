# The engine's scheduling: writeback, backpressure and the background budget

**Problem.** The first engine's checkpoints reached the disk in bursts, one slow replica withheld the acknowledgements of a whole shard, and copies competed with hosts without a limit. [engine-format.md](engine-format.md) describes what is written.

**Method.** `engine_bench` on an idle VM with 32 AMD EPYC cores, a virtio disk without FUA and ext4 without a journal. Ranges cover three runs of 8 s. The revisions did not alternate, and the disk's own speed varied by 45% between runs, so read only large differences. docs/storage.md has the last figures.

## Roofline

fio gave 115,000 to 166,000 random reads a second, 80,000 to 121,000 random writes, 1.4 to 2.2 GiB/s of large writes, and 64 to 85 µs for one read. A durable write takes 155 µs ([disk-io.md](disk-io.md)).

| Goal | Bound | Measured |
|---|---|---|
| Depth-1 write | 155 µs | 132 to 169 µs with polling |
| Mixed saturation | 1.31 reads, 0.57 writes and 11 KB written for each request take about 9 + 6 + 6 µs, so 47,000 a second | 44,500 to 49,100. At 1.6 requests for each host request, that is 28,000 to 31,000 IOPS |
| 1 MiB writes | The disk's bandwidth | 1,360 to 1,640 MiB/s |
| Uncached read | Two parallel reads, about 0.1 ms, plus any wait behind a flush | p50 0.2 to 0.3 ms, p99 1.3 to 2.0 ms. **The goal of 1 ms is missed** |
| Start | 50 to 150 MB of catalog, by calculation | 0.43 to 0.56 s for one store |

**Wrong guess.** The read p99 was 1.5 to 1.6 ms whatever ran beside it, which seemed to be the device's flush. But fio, with 14,000 reads, 6,000 writes and 2,000 durable writes a second, has a read p99 of 0.23 to 0.29 ms. A part was the benchmark: its sleep was rounded up to a millisecond, so requests started late and in batches. Every latency at a fixed rate below includes that. With an exact timer the median halved, but the p99 stayed at 1.3 to 2.0 ms, and the write p99 rose to 2.7 to 3.5 ms. Flushes rose from 3,400 to 4,500 a second, and two of these three runs had a second of CPU steal. The cause of the tail is not known. The next things to try are fewer flushes across the stores of a disk, and smaller batches of leaves. One of the three `neighbour` runs also had a pause of 0.3 s, in which the light store's event loop was not stalled.

One store saturates at 26,000 to 36,000 because of its one thread. Its profile is flat: the largest entries are page pinning (6%), B-tree searches (6%) and checksums (6%).

## Writeback follows the log

A fixed rate is either too low for a busy disk or a burst for an idle one, and a rate that follows latency collapses when the hosts themselves raise the latency. So a checkpoint's target is the fill of the next generation: it writes as fast as the hosts do, plus a quarter, and deepens its queue only when it falls behind.

**Wrong guess.** Each store first had up to 64 page reads and 64 writes in flight. Sharing 32 of each among the stores of a disk gave this, together with the smaller catalog frames and steps of the same commit, which were not measured apart:

| Three stores | Before | After |
|---|---|---|
| Light store beside two saturated ones: read p99, write p99 | 5.0–10 ms, 19–35 ms | 2.1–2.6 ms, 3.0–4.0 ms |
| Mixed saturation | 29,000–32,100 | 44,500–49,100 |
| Its write p99 | 26–27 ms | 62–73 ms |
| A node's load: worst request | 10–17 ms | 4.4–5.1 ms |

The saturated write p99 rose because the queue moved from the device, where everybody waits, to the busiest replicas. With one store, saturated writes fell from 21,600–29,500 to 22,000–23,900.

## The budget

The budget rises while it is the limit and falls when hosts are slow. The hard part is what slow means.

| Reference latency | Outcome |
|---|---|
| The lowest recent mean, times 2 | Any host load looks like interference. A copy got 4 to 28 MiB/s |
| The mean in windows with little optional work, at most 4 times the lowest | 8 to 47 MiB/s. On a machine with overloaded CPUs, noise kept the budget at its floor of 400 blocks a second, and a cluster's recovery took 30 to 77 s instead of 1 to 4 s |
| **The geometric mean in a probe of 120 ms in each second** | Chosen. 47 to 50 MiB/s, with the read p99 unchanged and the write p99 up from 1.8–2.2 to 2.9–3.5 ms. The same cluster test recovered in 0.3 to 5 s |

With the probe, noise has the same distribution on both sides of the comparison, so it cannot hold the rate down. It costs 12% of the background time. The same commit doubled the floor and let scans read across small gaps. Without the cap, a disk that hosts overload still gives background work what raises their latency by half; only the depth of 8 bounds that.

## Two traps in measuring

- **Polling starves the durable write.** With `RWF_DSYNC` and a loop that spins on `epoll_wait`, a write took 4 ms, which is one scheduler tick. The likely cause is that the sync runs in a kernel thread bound to the same CPU. A `sched_yield` in each turn brought it to 154–184 µs.
- **A stall of 21 to 30 ms in the discard scenario** appeared in a different function from run to run. It went away once the benchmark made the memory allocator return the preparation's memory before the measurement.

## The rules of release 0.5.0

### Storage

Give a node a file system with `fallocate` and `O_DIRECT`. ext4, XFS, btrfs and tmpfs are tested. Each shard keeps its replicas on a disk in one locked directory, a **store**. [The engine's README](../crates/engine/README.md) has the algorithms and formats.

| File | Contents |
|---|---|
| `journal-0`, `journal-1` | The write-ahead **log**, which all replicas share |
| `container-N` | Up to 64 GiB of blocks and of the pages that map them |
| `catalog-a-N`, `catalog-b-N` | Two copies of the **catalog**: every replica's state, the roots of the block maps, and the free space |

One durable write to the log covers a batch of all replicas' writes. A **checkpoint** writes it back after 32 MiB or 10 s, at the hosts' pace. Runs of 256 KiB or more bypass the log, and in copies those of 64 KiB. Writeback, catch-up, discards and verification share one **budget** for each disk, which is at least 16 MB/s. It grows until they raise the p99 of the hosts' writes on that disk by 1.2 ms or 40%, whichever is more. The benchmarks show what hosts then get.

### Space

A replica takes 4 KiB for each written block, and 4 KiB for each MiB that has one, or several partial discards: 0.4% more than its data if dense, and double if single blocks are scattered. The default capacity sets aside 1.2% for metadata, and for each store twice `max_log_size` and up to 512 MiB.

Discarded blocks are freed in the background, unless a snapshot keeps them. A discard of blocks that hold no data takes no space, unless a restore runs or their map is not in memory.

The store reuses freed space, and also returns it to the file system:

- Whole MiBs return after 10 s, and slowly while hosts use the disk.
- Smaller ranges return once they exceed a quarter of the store's data, up to 4 GiB of them, or once the disk is full. btrfs takes back only whole MiBs, so give a node on btrfs one shard.

On a full disk, a write to a new block waits. Overwrites and discards continue, unless they are queued behind such a write of their own volume.

### Faults

Every block and map page has a checksum, which each read from the disk checks.

| Fault | Effect | Action |
|---|---|---|
| Crash or power loss | The log is replayed. No block is torn | None |
| A block or map page is corrupt, outdated or unreadable | Its blocks are copied from another replica | Check the disk |
| One copy of the catalog is damaged or unreadable | It is rewritten from the other | None |
| `secret-keys` stays unreadable for 5 s | It is renamed, and tried again at each start. The leader sends the keys again | None |
| Two files of a store's catalog or log have exchanged names | Each is recognized by its first frame | None |
| A container is missing, truncated, swapped or outdated | Its replicas are **damaged**, and are rebuilt | None. After a clean stop, putting the file back can restore them |
| The log is corrupt or missing after a crash | Replicas copy what they may have lost | A single-replica volume waits |
| The log is unreadable at the start | The store fails and changes nothing. It resumes once the affected replicas have `min_copies` in-sync copies elsewhere. A bad data sector affects the replica of its write, and a bad frame header all of them | Otherwise fix the disk and restart the node. To give up the last writes instead, `delete orphan` each orphan and `recover volume` each single-replica volume, until the store resumes |
| Writeback can neither read nor copy a map page for 10 s, unless it maps 1 MiB that has all been overwritten | That replica fails, and keeps its writes. Writeback of the others pauses meanwhile | It is rebuilt. If it is the only one, fix the disk and restart the node |
| A write or flush fails | The store fails. Its log keeps the writes | Fix the disk and restart the node, or replace it |
| Both catalogs are lost or unreadable, or both copies of the identity or the inventory are unreadable | The node refuses to start, changes nothing and names the file. An additional disk is tried again every 2 s | The same |

By itself, a store cannot detect the loss of the end of its log after a crash. That looks like an older disk, so other machines keep its position, and replication trusts no restarted replica alone.

### Blocks of release 0.2.0

Release 0.2.0 wrote a weak checksum, CRC-32C, which cannot tell apart blocks that end with their own CRC-32C. Run `voldrain verify` on such a volume, or wait for the
scheduled verification. The replicas then rewrite those blocks with XXH3 in the background. A read or a copy that meets such a block starts the rewrite too, from that block on.
The rewrite pauses while a full replica is not in sync. A restart of the node ends it, until the next such block is met.

Until it is rewritten, each read or copy of such a block is compared with the other replicas. The block counts as corrupt if one of them contradicts it and none confirms it.
So that read uses every replica's disk. If the disks of all other in-sync replicas hang, it waits until one works or they are dropped.
