# A stored `--wave-time` overrode the measured waves

**Found by** a model that tested the patching part: `patching/wave-time-overrides-measurement`.

**Symptom.** After a wave of 8 s, a window of 5 s started another, because the first run had guessed 4 s.

**Cause.** The estimate returned the stored setting first.

**Fix.** The rollout's own measurements come first, and a changed `--wave-time` discards them.

**Rejected.** With the larger of the two, one stuck wave or a high guess would keep every later window empty.

**Tests.** `measured_wave_replaces_the_wave_time_until_another_is_given`.
