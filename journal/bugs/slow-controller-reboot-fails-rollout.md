# The reboot of the only controller's machine failed a rollout

**Found by** a model that tested the rollout fixes: `recheck4-slow-controller-reboot-fails-rollout`.

**Symptom.** ssh exited with 255, the reboot took over 2 minutes, and the node was `failed` although it had restarted.

**Cause.** The wait for the node's stop took a controller that did not answer for evidence that the node still ran.

**Fix.** An outage or a slow answer extends the wait to 30 s after it, in which the new leader finds the node stopped or restarted.

**Cost.** If the controller stays down, the runner waits up to 15 minutes longer for such a command, also after its window.

**Test.** `exit_code_255_succeeds_after_a_controller_outage_that_outlasts_the_wait_for_the_stop`.
