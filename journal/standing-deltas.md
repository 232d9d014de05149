# Standing deltas

**Problem.** A late member can be demoted only if `min_copies` others remain. A wave of 10 takes one replica from 4,500 volumes, and those would again wait for the slower of their two nodes, throughout the night.

**Decision.** Such a volume gets one delta beyond `min_copies`. The existing rules for deltas already promote one and retire a replica in one transaction, so the change is only the desired count, a bounded wait, and a way to give the space back.

The scenario model gave these figures for one wave of 10 among 300 nodes and 45,000 volumes. It has a store latency of 5 ms, copies nothing and has no network, so it shows only the controller's share.

| | Without | With standing deltas |
|---|---|---|
| Drain command until retired | 1.19 s | 1.22 s |
| Uncordon until in sync | 0.15 s | 0.36 s |
| Deltas | 0 | 4,499 |
| Transactions | 83 | 137 |
| Volume records written | 14,961 | 23,993 |

The retirement hardly grows, because volumes whose target is elsewhere get their deltas while the drain's moves are being paced.

## Choices

- **No event for each delta.** A night would log 135,000, in a log of 20,000.
- **The wait is not stored.** A new leader starts the 2 s again, which only delays.
- **Yielding.** Dropping all standing deltas whenever any volume is unplaced would let one volume that can never be placed turn them off for the fleet. The controller instead frees just enough on one eligible disk. A standing delta also stays out of the 5% headroom that needed deltas may use, so yielding is rare.
- **A node on which the volume has just failed gets no standing delta.** Otherwise a cluster with one faulty spare node would add and drop deltas in a loop.
