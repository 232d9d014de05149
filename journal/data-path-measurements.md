# Measurements of the data path in releases 0.1.0 and 0.2.0

The roofline, the goals and every run. [The benchmarks](../docs/benchmarks.md) have the current figures.

## Data that is not cached

Three nodes share one virtio disk under ext4, on 32 AMD EPYC vCPUs. A durable write takes about 155 µs. The load is skewed, with 70% reads.

```
voldrain bench io --volumes 48 --hosts 4 --volume-size 256MiB --working-set 2GiB --evict-cache --node-memory 512MiB \
    --cgroup DIR --node-setting 'cache_size="128MiB"' --shapes open-loop,mixed --iops 6700 --duration 20s
```

| Measure, at commit bea300f | Two quiet runs | A third, with 81 s of CPU steal | Goal |
|---|---|---|---|
| Read p99 at 6,700 IOPS | 1.3 and 1.7 ms | 20 ms | 1 ms |
| Write p99 | 2.3 and 2.8 ms | 30 ms | 2.5 ms |
| Worst request | 16 and 8 ms | 55 ms | 20 ms |
| Saturation | 43,900 and 43,100 IOPS | 25,500 | 25,000 |

[The journal](storage-rival.md) compares these with the engine of release 0.1.0.

## Against release 0.1.0

Three nodes and the load share an 8-core virtual machine and its ext4 disk (synced write: 0.16 to 0.40 ms), whose speed
varies with its host's other work. Each row is three alternating runs of `voldrain bench io --duration 60s`. The partly
cached rows have 450 volumes of 16 MiB, `--working-set 2GiB --evict-cache` and a cache of 256 MiB.

| Measure | Release 0.1.0 | Commit 1792ec7 |
|---|---|---|
| Partly cached, 6,700 IOPS: read p99 | 15, 236, 12 ms | 24, 14, 6.9 ms |
| Its write p99 | 65, 451, 46 ms | 40, 23, 12 ms |
| Its worst request | 124, 1,004, 107 ms | 76, 41, 31 ms |
| Partly cached `mixed`, IOPS | 31,700, 33,600, 63,500 | 42,200, 74,500, 56,600 |
| `write` on 150 volumes, IOPS | 12,900, 13,000, 11,800 | 17,400, 15,800, 14,900 |
| Its p99 | 83, 91, 76 ms | 12, 13, 15 ms |
| `sequential-write`, MB/s | 333, 409, 301 | 470, 475, 392 |
| Its p99 | 90, 83, 86 ms | 28, 26, 36 ms |
| `write-latency` with `busy_poll`, p50 | 651, 727, 667 µs | 571, 635, 587 µs |
| `discard`, 20 s: the neighbour's worst request | A request of the run timed out | 8.7, 8.4, 10.0 ms |
| `restart` and `crash-restart` with 21 TiB of sparse replicas, 15 s: start | Not run | 0.24 to 0.31 s, and 0.39 to 0.45 s |

The partly cached rows had 0.02 to 0.3 device reads for each request.

## Roofline

**This and the following sections describe release 0.1.0 and its buffered storage engine.** Their figures are of commit 2edb926, from otherwise idle virtual machines with 32 AMD EPYC vCPUs and Linux 6.18, with `--release` builds. Their hosts are shared, so runs of one build can differ by a factor of up to two. All nodes share loopback, with BBR congestion control, and one ext4 virtio disk. `cargo run --release -p voldrain-node --example roofline -- DIRECTORY` measures the primitives:

| Primitive | Cost |
|---|---|
| TCP send and receive | 8.4 to 8.5 µs of CPU, plus 0.5 µs for each 4 KiB |
| TCP round trip between sleeping threads on idle cores | 88 to 98 µs, and 71 to 79 µs of CPU |
| Synced 4 KiB write | 128 to 146 µs |
| The slowest of three synced 4 KiB writes at once | 234 to 260 µs |
| Random 4 KiB read and write of the page cache | 1.3 µs and 1.6 to 1.7 µs |
| 4 KiB of a large write to the page cache | 0.9 to 1.0 µs |
| CRC-32C of 4 KiB | 0.3 µs |

The limits use the best of these values.

| Request, three replicas | Work | Limit |
|---|---|---|
| Write, perfectly batched | 2.5 transfers, and on each replica a log write, a file write and two checksums | 10.5 µs, or 95,000 a CPU-second |
| Read, 64 to a barrier | Half a transfer, the block, its checksum, and a share of two round trips | 4 µs, or 250,000 a CPU-second |
| Unbatched request | The nodes' part of three round trips | 180 µs of CPU |
| Write at depth 1 | A synced write and two round trips | 305 µs, or 410 µs with three replicas on one disk |
| Read at depth 1 | Two round trips | 175 µs |
| 1 MiB writes on one shared disk | Each replica writes the log and the file | A sixth of the disk's 1,510 to 2,250 MB/s |

## Measurements

`scripts/measure-data-path DIRECTORY GROUP...` runs these with `voldrain bench io`, which checks every answer. Unless a row says otherwise there are three nodes pinned to one core each, one volume with three replicas, and 4 KiB random requests at depth 128. Ranges cover five runs of 2 s, or three runs of 2 to 5 s for scaling and many peers.

