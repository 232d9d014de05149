# `rollout run` restarted other nodes than it was asked to

**Found by** models that tested the leads and patching parts: `leads/rollout-restarts-unnamed-nodes`,
`patching/skipped-node-exit-zero`, `patching/abort-restarts-twice`.

**Symptom.** Naming one node continued a whole unfinished rollout. A named node that the label had skipped was dropped,
with exit code 0. After `abort` the label restarted its done nodes again.

**Cause.** A request was compared only with the membership of completed rollouts, and only in one direction.

**Fix.** `LabelHistory` has the outcome of each node in all finished rollouts of the label. A restarted node is left
out. One that was skipped, or aborted without an outcome, is refused. Named nodes must cover all that an unfinished
rollout would restart.

**Tests.** `request_that_names_only_some_nodes_of_an_unfinished_rollout_is_refused`,
`request_that_names_a_skipped_node_among_others_is_refused`, `label_of_an_aborted_rollout_restarts_no_node_again`.
