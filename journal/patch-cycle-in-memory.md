# The patch cycle of release 0.1.0, on small volumes in memory

[benchmarks.md](../docs/benchmarks.md) defines the pause, the phases, the groups and the control. [data-path-measurements.md](data-path-measurements.md) has throughput and CPU cost. Every run below had a new seed, 0 I/O errors, 0 checker violations and 0 writes acknowledged on one copy. A list of values is one run each, in order. The runs are of commit 2edb926.

| Setup | Hardware | Medium and synced 4 KiB write |
|---|---|---|
| One machine | All processes on one otherwise idle virtual machine with 32 AMD EPYC cores | tmpfs, under 1 µs |
| Separate machines | One 2-core AMD EPYC virtual machine a node, others for the hosts, and 3 for etcd and the controllers. Mutual TLS. The network is a user-space tunnel that uses those cores, with a round trip of at least 2 ms | ext4 on a virtual disk. Not measured in these runs; 0.2 to 1.3 ms on other machines of the same kind |

The volumes are small (16 KiB to 2 MiB), so reads come from the page cache and a resync copies little. No run reached the design load of 2 million IOPS. `scripts/measure-patch-cycle GROUP` runs the one-machine measurements.

## Goals at 300 nodes and 45,000 volumes

Waves of 10 on an uneven layout, 1,500 hosts, 3-member etcd. The groups are `fleet`, `long-absence`, `fleet-kill` and `large-volumes`. The nodes stay away for 10 s in the six runs on one machine, and for 30 s in the three waves on separate machines.

| Measure | Goal | One machine, 26,000 IOPS | Separate machines, 206,000 IOPS | Verdict |
|---|---|---|---|---|
| Pause of moved volumes, p99 | 10 ms | 5.9 to 10.7 ms (control 3.4 to 10.8) | 129 ms (control 102) | Met in 4 of 6 runs on one machine |
| Pause of moved volumes, worst | 50 ms | 8 to 16 ms (control 4 to 16) | 371 ms (control 401) | Met on one machine |
| Worst pause in shutdown, away and catch-up | 50 ms | 110, 58, 23, 48, 40, 138 ms (control 8 to 22). One run with 3 minutes away: 66 ms (control 19) | 1,491 ms (control 1,581) | Met in 3 of 7 runs on one machine |
| Median switchover hold ÷ write latency | 3 | 1.5 to 2.1 | 1.2 (16.6 ÷ 14.5 ms) | Met |
| Bystander p99 ÷ control | 1.25 | 2.9 to 8.1 (4 to 31 ms). With 3 minutes away: 1.5 | 1.1 (95 ÷ 86 ms) | Met on separate machines only |
| Drain of about 1,500 targets | 2 s | 1.2 s in each | 2.6, 1.2, 1.3 s | Missed in one wave on separate machines |
| Its store transactions | 100 | 44 in each | 64, 47, 48 | Met |
| Its new host connections | 0 | 0 | 0 | Met |
| Last node back until all in sync | 30 s after 3 minutes away | 0.8 s after 3 minutes away | 8.1, 8.1, 6.6 s | Met on one machine |
| Node killed mid-wave | 500 ms | 84, 80, 75 ms | 815 ms for its volumes and the wave's (control 305), and 1,548 ms for a bystander (control 404) | Met on one machine |
| Creating the volumes | 60 s | 4.8 to 9.1 s | 12.7 s | Met |
| Listing them | 1 s | 0.37 to 0.61 s | 1.05 s | Met on one machine |
| Controller memory | 500 MiB | 110 to 119 MiB | | Met |
| Memory of a node with 450 replicas of 100 GiB | 256 MiB | 46 MiB, with the replicas sparsely written | | Met |

The controller's [cold start and idle CPU](../docs/benchmarks.md#control-plane) meet their goals of 3 s and 0.25 core at this size.

A volume whose last full replica outside the wave is on the killed node waits until one of its nodes returns. The benchmark avoids such a node, but cannot foresee the new replica of a volume that is wholly inside the wave.

**On one machine the longest pauses come when the wave returns.** Their host associations and links then all open together, on the cores that also run the bystanders and the load ([journal](synchronized-bursts.md)). The runs vary widely, and the two worst also had the highest median write latency.

| The first three runs, alternately with the [baseline](baseline.md) | Now | Baseline |
|---|---|---|
| Worst pause | 110, 58, 23 ms | 112, 100, 107 ms |
| Pause of moved volumes, p99 | 8.3, 6.4, 10.2 ms | 20, 26, 21 ms |
| Bystander p99 latency | 31, 14, 4 ms | 34, 33, 25 ms |
| Drain | 1.2 s in each | 0.5 s in each |

The last three alternated with a build of release 0.1.0, whose worst pauses were 66, 41 and 22 ms.

### On 300 machines

```sh
# With net.ipv4.tcp_rto_min_us=20000
voldrain --config client.toml bench patch-cycle --scenario kill-mid-wave --waves 3 --layout uneven --volume-size 256KiB \
    --iops 200000 --keep-alive 15s --away 20s --warm-up 5s --external-restart --listen ADDRESS --workers 60
```

![The slowest request in three waves on 300 machines, beside the control](patch-cycle-300-machines.svg)

