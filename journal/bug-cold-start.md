# A store that was rolled back in place served old data

**Found by** a model that tested the known part (`known/k1-store-rolled-back-in-place`, `known/k1-etcd-copy-and-late-nodes`).

**How it showed.** Two members crashed, and the volume continued on the third and a delta. The controller's disk was put back from a
snapshot, and it started beside the two old members. They served 16 of 16 old blocks.

**Cause.** That looks exactly like a power loss, and the wait for the nodes that could tell ended with a timeout.

**Fix.** A leader whose process has seen no commit lists all nodes in the cluster's record, and removes each that reports. A volume with a
listed member that is not stale stays frozen while `min_copies` nodes are listed, given up, or restarted on a machine of the control plane.
The list goes once every listed node has reported or has only stale members, so a wave that is down and a node that died earlier delay nothing.

**Rejected.** `store-unverified`: it stops retirements and rollouts until every node reports, and each patch cycle with the embedded store has
a cold start. Treating the loss of all streams as a cold start: a leader that resumes from a snapshot loses them one by one, while the old
members have connected again.

**Cost.** A node that dies while no controller runs stalls its volumes for as long as a second node is absent, a retired one included, or
until `recover store --assume-current`.

**What remains.**

| Case | Why |
|---|---|
| One of the two nodes with the newer writes is rolled back too, on another machine, and the other is down | Everything that runs is in the state that a power loss with one dead node leaves. Only a wait for that node could tell, and it would stop those volumes after every such power loss |
| One of them joined in the lost history, while all nodes that now run were down, and both are down | The same. A detected restore misses that node too, if the other is given up |
| The leader's memory is rolled back with its store | It is no cold start. Not attempted: each node's reconnection would have to restart the wait |
| A node of the control plane is rolled back with the store, and the old target has kept running, cut off | The record needs no change for that target to use the old replica, so freezing it does not help. Not attempted |

**Test.** `cold_start.rs` in the reconciler's scenarios, where the first two cases are expected to fail. On real processes,
`check_power_loss` and `spare_controller_that_cannot_detect_copied_etcd_directories_waits_for_witnesses`.
