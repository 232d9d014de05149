# A rollout's report: a ring of slots beside the reconciler's records

**Problem.** After a rollout over 45,000 volumes there was nothing to show. Its 65,261 switchovers had displaced the event
that said who started it, events had no pause, and the pause histogram was lost with the leader.

## Storage

| Option | Why not |
|---|---|
| Fold the event log when the report is asked for | The log holds 20,000 events, and has no waits |
| One record for each volume and rollout | Doubles the keys and the writes of every move |
| Records of 64 volumes | A transaction with 300 moves would rewrite about 250 of them |
| Save the table every few seconds | A leader that dies loses the last moves, and a new one cannot tell when redundancy changed |
| A log of changes with compaction | Needs a second format and a multi-step deletion that must survive a crash |
| **A ring of 256 slots. Each has the changed rows and all rows of one shard** | Chosen. One write in the reconciler's own transaction, no deletion, and a fixed number of keys |

The alternatives were rejected by arithmetic, and not built. The recorder runs in the commit task and reads only the
transaction, so the rollout's state machine does not know of it. A handoff starts after its commit, so a larger
transaction cannot lengthen a switchover's pause. The records are wrapped as an unknown kind of record, which a standby
of release 0.2.0 skips.

The event log got three more rings, one for each class of event. One ring for all operators' events was not enough:
`apply` of 45,000 volumes is an operator's action too. A move's event is committed with the move and amended with the pause.
Logging it only at the end would lose it with the leader, and a second event would double the flood.

## Measurements

60 node processes, 45,000 idle volumes with 40-byte names, etcd with three controllers, a debug build, on a 32-core machine
with a load average above 100. The leader was killed in wave 4 of 30.

| | |
|---|---|
| Moves in the report | 65,494, equal to the sum of the volumes' epochs. Each had its pause |
| Summary | 0.15 s |
| JSON, CSV, HTML (three runs each) | 0.57 to 1.05 s, 0.56 to 0.66 s, 0.52 to 0.73 s |
| Chromium opens the 22 MB file | 1.2 and 1.4 s |
| In the store | 6.6 MB, beside 9.0 MB of volume records, before the text of a move's wait was derived at reading |

On the same cluster, two nodes (1,500 to 1,900 targets) were drained four times without and four times with an open
report, alternately. No difference exceeds the noise:

| | Without | With |
|---|---|---|
| Median pause, ms | 12.4, 16.1, 18.4, 18.4 | 16.4, 14.5, 16.1, 15.7 |
| p99 pause, ms | 53, 79, 62, 96 | 61, 149, 62, 66 |
| Mean commit, ms | 32, 22, 24, 32 | 27, 33, 28, 29 |

## Against the host

`bench patch-cycle` on 10 nodes with 200 to 300 volumes, on the same overloaded machine. The figures are the
longest pause of any volume.

| Run | Host | Report |
|---|---|---|
| A node frozen for 0.6 s | 649 ms | 643 ms. The eight longest agreed within 3% |
| A node frozen for 4 s | 1,694 ms | 1,613 ms |
| A node killed, twice | 172 and 110 ms | 208 and 204 ms, because it counts from the last heartbeat |
| A rollout without faults | 147 ms | 130 ms. Single volumes had a sixth of the host's figure, and the load generator ran up to 100 ms late |

## Wrong guesses

- That every wait at a target is a host's wait. A node that resumed after its failover reported 4,022 ms for requests that
  the host had sent elsewhere after 1,614 ms. A former target's waits now end at its failover.
- That the engine's timer notices every pause of its process. An engine without a request in progress has no short timer, so
  a shard with active targets now checks every 25 ms.
- That the longest wait of the targets' 10 s window would do. It blames a rollout for the 10 s before it, so nodes also
  report the newest 2 s alone.
- That a target sees every wait. While its process does not run, a request waits in the socket and then takes 1 ms. The
  node's own pause now counts for its active targets.
- That a failover's pause is its activation time. That omits the detection, so it counts from the last heartbeat.
