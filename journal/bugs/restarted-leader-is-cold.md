# A restarted leader won against its standbys, and waited for witnesses

**Found by** a model that tested the operator part: `operator2-leader-restart-beside-standbys-is-cold-start`.

**How it showed.** A node died while the leader restarted and a retired node was off. Its volume did not fail over.

**Cause.** A new process took over at once from a leader of its own name. It had followed no leader, so its term was a cold
start, although two standbys had followed the store throughout.

**Fix.** A process that has followed no leader waits 1.5 `leader_timeout` before it takes over, if another controller has
ever registered.

**Cost.** A cold start on etcd takes 3 s longer, and a leader that crashes and restarts at once costs the whole
`leader_timeout`.

**Tests.** `standby_takes_over_before_a_restarted_leader`.
