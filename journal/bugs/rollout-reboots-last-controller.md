# A rollout rebooted the machine of the last controller

**Found by** a model that tested the rollout fixes: `recheck4-rollout-reboots-last-controller`.

**Symptom.** A patch kept the controllers from starting. The rollout went on through all three machines, and no controller was left.

**Cause.** The rule for the control plane looked at etcd and at nodes, and a standby that was not alive was forgotten.

**Fix.** The baseline stores the largest set of controllers that were alive together. A machine of the control plane waits while fewer are alive, and fewer than three. The count decides, because a replacement may have another name.

**Cost.** A controller that is removed on purpose needs `rollout accept`, and so does a second attempt on the machine whose controller is down. Standbys of release 0.3.0 do not register, so they do not count.

**Test.** `control_plane_machine_waits_for_a_controller_that_has_stopped_during_the_rollout`.
