# A detached volume blocks the reattachment of another

**Found by** a model that tested the fixes for hosts: `recheck5/detached-volume-blocks-reattach`. Two volumes of a host had a standby on a stopped node. One was detached, and the other was detached and attached again. The second had no device after 40 s, on Linux 6.1 and 6.12.

**Cause.** The [agent's fix](bug-reattached-volume-lacks-paths.md) recognizes a former attachment only by its UUID under a later NSID. A volume that stays detached has no later NSID, so `find_dependent_device` keeps the dead controller as its last path, and the other volume's former NSID with it.

**Still open,** for lack of time. The fix to try: let a live node tell the agent which NSIDs are attached to the host. Absence from the live controllers is no proof of a detach, because the replicas may have moved.

**Test.** `former_attachment_is_removed_beside_a_detached_volume` in the agent's tests is expected to fail. It first shows the removal without the detached volume's path.
