# A hung or full disk held the credit and the copy slots of the others

**Found** by a model that tested the storage part: `storage/hung-disk-holds-read-credit`, `storage/full-disk-holds-write-credit`, `storage/hung-disk-catch-up-fills-memory` and `storage/full-disk-blocks-other-disks-catch-up`.

**Cause.** A shard had one read window, one write window, one window for each link and one set of copy slots for all disks. The slots of a hung disk were freed on each tick, while its replicas kept copying.

**Fix.**

- Every window belongs to one disk, a link's too. The windows of a link divide its grant.
- A replica whose entries wait for space says so. Their credit returns, and its volume logs nothing more until they are durable. So overwrites and discards of other volumes pass, on the same disk too, and also on another node.
- A disk that hangs, or on which a copy waits for space, gets no further copies, and those that it has count against no limit.

**Rejected.** Slots for each disk would multiply the memory and the traffic of a healthy catch-up by the number of disks.

**Cost.** One busy disk of a peer gets only its share of the link's grant. Each volume that waits for space may hold one window of data beyond the grant. An older target ignores the new notice.

**Tests.** `crates/replication/tests/replicators/disk_faults.rs`.
