# A failed `data_dir` blocked `delete volume`

**Found by** reading the wait for [pending fences](pending-fences.md).

**Cause.** A node applies no update that it cannot save, so it never confirmed the deletion of its single-replica volume.

**Fix.** A target whose own required replica has failed serves nothing for the rest of its run, so the deletion needs no fence. A replica
that still works does, and the message names the repair.

**Test.** `deletion_waits_for_a_node_that_cannot_save_only_while_its_replica_can_serve` in the reconciler's scenarios.
