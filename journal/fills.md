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

## First measurements

The command line ran three times against a local cluster of six nodes, on an idle VM with 32 AMD EPYC cores. Each volume had three replicas, and all nodes
shared one medium. A clone met the goal of 400 MiB/s on tmpfs in two runs of three, and missed it on the disk.

| Median and range | tmpfs | The VM's disk |
|---|---|---|
| Import of 2 GiB, for comparison, MiB/s | 279 (191 to 345) | 361 (359 to 377) |
| Clone of 2 GiB to three other nodes, MiB/s | 479 (219 to 542) | 199 (196 to 212) |
| Revert of 1 GiB of changed blocks, MiB/s | 529 (308 to 611) | 165 (143 to 179) |
| Clone of a TiB with 20 MiB of data, ms | 98 (96 to 100) | 126 (123 to 158) |

No process exceeded 112 MiB.

## A fill throttled its own reads

A store took the writes of a fill for those of hosts. So it paced the fill's scans by the budget for background work, in every revert and on each node that had both
the clone and its parent. A replica whose record has a fill now tells its store that no host waits for it. Real hosts on that disk still pace the scans. On an idle
disk a scan also reads 1 MiB at once instead of 256 KiB, which spares a copy.

Each option ran once, on 1.5 GiB and three nodes of an idle VM with 32 AMD EPYC cores. fio gave its disk 2,016 MiB/s of durable writes, and 540 MiB/s of reads beside three
times as many writes, which is the limit of a clone with three replicas there. With one write for each read it gave 1,100 MiB/s.

| MiB/s, and the share of the time in which the disk was busy | Clone, 3 replicas | Revert, 3 | Clone, 1 | Revert, 1 |
|---|---|---|---|---|
| Before | 253 (57%) | 471 (70%) | 977 (68%) | 1,043 (64%) |
| Containers grow by 256 MiB instead of 32 | 175 (55%) | 292 (66%) | 952 (69%) | 867 (62%) |
| Four times the data in flight | | | 829 (69%) | 874 (65%) |
| Reads of 1 MiB | | | 849 (74%) | 1,189 (74%) |
| **Those reads, unpaced** | 564 (92%) | 737 (87%) | 947 (65%) | 1,422 (68%) |
| All of these | 331 (95%) | 384 (92%) | 970 (63%) | 1,086 (74%) |

The growth and the depth were the first guesses, and gained nothing. The last two rows kept the disk equally busy, so its speed varied by that much within a minute.

### Where the time goes

These are three runs with the change, of 1.5 GiB and three replicas on one disk, on such a VM, which waited at most 0.11 s for its host. fio ran before each, and
gave a limit of 469 to 513 MiB/s, which is 3.0 to 3.3 s.

| | MiB/s | Seconds | The disk is busy | CPU seconds of the three nodes | Limited by |
|---|---|---|---|---|---|
| Clone | 350 (349 to 387) | 4.0 to 4.4 | 94 to 96% | 3.5 to 4.1 | The disk |
| Revert | 538 (353 to 623) | 2.5 to 4.4 | 91 to 95% | 3.7 to 4.1 | The disk |
| Import | 374 (351 to 402) | 3.8 to 4.4 | 70 to 71% | 5.6 to 6.5 | The target's shard, which had 57% of the nodes' samples, so about 85% of a core |

**The goal of 400 MiB/s is met with one replica on the disk, and missed by the clone and the import with three.** They reach about three quarters of that disk's limit.
The benchmark of backups gives [lower and more scattered rates](../docs/snapshots.md#speed). It deletes a volume and several files just before its clone, on a file system
that discards, but that cause is not proven.

The import's target receives each block, sends it to two replicas, reads it back and sends it again. Its largest costs are the kernel's socket copies and wake-ups. Without
the network's checksums, which the comparison makes redundant, it ran at 382 (375 to 388), within the noise, so they stay. With one replica it ran at 605 (467 to 637).

## The rules of release 0.5.0

A **fill** implements reverts, clones and restores of backups. The record names its source and bars hosts, and the target writes ordinary entries.
A revert starts a new epoch, and writes the snapshot's version of each block whose stamp is above the snapshot. A clone's record lists the
parent's replicas. The parent's record lets the clone's nodes read snapshots, and keeps the target from deleting that one. The leader
removes the fill from the record once the target has committed its end. A **view**, which serves the export of a snapshot, is a clone that is
never filled. Its target passes each read on to the parent's replicas, without a barrier, because a snapshot never changes.

| Rule | Safeguard |
|---|---|
| A `FillProgress` entry follows the acknowledged writes of all blocks below it. The next target resumes there, and a salvage starts again | `FillOrder` |
| Replicas keep the latest such entry in their state, and a skip carries it. A target does not repeat a fill that it shows as finished, or as replaced by a later one | `FinishedFill` |
