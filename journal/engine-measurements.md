# Measurements of the engine of 0.2.0

The stores of one disk without a network, on an idle VM with 32 AMD EPYC cores. The disk is virtio without FUA, under ext4 without a journal: a durable write takes 0.16 ms, and fio reaches 115,000 to 166,000 random reads a second and 1.4 to 2.2 GiB/s of writes. Each figure is the range of three runs of 8 s.

```
cargo run --release -p voldrain-engine --example engine_bench -- --directory DIR --duration 8s --stores N SCENARIO
```

The thin volumes are 450 of 48 GiB with 500,000 scattered ranges of 4 to 16 KiB, and the cache is 16 MiB. **A node's load** is 4,700 reads and 6,000 writes a second on them, as for 6,700 IOPS of hosts.

| Scenario | Stores | Load | Result |
|---|---|---|---|
| `uncached` | 3 | A node's load | Read p50 0.2 to 0.3 ms and p99 1.3 to 2.0 ms, write p99 2.7 to 3.5 ms, worst 8 to 14 ms |
| `saturated-mixed` | 3 | The same mix at depth 256 | 44,500 to 49,100 requests a second, or 26,300 to 36,400 with one store |
| `neighbour` | 3 | A light store beside two that saturate the disk | Read p99 2.1 to 2.2 ms and write p99 4.1 to 4.4 ms in two runs. The third had an unexplained pause of 0.3 s |
| `large-writes` | 3 | 1 MiB overwrites at depth 9 | 1,360 to 1,640 MiB/s, p99 10 to 11 ms |
| `catch-up` | 1 | A node's load, beside a copy of scattered blocks | 47 to 50 MiB/s copied, read p99 1.5 to 1.6 ms, write p99 2.9 to 3.5 ms\* |
| `discard` | 1 | A node's load, while 1 TiB with 200,000 blocks is discarded | Worst request 8 to 10 ms\*. Its blocks were detached and freed in 11 to 12 s (runs of 20 s) |
| `depth1`, `depth1-polling` | 1 | 4 KiB writes, one at a time | p50 162 to 205 µs, and 132 to 169 µs with polling (runs of 3 s) |
| `skewed-writes` | 1 | 4 KiB writes to 256 MiB at depth 128 | 60,600 to 79,900 a second (runs of 3 s) |
| `cached-reads` | 1 | 4 KiB reads | 0.5 µs of CPU each |
| `clean-start`, `crash-start` | 1 | The thin volumes, whose catalog is about that of 20 TiB, with `--drop-caches` | 0.43 to 0.56 s, and 0.64 to 0.76 s after a crash with about 45 MiB of writes in the log |

\* Includes up to 1 ms by which the load generator started requests late in these runs.

At a node's load, a request takes 1.3 device reads, 0.9 writes and 0.4 flushes, and each written byte is written 2.6 times. Bypassed data is written 1.01 times. On loop devices over the same disk, with one store, 100,000 ranges and runs of 3 s:

| File system | A node's load: read p99, write p99\* | 1 MiB writes | Depth-1 write, p50 |
|---|---|---|---|
| ext4 with its journal | 1.4 to 1.5 ms, 2.0 to 2.1 ms | 990 to 1,450 MiB/s | 268 to 291 µs |
| XFS | 1.4 ms, 1.8 to 2.0 ms | 1,070 to 1,390 MiB/s | 278 to 294 µs |
