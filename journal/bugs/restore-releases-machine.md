# After a restore, Kubernetes could delete a machine with replicas

**Found by** reading. No script showed it.

**Cause.** The guard's webhook and the Machine hook let a machine go once its node's `replica_count` was 0. After a restore that count comes from the backup, and a node
that has not reported may hold volumes that were created since.

**Fix.** A node's view has `unconfirmed`, by the rule that `wait` for an evacuation already used. The webhook, the guard and the hook hold such a node.

That missed the Machine of a node that the backup lacks (`clients4-restore-releases-machine-of-later-node`, found by a model that tested the clients and connectors).
The hook of an unlisted node now stays while any listed one is `unconfirmed`.

**Cost.** The machine of an absent node stays until it reports, or until `replace node` gives it up.

**Test.** `unreported_node_is_neither_drained_nor_evacuated` checks `Node::may_hold_replicas`, which all three call. The rig's `outdated_backup` has the unlisted node.
