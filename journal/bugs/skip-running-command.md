# `skip` and `abort` returned a node to service that its command then stopped

**Found by** models that tested the patching and known parts: `patching/skip-running-command`,
`known/k13-frozen-runner`.

**Symptom.** After `skip` two of three nodes were down together. After `abort` a frozen runner resumed, and stopped a
node that held a target.

**Cause.** Neither action asked whether the command could still act. No check in the runner can close that window,
because the command itself may freeze.

**Fix.** `describe_stop_risk` answers that for `skip`, `--late-node-timeout` and `abort`. The first two refuse. `abort`
pauses the rollout, releases the other nodes, and finishes once the risk has ended. `retry` and `release` remain the
operator's statement that the runner and its command have ended.

**Cost.** `abort` exits with 3 in mid command, and needs a `release` if the runner has died. A node whose command
restarted nothing is no longer skipped by the timeout.

**Tests.** `abort_ends_the_rollout_once_no_command_can_stop_a_node`, `late_node_is_left_behind_only_once_it_is_down`,
`each_event_in_each_phase_has_the_outcome_of_the_table`.
