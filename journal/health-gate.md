# The health gate of a rollout

A node that returned with a slow disk looked healthy, and the rollout went on to the next wave within milliseconds.

## What "no worse than at the start" stores

| Option | Fault |
|---|---|
| No baseline: judge only restarted nodes (c1b56fe) | Sees neither a node that dies beside the rollout, nor latency |
| Counts at the start | A start during a catch-up of 400 volumes allows 400 others to degrade all night |
| Every degraded and slow volume's id | A dead node is 450 ids, and an overloaded fleet 45,000, in a record that is written at each step |
| **Chosen:** the unhealthy nodes, up to 1,000 ids that they do not explain, and one latency | |

The latency is that of the volume at the tolerated rank, 0.1%. A fleet that is slow at the start raises the limit to
twice that. The pause limit is not raised like this: a failover just before the start would set it to a minute.

## What was not obvious

- **A gate needs time to see.** Nodes report 10 s windows every 2 s. Without a settle time the next wave starts before
  the returned node is in any report. It costs 5 minutes in 30 waves, and is skipped without load.
- **A pause is over before the gate looks.** It happens in the drain, 3 minutes before the next wave. So a pause holds
  for 5 minutes. The 20 longest are stored with the rollout, and a new leader starts the 5 minutes again, because its
  clock may differ. Kept only in memory, the hold ended with the very failover that a bad wave can cause.
- **An idle disk reports its last mean for ever.** The slow first writes after a boot would hold the rollout without end,
  so the peers' measurement of that node must agree.
- **The check runs before the catch-up.** After it the node is already in service: every write waits for its replicas.
- **A wave in progress is not released by the gate.** That would move its targets twice, and raise the latency again.
- **An unrelated dead or degraded node does hold the rollout**, through its 450 volumes. Going on would put many of them
  on one full replica. A cordon or `rollout accept` says that somebody knows.

## Which nodes wait

Only drain labels hold a node for another team. A cordon for a failing disk can last for weeks, and is the signal by
which an operator excuses a node. Passed-over nodes keep their wave's number and are regrouped at the end. Returning to
each as soon as it is free would cost a wave for each.

Two unfinished rollouts may not share a pending node. Passing over would make that safe, but a mistyped label would
then reboot the fleet twice.

## The control plane

Standbys are registered nowhere, so the runner adds its client's endpoints to the leader's etcd endpoints. A wave takes
one such machine, which is stricter than five members need and costs nothing in 30 waves.

## Two findings with other causes

- A wave with a single-replica volume waited 599 s. Its old replica stays for 10 minutes as the only path that an
  absent host knows, and counted as out of sync. It no longer does.
- A volume with `min_copies` 1 stayed unavailable after the upgrade from 0.1.0. A cold start reproduces that only if the
  volume stopped with one replica in sync, as the changelog's "stop any `rollout run`" invited. That wait is a
  guarantee, so the steps changed and the rule did not.

## What a wave costs

30 nodes on one machine that was compiling (load average 40 to 115 on 32 cores, ext4, synced write 3.1 ms), test build,
etcd, 3,000 uneven volumes of 512 KiB, 5,000 verified IOPS, waves of 3, default limits. The overhead is the time from one
wave's start to the next, less the time away.

| Waves | Away | Overhead, with the 10 s of settle time |
|---|---|---|
| 1 to 3 | 180 s | 13, 12 and 14 s |
| 4 to 9 | 5 s | 17, 16, 20, 51, 19 and 19 s |

Thirty waves in 3 hours allow 180 s. The catch-up is far smaller than a real node's, so this shows only that the rollout's
own steps leave that time to it. The 51 s were a latency hold while the machine stalled.

In that run the gate judged latency during the settle time, and logged five holds that ended with it. It now waits
first. It also ignores the mean of fewer than five requests, which is one wait.

## A canary that returned before the first measurement

The settle time applies only under load, and the reconciler learned of load once a second. In one test a rollout began
right after the load, its canary was back within that second, and the next wave started at once. The baseline had the
same gap. The leader now measures when a rollout starts. Always waiting would delay every wave of an idle fleet.

## The rules of release 0.5.0

The next wave is held while the fleet is worse than at the start. `rollout status` and the event log name the volumes
and nodes, and the rollout continues by itself.

| Held while | Limit | Default |
|---|---|---|
| The restarted nodes have not yet served load for this long | `--settle-time` | 10 s |
| A restarted node is down, has lost a disk, is slow or suspected to be slow | | |
| A volume of the wave still waits for a degraded node, other than one with failed links | | |
| A volume is unavailable, or more volumes than this have lost a replica | `--max-degraded-volumes` | 0.1% |
| Over 0.1% of the volumes exceed this mean latency, and twice that at the start | `--max-latency` | 100 ms |
| A request has waited, or a volume under load was unavailable, this long in the last 5 minutes. A new leader starts them again | `--max-pause` | 5 s |
| The wave's volumes could not do without it | | |

A disk is suspected while it is persistently late, 3 times as late as the median disk in its quiet periods of the last 30 s, and 1.5 times
as late as that disk now, unless its load explains that. A suspected or degraded one is cleared by 5 s of requests in which it is at most twice
as late, both typically and in its quiet periods, and less than 10 ms later. It is also cleared by 10 s without requests.

A large fleet always has a few nodes that are degraded or slow. While such nodes are running, and number at most 2% of the fleet and 10% of the
restarted nodes, neither they nor their stale replicas hold a wave. `--max-unhealthy-nodes` replaces both limits. A restarted node that is still catching up
5 s after half of its wave is done counts among them: it gets no target, and only the rollout's end waits for it. Their volumes can be exposed by a wave.

Nodes that were unhealthy at the start do not count, nor do those with a label or an evacuation. Volumes and disks that were
unhealthy count again once they have recovered, and a degraded volume also when it becomes unavailable.
To go on regardless, cordon the node, or make
the current health the baseline with `rollout accept`. `--no-health-gate` leaves only the last row, for one run.
