# Upgrade groups

**Problem.** Without declared failure domains, replicas are spread at random, so every wave takes two replicas of some volumes. Such a volume is *exposed*: if its last full replica crashes, it waits for the wave's return. Choosing each wave greedily by shared volumes halves the count, from the 132 a wave of a random choice to 71, and cannot remove it.

All counts come from the reconciler's scenario model (`create_ungrouped_fleet` in `crates/reconciler/tests/scenarios/upgrade_groups.rs`), with 150 volumes a node and one run each. The model moves no data.

| Nodes, wave size | Waves | Exposed in one rollout, before | After the repair | Replica moves, once | Share of all replicas |
|---|---|---|---|---|---|
| 30, 3 | 10 | 819 | 0 | 794 | 5.9% |
| 100, 10 | 10 | 3,422 | 0 | 3,326 | 7.4% |
| 300, 10 | 30 | 2,136 | 0 | 2,320 | 1.7% |

After the repair every node had 448 to 453 replicas. The repair costs about one move for each volume that one rollout would have exposed.

## How groups are formed

| Option | Replicas that a 300-node fleet moves | Why not |
|---|---|---|
| A fixed number of groups, by node identifier, with no stored state | 3% with 30 groups and 9% with 10, calculated | 30 groups are smaller than a wave of 10 on any smaller fleet. A rack must also stay in one group, which no function of an identifier gives |
| Stored groups, each domain joining the smallest | 3%, calculated | It ignores where the replicas already are |
| **Stored groups, each domain joining the one with which it shares the fewest volumes** | **1.7%** | Chosen |

A group has at most a tenth of the fleet, so that placement always has a choice and a cluster of up to 10 nodes is unaffected. New nodes are empty, so they fill groups for free, and growth regroups nobody.

The group has no version in the node's record. With one, the first assignment after a restore of the store would have hidden a newer record that a node still had to report.

## Wrong guesses

- **Ending a greedy wave when its group is complete** looked sufficient. On a fleet whose repair had not finished, the greedy choice took nodes from many groups, and each remainder then ended a wave early: 43 waves instead of 30. With a canary, free padding fragmented other groups and exposed volumes again. The planner now makes the greedy plan first. Only if that shares a volume does it give each group without shared volumes its own waves.
- **Moving the replica on the fuller node**, as the repair of failure domains does, also moves targets, and the repair started during a rollout's final rebalance. The target counts then ended outside their tolerance. The repair now moves a replica that is not the target's, and waits for the rebalance.
