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
