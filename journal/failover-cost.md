# What a killed node's pause is made of

**Problem.** A kill paused I/O for 5 ms with 1 target on the node, 25 ms with 150 and 115 to 141 ms with 1,500, and for 231 to 269 ms on etcd. It should barely grow. A node with 1,500 targets has 4,500 replicas, and each of those volumes waits for a new record.

## The trace

The guess was serial transactions of 120 records: 6,000 writes, so 50 of them. That was most of the time on etcd and about a third of it on redb. With them gone, timestamps around each pass of the controller and each iteration of the nodes gave this, in one run of 94 ms:

| Step | Milliseconds |
|---|---|
| The targets see their links close and report 3,000 members | 7 |
| The controller decides about 4,500 volumes, and commits nothing meanwhile | 22 |
| Commit | 6 |
| Publish, encode and decode | 11 |
| The nodes start 1,500 epochs and report the dead member | 11 |
| The controller decides and commits those 1,500 drops | 15 |
| Publish and apply them | 7 |
| Outside the trace, presumably before the sockets close | 15 |

The profile of the controller is cache misses, at 5 µs a volume. About a quarter was removing each volume from its nodes' indexes and inserting it again. **Wrong guess:** that ANA logs of thousands of namespaces, or the client, would matter. No NVMe step showed in the trace, and neither was changed.

The last row is the kernel's. A socket of a killed node closed 4 ms after SIGKILL with 6 or 900 volumes in the cluster, and after 11 ms with 9,000 (one run each, on a loaded machine).

## Each change

`bench patch-cycle --scenario kill-node --nodes 6 --hosts 6 --volume-size 64KiB --iops 5000 --volumes 9000` on redb and tmpfs. Each row includes those above it. Eight alternating runs on 16 cores, with other jobs keeping the load average at 60 to 130:

| Change | Worst pause, median | Range |
|---|---|---|
| Before | 176 ms | 159 to 212 |
| A commit is one log entry ([control-store.md](control-store.md)), of up to 4,096 urgent records | 117 ms | 82 to 142 |
| Indexes are left alone when only roles or the target change | 97 ms | 74 to 168 |
| The failover also drops the old target | 98 ms | 79 to 150 |
| Decisions in steps of 128 volumes, the busiest first | 72 ms | 61 to 133 |

The third and fourth rows cannot be told apart in this noise. The combined drop stays because it removes 1,500 writes and a second commit from every failover, which counts on a store with a slow sync.

On an idle machine, three alternating runs:

| Targets | redb before | After | etcd before | After |
|---|---|---|---|---|
| 1 | 5, 5, 5 ms | 5, 7, 5 ms | 5, 4, 162 ms | 7, 7, 6 ms |
| 150 | 25, 25, 27 ms | 14, 21, 21 ms | 38, 38, 38 ms | 19, 20, 20 ms |
| 1,500 | 141, 136, 115 ms | 43, 50, 47 ms | 269, 231, 247 ms | 59, 60, 60 ms |
| 1,500: p99 of the run's writes | 50, 43, 24 ms | 3, 4, 3 ms | 105, 101, 120 ms | 4, 5, 4 ms |

The 162 ms was not investigated. The p99 falls more than the worst pause because busy volumes are in the first transaction.

## Dropping in the failover

A drop needs a report, for the working epoch and membership version, in which `min_copies` others are ready. The old target's last report is one. The result equals a drop followed by a failover, both of which were allowed before. The controller also demands that every other required member is in sync, verified and on a healthy node, so that two nodes which fail together keep the old target required. 6,000 simulator seeds passed, with 51,611 failovers.

## What is left

The pause still grows, by about 20 µs a target between 150 and 1,500.

| Option | Verdict |
|---|---|
| Volumes with waiting I/O first | Not built. A target knows that for a drop, but for a failover only the host does, and NVMe gives it no usable path on which to say so. Failovers ended only 5 to 25 ms before the drops |
| A fallback target and epoch in every record, used without the controller | Not built. An epoch would no longer be committed for one run before its use, and drops would still need the store |
| One record that fails a node for all its volumes | Not built. Whether a member may be dropped differs by volume |

With `--warm-up 1s` instead of 3 s, 1,500 targets paused for 119 to 130 ms at 2edb926, which looked like a regression. With the default, run alternately, it was 61, 39, 46 and 48 ms against 54, 56, 54 and 48 ms for 48a872f. The controller probably had no load reports yet, and so could not put the busy volumes first.
