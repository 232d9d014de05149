# Each switchover restarts the wait for a rate limit

**Found by** a model that tested the previous release, without a script. A request waited 40 s, although a limit yields after 5 s.

**Cause.** The old target returns the requests behind the limit as `Inaccessible`. The host submits them again, and the new target counts from their new arrival.

**Fix.** `HandoffFinished` carries the number of the returned requests and the age of the oldest (tag 80). The new target cannot identify their retries, so that many of its next requests count as that old. The age alone would have let a whole new queue exceed the limit. A target that gives up its path and takes it back does the same. A failover still restarts the wait, and so does a switchover with a node of 0.3.0.

**Tests.** `rate_limit_yields_after_5_s_however_often_the_target_moves` and `rate_limit_yields_early_only_for_the_requests_that_a_switchover_has_returned`.
