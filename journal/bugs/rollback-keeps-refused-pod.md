# `helm rollback` kept a storage pod that ran but was refused

**Found by** a model that tested the clients and connectors: `clients5-rollback-keeps-refused-pod`.

**Symptom.** After a wrong `storage.dataDirectory` and a rollback, the first node stayed offline.

**Cause.** The operator replaced outdated pods that did not run, and rolled out those that were online. This one was neither.

**Fix.** It also replaces the running pod of an offline node that is retired, which serves nothing.

**Limit.** A refused pod whose node is not retired, as after `kubectl delete pod`, cannot be told from one that is cut off. Delete it again.

**Test.** The rig's `refused_rollback`.
