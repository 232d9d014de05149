# A copy whose source has a corrupt block

**Problem.** A rebuild or resync stopped at a block that was corrupt on the last full replica, and copied
nothing after it. The volume never regained its redundancy, and a single-replica volume could not be drained.
Random simulation missed it because its load soon overwrites every block.

| Option | Verdict |
|---|---|
| Skip the block | The new replica would return zeros or older data |
| Copy it as corrupt once all in-sync members have reported it corrupt | Tried. Seed 1647 lost a write: the absent members were removed once the new replicas were in sync |
| Narrow the block's gap to the corrupt write, ask every member, and copy it as corrupt only when none can hold it | **Chosen.** A delta can now supply the block too |

Two new replicas then waited for each other for ever, because a replica with a gap refused the scan as an absent one
would. It now answers that it lacks the write.

That one block, and with it the promotion, still waits while a member that may hold the write is absent, and when the
block's stamp is unreadable. The volume names the absent node. Starting or deleting that node ends the first wait, and
writing the block again ends both.

Seed 2022838 lost a block after a store rollback: the resync ran during the quarantine, when the record did not yet
list the delta that had the intact copy. No block is copied as corrupt until the quarantine ends.