| Measure | Result | Goal | Met |
|---|---|---|---|
| Durable writes on the disk | 22,700 to 44,600 a second, which is 55 to 83% of one unreplicated file | 39,000 | In one run of five |
| The same for 10 minutes: one run, unpinned on 8 cores | 31,200 a second, which is 63% of one unreplicated file. p99.9 21 ms, slowest 38 ms | 39,000 | No |
| Durable write at depth 1, p50 | 587 to 699 µs. On tmpfs, 247 to 319 µs | 286 µs, and 1.3 times the limit | No |
| Writes per server CPU-second, tmpfs | 23,700 to 38,100 | 100,000 | No |
| Reads per server CPU-second, tmpfs | 122,000 to 177,000 | 200,000 | No |
| Idle node, the average of 301 | 0.10 to 0.13% of a core | 1% | Yes |
| 8 cores against 1, reads | 5.8 to 7.0 times | 6 times | In two runs of three |
| 8 cores against 1, writes | 3.9 to 4.9 times | 6 times | No |
| 1 MiB writes on the disk | 236 to 278 MB/s, which is 32 to 50% of a third of the disk. p99 71 to 186 ms | 80% | No |
| Rebuild of 2 GiB on the disk, unpinned, restart included | 2.5 to 3.5 s, which is 31 to 45% of the disk | 80% | No |

Writes cost about three times their roofline.

One node with 150 single-replica volumes and 16 hosts, on tmpfs, medians:

| Cores and shards | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Reads a second | 202,000 | 420,000 | 772,000 | 1,271,000 |
| Writes a second | 125,000 | 231,000 | 382,000 | 561,000 |

### Many peers

Requests are skewed, 70% reads, on tmpfs, and the nodes are not pinned. Few requests share a message or a wake-up.

| Shape | CPU of all nodes, a request | p50 | p99.9 |
|---|---|---|---|
| 20 nodes, 600 volumes, 100 hosts, 40,000 requests a second | 195 to 203 µs | 0.54 to 0.60 ms | 6.5 to 8.6 ms |
| One node with the targets of 600 volumes, 300 peers and 400 hosts, 2,000 requests a second | 260 to 274 µs above idle, 411 to 464 µs with it | 0.43 to 0.49 ms | 3.0 to 3.5 ms |

### Other shapes

| Shape | Result |
|---|---|
| Depth-1 writer beside a 1 MiB writer and a hot volume, on the same host, nodes and disk | p50 2.9 to 4.1 ms, which is 5 to 6 times its latency alone. p99 11 to 15 ms. All three move 200 to 278 MB/s |
| 1 MiB reads and writes, tmpfs | 1,320 to 1,770 MB/s and 410 to 659 MB/s |
| CPU of the client library together with the generator and checker of `bench io` | 3.8 to 6.9 µs a write and 2.8 to 3.8 µs a read. With many peers, 78 to 118 µs |

### Against the baseline

Medians and ranges of five runs that alternated with [the baseline](baseline.md), e3e9869.

| Measure | e3e9869 | 2edb926 |
|---|---|---|
| Durable writes a second | 30,600 (23,900 to 35,900) | 33,900 (22,700 to 44,600) |
| Durable write at depth 1, p50, µs | 587 (515 to 795) | 651 (587 to 699) |
| Its p99.9, ms | 3.8 (3.5 to 5.1) | 1.7 (1.6 to 2.3) |
| Writes per server CPU-second, tmpfs | 31,100 (26,300 to 34,300) | 29,800 (23,700 to 38,100) |
| Reads per server CPU-second, tmpfs | 117,000 (103,000 to 130,000) | 145,000 (122,000 to 177,000) |
| 1 MiB writes on the disk, MB/s | 293 (242 to 357) | 263 (236 to 278) |
| Their p99, ms | 68 (64 to 81) | 88 (71 to 186) |
| 1 MiB reads, tmpfs, MB/s | 1,750 (1,660 to 1,910) | 1,470 (1,320 to 1,770) |
| Depth-1 writer beside heavy writers, p50, ms | 13 (10 to 17) | 3.5 (2.9 to 4.1) |
| All three writers, MB/s | 343 (267 to 420) | 241 (200 to 278) |

## Options

| Option | Measure | Without | With |
|---|---|---|---|
| TLS on replication links | Writes per server CPU-second | 23,700 to 38,100 | 20,200 to 31,800 |
| | 1 MiB writes, tmpfs | 410 to 659 MB/s | 286 to 445 MB/s |
| | Reads per server CPU-second | 122,000 to 177,000 | 108,000 to 160,000 |
| | Write at depth 1, p50, tmpfs | 247 to 319 µs | 261 to 361 µs |
| `busy_poll = "500us"` | Read at depth 1, p50 | 213 to 269 µs | 97 to 131 µs |
| | Durable write at depth 1, p50 | 587 to 699 µs | 429 to 539 µs |
| `time_slice = "100us"` | Depth-1 writer beside heavy writers, p50, tmpfs | 2.0 to 3.2 ms | 1.8 to 2.8 ms |

`time_slice` is for cores that are shared with other programs, which these runs do not have. The `dist` build profile, which the Debian package uses, took between 5% less and 2% more CPU time with many peers, which is within the variation.

The journal has the decisions on [threads and tuning](shard-threads.md), [io_uring](io-uring.md), [read leases](read-lease.md), [fairness](fairness.md) and [the log](storage-write-path.md).

## Cost of the replication codec

Encoding and then decoding one message, as the median of 20,000 batches in each of three runs, on a 32-core machine
that was compiling (`cargo run --release -p voldrain-replication --example codec_cost`):

| Message | Header | Encode | Decode |
|---|---|---|---|
| Write of 4 KiB | 73 bytes | 28 to 30 ns | 40 to 45 ns |
| Commit | 49 bytes | 17 to 19 ns | 19 to 21 ns |
| Acknowledgement | 33 bytes | 17 to 18 ns | 16 to 18 ns |
| Barrier | 17 bytes | 13 to 15 ns | 18 to 22 ns |
