# Benchmarks of earlier builds

[The manual](../docs/benchmarks.md) has the latest figure of each benchmark. This entry keeps the fuller tables from which it took them, with the comparisons against earlier releases and the runs that were not repeated for 0.5.0.

## The patch cycle on one machine

Each release ran this three times in turn, on a virtual machine with 32 AMD EPYC cores and tmpfs. The load is the design load of 30 nodes, and used 88 to 92% of the CPU. Both were built with `cargo build --release`, and 0.5.0 is the pre-release build dfaa748b.

```sh
voldrain bench patch-cycle --nodes 30 --layout uneven --dir /dev/shm --closed-ports --mix small --iops 200000 \
    --away 10s --seed 91 --no-control
```

| Each run, in order | 0.4.0 | 0.5.0 |
|---|---|---|
| Worst pause, ms | **236**, 34, 39 | **54**, 32, 33 |
| Write p50, ms | 5.3, 4.1, 5.3 | 3.0, 2.8, 3.2 |
| Write p99, ms | 750, 14, 18 | 15, 13, 15 |
| Catch-up, s | 2.8, 1.2, 1.5 | 1.0, 0.8, 1.0 |
| CPU steal, % | 1.1, 0.2, 2.4 | 0.2, 0.1, 0.3 |

Every run completed 206,000 to 208,000 IOPS, probes included, without a failover or an I/O error. Each release missed the goal of 50 ms once. The ranges of their pauses overlap, and 0.4.0 had more steal in two runs.

## Faults

As root, this gives each daemon a network namespace and a disk, and injects a fault for 30 s, alone or with `--scenario fault-mid-wave`. `--help` lists the faults, and `--binary` runs the daemons of another release. A verdict on any other node fails the run.

```sh
voldrain bench patch-cycle --nodes 16 --scenario fault --fault slow-disk
```

The slowest request in ms of every run of 5ed396c, and that of the 4 s before the fault. The machine had 32 virtual AMD EPYC cores, and the disks were loop devices in tmpfs. The load was 77,000 IOPS, 60% of saturation. Misses are bold.

| `--fault` | Goal | Alone | In mid wave | 0.2.0, alone, 5 s of fault | 16 machines, mid wave |
|---|---|---|---|---|---|
| `packet-loss` | 50 | **467** (123), **98** (26) | **148** (53) | 209 (71) | 137 |
| `slow-disk` | 500 | **24,786** (3,966), **820** (67) | **894** (96) | 5,378 (861) | 309 |
| `slow-cpu` | 500 | **3,144** (1,831), **767** (50) | **944** (54) | 5,198 (617) | 138 |
| `send-loss` | 250 | 200 (90), 148 (57) | 207 (46) | 4,561 (83) | 156 |
| `receive-loss` | 250 | 115 (61) | 94 (49) | 2,325 (56) | 139 |
| `power-loss` | 400 | 326 (44) | 335 (64) | 1,528 (99) | **536** |
| `node-cut` | 750 | 567 (38) | 583 (121) | 1,760 (51) | 596 |
| `host-cut` | 1,200 | 783 (36) | 773 (31) | 6,156 (76) | 818 |

Where the control took seconds, the machine was overloaded before the fault. In 14 of the 20 runs p99 was normal within 5 s, and none had a verdict on another node. Saturation was 119,000 to 131,000 IOPS, against 125,000 to 142,000 for 0.2.0 in three alternating runs: the median is 8% lower, against a goal of 3%.

The last column is one run of 9444138 at 8,400 IOPS on two-core virtual machines with up to 66% steal. Add its control of 125 ms to each goal. [The journal](backlog-and-noise.md) has the details and earlier runs.

