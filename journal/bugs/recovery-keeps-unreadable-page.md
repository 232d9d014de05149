# `recover volume` does not give up a single replica's unreadable page

**Found by** a model that tested the system, as a lead without a script. The simulator reproduces it.

**Symptom.** A write needs a map page that stays unreadable, so the only replica fails. `recover volume` is accepted, and the volume keeps waiting. Nothing is lost: once the page is readable, a restart gives back every block.

**Cause.** A salvage lets a store discard an unreadable log, and nothing else. The replica's changes stay [deferred](unreadable-page-fails-store.md).

**With several replicas** (`recheck11-salvage-beside-unreadable-page-never-ends`, by a model that rechecked the salvage), the target copied other members' blocks into that page, and so failed at each start. That also blocked a salvage from another node. It now waits and copies nothing, so that one succeeds. The message does not say so. The test is `salvage_on_a_node_with_an_unreadable_leaf_changes_no_block_so_that_another_node_can_take_over`.

After that salvage, the replica with the page copies its blocks as corrupt. Writeback did not count such copies as a repair, so the replica failed about 20 s later, and the volume waited if no other node could take a copy (`recheck13-salvaged-volume-fails-on-unreadable-page`). Writeback now replaces an unreadable leaf if its changes cover every block, and each would replace the leaf's highest stamp. The result is then the same as with a readable leaf, so the rule needs no consent. 2,000 seeds of the crash model with read errors passed, and applied it 1,237 times. The tests are `unreadable_leaf_is_replaced_once_*` and `corrupt_copies_do_not_replace_an_unreadable_leaf_that_may_have_an_intact_block`.

The replica still fails if the leaf has its last write, whose stamp equals that of the corrupt copies, or if the page is a group page. Both repeat on the real programs. Accepting an equal stamp would also give up an intact write whose other copy is corrupt, without any salvage, and the store cannot tell the two apart. `replica_whose_last_write_is_in_its_unreadable_leaf_stays_usable_after_a_salvage` is expected to fail.

So does the last leaf of a volume whose size is no multiple of 1 MiB (`recheck16-partial-last-leaf-fails-salvaged-volume`, by a model that rechecked this fix), because its blocks beyond the end get no change. No fix was attempted. The store does not know the volume's size, and corrupt copies beyond the end would fail reads after a `grow`. `replica_whose_unreadable_leaf_exceeds_the_volume_stays_usable_after_a_salvage` is expected to fail.

If every full replica has such a page, the salvage ends from no node (`recheck13-salvage-never-ends-with-two-unreadable-pages`). The attempt was to skip the wait if other members cover all the target's stamps. The salvage's copies then entered the unreadable page, the target's replica failed, and the other member had no source. The target would have to replace its page with copies of lower stamps, and only once a covering member has read every one of those blocks. That was not built, and `salvage_ends_if_each_member_has_another_unreadable_leaf` is expected to fail.

**Open.** No fix was attempted. The engine would have to treat that page as corrupt on the operator's consent, and resume a failed replica.

**Tests.** `recovery_of_a_single_replica_keeps_the_blocks_of_a_leaf_that_is_readable_later`. `recovery_of_a_single_replica_gives_up_a_leaf_that_stays_unreadable` is expected to fail.
