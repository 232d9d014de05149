# A fence stayed pending after its node had applied it

**Found by** a model that rechecked the fixes for evictions and pending fences: `recheck3-deletion-waits-for-online-node` and `recheck3-finished-detach-blocks-host-secret`. Both came with [the pending fences](pending-fences.md).

**Symptoms.** `delete volume` and `host-secret` exited with 3 for an online node with a missing disk. `host-secret` waited for a shared volume that became unavailable long after the detach.

**Cause.** Nothing followed a node's `applied_revision`. A deletion waited for the erasure of a replica, which a node defers while a disk is absent. A detach was forgotten only when something else made its volume dirty.

**Fix.** The deletion record keeps its revision, and the periodic check ends both kinds of fence (`complete_applied_fences`). A node that cannot save its records still confirms nothing, so the blocker also names the repair of `data_dir`.

**Tests.** `deletion_completes_once_a_node_that_cannot_erase_its_replica_has_applied_it` and `revocation_does_not_wait_for_an_applied_detach_from_a_shared_volume`. The latter first passed without the fix, because the model's nodes repeat a replica's status after each update.

After these fixes, seed 81 of `every_promise_holds_on_nodes_with_several_shards_and_disks` erased all disks of a node that was unheard after a restore. The simulated operator passed `--accept-data-loss` to `replace node`, but never to `replace disk`, which the guard also requires once an unheard node is given up. It now does, only for that node and while the recovery waits for its disks. The monitor still allows no lost write. The guard is stricter than necessary there, because it does not record which node was given up.
