# A node's reboot used up its check's timeout

**Found by** a model that tested the rollout fixes: `recheck4-reboot-uses-up-check-timeout`.

**Symptom.** An upgrade restarted the daemon, the check started before the reboot, and it failed seconds after the boot.

**Cause.** The check's deadline ran on through the restart.

**Fix.** The runner remembers the node's `run_id` with each check. Before it reports a failure, it starts the check again if that has changed.

**Cost.** A check that keeps failing takes one more timeout for each restart. The limit of 3 lets a node in a crash loop still fail.

**Test.** `check_starts_again_if_its_node_has_restarted_during_its_timeout`.
