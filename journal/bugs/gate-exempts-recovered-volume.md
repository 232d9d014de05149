# The health gate exempted a volume for the whole rollout

**Found by** a model that tested the patching part: `patching/gate-exempts-recovered-volume`.

**Symptom.** A volume that was catching up at the start later became unavailable, and the next wave started.

**Cause.** The baseline stored neither how bad a volume was nor that it had recovered. Its pausing volumes were
permanent too.

**Fix.** The baseline stores the unavailable volumes separately, and every pass removes what has recovered.

**Cost.** A volume that recovers after `rollout accept` and fails again holds the rollout again.

**Tests.** `volume_that_was_catching_up_at_the_start_holds_the_rollout_when_it_gets_worse`,
`volume_that_paused_at_the_start_holds_the_rollout_when_it_pauses_again`.
