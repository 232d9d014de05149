# `--max-pause` did not see an outage of 12 s

**Found by** a model that tested the patching part: `patching/gate-misses-long-outage`.

**Symptom.** A write took 12 s, and the next wave started. The report showed 2 s if the target kept running.

**Cause.** A stalled target returns its requests after 2 s, and hosts queue them, so no node measures a longer wait.

**Fix.** `state/outages.rs` times how long a volume under load is unavailable. The gate counts that as a pause, and the
leader records it as a long wait, which the report reads. It counts only if the target reported the stall or was
replaced, because a leader that is cut off sees every volume as unavailable.

**Not covered.** A volume without load at the outage's start, and an outage across a change of leader, which holds the
wave only while it lasts.

**Tests.** `outage_of_a_volume_under_load_counts_as_a_pause`.
