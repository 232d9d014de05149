# Severity, probes and the cap

**Problem.** With the [first verdict](degraded-nodes.md), a disk at 200 IOPS passed its probe, 0.6 s of noise cost 150 failovers, and
targets and the rollout's gate each kept a rule of their own for slow disks.

| Question | Choice | Rejected |
|---|---|---|
| What a probe proves | Reads of the log file top the disk up to its usual request rate | Writes alone: the log batches them. In the simulator, a disk at 240 of the needed 434 IOPS passes without the reads and fails with them |
| Rare wrong verdicts | Mild symptoms need 12 rounds, severe ones 3 | Two rounds for severe ones, which the goal of 500 ms needs: in the simulator a single stall of 300 ms then gets a verdict |
| Cheap wrong verdicts | Paced switchovers, and failovers only behind a backlog or after 3 s | A handoff in every case (by reasoning): it adds its timeout of 100 ms to a real fault |
| Light load | The controller compares the latency of nearly idle disks | The targets' rule of 10 s and the gate's rule, which ignored the cap and had no probe. The targets' timeout of 1 s remains |
| Several disks | The verdict names one disk, and a second fault widens it to the node | A verdict for each disk: more state for a rare case |

## On 16 machines

c35e6f6, 8 virtual cores each, 22,000 IOPS, two nodes away, each fault for 20 s. Their hypervisors were oversubscribed, with up to
59% steal in a minute. The slowest request was 435 ms in the 35 s before the first fault. The thresholds of a probe outside voldrain were fixed
beforehand: 40% steal in a second, or 200 ms for a timer, a round trip or a synced write.

| Fault | Slowest request, ms | Remark |
|---|---|---|
| Disk at 200 IOPS | 4,821 | A node in its probe filled the cap for 4.7 s. The disk failed its probe, and returned after the fault |
| Cut between nodes | 1,274 | |
| A tenth of the CPU | 355 | It passed its probe during the fault: without targets, the quota sufficed |
| Hosts cut off | 1,275, and later 6,347 | A second node was degraded, and its targets failed over to the unreachable one |
| 10% of sent; of received packets lost | 407; 434 | |
| 0.1% loss everywhere | 409 | |
| Power loss | 866 | |

Twelve verdicts or failed probes, on five nodes, had no injected fault. In eleven the probe showed 57 to 67% steal on that node. The twelfth, for failed links,
fell into a stall of the whole network, with requests of 4.5 s. Other machines' probes show it, but that node's does not, so it is not excused.

The two bad rows led to a cap that far worse evidence may double, and to failovers that check the hosts' paths. Reports of a silent path
now last 20 s, since a node needs 16 s to notice a lost host. A host withdraws one by using that node for another report. These were tested only in the simulator.

## The control plane

c35e6f6 on 8 cores: 8 nodes, three controllers and three etcd members in namespaces, 4,000 IOPS, mid wave. Slowest request in ms:

| Victim | Slow disk | Slow CPU | Sent loss | Received loss | Power loss |
|---|---|---|---|---|---|
| The leader | 66 | 24 | 28 | 27 | 22 |
| An etcd member | 13 | 16 | 9 to 15 | 8 | 14 to 73 |

A cut of the leader from a node took 191, and from an etcd member 10. The power loss of the leader and a node took 3,316 to 3,782, and with an etcd
member 3,338 to 3,615 (three runs each). About 2 s are the election. Keeping a closed link as evidence for the new leader gained under 0.2 s, probably
because the leader also waits 1 s for proof of a restored store.

Ten power losses among 40 nodes on those 8 cores, with ten more away, took 1,659 to 2,041 ms in four runs. Each of these runs also had false verdicts
while its volumes were created. The one that was examined was for failed links, 1.2 s after all links began to connect. The links of new
volumes now get 3 s. In three alternating runs on an overloaded machine, that took `node-degraded` events from 11 to 14 down to 0, and failovers from 175 to 355
down to 15 to 30. The rest came from nodes declared offline, so such links no longer count as closed either.

## Wrong guesses

- That a throttled disk is always late. With large log writes it was late for 40 to 77% of the time while its backlog grew, so its verdict took 2.4 s.
  Targets now report the age of the backlog for each peer.
- That a long backlog is always a fault. After slow disks across the fleet, the last one still has one.
- That the rest of the fleet is a fair reference for loss. A loss in both directions raised its own reference, and was missed among six nodes.
- That a thread's CPU time excludes steal. Nodes on machines with steal looked busy, which exempts them. It is [subtracted now](backlog-and-noise.md).
