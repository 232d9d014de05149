# The wait for an unproven replica promised too much of an `uncordon`

**Found by** a model that tested the operator's tools (`operator4-unproven-wait-advises-useless-uncordon`).

**Symptom.** The message said that an `uncordon` resumes the volume without loss. That node had left in the same wave, so its replica was unproven too.

**Cause.** The message lists every stale member that could return. Only the target's comparison of the logs shows which of them is proven, and a retired member takes no part in it.

**Fix.** The message and the manual say that such a replica may be unproven too. It stays listed, because it ends the wait if it left later.

**Open.** The advice itself stays, so the script still fails. A retired replica is proven if its position is in the target's lineage, and no report to the leader has either. Its fenced epoch does not tell:
the same epoch is proven until the target restarts. So a fix needs a new field in a report. Omitting every retired member instead would send the operator to `--accept-data-loss` where an `uncordon` loses nothing.

**Tests.** `restore_from_a_forked_replica_waits_until_a_retired_replica_is_compared_with_it` in the simulator. `wait_for_an_unproven_replica_advises_no_uncordon_of_one_from_the_same_wave` is expected to fail.
It reaches that state through a second delta, because a first one of this release records the wave's epoch.
