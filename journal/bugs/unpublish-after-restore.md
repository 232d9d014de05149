# After a restore, Kubernetes counted a host as detached that could still write

**Found by** a model that tested the clients and connectors: `clients4-unpublish-after-restore-leaves-attachment`.

**Symptom.** `ControllerUnpublishVolume` succeeded before the volume's nodes had reported. They then brought the attachment back, and the attacher never called again.

**Cause.** The driver read the volume from the backup, found no volume or no host, and so sent no `detach`, which the controller would have refused.

**Fix.** It first detaches an NQN that no node plugin has. That changes nothing, and fails until the record is confirmed. Detaching the request's own `node_id` was
the first idea, but it may be empty, and each repeated call would fence a shared volume again.

**Cost.** One more API call. After a restore, a pod's volume that no longer exists is released only once every node has reported.

**Test.** The rig's `restore`.
