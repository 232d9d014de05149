# After a rebuild of the control store, a machine without volumes mounted none for an hour

**Found by** a model that tested the clients and connectors: `clients4-idle-machine-mounts-nothing-after-rebuild`.

**Cause.** The nodes bring back only the hosts that have volumes. The driver attaches nothing to a host without a secret, and the node plugin registered hourly.

**Fix.** A plugin without devices asks every minute whether the cluster has its secret, and registers if not. Registering every minute would log an event each time.

**Cost.** One request a minute from each such machine.

**Test.** The rig's `outdated_backup`.
