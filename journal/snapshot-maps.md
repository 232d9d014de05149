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
