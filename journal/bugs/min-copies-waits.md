# `min_copies` could not change while a replica was away

**Found by** a model that tested the public part: `public/min-copies-cannot-be-lowered`.

**How it showed.** With `min_copies` 3 and one node dead, lowering it to 2 timed out and writes kept stalling.

**Cause.** Every change of redundancy waited for `replica_count` replicas in sync, and for a target that serves. A new target
does not serve without `min_copies`.

**Fix.** With the same count, it waits for the new `min_copies` only, and a converging target is enough.

**Tests.** `placement::min_copies_changes_while_a_replica_is_away`.
