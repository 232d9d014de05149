# The target stopped in every epoch after two disks were rolled back

**Found by** a model that tested the known part: `known/k18-target-stops-in-every-epoch`. There were 20 failovers in 40 s, and no read.

**Cause.** The uncommitted first entry of an epoch made an old disk the most advanced. The target stopped on meeting the intact member, and corrected only members that it was streaming to.

**Fix.** A log that lacks a position which another answer has committed is not chosen. A target that abandons its log also corrects the members that have only described theirs.

**Cost.** None.

**Tests.** `log_that_lacks_a_committed_entry_is_not_chosen_for_its_later_epoch` in `crates/replication`.
