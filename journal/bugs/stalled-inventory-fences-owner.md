# A stalled inventory let a second machine fence a live owner

**Found by** a model that tested the hosts part: `hosts/stalled-inventory-fences-live-owner`.

**Symptom.** An owner "answered on no path" although no node had asked it.

**Cause.** A node that cannot save its records starts no probe, and the controller took its silence for the owner's.

**Fix.** The heartbeats of such a node list its connected hosts, and a connected owner counts as answering. Otherwise the probe lasts 2 s, and needs a result from some other node. Waiting for every stalled node was rejected: one hung disk would keep every host with a path to it from returning after a reboot.

**Cost.** Beside a stalled node, the successor of a frozen owner waits for that owner's Keep Alive timeout, and any other for 2 s. A stalled node of 0.3.0 blocks takeovers until it recovers or stops.

**Tests.** `incumbent_that_is_connected_to_a_stalled_node_is_not_fenced`, `incumbent_is_not_fenced_before_some_node_has_probed_it` and `connected_hosts_are_known_while_a_snapshot_waits`.
