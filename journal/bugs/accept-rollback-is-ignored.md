# `recover store --accept-rollback` did nothing after an earlier recovery

**Found by** a model that tested the operator's tools (`operator4-accept-rollback-is-ignored`).

**Symptom.** Under a leader that had finished a recovery, the command exited with 0 and started none.

**Cause.** It counted as a repetition whenever this leader had started a recovery.

**Fix.** It is a repetition only while the store shows an unfinished recovery. So a retry that arrives after that recovery has ended starts another, which is harmless.

**Test.** `rollback_is_declared_again_under_the_same_leader_once_its_recovery_has_ended`.
