# Making the independent check see what redundancy hides

## Problem

The check in `crates/audit` sees only hosts, the API and files. A safeguard that has a second line of defence can be
missing without any wrong read. A build without epoch fencing failed in two of three seeds, after 9 and 22 faults, and
only because a volume's replicas could no longer be compared. A write that is acknowledged on one disk reads back
correctly unless that very disk is lost.

## Epoch fencing

Each attempt ran against the build without fencing. The old target was cut off from the controllers, and one host could
reach only it.

| Attempt | Caught | Why |
|---|---|---|
| Drop its packets to the replicas until the new target has acknowledged a write | 0 of 6 | TCP probably delivered the revocation once the packets passed again |
| Drop them for 3 to 5 s longer, so that the links are replaced | 0 of 5 | The old target logged that a member had committed beyond its log, and gave up |
| Also cut the link between the other two replicas, so that the new epoch commits nothing | 0 of 4 | The logs show that the old target committed entries. But it had returned its requests to the host after 2 s |
| Reset the links instead, 0.8 to 1.2 s after the controllers were cut off, and submit one more write | 4 of 4 | The target still holds that write when the links return |

The wrong guess was that a missing fence would show as a stale read. The last attempt is the procedure `stalled-epoch`.
It takes an optimized path on the new target as the evidence that the new epoch has started, so that a slow machine
causes no false report.

## Copies

Erasing a disk and reading back tests one disk at a time. Payloads identify their volume and block, and
the files store them unchanged, so the check freezes all nodes and searches their files. That tests every block on every
disk at once. Remnants of deleted replicas could only hide a violation, never cause one.

## Power loss and failing disks on one machine

`xfs_io -c shutdown` makes ext4 fail all I/O and discard its page cache and open journal transaction. After a kill it is
a power loss, and under a running node it is a failed disk. It does not drop a device's write cache, because the loop
device has none that is volatile. strace delays or fails single calls on any file system.

## What the new faults found

| Fault | Finding | Outcome |
|---|---|---|
| A flipped bit in a summary beyond the volume's end | Later resyncs waited for ever for a block that no host can write | Fixed |
| A flipped bit in one node's `seen-revision` | The controller reported a rollback, and the whole cluster committed nothing | The file has a checksum |
| A damaged replica file, while the only other required replica restarts | The volume waits for an operator | Intended, and now documented |
| A flipped bit in the cluster ID of `identity.json` | The node serves nothing, but does not exit | Intended, and now documented |

Treating a damaged replica file as an empty disk would have ended that wait without an operator. It was rejected because
it discards the replica's log, and makes a file that was only moved unusable. Putting the file back and `recover volume`
both end the wait, and the simulator tests each.

Two violations on a build shortly after `c4f0ed0` remain unexplained. Both came in one run at a load average of about
100, and neither recurred in more than 7,000 later faults.

- A request took 5.4 s during a planned rollout. The check's own log shows that it was delayed by about 1 s at that
  time. It now records its scheduling delay and its connection timeouts.
- A node was found dead after it had been frozen, with nothing in its log or the kernel's. The check now reports the
  exit status.

The logs narrow both. The slow volume did not move during that wave, and its host, which resends after 1 s, had just
dropped its connection to the target's node while the check itself was stalled. The check allows 3 s for each
connection attempt. The dead node logged nothing after SIGCONT, which suggests a signal from outside while it was
stopped. A run at `2edb926` aimed at both, beside a full build and test run (`--clusters 12 --seed 600 --duration 7m
--procedures rollout,retirement --faults freeze-node`). It had 1,412 freezes, 151 rollouts and 117 million requests,
no violation, and no planned request over 217 ms.

## The operator's mistakes, for 0.2.0

The check gained unmounted, swapped and cloned disks, a second host, a second runner, five ways to restore a store, and the
upgrade in the middle of a wave. It no longer passes `accept_data_loss` to `replace node`, nor restarts a node after a full disk.

