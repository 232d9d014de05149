# Disk identity

## Problem

A node was known by its name. Three reproductions on 8422b84 lost or misreported data with default settings:

- Three nodes booted one after the other with an empty mount point. Each was rebuilt, took writes, and then got its real
  disk back. 256 of 256 acknowledged writes were gone, because three old disks agreed with each other.
- A copy of a node's directory took over when the original crashed, and served 256 stale blocks of a single-replica volume.
- A changed digit of `shard_count` in `identity.json` moved volumes to other shards, which deleted their replicas.

The replication protocol tolerates one old disk of a volume. Nothing kept the number at one.

## Telling copies apart

A random disk id catches empty and foreign disks. A copy has the same id, so something must change at each start, on the
disk and in the store, with a crash possible between the two writes. None of these options was benchmarked: they were
compared by their failure cases.

| Option | Why it lost or won |
|---|---|
| A counter that the store raises and the node then saves, accepting `n` or `n - 1` | The tolerance for a crash admits the clone from before the last start, which is the usual clone |
| The same, with a confirmation that ends the tolerance | Correct only if the node serves nothing until the confirmation is committed: a second transaction and round trip in every start |
| The node proposes `n + 1` and reuses it until it is confirmed | A copy made in that state stays valid however often the original restarts |
| A random lineage and a counter within it | A copy made before a confirmation overtakes the original by restarting twice |
| **A list of random tokens on the disk, the latest in the store** | Chosen. One save before the first connection, no extra transaction, and no tolerance |

The list is bounded at 64, and the confirmed token is never dropped. A disk is locked out wrongly only if the store recorded
an unconfirmed token, 32 starts before that one reached no controller, and 32 more after it did not either. `replace node`
then accepts it with its data.

The generation number orders tokens, for one purpose: a disk that is *ahead* of the store shows a restored store and not a
clone. A first draft kept the number with each disk. After an operator accepted an old copy, the newer copy was then ahead
and was admitted by itself. The number now belongs to the node and outlasts replacements.

## A copy of a running node

Such a copy holds the current token, and is the same as the disk after a crash. Two further rules cover most of it:

- **It connects while the original runs.** The controller asks the original for a new token. Marking the newcomer as a clone
  in the store was rejected: after a power loss, the restarted original also connects while its old run counts as online.
  Only a live process can save a new token, so the request has no false positive.
- **It starts after the original has crashed.** The identity records the directory's inode and the advertised address while a
  process has it open. If both differ at a start, the directory was copied in use, and it drops its tokens. Either sign alone
  would keep out a legitimate case: a disk moved to another machine, or files restored in place.

What remains is a block-level image of a running node that starts only after the original has stopped, and before it
restarts. That is an old disk, which replicated volumes tolerate. The original is then the one kept out, and its data stays.
A periodic new token would narrow the window, at the cost of a store write and a peer update to every node each period.

## Replacement

`replace node` changes only the node's record. The new disk opens the same replica ids, empty or old, and the existing
catch-up does the rest. Allocating new ids for hundreds of volumes would have needed a safe membership change for each,
which a waiting volume cannot make.

The check for the only copy first required another *reachable* current replica. That refused the command whenever a wave was
rebooting. It now counts an offline member unless its own disk is lost, kept out, or an unverified successor. The last copy is
still refused, because the earlier replacements leave that mark in the store (`has_unverified_disk`).

An accepted empty disk was first admitted through the state "lost". That state starts rebuilds elsewhere, which would have left
the node empty, so the accepted disk is now recorded directly.

Refusals are not in the store. A process that is kept out connects several times a second, so a new leader knows at once.

## `ephemeral_disk`

It spares one `replace node` for each reboot of machines with instance storage. It is off because it cannot tell a lost disk
from one that is not mounted: in the second case it rebuilds the node onto the wrong file system. No write is lost either
way, since the real disk is then superseded.

## The identity file

Two checksummed copies are overwritten in place. The usual write and rename needs free space, and a node must start on a full
disk. With both copies gone the shard count follows from the directories, and the disk waits for `replace node`.
