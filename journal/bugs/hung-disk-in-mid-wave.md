# A hung disk in mid wave stalled its volumes for good

**Found by** a model that tested the replication part: `replication/hung-disk-in-wave-never-restores`.

**How it showed.** The only in-sync replica's disk hung while the other two were retired. The volume stayed down after they
returned, although they and the delta held every write.

**Cause.** A restore needed every in-sync member to be offline or to report failed storage.

**Fix.** `is_member_stuck` also counts a member under the verdict of a hung disk, one whose node has not saved its records
for 30 s, and one whose links have failed while the volume is unavailable. It is neither a base nor the delta of the restore.
The delta's fence keeps a wrong verdict from costing data.

**Rejected.** Restoring at the first stalled save: the old target still serves then, so a slow disk would cause the very
pause that a drain must not have.

**Tests.** `unusable_disks::volume_is_restored_if_its_only_full_replica_is_on_a_hung_disk_in_mid_wave`. No test has the
failed links.
