# Each switchover restarts the wait for a rate limit

**Found by** a model that tested the previous release, without a script. A request waited 40 s, although a limit yields after 5 s.

**Cause.** The old target returns the requests behind the limit as `Inaccessible`. The host submits them again, and the new target counts from their new arrival.

**Still open,** for lack of time. The fix to try: the handoff carries the age of the oldest delayed request, and the new target's limit yields that much earlier. Running those requests before the handoff instead would lengthen the pause.

**Test.** `rate_limit_yields_although_the_target_moves_every_4_s` in the replicator tests is expected to fail: 113 of 128 writes still wait after 12 s.
