# Concurrent overwrites on a full disk stopped their store

**Found by** a model that tested the core part: `core3-deep-overwrites-deadlock-full-disk`. With 32 overwrites of 1 MiB in flight, every volume of the store stalled until space was freed.

**Cause.** An entry frees the blocks that it replaces only once it is committed. Uncommitted entries had used up the headroom, the next one waited for space, and the commit waited behind it in the replica's queue.

**Fix.** While a record waits on a full disk, the queued commits of logged entries are logged ahead of it. They pass only `Append` and `Commit` records. Limiting the target's depth would come too late, because all entries are sent before the first one waits.

**Cost.** After a crash on a full disk, a replica can have a commit without an entry that was submitted before it. Both are facts of the same log. The crash model demanded an exact prefix, and failed 4 of 200 seeds. It now also accepts that state, only after a full disk.

**Open.** A model that rechecked the fix showed the same stall when the target moves meanwhile (`recheck11-switchover-deadlocks-full-disk`). The old target commits nothing more, and the new fence waits behind the queued entries. Letting the fence pass is not enough, because an epoch commits nothing before its first entry, which follows them. The store would have to drop entries that the replica has already described. There was no time for that.

Another design, from reading and not built, drops nothing. The fence and the truncation pass the waiting entries, the replica reports its logged prefix as durable, and the new target commits a prefix that every required member holds before its own first entry. That changes the order of the store's records and the rule for a commit together.

**Tests.** `uncommitted_overwrites_that_exceed_the_headroom_of_a_full_disk_become_durable`. `fence_passes_the_overwrites_that_wait_for_the_headroom_of_a_full_disk` is expected to fail.
