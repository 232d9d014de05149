# Wave planning

**Problem.** A wave moves 1,500 targets, and each has at most two possible destinations. Choosing them one at a
time can pile targets, or a few hot volumes, on one node.

All figures come from `cargo run --release -p voldrain-reconciler --example measure_core`, on a busy 32-core machine.

## Greedy or flow

Each row is 20 random waves with heavy-tailed load. The optimum comes from a separate bipartite matching.

| Moves | Planner | Optimal | Worst excess, in targets | Mean peak load | Slowest |
|---|---|---|---|---|---|
| 450 | greedy | 6 | 1 | 3,165 | 0.06 ms |
| 450 | flow | 20 | 0 | 3,182 | 0.14 ms |
| 1,500 | greedy | 0 | 2 | 4,151 | 0.20 ms |
| 1,500 | flow | 20 | 0 | 4,163 | 0.57 ms |
| 4,950 | greedy | 1 | 2 | 4,675 | 0.54 ms |
| 4,950 | flow | 20 | 0 | 4,681 | 2.4 ms |

We expected greedy to herd. It does not: with two choices it stays within two targets of the optimum, about 1%
of a node with 150. Flow is the default because it is optimal by construction for 0.4 ms more, and because
`rebalance` needs its augmenting paths anyway. The `planner = "greedy"` switch was [removed](reconciler-structure.md#removed-switches).

The flow planner is a semi-matching and not a general minimum-cost flow, since load is not a flow: a volume
cannot be split. Hot volumes are placed first, by load. The first round of augmenting paths leaves them alone,
and a second moves them only while that lowers the maximum count. Peak load ends within 0.6% of greedy's.

## Commands that arrive separately

A drain is so quick that the first node's targets have moved before the second command arrives, some onto the
second node. Five nodes of 30, three seeds, optimum 122:

| Interval | Busiest node | Targets moved twice |
|---|---|---|
| up to 100 ms, within the window | 122, 122, 122 | 0 |
| 300 ms or 1 s | 122, 124, 123 | 36 to 40 of about 500 |

So the 150 ms window mostly saves second moves, and balance is good without it. It also makes a cluster that is
stopped as a whole move nothing. It costs every drain and every SIGTERM 150 ms.

## Moves in a rollout

A target whose other replicas are all unpatched moves twice. With three replicas that is a third of the
volumes, so 1.33 moves a volume. The last nodes are then empty, and for many small waves on an even layout the
rebalance adds at least 4/27, which gives 1.48. Uneven layouts, with totals including the rebalance:

| Variant | 30 nodes, waves of 3, two seeds | 300 nodes, waves of 10 |
|---|---|---|
| Patched first, else the last wave | 1.59, 1.58 (waves 1.46, 1.43) | 1.53 (waves 1.44) |
| Also start with nodes that have few targets for their replicas | 1.57, 1.57 (waves 1.29, 1.29) | 1.53 (waves 1.26) |
| Also prefer the latest patched node below the mean | 1.57, 1.57 | 1.53 |
| The second, but any unpatched node instead of the last wave | 1.60, 1.60 (waves 1.30, 1.29) | 1.56 (waves 1.26) |

The order of waves shifts work from the waves to the rebalance, and barely changes the total. The third variant
was a wrong guess: the planner already prefers the emptier node, which is the later one. Preferring the last wave saved
0.03 moves a volume, but on 300 real nodes it doubled the targets of the last nodes.

## Bringing the total under 1.5

The final rebalance now accepts a tolerance, and first makes the direct moves to nodes below it. In five of six
layouts its moves equalled the sum of those nodes' deficits, which is the lower bound, and in the sixth it made 3 more.

| Variant | 30 nodes, waves of 3 | 300 nodes, waves of 10 | Most targets on a node, of 300 |
|---|---|---|---|
| Tolerance 10%, any unpatched node | 1.54, 1.55 | 1.504, 1.500 | 277, 278 |
| Tolerance 10%, the latest unpatched node | 1.51 to 1.53 | 1.475, 1.482 | 332, 310 |
| The same only if all candidates are after 30% of the waves (kept for 20 waves or more) | | 1.475, 1.482 | 313, 279 |
| The same with tolerance 20% (kept for fewer waves) | 1.468 to 1.491, ten layouts | | |
| Tolerance 10% above the mean and 20% below, the latest unpatched node | 1.50 to 1.53 | | |
| Tolerance 10%, and a local search that swaps nodes between waves | 1.50 to 1.55 | | |

The local search was a wrong guess. It lowered the deficits from about 1,050 targets to 750, but the empty nodes
then had to take targets from nodes with none to spare, so the rebalance needed as many moves. It also blocked the
core for over 100 ms. No variant reached 1.5 at 30 nodes with a tolerance of 10%. Three waves of 10 need 1.69.

## The lower bound

An independent review, by a model, asked whether a better planner could reach 1.5 moves at 10%. For a fixed order of waves, each
volume has a least number of moves for each replica on which it may end. Choosing those replicas within the
tolerance is a transportation problem, so a linear program gives the exact minimum for a planner that knows the
future and ignores the balance between waves. Five layouts of 30 nodes, drawn as in the test, in waves of 3:

| Order of waves | Exact balance | Within 10% | Within 20% |
|---|---|---|---|
| Most replicas first, which approximates ours | 1.56 to 1.58 | 1.506 to 1.526 | 1.466 to 1.480 |
| By name | 1.57 to 1.60 | 1.53 to 1.56 | 1.49 to 1.53 |
| Fewest replicas first | 1.61 to 1.64 | 1.59 to 1.62 | 1.57 to 1.60 |

With this order no planner reaches 1.5 at 10%, and ours (1.468 to 1.491) is within about 0.01 of the minimum at 20%.

Another order can reach it. 1,500 random swaps between waves, each judged by the linear program, lowered the minimum at
10% to 1.473, 1.485 and 1.486 on three layouts. That took over 25 minutes each, ignores the number of delta replicas, and
leaves a real planner a margin of about 0.02. It was not built: `rebalance` gives an exact balance for about 0.1 more
moves a volume.

## Figures of release 0.2.0

From a model of the nodes on simulated time, with 150 targets a node:
`cargo run --release -p voldrain-reconciler --example measure_core`.

| Case | Result |
|---|---|
| Drain of 1,500 targets, 15 ms a transaction, pauses of 2 or 50 ms | 1.16 s, 42 transactions |
| The same with 300 ms a transaction | 6.1 s, 21 transactions |
| Busiest receiving node | at the optimum in 60 of 60 waves |
| Rollout of 30 nodes in waves of 3, 10 uneven layouts | 1.47 to 1.49 moves a volume, the rebalance included |
| Rollout of 100 nodes in waves of 5 | 1.49 |
| Rollout of 30 nodes in waves of 10 | 1.69 |

## Very hot volumes

With 12 volumes at 500 times the load of the other 438, on 27 nodes, the plan put two on one node (11,630 IOPS against
6,590) in a case that a plain greedy plan avoided by the luck of its ties. Forbidding count-balancing shifts above the highest
load was not enough. The planner now also redirects chains of up to three hot volumes, and is within a tenth of that greedy
plan in all of 200 seeds.

## Volumes that lie wholly inside a wave

The greedy choice now ranks a node first by the volumes that it would enclose, and bounded swaps then repair the last
waves, which get the leftovers. No volume is enclosed at 300 uneven nodes, 45,000 volumes and waves of 10.

Following each node's index, a plan of that size took 640 ms on the reconciler's thread, where it delays failovers. One
pass over the volumes into compact arrays takes 114 to 121 ms. Both are from a test build on a machine that was
compiling, so only the order of magnitude counts.

Copies are made one wave ahead. Further ahead, a destination could be retired before its copy has finished.

## The rules of release 0.5.0

### Waves

A wave takes the nodes of one upgrade group, which share no volume, so it can be smaller than `--wave-size`.
If the groups are smaller than half of `--wave-size`, or their repair is unfinished, a wave takes the nodes that share the fewest volumes.

A volume with three or more replicas is **exposed** while a wave leaves it only one full replica. It still writes to two disks, but a crash of that
replica's node stalls it until a node of the wave returns. `--dry-run` counts the exposed volumes of each wave, and `--max-exposed-volumes` limits them.
The limit also counts replicas that are absent for other reasons. It shrinks a wave, and holds it if even a single node exceeds the limit.

The rollout avoids the worse case of a volume with all its replicas in one wave. It moves one of them out during the wave before, and gives a new
volume a replica outside the next wave if there is room. A wave must leave `min_copies` nodes running, so a cluster of three needs `--wave-size 1`.

A node that is offline or has another team's drain label is passed over, and the rollout waits for it at the end. A drained node whose command
has not started returns to service if a volume needs it after another failure.

The rollout ends with a rebalance, which brings each node within 10% of the mean target count, or within 20% after fewer than 20 waves.

### Maintenance windows

`--until` and `--timeout` end the window, and the runner then exits with 3. A wave starts only if it is expected to end inside the window.
That estimate comes from the latest waves with the same command. Until a wave has been measured, give one with `--wave-time`. A new
`--wave-time` also overrules the earlier waves, until the next one is measured.

A rollout that stops keeps its progress. That holds for the end of the window, `pause`, Ctrl-C and a lost runner. Nodes whose command has not started
return to service. The others stay retired until their command has ended and they have restarted.

At the end of the window or a `pause`, the runner first waits for its running commands and checks, and up to 15 minutes for a controller to take
their results. Ctrl-C ends it at once, which leaves the nodes of its running commands `unresolved`.

### The report

```sh
voldrain rollout report --label kernel-6.12                                # a summary
voldrain rollout report --label kernel-6.12 --format html > report.html    # or json, csv
```

The report has who did what, each node's timeline, and for every volume its moves, its longest wait with the cause, and
its time with fewer in-sync replicas than it should have. The HTML file has plots and needs no server. The control store
keeps the last 8 reports, up to 48 MiB at about 110 bytes a volume. A change of leader does not affect them.

- Volumes are measured while the rollout is at work, whatever the cause of a wait, and not between its windows.
- A wait is the longest that a request took at the target, or that a move held I/O. A failover counts with its whole
  pause. A time in which a volume under load was unavailable counts as one wait. Time in the host and in its network is not seen.
- A time in which a node's process did not run counts for all its targets that had requests. Waits at a volume's own rate
  limit are not counted.
