# A rollout kept and rebooted the only nodes that could take a delta

**Found by** a model that tested the operator part: `operator3-rollout-reboots-only-delta-nodes`.

**How it showed.** A volume with two replicas lost one while the cluster's other two nodes were retired, and no command had
started. It took no write until both had rebooted.

**Cause.** [The rule](last-full-replica-crashes.md) that releases a needed node looked only at volumes with a full
replica on that node.

**Fix.** A node whose command has not started is also released if it has room for the delta of a volume that is below
`min_copies` and has no other node for one.

**A regression of that fix** (`recheck12-rollout-loops-on-evacuated-node`, found by a model that tested it). The rollout retired and released a node
in a busy loop: an evacuated one, which never takes a delta, or any with `--no-health-gate`, until the delta was placed. An evacuated node is now exempt, and
the condition that releases a node also holds its wave (`evacuated_node_is_restarted_although_a_volume_awaits_a_delta`,
`released_nodes_are_not_retired_again_before_the_delta_is_placed`).

**Cost.** Every such node of the wave is released, not only one, and is patched later.

**Tests.** `node_whose_command_has_not_started_takes_the_delta_of_an_unavailable_volume` failed before the fix.
