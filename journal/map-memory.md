# Memory and metadata follow the stored data

**Problem.** With nine blocks in each 128 MiB of a 20 TiB span, a node took 1.4 GiB of memory, where the manual implied 0.86. A discard that covered a
group in part gave it a page for ever, so `fstrim` on a full disk used up the reserve and stalled every volume of the store.

## Changes

- The cache keeps only the written regions of a group page, and not the page's aligned buffer of 4 KiB.
- A group of zeros with at most 8 exceptions has no page.
- A discard that frees nothing leaves a quarter of the headroom, and the target [omits blocks that are zeros already](snapshot-catch-up.md#discards-of-zeros).

## Measurements

One node with `cache_size=32MiB` held five single-replica volumes of 4 TiB in that pattern, and served 10,700 random requests a second. It was then
killed and restarted. The revisions alternated on an otherwise idle VM with 32 AMD EPYC cores. Each figure is the median of three runs, with the range.

| | Before | After |
|---|---|---|
| Resident memory under load, MiB | 1,441 (1,441 to 1,465) | 282 (280 to 284) |
| Resident memory 5 s after the restart, MiB | 535 (525 to 543) | 167 (163 to 170) |
| Restart, s | 0.32 (0.28 to 0.34) | 0.28 (0.28 to 0.32) |
| p99 before the crash, ms | 11 (2.0 to 28) | 2.3 (2.0 to 2.6) |
| p99 in the 5 s after the restart, ms | 120 (61 to 170) | 29 (4.2 to 42) |

The p99 after a crash is still up to 18 times the warm one. A request then takes 2.4 disk reads instead of 1.4, because it also loads its
group page, but whether that causes the tail is not known.

## Larger spans

The same pattern ran again on a later build, on a virtio disk under ext4. Ten times the span needs 120 GB in this pattern, and that disk had 79.

| Span | Memory under load; after the restart, MiB | Restart, s | p99 before the crash, ms | p99 after it, ms |
|---|---|---|---|---|
| 20 TiB, three runs | 314 to 321; 184 to 194 | 0.21 to 0.26 | 118, 12, 1.8 | 2.4, 38, 2.5 |
| 100 TiB | 800; 328 | 0.54 | 1,120 | 142 |
| 200 TiB, with one block in each 128 MiB on average | 467; 485 | 0.9 | 2.6 | Not measured |

With less data, `bench io --shapes crash-restart` ran once for each span on tmpfs and three busy Intel Xeon cores. The cluster took 211 MiB for 640 MiB of single blocks in 20 TiB, and 265 MiB for 1.6 GiB in 200 TiB. The node was ready 0.43 and 0.71 s after the crash.

The benchmark's step after the restart first reported a p99 as long as the outage, because the requests that were in flight during it completed there. It now waits for those. On tmpfs of an idle VM with 32 AMD EPYC cores, one run each at 10,700 IOPS then gave:

| Span, and blocks stored | Memory of the three nodes under load; after the restart, MiB | Restart, s | p99 before the crash, ms | p99 in the 5 s after it, ms |
|---|---|---|---|---|
| 20 TiB, 1.5 million | 287; 178 | 0.25 | About 0.7 | 0.84 |
| 200 TiB, 1.6 million | 453; 357 | 0.84 | 0.66 | 0.90 |

Memory in the first pattern grows by about 6 MiB for each TiB, or 85 bytes for each written block. The p99 is no higher after the crash than before it in three of the four runs, so the cold map is not its cause. Both measurements follow a fill of 12 to 60 GB at full speed, and whether the virtual disk or the store is slow then was not established.
