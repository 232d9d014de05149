# A copy's log record names how far its source had come

**Problem.** Two of [a million seeds](simulator.md#campaigns-on-many-machines) ended with an old block in an in-sync replica. Their
fixes (c0f429d, e1f5207) kept state in memory, and reasoning showed what that left:

1. A copied block loses against a newer stamp. If the leaf with that stamp is corrupt, at once or at a replay, the copy won. The
   fix removed such blocks from the record, from a list of the last 16,384 writes that a restart emptied and that repairs bypassed.
2. A source omits the blocks that it has overwritten after the gap. If two disks are then rolled back, those writes never arrive. The fix
   copied everything again, unless the destination had restarted.

## A lost stamp

| Option | Result |
|---|---|
| No copy replaces a lost stamp | Repairs need it |
| Only a repair does | A delayed repair is as stale as any copy, and a restore has no trusted full source |
| Read the leaf before logging the copy | A read for each leaf of a catch-up, and the leaf may be corrupt already |
| Log the source's `covered_through`, and compare it with the highest stamp in the leaf's parent | **Chosen** (564fc43). If the source knows every write up to that stamp, its block is the latest. No I/O |

The bound is also limited to the replica's committed number at its last checkpoint. A leaf that was converted from release 0.1.0 with
lost stamps has the maximum stamp, and could otherwise never be repaired.

A salvage has no covering source, so it [gives lost stamps a value first](bugs/salvage-replaces-lost-stamp.md). Its replay replaces none:
by then other members have copied the result. Records of release 0.2.0 lack the field and replay in the same way, which costs at most a second repair.

## Omitted blocks

The replica's durable state lists the positions that its sources had committed, until its own log includes them. The plan was one
position, and copying again. That was wrong four times:

| Case | Change |
|---|---|
| The position was taken when the scan began, but the blocks are selected later | It is taken at the end |
| A source in a newer epoch replaced the abandoned position before it was checked | One for each epoch |
| The source had itself copied from a replica that was ahead | It passes its list on |
| A repair stores blocks above the replica's own position, which no later copy replaces. Deltas were not checked | The replica is diverged and replaced, like any of another history |

The cost is an orphan after a loss of acknowledged writes. With the refusal of abandoned sources switched off, each replacement copied
from the same source and diverged again without end, so that refusal applies to the passed-on positions too. A source of release 0.2.0 [sends no position](bugs/source-without-position.md).

## Why no seed had hit them

A simulated catch-up lasts milliseconds, and faults come 0.6 s apart. One inverted bit in a leaf is also corrected. `--catch-up-faults` puts up to 16 faults
right after a replica's return, corrupts eight bytes of a leaf, and stops the load before the comparison, because hot blocks are soon overwritten.

| Removed | Seeds with a wrong result, of 500 |
|---|---|
| The comparison with lost stamps | 8 |
| The sources' positions | 16. It was 1 of 300 until one step blocked all sources but one |
