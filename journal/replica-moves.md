# Replica moves

Placement was decided once, so an outage left two replicas in one failure domain for good.

- **A stored pair of replica identifiers, not a state machine.** The membership rules already add, promote and trim
  members safely. The pair only chooses which member is surplus. Kept in memory, it would let a new leader trim the
  half-built destination.
- **A higher replica count is pending until its replicas are in sync.** Writing it at once would stall a
  single-replica volume on the higher `min_copies`.
- **No oscillation.** A repair lowers the number of shared domains, and a balancing move leaves its destination emptier
  than its source was.

On the reconciler's model, with 30 nodes and 900 volumes, repair takes exactly the least number of moves, and a tenth
more nodes end within 5% of the mean. The alternatives were reasoned about, not built.

## The cost to hosts

`bench patch-cycle --scenario placement` with 8 nodes on one 8-core virtual machine and one ext4 disk, at 6,700 IOPS. Each pair is
p99.9 in milliseconds and its control's. Every run took the least number of repairs and had no wrong answer.

| Machine | Data | `move_bandwidth` | Steal, and in the control | Repair | Balance | Seconds |
|---|---|---|---|---|---|---|
| A | 4 GiB | | 0%, 0% | 29, 4.5 | 136, 4.6 | 14 + 16 |
| A | 4 GiB | | 16%, 23% | 1,393, 37 | 31, 35 | 21 + 18 |
| B | 1 GiB | | 4%, 4% | 24, 3.3 | 30, 19 | 5 + 11 |
| B | 1 GiB | 4 MiB | 10%, 21% | 4.2, 24 | 5.8, 57 | 31 + 88 |
| B | 1 GiB | | 17%, 23% | 14, 21 | 18, 31 | 4 + 10 |
| B | 1 GiB | 4 MiB | 12%, 40% | 27, 45 | 21, 117 | 39 + 84 |
| C | 1 GiB | | 0%, 0% | 15, 2.2 | 4.1, 2.0 | 4 + 9 |
| C | 1 GiB | 4 MiB | 5%, 7% | 3.0, 9.3 | 4.4, 19 | 21 + 91 |
| C | 1 GiB | | 40%, 43% | 59, 38 | 2,146, 120 | 8 + 18 |
| C | 1 GiB | 4 MiB | 14%, 28% | 14, 56 | 66, 64 | 28 + 92 |
| D | 1 GiB | | 51%, 58% | 166, 140 | 217, 135 | 15 + 34 |

In the run of 1,393 ms one node's shard did not run for 1.4 s, for an unknown reason. The run of 2,146 ms failed on `silent-path`
events. A ratio below 1 only shows that the control had more steal.

- **The first guess was the shared disk.** Eight budgets of at least 16 MB/s add up to about the 100 MB/s that A copied. On eight
  machines with a disk each, the ratios were 1.36, 1.19 and 0.18 in the repair and 1.22, 3.1 and 1.47 in the balancing. That decides
  nothing: the load's machine had 15 to 29% steal, and the controls were 59 to 186 ms. Two of those runs failed because a node was
  degraded for its round trips, once the node that was being filled. The first failed in its rollout, through a faulty restart script.
- **Fewer moves at a time** would not help a real node. One move of a large volume already uses the whole budget. Not built.
- **A limit on the receiver**, for copies that restore no redundancy, in requests of 64 KiB. In its two quietest runs it lowered the
  repair's p99.9 from 15 and 24 ms to 3 and 4, for six times the duration. It is off by default: at 4 MiB/s a node with 20 TiB would
  fill in two months, and a drain that needs a copy would wait too.

[Deferrable work](background-budget.md) later met the goal by default. Before it, 330 nodes in memory needed 4,031 repairs and 15,529 balancing moves, and the rollout no delta.
With it (24dc1bd, on a busy machine) they needed 4,064 repairs in 4.3 s, again the least, and 15,168 moves in 18.5 s. A time limit of 480 s ended that run in
its rollout, so it has no report.

## Sparse volumes

Balancing planned nothing, silently, when volumes were larger than an overcommitted disk's free space. The controller does not know a
replica's written bytes, and reporting them would add to every report. It now bounds them by what the source's whole disk uses, which
is enough until disks are half full, and the command names the nodes that it passed over.

## The rules of release 0.5.0

### Placement and capacity

| Task | Command |
|---|---|
| See used, allocated and placeable bytes | `voldrain get capacity` |
| Move one replica | `voldrain move-replica db --from node-2 [--to node-7]` |
| Change the replica count. Lowering it to 1 first compares and repairs the replicas | `voldrain set volume db --replicas 3` |
| Give new nodes their share | `voldrain rebalance --replicas [--dry-run]` |
| Stop or continue background work | `voldrain background pause`, `resume` or `status` |

A new replica goes to a failure domain and an upgrade group that its volume does not use, and there to one of the least full disks. All rebuilds of a lost node start at once.
With more than 32 nodes, a node takes more than two of them only if the others have as many. A move
adds the new replica, catches it up and only then deletes the old one, also across a change of leader. A volume that
grows beyond a node's free capacity is moved first. Such a growth reserves nothing, so it can wait for capacity; `grow` to the
current size cancels it.

### Background work

| Work | Runs | Result |
|---|---|---|
| Failure-domain repair | By itself, when another domain has space. Meanwhile the volume is `healthy`, and `status` names it | No two replicas share a domain |
| Upgrade-group repair | By itself, while no rollout is running. `background status` counts the volumes, and `rebalance --replicas --dry-run` lists the moves | No two replicas share a group |
| Balancing | After `rebalance --replicas` | Each node is within 2% of the mean allocation, or no move helps. It waits for a node that becomes unschedulable meanwhile, unless you repeat the command |
| Verification | For each volume once in `verify_interval` | A volume whose replicas differ is `degraded`. Its target moves only after a failure, so it blocks a drain of that node |

Background work yields to hosts. While they use a disk, it gets only what other copies leave of that disk's budget, unless
`move_bandwidth` sets another rate for moves. A node takes part in at most four moves at a time, and nothing starts while a rollout
has retired a node. Benchmarks has the cost.

Urgent work runs faster. A move that a drain, an evacuation or a resize waits for is limited only by `move_bandwidth`. A move whose volume has lost a
replica runs at the pace of a catch-up, and so does a verification that is half an interval late.
