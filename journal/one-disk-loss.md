# Resuming after the loss of one disk

**Problem.** A restarted replica is compared with a second required one. If that one had a damaged file or its machine
was gone, the volume waited for ever, and the advised `recover volume` kept one replica and dropped every write that a
delta held. The simulator and the independent check both hid this by erasing the disk.

## Choosing a log

| Option | Verdict |
|---|---|
| Count a failed replica as empty | Rejected. A full disk is not the one faulty disk, so beside a rolled-back disk this serves old data |
| Count only a replica with a missing file as empty | Safe, but a full disk beside a restart still waits |
| **A failed replica answers with its log** | Chosen. It needs no assumption: the log is intact when only the replica file is not. If the other member is old, the volume waits for blocks |
| Declare a lost disk in each volume's record | 450 records for a node, and a flag to clear in each |
| **Declare it in the node's record, which every target receives as a peer** | Chosen. One write, and the member counts as an empty answer, which the rule already had |

## `recover volume`

| Option | Verdict |
|---|---|
| Keep one replica | What existed. The result is crash-consistent, but drops writes that exist |
| Ordinary catch-up that skips a hole | Rejected by reasoning: a half-synced member can hold blocks from the hole that it does not cover, so replicas would differ |
| Merge, then rebuild the others from nothing | Deletes copies while only one is complete |
| **The target merges every member by stamp, and the others resync from it** | Chosen. The target has everything that any member has, so they converge |

The first draft continued from the most advanced log. A replica that lost log frames can have blocks stamped beyond its own
log, which a later rebuild would skip. The log now jumps by 2^32, which also gives every member the gap that the merge needs.

A salvage waits for every member that was reachable at its start. A scenario with wrong disks then damaged one of them,
and the volume waited for ever beside two intact replicas. The controller now removes such a member.

The simulator's `--disk-loss` runs found no loss in their first 6,600 seeds, and one wrong message: a damaged replica whose
machine then died was not offered `replace node`. With the declaration ignored by targets, seed 5 fails.

## Damage to the store

| Option | Verdict |
|---|---|
| Refuse to start | What existed. One bit costs every replica of the node |
| Start the shard empty | No command, but the same loss for that shard |
| Replay up to the hole | A single-replica volume would lose every later write |
| **Two checkpoint copies; replay around a hole, and mark the replicas** | Chosen. A replicated volume resyncs, and a single replica waits for the operator |

Listing the cases of the file damage test showed one that nothing detected: an older copy of a replica file under a
current checkpoint. Its checksums are valid and its log position is current, so it would be verified and read. Comparing each
group's highest stamp at start would read 8 KiB for each 128 MiB. A generation in the file's header costs one page for each
file and checkpoint.

Two losses remain larger than they must be. A replica whose creation is in the hole is lost whole, because no later record
names its volume. And a missing segment marks every replica of the shard even if it was unused, because nothing shows that
it did not hold the end of the log.

## `delete node` did not ask where the writes are

It judged by roles, so `--force` removed any stale member of a volume that was not being restored. With the only full replica's disk
refused as empty, it deleted the node of a dropped delta, which alone held the writes before the next delta's start. It now asks
`count_write_copies`, and refuses if the count would fall to zero (9464f35). A test on real processes had been missing for that gap.
