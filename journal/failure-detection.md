# Failure detection

**Problem.** A killed node must fail over within 250 ms and a frozen one within 2 s. But the controller sees the
same symptoms when its own link resets, when it is paused and when it has just been elected, and 45,000
needless failovers would be worse than the fault.

| Option | Why not alone |
|---|---|
| A closed stream means failure | a reset of the controller's links fails over the whole fleet |
| Heartbeat timeout only | 250 ms would give false failovers under load |
| Targets' reports only | nobody reports a node that holds only targets, and a target with broken links blames everyone else |

We combine them. A crash closes the stream and the replication links together, so two independent observers
agree within milliseconds. The controller's view alone needs 1.5 s, and 30 s when it has lost a third of the fleet.

A failed link between two nodes that both send heartbeats has two suspects. The links form a graph, and the
detector blames a greedy vertex cover of the nodes with two or more failed links. One rule thus covers a blocked
inbound port, blocked outbound links and a stalled disk. A link counts only after a later heartbeat from both
ends, or a crash would look the same. A member on a healthy node is dropped only after 450 ms, which is one
heartbeat and one check with some slack, so that a faulty target is replaced before it drops good replicas.

## What the tests found

- The grace for returning nodes applied only to new streams. When four of nine nodes came back one by one on
  open streams, the first return ended the mass-loss state and the rest were declared offline: 58 false failovers.
- A target that reached no member got a delta replica at once, which it could not reach either. Deltas now wait
  for the same 450 ms.
- A target first followed only hosts that had lost a path to it. After a restart or a failover there is no such
  event, and I/O stalled for good. The rule is now level-triggered.

## The rules of release 0.5.0

### Offline nodes

Nodes send a heartbeat every 100 ms. An offline node's targets fail over and its replicas are dropped. After
`rebuild_after` they are rebuilt elsewhere.

| Observation | Offline |
|---|---|
| Its stream closes | At once if a target has lost it too; after 50 ms if no target has a link to it |
| Two nodes have closed their links to it | Once a heartbeat is 75 ms late, or later if [recent stalls](bounded-reactions.md#timeouts-follow-the-network) explain that |
| No heartbeat | After `heartbeat_timeout`, less any pause of the controller |
| Over a third of the nodes are out of contact | With a target's confirmation, or after `mass_loss_timeout` |
| The leader is new | Only with a target's confirmation, for `election_grace` |

A node closes a link after three TCP timeouts and 200 ms without an acknowledgement, or three times the longest recent
silence. That needs the low retransmission timeout. A frozen process keeps its links, and may lose its targets before it is offline.

A failover prefers a replica that has not restarted, on an unlabelled node that the hosts reach. If every in-sync replica
is lost and a delta remains, the volume is restored on the stale replica that left last, or on a new one if those are retired.

### Members

Targets also report single members that time out, which the controller drops where `min_copies` allows.

| Report | Evidence |
|---|---|
| Unreachable | Its link has closed |
| Timeout | It owes a reply, and its link has delivered nothing for 1 s, or 5 s if no member makes progress |
| Stalled | It has the request, its disk has finished no write for 1 s, and another member's has |
| Slow | It is not busy, and alone holds a write for 1 s. Not if over a quarter of the disks that the target uses on other nodes are late, and these span three nodes or include another member's |
| Refused | Its storage has failed, or its node lacks the replica |

A replica is **busy** if its disk moves 48 MiB/s, or if it is late although the disk's own writes are fast. An unreachable
member on a healthy node is dropped after 350 ms, or 3 s if its volume is new. One that fails again within a minute rejoins after 250 ms to 16 s.

An idle shard probes one link every 500 ms, and reconnects a link that owes a reply and is silent for 3 s. A target also
moves when its hosts reach only another replica.

### The leader

A standby takes over from a leader that is silent for `leader_timeout`. A poll of etcd that takes half of that restarts the timeout, and it takes over after six such polls.

With etcd, a leader resigns if its timers run at half speed for 3 s, if most nodes fall silent, or if most have not connected
10 s after its election and nodes reach a standby instead. For the first two reasons it does so at most once in 10 minutes, and for the last at
intervals that double from 30 s to 10 minutes. After a resignation it leads again only if no other
controller takes over. One whose certificate has expired comes last. A process that has followed no leader yet waits
1.5 `leader_timeout` for the standbys, which need no witnesses.

### The pause of a failover

`status`, the events, the web page, the metrics, a rollout's report and its health gate all show the same duration: how long a request
that a host sent at the start of the outage had to wait, whether or not a host sent one. It ends when the volume serves again.

| The former target's node | The pause starts |
|---|---|
| Crashed, froze or was cut off | At its last heartbeat, so up to 100 ms early. If it lost only the controller, hosts waited less |
| Did so while no controller led | At the previous leader's last heartbeat. A controller that did not watch that leader as a standby counts from its own start |
| Stayed in contact, as with a failed disk | When the leader learned of the fault. The target reports earlier waits itself |

The time that a host needs to switch paths is not included. If several failovers follow each other, the one that served has the whole pause.
The outage of a volume under load is also listed among its waits.
