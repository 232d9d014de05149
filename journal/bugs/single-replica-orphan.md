# A restore left a newer single-replica volume as an orphan

**Found by** reading, and reproduced in the reconciler's model.

**How it showed.** The volume was created after the backup, and its node had lost its inventory. The replica was intact, and no command could adopt it.

**Cause.** Only members saved a volume's record, and this one had no second member.

**Fix.** The holders save it too, except for changes of `min_position` alone. A node that was merely late, new or given up never showed the bug.

**Cost.** About three more saves for each change of such a volume, and its record in each holder's snapshot.

**Test.** `late_volumes.rs` in the reconciler's scenarios. Three tests that need a volume which no running node knows now remove the holders' copies.
