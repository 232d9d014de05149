# A forced detach skipped its fence after `delete host`

**Found by** a model that tested the production part: `production/forced-detach-skips-fence-after-host-deletion`.

**Symptom.** A write to a shared volume was acknowledged 1.3 s after `detach --force` had exited with 0.

**Cause.** `detach_volume` returned early for an NQN without a record.

**Fix.** An unknown host counts as one that is not attached, so a shared volume takes an epoch.

**Cost.** A forced detach with a mistyped NQN pauses the volume as a switchover does.

**Test.** `forced_detach_fences_a_shared_volume_after_the_host_was_deleted`.
