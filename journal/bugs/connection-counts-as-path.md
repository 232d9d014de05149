# A drain removed a host's last path, or paused it until its scan ended

**Found by** a model that tested the clients part: `clients-drain-beside-rate-limited-volumes-deletes-device`, `clients-drain-beside-rate-limited-volumes-pauses-20s` and `clients-briefly-cut-off-host-loses-moved-device`. A lead said the same of the library's scan of 16,384 namespaces, and it was known that a cut-off host lost its device when all replicas of a replicated volume moved.

**Cause.** The controller took a host's connection to a node for a path to each volume there. A host that is cut off, or whose scan waits for rate-limited volumes, has the connection and not the namespace.

**Fix.** A node reports the volumes that a connected host has not identified. Such a host has no path, for moves, failovers and the removal of a replica. The leader also remembers the members to which each host has had a path, and keeps the last of them for 10 minutes, as it did for a single replica.

**Cost.** A drain waits for the scan, with the blocker `host-has-no-path`, also for a host that hangs while it keeps its connections alive. An evacuation of all replicas waits up to 10 minutes after a host has left. Nodes of 0.3.0 report no such volumes.

**Tests.** `status_lists_a_volume_until_the_host_has_identified_it`, and the scenarios with `identified` or `cut_off_host` in `crates/reconciler/tests/scenarios/host_paths.rs`.
