# Shedding the load of a slow node

**Problem.** In [the first full-size run](full-size-first-run.md) the longest pauses, 7 to 30 s, shared a few machines that could not carry their share. Such a node counts as congested, which excused its late replies, so it stayed in service. [Two earlier cures](link-congestion.md#what-300-machines-showed) judged CPU steal, and their verdicts came and went.

**Question for many machines.** Does a verdict on the waits that hosts feel single out those machines among naturally noisy ones, and how soon does it relieve them? [The pilots](slow-machine-pilots.md) have every run.

**Decision.** A node for which many volumes wait, while few wait for the others, sheds its targets and then its busiest replicas, and gets them back slowly. [The manual](../docs/failure-detection.md#a-node-that-cannot-carry-its-load) states the rule. It replaces the verdict on late round trips, and includes that on repeated stalls.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The evidence | The sum of the volumes' waits, each up to 500 ms | Steal: a byte limit causes the same pauses without any. Round trips: the egress window holds them near 80 ms while requests wait for seconds behind it, and noisy machines that keep up have as long ones. The oldest wait, which nodes already reported: one deep queue has it too |
| Which end of a link | The end with more waits in all | Both: each healthy node has links to all slow ones |
| How much | A third of the load remains after each step | Excluding the node: it then has no request that a host waits for, so only a probe can measure it, and a probe returns all load at once. Light volumes that stay in sync measure it for nothing. Loads are skewed, so the first step took about a quarter of the replicas in the pilots |
| The bound | One node in ten, and the hold | The reaction budget: it covers one node in 100, and two slow nodes of 60 emptied it |
| Targets | All leave, and return with a `rebalance` | Only the busiest: demotion does not mask a target's stalls, so light volumes gain too. Not measured |

## Gain

**The simulator** has 12 nodes with twice the bandwidth that their 1,200 requests a second need. One or two then get a fraction of it, in both directions. With demotion, one seed:

| Slow nodes, and their share of the need | Slowest request | Normal again after |
|---|---|---|
| One at 60% | 2.9 s | 6 s |
| Two at 30% | 4.4 s | 8 s |
| One at 15% | 4.5 s, with 8 failovers for failed links | 7 s |
| All at 60% | 19 s and growing, with no reaction | |

**Real processes on one machine**: 20 nodes in network namespaces on five shared Xeon cores and tmpfs, 1,250 volumes and 4,100 IOPS. Two nodes get `tbf` of 10 Mbit/s with a queue of 1 s each way, about 40% of their need, at once. Each figure is one run, and none had an I/O error.

| Build | Worst pause, s | Requests over 1 s ended after | Failovers |
|---|---|---|---|
| cb455f0f | 3.9 | 10 s | 63 |
| The first version, with 2.1 s for each step, two runs | 6.4, 5.6 | 10 s | 0, 66 |
| Steps at twice the final rate, with and without the verdict on late round trips | 3.8, 2.6 | 4 s, and again in a probe; 6 s | 47, 58 |
| 7b3538f6 | 4.2 | 8 s | 60 |

So this rig shows no gain. A sudden limit fills the queue before any window reacts, so cb455f0f excludes those nodes too, for late round trips or failed links. It reproduces the onset, and not the lasting saturation of the fleet runs.

**Sixty machines** with 4 AMD EPYC cores, 9,000 volumes and 86,000 IOPS. Each cell is the worst pause of one run in seconds, with its I/O errors. "All" includes the changes to flow control and drains of the same day.

| Slow machines | cb455f0f | The first version alone | All, with the first version |
|---|---|---|---|
| Natural steal, up to 55% | 2.7, 1.7 | | 0.52 |
| A real-time process takes 85 and 90% of two | 32 (612), 7.7 | 5.8 | 0.85 |
| Two at 70 and 100 Mbit/s, of the 170 that they need | 37 (298) | | **18** |
| None, with five times the load | | | 1.3 |

The 18 s were those of hosts on the machine with 70 Mbit/s. It had got the older verdicts first, whose probes flooded it: every shard of every peer sent it 50 barriers a second, and all its replicas caught up at once. That led to the deletions below.
With five times the load, 12 nodes of 60 shed their targets, each pushing others closer to their limit. That cost 2,400 switchovers, and the cap ended it.

On 150 machines, c70b82a3 had no I/O error, and worst pauses of 0.57 s with natural steal, 3.4 s with the real-time process, 3.2 s with the byte limits, 2.1 s in a rollout and 4.3 s in overload. The overload had 9,347 switchovers, although three quarters of the nodes had almost no waits: the verdicts stayed at twice the cap, and each that ended made room for another. Nodes beyond the cap now move only their busy targets, **which only the reconciler's model has tested.**

## Failovers without a fault

**693 link verdicts and 272 failovers in the full-size set-up.** The 129 verdicts that the event log still had came while volumes were created, before any load, and 112 ends of them were on five nodes. A link of a new volume had 3 s to connect before it counted against its node, but counted as cut after 1 s, and two cut links degrade a node. The failovers were all the targets of two such nodes. Why those links were slow was not recorded: each node was making 600 TLS connections. A link that only new volumes need now has 15 s for either verdict.

**264 failovers in the rollout run.** They followed six verdicts on running nodes, whose evidence the event log had lost. Two of three runs on 60 machines had about 200 each, from one severe verdict on a noisy machine, which failed over all its targets. A target that serves and has a destination now switches over, unless it waits behind a disk that demotion does not mask, or its node's links fail. The later runs on 60 machines had none under load. On 150, one machine's network stalled for 430 ms, which looks like a power loss, and its 187 targets failed over in at most 0.8 s. Waiting longer would miss the goal for a power loss.

## Which heuristics remain

Each was switched off in one build, for `bench patch-cycle --scenario fault --nodes 8 --volumes 320 --hosts 16 --iops 12000 --mix small --probes 0 --duration 5s` on five shared Xeon cores. The cells are the slowest request of one run in ms, with that of the control.

| Fault | Goal | With late round trips and growing backlogs | Without them, and without starved disks and noise | Without late round trips and growing backlogs only |
|---|---|---|---|---|
| `power-loss` | 400 | | **441** (65) | 364 (62) |
| `send-loss` | 250 | | 121 (54) | 56 (11) |
| `node-cut` | 750 | | 41 (37) | 61 (61) |
| `host-cut` | 1,200 | | **3,004** (87) | 736 (25) |
| `slow-disk` | 500 | 168 (56) | 122 (60) | |
| `slow-cpu` | 500 | 270 (110) | 196 (62), with no verdict | |

The code of those heuristics takes no part in a power loss or a host cut. Compilers shared the cores, and while most CPUs are 90% busy a host must repeat its report for 1.5 s, which probably explains the 3 s.

**These rules had no valid run of this benchmark at the time**, and [have one now](../docs/benchmarks.md#faults). Two runs of 67eaa64d shared their cores with a load average of 140, and their controls were 0.1 to 2.1 s. In the table's order they took 471 and 812, 394 and 417, 325 and 5,160, 933 and 3,426, 1,885 and 585, and 289 and 238 ms.

| Heuristic | Result |
|---|---|
| Late round trips, their backlog and noise, the CPU probe, and the barriers to degraded peers | Deleted. A node that is short of CPU and keeps up now stays in service, with a p99 of 95 ms instead of 40 in that run |
| A growing backlog on a disk | Kept. Without it a request behind a disk of 40 IOPS took 508 ms in the simulator, and 555 without demotion, instead of under 400 |
| Noise, light load and late disks | Kept. A quiet machine cannot show a need for the first, and the rollout's gate uses the others |
| Starved disks | Kept. Without it the simulator's disk of 250 ms stayed in service while all round trips were late |

Failure detection had 3,200 lines and 124 constants in 19 files, without unit tests: `degradation/`, `failed_links`, `failure_detector`, `reactions`, `silent_paths`, `repeated_stalls`, their state, `target/health`, `link_silence`, `health_meter` and `cpu_probe`. The deletions left 3,050 and 119 in 17, and shedding adds about 600 and 20. So the total has grown.

## Wrong guesses, and what is open

- **That moving the targets always helps.** A follower receives as many bytes as a target, so an inbound limit needs the second step. A step that waited 1 s to take effect and 1 s for new evidence was too slow, so severe saturation counts throughout.
- **That a ratio tells an overloaded fleet.** With 17 of 20 nodes at 24 Mbit/s, the two busiest still stood out fourfold. The upper quartile now has an absolute limit. On 60 machines it stayed below a seventh of that limit, even at five times the load.
- **That nodes without waits have room.** In a fleet of three, every volume waits for the slowest node, and two nodes shed load under a uniform overload. Below six nodes the round trips must stand out too. Three nodes also do the same work, so chance decided whether one counted as overloaded, and it shed replicas after 2 to 5 s in the simulator. It now keeps them, and paces its volumes.
- **That failed links exclude a node.** They keep the replicas that targets still reach, so such a node must shed load too.
- **A switchover needs the slow node's reports.** Behind a queue of 1 s they call the other members failed, and the targets leave only by the failover for failed links.
- **That a drain should take back a shed replica that is its only destination,** to save a whole copy. With three nodes of ten retiring beside one at 3 Mbit/s, that paused a volume for 8.8 s. In the simulator, beside a node with a quarter of
  the bandwidth that it needs, the drain raised the longest request from 46 ms to 12.7 s. It now copies the volume, and that request takes 0.17 to 0.32 s with four of six seeds. With the other two, a second node saturated for 1.9 and 2.7 s
  until it shed load, because the nine remaining nodes were nearly full. Placing the copy by load instead of by fill changed nothing in the case that was examined. The test's first limit of 1 s came from one lucky seed: it now applies to a fleet with room, and 5 s to the full one. The cost is the copy's time, for the volumes that have two replicas in a wave and the third shed. Upgrade groups leave none.
  An independent test found that the first version looped if the shedding node was the only schedulable one: it removed the new replica as a surplus one and added it again, 3,488 times in 25 s. A last resort is now never a surplus.
- **Hosts on a slow machine** gain only what its node sheds.

## The rules of release 0.5.0

A node **sheds load** if many volumes wait for it while few wait for the others, whatever the cause: CPU steal, a slow interface, a limit on packets.
`get nodes` shows the state `shedding`, and `describe node` and `status` give the evidence. The events are `node-shedding` and `node-relieved`.

Targets report each volume whose oldest request has waited for 120 ms, and the node that it waits for. A wait counts up to 500 ms, against the end of the link that has more waits in all.
A node is **saturated** if their sum is at least 1.25 s, 8 ms for each of its replicas, and four times that of the fleet's upper quartile. No node is while that quartile reaches the first two limits itself, because the fleet then has no room.
With fewer than six working nodes, most volumes wait for the slowest one anyway. It must then also answer half of its round trips late, four times the share between the others, while the CPUs of most nodes are under 90% busy.
Each second of saturation takes one step:

| Step | Effect |
|---|---|
| 1 | Its targets switch over, the busiest first, to replicas that shed less and are not saturated. Drains, failovers and new members prefer other nodes, and neither `rebalance` gives it any work |
| 2 to 4 | The replicas with two thirds of its remaining requests are no longer required, where `min_copies` allows. They get standing deltas |
| 5 | The same for all its replicas |

A node that does 1.5 times the median node's work, and nearly as much as any node that keeps up, takes only the first step, and so does one of only three working nodes. A drain that has no other destination gets a shed replica back and moves the target there, so that volume can pause for seconds.
At most one node in ten sheds load, rounded up, or twice as many at three times the threshold. Those further nodes move only the targets that are busier than their mean, and the others when their replicas are shed. That cap replaces the fleet's budget for its moves and drops, and not for its deltas.

After 20 s without saturation the latest step is taken back, and the first after 60 s. Each relapse within 10 minutes doubles that time, up to 320 s. Targets return with the next `rebalance` or rollout.
Replicas that are shed `rebuild_after` after the first ones were are rebuilt elsewhere. The verdict outlasts a restart of the node, and a new leader clears it.

A rollout neither waits for shed replicas nor counts them as lost redundancy. A node that starts to shed replicas after the rollout has restarted it counts as unhealthy.