| Finding | Outcome |
|---|---|
| etcd's directories, restored beside new controllers, passed for the current store | [Fixed](store-rollback.md). The first run showed only the missing detection and no stale read, so the procedure now places a volume on the old nodes |
| With the new engine, recovery took 30 to 77 s on a loaded machine, and `verify` timed out | Scheduling noise kept the background budget at its minimum. Fixed in the engine |
| A leader judged certificates by the clock at its election | Fixed |
| `cluster up` timed out beside the running daemons of 0.1.0 | It restarts them |
| A replica on a disk that stays full was resynced for ever | It is rebuilt elsewhere after `rebuild_after`. The test that required a rebuild had been changed with the engine |

The check of deallocation first required the files to shrink by nine tenths. They shrank by 62 to 72% while other volumes
were still being filled, and once by only 83% after that: replicas share extents, and only whole ones go back to the file
system. The check now requires half, and that another volume reuses nine tenths.

Holding a node for `replace node` whenever its address changes after a crash would catch a block-level image on another
machine. It was rejected: it would also hold every crashed node that gets a new address, and miss an image that is restored in place.

## Recovery, several disks and gray failures, for 0.3.0

The check gained nine faults, four procedures, five interface scenarios, a second disk for each node, and a store that is deleted
and rebuilt. After a restore it now requires deletions and labels to survive. Four of the five new scenarios fail on bfadbf9: the
abandoned history with wrong blocks, the ephemeral disks, the secret and the second machine. The fifth, two old disks, passes on both.

