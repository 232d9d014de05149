# Snapshots in the engine: one sparse map for each

**Problem.** A snapshot must cost nothing to take, must not slow reads of the volume, and must accept copies in any order, because a
resync delivers old versions after new ones. [The engine's README](../crates/engine/README.md#snapshots) has the rules.

## Options

| | **Redirect on write, a sparse map for each snapshot** | Copy the old block out | Shared pages with birth stamps | Shared pages with reference counts |
|---|---|---|---|---|
| First overwrite | A new block and one more leaf | A read, a write and a leaf, checkpointed before the overwrite | A new block | A new block, and 256 counts for each split leaf |
| Memory | The changed groups | The same | All groups, for each snapshot | That, and the counts |
| Deletion | Reads that snapshot's leaves | The same | Compares three trees | Walks a tree |
| A late copy into a snapshot | Ordinary writeback | The same | Rewrites pages of many trees | The same |
| Fragmentation | Yes | None | Yes | Yes |

Only the first was built; the other columns are reasoned. Every address keeps one owner, so the allocator and the page formats did not
change, and a store without snapshots keeps its format.

## Decisions on the way

- **Older versions have their own record**, which precedes the `Install` that ends their gap. The bytes of `Install` stay as they were, and a
  crash between the two only repeats a copy.
- **A large discard is deferred, not split.** With a snapshot, a discard must read each leaf to move its versions. Splitting discards at the
  target would have put an engine limit into the protocol, and would not bound a resync's extents. A checkpoint examines 2,048 such leaves
  and defers the rest. A group without a write since the snapshot moves whole. Single regions do not, although they could.
- **A lost version marked its block for all snapshots** at first, because the stamp of a lost entry is unknown. That was simple, but let a resync
  spread the damage, so a mark now has [a range of stamps](bugs/lost-version-spreads.md).
- **A hole in the log must not hide a snapshot.** A replay that misses the creation would free the versions which later writes replace. The first
  plan was to distrust such a replica until its next resync, and to rebuild it if it had passed a snapshot. That costs a whole copy for one
  corrupt frame, and fails when it is the last replica. Now each frame repeats the replica's list until a checkpoint covers the change.

## Measurements

`engine_bench --ranges 200000 --duration 3s` ran on an otherwise idle VM with 32 AMD EPYC cores, which waited at most 1.9 s for its host in a run.
Each figure is the median of three runs, with the range.

**Without snapshots**, on tmpfs, the revisions before and after the snapshot maps alternated. The goal was 2%, which this noise cannot resolve.

| Thousands of requests a second | Before | After |
|---|---|---|
| `skewed-writes` | 174 (126 to 179) | 170 (148 to 175) |
| `cached-reads` | 1,984 (1,665 to 2,025) | 1,658 (1,460 to 1,990) |
| `large-writes` | 2.68 (2.66 to 2.76) | 2.70 (2.49 to 2.81) |
| `saturated-mixed` | 46.8 (40.9 to 53.5) | 48.0 (45.5 to 56.5) |

**With snapshots**, `uncached` ran a node's load on the VM's disk, directly after `--snapshots N` had given each of the 450 volumes its snapshots.

| Snapshots of each volume | Read p50, ms | Read p99, ms | Write p99, ms | Disk reads a request | Write amplification |
|---|---|---|---|---|---|
| 0 | 0.30 | 0.74 (0.61 to 0.86) | 1.3 (1.1 to 1.5) | 1.30 | 2.5 |
| 1 | 0.32 | 0.90 (0.73 to 1.44) | 1.5 (1.2 to 2.6) | 1.31 | 2.9 |
| 64 | 0.35 | 27 (25 to 28) | 31 (29 to 32) | 1.31 | 3.1 |

The read path does not depend on the count, as designed. The p99 with 64 snapshots missed its goal of 1.25 times by far.

### Checkpoints that skip unchanged snapshots

That one store had 28,800 snapshot maps. The start of each checkpoint looked up every map of each changed replica several times without yielding, and its end
cloned and encoded every list of snapshots. Now a live map indexes those of its snapshot maps that have changes, and a catalog entry omits a list that
has not changed. The two revisions alternated three times on the disk of a VM with 32 AMD EPYC cores, with `--duration 12s`. Its CPUs waited 2 to 51 s for
their host in each run of 90 s, and its disk was noisy.

| 64 snapshots on each of 450 volumes | Before | After | After, without snapshots |
|---|---|---|---|
| Longest iteration of the event loop, ms | 44 (41 to 55) | 3.1 (2.7 to 6.3) | 3.2 (1.5 to 7.6) |
| Read p99, ms | 38 (33 to 39) | 4.3 (1.2 to 5.0) | 3.9 (1.7 to 8.3) |
| Write p99, ms | 44 (37 to 47) | 7.1 (1.8 to 7.8) | 6.7 (2.6 to 14) |
| CPU a request, µs | 59 | 57 | 53 |

That disk's noise hid the rest of the cost. Three runs on tmpfs of an idle VM of the same kind, with `--ranges 100000 --duration 11s`, showed that the goal was missed:

| Snapshots of each volume | Read p50, ms | Read p99, ms | Write p99, ms | Longest iteration, ms |
|---|---|---|---|---|
| 0 | 0.057 | 0.25 (0.24 to 0.27) | 0.25 (0.23 to 0.29) | 4.3 (1.3 to 6.1) |
| 64 | 0.060 | 4.3 (3.7 to 5.2) | 4.2 (3.8 to 5.8) | 13 (12 to 17) |

### The stall was the growth of a container

One snapshot stalled as long as 64, so the count was not the cause, and the guess that the design needed another format was wrong. A profile of only the iterations
above 200 µs showed these causes:

| Cause | Length | Change |
|---|---|---|
| A first overwrite needs a new block, so the container grows. tmpfs holds the file's lock while it allocates 32 MiB, and the event loop writes to that file itself | 10 ms | Allocate 256 KiB at a time, and pause while a write is running |
| Each checkpoint visited all 28,800 snapshot maps at its start and at its end | Several ms | A replica notes that its maps have no work, until its snapshots change |
| Each lookup of a map searched a B-tree of 29,250 large entries | | A hash table |
| A call wrote 16 leaves, freed 128 ranges, or saved the states of all replicas | 0.2 to 1.4 ms | 4 leaves and 32 items, unless writeback lags or the log has a backlog |

Pieces of 64 KiB without a pause left the p99.9 at 4 to 6 ms, which fits the 4 ms after which Linux hands a lock to a starved waiter. A pause after every piece cost
`large-writes` 14%. Counting the regions without a leaf among the 4 made a large discard take over 100 calls, which the crash model reports as a spin.

These runs of `--ranges 100000 --duration 8s uncached` are from idle VMs with 32 AMD EPYC cores, which waited at most 0.12 s for their hosts. Each figure is a p99 in ms.

| Revision and medium | Runs | Read, none | Read, 64 | Write, none | Write, 64 | Ratios |
|---|---|---|---|---|---|---|
| Before, tmpfs, from the table above | 3 | 0.25 | 4.3 | 0.25 | 4.2 | 17, 17 |
| The first three changes without the pause, tmpfs | 2 | 0.17, 0.18 | 0.52, 1.5 | 0.17, 0.17 | 0.58, 1.6 | 3 to 9 |
| All, with a pause after every piece, tmpfs | 3 | 0.144 (0.133 to 0.159) | 0.211 (0.202 to 0.220) | 0.145 (0.130 to 0.159) | 0.211 (0.201 to 0.221) | **1.47, 1.46** |
| All, tmpfs, on another VM | 1 | 0.155 | 0.252 | 0.154 | 0.253 | **1.63, 1.64** |
| All, the VM's disk | 3 | 0.72 (0.71 to 0.82) | 0.74 (0.72 to 0.80) | 1.26 (1.23 to 1.41) | 1.23 (1.22 to 1.33) | **1.03, 0.98** |

The goal of 1.25 is met on the disk, and missed on tmpfs by 30 to 60 µs. There the p99 is about one call of writeback, and a first overwrite has twice the steps, because it
also changes a leaf of the snapshot's map.

### Without snapshots

At first every median was 1.8 to 5.4% below that of 0.4.0, probably because a query had grown by the fields of older versions. A read of one block in memory now needs no query.
The two engines alternated on tmpfs of the idle VM, for six runs of 2 s each.

| IOPS | 0.4.0 | 0.5.0 | Change |
|---|---|---|---|
| `skewed-writes` | 167,500 (158,100 to 176,100) | 165,400 (147,200 to 182,900) | -1.2% |
| `cached-reads` | 2.05 M (1.85 to 2.11) | 2.76 M (2.57 to 2.98) | +35% |
| `large-writes`, on another such VM | 2,302 (2,054 to 2,599) | 2,508 (2,315 to 2,606) | +9% |
| `saturated-mixed` | 67,200 (58,700 to 70,900) | 68,600 (56,100 to 72,000) | +2.0% |

## Fragmentation

`nightly-snapshots` reads 1 GiB in sequence at depth 8, before and after 30 temporary snapshots. It ran on a shared machine, so the request
counts are exact and the rates are not. The rate before was 760 to 1,300 MiB/s.

| Blocks overwritten during each snapshot | Disk reads for each MiB | Rate after, as a share of that before, in three runs |
|---|---|---|
| None | 2 | |
| 0.1% | 16 | 0.87, 1.02, 1.27 |
| 1% | 85 | 0.60, 0.60, 0.89 |

A first run at 1% on a heavily loaded machine gave 0.44, and three on the idle VM above gave 0.25, 0.39 and 0.42. So the goal of one half was missed.

**Reading across gaps** of up to four blocks, as scans did already, cut the requests from 85 to 32 for each MiB. Alone, it gave 0.34, 0.44 and 0.55. The 32 flatters
it, because the benchmark writes each night's blocks in one checkpoint, which makes them adjacent.

### The repair

| Option | Cost for each night with 1% of change |
|---|---|
| Rewrite each fragmented MiB | 92% of the MiBs have a changed block, so nearly the whole volume |
| Rewrite a MiB when a large read takes over 16 requests | Nothing for data that nobody reads in sequence, but that first read is slow |
| Rewrite a MiB when writeback finds over 24 runs in it | 4 to 10 times the change, and again every hour for a busy MiB with hourly snapshots |
| **Move each redirected block back when its snapshot is deleted** | One read, one write and a share of a leaf for each changed block, so 1% of the volume |

The first plan kept each former address in the deleted map until its block had moved, which would have given addresses a second kind of owner. What was
built frees them as before, and takes each from the allocator again one checkpoint later. The allocator uses single free blocks last, so they are still free then, and
one that is not only stays a gap. The leaf alone shows where a block belongs, because the blocks of a run have one difference between address and index.

A move is a copy with the same stamp, which writeback already handles for repairs, so the format and the protocol do not change. The stamp alone does not make
it safe: a salvage can install other data with the same stamp. A random test did not notice the removal of either check against that, so a second test delays each
request in turn.

With the repair, `nightly-snapshots` at 1% moved all 78,330 redirected blocks back. A sequential read then took 2.0 requests for each MiB, as before the
snapshots. On the disk of the idle VM, three runs read at 0.94, 1.11 and 2.18 times their former rate, which itself ranged from 2,500 to 4,100 MiB/s. A later run gave 0.57, with the same 2.0 requests.

The repair follows only the deletion of a volume's oldest snapshot, since any other passes most of its versions on. A restart forgets the remaining moves,
until a later snapshot changes the same MiB. The first run of the benchmark moved 210 blocks, because its driver did not advance the clock for paced reads.
