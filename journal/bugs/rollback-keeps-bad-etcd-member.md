# `helm rollback` keeps an etcd member that cannot start

**Found by** a model that tested the clients and connectors: `clients5-rollback-keeps-bad-etcd-pod`.

**Symptom.** A member that had got a wrong `controller.etcd.image` at its machine's drain stayed down after the rollback.

**Cause.** The members' StatefulSets are `OnDelete`, and the operator replaces only storage pods.

**Open.** No fix was tried. The operator could delete an outdated member that has never started, but a mistake in that rule gives every member a bad image after a power loss.
The rig's `etcd_rollback` is an expected failure.
