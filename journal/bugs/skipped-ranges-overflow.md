# After 32 elections a late node no longer revealed a rollback

**Found by** reading, in [the design of restores](../store-rollback.md). It had no script, and was reproduced in the model.

**How it showed.** A node that knew a lost history, and stayed away for 32 elections, joined without a recovery.

**Cause.** Each election adds a skipped range, and the oldest of 32 was dropped.

**Fix.** Ranges are dropped only once every node has reported to one leader. At 512 the oldest two merge, so an overflow can cause a
needless recovery, and hides no rollback.

**Cost.** While a node is away, the cluster's record grows by about 22 bytes with each election.

**Test.** `late_node_reveals_a_rollback_after_any_number_of_elections` in the reconciler's scenarios.
