# The node plugin exited at every start beside a device of another host NQN

**Found by** a model that tested the clients part: `clients3-node-plugin-exits-beside-other-host`. It logged `discovery_endpoints is empty`.

**Cause.** It started an agent without endpoints if any NQN had a device, and the agent uses only the connected nodes of its own. A change of the secret restarted such an agent also after its last controller had gone.

**Fix.** `restart_agent` runs no agent without endpoints unless the plugin's NQN has a device. The next volume starts one.

**Test.** `agent_without_endpoints_starts_only_for_a_device_of_its_own_nqn`.
