# Lowering to one replica deleted the only intact copies of a block

**Found by** a model that tested the production part: `production/lowering-to-one-replica-keeps-corrupt-copy`. The block then failed with a media error.

**Cause.** Nothing read the replica that became the last one.

**Fix.** The change stays pending until a comparison that started after the request finds no corrupt block, apart from those that are corrupt on every full replica. A new leader compares again. A mismatch does not block it, because lowering is the remedy for one.

**Cost.** The command reads every replica once, or twice after a repair. A corrupt block beside an absent replica makes it wait.

**Tests.** `lowering_to_one_replica_first_repairs_the_replica_that_remains` and `block_that_is_corrupt_everywhere_does_not_prevent_lowering_to_one_replica` in the simulator.

**What the fix broke.** A volume without `min_copies` never served, and so was never compared (`recheck1-lowering-to-one-replica-deadlocks`). It now gets the lower `min_copies` first. The test is `lowering_to_one_replica_resumes_a_volume_that_lacks_min_copies`.

**A regression.** A model that tested the core part showed that the lower `min_copies` made an absent delta obsolete before the comparison, and it held the only intact copy of a block (`core2-lowering-deletes-absent-delta`). A delta that was used now stays while the comparison is pending, or while it is absent and every in-sync replica has lost blocks. Without the condition of absence, one block that was corrupt everywhere kept every delta for good (`recheck7-lost-block-keeps-every-delta`). The tests are `lowering_to_one_replica_keeps_an_absent_delta_until_the_comparison` and `delta_outlasts_lost_blocks_only_while_it_is_absent`.

**Read errors.** A model that read the code noticed that a block which one replica only failed to read counted as corrupt everywhere. Lowering now waits until it is readable or rewritten. The test is `block_is_not_unrepairable_while_a_replica_fails_to_read_it`.
