# Telling a stall from a power loss

**Problem.** In a [rollout on 150 machines](slow-machine-pilots.md#150-machines), the network of one running node stalled for 430 ms. Its peers closed their links, the node counted as offline for 55 ms, and its 187 targets failed over.
The goal is no failover without a failure, while a power loss on a quiet network pauses I/O for at most 400 ms.

**The two goals conflict for a first stall.** A node whose packets are all lost looks like one without power until it returns. To meet 400 ms the leader must decide after about 220 ms. Only history can tell the two apart.

## Why history did not help

The timeout followed the node's own heartbeat delays of the last minutes, and the delays that a tenth of the nodes had had in the last seconds. But in a large fleet each long stall is on another node. In that run, the probes' round
trips were 61 ms at p99 and 152 ms at p99.9, and the longest network stalls were 515 ms on one machine and 35 ms on the median one.

| Option | Verdict |
|---|---|
| **Three times the fleet's second longest heartbeat delay, halved every 2 minutes** | Built. Nodes that are degraded or shed load do not count. It also extends the time in which failed links must reconnect, or the stalled node could lose its targets by that rule instead |
| The same without a bound | Failed an independent test: after two nodes had frozen for 1.3 s, a power loss paused I/O for 3.3 s instead of 1.8 s. The extension now ends at 1.5 s. That test was not repeated |
| The fleet's longest delay | Rejected by reasoning: one faulty node would slow the detection for all |
| No verdict from closed links, so that a power loss counts as a [stalled target](demotion.md#a-stalled-target) | Rejected. A power loss then took 425 to 466 ms in four runs, against 319 ms, and 1.5 s in the simulator's test, whose volumes have no demotion |
| Peers that still receive the node's data tell the leader | Not built. It needs a new message, and helps only when a queue delays the node's packets |

## Both sides

Thirty nodes in network namespaces served 900 volumes at 4,000 IOPS of 4 KiB, on tmpfs and five cores of a busy Xeon machine. An nftables set with a timeout dropped all packets of one node. The "earlier stalls" were two of 250 ms on
other nodes, 20 s before. The new build had no bound of 1.5 s yet, which these stalls do not reach. No run had an I/O error or a wrong read.

| Case | Build | Runs in which the node failed over | Slowest request, ms |
|---|---|---|---|
| 430 ms, after earlier stalls | 932d26bc | 3 of 3 | 339, 366, 372 |
| | New | 1 of 3 | 553 and 549, and 543 with the failover |
| 430 ms, on a quiet fleet | 932d26bc | 1 of 1 | 689 |
| | New | 3 of 3 | 396, 406, 447 |
| 4 s, which stands for a power loss, after earlier stalls | New | 2 of 2 | 678, 708 |

The earlier stalls themselves failed a node over in five of six cases with 932d26bc, and in one of six with the new build, which has no history for the first of them either. A stall of 250 ms delays a heartbeat by 150 to 250 ms, so the tolerance is near the limit for one of 430 ms.

**A false failover costs little.** In six of eight runs the hosts were served sooner than the 550 ms that waiting for the node took, and in one later. The node's 90 replicas then caught up by copying 0.2 to 0.5 MB. On 150 machines the longest reported pause of the 187 failovers was 785 ms.
The real cost is that those volumes have one copy fewer until the catch-up ends, which matters most in a wave. A large fleet has stalls far more often than power losses, so it gets the slower detection, which stays well inside the promise of 5 s.

On a quiet network the new rule costs nothing: [the fault benchmark](../docs/benchmarks.md#faults) meets its four goals. Its first three runs of each fault alone used b593ebc6 with switches for [removing heuristics](remaining-heuristics.md), all unused, and the others 83da346e.

## Failovers that remain

- **A first stall on a quiet fleet**, or soon after an election, because a new leader has no history.
- **A first burst on a slow network.** In the first 5 s of a limit of 12 Mbit/s on 24 nodes, one of 12 runs had a failover with 932d26bc, and none of 12 with the new build. That difference proves nothing. The simulator's test still fails as expected, and has no failover without the verdict from closed links.
- **A machine with a CPU hog**, which caused 139 failovers in a pilot's set-up. The leader's log shows that node offline dozens of times, many of them after the whole `heartbeat_timeout`, so its hosts gained by the failovers.
- **A machine with half the bandwidth that it needs**, which caused 128. Two such nodes had been shedding load for 2 to 3 s, and had lost their links with 15 and 24 peers. Their remaining targets failed over with pauses of at most 0.4 s. A switchover would have waited for those links, so this was left alone.

A stall of 250 ms also passed for packet loss twice in these runs, because its retransmissions can touch three rounds. The node's targets switched over, and it was excluded for 5 s.

## Wrong guess

- That a false failover lengthens the pause. With 30 nodes it usually shortened it.
