# What bounds the patch cycle

**Problem.** Run 300 nodes and 45,000 volumes, find what bounds the worst pause, and fix it. Current figures are in docs/benchmarks.md. This entry has the runs that led there. None had an I/O error or a violation.

## Where a pause can be measured

| Machine | Result | Lesson |
|---|---|---|
| 32 cores shared with compilers (load average 180), 300 nodes | Worst pause 5.5 s, which **failed** the 5 s check. The generator itself ran 3.4 s late | Without the generator's own delay this would have looked like a catch-up bug |
| The same under `nice -15`, 30 nodes | 481 ms, control 179 ms | No help |
| 8 cores, 30 nodes, 26,000 IOPS | 82 to 712 ms, control 45 to 212 ms | The nodes took 5.9 cores, 230 µs a request. Thirty processes at under 1,000 requests a second each batch nothing, and the profile is flat kernel wake-ups and TCP |
| 8 cores, 7,800 IOPS | 23 and 58 ms on two machines, control 7 and 40 ms | Usable for comparing mechanisms |
| Separate 2-core machines | The control's slowest request is 40 to 100 ms in every 100 ms | Good for time, transactions and faults. Cannot resolve 50 ms |

What bounded the pause on one machine is in [synchronized-bursts.md](synchronized-bursts.md).

## Three faults found, none in the switchover

**Two spikes made a replica "persistently slow".** In 5 of 8 runs the cluster needed about 47 s to become healthy after a catch-up of under 1 s. The rule was "slow samples, consecutively, for 10 s". On a quiet volume, two samples 10 s apart are consecutive. The replica was dropped and quarantined for 60 s. Now it also takes 8 samples. The wait has not recurred on one machine.

**Every returning node was declared impaired.** At 300 nodes on separate machines, the catch-up took 15.1 s, of which 10 s were that penalty. Wrong guesses: the copies saturating the disk; connection attempts left over from the silent period. Logging each member's failure showed all 64 first resyncs of each node as `Unreachable` a second after its return, and a few for 2 to 3 s. The node sets up about 580 TLS links and 940 host connections on 2 cores. The 30-node runs hid this, because their catch-up ended inside the 2 s settling time. A syncing member stalls nothing, so it is no longer evidence against a node: 7.3 and 8.3 s, with more data to copy.

**The pacer sat at its minimum.** It shrinks the window on any hold over 10 ms. With a write latency of 8 ms most holds are longer, whatever the window. 1,431 moves took 3.0 s and 112 transactions, and 1,659 took about 6 s at twice the load.

| Option | Verdict |
|---|---|
| A threshold relative to the shortest recent hold | Not built. The network's tail (p99 of 6 times the median) would still shrink the window in every interval, and an overloaded first batch would become the reference |
| A larger fixed minimum | Not built. It would also apply to 30 nodes on one machine, where the median hold follows the window: 1 ms at 8, 3 to 4 ms by default, 9 to 19 ms unpaced |
| A minimum of a quarter of the node count | **Chosen**. 1.3 to 1.7 s and 48 to 61 transactions. The limits for each source, destination and host still apply |

The median hold rose from 10.3 to 15.1 ms between those runs, and the write latency from 7.9 to 10.2 ms, because the load also rose by a third.

## Not settled

- **Pauses of 230 to 250 ms**, on moved volumes in the run and in the control, looked like Linux's 200 ms minimum retransmission timeout. The later runs set `net.ipv4.tcp_rto_min_us=20000`, but the load changed too, so its gain alone is unknown. The sockets do not set it.
- **A returning node still loses some first resyncs.** At 306,000 IOPS, 161 replicas were dropped and retried 2 to 4 s after their nodes returned. The likely cause is link setup outlasting the 2 s grace of a syncing member. It costs catch-up time, and may explain part of the 42 s at 1,000 nodes.
- **Just after the 1,000-node run ended**, one status call showed only 501 nodes online, while 5,000 hosts disconnected and the cleanup began. All were online again within a minute, and no volume was degraded. At the same point of a later 300-machine run, 7 nodes were offline for 30 to 60 ms. The leader shared its machine with the benchmark, which was collecting results.
- The benchmark first waited for the whole cluster to be healthy before its control. One overloaded node among 300 blocks that forever, so it now waits 10 s and says how many volumes are degraded.

## Mechanisms on a second machine

Before preparations were spread, on an 8-core machine, the worst pause of moved volumes in the move was 9 to 16 ms by default, 27 to 28 without pacing, 13 to 50 with a window of 8, 7 to 19 without batching, 15 to 24 without preparation and 17 to 25 without the handoff. In the shutdown it was 21 to 28 ms by default and 76 to 101 without retirement. Turning batching off shortens the hold because it paces moves one at a time; on etcd, at 16 ms a transaction, 1,500 moves would take 24 s.

## Three waves on 300 machines, at d2cb3b6

The first attempt to create the volumes was refused, because one machine's links were failing. That machine then had 42% steal time and a synced write of 7 ms, and holds a replica of every one of the ten longest pauses, in the run (1.2 to 1.8 s) and in the control (0.8 to 1.1 s). The run before it, at the same rate on other machines, had 533 ms in the waves and 553 ms in the control. So these runs compare machines more than versions.

| | Before the bursts were spread | After |
|---|---|---|
| Drain | 1.3 to 1.7 s | 1.5 to 1.7 s |
| New host connections | 2 to 3 | 0 |
| Retirement | 1.0 to 1.3 s | 0.7 to 0.8 s |
| Creating the volumes | 27 s | 12 s |

The benchmark chose the victim on which the fewest volumes depend alone. That was a node of the first wave, so it had all its replicas but only 36 targets.

## Moves that nobody needed

With 1,000 nodes and 150 hosts on one machine, 9,000 targets moved outside the wave. The likely cause: a host took over 3 s to connect to all nodes, so targets were sent toward nodes that it had reached, and nothing cancelled such a move when the host arrived. It is now cancelled.

## A kill that stalls a volume until the node returns

One mid-wave kill in three at d2cb3b6 paused a volume for 2.3 s. The first guess was that the victim held the last replica of a volume with two in the wave, but the benchmark avoids such nodes. The second was a delta on the victim. Ten runs with 20 nodes reproduced it once, at 3.4 s: the stalled volumes had all three replicas in the wave. The drain gives such a volume one new replica, after the benchmark has chosen its victim, and it had landed there. No full replica was running, so the wait is correct.

## Three waves on 300 machines, at 2edb926

The first attempt to create the volumes was again refused, because one machine's links failed. The controller later declared two nodes impaired, which probably accounts for the failovers beyond the killed node's. The ten longest pauses are on seven different targets, nine of them bystanders, and the control's are as long.

The slowest request took 15 s when the third wave began, and grew steadily to 30 s in the control after it, while no volume paused for more than 1.6 s. That is the shape of a volume whose open-loop rate exceeds what it can complete. The report does not name the volume, so this is not proven.

Among equally safe victims the benchmark now takes the node with the most targets. It took the first name before, which after two waves was a node with 36.
