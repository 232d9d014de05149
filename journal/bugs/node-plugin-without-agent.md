# The node plugin mounted a volume without its agent

**Found by** a model that tested the clients and connectors: `clients4-node-plugin-mounts-without-agent`.

**Symptom.** After a restart of the plugin within 10 s of its machine's last detach, a later pod had one path, and hung when that node crashed.

**Cause.** The plugin starts its agent for an existing device, or while it waits for one. An idle controller of the earlier process created the device at once, so it did neither.

**Fix.** Each call that needs a device starts the agent first. Idle controllers stay until then, and do no harm.

**Test.** The rig's `idle_plugin`.
