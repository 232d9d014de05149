# A delta that becomes a full replica

**Problem.** A node holds one member of a volume. Four nodes that lost two for good were left with a survivor and a
delta, and no node for a rebuild, so everything older than the delta stayed on one disk. 45 of a million simulator
seeds ended that way.

| Option | Verdict |
|---|---|
| Two members on one node | Sessions, routing and placement all find a member by its node. Rejected |
| Delete the delta and rebuild in its place | Writes stall for the whole copy, and the newer ones are on one disk. Rejected |
| Give the delta a gap from zero | A replica with a gap is not complete, so writes stall too. Rejected |
| Copy the older writes with a cursor in memory, then drop the delta's start in one record | **Chosen.** The delta stays complete and required. A restart repeats the copy |

The stamps make the copy safe beside live writes. The delta reports the result through its session, behind the sync
of that record, so the change of role is conditional on the epoch and membership version like any other.

Two cases came from reasoning through single executions. A disk that is rolled back to before the backfill is a delta under a record that
says full, and would return zeros: it now gets a gap from zero when it sees the record. And a stale source holds older
versions of the delta's own blocks, which would replace one whose stamp is unreadable: it is asked only for a block that
is corrupt on the in-sync replicas.

4,000 random seeds converted 568 deltas, with no failure.

## The rules of release 0.5.0

Targets report and the controller decides. A target reports each member as pending, behind, ready or
failed, for one epoch and membership version.

- **Adding.** A new or returning member is `syncing`. When it has caught up and keeps up, the target
  starts to wait for it and only then reports it ready. It keeps waiting until it sees a newer membership version, because
  until then a promotion may commit.
- **Dropping.** The controller drops a member only if `min_copies` of the remaining members are ready, one
  of them a full replica. A failed member needs no full one beside it in a restore that serves. The target stops waiting when it sees that record. A failover from an offline
  node, or from a slow or hung disk, drops that node's replica in the same record, if the old target's last report allows it and every
  other required member is in sync, trusted and on a healthy node.
- **Deltas.** If too few would remain, the controller first adds a delta replica on another node. It
  starts empty at the committed position and receives every entry after it. One transaction then requires
  the delta, records its start, and drops the other member. That member was still required when the start
  was chosen, so it holds everything up to it: each acknowledged write stays on two disks.
- **Backfill.** If a rebuild has no node but that of a required delta, the delta copies the writes up to its
  start and stays required meanwhile. Once that is durable, one transaction makes it in-sync. A disk that is
  rolled back to before the backfill is rebuilt.
- **Rebuild in place.** If no other node is eligible, a damaged replica is replaced by an empty
  one on its own node, while a full replica elsewhere is ready. If too few members are ready to drop it, the new
  replica takes over its role and is behind, like a disk that has returned empty.
