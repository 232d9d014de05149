# Snapshots through every catch-up

**Problem.** A volume's replicas are resynced every week, so a snapshot that a resync, a delta, a move or a salvage drops is useless.
[protocol.md](../docs/protocol.md) has the rules.

## Options

| Option | Cost |
|---|---|
| Copy one snapshot after the other, oldest first | One pass and one gap for each snapshot, and live writes must wait or be ordered against them |
| Hold the list in the control store | A record for each snapshot, and a second source of truth that a restored store rolls back |
| **The list is in the volume's log, and a scan returns every retained version** | One pass. Copies commute, because the receiver files each version by its stamp |

## What the plan had missed

- **A repair can be ahead of the log.** A stale replica that repairs a corrupt block gets the source's latest version, before it has heard
  of a snapshot in between. Refusing that copy would keep the block corrupt for the whole absence. The copy marks the block as lost for
  snapshots instead, and a background repair fetches its versions once the replica is complete.
- **A damaged older version must not hold up redundancy.** A copy passes on that its source lacks a version, and the catch-up completes.
  The same background repair then asks each in-sync member.
- **A full disk cannot log a deletion** while a write waits before it. A release therefore passes the waiting records and frees the space. A
  source may so have released a snapshot that its log still lists, and its copies say so.
- **A corrupt live block that is overwritten** becomes a corrupt older version, which no read of the volume finds again. It is flagged for
  the background repair at the overwrite.
- **The comparison of blocks of 0.2.0 knows one version of a block**, so a snapshot must not retain one. Nothing stored says whether a volume
  has any. A volume of an earlier release therefore needs one complete verification that meets none before its first snapshot.

## The check

The simulator records each log entry that any replica stores. For every snapshot of every complete replica, it replays the log up to the
creation and compares each block. That does not depend on the engine's maps, nor on another replica. `voldrain-sim --snapshots` adds random
creations and deletions to any scenario.

## Discards of zeros

`fstrim` discards the same free space every week. Each such discard gave its blocks a new stamp, which a resync had to copy, and which
took map pages where its edges were not aligned. Skipping the stamps on each replica would have made the replicas' stamps differ, because
only some know that a block is zero. So the target trims the discard to the blocks that its replica or its uncommitted entries show as
nonzero, and all replicas log the same entry.

## The rules of release 0.5.0

A snapshot is the sequence number of the log entry that creates it, and holds of each block the version with the highest
stamp up to that number. Its deletion is an entry too. The list is part of each replica's state, and the control store has no record of it.
The leader sends a change to each new target until one has committed it, and lists what targets report.

| Rule | Safeguard |
|---|---|
| A skip carries the list at its position | `SkippedSnapshots` |
| A copy brings every retained version in its range. The receiver places each by its stamp, so one gap covers all snapshots | `OlderVersions` |
| Where a source may lack a version whose stamp can lie in the gap, the receiver marks the blocks as lost. It then copies all their versions from an in-sync replica, which never delays the catch-up | `LostVersions` |
| A mark has the range of stamps that the lost versions may have, and a copy passes on only the part within its gap. A snapshot is intact if it precedes that range, or includes a version that follows it. After a repair, only the stamps that both replicas have lost stay marked | `LostStamps` |
| If no in-sync replica has a damaged version intact, its repair asks the deltas. The leader removes no delta while an in-sync replica reports such a repair | `DeltaVersions` |
| A repair can bring a block from beyond a snapshot that the receiver has yet to commit. It marks that block too | `RepairAheadOfSnapshot` |
| If a deletion waits for a member's full disk, the target makes that member **release** the snapshot at once. A receiver releases what its source has released, and any target that hears of a release logs the deletion | `ReleasePropagation` |
| A salvage keeps a snapshot only if no member has deleted it, and its members together cover every write up to it | `SnapshotCoverage` |
| A read names a snapshot by the epoch and the number of its entry. Any full replica serves it that retains this snapshot and has every version up to it, both when its scan starts and when it ends. The reader asks the next replica after a refusal or a corrupt block | `SnapshotSource` |

A source may have applied a deletion that the receiver has yet to log. So a replica's snapshots count only once it has no gap and has
committed the positions of its sources. A replay that has lost a log frame learns that frame's creations and deletions from the later frames.
