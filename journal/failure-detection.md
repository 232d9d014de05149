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
