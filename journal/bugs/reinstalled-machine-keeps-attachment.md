# Volumes stayed attached to a reinstalled machine

**Found by** a model that tested the kubernetes part: `kubernetes/reinstalled-machine-keeps-attachment`.

**Symptom.** After a machine returned under its name without its state, its volumes could be mounted nowhere.

**Cause.** The NQN contains a machine identifier. The attacher detaches with the node's current NQN, which matched no attachment.

**Fix.** A detachment or attachment removes the former machines of that node name. That alone leaves a pod that stays on the node waiting, since its VolumeAttachment is never deleted, so the operator marks it unattached and the attacher publishes it again. Moving the attachment in the operator was rejected: it would race with a detachment.

**Cost.** The operator may patch the status of VolumeAttachments, and lists CSINodes and hosts every 15 s.

**Test.** The rig's `reinstallation`, with the stand-in for the attacher, and `only_machines_of_one_node_name_in_one_cluster_are_the_same_node`.
