# A crash on a full XFS stalled the store for good

**Found** by a model that tested the storage part: `storage/full-xfs-crash-deadlock`.

**Cause.** The replayed log needed extents that were allocated after the last checkpoint. The catalog lacked them, and a full XFS refuses to allocate a range that already has its space.

**Fix.** A start punches the absent extents of a file that is larger than the catalog says, and at once allocates as much as it has returned. Leaving that to the normal growth would let another store take the space.

**Rejected.** FIEMAP shows the allocated ranges, but tmpfs lacks it.

**Cost.** A start makes one call for each absent range.

**Test.** `space_that_was_allocated_after_the_last_checkpoint_serves_the_log_after_a_crash_on_a_full_xfs`, on a simulated disk that now has this behaviour.
