# A claim never mounted after an interrupted mkfs.xfs

**Found by** a model that tested the kubernetes part: `kubernetes/interrupted-mkfs-xfs-never-mounts`.

**How it showed.** Every mount failed with `Structure needs cleaning`.

**Cause.** mkfs.xfs first writes a superblock with `sb_inprogress`, which blkid accepts and the kernel refuses.

**Fix.** The plugin syncs a marker into free space before mkfs.xfs, and erases it before the first mount. It formats again
only with both the marker and `sb_inprogress`.

**Rejected.** Any test of the superblock alone, such as a label or no inodes: secondary superblocks look the same, and a
repair may copy one.

**Tests.** `formatting::mkfs_that_is_killed_at_any_write_is_repeated` and
`xfs_that_another_program_has_marked_in_progress_is_not_formatted`.
