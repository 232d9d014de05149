# A new volume took the name and namespace of one that a rolled-back store lacked

**Found by** a model that rechecked the cold start (`recheck16-volume-created-in-cold-start-replaces-lost-one`).

**Symptom.** The store was rolled back in place to before `db`, whose nodes were absent. `apply` created an empty `db` with the same namespace identifier, and 16 of 16 blocks read wrong.

**Cause.** Only a recovery refused new names, and a creation left no trace on other nodes.

**Wrong guess.** A volume that is created during the wait was first exempted from it, because no lost history has its data. That made it serve at once under the old name, and was undone.

**Fix.** After a power loss, no volume is created or attached while the absent nodes may hide a quorum of witnesses. Every node saves the revision of a creation or an attachment, so otherwise one of them reveals the rollback. No command waits for those saves.

The refusal first began only once a restarted member had reported, which `recheck18-early-apply-replaces-lost-volume` got past. It now applies unless some nodes have reported and none of them has restarted.

**Cost.** One save on each node for each such commit. On 12 nodes on tmpfs, in three alternating runs of a dev build on a loaded machine, 1,000 volumes took 0.20 to 0.26 s instead of 0.18 to 0.23, and 200 single attachments 3.7 to 4.0 s instead of 3.2 to 3.7. It is unmeasured on real disks and at 300 nodes.

**Open.** A volume that was created while most nodes were down leaves no trace on them. That store and those reports are the same as after a power loss with three dead nodes, so refusing
would let any dead node block all new volumes. Making each creation wait for the quorum would close it, at the cost of all creations during a large outage, and was not built.
A store without volumes begins no cold start, so it refuses nothing. No fix of that was tried, for lack of time.

**Test.** `no_volume_is_created_or_attached_while_the_absent_nodes_may_hide_a_quorum`, and `witnesses_reveal_a_rollback_to_before_a_creation` and `…_an_attachment`. `name_of_a_volume_that_was_created_without_a_quorum_…` and `name_is_not_reused_after_a_rollback_to_a_store_without_volumes` are expected to fail.

**A further cost.** The refusal outlasts `recover volume`, since a namespace identifier may still be taken, and `status` then does not mention it
(`recheck18-recovered-volume-cannot-be-attached`, found by a model that tested the fix). The error names the remedy.
There was no time for the warning, and `status_warns_while_new_volumes_are_refused_after_a_salvage` is expected to fail.
