# `helm upgrade` restarts nodes before the controllers

**Found by** a model that tested the fixes for hosts: `recheck5/helm-upgrades-nodes-before-controllers`. In an upgrade from 0.3.0 with three controllers, storage pods ran 0.4.0 under a leader of 0.3.0, against the documented order. No loss or stall was seen.

**Cause.** The operator's `upgrade_storage_pods` starts its rollout as soon as the DaemonSet has a new revision, whatever the controllers run.

**Fix.** The operator starts or continues a rollout only while no ready controller pod has an earlier revision, and logs the wait. Comparing images was rejected, because an admission webhook may rewrite them.

**Second find.** Pods that did not run were at first still replaced at once, for the sake of a rollback. That upgraded the pod of a booting machine (`clients3-reboot-upgrades-node-before-controllers`, by a model that tested the clients part). They now wait too.

**Cost.** A stuck update of the controllers holds the storage pods, also one that cannot start until it is deleted by hand.

**Test.** The rig's `upgrade_order`.
