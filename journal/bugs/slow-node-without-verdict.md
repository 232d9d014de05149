# A slow disk without an in-sync replica never got a verdict

**Found by** a model that tested the core part: `core/slow-empty-node-never-judged`.

**How it showed.** An empty slow node took a rebuild, never finished it, and stayed the first choice for the next.

**Cause.** Latency on a node that no volume waits for counted as harmless without a bound.

**Fix.** It is not harmless while a replica is being built there, or after `rebuild_after`.

**Tests.** `placement::slow_disk_that_keeps_a_replica_from_catching_up_gets_a_verdict`.
