# Backups: packs of changed blocks, and a log of manifests

**Problem.** Volumes must survive the loss of a site. A backup must upload little more than what has changed, must neither delay a drain nor fail because of one,
and 45,000 schedules must not load the control store. [The crate's README](../crates/backup/README.md) has the format.

| Question | Rejected | Chosen |
|---|---|---|
| The unit of change | Content-addressed chunks of 2 MiB. After 1% of random 4 KiB writes, 99% of them have changed (calculated) | The 4 KiB blocks whose stamps follow the previous backup, in packs. No snapshot has to stay for that |
| Where a request lives | In the leader's memory, like that for a snapshot. A backup takes hours, and would end with its leader | In the volume's record, beside the schedules. Each new target finds it there, and its outcome outlasts an election. That costs two writes for a manual backup |
| Resuming on another node | Saving progress somewhere | The packs follow from the snapshot and the previous manifest, so the next target computes the same names and skips those that exist |
| Deletion beside an upload | Sending deletions through the target, which does not exist after a disaster. A lock object, which needs a timeout | Deleting the newest backup appends an empty manifest, so the conditional write orders it with uploads. The price is a full backup after that |
| A restore's memory | Applying the layers one after the other, which a resumable, ascending fill cannot do. Ranged reads of frames, which need an index | A merge that holds one pack of each layer. A segment's changes are cut into about 16 packs, so those packs are small where there are many layers |
| When a segment is uploaded whole | Once its increments exceed its base. A volume that was backed up empty and then filled would upload everything again after 1% of changes | Once its layers exceed twice its present data. That takes a second scan of the maps |
| Who checks a backup's size | The controller, which would need the bucket's secrets | The node, at the start of the restore. The command line checks the size earlier if it can |

## What the plan had missed

- **A conditional write does not exclude a late writer.** Retention frees old numbers, so a frozen target could create manifest 7 after 7 and its packs were deleted. A writer therefore lists the manifests
  before and after its write, and withdraws a manifest that is not the newest and lacks packs.
- **An error reply can quote a secret**, such as the session token in a signature mismatch. Every message has the secrets replaced before it reaches a status.
- **A node with the wrong key** would have written a new volume's backups that no other node can read. A marker object binds the repository to one key.
- **A write to a directory creates its parents.** An upload that lost its mount recreated the repository on the local disk, and later backups succeeded there. A repository that has objects and no marker is now refused,
  and a manifest is written only if all its packs exist. Holding the directory open would also have worked, but `object_store` takes only paths.
- **"No store write" is true of volumes only.** The first test asserted an unchanged revision, and failed: a snapshot is a log entry, so it advances its nodes' store positions as any host write does.
  The leader writes those at most 100 times a second for the whole fleet, with or without schedules.

## 45,000 hourly schedules

On six idle nodes, hourly snapshots and backups of 45,000 volumes caused 14.5 store transactions a second, against none before. Each volume's first snapshot wrote its reservation of snapshot space.
The schedule now reserves that space in the write that sets it. [The benchmarks](../docs/benchmarks.md#schedules) have the patch cycle after that change. What remains on an idle fleet are the nodes' store positions,
2.1 to 2.8 transactions a second on those six nodes, which any write of a host causes too.

With 445,000 snapshots, ten for each volume, the leader had grown from 303 to 386 MiB, and a restarted one had every volume healthy after 2.8 s. A full day of 24 for each volume was not reached:
at 4,500 snapshots a second offered, the three cores completed 1,600, and were busy with the timers of 7,500 active targets on each shard.

## Sparse exports

An export read every zero: 98 s for 100 GiB with 20 MiB of data. NVMe's Get LBA Status would have added a command to the target, the rate limits and the client's state machine, for one user.
An export is the volume's only host and writes nothing, so a listing stays true without a read's confirmation. It asks the target through the controller instead, and reads a range whole if no answer comes.

That export now takes 0.05 s on tmpfs. The earlier figure is from a saturated machine.

## Where the time goes

[The benchmarks](../docs/benchmarks.md#backups) have the method. These are the three runs on tmpfs, for 2 GiB.

| | Seconds | CPU seconds of the three nodes | Reading |
|---|---|---|---|
| Backup to a directory | 1.1 to 1.4 | 3.7 to 4.1 | Its four threads are nearly busy |
| Backup to SeaweedFS | 5.0 to 6.2 | 4.8 to 5.3 | The node uses one core of four, so it mostly waits for the server's PUTs. The server was not profiled |
| Restore | 2.6 to 3.0 | 7.0 to 7.8 | About one core for each node's only shard |
| Import | 5.7 to 8.0 | 10.3 to 13.9 | The same writes, and the target also receives the data and serves the reads that verify it |

**A wrong guess:** the 358 MiB/s to SeaweedFS were taken for the rate of its PUTs. They were the first backup into a bucket of a server that had just started. A second full backup
takes the same CPU time on the nodes and a third of the time. With `curl` alone, the first PUT of 16 MiB to a new server took 19 s on a busy machine, and the next ones 0.2 s each. Why the server waits was not examined.

| 2 GiB, MiB/s in each of three runs | First backup | Second full backup |
|---|---|---|
| Eight packs at a time, in order | 436, 250, 250 | 413, 703, 703 |
| The next pack starts when any has ended | 258, 257, 345 | 769, 704, 700 |
| The same over TLS | 249, 258, 331 | 649, 700, 701 |

The unordered uploads gained nothing, and were not kept. The run with 413 also exported at a fifth of the usual rate.

**A wrong guess:** the import's single thread was taken for its limit. With four threads, six runs on tmpfs gave 256 to 357 MiB/s, against 213 to 347 with one. The threads stay for
`export --from-backup`, which from SeaweedFS rose from 841 to 928 MiB/s to 943 to 1,146. The import's next suspect is the target's shard, which was not measured alone.
