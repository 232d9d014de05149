# Catch-up by block stamps, pulled by the receiver

**Problem.** A returning replica must receive only the blocks that changed, also when the target moved,
other members crashed, or its own disk is older than anyone believes.

| Option | What it needs | Verdict |
|---|---|---|
| A changed-block record per absent member, kept by every member | Inheritance when a new source is built; a rule for when the record may be cleared; a separate full rebuild for old disks; copies ordered with live writes. The first model of the protocol found three bugs of this kind | Not built |
| A stamp per block, and no log tail: a divergent member recopies its own newest blocks | Simplest storage. But an unacknowledged write of an old epoch stays in a stale replica, and a restore from that replica would bring it back after reads had seen the older data | Rejected by hand tracing |
| A stamp per block, and only committed entries reach the blocks | One more metadata field beside the checksum, which is needed anyway | **Chosen** |

No numbers decided this: the checksum already costs a metadata write per block, so the stamp is nearly
free, and the other options lose on correctness arguments.

**What followed from it.** Sequence numbers continue across epochs, so a stamp is one integer and the
committed history is one line. Keeping the higher stamp makes a copy commute with live writes. A copy then
needs no target, so the receiver pulls, from any member that covers the range. That gave three things
without further code:

- Flow control at the returning node, which is the bottleneck when 450 replicas resync from 300 sources.
- Restore is resync with several sources: a stale replica up to its committed position, then each delta.
  The "exact base" rule becomes a coverage check, `delta start <= gap start`.
- An old disk is a replica with an earlier position. It needs no rebuild.

**The commit position lags, and that nearly lost data on paper.** The last replica to leave holds the
writes before a delta's start only in its tail, because it never hears that they were committed. Skipping
to the live position discards the tail. If the survivor then died, those writes would be gone. So a
replica first commits every tail entry that a known committed position proves, and delta starts travel in
both its assignment and the request that makes it skip.

**Wrong guess.** A gap seemed to need a "consistent at" position, since a block overwritten after the gap's
end is not copied. It does not: the overwrite is in the live log, and a member is only promoted once it
holds every committed entry.
