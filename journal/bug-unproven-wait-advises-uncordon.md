# The wait for an unproven replica promised too much of an `uncordon`

**Found by** a model that tested the operator's tools (`operator4-unproven-wait-advises-useless-uncordon`).

**Symptom.** The message said that an `uncordon` resumes the volume without loss. That node had left in the same wave, so its replica was unproven too.

**Cause.** The message lists every stale member that could return. Only the target's comparison of the logs shows which of them is proven, and a retired member takes no part in it.

**Fix.** The message and the manual say that such a replica may be unproven too. It stays listed, because it ends the wait if it left later.

**Open.** The advice itself stays, so the script still fails. Two attempts to reach that state in the simulator restored the volume instead, so it has no expected failure.

**Test.** `restore_from_a_forked_replica_waits_until_a_retired_replica_is_compared_with_it` in the simulator.
