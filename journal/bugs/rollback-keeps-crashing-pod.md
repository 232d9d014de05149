# A rollback did not replace a storage pod that could not start

**Found by** a model that tested the kubernetes part: `kubernetes/rollback-keeps-crashing-storage-pod`.

**Symptom.** After a bad `storage.configuration` and `helm rollback`, the pod kept crashing.

**Cause.** The pass that deletes such pods also awaited the rollout's runner, which waited for that pod.

**Fix.** They are deleted in a loop of their own.

**Test.** The rig's `rollback`.
