# Cut-off nodes acknowledged writes after `recover volume`

**Found by** a model that tested the known part: `known/k7-cut-off-nodes-serve-after-recover`. 16 of 16 later writes were acknowledged and lost.

**Cause.** The old target waits for no member of the new record, so nothing fenced it.

**Fix.** The new target opens a session on each offline member that it reaches. The command refuses the others without `--powered-off`, unless a required member stops their target. A [lease](../../docs/protocol.md#leases) limits the loss after a wrong statement. The salvage at first waited for it instead of refusing, which [a stopped clock](stopped-clock-outlasts-salvage.md) defeats.

**Wrong guess.** The first fix had no lease, on the argument that a cut-off pair sees what it sees when the controller's machine reboots in a wave. Another model showed that this holds only for three nodes.

**Rejected.**
- Renewing on the arrival of a heartbeat: a process that resumes from a pause finds old heartbeats in its socket. The leader echoes the node's own time instead.
- A majority of the nodes that the leader last called online: a leader that is cut off with the pair calls all others offline. The waiver waits for a commit for the same reason.
- A lease for every target: an error in it would stall healthy volumes in each outage of the control plane.

**Two regressions,** which a model that rechecked the fix found. The waiver came only after the node beside the only controller had stopped (`recheck6-controller-reboot-precedes-lease-waiver`), so it now precedes the permission. The heartbeats of a leader without its store closed the links to the voters (`recheck6-etcd-outage-closes-lease-links`).

**A gap** that the same model found: a leader that was cut off with a minority, and still reached etcd, waived that minority's leases (`recheck6-isolated-leader-waives-lease`). The first fix withdrew the waiver beside a standby unless the leader reached most nodes. That stalled volumes while the only etcd member rebooted in a wave of half of the nodes, as a model that tested the operator part found (`operator3-etcd-reboot-in-wave-ends-lease-waiver`). The rule is gone, because no leader relies on a lease now. The tests are the scenarios `leases`.

**Another gap,** found by a model that tested the core part: a node that could not save the revocation counted as having it, and gave the deciding vote (`core3-unsaved-voter-renews-revoked-lease`). That salvage is now refused too.

**No bug.** A new leader withdraws a waiver until it has found the dead nodes offline, for up to `mass_loss_timeout`. It renews the leases itself meanwhile, so only a second outage in that time stalls a volume. Waiving for nodes that have merely not connected would waive at every election.

**Where no lease helps.** A cut-off side with most nodes receives exactly what it receives when the control plane and a minority fail, and must then keep serving. The same holds under a waiver, and a target needs no lease if it never heard of the source. `replace node` and `delete disk` had the same gap for a volume's last required member, without any lease. A replaced disk's member fences nothing while its former process may run. At first that also refused successors at the same endpoint, which `known/k4-*` showed. Storing the waivers was rejected: an older leader waives without a trace, and each waiver would rewrite every node's record.

**Cost.** A degraded volume stalls without a leader and a majority. Without a leader, a shard with such a volume may open a link to every node. Dead nodes need `--powered-off` if no reachable member is required. Older controllers do not lead during such a salvage.

**Tests.** In the simulator: `salvage_fences_*`, `paused_members_*` and `degraded_volume_*`. On real processes: `members_that_only_their_host_reaches_*`. The refusals are in the reconciler's scenarios `absent_targets`.

Each was seen to fail without its fix: `leases_are_waived_before_*`, `heartbeat_that_renews_no_lease_*`, `waiver_outlasts_*`, `successor_fences_*`, and the refusals of `replace node` and `delete disk`. `salvage_fences_the_members_that_only_hosts_reach` loses a write without the revocation.
