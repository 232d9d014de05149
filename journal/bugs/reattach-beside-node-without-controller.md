# A node without a controller blocks a reattachment

**Found by** a model that tested the fixes for hosts: `recheck5/reattach-beside-node-without-controller`. A standby's node was cut off from the controller and still answered the host. A volume that was detached and attached again had no device after 40 s, on Linux 6.1 and 6.12.

**Cause.** That node still lists the former NSID, so Linux ignores the new NSID with the same UUID. `FormerAttachments::query_controllers` examines only namespaces without any live path, and this one has a live standby path.

**Fix.** The agent examines each namespace that has no live optimized path or is [known to be detached](detached-volume-blocks-reattach.md). The latter covers an outdated target, which still reports an optimized path. It deletes a live controller only for a later attachment, and only if every controller with the former one can go. It connects that node again once the new device exists, or after 4 s, because a node of 0.3.0 would offer the former NSID again.

**Regression.** A controller is also still live just after its node's power loss. Its deletion then waited 60 s for the shutdown, and the agent with it (`recheck8-agent-blocks-on-silent-node`). The agent now probes the node before it deletes any live controller, and aborts the connections of a silent one first (`live_controller_of_a_silent_node_is_aborted_before_it_is_deleted`).

**Cost.** The host's other volumes lose their standby paths on that node until it has a controller again.

**Tests.** `former_attachment_is_removed_from_a_live_standby` and `outdated_target_is_disconnected_only_*` for the agent, and `volume_is_attached_again_while_a_node_has_no_controller` on both guests.
