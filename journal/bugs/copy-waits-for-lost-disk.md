# A rebuild that met a corrupt block waited for a deleted disk

**Found by** a model that tested the core part: `core2-deleted-disk-blocks-rebuild`. The rebuild never ended, and a read of the block hung.

**Cause.** A block is given up only once every member lacks it. A member whose disk is declared lost never answers, and leaves the record only after the rebuild.

**Fix.** Such a member lacks every block.

**Test.** `rebuild_and_read_of_a_corrupt_block_do_not_wait_for_a_disk_that_is_declared_lost`.
