# One unreadable page without a copy failed its whole store

**Found** by a model that tested read errors ([read-errors.md](../read-errors.md), K21).

**Cause.** Writeback needs a map page, cannot read it, and gets no copy for 10 s. Its replica's changes then could not leave the log, which all replicas share.

**Fix.** They are deferred: the data goes to new blocks, and the checkpoint lists the changes with the replica's state, as it does for a tail. The replica fails, which bounds the list. Logging them again lost on paper: a hole in the log would drop changes that the checkpoint counts as applied, and a replay would meet bypassed blocks twice.

**Found beside it.** 5 of 2,000 seeds of the crash model read an older copy while the page with a newer one was unreadable. The bound of its lost stamps was limited to the committed number, which suits only a page that never returns.

**Cost.** A new kind of catalog entry, which exists only while changes are deferred. Writeback still pauses for the 10 s.

**The log.** One unreadable data block hid its whole frame, so every replica had to be dropped, recovered or deleted before the store resumed. The frame is now replayed with that block as corrupt, and only replicas that lose something hold the store. An unreadable header or descriptor still counts for all. A later entry would clear some of them, but not a replica that the hidden frame creates. The tests are `bad_sector_in_the_data_of_a_frame_affects_only_the_replica_of_that_write` and `single_replica_volume_does_not_wait_for_the_unreadable_write_of_another_volume`.

**A drain** said that a replica was being built, for ever, while the only source could not read a block. It now names the remedy (`drain_names_the_block_that_its_only_source_cannot_read`).

**Open.** Neither wait loses data.

- A store waits as a whole for the one replica that may need its log. Hidden frames may name any free block, and the next checkpoint reuses the log's file, so going on needs a second store beside the first.
- A copy waits for a block that its only source cannot read. It could end with the block marked corrupt, but the leader must then keep the source through every evacuation, rebuild and change of leader, and tell that case from a block that is corrupt everywhere, which must keep nothing. The source's node could still not be emptied. Meanwhile the new replica has every other block, and receives every write. Counting an unreadable block as lost was tried alone. The rebuild ended, but a resync then also completed without an acknowledged write that two disks only failed to read (`unreadable_map_page_is_repaired_while_a_gap_remains` failed), and nothing would keep those disks.

**Tests.** `engine/tests/store/unreadable_pages.rs`. `unreadable_log_fails_only_a_replica_that_has_no_other_copy` and `rebuild_ends_although_its_only_source_cannot_read_a_block` are expected to fail.
