# Where the time goes at full size: the second run of 0.5.0

**Question.** In [the first run](full-size-first-run.md), a few slow machines among 300 paused volumes for up to 30 s. Load shedding and the bound on each volume's wait [cured that on 150 machines](slow-machine-pilots.md), which had half of the steal. Do they hold
with 299 peers, 45,000 volumes and twice as many slow machines: at 400,000 IOPS, with 2 million offered, and in a rollout with a crash? Does the leader keep up? Fewer machines cannot answer that, because the worst of 300 machines sets the pause.

**Answer.** They hold for slow storage nodes. No run had an I/O error or a wrong read, none needed an intervention, and with 2 million IOPS offered the fleet carried 1.66 million with a worst pause of 3.1 s. At 400,000 IOPS the
worst pauses of four runs were 1.0, 1.3, 3.8 and **8.7 s**. The last two were on volumes whose **host** ran on a stalling machine, which nothing in the cluster can mask.

## Method

The machines and the command are those of [the first run](full-size-first-run.md#method), with `--step-timeout 50s` and a fresh fleet for each run. The build is a plain release build of f16e3672 with the change of da04da11. **Each column is one run,**
on the same machines within 14 minutes. Steal averaged 11 to 13%, against 18 to 27% in the first run, and the worst machine had 59 to 65%, against 58 to 70%. So a part of the gain may be the quieter machines. A pilot on 13 machines came first, and all took 352 core-hours.

| Run | OPTIONS |
|---|---|
| Wave | `--layout uneven --iops 400000 --away 30s` |
| Seed 3 | The same with `--seed 3 --away 15s` |
| No demotion | As seed 3, with `--demotion=false` |
| Overload | `--layout uneven --iops 2000000 --away 15s` |
| Rollout | `--layout automatic --iops 400000 --away 15s --scenario rollout-run --victim worst`, with `--max-pause=60s --settle-time=5s` |

## Results

| | 0.4.0 | Wave | Seed 3 | No demotion | Overload | Rollout |
|---|---|---|---|---|---|---|
| Worst pause, s | 28 | **8.7** | **1.3** | 1.0 | 3.1 | **3.8** |
| Longest stall of any machine's probe, s | | 2.1 | 0.44 | 0.38 | 0.97 | 1.3 |
| I/O errors | 64 | 0 | 0 | 0 | 0 | 0 |
| Failovers without a fault: under load; in the prefill | 5,731 with its control | 0; 0 | 0; 0 | 0; **152** | 0; 0 | **2**; 0 |
| Switchovers | | 4,830 | 3,640 | 2,851 | 9,157 | 16,744 |
| IOPS, thousands | 403 | 406 | 407 | 406 | **1,657** | 385 |
| Reads checked, millions | | 24 | 15 | 14 | 86 | 50 |
| Read p50; write p50, ms | 19; 23 | 13; 17 | 12; 17 | 11; 15 | 111; 135 | 11; 15 |
| Read p99; write p99, s | 15; 13 | 0.25; 0.32 | 0.20; 0.72 | 0.16; 0.17 | 5.2; 6.0 | 5.0; 5.0 |
| Round trip outside voldrain: p50; p99; longest, ms | | 3.5; 85; 7,799 | 3.7; 73; 651 | 3.5; 65; 518 | 20; 154; 1,966 | 3.3; 67; 3,113 |
| Cores of a machine: computing | | 0.45 | 0.46 | 0.44 | 0.73 | 0.46 |
| Sending | | 1.46 | 1.48 | 1.47 | 1.85 | 1.47 |
| On disk | | 0.10 | 0.10 | 0.10 | 0.07 | 0.10 |
| Waiting | | 1.50 | 1.51 | 1.58 | 0.95 | 1.56 |
| Stolen | 0.82 of 5 | 0.52 | 0.48 | 0.45 | 0.45 | 0.44 |
| Packets a request on loopback, which is [1.55 to 1.8 times the true count](packets.md) | | 13.2 | 13.5 | 13.4 | 5.0 | 13.8 |
| Nodes that shed load at the end | | 29 | 18 | 17 | 57 | |

A request's limit is two round trips: 7 ms, and 41 ms in overload. A request that is unsent after 5 s is dropped, so a p99 near 5 s is the backlog of the busiest volumes, whose rate exceeds their depth of 64 at this latency. In the rollout that
was 5% of the requests. With seed 3, the median volume's pause was 37 to 50 ms in each phase, and that of the worst 1% was 0.3 to 0.4 s.

Seconds until half, 90% and all of a wave's ten nodes had finished, after the limit, which is counted as [in the first run](full-size-first-run.md#results):

| Run | Drain | Retire | Catch up | Sum for the last | Why the last was last |
|---|---|---|---|---|---|
| 0.4.0 | 0.1: 3.8, 5.4, 6.8 | 0.1: 0.9, 3.1, 10.4 | 3: 3.9, 9.4, 85 | 102 | |
| Wave | 0.07: 4.1, 4.7, 4.7 | 0.12: 8.8, 9.0, 9.0 | 3.6: 6.7, 8.0, 9.7 | **23** | The retirement waited for a delta that replaced a replica on the stalling machine. A commit took 52 ms. One node kept shed replicas |
| Seed 3 | 0.04: 1.7, 1.8, 1.9 | 0.05: 1.9, 2.4, 2.4 | 3.2: 4.5, 4.8, 5.4 | 9.7 | Close behind the median |
| No demotion | 0.04: 1.4, 1.5, 1.5 | 0.05: 0.7, 0.8, 0.9 | 2.4: 2.9, 4.4, 5.0 | 7.3 | Not established. One node kept shed replicas |
| Overload | 0.16: 7.6, 7.7, 7.8 | 0.19: 4.9, 5.3, 5.5 | 4.2: 13.5, 13.5, 13.5 | **27** | Close behind the median. One node kept shed replicas |
| Rollout, wave 1 | 0.1: 3.0 for all | With the drain | 2.1: 3.0, 4.2, 5.5 | 8.5 | 49% steal |
| Wave 2, with the crash | 0.1: 4.7 for all | | 2.9: 4.2, 5.2, 6.5 | **11** | 60% steal |
| Wave 3 | 0.1: 2.3 for all | | 2.3: 2.6, 3.6, 12.6 | **15** | 63% steal |
| Wave 4 | 0.1: 4.6 for all | | 1.7: 3.7, 5.4, 8.5 | **13** | 60% steal |
| Wave 5 | 0.1: 2.8 for all | | 2.3: 2.8, 3.4, 5.4 | 8.1 | 2.5 times the median's data |

The rollout restarted the leader's machine. The node that was killed in its second wave held no volume's last replica, because the waves were upgrade groups.

## What stands in the way

| Goal | Result | Obstacle, and the measurement that shows it |
|---|---|---|
| No pause over 5 s | Missed in one run of five | All 20 longest pauses of that run were on the hosts of one machine, which had 62% steal. Its probe outside voldrain got no answer for 2.1 s, and the run's longest round trip took 7.8 s. The longest pause's three storage machines stalled for at most 24 ms, and its target reported no wait. That machine's node had shed its targets and two thirds of its replicas' load before, and shed the rest within the pause. The report still calls it the product's pause, because it is four times the stall. The hosts' own requests and that node's probably filled the machine's queue |
| A pause of 1 s, or twice the machine's stall | Met in the run without demotion only | With seed 3, the five longest pauses were on targets of two slow machines, at 2.6 to 5.7 times their stalls. A node sheds its targets only after a second of saturation, and a target's wait cannot be masked before that |
| A wave of 10 s | Met in four of nine waves | The last node's machine had 49 to 63% steal in four of the rollout's five waves, and 90% of the nodes needed 6 to 10 s. The drain is paced, and takes at least 1 s |
| 2 million IOPS | 1.66 million, and 1.6 to 1.8 million in each 5 s | Sending took 46% of each machine, and computing 18%. The median round trip outside voldrain rose from 3.5 to 20 ms, and at 120 ms a request a volume's depth of 64 carries 530 IOPS, which the busiest volumes exceed. A request already takes only about 3.2 packets for its six messages |
| No failover without a fault | 2 under load, and 152 in one prefill | In that prefill, one node's links to 34 peers failed. That is lasting evidence by the rules, and its machine had 63% steal in the rollout |

## Findings

- **Demotion by itself gained nothing here.** In the one pair of runs the worst pause was 1.3 s with it and 1.0 s without, and the worst 1% were about equal. On 150 machines it was 0.57 against 1.3 s. Since load shedding, the longest pauses
  wait for a target's or a host's machine, which demotion cannot mask. The higher write p99 with it goes with one hot volume's backlog. Its standing deltas added 1.5 s to the retirement, and the wave took 2.4 s longer, which misses their limit of 2 s.
- **Load shedding causes most switchovers,** and leaves volumes on two replicas: 1,000 at the end of the first wave's run, and 3,500 in overload. That is the price of the short pauses.
- **The leader's event loop** used 0.41 cores with seed 3, and 0.75 in overload. It would limit a fleet of 1,000 such nodes.

## The last changes, on 60 machines

**Question.** After this run, the shard threads' limit, the sending thread, the cache of replicas and the drain beside a shed replica changed. Do they lengthen the pause on noisy machines? One machine has no steal of its own for each node, and 60 suffice to have a few slow ones.

**Answer.** No difference exceeds the spread between runs, although both runs without a condition paused longer with the later build. The later build is 83da346e, which also has the rule for bulk writes and the client's rate limit. The method is that of
[the pilots](slow-machine-pilots.md), with waves of two nodes, or five with the hog. Steal averaged 11 to 16%. No run had an I/O error or a wrong read, and all took 46 core-hours.

| Each figure is one run | Worst pause, s: before; after | Wave, s | IOPS, thousands | Failovers in the prefill |
|---|---|---|---|---|
| 80,000 IOPS | 0.59; 1.5 | 3.0; 4.1 | 86; 86 | 0; 0 |
| The same with seed 3 | 0.71; 0.90 | 4.4; 3.5 | 86; 86 | 0; 0 |
| Two machines lose 85 and 90% of their CPU | 0.96; 0.88 | 10.8; 7.4 | 86; 86 | 0; 168 |
| 400,000 offered | 1.3; 1.3 | 9.4; 6.8 | 345; 359 | 0; 0 |

The later build counts packets on the right interface: 7.2 a request, and 2.8 in overload. The node's CPU time is the same in both builds. In both overloaded runs the benchmark reported that the drain had copied about 20 MB without need. No
replica was added, so those bytes were probably catch-ups of shed or lagging replicas, which that check cannot tell from a drain's.
