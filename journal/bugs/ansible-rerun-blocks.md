# The Ansible example could not be run again

**Found by** a model that tested the kubernetes part: `kubernetes/ansible-rerun-blocks`.

**Symptom.** After a failure, the second run drained the first wave while the failed one was still retired, and blocked.

**Cause.** The play always began with the first wave.

**Fix.** It begins with the nodes that have its label. Skipping the nodes before them was rejected, because nothing proves that they were patched.

**Cost.** Finished waves are rebooted again, unless `--limit` excludes them.

**Test.** `ansible_example_continues_with_the_wave_that_is_still_retired`.
