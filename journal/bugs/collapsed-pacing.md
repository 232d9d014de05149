# Reads time out after the congestion has ended

**Found by** the runs of [a host behind a dropping queue](../dropping-queues.md). Three reads of 256 KiB failed after 30 s, although they began 12 s after the limit had been removed.

**Cause.** The machines used BBR. `ss -ti` showed the nodes' connections to those hosts with a pacing rate of 12 to 89 kbit/s and a gain of 1, up to 18 s after the limit. One had a delivery rate of 8 Mbit/s at that time.
That matches BBR's model of a policer, which keeps the rate of a lossy period for 48 round trips. At that rate a round trip with one segment of 9 KB takes seconds.

**Rule.** A connection that sends checks its pacing rate twice a second. If that is under one segment in each round trip and in 50 ms, it switches to Reno, which every process may select.
CUBIC and DCTCP derive their rate from a window of at least one segment, so they never meet the condition.

**Rejected.** Reno for every connection would override the operator's choice, and all benchmarks ran with BBR. Reno alone also left the pause during the congestion at 21 s.

**Limits.** The check runs only when the process sends on that connection. A unit test covers the condition, and no test in CI makes BBR collapse.
Without the rule, five of nine runs had one to three I/O errors, or a pause of over 20 s that ended long after the limit.
With it, none of eleven did. Those all had the host's rate limit too, as four of the nine had.
