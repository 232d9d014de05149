# An agent followed another cluster with the same host NQN

**Found by** a model that tested the fixes for hosts: `recheck8-agent-follows-other-cluster`. The agent never connected to a node of its own cluster.

**Cause.** It added every connected node of its NQN to its discovery endpoints, and followed the first subsystem that it heard of.

**Fix.** If one of several subsystems has a controller at a configured endpoint, only that cluster's nodes are added. Otherwise the connected nodes are added once the configured endpoints have given no log for 2 s. The agent then keeps asking the configured endpoints. After their first log it starts discovery again, from their cluster's nodes only. At first it did so only if it had followed another cluster, and could join one after a later outage (`recheck12-fallback-agent-joins-other-cluster-later`).

**Cost.** A restarted agent whose volumes have all left its endpoints starts 2 s later, and connects to one of them every 2.5 to 5 s until it has a path.

**The secret.** During that fallback the agent wrote its secret to the followed cluster's controllers, which could then not reconnect. It now replaces a secret there only if the log lists a configured endpoint, if that secret is the placeholder, or if no controller has been live with it for 12 s while a node answers. Replacing none would stall a host of one cluster for good after `--revoke-previous`. The cost falls on a host whose volumes have left all its endpoints: a rotation stays unfinished, with a warning, and a revocation pauses its I/O for 12 s more.

**Open** until a configured endpoint has a path. Meanwhile the agent can connect to the other cluster's nodes, and it replaces that cluster's secret if those nodes refuse all its controllers for 12 s. An empty discovery log names no cluster, and a subsystem's NQN is random, so the agent receives the same as on a host of one cluster whose volumes have left its endpoints. `restarted_agent_discovers_through_connected_nodes_*` requires it to connect there. A file in /run with each subsystem's endpoints would stop such a host if its `--discovery` list is replaced. A trial Connect with the secret would count as a clone's.

The fix is a change of the protocol: the discovery controller's serial number carries the cluster's ID, and the fallback uses only nodes with the ID of a configured endpoint.

**Tests.** `restarted_agent_follows_the_cluster_that_is_connected_at_its_endpoint`, `agent_leaves_another_cluster_*`, `agent_whose_fallback_found_its_own_cluster_*`, `agent_asks_its_endpoint_before_*`, `withheld_secret_*`, `agent_whose_endpoint_is_down_*` and `agent_whose_endpoints_have_no_path_*`. Of these, `*_follows_no_other_cluster` is expected to fail.

**A regression.** The Kubernetes node plugin restarts its agent without endpoints, and then exited at every start on a machine with a volume. The rig's `authentication` showed it. Such an agent uses the connected nodes at once (`agent_without_endpoints_discovers_through_connected_nodes`).
