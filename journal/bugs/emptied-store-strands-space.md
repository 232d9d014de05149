# Unused extents with holes never returned their space

**Found** by a model that tested the storage part: `storage/emptied-store-strands-space`.

**Cause.** An extent with a hole never counts as free, so only block punching returns it. A store without replicas reported no surplus blocks, and any other store punched only above a threshold.

**Fix.** An empty store reports its surplus. An extent whose free blocks and holes cover it is punched whatever the thresholds say.

**Cost.** None.

**Test.** `extents_with_holes_return_to_the_file_system_once_they_are_unused`.
