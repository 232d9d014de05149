# One drained machine kept `helm rollback` from restarting any storage pod

**Found by** a model that tested the clients and connectors: `clients4-rollback-waits-for-drained-node`.

**Cause.** The operator continues an unfinished rollout before it starts the next. That one waited for its last node without a timeout, and its `done` nodes kept the revision that was rolled back.

**Fix.** The operator aborts its rollout of an earlier revision once that waits only for unavailable nodes. The next rollout has every pod that is still outdated.

**Test.** The rig's `drained_rollback`.
