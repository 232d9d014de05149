# A refused `recover volume` changed the volume's members

**Found by** a model that tested the leads part (`leads/refused-recover-adopts-orphans`).

**How it showed.** The command failed for a node without a replica, and an orphan had become a member.

**Cause.** It adopted the orphans before its checks.

**Fix.** It checks a copy of the record with the orphans, and adopts them afterwards.

**Test.** `refused_recovery_of_a_volume_adopts_no_orphan` in the reconciler's scenarios.
