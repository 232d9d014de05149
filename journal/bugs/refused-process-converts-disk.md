# A refused process converted a disk of 0.2.0

**Found** by a model that tested the known part: `known/k10-refused-process-converts-disk`. The disk's owner, still on 0.2.0, then called its catalog corrupt.

**Cause.** Opening a store wrote a catalog frame with `RequireXxh3`, before any controller had admitted the disk.

**Fix.** A store without that entry replays its log in memory and only reads. Its first change ends the recovery, and a shard makes changes only after its snapshot.

**Rejected.** Keeping CRC-32C until the admission needs the kind of checksum in every writer, and would add blocks with the weaker one.

**Cost.** That first change blocks its shard for the writes of the recovery, once for each store.

**Test.** `store_of_release_0_2_0_is_unchanged_until_its_disk_is_admitted`.
