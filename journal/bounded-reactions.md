# One rule for every automatic reaction

**Problem.** With 2 million IOPS offered, the controller excluded up to 136 of 300 nodes and made 1,600 failovers a second. Any two failed links of 299 condemned a node, a link failed after one silent second, and nothing
limited the sum. [The egress window](egress-window.md#each-cure-alone) has each cure's gain.

## Evidence

| Option | Verdict |
|---|---|
| A fixed grace period of 1.5 s for failed links, as in a prototype | A cut link paused I/O for 1,766 ms instead of 610 |
| No link verdict while failures are widespread | A dead rack looks the same, and the first half second of congestion looks like one dead node |
| Timeouts from the slowest peer's round trip | With 299 peers under steal, one is always slow, so every timeout would be long |
| **Timeouts from the delay of what has arrived, at the tenth of the peers or nodes that is slowest** | A queue delays replies before any timeout expires. A dead node or a cut link delays none, so those keep their fast reaction |

A node is blamed for failed links if a tenth of its peers fail, and twice as many as the median node's. Two links that stay cut suffice too, or a small cluster that is split in half would never decide.

**Wrong guess:** that the window and the timeouts would also cure a shortage of CPU. With 30 nodes on 32 saturated cores, three runs still had 183 to 622 failovers, against 0 to 1,041 for 0.4.0. They came from one to five statistical
verdicts: on a saturated machine some node is always an outlier, and looks exactly like one with a CPU quota. What differs is whether the others have time to spare, so nodes now report that. Ten nodes on four cores, with 90,000 or 120,000 IOPS offered and at most 93,000 completed, then had no verdict in three runs, after one in one run. The runs on 32 cores were not repeated, and
[the pilot](congestion-pilot.md) still excluded a machine for a slow disk in 3 of 10 overloaded runs.

**Wrong guess:** that congestion causes only network symptoms. On 20 virtual machines at 300 Mbit/s, with four times the load that they carried, one run had 65 failovers and 8 verdicts, against 2,375 failovers for 0.4.0. All were for a slow disk,
on machines with steal whose disks never stalled for over 73 ms. Waits for the egress window had counted as a disk's backlog, and the late round trips that identify a starved process were being discarded.

## The budget

It is a token bucket that covers one faulty node in 100, because the existing caps on verdicts do not cover drops that single targets ask for. Facts are exempt: an offline or restarted node, and a failed or hung disk.
So is a volume that has stopped serving, because no reaction can make it worse, and a wait would break the bound on pauses. The second step of an admitted failover is therefore exempt too. In the model, 180 tokens
allowed 401 reactions when a third of the nodes looked slow at once.

**Wrong guess:** that a target always reports its stall. One whose data ports are blocked gets no request, so it waited for an empty budget, and [a check](independent-check.md) saw pauses of 8.1 and 8.3 s. A required member that has failed for 2 s now
counts as a stall. The model then moves those targets within 3.5 s. That was not measured again on real processes.

## Real failures during congestion

One run each at 24 Mbit/s, on four cores.

| Fault | Reaction | Worst pause |
|---|---|---|
| A node loses power | Offline after 2.1 s; its 62 targets fail over, and no other | 7.2 s, on another node's busy volume |
| One link is cut | 8 drops and 10 switchovers | 8.2 s. The grace period was then limited to 2.5 s |
| One node, or four, limited to 12 Mbit/s | None | 3.7 s; 5.1 s |

## The rules of release 0.5.0

### One rule for every reaction

A drop, a move, a failover, a delta or a rebuild adds load. So one that leaves a **running** node needs all of these:

| Requirement | Meaning |
|---|---|
| Evidence that stands out | Timeouts follow the network, and a node is compared with the fleet and with its own number of peers |
| A destination that is doing better | A target that still serves does not move to a draining, drained or congested node. Deltas and rebuilds prefer a node that is not congested |
| Room in the fleet's budget | Three reactions for each replica of a mean node, for one node in 100, and at least 64. It refills in 60 s. `status` warns while it is empty |

An offline or restarted node and a failed or hung disk need none of them, so a dead rack is left at once. A volume that has stopped
serving, or whose required member has been unreachable for 2 s, does not wait for the budget. Nor does a delta or a replica that a drain needs, and a drain retries a dropped replica after 1 s if the target has no other destination.

### Timeouts follow the network

The times on this page are those of a quiet network. Only replies and heartbeats that have arrived extend them, so a dead node extends none.
A **peak** is the longest recent round trip, halved every 5 s. It counts for all peers or nodes if a tenth of them, and at least two, have had it.
A **stall** is the longest recent delay of a node's heartbeat, halved every 2 minutes. The fleet's second longest counts for all nodes, without those that are degraded or shed load.

| Where | Timeouts | Rule |
|---|---|---|
| Node | Member, link, and the hold limit of a volume | Longer by 4 times the peak, and by at most 8 s |
| Node | A silent link | At least 3 times the peak |
| Controller | `heartbeat_timeout`, and the time that a failed link has to recover | At least 8 times the peak of the nodes' round trips or of late heartbeats, up to 8 s and 2.5 s |
| Controller | A heartbeat beside closed links, that of a stalled target, and the time that a failed link has to recover | At least 3 times that peak. Also 3 times the stall, up to 1.5 s |
| Controller | A host's report of a silent node | While the node or the fleet is congested, or most nodes are short of CPU, the host must repeat it for 1.5 s |
