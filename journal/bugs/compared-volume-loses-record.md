# A volume that awaited a comparison lost its growth or its detach after a rollback

**Found by** a model that rechecked [the guards of a cold start](command-in-cold-start-reverts-volume.md): `recheck20-compared-volume-loses-growth`.

**Symptom.** The store and one member's node were rolled back in place, and the member with the newer record started last. The volume shrank below acknowledged writes, or a detached host wrote again.

**Cause.** A volume whose restarted replicas wait for an absent member's log does not wait for witnesses. That protects its writes, but not its record: a new epoch or a command gives the old record
a later revision, and the newer one is then discarded as diverged.

**Fix, for the size.** If a required member reports a diverged record with a larger size, the volume takes that size. No size ever shrinks, so that is right in both histories. The first attempt failed, because another member's copy of the old record then replaced it. No adopted record now lowers the size.

**Open: attachments and settings.** Nothing says which history's are newer.

**Tried.** Freezing the record also during a comparison passed the test of the growth. But the reports are those of an ordinary power loss beside a dead member, so each such volume was frozen too, and
`volume_resumes_after_a_power_loss_once_…` and `wait_after_a_power_loss_ends_…` failed. Their model compares no logs, so they may be too optimistic. But the automatic replacement of an erased ephemeral disk needs a running target, and
there was no time to check those paths on the real programs. So this fix was not kept, and may yet work.

**Tests.** `volume_that_awaits_a_comparison_beside_a_rolled_back_member_keeps_its_growth` failed before. `…_keeps_its_detach` is expected to fail.
