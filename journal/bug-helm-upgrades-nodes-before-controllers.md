# `helm upgrade` restarts nodes before the controllers

**Found by** a model that tested the fixes for hosts: `recheck5/helm-upgrades-nodes-before-controllers`. In an upgrade from 0.3.0 with three controllers, storage pods ran 0.4.0 under a leader of 0.3.0, against the documented order. No loss or stall was seen.

**Cause.** The operator's `upgrade_storage_pods` starts its rollout as soon as the DaemonSet has a new revision, whatever the controllers run.

**Still open,** for lack of time. The fix to try: start the rollout only once no controller pod has an earlier revision, and log the wait.

**Test.** None in the repository. The script needs the Kubernetes rig and the programs of 0.3.0.
