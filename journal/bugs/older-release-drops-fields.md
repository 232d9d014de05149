# An older daemon dropped the disks of members

**Found by** a model that tested the restore part (`restore/old-standby-drops-member-disks`), and one that tested the leads part
(`leads/old-node-erases-member-disks`).

**How it showed.** A 0.2.0 standby took over, and every volume on an additional disk lost its data. A restore beside a 0.2.0 node
listed all replicas on `data_dir`, so `delete disk` gave up every copy.

**Cause.** Records with new fields kept the first byte 2, which older controllers load and rewrite. A record that was derived from
a 0.2.0 node's inventory replaced a complete one of the same version.

**Fix.** The cluster's record gets the first byte 3 once every node has run 0.4.0, which covers every field of this release. A node's
record gets it as soon as the node runs 0.4.0 with an additional disk. A derived record keeps the disks that any other version names,
and no 0.2.0 node joins once a disk is recorded.

**Rejected.** Byte 3 from the first commit of a 0.4.0 leader, or for every record with a disk: an early takeover would then leave
a cluster in mid upgrade without its 0.3.0 standbys. Refusing a 0.2.0 node that has joined already would stop its volumes.

**Cost.** A controller that was missed in the upgrade exits instead of leading.

**Test.** `older_releases.rs` in the reconciler's scenarios.
