# A misplaced block passed the CRC-32C of 0.2.0

**Found** by a model that read the code (K9). Another model showed it on the real programs, with a fault after the upgrade:
`recheck2-k9-fault-after-upgrade-returns-wrong-block`. A host read block 6 in place of block 5, beside two intact replicas.

**Cause.** All blocks that end with their own CRC-32C have the same CRC-32C, and only a new write gave a block XXH3.

**Wrong guess.** That no reader can fix it. Another replica can tell, and XXH3 of today's data detects every later fault.

**Fix.** A scan says whether a block matched only the CRC. Such a copy is installed once two members agree on it, and the install gives it
XXH3. A block that is disputed without such a pair counts as corrupt. `verify` queues that repair for all blocks
of 0.2.0. A host's read of a block whose checksum is a CRC residue went through it too, which was [a bug](misplaced-block-certified-without-vote.md).

**Rejected.** Rewriting checksums locally at the start: it certifies a block that is already wrong, and a rebuild would then outvote the intact one.

**What the fix broke.** A reply without a second vote was accepted only in the next round, which takes another block. Two corrupt blocks beside one intact replica thus alternated without end (`recheck7-two-corrupt-old-blocks-never-repaired`, `recheck7-rebuild-of-old-data-never-ends`). Its source is now asked again in the same round.

A block that was read without a second vote got XXH3, and then replaced both intact copies (`recheck7-verify-overwrites-intact-copies`). A replica with such blocks now needs two votes for every repair, and `verify` rewrites nothing while a full replica cannot vote.

A repair waited up to 9 s for the vote of a frozen source (`recheck7-frozen-replica-stalls-reads-of-old-blocks`). Scans now fail when the record drops their source. That script's read took 1.0 s instead of 5.0 s.

A model that tested the core part found two more. A weak reply waited for the destination's vote, but the destination was asked only if it had read a weak block itself, so the repair never ended (`core3-corrupt-block-beside-old-copy-never-repaired`). It is now asked whenever a vote is missing. And the restart of any replica emptied the others' queues of weak checksums (`core3-verify-leaves-old-checksums`). They now pause. `verify` still returns before the rewrite ends, because that runs at about 2 MB/s on a busy disk.

**Other seeds.** A model that reviewed the open bugs showed that a block whose own CRC has another seed, as in ext4, stayed exposed until `verify`. No block shows whether it is of that kind, so every read of a block of 0.2.0 now asks another in-sync replica for its XXH3. That scan is not paced and nothing is rewritten. Only a difference starts the repair above. A member of an older release is not asked, because it would pace the scan.

A voter whose disk hung or took 0.4 s for each request then held the reads of a volume without writes for 6 and 8 s, until its verdict. A read now asks another member after 0.5 s, and the late one is asked last for 30 s. The longest read was 0.55 s. With two replicas, reads still wait for the verdict.

| Option | Verdict |
|---|---|
| Send every first read through the repair | One paced repair at a time for each volume, and a write for each read |
| Let the leader verify after the upgrade | The schedule already does, at about 2 MB/s of a busy disk. That shortens the exposure and does not end it |
| Ask all other replicas, and take the first vote | Scans would pile up without bound on the slower one |

**What remains.** A block without a second in-sync copy that is misplaced before its first read or `verify`. No fix exists, as the second model
confirmed: the stored 32 bits fit both blocks.

A replica that is rebuilt from such a block alone gets XXH3 for it, and votes with its source against an intact replica that returns. Waiting for the absent replica would stop every rebuild of 0.2.0's data after the loss of two replicas.

A fix without a change of format was built, and failed. A copy with XXH3 did not help to outvote a copy with CRC-32C, and reads and repairs asked every member. That passed the test below. But a target on the rebuilt
replica still returned the wrong block, because nothing tells it to compare. And one block that is misplaced after any ordinary move became unreadable for good beside two intact copies
(`block_that_is_misplaced_after_a_rebuild_is_repaired` failed). Both cases leave the same bytes on the three disks, so no rule can tell them apart. Keeping the CRC-32C in the copy would make it look like an original instead.

The fix needs two changes of format, for which this release was closed: a third kind of checksum, in the log and the leaves, for a block that was copied without a second vote while a full member was absent, and a tagged field in
`ScanResult` that reports it. Such a block would be compared by each read, and would not vote.

A resync from an older release [is not compared either](misplaced-block-certified-without-vote.md).

**Salvage.** A salvage took each member's blocks in turn, and the last copy of a stamp won, so it spread a misplaced block. Its members may have used one stamp for different writes, so a difference alone is no evidence.
A difference with the same stamp and the same CRC-32C is. A reply that may have weak checksums now waits until the other members have confirmed its blocks. A block that two others outvote is left out. Any other disputed block is
installed as corrupt, with the next stamp, because that must replace the target's own copy. Leaving it out instead would spread a block that is misplaced on the target. A salvage reads such data, and all data of an older release, at least twice.
The first version asked each voter for all stamps, so a small delta on an older release made the target read the whole volume (`recheck19-salvage-reads-whole-volume-for-old-delta`, by a model that rechecked this fix). A vote now covers only the stamps of the unconfirmed blocks (`comparison_of_a_delta_of_an_older_release_reads_no_earlier_block`).

**Cost.** The first `verify` rewrites the data of 0.2.0, at background priority. Until then a copy of it reads two sources, one range at a time,
and every read takes two replicas. In one run of a debug build on tmpfs, with 16 reads of 4 KiB in flight, the median was 0.80 ms before `verify` and 0.48 ms after it. Three tagged fields in scans and log summaries.

**Tests.** `replication/tests/replicators/misplaced_blocks.rs`, of which `single_replica_detects_a_block_that_is_misplaced_before_a_verification`,
`resync_does_not_certify_a_misplaced_block_from_a_source_of_an_older_release` and `replica_that_is_rebuilt_from_a_misplaced_block_alone_does_not_outvote_the_intact_copy` are expected to
fail, and `misplaced_block_with_its_own_checksum_needs_a_comparison_if_release_0_2_0_wrote_the_original`. The three `salvage_*` tests failed before. On the real programs, a misplaced block with another seed was returned by 0.3.0 and repaired by this release.

Release 0.5.0 copies from no daemon before 0.4.0, so it has no test of a resync from an older release.
