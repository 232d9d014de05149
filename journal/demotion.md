# Demotion: masking one late member

## Problem

Every request waited for all three nodes of its volume. When one node stalled for 300 ms, nearly all requests waited on the volumes that merely had a replica there.
Acknowledging on any two of three was rejected, because an in-sync replica would then lack writes, and no lone survivor could resume. A drop through the store
costs a commit for each volume. So the leader takes the late member out of sync in memory ([the rules](../docs/protocol.md#demotion)).

## The goals and their results

| Goal | Result | Evidence |
|---|---|---|
| In a stall of 300 ms, at most 3% of the requests take over 10 ms on volumes with only a replica there | Met: at most 1.0% in 48 runs | [Eight cases, three runs each on two builds](#a-demotion-that-is-due-in-the-past) |
| None of them takes over 30 ms | Met in all 24 runs of the later build, with at most 18 ms. **One of the 24 on the earlier build had 64 ms,** for a disk and 64 KiB. Its cause is unknown, and no later change aimed at it | The same |
| At most 5% on volumes whose target has the stalled disk | Met: at most 1.9% in 24 runs | The same |
| A healthy cluster pays at most 3% more CPU | Met: 0.4 to 2.7% | [Six runs](#the-cost-in-a-healthy-cluster) |
| Standing deltas add at most 2 s to a wave at full size | They added 1.5 s to the retirement. **The whole wave took 2.4 s longer.** The rest was in the drain and the catch-up. Two waves with demotion differed by 13 s, so one pair cannot settle it | [One pair of runs on 300 machines](full-size-second-run.md#findings) |
| The memory of all windows is bounded for each node | Met: the backlogs stop growing at an eighth of `buffer_memory` in all, and at a quarter no member stays demoted | `backlogs_of_all_volumes_of_a_shard_share_one_memory_limit` and `full_window_blocks_writes_until_the_demoted_member_catches_up` |
| At its budget's limit the leader serves 1,000 nodes, and no demotion writes to the store | 200,000 grants and the heartbeats take 0.49 s of each second, with no transaction. That is the reconciler alone. **With sockets it is not shown:** 300 real nodes took 0.41 to 0.75 of the event loop's core | [The leader's load](leader-load.md), [on 300 machines](full-size-second-run.md#findings), and `grant_and_readmission_change_no_record` |
| A stalled target pauses a Linux host for at most 450 ms | About 400 ms on an idle machine, and **up to 477** in 24 trials. A busy machine had medians of 567 to 923 ms. The detection alone takes 300 to 400 ms | [A stalled target](#a-stalled-target) |
| Targets leave a node that stalls repeatedly | Met | The reconciler's `repeated_stalls` scenarios |
| It is on by default after the upgrade, and `set volume`, manifests and the StorageClass turn it off | Met. The StorageClass's parameter is tested only as far as its parsing | `demotion_is_allowed_only_once_every_node_is_upgraded` and `command_and_manifest_turn_demotion_off` |
| `get volumes`, the page and the metrics show lagging members | Met. The metrics only counted demotions until `voldrain_replicas_lagging` was added | `write_beside_a_frozen_replica_survives_the_crash_of_the_target`, and a test of the page with an altered response |
| The guarantees and the changelog state what is lost | Met | [The guarantees](../docs/guarantees.md), [the costs](../docs/demotion.md#what-it-costs) and [the changelog](../CHANGELOG.md#demotion) |
| Heuristics that the fault benchmark no longer needs are deleted | **Few were:** tests or other workloads need most of them | [Removal of each](remaining-heuristics.md) |
| The simulator finds the 25 wrong variants | Met | [The variants](#the-wrong-variants-in-the-simulator) |
| 20,000 fresh seeds with stalls and changes of leader pass | Met: 28,500, of which 20,250 ran on one build | [Fresh seeds](#fresh-seeds) |
| An independent check confirms the first promise in stalls, crashes, power losses and the upgrade from 0.4.0 | Met | [The audit](adversarial-tests-0.5.0.md#the-first-promise-with-demotion) |
| The reproductions of earlier bugs run again | 137 of 139 pass, two of them adapted. One is an accepted limit, and **one fails on saturated cores**. The ten for Kubernetes were not run | [The earlier bugs](#the-earlier-bugs) |
| fio and PostgreSQL run on a Linux guest while nodes stall | Met | `fio_and_postgres_survive_stalls_and_a_killed_target_beside_a_lagging_replica` |
| The gain by itself on noisy machines is recorded | The worst pause was 0.57 s with it and 1.3 s without on 150 machines, but **1.3 s with it and 1.0 s without on 300**. Each is one pair of runs | [20](#on-against-off-on-noisy-machines), [150](slow-machine-pilots.md) and [300 machines](full-size-second-run.md#findings) |

## Where the code differs from the design

The design's safety rules were model-checked. The first two of these changes were added to the model afterwards, and the others were only reasoned and simulated.

| Change | Reason |
|---|---|
| Every new membership version writes the lagging set into the record, and not only a new epoch | A new leader then needs no proof that every path kept `min_copies` members in sync. `delete node` and `recover volume` do not. Disallowing demotion and raising `min_copies` apply at once |
| Two copies remain even with `min_copies` 1 | Otherwise one faulty disk could lose a write that both replicas would have had |
| No demotion before the target's own replica is complete | [A stale read](bugs/read-before-own-replica-converges.md) |
| Reads are repeated only in volumes that allow demotion | The default behaviour stays as it was |
| The delay has its own timers, and not the shard's tick | Nearly every write has a last member for a moment, and a tick visits every volume |

The extended model also lets demotion be allowed again, and clears a record's set without a new version. Six exhaustive searches, of 176 million states, found no violation, and one of them had `min_copies` 1. Neither did 800,000 random
executions. It found a counterexample for each of four new wrong variants: a version without the set, a new leader that ignores the record's set, clearing a set that is not empty, and a request under a record that allows none. Allowing demotion again
first gave three false violations, because the model lacked rules that the code has: a target asks only if its record allows it, it keeps a provisional member while the version stands, and it gets records only from the leader that it follows.
Five of the searches ran before the last two corrections. The design's other searches were not repeated. The limit on the lag and the withdrawal of requests only remove executions that the model allows.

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

## A member that is slow rather than stalled

[On noisy machines](congestion-pilot.md) demotion lengthened the pauses under overload. The simulator shows the cause with six volumes behind one link of 1 MiB/s. A demoted
member's entries need no credit, so the volumes run at the speed of the other members and queue up to 512 entries each on that link. When the grants expire, all of them wait for that queue.

| Rule | Longest request, 4 KiB writes | 32 KiB writes, in two setups | Tests of masked stalls |
|---|---|---|---|
| Without demotion | 0.14 s | 0.86 and 1.6 s | |
| As built: the grant is used for up to 1 s | 7.3 s | 0.85 and 5.8 s | Pass |
| For up to 0.1 s | 9.6 s | 12.6 and 5.5 s | Not run; with 0.02 s all three fail |
| Until the member's first reply for that volume, and again only once everything is committed | 4.9 s | 13.4 and 7.1 s | Pass |
| The same, and only until the first progress of the member's flow control window | 0.30 s | 3.5 and 2.5 s | One of three fails |

Each figure is one seed. The first guess, a shorter grant, was wrong: a burst fills the window within milliseconds, and a longer queue delays the reply that would end it.

There were two causes. The entries bypassed flow control, and the end of a grant made one write wait for the whole backlog. The cure (`target/lag.rs`) limits the acknowledgements instead
of the grant: they may lead the member by a number of entries that grows only while the member has stalled, and falls by a quarter of its progress. With a limit of zero a volume
behaves as without demotion. The same six volumes gave these longest requests in seconds, from an idle start behind the link of 1 MiB/s, so that the link's first gaps look like a stall:

| Step | 4 KiB, depth 4 | 4 KiB, depth 32 | 32 KiB, depth 4 |
|---|---|---|---|
| Without demotion | 0.10 | 1.08 | 0.78 |
| Entries need credit, and acknowledgements follow the member | 1.80 | 1.67 | 2.07 |
| No more entries in flight than the hosts have writes. Credit alone let one volume of depth 4 fill a window that all share | 0.17 | 1.41 | 1.59 |
| The usual latency is the window's, and all that a waiting write needs is sent at once | 0.21 | 2.00 | 1.13 |
| A write counts once towards its volume's usage, and a starved volume gets its own room | 0.21 | 1.23 | 1.13 |

So a backlog on a saturated member still costs: a third on average, by design, and up to twice for single writes. With windows of 8 KiB and writes of 32 KiB it was three times, for a few seconds.
That is the price of repaying it. Keeping the backlog would cost nothing, but would leave the member out of sync for as long as the saturation lasts. Two ideas were not built: a small
standing lag for light volumes beside a slow member, which needs grants that never end, and repaying by a timer instead of whole entries.

A new target has no grant, so a planned switchover now waits for the readmission.

### What the full-size run and the links' congestion windows showed

On 300 machines about ten busy volumes blocked a drain for 87 s. Their destination had 57% steal, and under an expired grant a stall of 250 ms still added to the lag, faster than it was repaid. Three rules changed:

| Rule | Reason |
|---|---|
| Once the member has made progress under an expired grant, no stall adds to the lag | The lag then only falls, so the readmission has a bound |
| The entries in flight double while that does not raise the member's latency by a quarter | With only the hosts' depth in flight, 512 entries took over 12 s in the simulator, on a member that was slow and not saturated |
| The lag is counted in bytes, and not in entries | A smaller window splits later writes into more parts, and each part then waited for a whole earlier write |

With the congestion windows, the three loads of the saturated link's test have longest requests of 0.14, 1.55 and 1.59 s without demotion, and 0.17, 1.43 and 2.42 s with it. These changes were only simulated.
A drain also prefers a destination that does not lag, stall repeatedly or have a full egress window.

## Why most requests were refused

The refusals of the first pilot were the nodes' own: each request cost one of 20 tokens a second, waits of 5 ms took them all, and a long stall then found none. Now messages and requests have separate
budgets, a request waits for them in order, and its target withdraws it when the member answers. So a scarce budget raises the delay, and refuses nothing. At a carried load 0.5% were refused, all by the leader.

## On against off on noisy machines

**Question.** With a lag that grows only during a stall, are the pauses and the throughput of 20 noisy machines at least as good with demotion as without it, at a carried load, in
overload and on a congested network? One machine cannot answer it, because its nodes stall together.

**Answer.** The harm is gone, and the gain is small. In overload the worst pause is a quarter shorter, and 5% of the throughput is lost. On the congested network one pair of runs was worse.
The machines, the command and the loads are those of [the first pilot](congestion-pilot.md#method). One build ran with `--demotion` and `--demotion=false` in turn. It took 17 core-hours. No read was wrong.

| IOPS offered | Seed | Demotion | Worst pause, s | IOPS | Write p50; p99; p99.9, ms | Node CPU, µs | Steal, mean; worst % | Demotions; refused | Early writes |
|---|---|---|---|---|---|---|---|---|---|
| 30,000 | 2 | Off | 0.47 | 35,900 | 19; 162; 377 | 264 | 11; 50 | | |
| | | On | 0.43 | 36,000 | 23; 118; 219 | 281 | 13; 56 | 13,986; 67 | 4.4% |
| 60,000 | 1 | Off | 0.65 | 62,300 | 28; 5,079; 5,177 | 179 | 10; 57 | | |
| | | On | 0.78 | 63,100 | 35; 5,046; 5,112 | 193 | 9; 46 | 33,642; 172 | 3.6% |
| 500,000 | 1 | Off | 4.6 | 159,200 | 2,081; 12,059; 16,908 | 108 | 15; 57 | | |
| | | On | 3.3 | 151,100 | 2,638; 8,847; 10,682 | 123 | 14; 50 | 15,833; 152 | 1.5% |
| | 2 | Off | 3.6 | 166,900 | 1,958; 10,486; 13,894 | 107 | 14; 46 | | |
| | | On | 2.7 | 158,400 | 1,966; 10,027; 14,090 | 119 | 12; 34 | 11,446; 42 | 1.8% |
| 133,000, at 300 Mbit/s | 2 | Off | 6.2 | 48,700 | 2,245; 10,813; 13,369 | 163 | 4; 15 | | |
| | | On | 8.4 | 46,900 | 2,343; 11,076; 20,447 | 184 | 9; 50 | 15,178; 376 | 6.9% |

The worst pause gains little, because the stalls of a volume's target and of its host are not masked, and on these machines they are as frequent as those of its other members. A wave of 2 nodes in 20 gives a
quarter of the volumes a standing delta, so the runs with demotion write three copies where the others write two. That is part of the CPU cost and of the lost throughput. The parts were not measured separately.

Where the time goes, in seconds from each command, for the overload with seed 2. The limits are counted as in the first pilot.

| Demotion | Drain: limit; half, 90%, all | Retire | Catch up |
|---|---|---|---|
| Off | 0.19; 4.1, 4.4, 4.4 | 0.21; 0.9, 1.8, 1.8 | 2.4; 5.3, 7.7, 7.7 |
| On | 0.17; 2.0, 2.2, 2.2 | 0.18; 1.4, 2.1, 2.1 | 2.9; 4.4, 7.0, 7.0 |

## Short stalls after the cure

The build before the cure with its default (off) and the build after it with its default (on) ran in turn, three times each, as [above](#gain-by-itself), but with 8 of the 32 cores for each of four simultaneous cases, and four stalls.

| Stall, and volumes | Off, reads; writes | On, reads | On, writes | Longest request, on |
|---|---|---|---|---|
| A process; only a replica there | 97 to 99%; 97 to 99% | 0, 0, 0% | 0, 0, 0% | 9.7 ms |
| The same with 64 KiB | 99 to 100%; 100% | 0, 0, 0% | 0, 0, 0% | 14.6 ms |
| The same in mid wave, 4 KiB | 97 to 98%; 98 to 99% | 0, 0, 0% | 0.4, 0, 0% | 13.1 ms |
| A disk; only a replica there | 0%; 98 to 100% | 0, 0, 0% | 0, 0, 0% | 16.0 ms |
| The same with 64 KiB | 0%; 100% | 0, 0, 0% | 0.4, 1.7, 0% | **46.6 ms** |
| The same in mid wave, 64 KiB | 0 to 0.5%; 100% | 0.8, 0, 0% | 6.7, 2.0, 3.0% | **47.1 ms** |
| A disk; the target there | 72 to 78%; 98 to 100% | 0, 0, 0% | 0, 0.8, 0% | 12.1 ms |
| The same with 64 KiB | 66 to 79%; 100% | 0.2, 0, 0% | 6.0, 6.8, 6.3% | 50.9 ms |
| The same in mid wave, with the volumes that have no other full replica | 78 to 84%; 100% | 6.4, 5.7, 2.9% | 20.8, 3.1, 12.7% | 305 ms |

Seven requests in ten are reads. The late reads of the first measurement were indeed the limit on repeated reads, which no longer applies to a stalled disk. Eight healthy nodes at 22,000 IOPS used 4.24, 4.22 and 4.01 cores
without demotion, and 4.24, 4.08 and 4.07 with it. Overloaded during a wave, with a standing delta on most volumes, they completed 86,000 to 104,000 IOPS without it and 80,000 to 87,000 with it, and the worst pauses were
1.1 to 2.1 s and 1.3 to 2.3 s.

## What the default exposed

Turning it on failed 25 existing tests. Most counted deltas or expected a wait. Four showed gaps, all of availability:

| Gap | Rule now |
|---|---|
| A rollout was held for ever on six nodes, because standing deltas occupied the nodes that its forecast needed for new members | The forecast counts a delta that can become a full replica, and a stale one that can rejoin, as the membership does |
| After a power loss, an erased ephemeral disk waited for an operator if another member had lagged | It is accepted beside `min_copies` members, of which one may lag |
| A drain named no blocker beside a syncing member that had failed and was not dropped yet | Such a member is no evidence of progress |
| The count of deltas no longer matched `--dry-run` | Standing deltas have their own counter |

## The wrong variants in the simulator

The design's model has 25 wrong variants. Each row names the `Safeguard` whose removal a script detects.

| Variants | In the simulator |
|---|---|
| Acknowledge once the request is sent | `DemotionReply` |
| The target accepts an older grant | `LatestGrant` |
| A grant in an old epoch, during a transaction, or for an old membership (3) | `DemotionGrant`, with one script during the commit of a new epoch and one during that of a drop. The leader compares with its working record, so the first two are one check |
| Readmit at the committed position | `InSyncReadmission` |
| Tell the leader, and then wait again | `ReportEndsGrant` |
| A new leader assumes an empty set | `UnknownLagAfterElection` |
| The record omits the set, or the new target ignores it (2) | `InheritedLag`. A target cannot tell the two apart |
| One answer from an unknown set | `LaggingLogChoice` |
| Disallow demotion while a member lags | The code allows that and records the set. `RecordedLag` removes the record's set |
| Promote at the committed position | `InSyncPromotion` |
| No overlay; no confirmation (2) | `ReadOverlay`; `ReadConfirmation` |
| Any two answers | `TrustedAnswers` |
| All answer, and not all are empty | `NonEmptyAnswers`: a stale read |
| Trust at the committed position | `InSyncTrust`: a stale read. A slow link separates the request that resumes an old disk's log from the write behind it |
| Readmit before the epoch's first entry | `FirstEntryReadmission` |
| Two grants | `SingleGrant`, with four replicas |
| Only followers confirm a read | `LocalConfirmation`: a stale read |
| A drop counts a lagging member | `InSyncDrop`. It loses no write, because the drop records the set. The monitor finds fewer than `min_copies` required members with the write |
| The leader accepts an older counter | `ReportCounter`. The script repeats a report, which TCP never does |
| Return to an older leader | `SingleLeaderStream`: the simulated node keeps its first stream, and sends its requests there |
| Believe a deposed leader | `UncertainCopy`: a paused leader lets an ephemeral disk go after its successor's grant, which leaves one copy |

The last seven were first judged inexpressible, which was wrong. Most have several defences in the code, so their switch removes more than one check:

- A second grant is refused by the target and by the leader, and no member counts as late while a demoted one is behind too. Its switch has six sites.
- A first switch for the older leader let a deposed leader admit a node without a commit, and exposed nothing. A node also refuses a snapshot whose revision is below its own.
- The own session confirms a read by stopping its target when it is fenced. The script needs a new target on the demoted member, a lost handoff, and a follower and an old target that both miss the new record.

Four switches are in the leader, so the simulator compiles the reconciler a second time.

## Fresh seeds

Four of five random seeds now allow demotion. That alone exposed [a lost write](bugs/old-disk-vouches-for-unreadable-log.md) in the existing seeds, and a race in the simulated operator. Neither was caused by demotion.

A seed of `voldrain-sim --stalls` has 24 stalls and 10,000 requests. It costs 1.6 s of a core in a release build, with a flat profile, and 1.2 s with profile-guided optimization for the native CPU. Both builds gave the same counts for two seeds.

| Code | Seeds | Failures |
|---|---|---|
| cb455f0f | 6,500 from 1,000,000 | 0 |
| 14d73d9b with the changes of 69ccca2d to 50960b0c, and a first version of the stalled target's failover | 6,000 from 2,000,000 | 0 |
| 932d26bc | 2,800 | 0 |
| 932d26bc with the change of 87d77e7a | 20,250 | 0 |
| 8a9f5921 | 5,450 | 0 |

The last three builds shared the seeds 40,000,000 to 40,014,799, 41,000,000 to 41,001,549 and 42,000,000 to 42,012,149. Those had 285 million requests, 234,000 failovers and 11.6 million early writes. None has the changes to congestion control of 87c94f7e to 83da346e.

## The earlier bugs

With 50960b0c, 131 of the 139 reproductions outside Kubernetes passed. They ran again with 7aedb024, on five cores that the simulator kept saturated. 135 passed as they are written, two passed in an adapted form on 932d26bc with the change of 87d77e7a, and two showed their bug.

| Reproduction | Finding | Result |
|---|---|---|
| A refused process converts a disk; a deletion before the upgrade returns; an old node erases the members' disks; an old standby drops them (4) | Outdated scripts. They mix in daemons of 0.2.0, which are now refused | All pass with 0.4.0 as the older release |
| Staging starves the node plugin | The earlier run lacked the plugin's executable | Passes: 330 volumes in 3.1 s, and no call over 0.02 s |
| A growth beside a partitioned node hangs Linux | An outdated script. It expects `grow` to finish without that node, but [a growth now waits for every node](two-phase-growth.md) | Passes with `--no-wait`. The device grows after the node's return, and no write fails or hangs |
| A hung disk blocks `attach`, `detach` and `grow` | `attach` and `detach` take 0.1 s. **`grow` waits for that disk, which it did not in 0.4.0.** That is the price of the same rule, and a [known issue](../docs/known-issues.md) | Passes if it expects that wait. The growth finishes when the disk resumes |
| Clones on different nodes both write | Open, as in 0.4.0. Two clones with one path each send the same bytes as one plain NVMe host with two paths, so no node can tell them apart | Shows its bug |
| A slow disk gets no verdict with several shards | It passed before. **On saturated cores no verdict came within 30 s,** twice with 7aedb024 and once with 932d26bc. The rule that withholds it was not identified | Passed in one run without the simulator on its cores |

## Stalls of a disk with 64 KiB

The first guess was the backlog. When a disk resumes, its first progress ended the growth of every lag, so writes waited behind all that had queued up. The simulator shows that, with 24 ms for the longest write
on a disk with 24 times the load's bandwidth, and 10 ms once a long stall counts for another half of its duration. A write also no longer waits 5 ms for a disk whose stall other volumes have shown.

Real processes then ran on an idle 32-core AMD EPYC machine, two cases at a time with 64 KiB and four with 4 KiB, with the load of [the first measurement](#gain-by-itself) and five stalls, three times each. Each cell has the
share of the requests in a stall that took over 10 ms, and the longest request of the whole run in ms. Volumes whose target has no other full replica are left out.

| Stall, and volumes | Before | After | After, in mid wave |
|---|---|---|---|
| A process; only a replica there | | 0.1, 0, 0%; 19, 9, 8 | 0, 0, 0%; 16, 8, 8 |
| The same with 64 KiB | | 0, 0, 0%; 12, 9, 10 | 0, 0, 0.1%; 11, 11, 24 |
| A disk; only a replica there | | 0.3, 0, 0%; 14, 8, 8 | 0.1, 0, 0%; 14, 10, 10 |
| The same with 64 KiB | 0.6, 0.4, 0.3%; 15, 13, **43** | 0.1, 0, 0%; **33**, 10, 9 | 0.4, 0.4, 0.3%; **45, 48, 40** (before: 1.4, 0.8, 0.8%; 33, 52, 53) |
| A disk; the target there | | 1.2, 0, 0%; 17, 8, 8 | 0.4, 0, 0.1%; 13, 8, 11 |
| The same with 64 KiB | 3.7, 2.1, 1.3%; 42, 51, 45 | 1.3, 1.4, 0.5%; 44, 41, 37 | 0.7, 0.4, 2.1%; 41, 18, 51 |

Every share meets its goal, and the limit of 30 ms is missed with 64 KiB. So the guess explained little. Where that was recorded, the longest writes began in the middle of a stall, and none took much over the shard's tick of 50 ms.

## A demotion that is due in the past

With 64 KiB the stalled disk's window fills. A target looked for a late member at the start of its step, and set a timer at its end. A write that the window refused in between found its demotion due in the past, which set no timer, so it waited for the tick.
The simulator shows that with one write to each of 16 idle volumes: 48.6 ms before, and under 15 ms after.

| Option | Verdict |
|---|---|
| Look again whenever a write has just been refused | It passes that test, but covers one cause and adds a third search |
| **Look at the end of the step, and at its start only under a grant** | Chosen (87d77e7a). A request for a grant need not precede any completion, so whatever became due is acted on. A healthy volume searches once instead of twice |

The builds before and after that change ran in turn on an idle 32-core AMD EPYC machine with at most 0.4% steal. The load is that of [the first measurement](#gain-by-itself), with five stalls and three runs, two cases at a time with 64 KiB and four with 4 KiB. The controller was moving replicas in every run.
Each cell has the share of the requests in a stall that took over 10 ms, and the longest of those requests in ms.

| Stall, and volumes | Before | After | Before, in mid wave | After, in mid wave |
|---|---|---|---|---|
| A process; only a replica there | | 0.3, 0.1, 0%; 14, 11, 9 | | 0.2, 0.1, 0%; 11, 18, 8 |
| The same with 64 KiB | | 0, 0, 0%; 10, 8, 9 | | 0, 0, 0%; 8, 8, 10 |
| A disk; only a replica there | | 0.2, 0.1, 0%; 11, 10, 8 | | 0.4, 0, 0%; 13, 11, 8 |
| The same with 64 KiB | 1.0, 0, 0.2%; 20, 9, **45** | 0, 0, 0.2%; 9, 10, **64** | 1.0, 0.8, 0.6%; **64, 39, 50** | 0, 0.1, 0%; 12, 10, 9 |
| A disk; the target there | | 1.2, 0, 0%; 14, 9, 8 | | 1.9, 0.3, 0%; 17, 13, 8 |
| The same with 64 KiB | 2.2, 0.3, 0%; 64, 281, 9 | 0.2, 0.3, 0.1%; 129, 286, 282 | 2.4, 0.7, 0.2%; 43, 40, 17 | 0, 0, 0.2%; 8, 10, 13 |

Outside the stalls, one request of a volume with only a replica there took 33 ms, in a run whose control without any stall had 40 ms.

83da346e then ran in the same way, with at most 0.2% steal, and with ten stalls for a disk and 64 KiB:

| Stall, and volumes | Without a wave | In mid wave |
|---|---|---|
| A process; only a replica there | 0.8, 0, 0.1%; 18, 7, 14 | 1.0, 0, 0%; 17, 8, 8 |
| The same with 64 KiB | 0, 0, 0%; 9, 9, 9 | 0, 0, 0%; 8, 9, 8 |
| A disk; only a replica there | 0.5, 0, 0%; 17, 9, 8 | 0.3, 0, 0%; 17, 8, 9 |
| The same with 64 KiB | 0.1, 0.1, 0%; 12, 11, 10 | 0.5, 0, 0.1%; 14, 14, 12 |
| A disk; the target there | 0.7, 0, 0%; 15, 9, 8 | 1.4, 0, 0%; 22, 8, 8 |
| The same with 64 KiB | 0.7, 0.6, 0.1%; 41, 308, 175 | 1.3, 0, 0.2%; 16, 10, 12 |

One run again had a longer request outside the stalls, of 35 ms, as did its bystanders and its control.

The waits late in a stall, when the window is full, are gone. Two kinds remain:

- One run of the first table had four writes of 34 to 64 ms, which began 52 to 153 ms into a stall. No bystander took over 7 ms in that run. The cause is unknown, and 60 further stalls of that kind did not show it.
- **A volume whose target has the stalled disk waits for the whole stall if a replica move begins at that time.** All four volumes that waited over 100 ms in the second table had begun one within 60 ms of the stall's start, and only that node had refused requests.
  From the code, the node cannot save the new record, so its requests name an old membership. A grant for an old membership is one of the design's wrong variants.

## The cost in a healthy cluster

Eight nodes on the same machine served 240 volumes on tmpfs at 22,000 IOPS, while the setting changed in the order on, off, off, on, twice. In three runs the nodes' CPU for each request was 3.9, 3.1 and 2.6% higher with demotion,
at about 116 µs. The first interval of each run was on, and the most expensive. The second half of each run alone gives 2.8, 1.7 and 0.1%. So the cost was near the goal of 3%, and not clearly below it.

A profile put about 2% of a node's time into the search for a late member, which ran twice in each step and passed over the members up to three times. With one search of one pass, and a warm-up of 5 s, three runs gave **1.2, 2.7 and 1.3%**, at about 119 µs. Three more with 83da346e gave 1.4, 1.5 and 0.4%.
Intervals with the same setting differ by up to 4%, and the earlier build was not run with the warm-up, so the change's own share of that gain is not established.

## A stalled target

A frozen target's node cost its volumes 1.6 s, against a goal of 450 ms. The timeouts were first left alone: the noisy machines stalled for 200 to 300 ms in most loaded runs, and each failover would drop 450 replicas.
With demotion a failover need not drop any, because the next target can demote the stalled replica. So a node whose heartbeat is 300 ms overdue now [loses its targets](../docs/demotion.md#a-stalled-target).

| Option | Verdict |
|---|---|
| The host's report, which already starts a switchover | Rejected. Its preparation needs an answer from the stalled node, and the report comes after 400 to 650 ms |
| An earlier report, which counts only beside a late heartbeat | Rejected by reasoning: it needs a new message and more Keep Alives, and the leader has the same evidence already |
| **The heartbeat alone, for one silent node in a quiet fleet** | Built. A stall of under 300 ms moves nothing, and the time grows with the delays that the node and the fleet have shown |

The agent aborts the connections after a quarter of its threshold if other nodes serve all that node's volumes, so that it does not wait longer than the leader.

The first measurement missed the goal. These are the pauses of fio in an emulated guest, three for each case, with a test build on six cores that also ran other tests. The guest reached only 60 to 100 IOPS.

| ms | Linux 6.1 | Linux 6.12 |
|---|---|---|
| A frozen target, median and worst | 567; 1,589 | 923; 1,081 |
| The same with an idle volume, including a command's way into the guest | 702 to 956 | 852 to 961 |
| A frozen target in a second run, at 114 IOPS | | 610; 960 |
| A killed target, median and worst | 182; 215 | 145; 211 |

What stands in the way is the sum of the detection, which takes 300 to 400 ms, and of the rest of a failover, which took 145 to 215 ms in this guest. Nine of the twelve aborts came when a Keep Alive was 238 to 456 ms old. The other three came after 0.9 to 1.4 s,
probably because the load had extended the timeout. A shorter detection would move targets in the ordinary stalls of noisy machines. The rule has not run on such machines.

**On an idle machine the goal is nearly met.** A release build of 83da346e ran the same test in four guests at once on 32 AMD EPYC cores, at about 300 IOPS each. Three or four of the 24 freezes exceeded 450 ms.

| ms, two runs of three trials | Linux 6.1 | Linux 6.12 |
|---|---|---|
| A frozen target, median and worst | 411, 432; 375, 420 | 393, 446; **456**, **477** |
| The same with an idle volume | 381 to **458** | 359 to 439 |
| A killed target, worst | 162 | 170 |

The rest is the detection's 300 to 400 ms, which depends on the phase of the heartbeat. On machines that stall it is [longer by design](stall-or-power-loss.md).

A node that stalls repeatedly for less than that loses its targets by switchovers, which copy nothing.

## The protocol's rules in release 0.5.0

### Demotion

In a volume that allows it, an entry is **acknowledged** before it is committed, once all awaited members but a demoted one hold it.
The log keeps the entries between the two positions, and a read lays them over the committed blocks. The **lagging set** names the required members that
may lack an acknowledged write. The **in-sync position** is the later of the last acknowledged entry and the epoch's first entry.

| Rule | |
|---|---|
| Report | The target reports its whole set with a counter, and at most one requested member. The newest report of the current epoch replaces the leader's set. The target accepts only the answer to its latest report, and reports again on each new stream |
| Grant | The leader adds the requested member to its set if the report has the epoch and membership version of its working record, and the set has no other member. At least two and `min_copies` required members must remain, one of them full, and none lost or permitted to shut down. It grants nothing during a restore or a comparison, for the destination of a move, or while the drop of another member would wait for the readmission |
| Lag | The acknowledged position moves away from the member only while that has stalled. Otherwise it advances by three bytes for every four that the member stores. Once the member has made progress under a grant that is 1 s old, no further stall counts |
| Readmission | The target waits for the member again once it holds the in-sync position. The next report then omits it, which ends the grant |
| A new leader | Until the target reports, the set is all required members, because a deposed leader may still grant. If the record allows no grant, it is the record's set. A node never returns to an older leader |
| The record | Each new epoch or membership version has the leader's set. Raising `min_copies` or disallowing demotion advances the version. A new target starts with the record's set, and asks for its own grant. It commits what a demoted member without gaps has stored, although that member is not complete before it holds the epoch's first entry |
| Dropping | `min_copies` members outside the set must remain, one of them full |
| Promotion | A member is ready only with the in-sync position |
| A restored store | Demotion is allowed only after the witnesses have saved that intent, and an unconfirmed volume gets no grant |

The arguments below carry over, because the target waits for every member outside the current leader's set, and for all but one of the
others. So one member outside the set, or one of any two required members, has every acknowledged write, and fencing those stops the old epoch. A read always needs
the target's own session, because the two fenced members may be the target's and the demoted one.

### State

A volume's **record** in the control store holds its epoch, its target (a node and one run of that
node's process), its members with their roles, a membership version and its attached hosts.

| Role | Receives writes | Required | Read |
|---|---|---|---|
| `in-sync` | yes | yes | yes |
| `delta` | yes | yes | never by hosts |
| `syncing` | yes | no | never by hosts |
| `stale` | no | no | never by hosts |

A **replica** is a set of 4 KiB blocks and a short log tail.

- The target numbers writes. A log entry's **position** is its epoch and sequence number. Sequence
  numbers continue across epochs, and each epoch begins with an entry that changes no block. Two logs
  that contain the same position are identical up to it.
- An entry is **committed** once all required members hold it durably. Only committed entries reach
  the blocks, so an uncommitted tail can always be discarded.
- Each block has a checksum and a **stamp**, the sequence number of the entry that last changed it.
- A **gap** says that a range of blocks may lack the writes after some sequence number.

A **session** is one target's use of one replica, in one epoch, on one connection. A replica has at most
one. It takes requests only from the volume's members: from the target in the record's epoch, from any full replica's node in a later one, because a new target does not wait until its members have the record, and from the source of a switchover in an earlier one.

### Writes and reads

The target sends each write to every member that is not stale. A member replies when its node's log is
synced. The commit position travels with the next write, or by itself within a second.

A read goes to the target's own replica. Beside it, the target sends a **barrier** on the link to each
other required member. One barrier serves all reads that arrived before it, for all volumes on that link.
A replica that is fenced, deleted or failed revokes its session at once, so the revocation is ahead of the
next barrier reply, and a closed connection revokes all its sessions. No clock is trusted.

A volume with 512-byte logical blocks is replicated in whole 4 KiB blocks. The target reads and merges
each block that a write covers in part, and later writes to the volume wait behind that one.

Reads and writes wait for credit. A volume whose reads or writes make no progress for 2 s makes its path
inaccessible. The target then returns all its requests with a path status, and hosts queue them until some path is
usable. Waiting for credit counts as progress while other volumes' requests finish.

## The thresholds of release 0.5.0

### What is masked

| Stall | Effect |
|---|---|
| The node, disk or link of one replica that is not the target's | Reads and writes continue |
| The target's own disk | Writes continue, and a late read is repeated on another replica |
| The target's node | The volume pauses until another node takes the target |
| Two replicas at once | The volume pauses |
| Any stall while no controller leads, or while a volume has only two required replicas | The volume pauses |

A replica is late when it is 5 ms behind all others, or twice the node's median write latency if that is more. Reads then continue without it.
Writes do so only while it has **stalled**: its disk or link has finished nothing for that time, and for twice its own usual latency. They do not while the target's
egress window has been full for a second, unless its own disk is the late one. A replica
that stalls for a second is dropped, as without demotion.

### A stalled target

When a node's heartbeat is 300 ms overdue, its targets fail over. Its replicas stay required, and the new targets demote them, so a stall of under a second costs no resync.
That applies to a volume whose other replicas are all in sync, and whose hosts have a path to one of them on a node that is not cordoned. Any other volume waits for `heartbeat_timeout`.

The rule is for a single stall in a quiet cluster. It does not apply while a second node is silent, while the node or the fleet is congested, or while most nodes are short of CPU, or for `election_grace` after an election or a pause of the leader.
The time is at least three times the [recent stalls](bounded-reactions.md#timeouts-follow-the-network) of the node and the fleet, and follows the network like `heartbeat_timeout`.

### A node that stalls repeatedly

The stall of a target's node is not masked. So the targets of volumes with demotion switch over from a node whose heartbeat was 200 ms late six times in a minute,
and four times as often as the median node's. Its replicas stay. This is the first step of shedding load, and it ends a minute after the last stall.

### A replica that is only slow

A demoted replica still receives every write, under flow control, and the target keeps those that it has not sent yet. Once the replica makes
progress again, the volume acknowledges at most three bytes for every four that the replica stores, until it has caught up. So no write waits for the
whole backlog, and a saturated link or a slow disk paces its volumes as it does without demotion. If such a replica has a backlog,
writes take a third longer on average until that is gone.

| Limit | Value | Beyond it |
|---|---|---|
| The backlog of one volume | 512 writes or 8 MiB | Each write waits until the replica has stored an earlier one |
| The backlogs of one node | An eighth of `buffer_memory` | No backlog grows. At twice that, writes wait for every replica |
| A node's messages that ask for demotions | 20 a second, after a burst of 100. If the leader takes over 10 ms to answer, one in five times that delay | Requests wait, and share the next message |
| A node's requests for demotions | 200 a second, after a burst of 400 | Requests wait, oldest first, so the longest stalls are still masked |
| Repeated reads, unless the target's disk has stalled | 5% of a node's reads | The read waits for that disk |

### What operators see

`get volumes` marks a demoted replica as `node-2(lagging:40ms)`, and each candidate as `(unknown)` until the target has told the leader which one
lags. The web page shows the same, and the API has it in a volume's `lag`. The volume stays healthy. Nodes count demotions, refusals, early writes and repeated reads.

- A drain moves the target to a replica that does not lag, and waits only if there is none. It retires another replica once the lagging one has caught up, or a standing delta is ready.
- `ok-to-stop` ignores a demotion of under 1 s. If the stop erases an ephemeral disk, it counts one copy fewer.
- `replace node` counts a lagging replica as a copy only beside another required one.
- `recover volume` needs `--powered-off` unless a replica that is in sync, or any two required ones, are reachable.

The protocol has the rules.
