# Several disks a node

**Problem.** A real node has about 20 TiB on several disks. A node had one directory, one capacity and one health, so it needed
RAID below it, and one bad disk cost all 450 replicas.

## Where a replica lives

| Option | Result |
|---|---|
| One node process for each disk | Needs no code. A drain, a rollout wave and the failure domains then count processes instead of machines, and a host has four times the paths |
| A shard for each disk, and routing by the member's disk | Hosts' shards and every peer need a map from volume to shard, which 0.2.0 peers lack. A new disk needs new threads and links. Not built |
| The node chooses the disk | The controller cannot reserve space on a disk, or say which volumes a dead disk held. Not built |
| **Each shard has a store on each disk, and the controller names the disk in the member** | Chosen. `volume_id % shard_count` selects only the thread, so links and 0.2.0 peers are unchanged. It costs shards × disks logs: each disk sets aside what a single disk did before, and each store may hold `max_log_size` in memory |

## Identity

The data directory's successor opens the same replica ids, empty, and needs rules about how many old members a volume can bear.
For the other disks a member names the disk's id, and a successor gets new replica ids. So an empty mount point never answers for
a replica, each disk is admitted by itself, and admitting an unknown old disk of the same node only yields orphans.

- New disks wait until no node runs 0.2.0, whose inventory would drop the member's disk. Checking that at each placement was the
  first plan, and scans all nodes each time.
- A deletion order is not confirmed while a recorded disk is closed. Otherwise each return of a disk would leave orphans.
- The fleet's comparison of latencies sees a node's worst disk, so a slow disk degrades its node. A verdict for each disk is not built.

## A data directory that fails

It held the only inventory, which a node saves before it acts on a record, and the controller took its health for the node's. So
its fault cost the targets and then the replicas of every disk.

| Option | Result |
|---|---|
| Say in the manual that it belongs on the system disk | The first answer. System disks fail too |
| Act on records without saving them | A restored store would trust an inventory that lacks them. Not built |
| Save on every disk, and wait for the first | Two flushes for each disk and save, and any crash may leave the only copy on a disk that does not return. Not built |
| **Save on the other disks only when the data directory fails or takes 100 ms** | Chosen. Nothing changes on a healthy node. A start takes the newest copy, and the data directory gets it within a second of working again |

A start finds an older inventory only if the node crashed during the fault and every disk with the newer one is absent. That is the
old disk which the recovery from a restore already assumes: a restarted process confirms nothing. The identity is not copied, so a
node cannot start without its data directory. `replace node` on an empty one keeps the other disks' replicas.

*Wrong guess:* that only admitted disks should take a save. Their admission is in the first snapshot, which waits for its save.

## What the tests found

| Found by | Fault | Fix |
|---|---|---|
| Simulator, seed 32 of the first 200 | `delete disk` on a working disk replaced a required member at once by an empty one, while the old one still acknowledged writes | Only after its node reports it failed |
| Seeds 34, 52, 65, 94 | A disk that was moved onto the path of a missing one made the path name two disks, and the advised command acted on the wrong one | The path names the disk in use, and the message gives the other's id |
| Real processes | `replace disk` within 2 s of the mount saw the report of the removed disk, and accepted that one again | A disk with data always needs `--accept-data-loss`, and the command retries for 5 s |
| A disk removed for 8 s under load | Its replicas reported failure before the heartbeat said that the disk was closed, so all were rebuilt at once. Three-node tests had no node to rebuild on | The replica itself reports `DiskClosed` |
| A full btrfs | With only the stores' files exempt from copy-on-write, the node could not save its identity, and the disk stayed closed | The flag is set on the disk's directory |

# Stranded space

**Problem.** A store gave back only wholly free MiBs. Four volumes that are written in turn share every extent, so deleting three
returned almost nothing, and another shard stalled at 586 of 768 MiB that placement had accepted.

| Option | Result |
|---|---|
| Compaction | Needs a map from addresses to blocks, or a scan of all maps, and writes on a full disk. Not built |
| An open extent for each replica | Does not help after discards. Not built |
| One allocator for all shards of a disk | A shared lock and a new catalog. Not built |
| **Punch the free blocks of partly used extents once another store finds the disk full** | Chosen. No data moves and the catalog is unchanged. The file system gets small extents, which is why it waits for a full disk |

The catalog lists the holes as free, so a start must allocate them again. An empty marker file limits that to the stores that have
punched any.
