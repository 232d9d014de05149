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

## The rules of release 0.5.0

A member that is behind skips to the committed position, receives live writes from there, and records a
gap. It then pulls the blocks whose stamps lie in the gap from any member that covers them, over a
separate connection. A copied block is stored only if its stamp is not below the stored one, so copies
need no ordering with live writes. Progress is logged with the blocks, and survives crashes and
switchovers.

Each copy's log record also says how far its source had come:

- A block whose stamp is lost with a corrupt map page is replaced only if the source covers the page's highest stamp. Otherwise it stays corrupt until a repair.
- A source omits the blocks that it has overwritten since the gap's end. The member therefore keeps the source's committed position until its own log includes it. If the log continues without it, the member is diverged.

| Case | The gap starts at | Sources |
|---|---|---|
| Resync | the member's own committed position | any full replica |
| An old disk | the older position that the disk reports | any full replica |
| Rebuild | zero; blocks never written are skipped | any full replica |
| Restore | the position of a stale or empty replica | stale replicas, then each delta from its start |
| Repair | no gap: the blocks that failed a checksum | a trusted full replica, or any member that has the write with the block's stamp |

A delta covers only the numbers after its start, and a stale replica only those up to its committed
position. A member that is catching up covers the blocks that it has copied. If the sources leave a hole, the volume waits.

If a source's block is corrupt, the receiver asks every member for the write with that stamp. If none has it, the block is copied as corrupt, and reading it fails until it is written again. While a member that could hold it is absent or fails to read it, that block waits.

A host's read waits for the repair of its blocks, and fails only if no member has one of them. A target whose disk does not return a block after four repairs fails its replica.

Copies share each disk's budget. Repairs go first, also before their replica's gaps, then the volumes with the fewest in-sync replicas. The gaps of a target or of another required member are filled ahead of those, and outside the budgets, with at most eight copies in flight. A degraded source is asked after the others, and a hung disk refuses. All in-sync members serve a large gap at once, and the one with the fewest unanswered requests gets the next. If a source's link fails, or delivers nothing for 1 s and six round trips, another in-sync replica is asked, and that source ranks last for 30 s.

A shard requests a **window** of 256 KiB to 16 MiB ahead, in at most 128 copies. The window shrinks while the fastest reply of each 100 ms takes over 50 ms and 2.5 times its unloaded latency. A gap's first copy has at most 32 KiB, so that the window holds those of many volumes.

While a shard copies and less than half of its replicas are in sync, as after a reboot, it **delays their promotion** for up to 30 s. No host waits for them then, so its copies run unpaced. That excludes a volume with fewer than two in-sync replicas, and ends after 0.5 s without a copy.

A member that has caught up **keeps up** once one write takes it less than 25 ms, or than four times the recent peak of the required
members. Until then it stays `syncing`, and no host waits for it, unless the volume lacks `min_copies` or a full replica without it.
After 6 s any latency within the member timeout suffices, because only the controller excludes a slow node.
