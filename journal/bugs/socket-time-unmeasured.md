# A stalled target's latency omitted the time in its sockets

**Found by** a model that [measured latency](../request-latency.md) on a node that stalled for 300 ms in every 350. Its targets showed 1.3 ms. Only a volume with replicas elsewhere was named slow, by what those measured.

**Cause.** A request's time began when the shard read it.

**Fix.** A shard already notices its pauses, by a check every 25 ms. The requests that it reads up to the first poll after a pause now count from the missed check, in `top`, the histograms, the health gate and the report. That is an upper bound for a request that arrived late in the pause. Timeouts and rate limits still count from the read.

**Rejected.** Kernel receive timestamps: TCP reports that of the last segment that a read takes, which hides the older requests before it. Counting every request of the first 10 ms, as `top waits` does for its maximum: a fast host's next requests would multiply the mean.

**Limit.** A pause under 75 ms can go unnoticed, and so does one of a shard that has had no request for 10 s.

**Tests.** `latency_includes_the_time_in_the_socket_of_a_stalled_target` on real processes, and `reads_count_from_a_pause_until_the_first_events_after_it_are_handled`.
