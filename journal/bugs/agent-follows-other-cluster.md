# An agent followed another cluster with the same host NQN

**Found by** a model that tested the fixes for hosts: `recheck8-agent-follows-other-cluster`. The agent never connected to a node of its own cluster.

**Cause.** It added every connected node of its NQN to its discovery endpoints, and followed the first subsystem that it heard of.

**Fix.** If one of several subsystems has a controller at a configured endpoint, only that cluster's nodes are added. Otherwise the connected nodes are added once the configured endpoints have given no log for 2 s. The agent then keeps asking the configured endpoints. After their first log it starts discovery again, from their cluster's nodes only. At first it did so only if it had followed another cluster, and could join one after a later outage (`recheck12-fallback-agent-joins-other-cluster-later`).

**Cost.** A restarted agent whose volumes have all left its endpoints starts 2 s later, and connects to one of them every 2.5 to 5 s until it has a path.

**Open** until a configured endpoint has a path. Meanwhile the agent can manage the other cluster's controllers, and replace their secret. An empty discovery log names no cluster, and the agent has no state of its own. Never using connected nodes would stop every host whose volumes have left its endpoints. A file in /run with each subsystem's endpoints would stop a host of one cluster whose `--discovery` list is replaced.

**Tried and reverted.** During the fallback, the agent kept a secret with which some controller was live, and replaced one that had been refused for 12 s. That protected the other cluster, but left each rotation unfinished on a host of one cluster, which receives the same. A model that rechecked it found that the second rotation then locks that host out (`recheck15-second-rotation-locks-out-agent`). Deciding for each controller would still pause it for 12 s without a fault, and the Kubernetes node plugin is often in the fallback. A trial Connect with the secret would count as a clone's.

The fix is a change of the protocol: the discovery controller's serial number carries the cluster's ID, and the fallback uses only nodes with the ID of a configured endpoint. `agent_in_its_fallback_replaces_the_secret_of_a_live_controller` guards against the regression.

**Tests.** `restarted_agent_follows_the_cluster_that_is_connected_at_its_endpoint`, `agent_leaves_another_cluster_*`, `agent_whose_fallback_found_its_own_cluster_*` and `agent_asks_its_endpoint_before_*`. The two `agent_whose_endpoints_have_no_path_*` are expected to fail.

**A regression.** The Kubernetes node plugin restarts its agent without endpoints, and then exited at every start on a machine with a volume. The rig's `authentication` showed it. Such an agent uses the connected nodes at once (`agent_without_endpoints_discovers_through_connected_nodes`).
