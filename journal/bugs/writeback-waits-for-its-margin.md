# Large overwrites on a full disk stopped a store for good

**Found by** a model that tested the fixes: `recheck7-verify-stalls-writes-on-full-disk`. The rewrite of 0.2.0's blocks showed it, but hosts' writes can too.

**Cause.** Admission leaves 64 blocks for the two batches of writeback. Writeback asked for the same margin again after it had opened them. If overwrites had used up the headroom, it waited for blocks that only its own checkpoint could free.

**Fix.** The unused blocks of open batches count towards the margin. The rewrite also keeps to the [limit of repairs](repairs-fill-memory.md).

**Test.** `large_overwrites_that_use_up_the_headroom_of_a_full_disk_leave_room_for_writeback`.
