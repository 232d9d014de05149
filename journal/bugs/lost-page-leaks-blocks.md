# A lost page or container leaked the blocks that it mapped

**Found** by a model that tested the engine on the simulated disk: deleting a replica after the loss of one container left most of the others allocated. Another saw a corrupt leaf leak its region.

**Cause.** Only a page knows the addresses of its blocks.

**Fix.** Such a loss sets a flag in the catalog, and starts a mark and sweep in the background (`leak_collector.rs`). An unreadable or corrupt page of a live replica ends the attempt, so a read error frees nothing.

**Rejected.** Walking a snapshot would keep every freed block out of use for hours. Resetting only an empty store helps no store in use.

**Cost.** After such a loss, one paced read of the store's group pages and fragmented leaves, and about 60 MiB of memory for each TiB meanwhile. What earlier releases have leaked returns only with the next loss.

**Tests.** The `space_*` tests of `lost_blocks.rs`, and `leak_collection_amid_changes_and_crashes_frees_no_block_in_use`.
