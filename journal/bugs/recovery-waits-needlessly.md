# A recovery stopped healthy volumes, and named the wrong remedy

**Found by** a model that tested the restore part (`restore/restore-stalls-volumes-on-replaced-node`,
`restore/missing-disk-blocks-recovery`).

**How it showed.** A restore stopped the I/O of every volume on a node that was still being rebuilt. A missing disk blocked a recovery,
whose message told the operator to start its running node.

**Cause.** The inventory of a node with a replaced disk was distrusted even after a snapshot had replaced it. The message did not
tell an absent node from an absent disk.

**Fix.** Only a process without a snapshot is distrusted. The message names the disk and `delete disk`.

**Test.** `running_node_with_a_replaced_disk_confirms_its_volumes` and
`recovery_names_the_missing_disk_of_a_running_node_and_its_remedy_ends_the_wait` in the reconciler's scenarios.
