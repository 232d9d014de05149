# A corrupt frame header made the replay drop later, intact entries

**Found by** a model that tested the core part: `core4-log-hole-drops-intact-writes`. A single replica crashed after two acknowledged writes, and the frame header of the first was corrupt. After `recover volume`, all 128 blocks of the second had their previous data.

**Cause.** The replay continues a log behind a hole by a skip to the position before the next entry. It waited for a record that commits that entry, and dropped the entries if the log ended first.

**Fix.** The skip claims only that its own position is committed, so a record that commits that position is enough. The later entries stay in the tail, where a salvage counts them. A write that starts after the lost one was acknowledged carries that commit itself.

**Open.** Writes that were in flight together with the lost one are still dropped if the node crashes before it logs any commit that includes the lost one. A skip would then call a position committed that may not be, and a target would reject or abandon a correct log for it. The store does not know whether its volume has other replicas, and a tail must be numbered consecutively. A fix needs a change of format: a stored list of disconnected entries that only a salvage commits. Nothing was built for it.

The same model read that a hole with a replica's creation drops all its logged writes, which the engine's test confirms. Only that record names the volume, so the replay cannot create the replica. A fix needs the volume in each record, or a replica without a volume until its assignment arrives. Neither was attempted. The case ends with the replica's first checkpoint.

**Cost.** None.

**Tests.** `uncommitted_entry_after_a_corrupt_log_frame_stays_in_the_tail` and `entry_of_a_corrupt_log_frame_counts_as_committed_only_if_a_later_record_says_so`. `entry_that_was_in_flight_beside_that_of_a_corrupt_log_frame_is_kept_for_a_salvage` and `entry_of_a_replica_whose_creation_is_in_a_corrupt_log_frame_is_kept_for_a_salvage` are expected to fail.
