# A restarted agent that read one outdated log never asked its connected nodes

**Found by** a model that tested the clients part: `clients3-agent-loses-cluster-after-outdated-log`. A new volume got no device, with every node online.

**Cause.** A regression of [the fix for two clusters](agent-follows-other-cluster.md). The connected nodes were used only if no log had arrived at all, and the `--discovery` node's log listed only nodes without a path.

**Fix.** In each pass, the agent makes its subsystem's controllers at unlisted addresses candidates for discovery. They are of its own cluster.

**Test.** `agent_whose_endpoint_has_an_outdated_log_asks_its_connected_nodes`.
