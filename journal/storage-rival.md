# Buffered files at their best, against the direct engine

**Problem.** The direct engine costs a new format and a migration. It had to beat the cheap alternative in the real node, not only in a prototype.

| Engine | Commit | What it is |
|---|---|---|
| Old | 693c2df | The buffered replica files of 0.1.0 |
| Rival | 55b1159 | The same, and a flush prefetches its leaves and summaries together, a read fetches its data beside its leaf, and each flush starts writeback. 0a27bb6 removes it |
| New | bea300f | The log, then direct, paced writes into containers, as first integrated |

```
voldrain bench io --volumes 48 --hosts 4 --volume-size 256MiB --working-set 2GiB --evict-cache \
    --node-memory 512MiB --cgroup DIR --shapes open-loop,mixed --iops 6700 --duration 20s
```

Three nodes shared one virtio disk under ext4 without a journal, on 32 AMD EPYC vCPUs. A durable write took 155 µs on such a machine. The new engine had `cache_size = "128MiB"`. The engines ran in turn, three times.

| Engine and round | Read p99, ms | Write p99, ms | Worst, ms | Saturated, IOPS | Its p99.9 and worst, ms | CPU steal, s |
|---|---|---|---|---|---|---|
| Old, 1 | 520 | 582 | 713 | 15,000 | 56, 118 | 477, with the rival's run |
| Old, 3 | 1.3 | 3.5 | 8 | 27,300 | 155, 473 | 6, with the rival's run |
| Rival, 3 | 1.7 | 5.2 | 28 | 40,200 | 26, 70 | |
| New, 1 | 20 | 30 | 55 | 25,500 | 22, 35 | 81 |
| New, 2 | 1.7 | 2.8 | 8 | 43,100 | 14, 29 | 1 |
| New, 3 | 1.3 | 2.3 | 16 | 43,900 | 13, 25 | 0 |

The other three runs reached a limit of 120 s before they printed a result. The old engines spend about 50 s after their last shape, probably on deleting their fragmented files.

**Limits.** This is one quiet run of each old engine, and the runs are shorter than the 60 s that a checkpoint cycle calls for. The geometry also favours the old engines, because their metadata fits in their memory. With 150 sparse volumes of 48 GiB and a 3 GiB working set, neither could be measured: the old engine's prefill stalled for 30 s in three of three runs, and the rival's in the one run that reported. The cause was not traced. ext4's preallocation is the suspect, because it had filled a disk under this load before.

**Decision.** The new engine stays. The rival gains most of the saturation rate, so prefetching was indeed the cure for the old engine's limit. But its write p99 at the design load is about twice the new engine's, its worst request under saturation is over twice as long, and it takes half as much CPU again for each request there.
