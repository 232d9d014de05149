# A detached volume blocks the reattachment of another

**Found by** a model that tested the fixes for hosts: `recheck5/detached-volume-blocks-reattach`. Two volumes of a host had a standby on a stopped node. One was detached, and the other was detached and attached again. The second had no device after 40 s, on Linux 6.1 and 6.12.

**Cause.** The [agent's fix](reattached-volume-lacks-paths.md) recognizes a former attachment only by its UUID under a later NSID. A volume that stays detached has no later NSID, so `find_dependent_device` keeps the dead controller as its last path, and the other volume's former NSID with it.

**Fix.** A vendor log page (0xC0) lists the NSIDs that a node knows to be detached. It has those that the node applied itself, and the latest 256 that the leader committed, which `HostEntry::detached_nsids` carries. The first kind covers a host's last volume and a change of leader, the second a volume without a running node. The agent reads the page while a namespace is unserved, and once after any path has disappeared. It deletes a reconnecting controller with such a namespace, unless an attached volume has its only path there. So a detached volume's device disappears too.

**Rejected.** A list of the attached NSIDs. Absence from it is also what a node sees between two commits, or after a restore, and a wrong conclusion deletes a device in use. A detach stays true however old the answer is.

**Cost.** A detach sends the host's entry to the nodes of all its paths. The evidence is in memory: it is lost if the leader changes and the volume's nodes restart before the agent has asked. The agent then logs `keeping`.

**Tests.** `former_attachment_is_removed_beside_a_detached_volume` and `unreachable_controller_is_removed_once_*` for the agent, `log_lists_detached_and_deleted_namespaces_but_no_moved_one`, `nodes_of_the_hosts_other_volumes_learn_of_a_detach`, and on both guests `volume_is_attached_again_beside_a_detached_one_*` and `detach_removes_the_device_while_a_node_is_down`.
