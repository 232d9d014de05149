# A corrupt frame header made the replay drop later, intact entries

**Found by** a model that tested the core part: `core4-log-hole-drops-intact-writes`. A single replica crashed after two acknowledged writes, and the frame header of the first was corrupt. After `recover volume`, all 128 blocks of the second had their previous data.

**Cause.** The replay continues a log behind a hole by a skip to the position before the next entry. It waited for a record that commits that entry, and dropped the entries if the log ended first.

**Fix.** The skip claims only that its own position is committed, so a record that commits that position is enough. The later entries stay in the tail, where a salvage counts them. A write that starts after the lost one was acknowledged carries that commit itself.

**Writes in flight.** Those that were in flight together with the lost one were still dropped if the node crashed before it logged a commit that includes the lost one. A skip would call a position committed that may not be, and a target would reject or abandon a correct log for it.
The first guess was that this needs a stored list of disconnected entries. But a damaged tail already has the right properties: no log is chosen by it, a target sends its entries again, and a salvage counts them. So the replay fills the lost positions with placeholders, which are writes without data, and each start finds the tail damaged from there.
An ordinary skip commits a damaged tail, so it now stops before a placeholder, whose blocks no gap would cover.

**A lost creation.** The same model read that a hole with a replica's creation drops all its logged writes. Only that record names the volume. The replay now creates the replica with volume 0, which no volume has, and its assignment supplies the right one. Any deletion order for that replica deletes it. Without either, it is an orphan.

That replica lost the start of a delta, because a skip after a hole was dropped, so it copied the whole volume while writes waited (`recheck19-delta-with-lost-creation-copies-volume`, by a model that rechecked this fix). An empty replica now takes such a skip. If the hole held the skip itself, the delta still copies everything, as it did before: the target's next skip would have to turn a replica with entries into a delta, and there was no time to try that. `delta_whose_start_is_in_a_corrupt_log_frame_copies_no_earlier_write` is expected to fail.

**An epoch's start, and a second hole.** Uncommitted entries were still dropped in two cases, and the guess was again that they need a stored list outside the tail. They do not.

| Case | Obstacle | Rule |
|---|---|---|
| The hole held the first entry of their epoch | The epochs of the lost positions are unknown, and so is whether the hole truncated the tail. A later commit in the new epoch would prove discarded entries | The last placeholder has the new epoch, and the others the old one. No position proves anything across a placeholder that starts an epoch |
| A second hole follows them | It may have truncated them | They are held until the next entry. One of the same epoch shows that nothing was truncated. Otherwise they go into the tail behind placeholders |

Giving every placeholder the new epoch was rejected: the salvaged lineage would end the old epoch too early, and exclude a member that had committed more of it. Such a tail also outranks a member that lacks the new epoch, and a salvage dropped that member's tail, although it may have the lost entries. So a salvage now declares the end of each epoch in a kept tail committed.
The fear that a truncated entry's blocks are reused was wrong, because freed blocks wait for a checkpoint, which ends the replay's range.

A seeded comparison of 50,000 random logs, each with up to four holes, with their complete replays found one fault of the first version: a truncation that removed the run after the second hole left the next entry attached to the first run.
Entries of an earlier epoch than the last that no record proves committed are still dropped once a later epoch is committed, because the hole may have truncated them. So are those behind more than 16,384 lost entries that include an epoch's start.

**Cost.** None. No record, field or tag is new. Earlier builds never stored a write without data, or volume 0.

**Tests.** In `engine/tests/store/corruption.rs`, the tests with `corrupt_log_frame` in their names, of which that of a delta's start is expected to fail, `storage/tests/log_damage.rs`, and `replication/tests/replicators/log_holes.rs`.
