# A copy from a 0.2.0 source lacked a block after a rollback

**Found** by a model that read the code (K5), and reproduced on three replicators.

**Cause.** A source omits a block that a later write has overwritten, and names its position so that the receiver notices if that write is abandoned. Release 0.2.0 names none. After a rollback of both other disks, the receiver counted as in sync without the block.

**Fix.** The first such copy records that the replica must be [compared](fork-after-32-epochs.md) from the next epoch on. A promotion cancels that, because the replica then has every entry that its source had. After a copy from a source that is not required, it is compared in any case.

**Cost.** In an upgrade from 0.2.0, a new epoch during a catch-up costs one comparison of two replicas.

**Test.** `member_is_diverged_if_a_source_of_release_0_2_0_omitted_a_block_for_an_abandoned_write`.
