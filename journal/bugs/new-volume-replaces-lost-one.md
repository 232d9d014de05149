# A new volume took the name and namespace of one that a rolled-back store lacked

**Found by** a model that rechecked the cold start (`recheck16-volume-created-in-cold-start-replaces-lost-one`).

**Symptom.** The store was rolled back in place to before `db`, whose nodes were absent. `apply` created an empty `db` with the same namespace identifier, and 16 of 16 blocks read wrong.

**Cause.** Only a recovery refused new names, and a creation left no trace on other nodes.

**Wrong guess.** A volume that is created during the wait was first exempted from it, because no lost history has its data. That made it serve at once under the old name, and was undone.

**Fix.** After a power loss, no volume is created or attached while the absent nodes may hide a quorum of witnesses. Every node saves the revision of a creation or an attachment, so otherwise one of them reveals the rollback. No command waits for those saves.

The refusal first began only once a restarted member had reported, which `recheck18-early-apply-replaces-lost-volume` got past. It now applies unless some nodes have reported and none of them has restarted.

**Cost.** One save on each node for each such commit. On 12 nodes on tmpfs, in three alternating runs of a dev build on a loaded machine, 1,000 volumes took 0.20 to 0.26 s instead of 0.18 to 0.23, and 200 single attachments 3.7 to 4.0 s instead of 3.2 to 3.7. It is unmeasured on real disks and at 300 nodes.

**Without a quorum.** A volume that was created while most nodes were down left no trace on them. That store and those reports are the same as after a power loss with three dead nodes, so
only the creation can be stopped. Now no volume is created or attached while no quorum of witnesses is running, outside a recovery. A silent failure takes a moment to notice, so a
volume's record is also initialized only once a quorum has saved it, and no write is acknowledged before. The cost is `recover store --assume-current` for any creation or attachment in a large outage, which deltas need already.

**One node that is no evidence** ended the refusal: a retired one, a new one, or one that was cut off (`operator5-idle-node-ends-creation-refusal`, by a model that tested the operator's tools). Now it applies
whenever half of the witnesses are in doubt, with or without a power loss. Only where one node is a quorum does a node that kept running end it, and that node must have a replica.
The cost is a refusal after a controller's restart beside exactly half of the nodes, if one of them has a replica that is not stale.

**A store without volumes** began no cold start. Now it does if it has nodes, and keeps it only while the refusal applies. Its witnesses change without a quorum, so they now keep the nodes that are lost, retired or evacuated.
A first start has no nodes in its store, and is not held. An empty cluster of up to four nodes that restarts as a whole waits for all of them, like one with volumes.

**The status** omitted the refusal once `recover volume` had released the last waiting volume (`recheck18-recovered-volume-cannot-be-attached`, found by a model that tested the fix). It now warns of both refusals.
The refusal stays, since a namespace identifier may still be taken.

**Open.**

- If only the controller has restarted, and a quorum kept running but was cut off during the whole lost history, nothing may be refused. That takes two of three nodes, or exactly half beside absent ones without
  an active replica. The reports are those of a controller's restart beside a dead node of three, or beside a wave of two of four, so a refusal would stop all attachments there.
- An attachment in the moment before the leader notices a silent loss of the quorum is published at once. Holding it back needs a pending state in the record, which is a change of format.
- A store without volumes knows nothing of nodes that joined later. Requiring a quorum of its earlier nodes would hold a first start whose first node has failed. `name_is_not_reused_after_a_rollback_to_before_the_absent_nodes_joined` is expected to fail.

**Tests.** Each case has its own:

- `no_volume_is_created_or_attached_while_the_absent_nodes_may_hide_a_quorum`, and `witnesses_reveal_a_rollback_to_before_a_creation` and `…_an_attachment`.
- `no_volume_is_created_or_attached_until_a_quorum_can_save_that` and `volume_that_is_created_as_most_nodes_fail_…`. They replace an expected failure whose creation is now refused.
- `name_is_not_reused_after_a_rollback_to_a_store_without_volumes` and `first_volume_needs_a_quorum_that_includes_the_lost_nodes`.
- `one_node_that_is_no_evidence_does_not_end_the_refusal_of_attachments`.
- `status_warns_while_new_volumes_are_refused_after_a_salvage`.

`first_volume_is_created_after_a_restart_…` covers the ordinary starts. `name_is_not_reused_after_a_rollback_beside_half_…` and `namespace_that_was_attached_as_most_nodes_failed_…` are expected to fail.
