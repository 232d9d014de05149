# A second recovery forgot that the restore was proven

**Found by** a model that tested the restore part (`restore/assume-current-after-second-recovery`).

**How it showed.** `recover store --assume-current` was refused, and succeeded after a leader had started with a doubtful watermark.

**Cause.** Each recovery started unproven, and the nodes that had proven the first had been given snapshots since.

**Fix.** A recovery inherits the proof of one that has not ended. It costs nothing.

**Test.** `proven_restore_stays_proven_in_a_second_recovery` in the reconciler's scenarios.
