# Retirements and evacuations waited without naming a volume

**Found by** models that tested the patching and replication and public parts: `patching/retire-stuck-without-blocker`,
`replication/evacuation-blocked-without-blocker`, `public/evacuation-names-no-blocker`,
`patching/sigterm-exits-before-retirement`.

**How it showed.** `get drains` showed remaining volumes and no blocker while a delta's node was unreachable, or another
replica's node had a label. Evacuations of disks were not listed at all. A node exited at once on SIGTERM, because a running
catch-up counted as `no-delta-node`.

**Cause.** The blockers were a list of known causes that ended in `None`.

**Fix.** The default is reversed. `iter_remaining_volumes` yields what remains, for the count too, and `find_stall_cause`
returns `None` only for a move, a copy on a healthy node that has not failed repeatedly, or a change in flight. The new
reasons are `waiting-for-node` and, last, `pending`. A missing delta beside a replica that is catching up is
`waiting-for-resync`, which SIGTERM waits for.

**Rejected.** Naming every volume whose copy is under way: each long evacuation would raise `VoldrainDrainBlocked`.

**Tests.** `scenarios/blockers.rs`, and `random_faults::every_volume_that_remains_on_a_node_is_a_blocker`, which failed at
its second seed before the fix.

**Second find.** A model that tested the fix showed that a move which is abandoned and begun again passed for progress in the
evacuation of a disk (`recheck4/disk-evacuation-loops-without-blocker`). It is now `destination-not-prepared`, and the next move
takes another node. The test is `evacuation_of_a_disk_names_a_move_that_is_never_prepared`.
