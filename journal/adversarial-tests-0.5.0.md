# Attempts to break the changes of 0.5.0

Each protocol or format change was given to a model that had not written it. That model read the diff, and ran `voldrain-audit` on real processes, which checks every read against the recorded history.
The runs used builds of the `dev` profile, on three or four cores of an overloaded machine, with data in memory or on ext4 loop devices. They say nothing about speed.

| Change | Attempt | Result |
|---|---|---|
| Demotion, as of ad0eba0d | `lagging-replica`: a search of the files while a follower lags, then crashes of the other replicas with power loss | Five lagging replicas, which lacked up to 100 blocks. The leader named each, and no read was stale |
| The leader's renewal through etcd's log (ce79f5d6) | `deposed-leader`, on etcd 3.4.23 | Six deposed leaders gave no answer. The run did not show that it detects the former renewal, whose bug needs a rare timing inside etcd |
| Evidence after the exit code 255 (0ff06444) | Eight rollouts whose command exits with 255: the same and a newer voldrain release, a node of 0.4.0 that reports no kernel, another kernel with and without `--daemon-only`, a failing check, and a new kernel that falls back to the old one | Each ended as docs/rollouts.md says. The command was a script, not ssh |
| Shards that move between threads (a19be115) | Bursts of overload on nodes with four shards | **No shard moved:** on shared cores no thread gets 75% of a core. So the audit's usual runs do not cover this |
| The same | A build whose balancer assigns four shards to random threads every 20 ms, with demotion and snapshots, on ext4 with io_uring | Over 107,000 assignments, 46 faults and 3.6 million requests, without a violation |
| Demotion with a Linux host | fio and PostgreSQL on Linux 6.12 while each node stalls in turn, then a kill of the target and of the lagging replica | No error, and every committed transaction was found. It is now a guest test |
| Owners and quotas | With TLS: an upgrade from 0.4.0, restores and rebuilds just after a change, a rollback in place, 20 concurrent creations and concurrent growths against a quota, and `NAME=UUID` | No bypass |
| Placeholders behind holes in the log | `log-holes`: 215 corrupt frame headers in 35 crashes just after moves | No violation. It covers the repair by peers, and not a salvage from that log alone |
| Reads of snapshots | The audit with `--snapshots` | **A fault of the earlier repair:** after corrupt metadata on one node during a rollout, 167 blocks of a snapshot stayed corrupt. A second run of that seed passed |
| Clones and reverts | `clones-and-reverts`: 8 of each, with 14 faults in mid fill. By script: a second revert at once, a retirement and a store's rebuild in mid fill, and the restore of a backup from mid revert | No wrong block. A clone whose parent was deleted by force showed as healthy |
| The fix of that repair: a bound on the lost stamps | Corrupt metadata, kills and power losses beside five rollouts, with snapshots read through clones | No violation. The first fault had appeared in only one of four runs, so this shows little |
| Backups | A model of a volume under imports: 35 backups beside kills and freezes of the target, retirements, restores of the store, deletions of backups and six salvages | All 61 exports were exact |
| An export that skips unallocated ranges | 14 exports of a sparse 6 GiB volume after and during kills, freezes and moves | All were exact |
| Tags on saved records | Ten restores and rebuilds after an upgrade from 0.4.0, with backups from before, during and after it, and a 0.4.0 leader in between. `store-restore` across the upgrade | No honest record was lost. Nodes were refused only where the key differed, and until a second one reported |
| Held sends under a queue | The audit across the upgrade, with a limit of 6,000 to 18,000 packets a second that came and went | No stall in 17 faults |
| Revocation | Three controllers with TLS, a change of leader, and a restore | **Standbys accepted a revoked certificate** for their metrics and page. After a restore of an older backup, the leader accepts it until a node has reported |
| The history of events | 56,266 events under five kills and freezes of the leader, and a restore | No gap or duplicate |
| Demotion by default, with flow control | The audit across the upgrade from 0.4.0 on ext4, with 22 faults and 20,563 early writes, and 22 procedures | No lost write or stale read. `store-restore` met the documented wait for one of two replicas, so it now turns demotion off for that step. `drain-under-overload` exceeded 5 s in 1 of 9 runs, and in 1 of 7 without demotion, both beside other load on the same cores |
| The same | 12 retirements beside a node that stalls for 65 to 98% of the time | Each took under 1 s |
| Delayed promotions of a returning node | The audit across the upgrade, with 10 crashes just after a catch-up began | No violation in 42 delays. The volumes were too small to reach the limit of 30 s |
| Slow disks and waits for a CPU | Slow and hung disks, loss, overload and throttling across the upgrade | Nodes of both releases got their verdicts |
| Blocks that move back after a snapshot's deletion | `relocation` on ext4 with io_uring: 41 faults, with 20 disks losing power | No violation. About 4,650 versions were at two addresses afterwards, which is the only evidence of the moves |
| A commit log that overtakes other writes | `commit-log`: 1,558 commits beside unaligned writes, with 25 faults | No violation. No counter shows that a write overtook another |
| Backups to S3 over TLS, with encryption | The same model on SeaweedFS, behind a proxy that failed 161 requests: lost replies (21 of them to a manifest's conditional PUT), truncated bodies, delays and status 503. Also kills, freezes, retirements, reverts and salvages | All 76 exports and 30 restores of 41 backups were exact. **`delete backup` failed after one lost reply** |
| Schedules | Three volumes under imports, with a snapshot each second and a backup every 2 s, through 22 kills, freezes, retirements and restores of the store | 322 exports of backups and 60 of snapshots each had one instant's blocks, and none was older than its time. Every schedule resumed within 2.3 s, and no manual result expired |
| The same | The repository's directory was renamed during a backup, as if its share were unmounted | **The upload created it again, and all later backups went there.** That is fixed |
| The client library's held commands | Four waves and a crash under `voldrain bench`, with a limit of 3,000 to 7,000 packets a second that came and went. The median round trip was 15 to 90 ms | No error or wrong read in 189,000 requests, and a longest pause of 1.4 s. No counter shows how many commands were held |
| The bound on lost stamps, and its replacement by a range for each mark | 50 rounds with 1,143 corrupt metadata pages on in-sync replicas while others were retired, with snapshots, deletions and kills. Every snapshot was then exported with each node as the target | 495 exports were exact and none was wrong. 24 were refused, all after damage to every in-sync replica. The volumes had 6 MiB, so many of those pages were cached or obsolete |
| Backups by owner | 23 foreign or malformed identifiers and queries, 175 listings beside 65 kills, six changes of the owner in mid backup, and eight concurrent snapshots against a quota | No bypass. A backup that continues on another target after a change of the owner goes to the new owner. Only single pages were listed |
| Exports through a view of a snapshot | 66 exports, each beside a kill, a freeze, a retirement, writes or a deletion | 62 were exact. Four failed after 30 s, because their volume was deleted by force |
| Load shedding | One of ten nodes at 3 Mbit/s, while three others retired, another crashed and the leader restarted | No error or wrong read, and every drain completed. **The retirement had a pause of 8.8 s,** in one run |
| A switchover beside a lagging replica | `inherited-lag`: 25 moves while a follower was frozen (9) or its disk slow (16), each followed by a search of the files and by crashes, 18 with power loss | No violation. **At first a frozen follower held the move,** whose preparation needed an answer from every required member. That is fixed. One early build also waited for a slow disk, for an unknown reason |
| Snapshots during a resync beside a delta | `clones-and-reverts` corrupted data blocks on the only full replica while two others caught up | **A snapshot lost a block to one faulty disk,** although the delta had it. A script then lost snapshots in 3 of 3 rounds |
| The fix: the repair asks deltas, which stay until it has | 16 rounds of that script, with kills of the receiver, the delta, the target or the leader | All snapshots were exact in 13. In the other three the delta was corrupted too, and the exports were refused. The delta was always removed, after 3.5 to 12 s |

The first 26 audit runs whose reports were kept had 321 faults and 63 million requests, without a lost write or a wrong read. Four ended with a violation: the snapshot's repair, the run in which no shard moved,
`store-restore` before its change, and a pause of 7.8 s under overload without demotion. The report of the pause of 5.6 s with demotion was overwritten.

## The first promise with demotion

The audit checks every read against the recorded history, and compares all blocks and replicas after each episode. These runs had `--demotion`, so they fail unless writes were acknowledged without one replica.
The count of early writes is a lower bound, because a restart resets a node's counter. Both runs used ext4 on loop devices, and upgraded six nodes from 0.4.0 under load. Demotion starts only after the upgrade.

| Build | Store | Faults | Stalls | Disks that lost power | Requests | Early writes | Violations |
|---|---|---|---|---|---|---|---|
| cb455f0f with load shedding | Embedded | 28 | 100 | 25 | 2.4 million | 13,336 | 0 |
| e93b2af6 | etcd | 62 | 401 | 33 | 7.6 million | 22,637 | 0 |

Both runs had kills and freezes of nodes, kills of the leader, and power losses of some and of all machines. The second also had slow and hung disks, isolations, and writes that were held across epochs.

## The audit with all features

Both runs had `--demotion --snapshots`, and drew from every fault that their disks allow. Neither had a violation.

| Build | Cluster | Faults | Requests | Early writes | Snapshots (blocks checked) | Also |
|---|---|---|---|---|---|---|
| 64d69e57 | etcd, two disks a node | 17 | 2.9 million | 32,798 | 46 (75,776) | Four procedures, and the 40 scenarios of the interfaces |
| 34d36724 | Embedded store, ext4 with io_uring, upgraded from 0.4.0 | 17 | 6.0 million | 4,046 | 20 (76,256) | Five disks that lost power, and clones and reverts under four faults |

## The reproductions of earlier bugs

139 scripts ran against a build with demotion on by default, from before the landing of backups, and 130 passed. One shows the known clones on different nodes. The other eight did not reach their scenario:
four need daemons of 0.2.0, two wait for a growth beside an absent node or a hung disk, which is a known issue, one needs the CSI driver's executable, and one refused the noisy machine. The ten Kubernetes scripts were not run.

## The early failover of a stalled target

Three clusters of six nodes ran a checked load for 170 s. Of 93 freezes of a target, 19 caused that failover. Within 250 ms, 17 of those were followed by a kill of the new target, the old target, a follower or the leader.
The 469,000 requests had no violation and no error. The rule never applied while the machine's CPUs were saturated, and it was not tried with a power loss.

## Changes that had no directed attempt before 932d26bc

These ran on the release build of 932d26bc, on four cores of an overloaded machine. None found a lost write or a wrong read.

| Change | Attempt | Result |
|---|---|---|
| Copies bypass the log from 64 KiB | `interrupted-copies`, with 27 power losses, 15 of them after a copy had begun. Each ext4 disk was on a FUSE file that undid a random part of its unflushed writes, in units of 512 bytes to 1 MiB | No block was lost or repaired. The losses undid only 8,125 sectors in all. No faulty build was run to show that this detects a missing flush. The FUSE program is not in the repository |
| The bound on each volume's wait, and load shedding | `congestion`, 20 times with 65 faults. The last nine rounds had snapshots, and could draw an overload of 1 MiB requests | Every retirement completed, in at most 12 s. The longest request in one took 7.6 s beside a node at 3 Mbit/s, and 8.2 s on a host at 4 Mbit/s. Two early runs ended on wrong expectations of the check: shed replicas stay out of sync for minutes, and 4 Mbit/s cannot carry an overload's requests in 90 s |
| The congested host's limit | The client library at 8 and 30 Mbit/s, with queues of 300 and 3,000 packets that came and went, beside eight crashes | No error, and the full rate returned within 5 s. With 12 hosts behind one queue of 100 packets at 16 Mbit/s, in waves, volumes paused for 14 to 16 s |
| The pacing of demotion requests | 11 throttlings and 7 freezes among 72 faults, beside 467 stalls, with `inherited-lag` between the episodes | Demotion worked each time afterwards. A throttling hits the leader three times in ten, and no counter shows the pacing |
| Shared ANA groups | Linux 6.1 and 6.12 under fio, while 1,010 volumes became 1,060 during moves and a drain. One guest went on through a node's crash, and back to 1,010 | Each device had one optimized path and its own data. The guests were stopped before fio's result and the kernel logs were read |
| The delay of a planned stop | A real node, and a host that never reads its ANA log | The I/O queue stays open for 1 s, in 31 of 31 runs. Release 0.4.0 closes it at once. This is now a test. It does not show the SIGPIPE itself |

## Later changes

| Change | Attempt | Result |
|---|---|---|
| Stalls of the fleet extend the detection (da04da11) | 40 faults in the audit. Then two nodes froze for 1.3 s before each fault of a third | No violation. After a power loss the longest request took 3.3 s instead of 1.8 s, in one run, before 9f607f37 bounded that |
| A demotion is requested in the step that makes it due (87d77e7a) | 49 faults, 237 stalls, and 20 stalls of a disk under 64 KiB requests | No violation, and the same CPU time |
| An accepted old disk is a copy only after its catch-up (54795241) | An old disk was accepted, and the other replica's log was then zeroed or removed. Also 36 faults in the audit | **932d26bc served old data in 2 of 2 rounds.** The fix waited in 6 of 6, and six rounds with a catch-up were exact. A current disk that has lost its identity now waits too, where 932d26bc served exact data |
| Bulk writes, and a host's rate limit (87c94f7e to 83da346e, in an earlier build) | 57 faults in the audit, and 21 waves behind a dropping queue | No violation or error. The pauses of 14 to 16 s above became 6 to 16 s |
| Small messages on the sending thread (f8e6703d) | Two saturated volumes through kills, freezes and waves, and 18 faults in the audit | No violation in 6 million requests. The limit on cached writes had no directed attempt |
| A drain copies a volume whose only destination has shed it (1fde535e) | Three of ten nodes retired beside one at 3 Mbit/s, which was the only schedulable one | **A replica was added and removed every 77 ms,** with 3,500 events in each of two runs. That is fixed, and one further run had no loop. No build finished that drain in 25 s, each named its blockers, and 932d26bc had 17 I/O errors. With free nodes it took 3.5 s |
| A restored leader waits for later nodes (f5858a65) | Nine restores and rebuilds of the store under load | No violation |
| One window for a growing backlog (8a9f5921) | Two slow disks without demotion, with and without the deleted rule | One verdict with it, and none without it. That is too few runs for a conclusion |

The audit runs from 932d26bc until the final check had 458 faults and 59 million requests in all.

## The final check

The release build of 83da346e ran in 14 clusters at once for five minutes, on 32 otherwise idle cores, with `--demotion --snapshots`. **It had no violation.** The seeds were new: 386324 to 386335, and 386340 and 386341 for two upgrades from 0.4.0.
The clusters had 396 faults of all 46 kinds, 2,019 short stalls and 73 disks without power. Each of the 39 procedures ran at least once, and so did the 40 scenarios of the interfaces. The hosts completed 36.7 million reads and 8.9 million writes.
No product code changed between that commit and aea3dcde, which was the last one when this was written.

| Promise | Evidence |
|---|---|
| P1: an acknowledged write is on every in-sync replica, and is never lost | 239 reads of all blocks after a recovery, and 4,550 comparisons of replicas. Searches of the disks' files found all 423 blocks on enough disks |
| P2: a read returns the latest acknowledged write | Every read was checked against the history, with 35,104 resent commands |
| P3: a replica refuses older epochs | `deposed-target`, `stalled-epoch` and `forced-detach`, and 10 faults that held writes across epochs |
| P4: a planned drain causes no error and no pause over 5 s | No I/O error in the whole run. The longest request took 0.27 s in the planned retirements, evacuations, moves and rollouts, and 2.7 s in a retirement under overload |
| P5: labels are idempotent and survive restarts, and a drain completes or names its blockers | 1,320 comparisons of the labels, 9 named blockers, 29 rollouts and 6 deposed leaders |
| Demotion loses no write to one faulty disk | At least 54,963 early writes. Five lagging replicas, which lacked up to 100 blocks, were each named by the leader and then met crashes |
| A standing delta is the third copy | Two runs of `standing-delta`, and two of `loss-beside-delta` |
| A snapshot is one instant, and never changes | 718 snapshots, and 1.3 million blocks read through clones and reverts |
| A clone or a revert serves only its snapshot | Four reverts, and nine faults in mid fill |
| Backups, restores, exports and imports are exact | Three backups, three exports, one restore and one import, under 11 rounds of faults |
| One old, empty or damaged disk loses nothing | 16 replaced disks, 6 starts with a damaged file, and comparisons that counted 3,426 corrupt blocks and ended clean |
| Congestion returns no wrong data | One round, with a congested host. No node shed load in it |
| The rolling upgrade from 0.4.0 keeps the data and P4 | 12 upgraded nodes, with a longest request of 0.18 s |
| A restored store loses no write | One rebuild from the nodes, and the scenarios of the interfaces |

The check did not cover more than six nodes, TLS under load, S3, schedules, Kubernetes, Linux hosts, the client library, shards that move between threads, a disk that loses writes which it has not flushed, or any speed goal.
[The audit's README](../crates/audit/README.md#not-checked) lists the rest.

A `dev` build of 02d345e9 had run before, in five clusters on four overloaded cores. Its reports have 74 faults and 8.5 million requests, without a lost write or a wrong read, and a longest request of 4.6 s in a retirement under overload.
Two of those clusters did not finish. One was ended for lack of time, without a report. In the other, an etcd member died of a SIGHUP whose sender is unknown, and the check then froze a second member, so no controller could lead.
