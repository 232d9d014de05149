# The structure of the reconciler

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
