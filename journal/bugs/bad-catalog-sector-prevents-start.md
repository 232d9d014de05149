# One bad sector in the catalog kept a node from starting

**Found** by a model that tested the storage part: `storage/bad-catalog-sector-prevents-start`.

**Cause.** A read error was tolerated only where the other copy had a frame. After the last frame it has none.

**Fix.** The readable copy decides where a sweep ends, if it has every earlier frame of that sweep and no later one. A frame that only the unreadable copy may have belongs to a checkpoint that never finished. The block is erased once the log has been replayed, because such a frame could otherwise follow the next run's frames.

**Wrong guess.** The suggested rule, any error beside a missing frame, would overwrite the only intact copy after a transient error.

**Cost.** None.

**Tests.** `bad_sector_anywhere_in_one_copy_of_the_catalog_prevents_no_start`, and the two after it. `older_sweep_never_replaces_a_catalog_copy_that_becomes_unreadable` had relied on this bug: its failed write had still changed the second copy, so it now restores that copy.
