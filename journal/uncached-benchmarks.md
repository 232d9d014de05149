# Measuring on data that is not cached

**Problem.** Every published pause came from volumes that fit in memory, which hid the disk.

| Way to keep data out of the cache | Outcome |
|---|---|
| Write terabytes | Hours for each run. Rejected |
| Evict the page cache every second | That also starts writeback, so it changes the engine under test. Rejected |
| Scatter a few gibibytes over large volumes, and limit each node's memory with a cgroup | **Chosen.** The metadata is that of 21 TiB |

With an equal working set for each volume, the busiest volumes would live in the cache. Half of the data is therefore
divided by rate. Device work comes from the kernel's counters, so the same benchmark measures any engine.

*Wrong guess:* that errors and violations were enough to fail a run. The old engine once completed nothing for 20 s and
passed, so a request of over 10 s now fails `bench io`.

## Sixteen machines, before and after flow control, slow-member detection and concurrent copies

Both had the new engine and 46,000 IOPS. The changes landed together, so their shares are unknown.

| | Before: one run, 60 s away | After: three runs, 180 s away |
|---|---|---|
| Worst pause (control) | 2,013 ms (159) | 169 to 287 ms (203 to 233) |
| Replicas dropped without a fault | 13, on two nodes outside the wave, 4 s into the catch-up | 0 |
| Catch-up | 1.1 GiB in 17 s | 1.5 to 1.8 GiB in 9 to 10 s |
| p99.9 of moved volumes in catch-up ÷ control | 25 | 1.4 to 3.2 |

The cause of the 13 drops was not found: the events gave no reason then.

## Overload with 150 hosts on three nodes and one disk

Three alternating runs on an 8-core machine, with steps of 8 s.

| | Release 0.1.0 | Now |
|---|---|---|
| Failovers; I/O errors | 437 to 852; 634 to 1,100 | 0; 0 |
| 4 KiB: rate ÷ peak | 105 to 119% | 95, 116, 106% |
| 4 KiB: a light volume's p99 (alone) | 1.5 to 3.1 s | 307 (3.3), 21 (2.7), 12 (1.7) ms |
| 1 MiB: rate ÷ peak | 2 to 3% | 84, 90, 82% |
| 1 MiB: a light volume's p99 (alone) | 2.9 to 6.1 s | 2,032 (7.2), 8.8 (3.1), 9.4 (3.6) ms |

In the first of the new runs the disk was half as fast as in the others, and one request took 10.6 s, which is over the
bound of 10 s. That is not fixed.

## The patch cycle on real disks, at 1792ec7

Sixteen virtual machines each ran a node and a load worker, on 8 AMD EPYC cores and an ext4 disk (synced write: up to
0.9 ms under the load). A node had two shards, mutual TLS, a cache of 256 MiB and on average 1.5 GiB of data, scattered
over 21 TiB of replicas. The network is a user-space tunnel on the same cores, with a round trip of at least 2 ms. Two
nodes were away for 3 minutes and returned with an empty cache. The three runs were simultaneous, on separate machines.

```sh
voldrain --config client.toml bench patch-cycle --layout uneven --volumes 2400 --hosts 80 --volume-size 48GiB \
    --working-set 8GiB --wave-size 2 --iops 40000 --away 180s --external-restart --listen ADDRESS --workers 16
```

With the probes that is 46,000 IOPS, or 2,900 a node, at which the busiest disk is about 60% busy.

| Measure | Result | Control | Goal |
|---|---|---|---|
| Worst pause | 171, 169, 287 ms | 209, 203, 233 ms | 50 ms: missed, in the control too |
| Worst pause during the moves | 68, 54, 75 ms | 66, 27, 49 ms | |
| Write p99 | 45, 27, 35 ms | 38, 28, 27 ms | |
| p99.9 ÷ control in the worst group: moves | 1.2, 2.0, 1.5 | | 1.25: missed |
| The same: shutdown | 0.8, 2.0, 1.5 | | 1.25: missed |
| The same: away | 1.2, 0.9, 1.5 | | 1.25: missed in one run |
| The same: catch-up | 2.0, 1.4, 4.3 | | 1.25: missed |
| Drain of about 285 targets | 0.6, 0.5, 0.6 s | | |
| Catch-up of 1.5 to 1.8 GiB | 8.6, 9.8, 10.2 s | | 90 s: met |
| Busiest machine: CPU, steal, disk | 41 to 47%, 5 to 12%, 57 to 61% | 41 to 45%, 5 to 8%, 57 to 59% | |

The machines cause about half of the worst pause. Beside the load, a separate program's slowest TCP round trip between
neighbouring machines took 105, 128 and 113 ms, and its slowest synced write 20, 26 and 20 ms. A request needs two round
trips. Catch-up is still noticeable in the tail.

## Disks limited to 150 MiB/s

The same layout at 26,000 IOPS, probes included, with 60 s away. One run each.

| | Write p99 | Worst pause |
|---|---|---|
| Unlimited disks, no maintenance | 19 ms | 156 ms |
| Limited, no maintenance | 20 ms | 149 ms |
| Limited, patch cycle | 28 ms | 177 ms |
