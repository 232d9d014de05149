# `ok-to-stop` passed for the machines of all running controllers

**Found by** a model that tested the patching part: `patching/ok-to-stop-last-controller`,
`patching/ok-to-stop-standby-controller`.

**Symptom.** With etcd it passed for the only controller's unretired node, and for the leader's and the standby's
machines together. Writes stalled until one returned.

**Cause.** The leader knew no standby, and assumed that one runs whenever the store is etcd.

**Fix.** A standby registers its machine in the key `standbys` and writes lease heartbeats, which add no revision. The
leader counts those whose heartbeat changed within `leader_timeout`.

**Rejected.** The client's endpoints name the machines, but do not show which controllers run, and the Kubernetes
operator has none.

**Cost.** Two lease writes for each standby every 500 ms. A new leader counts as the only controller for 1 to 2 s, and
so does one whose standbys run an older release. A dead standby counts for up to 4 s.

**Tests.** `leader_is_the_only_controller_exactly_while_no_standby_is_alive`.
