# A stream of new volumes keeps a rollout's next wave from starting

**Found by** a model that tested the fixes: `recheck18-creations-starve-next-wave`.

**Symptom.** With four nodes, waves of two and about seven new two-replica volumes a second, the second wave waited until the creations stopped.

**Cause.** Placement ignores the next wave, whose nodes are the emptiest, and the wave waits for a copy of each volume that lies wholly inside it.

**Open.** There was no time for an attempt. Placement could keep one replica of a new volume outside that wave.
`new_volumes_avoid_a_wave_that_waits_for_copies` is expected to fail.
