# `rollout status` aborted on a very large `window_ms`

**Found by** a model that tested the patching part: `patching/status-aborts-on-large-window`.

**Symptom.** It ended with SIGABRT for as long as the claim lasted.

**Cause.** The API did not bound the window, and the time formatter fails after the year 9999.

**Fix.** The API refuses over 365 days, and the command line clamps the times that it prints.

**Tests.** `window_of_over_365_days_is_refused`.
