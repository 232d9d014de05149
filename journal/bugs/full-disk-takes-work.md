# A restore or a delta went to a disk that was known to be full

**Found by** a model that tested the core part: `core/restore-chooses-full-disk`.

**How it showed.** The restore chose the replica that had been dropped for its full disk, and the volume stalled until
`rebuild_after`. A model that tested an earlier build saw a retirement put a delta on a full disk.

**Cause.** Neither the ranking of bases nor the placement of a delta refused a disk without free space.

**Fix.** `Node::is_disk_full` excludes a disk from deltas. A restore prefers any other base, and then a new replica that
copies from the full disk. A base under a verdict ranks after healthy ones.

**Not covered.** A base that fills up after it was chosen is replaced only at `rebuild_after`.

**Tests.** `placement::restore_avoids_a_base_whose_disk_is_full_while_another_node_has_space` and `full_disk_takes_no_delta`.
