# The controller waited for a node that could not save its records

**Found by** a model that tested the replication part: `replication/failed-disk-suspends-cluster-after-leader-change`,
`replication/hung-disk-blocks-attach-detach`.

**How it showed.** After a change of leader, one failed disk stopped repairs, verification, `rebalance` and rollouts
everywhere. One hung disk made `attach`, `detach` and `grow` time out for each volume with a dropped replica on it.

**Cause.** A node passes no update to its shards before it has saved it. Such a node keeps sending heartbeats, and never
reports. `is_undecided` and `is_volume_ready` knew only online and offline nodes.

**Fix.** `Node::is_unable_to_save` is the one predicate. Such a node counts as decided, `status` names it, and readiness
waits for it only if it has the target. It serves progress alone: no check that gives up data or fences a host uses it.

**Tests.** `unusable_disks::node_that_cannot_save_the_snapshot_of_a_new_leader_suspends_nothing` and
`attachment_waits_for_a_node_that_cannot_save_only_if_it_has_the_target`.
