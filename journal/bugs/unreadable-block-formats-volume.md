# One unreadable block made the node plugin format an ext4

**Found by** a model that tested the kubernetes part: `kubernetes/unreadable-block-formats-ext4`.

**How it showed.** A flipped bit at 1 MiB of a single-replica volume gave the next pod an empty file system.

**Cause.** blkid exits with 2 both for an empty device and after a read error. The plugin had read only the first MiB itself.

**Fix.** A device is empty only if 5 MiB at each end are readable, blkid finds nothing again with those in the page cache,
and the first 2 KiB are zero. The last holds whatever blkid does, for every file system that the plugin creates.

**Rejected.** Requiring a zero first MiB: an interrupted mkfs.ext4 has written its group descriptors there, and would never
be repeated.

**Tests.** `formatting::device_with_an_unreadable_probed_block_is_not_empty` and `superblock_that_blkid_misses_is_not_empty`.
