# A runner discarded its commands' results after its window

**Found by** a model that tested the operator part: `operator2-runner-discards-failure-after-window`.

**How it showed.** The window ended during a controller outage. The command then failed, and its node became `done`.

**Cause.** The runner gave up at the first error after its window, and joined its commands without recording their results.

**Fix.** It gives up only when no result is outstanding, or after 15 minutes of outage. On every exit but a signal it reports
the remaining results, and prints those that the controller did not take.

**Tests.** `failure_during_a_controller_outage_is_recorded_after_the_window`.
