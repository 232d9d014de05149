# A rollout beside slow and degraded nodes

**Problem.** [At full size](full-size-0.4.0.md), 90% of a wave's nodes had caught up after 9.4 s and the last after 85 s, and the next wave would have waited for it. About 2,000 volumes were degraded whenever that was checked, while the health gate allows 45. A rollout of that fleet would have been held for most of the night.

| Option | Effect |
|---|---|
| Raise `--max-degraded-volumes` | It also hides a dead node, and a restarted node that is degraded still holds the rollout |
| A fixed timeout for the catch-up | It is wrong for every other reboot time and load |
| Wait only for the volumes that the next wave shares with the slow node | Each upgrade group shares about 27 of the node's 450 volumes, so some are nearly always unfinished |
| **Tolerate a bounded set of running nodes** | Chosen |

The bound is 2% of the fleet, which is six of 300 nodes. The 2,000 degraded volumes were the replicas of four or five. A bad patch must still stop the rollout, so at most a tenth of the restarted nodes may be affected: a degraded canary holds it, and so do two nodes of the first ten. Offline nodes are never tolerated, because a patch that does not boot looks the same.

A node is slow 5 s after half of its wave is done, which follows the load and the time away without a setting. It keeps the rollout's label, so it gets no target while it copies.

**The cost** is that the next wave can expose the volumes that it shares with a tolerated node, until that node has caught up. They still write to two disks. `--max-exposed-volumes 0` or `--max-unhealthy-nodes 0` trades the time back.

**Measured** only in the scenario model (`rollout_tolerance.rs`): beside a node whose copies never finish, the next wave is retired within 7 s of the restart. It was held without a bound before. The gain on real machines is not measured yet.
