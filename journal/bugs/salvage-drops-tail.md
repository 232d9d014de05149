# A salvage discarded a write in a stale replica's tail

**Found by** a model that tested the replication part: `replication/salvage-drops-logged-write`. Beside an unfinished rebuild, the block had the previous write.

**Cause.** Any more advanced full member vetoed the tail, also one whose gap covered the write.

**Fix.** A tail entry that another member's lineage includes is committed, in a salvage and before every other `Skip`. A log that lacks a member's committed position has no veto over it.

**Cost.** None.

**Tests.** `salvage_keeps_a_write_in_the_tail_of_a_stale_member_beside_an_unfinished_rebuild` in the simulator.

**The script** now stops in its setup: `evacuate --cancel` exits with 1 while two nodes are dead, because too few nodes can save it, although the change stands. A copy that accepts that exit code reads the previous write with 0.3.0, and the latest write with this release.
