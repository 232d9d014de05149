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
- **A lost version marks its block for all snapshots.** The stamp of a lost entry is unknown, so nothing says which snapshot needed it. One
  range set for the replica is simple, and the repair copies all versions of those blocks anyway. The price is that a snapshot which did not
  need the version also reads as corrupt there until the repair.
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

The read path does not depend on the count, as designed. **The goals for the p99 with 64 snapshots, 1.1 and 1.25 times, are missed.**

That one store had 28,800 snapshot maps. A later run on a shared machine showed single iterations of the event loop of 44 to 57 ms, against 4 ms
without snapshots, also in a second period of 10 s. Its first period, beside a compilation, had a read p99 of 0.8 s. A profile points at the start
of a checkpoint: `plan_snapshot_work`, `discard_snapshot_maps` and `list_replica_maps` visit every map of each changed replica without yielding.
The remedy is not built. Each live map should index those of its snapshot maps that have changes or work, and a checkpoint should encode
a replica's list only if it has changed.

## Fragmentation

`nightly-snapshots` reads 1 GiB in sequence at depth 8, before and after 30 temporary snapshots. It ran on a shared machine, so the request
counts are exact and the rates are not. The rate before was 760 to 1,300 MiB/s.

| Blocks overwritten during each snapshot | Disk reads for each MiB | Rate after, as a share of that before, in three runs |
|---|---|---|
| None | 2 | |
| 0.1% | 16 | 0.87, 1.02, 1.27 |
| 1% | 85 | 0.60, 0.60, 0.89 |

A first run at 1% on a heavily loaded machine gave 0.44. A disk that is limited by its requests would lose far more, so backups need a repair.

### The repair, which is not built

| Option | Cost for each night with 1% of change |
|---|---|
| Rewrite each fragmented MiB | 92% of the MiBs have a changed block, so nearly the whole volume |
| Rewrite a MiB when a large read takes over 16 requests | Nothing for data that nobody reads in sequence, but that first read is slow, and a backup reads it once |
| **Move each redirected block back when its snapshot is deleted** | One read, one write and a share of a leaf for each changed block, so 1% of the volume |

The third restores the former layout exactly, because the deleted snapshot's map names both the block and its former address:

1. A deletion frees a version at once, as now, unless its address continues a run of the live leaf. Such a version stays in the deleted map.
2. Deferrable background work reads the live block, and writes it to that address. That is safe after the checkpoint that has stored the deletion, since nothing reads the address then.
3. The next checkpoint points the live leaf at the address if the block's stamp is unchanged, and frees the other address. A crash before it only repeats the copy.
4. A full disk, or a new snapshot that retains the block, skips the move and frees the version.

Stamps and checksums do not change, so each replica does this alone, and the protocol knows nothing of it.
