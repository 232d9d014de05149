# Starting an epoch in one sync

**Problem.** A switchover's pause is the handoff plus the activation. The starting design fences, compares
the members' positions, repairs them, and then serves: a sync for the fence, and another for the first
write.

| Option | Syncs before the first acknowledgement | Note |
|---|---|---|
| Fence, wait for all, choose the most advanced log, then write | 2 | A failover also waits for the dead member's timeout |
| The same, without a first entry per epoch | 2, and 1 for a read | Unsafe with an old disk: a discarded write can come back as "most advanced" if nothing was written since |
| Trust the local log if the local replica is verified, and send fence, first entry and writes together | 1 | **Chosen** |

**Why the local log is enough.** An acknowledgement needs every required member, so a required member that
has not restarted has every acknowledged write, and fencing it alone stops the old epoch. Entries that
only other members have were never acknowledged and may be discarded. "Most advanced" is needed only when
no verified member answers.

The fence request carries the position at which the target expects the member's log to end. After a
handoff it always matches. Otherwise the member ignores the entries behind the fence and is brought in line
in a second round.

**Who starts the pause.** The old target could stop when it hears of the new epoch. The pause would then
include the skew between two controller streams, which grows with the batch. Instead the new target asks
for the handoff over the replication link, when it is ready.

**Handoff timeout.** 100 ms instead of 1 s. Expiry only makes hosts retry the writes in flight, so waiting
longer buys nothing.

**Empty volumes.** A new replica and a wiped one look the same. The record therefore has an
`is_initialized` flag, set once the members have logged a first entry, and no I/O is served before it.
The first draft committed that entry early. Hand tracing showed a member with a higher committed number
than a later, empty target, which would then have skipped real writes in its resync. Nothing commits before
initialization now.

## The bolder switchover

The old target answers the handoff at once with its last position, and the new one starts numbering as soon
as its own replica has that entry. Built in commit fcd50fe and removed again. The simulator accepted it (600
fault seeds, 300 patch cycles).

`bench patch-cycle --nodes 6 --volumes 60 --iops 8000 --waves 6`, about 80 switchovers a run, four
alternating runs on an otherwise idle machine (32 EPYC vCPUs, ext4 on virtio, synced write 0.12 to 0.18 ms):

| | Hold at the node, p50 | Hold, worst | Worst pause of a moved volume, at the host |
|---|---|---|---|
| Wait for the writes in flight | 1.66 to 2.05 ms | 5.3 to 10.6 ms | 9.5 to 11.6 ms |
| Do not wait | 1.54 to 1.86 ms | 2.6 to 5.0 ms | 8.3 to 12.7 ms |

The node's own figure improves, mostly in the tail, and the host sees nothing of it. The likely reason is
that the fence cuts off the old target's acknowledgements, so those writes are sent and logged a second time.
Not kept. Waiting already costs only 1.0 to 1.4 write latencies (p50 1.5 to 1.7 ms in these runs).

## A sole required replica

With `min_copies` 1, "all required members have answered" could mean one restarted replica, and its old disk lost
acknowledged writes in a scripted test. A stale replica is no help, because the disk may be from after that one left.
The volume now waits for the operator, as I9 says. The cost is manual repair after a restart of the last replica,
for a setting that is not the default.

## The rules of release 0.5.0

The new target opens a session on every member, which fences older epochs, and chooses a log:

| Situation | Log chosen |
|---|---|
| Its own replica is required, trusted and does not lag | its own, at once |
| A trusted required member that does not lag has answered, or any two trusted required ones | the most advanced of the answers |
| All required members have answered, one that does not lag or any two are not empty, and there are two or more or the volume has one replica | the most advanced of the answers |
| Anything else | none: it waits, and the volume names the replicas that it needs |

A member whose storage has failed still answers with its log. A member whose disk is
declared lost counts as an empty answer, and so does one that has gaps or
has lost a part of its log. No log is chosen while a required one is unreadable and no other required one is complete.

Each store reports the number of its last log frame with an entry. If it opens with fewer frames, all its
replicas have lost a part of their logs. A member on an offline node that an operator has evacuated counts as an empty answer.

A single-replica volume's record has a position that its target has recently reported committed, and a log that ends
before it is never chosen. A log that lacks an entry which another answer has committed is never the most advanced.

A replica is **trusted** when it has been made identical to a chosen log since its process started.
The target appends the epoch's first entry, and each member keeps the prefix that it shares with the
log, discards the rest and receives what it lacks. A member that lacks committed entries catches up as
described below.

In the usual case the fence, the first entry and the first host writes share one sync on each member.
