# The structure of the reconciler

## The problem

`Reconciler` had 358 methods in 45 files, and each could change any field. Four files besides `index.rs` changed
records or indexes, creation reserved capacity by raising the nodes' counters and lowering them again, the permission
to shut down called a view, and the dry run and `ok-to-stop` each restated the rule for dropping a replica.

## The design

`ClusterState` owns the records, the observations and the indexes. Its tables are public for reading and wrapped in
`ReadOnly`, so the compiler refuses a change from outside `state/`. `Reconciler` keeps 65 methods in 9 files: the
loop, the streams, the dispatch of commands, and the queries.

| Option | Result |
|---|---|
| One `Action` enum for all components | Rejected on paper. Most variants would be deferred calls of `ClusterState`, and adoption after a rollback must read what it has just written |
| Typed results where a decision is one step | Chosen: `Verdict`, `Change`, the `Step` of a move, `Replacement`, `Rollback` and a rollout's `Action`. Commands and adoption call the methods of `ClusterState` directly |
| The `Moves` component owns each move | Rejected. Health, failover, membership, placement and four commands read or cancel moves, so all would depend on it. A move is intent, and lives in the state as `MoveState` |
| The pacer is told of each ended move | Not needed. Before it admits moves it frees the slots of those that have ended |

We expected the crate to shrink, and it grew from 11,341 to 12,330 lines of source. Functions name what they use,
where `self` hid it, so signatures and imports are longer. The index check, the assertions and the types of the
results are new.

## What it changed

- `poll_transaction` no longer reconciles. After a node's failure the first transaction therefore holds the decisions
  for 128 volumes, not 256.
- `ok-to-stop` no longer counts a replica whose storage has failed. The dry run counts a failed replica as leaving, and
  chooses the nodes for copies with the real placement rule.
- `set volume`, and `NAME=UUID` in any command, passed the check for unconfirmed records, and could then trip the
  assertion in `start_epoch`. Moving that check beside the lookup of volumes showed it.
- Recovery now writes a host whose last namespace identifier it raises. That shifted the simulator's random schedule, and
  seed 37 then showed a fault of the storage engine, which seeds 715 and 1742 also showed without this change.
- Seed 1216 showed a node that was reported `retired` because a volume that needed it was deleted, while the deletion
  was not committed. The next leader had the volume again. A node now waits for that commit.

## Speed

`cargo bench -p voldrain-controller --bench control_plane -- --backend embedded --waves 1`, with 300 nodes and 45,000
volumes on tmpfs. Three alternating runs each, on 32 cores with a load average of 85 to 134, so differences of a few
percent are not resolved.

| Commit | Creation | Drain | CPU time of the run |
|---|---|---|---|
| 8422b84, release 0.1.0 | 3.3 to 4.5 s | 1.16 to 1.17 s | 11.4 to 11.6 s |
| a54e47b, before | 3.6 to 4.2 s | 1.16 to 1.18 s | 14.0 to 15.3 s |
| 3ff8c59, after | 4.0 to 4.6 s | 1.16 to 1.18 s | 14.1 to 16.9 s |

Most of the CPU time added since 0.1.0 predates this change. A flat profile shows no single cause: Protocol Buffers
encoding and one `HashMap::retain` are new, at 1.5% and 1% of the samples.

The features of 0.3.0 cost time again. These are the medians and ranges of three alternating runs with two waves, on an
idle 32-core AMD EPYC machine, in two comparisons.

| Commit | Creation | Drain | Cold start | CPU time | Peak memory |
|---|---|---|---|---|---|
| bfadbf9, release 0.2.0 | 2.6 s (2.6 to 3.0) | 1.16 s | 0.86 s | 17.2 s | 183 MiB |
| c35e6f6 | 4.2 s (3.6 to 4.2) | 1.17 s | 1.09 s | 20.5 s | 216 MiB |
| bfadbf9 again | 3.2 s (2.8 to 3.3) | 1.16 s | 0.83 s | 19.7 s | 180 MiB |
| 751b64e | 4.0 s (3.0 to 5.3) | 1.17 s | 1.22 s | 23.6 s | 213 MiB |

A comparison of profiles showed no single cause. Placement by disk was a seventh of the leader's additional samples, and
the records that members now save add copying. 2b243b2 skips the disks of nodes that cannot win, with the same choices.
Its gain is within the variation of these runs. [controller-event-loop.md](controller-event-loop.md#paying-for-the-saved-records) has what won the time back.

## Removed switches

Commit 8422b84 (release 0.1.0) has `[policy.mechanisms]`, `planner = "greedy"` and `policy.rebuild_timeout`, and so does
02d56bd, shortly before their removal. Each switch put a second branch into code that decides about data, and
`retirement = false` changed the meaning of `retired`. The planners are compared in [wave-planning.md](wave-planning.md).

One machine, 30 nodes, 7,800 IOPS. The range of three runs, in milliseconds:

| Configuration | Median hold | Moved volumes, worst pause in the move | Worst pause after the move | Drain | Transactions |
|---|---|---|---|---|---|
| Default | 0.9 to 1.1 | 2.5 to 2.7 | 3 to 7 | 0.6 s | 20 to 21 |
| No pacing | 4.5 to 4.8 | 11 to 24 | 2 to 10 | 0.3 s | 12 |
| No batching | 0.4 to 0.5 | 3.4 to 13 | 4 to 9 | 0.5 to 0.6 s | 373 to 457 |
| No preparation of the destination | 1.0 to 1.1 | 2.1 to 6.1 | 4 to 12 | 0.6 to 0.7 s | 22 to 26 |
| No handoff | 0.7 to 0.8 | 2.4 to 4.8 | 5 to 11 | 0.5 to 0.7 s | 19 to 25 |
| No standing paths | 1.1 to 1.2 | 6.5 to 12 | 3 to 4 | 0.6 s | 21 to 23 |
| No retirement | 1.1 to 1.2 | 2.7 to 3.1 | 32 to 40 | 0.5 to 0.7 s | 19 to 26 |

Pacing, standing paths and retirement shorten pauses. Preparation and the handoff gain nothing on loopback. Without standing paths the drain opened 140 to 197 host connections. Without retirement the nodes were killed, which peers notice at once; a node that goes silent costs what a frozen one does.