**The control misses the pause goals too, so they are unresolved here.** The rate is the offered one, and CPU use was not sampled. Nine of the ten longest pauses are of bystanders. From the third wave on, the slowest request took 15 to 30 s, in the run and in the control, although no volume paused for more than 1.6 s. The likely cause is a volume whose offered rate exceeded what it could complete, so that its requests queued in the generator. One machine's links failed during the first attempt to create the volumes, and the controller later declared two nodes impaired.

### The design load of one node

Group `node-load` gives 12 nodes with two shards 6,700 IOPS each, as 2 million would give 300. In two runs the worst pause was 25 and 15 ms (control 22 and 15), and that of the moved volumes 8 and 6 ms.

## 30 nodes and 4,500 volumes

One machine, 26,000 IOPS, group `events`. The worst pause of any volume, from the event until the end of the catch-up:

| Event | Goal | Worst pause |
|---|---|---|
| Patch cycle of one failure domain | 5 s | 9, 12, 26 ms (control 6, 4, 15) |
| Graceful stop without a drain, and rejoin | 50 ms | 16, 17, 31 ms |
| Node killed | 250 ms | 39, 44, 46 ms |
| Node frozen | 2 s | 1.62, 1.59, 1.61 s |

A resync copies up to 1.15 times the distinct blocks that its replica missed (goal: 1.5). After a crash it also copies the replica's uncommitted tail again, which can exceed that for a volume that missed little.

A rollout of 10 waves (group `rollout`, 6,600 IOPS), with volumes being created and deleted, paused for at most 7 and 12 ms, and made 1.45 and 1.49 switchovers a volume.

**False failovers:** none in one hour of `--scenario soak --duration 1h --volume-size 256KiB --iops 14000 --no-control`, on an 8-core virtual machine that it kept about 80% busy. It checked 58 million requests, and its worst pause was 73 ms.

With `--scenario kill-leader --store etcd --controllers 3 --volume-size 128KiB --away 2s --warm-up 1s` on one machine, a standby answered 2.5 to 2.6 s after the kill, and the drain ended within 0.1 s of that. The worst pause of the whole cycle was 13, 18 and 32 ms.

The pause after a kill grows with the node's targets, by about 20 µs each on the embedded store and 30 µs on etcd. The busiest volumes resume first. One machine, `--scenario kill-node --nodes 6 --hosts 6 --volume-size 64KiB --iops 5000 --away 1s --volumes COUNT`:

| Targets on the killed node | Worst pause, embedded store | With `--store etcd` |
|---|---|---|
| 1 | 7, 5, 6 ms | 9, 12, 9 ms |
| 150 | 19, 24, 26 ms | 26, 26, 30 ms |
| 1,500 | 61, 39, 46, 48 ms | 74, 58, 70 ms |

With `--warm-up 1s`, which kills the node soon after the load begins, 1,500 targets paused for 93 to 155 ms.

### Faults on separate machines

30 nodes, 8,000 IOPS, one run of `--scenario external-faults`. The figure is the slowest request, which is at least the pause.

| Fault | Slowest request |
|---|---|
| None | 30 to 240 ms in every 2 s |
| One node with 30 ms of delay and 1% loss | 223 ms |
| One node's disk limited to 100 operations a second | 803 ms |
| One node partitioned, both ways or one way | 1.7 s, 1.6 s |
| Power loss of one node, which drops its unsynced writes | 475 ms |
| Power loss of all nodes for 4 s | 6.5 s |

## Cost by fleet size

One machine, 150 hosts, about 5,000 IOPS, group `growth`, two runs.

| Nodes, volumes, wave | 30, 4,500, 1 | 300, 45,000, 10 | 1,000, 150,000, 33 |
|---|---|---|---|
| Targets in the wave | 144, 154 | 1,378, 1,468 | 4,953, 4,651 |
| Drain | 0.32 s | 1.2 s | 1.2 s |
| Its transactions | 10 | 43, 44 | 43, 42 |
| Retirement | 0.2 s | 0.3 s | 0.7 s |
| Catch-up | 0.1 s | 0.4, 0.5 s | 4.4, 1.9 s |
| Worst pause | 5, 6 ms | 18, 15 ms | 236, 247 ms |
| That of the control | 6, 6 ms | 13, 18 ms | 39, 39 ms |
| Creating the volumes | 0.4 s | 5.8, 5.9 s | 28, 27 s |
| Controller memory | 24, 24 MiB | 115, 106 MiB | 295, 319 MiB |

The time of each step follows the wave: at most 0.25 ms a target to retire and 0.9 ms to catch up, at 300 and at 1,000 nodes. At 1,000 nodes the pause is that of 33 nodes returning on the same 32 cores.

## 13bc989 against 0.2.0

The group `fleet`, in three alternating runs on an idle 32-core machine. The control is in parentheses.

| | 0.2.0 | 13bc989 |
|---|---|---|
| Worst pause, ms | 307 (22), 82 (39), 392 (161) | 118 (12), 76 (10), 119 (20) |
| Bystander p99, ms | 86 (4.5), 9.4 (7.7), 137 (27) | 32 (1.9), 18 (2.0), 31 (2.9) |
| CPU time, s | 1,860, 1,346, 1,372 | 1,859, 1,719, 1,735 |
| Time that the CPUs waited for their host, s | 422, 93, 202 | 49, 82, 86 |

Both miss the goal of 50 ms. The two worse runs of 0.2.0 also had the most steal, so this shows no gain. The median CPU
time is 27% higher, but within the range of 0.2.0. A profile of 60 nodes had no function of voldrain above 2%, and
nothing was changed. The worst pause of 13bc989 came in the catch-up each time.
