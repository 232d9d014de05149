# Each added disk got a further cache

**Found** by a model that tested the storage part: `storage/added-disks-multiply-cache`.

**Cause.** The memory was divided once, among the disks that were listed at the start.

**Fix.** A shard that gets a disk divides the caches, and the default size of the logs, among all its stores again. The limit on threads follows the list too.

**Cost.** The other caches do not grow again when a disk is removed, until the next one is added or the node restarts.

**Test.** `disks_that_are_added_while_the_node_runs_share_its_cache`.
