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
