# Latency for every volume

**Problem.** A node that stalled for 300 ms in every 350 was `healthy`, raised no alert, and no metric gave the latency of a
volume, node or disk. `load_iops` showed 6 where the counters gave 116, because rates were truncated to whole numbers over 2 s and a
change of under 5 IOPS was never sent.

## Getting 45,000 volumes' figures to the operator

| Option | Evidence |
|---|---|
| A Prometheus series for each volume | 45,000 volumes times 40 buckets. Not built |
| The leader asks every node for each `top` | No idle cost, but one hung node delays the answer, and alerts need the data anyway. Not built |
| Reports in the reconciler's state | A ranking takes 30 to 60 ms, and the reconciler's thread decides failovers. Not built |
| Reports in the heartbeat, which the stream's task takes out before the reconciler sees it | Chosen. 52 to 61 ms for `top volumes` in a test build. Idle volumes send nothing |

Reports carry the volume's name, and a stream learns its node's id from its snapshot, so a ranking needs no lookup in the reconciler.

A volume has a mean and a longest wait, and no percentiles. At 44 IOPS a window of 10 s has 440 requests, whose p99.9 is the
longest one. Nodes have histograms. The library's histogram takes a lock that all shards share for each observation, so shards count in plain
arrays and add them every 2 s. The meters took 44 of 18,347 `perf` samples of the shards, and 172 with their callers and every hash table's `entry`.

## Whole numbers for light loads

`load_iops` stays an integer, which the planner and API clients use. Rounding to the nearest would still give 0 for any number of
volumes at 0.4 IOPS. Each shard therefore carries the rounding error from one volume to the next. A rate is kept while it is within an
eighth and the sum is within 2%. A new target always reports its first rate: before, a volume that went idle during a move kept its load for ever.

## Wrong guesses, both from the stalled node on real processes

- **The slow node ranks first by latency.** It did not: its peers' targets had 18.0 ms, and it had 17.7 ms as a replica, because each write waits
  for it. Nodes are now ranked first by the number of volumes that name them as the cause.
- **A stalled target sees its own stall.** Its volumes showed 1.3 ms and a longest wait of 8 ms, and were not slow. Requests waited in the
  socket, and only one that was in flight at the stop was timed. They now [count from the start of the stall](bugs/socket-time-unmeasured.md).

A heartbeat is due the moment a stopped process wakes, when its disk requests look 300 ms old. So the age of a disk request counts only from 1 s,
and the disk's means are medians over the window.

## Cost in release 0.2.0

Both figures are from a test build on a 32-core AMD EPYC virtual machine that was also compiling.

| | Method | Result |
|---|---|---|
| Share of the shards' CPU | `perf` over `voldrain bench io --nodes 3 --shards 1 --volumes 450 --volume-size 1MiB --shapes mixed`, at 56,000 IOPS | 0.24% in the meters, and 0.94% with their callers and every hash table's `entry` |
| `top` at 45,000 active volumes | 300 emulated nodes: `cargo test -p voldrain-controller --test controller activity -- --show-output` | 52 to 61 ms for volumes and 30 to 42 ms for nodes, none of it on the thread that decides failovers |

`load_iops` is within 1 IOPS or an eighth for a volume, and rounded so that the sum for a node is within 2%, or 1 IOPS for each shard.
