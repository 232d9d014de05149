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

The command line ran three times against a local cluster of six nodes, on an idle VM with 32 AMD EPYC cores. Each volume had three replicas, and all nodes
shared one medium. **A clone meets the goal of 400 MiB/s on tmpfs in two runs of three, and misses it on the disk.** Its reads and writes share that disk, and the cause is not profiled.

| Median and range | tmpfs | The VM's disk |
|---|---|---|
| Import of 2 GiB, for comparison, MiB/s | 279 (191 to 345) | 361 (359 to 377) |
| Clone of 2 GiB to three other nodes, MiB/s | 479 (219 to 542) | 199 (196 to 212) |
| Revert of 1 GiB of changed blocks, MiB/s | 529 (308 to 611) | 165 (143 to 179) |
| Clone of a TiB with 20 MiB of data, ms | 98 (96 to 100) | 126 (123 to 158) |

No process exceeded 112 MiB.
