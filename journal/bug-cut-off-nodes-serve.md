# Cut-off nodes acknowledged writes after `recover volume`

**Found by** a model that tested the known part: `known/k7-cut-off-nodes-serve-after-recover`. 16 of 16 later writes were acknowledged and lost.

**Cause.** The old target waits for no member of the new record, so nothing fenced it.

**Fix.** The record lists the offline members while the salvage lasts. The target opens a session on each in its own epoch, which older releases accept too, and serves once they have answered or after 3 s.

**Still open: a total partition.** Let the old members reach each other and a host, and nothing else. They receive exactly the messages that they receive while the controller's machine reboots in a wave with their third replica, when they must keep serving. So they cannot stop in one case and not in the other, and a lease would stall every such wave. The new side cannot tell them from dead nodes, for which the command exists. Only the host sees both sides, and NVMe gives a plain host no way to carry a fence.

**Cost.** `recover volume` takes at least 3 s beside a dead node. Older controllers do not lead during such a salvage.

**Tests.** `salvage_fences_the_members_that_only_the_controller_does_not_reach` in the simulator. `salvage_fences_the_members_that_only_hosts_reach` is expected to fail.

**Another model checked the argument.** It holds only for a cluster of three nodes whose degraded volumes must survive a controller outage of any length, so it does not show that no fix exists. In a larger cluster the two cases differ: in a wave the old members still reach most other nodes, and in a total partition they reach none. The fix that remains to try is a lease for targets with a full member that is not required, which the leader or a majority of the nodes renews. `recover volume` would stop the renewals on a majority and wait for the lease to expire. It assumes a bounded clock drift, and stalls a degraded volume that reaches neither. A lease from the leader alone that outlasts a reboot would work on three nodes too, and make the command wait that long. Neither was built.
