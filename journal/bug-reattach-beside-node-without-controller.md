# A node without a controller blocks a reattachment

**Found by** a model that tested the fixes for hosts: `recheck5/reattach-beside-node-without-controller`. A standby's node was cut off from the controller and still answered the host. A volume that was detached and attached again had no device after 40 s, on Linux 6.1 and 6.12.

**Cause.** That node still lists the former NSID, so Linux ignores the new NSID with the same UUID. `FormerAttachments::query_controllers` examines only namespaces without any live path, and this one has a live standby path.

**Still open,** for lack of time. The fix to try: examine every namespace without a live optimized path, remove the controller that holds a replaced one, and connect that node again only once the new device exists.

**Test.** `former_attachment_is_removed_from_a_live_standby` in the agent's tests is expected to fail. It covers the removal, not the delayed reconnect.