In mid wave, a fault of the leader or of an etcd member cost at most 0.2 s, and a power loss of the leader and a node 3.3 to 3.8 s ([runs](verdict-severity.md#the-control-plane)).

## Copy rates

One node has a replica of every volume, and another starts empty. The report has the rate into one node, and the hosts' write p99 beside that of the `--control` before it. `--isolate` gives each node a loop device and TLS.

| `--copy` | What is copied |
|---|---|
| `catch-up` | The first node returns, and has missed `--missed-size` of scattered blocks |
| `rebuild` | The first node is killed, and the empty node gets all its replicas |
| `loaded-rebuild` | The same, but the destination has half of the replicas already, so hosts wait for it |
| `fleet-rebuild` | The same, but the controller chooses the destinations. The report says how it spread them |
| `balance`, `verify` | `rebalance --replicas` fills the empty node; the scheduled verification runs |

```sh
voldrain bench patch-cycle --scenario copy --copy catch-up --nodes 8 --shards 3 --volumes 450 --volume-size 48GiB --working-set 512MiB \
    --missed-size 1GiB --iops 20000 --mix small --probes 0 --control 3s --duration 6s --isolate --dir /dev/shm --node-setting 'cache_size="32MiB"'
```

The rebuilds used `--working-set 4GiB --fragment-size 1MiB`, and the balancing 3GiB. The goal is that the write p99 rises by at most 2 ms or a half. Each range covers three runs on loop devices in tmpfs, on a virtual machine with 32 AMD EPYC cores and up to 3% of steal. The controls' p99 was 2.7 to 4.6 ms, apart from one of 1 s. [The journal](copy-rates.md) has each run, and the causes of the misses.

| Copy | Shards | MB/s | Goal | Rise of the write p99, ms |
|---|---|---|---|---|
| Catch-up of scattered 4 KiB blocks | 1 | 145 to 213 | 250 | 0.8 to 1.9 |
| | 3 | 202 to 325 | 250 | 1.9 and 2.1; a p99 of 12.5 beside that control |
| The same with 4.4 GB, which is 3 minutes away (one run) | 3 | 341, or 13.3 s | 20 s | 1.6 |
| Rebuild into an empty node | 3 | 621 to 665 | 800 | 1.5 to 2.1 |
| Rebuild into a loaded node | 3 | 421 to 474 | 800 | 1.7 to 2.1 |
| Balancing | 3 | 140 to 197 | 230 | 0.2 to 1.1 |
| Scheduled verification (one run) | 1 | 58 | 18.2 | None |

In single runs without `--isolate`, all nodes shared one virtio disk under ext4. fio wrote 2,826 MB/s to it in sequence, and in blocks of 4 KiB it wrote 420 and read 362.

| Copy | Nodes, IOPS | MB/s | Write p99 (control), ms |
|---|---|---|---|
| Catch-up | 4; 5,000 | 238 | 8.8 (3.1) |
| | 8; 20,000 | 137 | 22 (7.8) |
| Rebuild into a loaded node | 4; 5,000 | 400 | 20 (13) |
| | 8; 20,000 | 40 | 913 (27) |

With `--copy fleet-rebuild --nodes 300 --failure-domains 30 --iops 1000`, the 450 replicas went to 251 nodes within 0.7 s, and at most two to one node. So a dead node's 20 TiB take 10 minutes at 163 MB/s, and 4 minutes at the rate into a loaded node. All 300 nodes shared the 32 cores, and the worst pause was 289 ms.

## The data path

Three nodes of a pre-release 0.3.0 shared one virtio disk under ext4 (synced write: 0.09 to 0.17 ms), on virtual machines with 8 or 32 AMD EPYC cores. Each range covers three runs. The load was skewed and 70% reads, on 2 GiB that were scattered over 21 TiB of volumes.

```sh
voldrain bench io --volumes 450 --hosts 8 --volume-size 48GiB --working-set 2GiB --evict-cache --workers 1 \
    --node-setting cache_size=128MiB --shapes open-loop,mixed --iops 6700 --duration 60s
voldrain bench io --shapes discard --duration 30s
```

| Measure | Cores | Result | Goal |
|---|---|---|---|
| Read p99 at 6,700 IOPS | 32 | 2.2 to 4.9 ms | 1 ms: missed |
| Write p99 | 32 | 3.9 to 7.7 ms | 2.5 ms: missed |
| Worst request | 32 | 10 to 39 ms | 20 ms: missed in one run |
| The same beside four busy loops and a synced write of 64 MiB each second | 8 | 46 to 121 ms | 100 ms: missed in one run |
| Saturation | 8 | 25,500 to 53,000 IOPS | 25,000 |
| Another volume's worst write while 1 TiB is discarded | 32 | 11 to 14 ms | 20 ms |
| Start with an empty cache (`--shapes restart --iops 3000 --duration 10s`) | 8 | 0.21 to 0.23 s | 1 s |
| The same after a crash (`crash-restart`) | 8 | 0.26 to 0.32 s | 3 s |

The first three rows cover four runs of 18 s. fio had a p99 of 0.3 to 0.4 ms for reads and 0.6 to 0.7 ms for durable writes at the same device load, so [the limit is the CPU](engine-goals.md#where-the-latency-goes) of each node's one shard. One run with `--shards 4` gave 1.7 and 2.7 ms. Release 0.1.0 timed out while writing these volumes.

## Against SPDK

`spdk_nvme_perf` drove each system below in turn, for 60 s on 8 cores, with three replicas of 2 GiB. SPDK 25.05.1 ran raid1 over `O_DSYNC` files, with one polling core a target and no huge pages. CPU steal reached 4% in its runs, 9% in 0.3.0's and 27% in 0.1.0's.

| Durable writes | SPDK | 0.3.0 | 0.1.0 | Goal against SPDK |
|---|---|---|---|---|
| 4 KiB at depth 128, Zipf 0.99, thousands a second | 18 to 25 | 24 to 38 | 16 to 29 | 2 times: missed, with 1.1 to 1.5 |
| 1 MiB at depth 8, MiB/s | 491 to 615 | 485 to 673 | 341 to 475 | Equal: 0.99 to 1.09 times |
| Their p99, ms | 22 to 36 | 20 to 34 | 57 to 75 | 30 ms: missed in one run |
| 4 KiB at depth 1, pinned and with `busy_poll`, p50, µs | 245 to 259 | 314 to 334 | 322 to 420 | 1.25 times: missed, with 1.3 |

[The journal](engine-goals.md) has each run and the rooflines.

## Backups

`VOLUME_MIB=2048 cargo bench -p voldrain --bench backups` copies one incompressible volume with three replicas, and compares each exported file with the image. The repository is encrypted.
These are three runs of 90b81507 with everything on one VM of 32 AMD EPYC cores, which waited 0.1, 17 and 0.3 s for its host in runs of 2 minutes. The disk's column is from three runs of a later build with 1,536 MiB, in which fio reached 425 to 470 MiB/s for one read and three writes. Each figure is the median in MiB/s, with the range.

| | tmpfs, directory | tmpfs, SeaweedFS on loopback | One shared virtual disk, directory |
|---|---|---|---|
| `import` | 296 (256 to 357) | | 347 (345 to 369) |
| `export` | 1,000 (930 to 1,278) | | 641 (443 to 748) |
| `export` of a snapshot | | | 566 (403 to 626) |
| Full backup | 1,785 (1,470 to 1,795) | 703 (413 to 703) | 809 (808 to 809) |
| Restore | 709 (676 to 793) | 639 (546 to 683) | 645 (511 to 718) |
| `export --from-backup` | 1,294 (1,291 to 1,413) | 1,090 (943 to 1,146) | 457 (275 to 950) |

After 1% of random 4 KiB writes, a backup uploaded 1.003 times the change in at most 0.23 s. An export of 20 MiB in a volume of 100 GiB took at most 0.11 s.
A node's peak memory was at most 68 MiB before the backup, and 363 MiB after the restore. The goal of 400 MiB/s is missed by the import.

The backup to SeaweedFS is from three later runs, and is the second full one. The first into a new bucket waits about 5 s for that server, and reached 250 (250 to 436). TLS (`S3_TLS=1`) left the second at 700 (649 to 701), in a build that did not order its uploads.

## Overload

These are release builds of 0.3.0 on an idle 32-core AMD EPYC machine, with two runs unless stated. The disk is one virtio disk under ext4 (synced write: 0.13 to 0.20 ms).

| `bench patch-cycle`, with the control in parentheses | Worst pause, ms | Write p99, ms | Moved volumes' p99.9 in the catch-up, ms |
|---|---|---|---|
| 30 nodes at 26,000 IOPS, which at times saturate the disk | 24 (150), 373 (22) | 11 (38), 28 (6.9) | 15 (44), 88 (7.5) |
| 16 nodes at 20,000 IOPS, each limited to 150 MiB/s by a cgroup | 183 (12), 32 (325) | 81 (4.4), 13 (62) | 8.0 (5.8), 26 (6.1) |
| The same without the limit; one run | 19 (18) | 5.4 (4.7) | 9.7 (7.6) |
| 8 nodes at about 10,000 IOPS, with 24 times more data than cache; one run | 45 (10) | 7.2 (4.8) | 18 (7.3) |

No run had a failover. In the last row, the node caught up on 15 s in 1.5 s. Two goals are missed: a p99.9 within 1.25 times the control's, and a write p99 within 1.5 times that without the limit.

A disk that is slower than its load builds a backlog. In a debug build of 0.4.0 on 4 cores, a cgroup limited each disk of `bench patch-cycle --isolate --layout uneven --nodes 6 --iops 4800` to 8 MB/s for 26 s, about a third of its load. No volume's writes paused for 3.5 s, none failed over, and the slowest write took 25 s. The worst pause was 4.9 s, of reads that waited in the load generator ([runs](bugs/starved-volumes.md)).

`bench io --shapes overload-small,overload-large --duration 2500ms` offers three nodes ten times their peak rate. With 64 MiB of cache and 600 to 768 MiB of data:

| Writes | Throughput, of the peak | A light volume's p99: alone | At the peak | In overload |
|---|---|---|---|---|
| 4 KiB, 12 volumes | 123%, 102% | 1.6, 1.8 ms | 3.9, 6.3 ms | 27, 18 ms |
| 1 MiB, 12 volumes | 91%, 81% | 1.2, 6.9 ms | 4.1, 7.3 ms | 6.1, 7.6 ms |
| 4 KiB, 150 hosts | 105%, 101% | 1.7, 4.9 ms | 13, 65 ms | 8.6, 23 ms |

The goal of 3 times the p99 alone is missed, and that of 90% of the peak in one run.

Three nodes of c70b82a3 shared five Xeon cores and one ext4 disk of a busy machine, for one run of each of these patterns.

| Pattern | Result | Goal |
|---|---|---|
| A commit log on a volume with 256 requests of 8 KiB in flight, mixed or only writes, or with 32 writes of 1 MiB | p50 of 5.6, 3.9 and 3.2 ms, which is 1.05 to 1.06 times that on another host's volume | 1.5 times |
| Writes of 1 MiB, 340 MB/s alone, beside 20 and 200 light requests a second | **16 and 21%** of that rate, with a light p99 of 11 and 12 ms | 85% |

`cargo bench -p voldrain --bench overload` limits nodes to one CPU or less. These rows are of a build before [the present budget](background-budget.md). They ran three times on tmpfs, apart from the copy, which used the disk and all CPUs.

| Scenario | Result |
|---|---|
| A 1 MiB write beside 150 busy volumes | At most 0.36 s |
| Drain of a node with 200 busy volumes | At most 0.52 s for a write, and 0.35 s for a bystander's |
| A light volume beside 150 busy ones | p99 of 6.9 to 9.3 ms, against 0.7 to 0.9 ms alone |
| Catch-up of 61 busy volumes on half a CPU; one run | 6.6 s, and at most 1.07 s for a write |
| 128 writes of 1 MiB behind a limit of 2 IOPS; one run | 12.2 s, the client's queue included |
| Copy of one 2 GiB volume | 519 to 568 MiB/s |

## Congestion

Each of 24 nodes has a network namespace, whose interface `tc qdisc add dev eth0 root tbf rate RATE burst 64k latency 1000ms` limits for 30 s. The load needs about 24 Mbit/s a node:
`bench patch-cycle --scenario external-faults --volumes 1500 --hosts 50 --iops 4000 --volume-size 256KiB`. Goodput is the completed requests, as a share of those that the links could carry at the mean size.
Each case ran three times with a release build of c70b82a3, on five Xeon cores and tmpfs of a busy machine. Steal was up to 1% in the first two runs, and 13 to 21% in the third. No run had a failover or an I/O error. Misses are bold.

| Case | Worst pause, s | Goal | Goodput, % (goal: 85) | 0.4.0 |
|---|---|---|---|---|
| 24 Mbit/s | 3.8, 3.2, 3.1 | 5 | 102, 99, 100 | 2,725 failovers, 13 s |
| The same, and two nodes retire, which took 3.1 to 4.0 s | 4.1, 3.3, 3.0 | 5 | 92, 92, 92 | 4,677 failovers, 26 s |
| 12 Mbit/s | 4.5, 4.8, 5.6 | 8 | 86, 88, **82** | 4,409 failovers, 32 s |

With all three clusters on those cores at once, so that they were also short of CPU, two runs each paused for **7.3 and 8.1**, **7.2 and 5.6**, and **11** and 4.8 s, with a goodput down to **58%**. At 12 Mbit/s, a first burst still fails one node over in some runs.

These queues drop packets, at 12 Mbit/s. No run had a failover. The first run of each is of an unoptimized build shortly before c70b82a3, and the first and last case ran side by side.

| Queue | Worst pause, s | Goodput, % |
|---|---|---|
| 20 ms outbound, on all nodes | 8.0, 7.9, 6.6 | 96, 71, 84 |
| 100 ms inbound, on two nodes | 3.6, 3.9 | |
| 50 ms each way, on all nodes | 7.6, 8.1, and **12.9** with **one I/O error** and 8 dropped replicas | 79, 65, 77 |

The journal has [the causes of longer pauses](starvation.md), [each cure's gain](egress-window.md), and [short and inbound queues](link-congestion.md).

On two of those cores, an `apply` of 45,000 volumes to 60 nodes with TLS was healthy after 80 s in one run. No node was offline, and `status` took at most 0.5 s.

Pre-release builds also ran one wave on 20 virtual machines with 4 AMD EPYC cores, ext4, 3,000 volumes and 9 to 14% steal. These are the worst pauses of each run, in seconds. [The journal](congestion-pilot.md) has the command, the builds and the causes.

| Load | 0.4.0 | 0.5.0 without demotion |
|---|---|---|
| 33,000 IOPS, which the machines carry | 0.17, 0.27, 0.30, 0.37 | 0.13, 0.17, 0.44 |
| 500,000 IOPS offered, and 174,000 to 216,000 completed | 2.6, 3.5 | 1.1, 1.9 |
| 300 Mbit/s a machine, and three to four times the IOPS that it carries | **30**, **30**, with 7,000 and 8,099 I/O errors | 3.6, 4.2, and **11** beside a machine with 54% steal, with no error or failover ([later builds](link-congestion.md#on-20-machines)) |

A later build ran there with and without demotion, in turn. [The journal](demotion.md#on-against-off-on-noisy-machines) has the latencies and the CPU time.

| Load | Worst pause without demotion, s | With it, s | Its IOPS, relative |
|---|---|---|---|
| 36,000 and 63,000 IOPS | 0.47, 0.65 | 0.43, 0.78 | The same |
| 500,000 IOPS offered | 4.6, 3.6 | 3.3, 2.7 | 95% |
| 300 Mbit/s a machine | **6.2** | **8.4** | 96% |

## Placement

This places replicas at random, repairs the shared failure domains, adds a tenth more nodes, balances, and restarts every node.

```sh
voldrain bench patch-cycle --scenario placement --nodes 8 --failure-domains 4 --volumes 600 --volume-size 64MiB \
    --working-set 256MiB --iops 4700 --warm-up 10s --away 1s --closed-ports --node-setting 'cache_size="32MiB"'
voldrain bench patch-cycle --scenario placement --nodes 330 --failure-domains 30 --volume-size 64KiB --iops 10000 \
    --keep-alive 30s --away 1s --closed-ports --dir /dev/shm --node-setting 'max_log_size="32MiB"'
```

On an idle 32-core AMD EPYC machine, the 8 nodes shared one ext4 disk and had three times more data than cache. These runs omitted the restarts.

| The control is in parentheses | First run | Second run |
|---|---|---|
| p99.9 in the repair | 3.6 ms (3.9) | 4.0 ms (3.4) |
| p99.9 in the balancing | 3.8 ms (3.8) | 3.6 ms (3.3) |
| Duration of each | 25 and 42 s | 26 and 42 s |

Those runs are of release 0.4.0, which moved about 2 MB/s into a disk. Copy rates has the present rates.

In memory, 330 nodes with 45,000 volumes needed 4,064 repairs, the least possible, and 15,168 balancing moves. Allocation was then within 2.0% of the mean. That run was stopped during its rollout. In [one of an earlier build](replica-moves.md), the rollout needed no delta.

## Control plane

`cargo bench -p voldrain-controller -- --nodes 300 --waves 1` emulates the nodes. These are ranges of three runs on 12 AMD EPYC cores. [The journal](controller-event-loop.md#paying-for-the-saved-records) compares them with 0.2.0.

| Nodes and volumes | 300 and 45,000 | 1,000 and 150,000 |
|---|---|---|
| Store and machine | `--backend embedded` on ext4 (0.12 to 0.16 ms a sync), idle | Three etcd members on tmpfs, heavily loaded |
| Create all volumes | 2.9 to 3.4 s | 19 to 33 s |
| Drain a thirtieth of the nodes | 1.2 s | |
| Leader killed, until the drain resumes | | 6.4 to 8.5 s |
| Cold start, until all volumes are healthy | 0.75 to 0.85 s | 5.6 to 6.6 s |
| Peak memory | 179 MiB | 458 MiB |

With 300 nodes and etcd on the loaded machine, the drain resumed after 3.4 s in one run.
