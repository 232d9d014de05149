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
