# Reverts and clones as fills

**Problem.** Snapshots could not be read. A revert, a clone and the restore of a backup all write a detached volume from some source, for up to
hours, and so through a patch wave. [protocol.md](../docs/protocol.md#fills) has the rules.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How a revert changes blocks | Switching maps on each replica. It is instant, but stamps would fall, which every catch-up and incremental backup relies on not to happen | Ordinary writes of the changed blocks. An absent replica needs nothing new |
| Who copies | The command line as a host. The data would cross the network once more, and CSI would have to keep a process alive | The target, from the record |
| Flow control | A loop that appends entries, and repeats the checks of credit, depth and full disks | The queue of host writes, with tags of their own. It needed one branch where responses are sent |
| Where progress is kept | In the record: a store write every few seconds, and a restored store would repeat a finished revert over later writes | A log entry, and its latest value in each replica's state |
| How a clone's node is admitted to the parent's replicas | The snapshot's UUID as a capability. It needs no change of the parent's record, but does not keep a schedule from deleting the snapshot | The parent's record lists the pinned snapshots and the clones' nodes |
| Which replica serves a snapshot | Those that the record calls in sync. With demotion such a replica may lag, and a clone's copy of the list may be old | Any that has the snapshot's position and every version up to it. A snapshot never changes, so epochs and leases do not matter |
| A failed fill | The health `unavailable`, which would block drains | A warning, and an error from the wait |
| Cancelling a revert | Removing it from the record, so that a restored store would bring it back | A fill that writes nothing, and so logs a higher identifier as finished |

A scan returns a prefix of its range, so the next start is unknown until it ends. The fill therefore requests several adjacent ranges, and puts
the rest of each back. The length doubles while scans find little data, so an empty TiB takes a few hundred scans instead of a million.

## What the independent check found

- A clone whose parent was deleted by force showed as healthy, without any warning.
- One corrupt page made a snapshot corrupt on all replicas. [bugs/lost-version-spreads.md](bugs/lost-version-spreads.md) has it.

## Measurements

The command line ran three times against a local cluster of six nodes, on tmpfs. All processes shared four cores of a machine with a load average of 70.
**A clone reached 206 MiB/s there, so this does not show the goal of 400.**

| Operation, with three replicas | Median and range |
|---|---|
| Import of 1 GiB, for comparison | 6.5 s (6.1 to 6.7) |
| Clone of 1 GiB to three other nodes | 5.0 s (4.9 to 5.2) |
| Clone of 1 GiB to its parent's nodes | 7.3 s (5.4 to 7.5) |
| Clone of a TiB with 20 MiB of data | 122 ms (119 to 148) |
| Revert without a changed block | 19 ms (18 to 28) |

No process exceeded 89 MiB.
