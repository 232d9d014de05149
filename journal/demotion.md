# Demotion: masking one late member

## Problem

Every request waited for all three nodes of its volume. When one node stalled for 300 ms, nearly all requests waited on the volumes that merely had a replica there.
Acknowledging on any two of three was rejected, because an in-sync replica would then lack writes, and no lone survivor could resume. A drop through the store
costs a commit for each volume. So the leader takes the late member out of sync in memory ([the rules](../docs/protocol.md#demotion)).

## Where the code differs from the design

The design's safety rules were model-checked. These changes were only reasoned and simulated.

| Change | Reason |
|---|---|
| Every new membership version writes the lagging set into the record, and not only a new epoch | A new leader then needs no proof that every path kept `min_copies` members in sync. `delete node` and `recover volume` do not. Disallowing demotion and raising `min_copies` apply at once |
| Two copies remain even with `min_copies` 1 | Otherwise one faulty disk could lose a write that both replicas would have had |
| No demotion before the target's own replica is complete | [A stale read](bugs/read-before-own-replica-converges.md) |
| Reads are repeated only in volumes that allow demotion | The default behaviour stays as it was |
| The delay has its own timers, and not the shard's tick | Nearly every write has a last member for a moment, and a tick visits every volume |

Fresh simulator seeds found two more faults, both stalls. The adoption of a record after a restore replaced its set with that of the restored record. And the remedies of a
waiting volume took one trusted replica for enough, and so advised a data loss where `replace node` sufficed.

## Gain by itself

The same build ran with the setting off and on, alternately, three times each: 12 nodes on one 32-core AMD EPYC machine, ext4 on loop devices in memory, 360 volumes, 8,000 IOPS
with 70% reads, and three stalls of 300 ms in 6 s. CPU steal was about 0% in the first pair, 6 to 7% in the second and 1 to 3% in the third. Each cell is the share of the
requests in a stall that took over 10 ms, for the three runs.

| Stall, and volumes | Off | On | Longest request, on | Goal |
|---|---|---|---|---|
| A process; only a replica there | 99, 98, 94% | 0.0, 0.0, 0.0% | 9.2 ms | 3% and 30 ms |
| The same in mid wave, with standing deltas | 98, 87, 99% | 0.0, 0.3, 0.0% | 11.9 ms | The same |
| A disk; only a replica there | 31, 42, 30% | 0.0, 0.0, 0.4% | 12.5 ms | The same |
| The same with 64 KiB | 31, 28, 25% | 0.3, **9.3**, 0.1% | 29.2 ms | The same |
| A disk; the target there: reads | 74, 82, 78% | **7.3**, 0.0, **6.1**% | 107 ms | 5% with the writes |
| The same: writes | 100, 100, 99% | 0.0, 0.0, 1.9% | 12.9 ms | |
| The same with 64 KiB: reads | 74, 76, 78% | **14, 27, 15**% | 156 ms | 5% with the writes |
| The same with 64 KiB: writes | 100, 100, 100% | 0.0, **36**, 2.6% | 282 ms | |

The disk stalls for 15% of this run, so the limit of 5% on repeated reads probably explains the late reads. That was not checked. Node CPU for each request without stalls was 233 to 601 µs off, and 283 to 590 µs on.
The runs vary too much to show whether the goal of 3% holds.

## Open: a member that is slow rather than stalled

[On noisy machines](congestion-pilot.md) demotion lengthened the pauses under overload. The simulator shows the cause with six volumes behind one link of 1 MiB/s. A demoted
member's entries need no credit, so the volumes run at the speed of the other members and queue up to 512 entries each on that link. When the grants expire, all of them wait for that queue.

| Rule | Longest request, 4 KiB writes | 32 KiB writes, in two setups | Tests of masked stalls |
|---|---|---|---|
| Without demotion | 0.14 s | 0.86 and 1.6 s | |
| As built: the grant is used for up to 1 s | 7.3 s | 0.85 and 5.8 s | Pass |
| For up to 0.1 s | 9.6 s | 12.6 and 5.5 s | Not run; with 0.02 s all three fail |
| Until the member's first reply for that volume, and again only once everything is committed | 4.9 s | 13.4 and 7.1 s | Pass |
| The same, and only until the first progress of the member's flow control window | 0.30 s | 3.5 and 2.5 s | One of three fails |

Each figure is one seed. The first guess, a shorter grant, was wrong: a burst fills the window within milliseconds, and a longer queue delays the reply that would end it. The last rule is the direction, and is not built.
It probably needs a limit on each window's bytes without credit as well, derived from that window's recent throughput. Demotion stays off by default until then.

## On against off on noisy machines

**Question.** With a lag that grows only during a stall, are the pauses and the throughput of 20 noisy machines at least as good with demotion as without it, at a carried load, in
overload and on a congested network? One machine cannot answer it, because its nodes stall together.
