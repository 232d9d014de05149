# Punched space never returned on btrfs

**Found** by a model that tested the storage part: `storage/btrfs-punch-leaks-space`.

**Cause.** btrfs frees the space of one `fallocate` call only once all of it is a hole. The store allocated 32 MiB in a call, punched parts of that, and then allocated them a second time.

**Fix.** On btrfs each call allocates one MiB, and only whole MiBs are punched. In the script, 473 of 640 discarded MiB return, and the store reuses the rest.

**Open.** On btrfs, the free blocks of partly used MiBs serve only their own shard. No hole can return them, and the store cannot move blocks. `free_blocks_of_partly_used_extents_serve_another_store_on_btrfs` is expected to fail. Containers that an earlier release allocated keep their large extents until the disk is replaced. Never punching those would strand whole deleted volumes instead.

**Test.** `privileged_btrfs_regains_the_space_of_a_volume_that_was_written_beside_another`.

That test first alternated the volumes after each MiB, and failed now and then. The first guess, a baseline from before the end of writeback, was wrong.
In 14 runs under load, 86 to 126 of 192 MiB returned, against a limit of 96. The allocator's counters showed about 100 MiB in partly used extents,
which is the open case above. With runs of 4 MiB, 186 MiB returned in each of 14 runs, and 28 in each of 14 without the fix.
