# An old disk vouched for a member whose log was unreadable

Found by seed 154 of the recovery commands, once that seed allowed demotion. Demotion only changed its timing.

A volume required two members. After a power loss, `replace node` accepted an earlier disk of one, because the other held every write. That other node then returned with an
unreadable log, and described only its checkpoint. The old disk counted as the complete answer that a choice needs. It was no candidate, because it lacked an entry that the checkpoint had
committed, so the target chose the checkpoint's log and lost the writes behind it.

A target now needs a complete member among the candidates themselves. The volume waits, and names `recover volume`. The test is `old_disk_does_not_vouch_for_a_member_whose_log_is_unreadable`.

## An old disk that is ahead of the checkpoint

No log then shows the disk's age, and the writes since were lost without `--accept-data-loss`. [Store positions](disk-images.md) expose most clones, but not these two disks, which the simulator reproduced on each of 4 seeds:

- A superseded disk has reached its own last position, and the later positions belong to another disk.
- The original of an image has reached the positions that the image missed, although a volume has since caught up and served on that image.

**Fix.** Without `--accept-data-loss`, `replace node` and `replace disk` give a disk with data a position that no store can reach. The node then marks its replicas as it does on an image, durably and until each has caught up. That needs no new field, and nodes of 0.4.0 have that mechanism too.

The [latest disk after an image](latest-disk-refused.md) must be able to serve, so it keeps the real positions if no volume requires a replica that has served on the image. The mark covers a whole store. So if one volume needs that disk and another still requires the image, the command refuses and names both. The refusal ends when the second volume drops the replica, which it does by itself if it has enough others.

| Option | Why it lost |
|---|---|
| A list of outdated replicas in the node's record | It avoids that refusal, but needs a stored field, a message field and a rule for its end. Nodes of 0.4.0 would ignore it |
| Drop the member from each volume's record | A volume that waits cannot change its members, and those are the volumes at risk |
| Keep the real position beside the mark, for a later offer of the latest disk | A second old copy that passes that position would be trusted |

**Cost.** If the other copy is lost after an old disk was accepted, the latest disk needs `--accept-data-loss` to return. A current disk that has only lost its identity is marked too, because nothing proves that it is current. If the other log is lost before its catch-up, the volume waits for `recover volume`, where it served correct data before. The event `disk-fault` now follows each acceptance of an old disk. With `--accept-data-loss` nothing is marked, because the disk must then be able to serve.

**Tests.** The simulator's `accepted_disks.rs`. Both scripts lose a write without `Safeguard::OutdatedSuccessor`. A model that did not write the fix ran both on real processes. The earlier build served old data in 2 of 2 runs, and the fixed one waited in 9 of 9, with 1 to 3 shards, elections and second crashes. It did not try another shard count, or nodes of 0.4.0.
