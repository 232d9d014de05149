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

## The rules of release 0.5.0

### Several disks

Create a directory on each disk, below its mount point and owned by the node's user, and list them in the node's file. The node
applies a change within 2 s. Each replica goes to the least full disk that fits it.

```toml
disks = ["/mnt/a/voldrain", "/mnt/b/voldrain"]
```

`data_dir` then takes replicas only if it is listed too. A slow disk is degraded.
Any other fault costs only that disk's replicas. A node keeps running when `data_dir` fails, but cannot start without it:
replace it at the next restart.

| Task | Command |
|---|---|
| See each disk's state, space and remedy | `voldrain get disks` |
| Move its replicas away | `voldrain evacuate store-4:/mnt/b/voldrain`, or `store-4:data_dir` |
| Give it up, so that it can be unmounted | `voldrain delete disk store-4:/mnt/b/voldrain`, then remove it from `disks` |
| Accept an empty disk in its place | `voldrain replace disk store-4:/mnt/b/voldrain` |

`delete disk` and `replace disk` exit with 3 if a write may exist only on that disk. A node finds a newly mounted disk within 2 s. Erase a restored or outdated disk before you mount it.

The replicas of a failed disk are rebuilt at once, and those of a missing or hung disk after `rebuild_after`. An evacuation moves four replicas at a time, or one
for every four nodes of the cluster. If no other node can take a replica, it is rebuilt on another disk of its own node. An evacuation does that for one
replica at a time, and only while two other copies remain.

The rest of this page is about `data_dir`. The other disks are refused for the same reasons, each by itself, and `replace node` keeps them.
Mount them before the node first starts on an empty `data_dir`, because its default number of `shards` depends on them.

### How a disk is recognized

At each start a node adds a random token to `identity.json` and its copy, and the controller commits that token, so an earlier copy of the disk is refused. A disk in use does the same when a copy of it appears. A process at another address waits up to 3 s for the recorded one.

### Images of a running node

A block-level image of a running node, or its files restored at the same address, has the current token. It is admitted if it first
connects while the original is offline, and is then recognized by its log. Each store's position is kept by:

| Keeper | Age of the position |
|---|---|
| The leader | 0.2 s |
| Three other nodes, in memory | 0.4 s |
| The control store | 0.2 s more than its write interval, which is 0.5 s, or 10 ms for each node of a larger cluster |

A store that opens behind its position logs the event `disk-fault`. Its replicas catch up from others, and a volume without another replica waits.

To end that wait, start the node on its latest disk, and run `replace node` or `replace disk`. The command asks for `--accept-data-loss` if a volume has served
from the image alone. After an election it asks for replicated volumes too. If the latest disk is gone, recover each volume.
