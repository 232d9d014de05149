# After `delete host` beside a stopped node, a reattached volume had no device

**Found by** a model that tested the clients part: `clients2-deleted-host-leaves-volume-without-device`. Linux logged `ignoring nsid 1 because of duplicate IDs`, also with every node back.

**Cause.** A recreated host has a new subsystem. The former one's controller can never reconnect, so it keeps its namespace, and the agent looked only at the discovered subsystem.

**Fix.** The agent usually [removes that controller at the detach](detached-volume-blocks-reattach.md). Otherwise it deletes another subsystem's controllers once a live controller with a higher host number lists one of their UUIDs, and then rescans. It also deletes such a reconnecting controller without a namespace at the address of a live one.

**Second find.** At first only reconnecting controllers were examined, which missed a node that answers the host and has no controller (`recheck8-deleted-host-beside-node-without-controller`). A host of two clusters now gets one Identify a second on some controllers.

**Rejected.** Deleting every reconnecting controller of another subsystem. One NQN may be a host of two clusters, and an outdated node's discovery log names the former subsystem.

**Tests.** `other_subsystem_is_disconnected_only_if_it_is_an_earlier_host_of_the_same_cluster` for the agent, and `volume_is_attached_again_after_its_host_was_deleted_*` on both guests.
