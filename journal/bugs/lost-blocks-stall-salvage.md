# Lost blocks kept a recovered volume from serving for hours

**Found by** a model that tested the core part: `core3-lost-blocks-stall-salvage-for-hours`. With 16 blocks whose last copy was corrupt, `recover volume` took 82 s. Beside a delta, the volume was reported as ready meanwhile.

**Cause.** A block is copied as corrupt on its source's reply, once every other member has said that it lacks the write. The source is asked first, so the round failed, and the next one skipped that block after a backoff. Each block cost a pass over all of them. And the volume's health ignored that hosts wait until a salvage has ended.

**Fix.** The source is asked again in the same round, as soon as the others have answered. The script still failed after that: a member with any gap refused all scans outside it, so two members that had copied different lost blocks waited for each other for good. A member now serves the blocks before its next gap. A volume is unavailable throughout its salvage. The test of that found a third wait: beside a delta, a salvage never ended if its full members were too slow to keep up. The target now awaits them.

**Cost.** Each lost block still takes a few round trips.

**Tests.** `two_members_copy_hundreds_of_lost_blocks_in_one_pass`, `two_members_that_have_copied_different_lost_blocks_do_not_wait_for_each_other` and `volume_is_not_ready_while_its_salvage_waits_for_a_full_replica_beside_a_delta` failed before the fix.
