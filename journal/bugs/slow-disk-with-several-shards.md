# A slow disk got no verdict on a node with several shards

**Found by** a model that tested the production part: `production/slow-disk-undetected-with-several-shards`.

**How it showed.** With 8 shards, hosts' writes were late for 90% of the time and the node was never named.

**Cause.** Each store measured its own late time, and the controller took the mean, so spreading a load divided the share.

**Fix.** The stores of a disk add their late periods to one union, and each reports its length. The lock is taken only for a
request that is late.

**Rejected.** Summing the shards' late times: one stall of 30 ms would count once for each shard.

**Tests.** `slow_disk::late_time_is_that_of_the_disk_whichever_stores_wait`.
