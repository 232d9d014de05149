# A replica with lost blocks counted as a whole copy

**Found by** a model that tested the core part: `core/corrupt-log-data-never-repaired`, `core/writeback-drops-corrupt-leaf`.

**How it showed.** Both scripts end with `replace node` for the only node that has the blocks. Their fixes repair the blocks,
but not while that node is offline.

**Cause.** A replica did not report the blocks that it knows to be lost.

**Fix.** `ReplicaStatus::has_lost_blocks` is a `CopyDefect`. **Cost:** if a block is lost on every other replica too, giving
up a disk needs `--accept-data-loss` until the block is rewritten.

**Again.** Another model showed the same for a block that a read or `verify` had found: `core2-replace-node-ignores-known-corrupt-block`.
Those were only in the queue of repairs. They now join the store's lost blocks, which its next checkpoint saves. A block that is only
unreadable counts while its repair is queued. `replica_reports_a_corrupt_or_unreadable_block_until_it_is_repaired` tests both.

**Tests.** `proven_copies::replica_that_waits_for_the_repair_of_lost_blocks_is_no_copy`, and the reports in
`corrupt_blocks::blocks_of_a_corrupt_leaf_that_writeback_replaces_are_repaired_without_a_read_also_after_a_restart`.

**The same rule in a move.** A model that read the code of the core part noticed that a surplus replica was removed while every other had lost blocks. It now stays until they are repaired (`surplus_replica_stays_while_every_other_has_lost_blocks`).
