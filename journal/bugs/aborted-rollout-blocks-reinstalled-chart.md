# A rollout that was aborted before a reinstallation kept a later `helm upgrade` from starting

**Found by** a model that tested the clients and connectors: `clients4-aborted-rollout-blocks-upgrade-after-reinstall`.

**Cause.** The operator recognized a revision by its number, which starts at 1 again, while the control store keeps its rollouts.

**Fix.** The label also has a hash of the revision's UID.

**Test.** The rig's `drained_rollback`.
