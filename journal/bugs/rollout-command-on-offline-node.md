# A command started although its node could no longer have been chosen

**Found by** models that tested the leads and patching parts: `leads/rollout-command-on-offline-node`,
`patching/rerun-ignores-control-plane`.

**Symptom.** The command of an offline node ran, and ssh's 255 counted as its reboot. A rerun rebooted a control-plane
machine while an etcd member was down.

**Cause.** Availability was checked only when a wave was chosen.

**Fix.** `find_start_obstacle` asks the same function on every pass and at the start of the command. The node becomes
`pending` again, or stays retired if this is a second attempt. The runner accepts 255 only for a node that was online.

**Cost.** A node that is briefly offline in its drain loses its turn.

**Tests.** `command_of_a_node_that_went_offline_in_its_drain_runs_after_its_return`,
`command_of_a_control_plane_machine_does_not_start_while_the_quorum_is_at_risk`.
