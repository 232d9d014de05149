# An expansion could end before the device had grown

**Found by** a model that read the code of the kubernetes part. No script showed it.

**Symptom.** A file system could be grown to the old size, and the claim would show the new one.

**Cause.** The node plugin waited for the largest path, and Linux resizes the multipath device separately.

**Fix.** It waits for the device's own size, and rescans while it waits.

**Test.** `device_that_is_smaller_than_its_path_has_not_grown`.
