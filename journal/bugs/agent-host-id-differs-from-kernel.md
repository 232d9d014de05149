# After a slow first mount, the agent connected to no further node

**Found by** a model that tested the clients part: `clients-node-plugin-host-id-differs-from-kernel`.

**Symptom.** Linux 6.12 refused every connect with `found same hostnqn ... but different hostid`.

**Cause.** The node plugin restarts its agent while a mount waits. Each agent draws a host ID, and adopted the kernel's only at its start, before its predecessor's connect had finished.

**Fix.** The agent adopts the ID of its subsystem's controllers on every pass.

**Cost.** None.

**Test.** `host_id_of_a_connect_that_outlived_the_previous_agent_is_adopted`.
