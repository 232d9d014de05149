# A dry run missed the blocker `ephemeral-disk`

**Found by** a model that tested the patching part: `patching/dry-run-misses-ephemeral-blocker`.

**How it showed.** `drain --retire --dry-run` passed for two ephemeral nodes of one volume, and the drain was then blocked. A
rollout would start such a wave.

**Cause.** The forecast counted only missing deltas.

**Fix.** It asks `is_ephemeral_disk_needed`, as the drain does, for the whole wave. A rollout refuses that wave.

**Tests.** `blockers::dry_run_names_an_ephemeral_disk_exactly_if_the_drain_does`.

**Second find.** A model that tested the fix showed that any new full copy skipped the check
(`recheck4/dry-run-misses-ephemeral-blocker-after-copy`). The forecast now counts those copies. The same test has the case.
