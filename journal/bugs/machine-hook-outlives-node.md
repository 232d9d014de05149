# A Machine kept its hook once its Node was gone

**Found by** a model that tested the kubernetes part: `kubernetes/machine-hook-outlives-node`.

**Symptom.** Cluster API could never finish deleting a Machine whose Node had been deleted first.

**Cause.** Machines were found only through their Nodes' annotations.

**Fix.** A held Machine records its node's name. A deleted one without a Node is evacuated, and released once its node has no replica, does not exist, or runs on the machine of a successor.

**Test.** The rig's `outage`.
