# After a rebuild of the control store, a machine without volumes mounted none for an hour

**Found by** a model that tested the clients and connectors: `clients4-idle-machine-mounts-nothing-after-rebuild`.

**Cause.** The store had lost the machine's secret, and the node plugin registered it only hourly.

**Fix.** A plugin without devices registers every minute, and a repeated secret logs no event.

**Wrong guess.** The first fix registered only once the cluster answered that it had no secret, and its test deleted the host. The nodes bring the host back with a
secret that is marked as lost, so the script still failed (`recheck15-idle-machine-fix-misses-lost-secret`, found by a model that tested the fix).

**Cost.** One command a minute from each such machine.

**Test.** The rig's `outdated_backup`, and `repeated_secret_logs_no_event`.
