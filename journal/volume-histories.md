# Volume histories

**Problem.** Catch-up copies only stamps above a replica's committed position. After `recover volume`, a disk with
abandoned writes returned under the same replica id, kept them, and became in-sync: 56 of 64 blocks changed with a switchover.

**Options** (reasoned, not measured).

- New replica ids at each `replace node`. It misses an old image that passes for the recorded disk.
- A history id in a new log record. It changes the disk format and the replication protocol.
- Chosen: the record notes the epoch in which a salvage ended. Every log entry already carries its epoch durably, so a
  replica knows its history with no new format, and existing volumes share history 0.

The epoch is noted at the end, because the members being merged still have older entries. A salvage now copies all blocks:
after two old disks have formed a quorum, the same stamps name different writes.

Starting a history at every restore was rejected, because it would rebuild each absent stale replica. Adoption instead requires
an orphan's last epoch to be at least the record's, which holds for any required member of a later record.

**Copies of each write.** The controller does not know log positions, but membership versions order the same events. Each
member covers a range of versions, and `count_write_copies` returns the minimum overlap.

**Lineage.** The record's epoch misses every fork that no `recover volume` announces: two old disks that form a quorum, or
that `replace node --accept-data-loss` accepts. Starting a history in each such command was rejected, because the quorum needs
no command. Each replica now keeps the last committed position of its 32 latest epochs, and a `Skip` carries the target's list.
A member whose position the list excludes is diverged. Scans check the same at both ends.

- A target that met a member with later commits used to stop and compare again. That was wrong: its own first entry had made the
  old disks the most advanced. They now skip to that member's position first.
- A salvage starts again if a member reopens without its first entry, because that may be another disk. So hosts wait until the
  salvage is recorded. A member that has not skipped is no source for one that has: it could raise a gap over merged blocks.

**The simulator** compares in-sync replicas on copies of their disks. Its first version failed on a correct run: a catch-up omits
a block that a later entry overwrites, so blocks in a tail are not compared. `--recovery-commands` swaps disks and issues the
commands at random. Of its first 1,200 runs, 8 failed, all through faults of its own operator or checks. With unreadable logs
added, 5 of 3,000 failed: one [real fault](read-errors.md), one faulty check, two with blocks that were corrupt on every replica
after accepted losses, and one in which `delete node --force` changed an unconfirmed record, which the monitor does not follow.

**Corrupt blocks after an accepted loss.** Logs first failed only in runs that accept no loss, which hid the cause. A script then
confirmed it: writeback overwrites in place, so a replica that gives up its log has neither version of those blocks, and the
operator had given up every other copy. Serving an older version or zeros was rejected, because the same salvage is also used where
nothing may be lost. The read must fail. The simulator now finds such blocks on copies of the disks beforehand, excuses errors for
those alone, and overwrites them before its final checks. Logs fail in all runs again.

**A source that is ahead.** A scan omits blocks whose stamps lie beyond the gap, because the live log brings them. After two
rollbacks, a stale member was ahead of the chosen log, and its later writes never came: the copy had no version of those blocks. The
lineage missed it, since the destination had not committed the new epoch yet. Sending those blocks would spread an abandoned
history instead. Such a source is now refused, unless no log is chosen yet and its own may be.

**Deltas in a salvage.** With log failures four times and rollbacks twice as frequent, 3 of 2,500 runs ended with different
in-sync replicas. Each had a delta that was backfilled before the salvage, and only full members got a gap from zero. The rule now
lives in the replica's state, where it covers every kind of member.

**Open.** A replica of 0.2.0, or one that has missed 32 epochs, is compared by its sequence number and by the background
verification only. The mark of a forked replica is in memory, and the target sets it again after a restart.
After rollbacks of several disks, a target can stop in each epoch because a member is ahead, until `recover volume`.

## The rules of release 0.5.0

### Salvage

`recover volume` removes the members that are offline or damaged from the record, and starts an epoch in which all
others must answer, whatever their roles. A member that is damaged or declared lost later is removed then.

1. A member whose committed position the latest history excludes is diverged, and leaves. So does one that precedes the lineage of a complete replica. Each other one commits the
   entries of its tail that another's lineage includes, or about whose numbers no more advanced member has a say.
2. The log continues 2^32 numbers after the most advanced member's, and every member gets a gap from zero, or from its start as a delta,
   because members may have used one stamp for different writes.
3. The target copies every block in its gap from every member, whether or not that member covers the gap. The
   highest stamp wins. A block of a corrupt map page stays corrupt, unless other members cover all that its member held.
   The comparison of a block of 0.2.0 waits for every member.
4. The other members fill their gaps from the target. The volume serves once `min_copies` are required.
   A delta is added only if too few full members can catch up.
5. Meanwhile the target fences the removed members over the replication links, because their nodes may only be cut off
   from the controller. It serves once they have answered, or after 3 s.

The result has the latest write that any remaining member holds for each block. If those members leave no hole,
nothing is lost.

The end of a salvage starts a new **history**: the record notes its epoch. A replica whose last entry has an older
epoch is **diverged**, and so is one whose committed position the target's **lineage** excludes: the last position of each
of its 256 latest epochs. So is one that has missed more epochs. It answers as an empty one, takes no entry and is no source. The controller replaces it and keeps
it as an orphan. While it is still a member, `recover volume --from-node` returns to it and gives up all others.

A 0.2.0 target or a hole in a log leaves a lineage that starts late. A member from before its start catches up, and then compares
all its blocks with the target, or else an in-sync member, before it is complete. A difference makes it diverged.
Until then it is **unproven**: no member copies from it, and a restore on it waits. A salvage merges it only with the
operator's consent, unless the lineage of another proven member includes it.

### Leases

A salvage from a member that was not required fences nobody for whom the old target waits, so the operator must
state that the absent nodes are off. To limit the loss if that is wrong, a target with such a full member
needs a **lease** of 7 s, which counts from the time at which its node asked for it. No promise depends on it, and no salvage waits for it.

| Renewed by | When |
|---|---|
| The leader | With each heartbeat, while no standby can have replaced it |
| More than half of the cluster's nodes, including the target's | Over the replication links, after 2 s without the leader |

The salvage raises a revision in each removed node's record, and no peer renews the lease of a node that has not applied it.
A lease counts on `CLOCK_BOOTTIME`, which includes a suspension, but not a pause in which the hypervisor stops the clock.

The leader waives all leases while half of the nodes are offline or retiring. An outage of the control
plane therefore stalls such a volume only if at most half of the nodes run, and the last leader had not found the others offline or retiring.
A leader that a standby may have replaced repeats no waiver, so its nodes get no heartbeat and also try the other controllers.

The code calls a diverged replica *forked* if a comparison of lineages has shown the divergence, and the volume's record does not.
