# Does a node's memory grow?

**Problem.** In a 39-minute rollout soak on etcd, the anonymous memory of a node that never restarts rose in every
quarter, from 8.5 to 11.8 MiB.

## Method

A temporary build wrapped mimalloc in an allocator that counts live objects and bytes for each power of two, and
logged them every 2 s beside `RssAnon`. The soak ran on tmpfs, on a machine shared with other jobs. Figures are medians
by quarter, for the two nodes that never restart.

| Run | Node | Resident, MiB | Live heap, MiB | Objects below 4 KiB |
|---|---|---|---|---|
| Counting build, 40 minutes, 802 rollouts | node-6 | 15.9, 16.3, 15.4, 15.5 | 2.80, 2.79, 2.83, 2.87 | 1,494, 1,508, 1,521, 1,528 |
| | node-7 | 13.6, 13.7, 13.4, 12.7 | 2.30, 2.33, 2.34, 2.38 | 1,426, 1,439, 1,449, 1,460 |
| Release build, 45 minutes, 902 rollouts | node-6 | 13.3, 12.9, 13.0, 13.2 | | |
| | node-7 | 13.1, 14.6, 15.3, 17.9 | | |

The release build repeated the rise, which stopped near 18 MiB for the last 11 minutes.

## Findings

- **The live heap is a fifth of the resident memory, and nearly constant.** It gained 35 objects and under 0.1 MiB in
  600 rollouts. Most are of 64 to 127 bytes, and their gain slows in each quarter. A few are buffers that doubled once.
- **Deleted volumes and hosts leave nothing behind.** 120 rounds each created 200 volumes with new host NQNs, retired two
  of five nodes, connected ten hosts and deleted the volumes. A node's live heap was 2.2 to 2.6 MiB in the early rounds
  and 3.0 MiB in the last, and its resident memory stayed between 17 and 24 MiB from round 41 on.
- **About half of the resident memory is free and awaits mimalloc's purge.** With `MIMALLOC_PURGE_DELAY=0` the same
  nodes had 6 to 8 MiB. Retaining no full pages and collecting more often changed nothing.
- A wrong guess: slices of the 256 KiB receive buffer, kept alive by small writes. The median is one such buffer.

The counting run did not show the rise itself, so the allocator is its likely cause and not a proven one. The
allocator's settings stay, because an immediate purge adds system calls and page faults to the data path.

`check-soak` allows 10% between the last two quarters, which is less than this variation. It reported one of 44 series
in each run above, once for a node that restarts in every rollout and so cannot accumulate anything.

## By allocation site

The one-hour soaks at `d2cb3b6` rose again by 1.0 to 1.8 MiB, once with an immediate purge. So `c4f0ed0` was built with
the system allocator, and both nodes that never restart ran under heaptrack for 12 minutes and 158 rollouts. Figures are
medians of the first and the last quarter.

| Allocation | node-6 | node-7 | Bound |
|---|---|---|---|
| The whole live heap, KiB | 6,646, 6,655 | 6,467, 6,492 | |
| Emptied lists of gaps, 96 bytes each | 17, 27 | 22, 35 | One for each replica, from its first resync |
| `ReplicaFile`, 104 bytes each | 44, 47 | 52, 66 | 1,024 for each shard; **fixed** |
| Storage threads | unchanged | 10, 15 allocations | They exit after 30 s without a job |

- **The objects of 64 to 127 bytes are those two kinds.** The first guess, from reading, was `ReplicaFile` alone: the list
  of open files held a `Weak` of each deleted replica, and was pruned only at its limit. It is now pruned at every open.
  The lists of gaps are why the gain slowed in each quarter, and they stay.
- **No other site grew steadily.** The rest were queues and tables that doubled once, by at most 17 KiB, and buffers that
  come and go. Nothing is keyed by an epoch, a run, a connection or a move and outlives it.
- **Resident memory rose with the system allocator too**, by 0.4 and 1.1 MiB from the first rollout to the last, with the
  live heap flat. The checksum cache explains 0.15 and 0.19 MiB: its 4 MiB are allocated at once and become resident as reads touch
  them. The largest step on node-7, 0.4 MiB, came in the quarter in which it had more storage threads, so their stacks and
  per-thread heaps are the likely cause, and not a proven one.
- The log's encoding buffer keeps the size of the largest frame so far, about 2 MiB at most. It was 1.5 and 1.3 MiB and did not
  grow here, but a later, larger frame would raise resident memory once.

## The soaks at 2edb926

Medians by quarter in MiB, for the two nodes that never restart.

| Run | node-6 | node-7 |
|---|---|---|
| Embedded store | 13.8, 15.8, 16.0, 15.2 | 13.7, 13.9, 14.6, 16.4, which **failed** `check-soak` |
| etcd | 15.1, 15.0, 15.7, 15.0 | 14.6, 15.0, 16.5, 16.7 |
| etcd, immediate purge | 6.6, 7.2, 7.5, 7.4 | 6.9, 7.1, 7.3, 7.4 |

The changes are steps, in both directions: the first node fell from 16.3 to 14.7 MiB within six minutes. A run of 102
minutes and 1,381 rollouts, on a build before the fix of the open-file list, went from 13.6 to 14.9 and from 13.3 to 15.3 MiB.

A wrong guess: transparent huge pages. They are disabled for the process. Nor is the sample merely taken too soon after
a rollout, because 40 s without one changed it by under 1 MiB.

The limit was not changed and the run was not repeated. What would settle it is a gauge of the live heap, or a forced
collection every few seconds, whose cost on the data path has not been measured.

## The controller

The controller keeps a host's record until [an operator deletes it](host-records.md), up to 100,000. In the run above, 24,000 NQNs
and a full event log took it from 8 to 56 MiB.
