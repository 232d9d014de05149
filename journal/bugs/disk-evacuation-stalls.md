# The evacuation of a disk stalled

**Found by** a model that tested the public part: `public/evacuate-faulty-disk`, `public/disk-evacuations-deadlock`.

**How it showed.** Nothing left a full or slow disk, and `move-replica` was refused. Evacuations on all three nodes of a
volume waited for each other.

**Cause.** A move needed a healthy volume, and the replica that should leave is what made it degraded. One node also moved a
target onto the replica that another had chosen to relocate, and a target's replica never leaves.

**Fix.** `can_move_replica_from` needs only the other replicas in sync. A relocation starts only without a move or another
relocation of that volume, and lapses if its replica gets the target.

**Rejected.** Counting every stale replica on such a disk as lost: after a reboot all of them would be rebuilt in place at
once.

**Tests.** `blockers::replica_that_is_out_of_sync_leaves_its_disk_by_evacuation_or_by_request` and
`several_disks::disks_of_all_three_nodes_are_evacuated_together`.
