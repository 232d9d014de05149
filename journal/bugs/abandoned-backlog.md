# A host that times out waits for the backlog that it has abandoned

**Found by** the [independent check](../independent-check.md#mistakes-of-the-check): beside a host with a timeout of 1 s, a drain under overload paused for 5 to 13 s.

**Cause.** A new association gets no I/O queue until the old one's writes are answered. Only those behind a rate limit were cancelled, so
all of the host's volumes on that node waited for up to 9.5 s. The retries then waited behind the abandoned reads, and timed out again.

**Fix.** The end of an association also cancels its reads, and the writes that wait for credit. Dropping those that had credit too
hid a missing round trip from `a_held_write_does_not_land_after_its_retry_was_overwritten`, and gained nothing.

**Result.** With all disks limited to 40 MB/s, that procedure's longest request took 8.6 s before and 5.03 s after, in one run each of debug builds
on busy cores. That is still over its limit of 5 s, and both runs [degraded a saturated node](catch-up-on-slow-disk.md).

**Tests.** `abandoned_requests_that_wait_for_credit_are_answered_at_once` and `abandoned_reads_do_not_delay_their_retries`. The check's
`drain-under-overload` now overloads from all three hosts.
