# An upgrade left no operator while its former node was down

**Found by** a model that tested the kubernetes part: `kubernetes/upgrade-stops-operator-while-node-is-down`.

**Symptom.** `helm upgrade` stopped the operator and started none.

**Cause.** The strategy `Recreate` waits for every old pod, also one that is terminating on an unreachable node.

**Fix.** `RollingUpdate` without a surge. Two operators could already overlap.

**Test.** The rig's `outage`.
