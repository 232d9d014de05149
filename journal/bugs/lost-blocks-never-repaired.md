# Blocks that a store found corrupt were never repaired

**Found** by a model that tested the core part: `core-corrupt-log-data-never-repaired` and `core-writeback-drops-corrupt-leaf`. The volume was `healthy` with one copy of them, and a later `replace node` lost it.

**Cause.** Only a read or a scan started a repair. The replay and writeback marked blocks corrupt and told nobody, and the node never logged the store's list of damage.

**Fix.** Each replica has a set of lost blocks, which is part of its checkpointed state. A write or a repair removes them. Replication queues them when it opens the replica and when the store adds some, and goes on where a full queue stopped it.

**Rejected.** Calling such a replica incomplete until the repair ends would stop its volume for good once one block is corrupt everywhere. So `replace node` does not count these blocks against a replica whose only intact source is offline.

**Cost.** One field in the catalog. A block that is corrupt everywhere is tried again, and logged, at each start.

**Tests.** `crates/engine/tests/store/lost_blocks.rs`, and `blocks_of_a_corrupt_leaf_that_writeback_replaces_are_repaired_without_a_read_also_after_a_restart`.