| Finding | Outcome |
|---|---|
| A node that lost a tenth of its packets was not named in 90 s | Fixed: in a small fleet, its loss raised the reference that it was compared with |
| `move-replica` answered 503 for as long as another replica was retired | Fixed: it answers 409 |
| A node with two disks had no capacity for a leader that had not heard from it, so its volumes could not grow | Fixed in d52350e |
| A discard returned 77 to 89% of a volume that was written slowly beside small writes, or the next volume took up to 15% more | It failed 2 of 9 runs at 61093d6. [Fixed](aged-stores.md#a-discard-that-returns-less-than-nine-tenths) in 25d5255 |
| A healthy disk was degraded on a machine at a load average of 130 to 200, once for over 90 s | Mild symptoms must now last longer. It did not end a run on a machine with one cluster |
| A node exits if a file of each copy of the catalog is exchanged with the other | Fixed: a file's first frame decides its role |
| 0.2.0 calls a disk of 0.3.0 corrupt, and advises replacing it | The changelog warns of it |
| After its wall clock had jumped, a restarted controller took the store for a copy, and paused a rollout | [Fixed](saved-records.md#false-alarms) |

### Results

No run had a lost write, a stale read, a wrong block or replicas that differed. A cluster stops at its first violation of any kind.
The builds are release builds, and the data was in memory. The clusters ran on a 32-core machine at load averages of up to 330, and on
virtual machines. The table counts only runs that reported.

| Commit | Faults | Procedures | Store restores, and rebuilds among them | Million requests |
|---|---|---|---|---|
| 8f04622 | 1,195 | 178 | 9, 3 | 81 |
| 79abf17 | 670 | 111 | 20, 8 | 48 |
| ce64e81 | 924 | 139 | 9, 3 | 140 |
| b8e4a18 | 543 | 86 | 11, 1 | 29 |
| 684bd9c | 2,624 | 416 | 36, 11 | 312 |
| 6658662 | 132 | 20 | 3, 1 | 18 |
| cb9646e | 564 | 82 | 4, 1 | 78 |
| 61093d6 | 1,500 | 216 | 35, 7 | 212 |
| d95878d, and a build shortly after it | 887 | 140 | 9, 2 | 133 |
| 25d5255 | 481 | 75 | 4, 2 | 61 |
| fd26322 | 352 | 54 | 4, 2 | 42 |
| **[24dc1bd, after the last fix](#the-last-build)** | **742** | **108** | **6, 2** | **136** |

At 61093d6, 16 three-core virtual machines ran one cluster each, two of them across the rolling upgrade from bfadbf9. All 40 interface
scenarios and both upgrades from 0.1.0 passed. The longest request in planned work took 460 ms, and 2.9 s under overload. Five runs failed:

| Seed | Cause |
|---|---|
| 20000, 20005 | A discard returned 89% and 88% |
| 30021 | The exchanged catalog files |
| 11002 | The rollout that was paused after a clock jump |
| 1, on the shared machine | A node died 0.8 s after SIGSTOP and before SIGCONT. That takes a SIGKILL, and the check logged none. A replay has the same 1.42 s between the two signals, so the node had stopped at once and was not crashing. The kernel counted no OOM kill. The sender, probably outside the PID namespace, is unknown |

On the shared machine, at load averages of about 200, four drains under overload had a request of 5.6 to 7.8 s. The check's own thread
was stalled for 0.4 to 1.2 s at a time in those runs. No machine with one cluster exceeded 2.9 s. One run at 684bd9c ended on a disk that
was full two minutes after a full-disk fault and a power cut had overlapped. The check did not sync the removal of its filler. By hand, that
sequence brings the filler back, and a sync prevents it. The check now syncs. That run's logs were not found, so the cause is likely but not proven.

**Power losses.** Six one-core virtual machines had ext4 on loop devices, TLS and `cache_size = 0`. Three had `buffered_log`, and three also
ran etcd and a controller. `observe` ran on a seventh.

| Commit | On one machine | On all six | Million requests | Result |
|---|---|---|---|---|
| 8f04622 | 51 | 23 | 5.8 | No wrong data until a `verify` timed out, so there was no final comparison |
| 61093d6 | 91 | 47 | 4.8 | No violation. The final recovery check took 51 s |
| 25d5255 | 13 | 2 | 1.2 | No violation |
| 24dc1bd, with four cores a machine | 24 | 4 | 6.0 | No violation |

**Soaks.** Each ran for an hour on a two-core virtual machine with ext4, with `--settle-time 1s`. None had an I/O error, a violation or a
failover, and `check-soak` passed. Memory is the median by quarter, in MiB, of the two nodes that never restart.

| Run | Rollouts | Longest pause | node-6 | node-7 |
|---|---|---|---|---|
| 8f04622, embedded store | 500 | 370 ms | 48.9, 58.7, 61.1, 62.6 | 47.8, 54.4, 56.1, 56.9 |
| 8f04622, etcd | 489 | 341 ms | 44.9, 51.8, 54.1, 55.3 | 42.8, 53.4, 57.5, 59.9 |
| 684bd9c, embedded store, `cache_size = 0` | 499 | 205 ms | 14.5, 15.8, 16.0, 16.1 | 19.1, 19.3, 19.2, 19.4 |

The growth is the block cache, which fills with a node's 45 MiB of replicas: without it, the last quarter gains under 1%. The steps of
1 to 2 MiB that failed an earlier soak did not recur. A node now returns free pages periodically, which fits
[the earlier explanation](node-memory.md) but does not prove it.

### The last build

From 25d5255 on, the check ran [without its earlier exceptions](test-reviews.md#third-review). At 24dc1bd its clusters shared one machine, at load
averages of about 35 to 90, and two ran across the rolling upgrade from bfadbf9. All 40 interface scenarios and both upgrades from 0.1.0 passed. So did
seeds 50005 and 50032, whose discards had returned 84% and 79% at d95878d. The longest request in planned work took 501 ms, but
**4.9 s in a drain under overload**, now that the host with a 1 s timeout counts. The limit is 5 s. Two runs failed, with no wrong data until then:

| Seed | Open finding |
|---|---|
| 61023 | A node returned with an old second disk, which was refused. `grow` of a volume with a replica there answered 409 with "0 B of free capacity", instead of succeeding or naming the refusal. `estimate_disk_capacity` gives 0 for a disk that its node's report omits |
| 70017 | A node with I/O threads on tmpfs, and no injected disk fault, was degraded for a late disk and failed two probes, the second after about 65 s. Its replicas were not in sync within 90 s. Whether CPU starvation or the probe's own reads made it late is not established |

The goal of 5,000 faults and 200 power losses is met only by the sum over all builds.

### Mistakes of the check

- **A wrong guess hid a finding.** The refused growth was put down to the full-disk fault and excused. The logs of those runs had no
  full disk, so the excuse was reverted.
- **Overload from a host that gives up after 1 s** gave pauses of 5 to 13 s, because that host reset its queue before it drained.
  The procedure now overloads from the host with the timeout of Linux, and for a while also left out the latency of the 1 s host. The random fault
  still overloads from all three.
- **libfaketime also alters `stat`**, which seemed to explain a store that was taken for a copy. It recurred with `NO_FAKE_STAT`.
- **A call to a machine that had lost power** lasted for curl's whole timeout. That probably ended the first run on separate
  machines, in which one `verify` got no answer in 90 s. curl now sends keepalive probes.
- **The tmpfs under the ext4 images filled up** on a machine with 8 GiB, which failed every disk at once.
- **The soak measured log files that no longer exist**, so those series were always zero.

## 0.4.0

Release builds ran, mostly two clusters at a time, on four cores of a shared machine, at load averages of 40 to 200 and with up to 57% steal. The data was
in memory. No run had a lost write, a stale read, a wrong block or replicas that differed. The upgrade from 0.1.0, the soaks and the separate machines were not repeated.

| Pre-release build | Runs, and those that ended early | Faults, and their kinds | Procedures, and their kinds | Million requests | Longest planned request, and under overload |
|---|---|---|---|---|---|
| Of about c834a78f | 15, 10 | 566, all 46 | 89, all 26 | 68 | 737 ms, 3.8 s |
| 2a832840 | 7, 2 | 215, 45 | 34, all 26 | 28 | 488 ms, 2.7 s |

On each build all 40 interface scenarios passed. Rolling upgrades from 0.3.0 passed on both, and one from 0.2.0 on the second. Eight runs on the first build and six on the second had `--move-bandwidth 64MiB`.

| Runs | Why they ended | Outcome |
|---|---|---|
| 5 | A balancing outlasted the 90 s of a recovery. All volumes were healthy, and moves kept completing | At a high latency, balancing gets its minimum of 0.33 MB/s a disk. With seed 1244, 0.3.0 failed alike at the same time. The limit stays, and `--move-bandwidth` avoids that pace |
| 1 | A loop device without an injected fault was degraded, and failed two probes (seed 1276) | Like seed 70017 above. A second run of that seed passed, but ended before that episode. CPU starvation is likely, and not proven |
| 1 | The check expected a crash to resolve a rollout's start | It now requires `unresolved` and `retired` after a crash or a reboot, and posts `release`. CI runs it |
| 2 | It expected failovers beside two nodes that had stopped with the control plane | It now requires the wait, and runs `recover store --assume-current`. CI runs it |
| 1 | A volume "trusted one restarted replica" | An earlier balancing had moved a replica to a node that kept running. Procedures now wait for `replicas-balanced` |
| 1 | It expected an attached volume to grow beside nodes of 0.3.0 | It detaches that volume |
| 1 | It expected 0.3.0 to exit on a disk of 0.4.0, as 0.2.0 does | 0.3.0 opens it, and is refused as foreign. Three such disks were intact afterwards |

**Open: a host counts as its own clone.** A further run on 2a832840, which the table omits, found it once (`--seed 3009 --faults hold-bytes --procedures swapped-disks
--duration 6m --move-bandwidth 64MiB --upgrade-from` 0.3.0, after the last node's upgrade). The bytes of the host with the timeouts of Linux to one node were held for 2.0 s. The host abandoned that
association and reconnected after 1 s, and was refused as a clone. By the code and the timestamps, the released bytes answered the node's 1 s probe of the old association, whose close the check sends 0.5 s later. Its paths were new, so all but one were evicted, and a rollout's drain waited for minutes.
`status` named `delete conflict`. There was no time for a fix. `delayed_bytes_of_an_abandoned_association_are_no_conflict` is expected to fail.

## 0.5.0

A model that wrote none of the code ran release builds on four cores of a shared machine, at load averages of 70 to 260. The data was in memory, and
steal was not recorded. Most runs used 8dabf094. Those marked *later* used builds of about a0982390, which has snapshots and demotion; no run under faults used
either. No run had a lost write, a stale read or a wrong block.

| Subject | Runs | Result |
|---|---|---|
| `voldrain-audit run --upgrade-from` 0.4.0 | Seeds 5102, 5109 and 5115 (later): 79 faults, 14 procedures, 13.2 million requests | The longest planned request took 167 ms. Two failed the check of the roles, see below |
| Both releases under random faults and commands, with volumes of up to 8 TiB | 3 (one later, on ext4): 111 faults, 821,000 requests and 400,000 discarded ranges. In one, each restart of a node or controller drew its release | No violation |
| Map pages, against an exact model of writes and discards across groups, on two nodes of each release | 2 (one later): 119,000 requests, and 36 kills, resyncs, moves, comparisons and full disks | No violation |
| A restore that serves, with deltas on 0.4.0 | 8. It then got a target or a controller of 0.4.0, or lost a delta | Each completed. A target of 0.4.0 waits for the whole copy |
| Data that 0.2.0 had just written | 6, two of them under faults. Two had 36 misplaced blocks, one beside nodes of 0.4.0 | Every read was right, and the replicas ended identical |
| `grow`, on both releases and etcd | 59 growths, each with a fault or a move within 90 ms. 24 of those hit the leader or etcd | None of 27,129 reported sizes was below an earlier one |
| The upgrade of 21 nodes with `--max-exposed-volumes 0` | 1, and a second rollout with `--max-unhealthy-nodes 1` beside a lossy node | No volume was exposed in the first, whose longest request took 44 ms. The second went on, and waited for that node at its end |
| 0.4.0 returns after the first snapshot (later) | 1 node and 1 controller | Both exit, and 0.5.0 then continues with all data |
| Faults while every node's egress is saturated at 30 Mbit/s | 6 | Light volumes paused for 0.7 s at a crash or a retirement, 1.9 s at a freeze, and 4.0 to 6.3 s at cut or lossy links |
| Faults after flapping links have emptied the reaction budget | 4 | 0.2 s at a crash, 2.4 s at a retirement, and 8.1 and 8.3 s at blocked data ports. Those take 0.5 to 2.1 s without the flapping. 0.4.0 took 16 to 17 s, after more flapping |
| `import` and `export` under TLS | 10 kills, 12 simultaneous pairs, a frozen import, a full destination, bad input and four roles | Three bugs, see below. The loser of a simultaneous pair can take 30 s to fail |
| Scripts of earlier bugs | 49, with those of hung disks | 48 passed. The other expects a growth beside a hung disk, which [now waits](two-phase-growth.md) |

| Finding | Outcome |
|---|---|
| A host could attach to a shared volume during its import or export, and so got a half-imported one | Fixed |
| An import from stdin rewound a file whose start another program had consumed | Fixed |
| An export to a name with a trailing slash failed only after the copy, and left the volume attached | Fixed |
| The check of the roles lacked the routes of transfers and snapshots | It lists them, and all 40 interface scenarios pass |
| The runbook said that an older controller exits once the store has newer fields. It leads until a feature of 0.5.0 is used | Corrected |
| A node of 0.4.0 calls a log with a snapshot corrupt, and advises replacing the intact disk | The runbook warns of that |
| Nodes of 0.2.0 stopped one by one, and each replica then got misplaced blocks. Stale replicas counted as an abandoned history, and two volumes stayed degraded with disputed blocks | Open. 0.4.0 does the same. Probably the comparison of an unproven replica takes a misplaced block for a fork, which removes its vote |

**Not reached.** Two verified benchmark runs with three and four shards had no violation, but the sampled node never got enough CPU to start a second thread. So
shards that move between threads are unchecked. The copy budget ran in every catch-up, but its rates were not measured. Block devices were not imported or exported.

## Results up to release 0.2.0

The figures are for release builds, not the `dist` profile of the packages. A request is one NVMe command.

### One machine

A 32-core AMD EPYC virtual machine under unrelated load, with load averages of 80 to 140. The data was in memory, on tmpfs
or on ext4 images in tmpfs, so the times say nothing about a real disk.

| Options | Faults | Checked requests | Violations in the clusters | Longest request in planned work | Longest time to full redundancy |
|---|---|---|---|---|---|
| `--clusters 6 --seed 612 --duration 10m`, near `9005513` | 486 | 25.2 million | 0 | 580 ms | 37.4 s |
| `--clusters 4 --seed 620 --duration 9m`, at `5a57bfd` | 349 | 26.9 million | 0 | 127 ms | 10.5 s |
| `--clusters 4 --seed 636 --duration 7m`, near `daba173` | 348 | 38.8 million | 0 | 140 ms | 16.5 s |
| `--clusters 4 --seed 650 --duration 3m`, at `2b747c5` | 93 | 12.1 million | **1** | 55 ms | Not reached once |

The first two include 131 directed procedures, 48 rollouts, 9 restores of the control store, 27 starts on a damaged file and
50 power losses, 18 of them to all daemons. In the first run one interface scenario failed, because five metrics were not
yet documented. In the others all passed.

The violation is open, and lost no data. In seed 651 a node started on a full disk with one catalog file missing. That store
stayed failed after space was freed, and one volume kept two copies. `status` asked for a restart, which the check does not allow.

### Upgrade from 0.1.0

`8422b84` runs six nodes on the machine's ext4 disk. Its rollout completes one wave of three and stops the second, and the load
writes to the delta replicas. The cluster is then stopped as the changelog says, and started by the new `cluster up`. One load
runs throughout, so every later read is checked against the earlier writes. The rollout must finish without restarting a node
twice, and a second one must pass.

| Store | Volumes with a delta | Checked requests | From `cluster up` until every block was read | Violations |
|---|---|---|---|---|
| Embedded | 4 of 18 | 411,000 | 6.2 s | 0 |
| etcd, three controllers | 14 of 18 | 452,000 | 7.7 s | 0 |

### Separate machines

Six two-core AMD EPYC virtual machines with ext4 on loop devices and TLS. Three also ran etcd and a controller, and
`observe` ran on a seventh. It drained, moved and grew volumes throughout. A power loss discards the page cache but keeps direct
writes, so three nodes had `buffered_log = true`. The builds were successive ones up to `5a57bfd`.

| | 330 s | 290 s | 240 s |
|---|---|---|---|
| Power losses on one machine | 17 | 2 | 18 |
| Power losses on all six | 7 | 8 | 15 |
| Partitions | 13 | 9, one-way | 0 |
| A disk limited to 100 IOPS for 5 s | 0 | 9 | 0 |
| Checked requests | 6.0 million | 3.9 million | 2.8 million |
| Violations | 0 | 0 | 0 |

### Soak

This was measured on `2edb926`, before release 0.1.0, and has not been repeated on the current storage engine.

Three concurrent one-hour runs, each on a three-core virtual machine with eight nodes, 120 volumes and one controller,
on tmpfs. Six nodes restart in every rollout, and two are drained but never restart. Each load checked 2.5 million
requests, with no I/O error or violation, and no pause over 58 ms. Figures are the medians of the third and the last
quarter, for one daemon of each kind unless numbered. `MIMALLOC_PURGE_DELAY=0` makes the allocator return free pages
at once.

| | Embedded store | etcd | etcd, `MIMALLOC_PURGE_DELAY=0` |
|---|---|---|---|
| Rollouts | 809 | 795 | 808 |
| Controller memory, MiB | 25.2, 25.1 | 14.1, 14.2 | 13.5, 13.3 |
| Controller descriptors | 29, 29 | 31, 31 | 31, 31 |
| Store on disk, MiB (for etcd, a member) | 7.1, 7.3 | 397, 397 | 397, 397 |
| etcd memory, MiB | | 181, 172 | 175, 178 |
| Log of a restarting node, MiB | 265, 265 | 260, 260 | 262, 262 |
| Descriptors of a node that never restarts | 113, 113 | 110, 109 | 114, 114 |
| Memory of the first such node, MiB | 16.0, 15.2 | 15.7, 15.0 | 7.5, 7.4 |
| Memory of the second, MiB | **14.6, 16.4** | 16.5, 16.7 | 7.3, 7.4 |
| `check-soak` | **1 of 35 series fails** | All 44 pass | All 44 pass |

One node's memory rose by 13%, which exceeds the limit of 10%. About half of a node's memory is free pages that the
allocator retains, and that share moves up and down in steps of 1 to 2 MiB. With an immediate purge the last two
quarters are flat, and [a heap profile](node-memory.md) shows no steady growth.

## Sensitivity

Each of these builds of `2edb926` lacks one safeguard. The check failed on all five with each of three seeds, all of
which the unmodified build passed. The table gives the first violation, and the faults injected until the run ended.

| Removed | Seed 401 | Seed 402 | Seed 403 |
|---|---|---|---|
| Waiting for all required members | A drain did not complete, 3 | A block on one disk, 5 | A deposed target served, 1 |
| Catch-up of a returning replica | Stale read, 3 | Stale read, 5 | Replicas differ, 1 |
| Read confirmation | A deposed target served, 14 | A deposed target served, 10 | Stale read, 1 |
| Distrust of a restarted replica | A lone restarted replica served, 63 | Stale read, 64 | A volume stalled after an old disk returned, 13 |
| Epoch fencing | A deposed target served, 14 | A deposed target served, 10 | A deposed target served, 1 |

## The campaigns up to release 0.5.0

These campaigns found no lost write and no stale read. All but those of 0.4.0 and 0.5.0 ran on pre-release builds of 0.3.0, and missed the bugs that [0.4.0 fixes](../CHANGELOG.md). [The journal](independent-check.md) has each run.

| Campaign | Extent |
|---|---|
| Later pre-release builds of 0.5.0, with [demotion](adversarial-tests-0.5.0.md#the-first-promise-with-demotion) and in two runs [with snapshots too](adversarial-tests-0.5.0.md#the-audit-with-all-features) | 124 faults and 19 million requests in four runs, three of them upgrades from 0.4.0, without a violation. A directed run found a snapshot that lost a block to one faulty disk, which is fixed |
| Pre-release builds of 0.5.0, one for each [change of a protocol or a format](adversarial-tests-0.5.0.md), on four shared cores | 321 faults and 63 million requests in 26 runs, with demotion, snapshots, clones, reverts and upgrades from 0.4.0. One run found a snapshot that stayed corrupt, which is fixed. Two pauses under overload exceeded 5 s |
| Two pre-release builds of 0.4.0, on one overloaded machine, data in memory | 781 faults of all 46 kinds, all 26 procedures, 96 million requests, and rolling upgrades from 0.2.0 and 0.3.0. The later build had 215 faults. [12 of these 22 runs ended early](independent-check.md#040): six on outdated or wrong expectations of the check, and six on its 90 s limit for a recovery. A further run found a host that counts as its own clone |
| A later pre-release build of 0.4.0, for 10 minutes | 85 faults of 41 kinds, 11 procedures and 11.6 million requests, without a violation |
| Simulator, pre-release builds of 0.4.0 | [14,950 fresh seeds](simulator.md#fresh-seeds-for-040) in nine modes, of which two failed without a loss |
| Simulator | [A million seeds](simulator.md#campaigns-on-many-machines) over six pre-release commits. In the last 277,000, none lost a write or gave a wrong block. The last build passed 9,000 more |
| Clusters on one machine, data in memory | 10,614 faults, 742 of them on the last build |
| Six virtual machines with ext4 | 255 power losses, 74 of them without a final comparison. The last build had 28, and 6.0 million checked requests |
