# The health gate ignored nodes that went down after a SIGTERM

**Found by** a model that tested the patching part: `patching/gate-ignores-sigterm-stopped-node`.

**Symptom.** The canary shut down and stayed down, and the rollout restarted all other nodes and exited with 0.

**Cause.** The gate took `is_cordoned` for an operator's knowledge, and a SIGTERM cordons a node until it returns.

**Fix.** Only a label or an evacuation excuses a node. A restarted node that is down also keeps the commands of a
retired wave from starting, and that wave is released.

**Cost.** A reboot beside a rollout holds it until that node has caught up. A released wave moves its targets again.

**Tests.** `node_that_stays_down_after_a_sigterm_holds_the_rollout`,
`wave_is_released_when_a_restarted_node_stops_before_its_commands_start`.
