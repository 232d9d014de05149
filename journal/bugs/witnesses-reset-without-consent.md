# The witnesses were reset without consent

**Found by** a model that reviewed the fix of `recheck14-deleted-witnesses-block-quorum-permanently`. The reconciler's model reproduces both cases.

**Symptom.** Seven of nine nodes are cut off, and the operator deletes five or declares them lost. The volume continues on the other two. The store is then
rolled back in place while those two are down, the seven return, and the volume serves old data. The same happened if the nodes were given up during a recovery.

**Cause.** Once no quorum could return, and at the end of each recovery, the running nodes became the witnesses. No quorum of the old list had saved that, so the
old list vouched for the old store.

**Fix.** Only `recover store --assume-current` resets the list. So that the missing quorum is not silent:

| Step | Now |
|---|---|
| `delete node` would leave fewer than half of the witnesses | It is refused, and names the command. A store without volumes needs no quorum |
| `replace node` has declared most of them lost | `status` warns at once. A refusal would delay each repair, and new disks restore the quorum |
| A recovery ends, and the lost history has deleted most witnesses of the backup | The list is still reset if the recovery gave up no node, because the refusal shows that a quorum or an operator had agreed |

**Cost.** Stopping more than half of the nodes before deleting them needs one more command, so the script of that find ends at the refusal. So does a recovery that gives up most nodes.

**Test.** In `witness_quorum.rs`: `rollback_to_before_the_removal_of_most_witnesses_…`, `rollback_to_before_a_recovery_without_most_witnesses_…`,
`loss_of_most_witnesses_is_reported_…` and `cluster_that_has_deleted_most_of_its_witnesses_…`, which now expects the refusal and applies its remedy.
