# A salvage served earlier data for the intact blocks of a damaged tail

**Found by** a model that rechecked the salvage: `recheck11-salvage-drops-corrupt-tail-entry`. One block of an acknowledged write of 1 MiB was corrupt on its last replica, which had crashed before it heard of the commit. After `recover volume`, all 256 blocks had the previous write.

**Cause.** A store that opened truncated a tail before its first entry with corrupt data. That suits only the cases in which another member has the entries.

**Fix.** The store keeps those entries with their original checksums, and each start marks the first. The replica describes them apart from its tail and never sends them, because an entry cannot mark a block as corrupt. So an ordinary epoch that can send them again discards them. A salvage counts them, and its commit leaves only the damaged blocks corrupt.

**A restore discarded them too** (`core4-restore-discards-damaged-tail`, by a model that tested the core part). Its skip left them to a copy, but they preceded the delta's start, so no member had them. Every skip now commits the damaged entries that are proven committed. The store reports their corrupt blocks, so that a catch-up repairs them without a read. A crash before the next checkpoint forgot them, and left a healthy replica with corrupt blocks (`recheck17-crash-forgets-damaged-tail-repairs`, by a model that rechecked this fix). The replay now checks the tail of a replica with lost records before each commit (`corrupt_block_of_a_committed_damaged_tail_is_still_lost_after_a_crash`).

**Cost.** Such a block fails after `recover volume` even if its write was never acknowledged. After a restore, its read waits while an absent member may have it, as for any corrupt block. One tagged field in the log summary. An older target ignores it, and loses the entries as before.

**Tests.** `salvage_keeps_the_intact_blocks_of_a_tail_entry_with_a_corrupt_block`, `damaged_tail_is_replaced_by_the_intact_one_of_another_member`, `restore_keeps_the_intact_blocks_of_a_damaged_tail_that_precedes_its_delta` and `catch_up_repairs_the_corrupt_block_of_a_damaged_tail_without_a_read`.
