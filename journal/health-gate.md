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
