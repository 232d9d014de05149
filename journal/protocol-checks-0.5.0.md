# Checks of the protocol changes of 0.5.0 on real processes

A model that wrote none of the three changes read their code, and then ran them under
[`voldrain-audit`](../crates/audit/README.md), which checks every read. The changes are serving during a restore, demotion with
standing deltas, and snapshots. **No read was stale or corrupt, no acknowledged write was lost, and no daemon panicked.** Reading
found one bug, in `ok-to-stop`.

## What ran

Each run had six nodes and an optimized debug build, with its data in memory. Up to four runs shared four cores of a machine whose
load average was 130 to 290, so the timings say nothing about the product. A round is one or two faults that are aimed at a restore's
target, deltas, stale replicas or leader.

| Seed | Build | Options | Restores | Rounds (while serving) | Other faults | Reads, writes (thousands) |
|---|---|---|---|---|---|---|
| 1 | 657acaf7 | Only `serving-restore` | 7 | 11 (7) | 5 | 3,293, 868 |
| 5 | caea6d37 | The same, on ext4 with io_uring | 7 | 25 (7) | 4 | 3,019, 811 |
| 17 | 657acaf7 | The same, with `--upgrade-from` 0.4.0 | 5 | 13 (2) | 1 | 3,671, 933 |
| 19 | caea6d37 | The same | 8 | 25 (8) | 6 | 4,249, 1,130 |
| 3 | 657acaf7 | `--demotion`, with six retirements | 0 | 0 | 34 | 2,072, 529 |
| 4 | 6bd07f5b | `--demotion`, on etcd and ext4, with power loss and a rollout | 1 | 1 (0) | 44 | 2,906, 675 |
| 7 | caea6d37 | `--snapshots`, on ext4 | 3 | 4 (4) | 13 | 2,577, 644 |
| 14 | caea6d37 | Both options, on etcd with two disks a node, with replica moves and a rollout | 1 | 2 (0) | 18 | 1,997, 510 |
| 9 | caea6d37 | Both options, and only `serving-restore` | 7 | 25 (8) | 5 | 3,304, 861 |
| All | | | 39 | 106 (36) | 130 | 27,088, 6,961 |

- **Restores.** The rounds had 167 faults: 45 kills, 38 stops, 34 freezes, 27 isolations, 13 erased disks and 10 corruptions of blocks. The
  dead replica returned after 1.5 to 16 s. A volume had 512-byte blocks with a probability of 30%, which makes its writes partial, and
  every load included discards. Seven restores ran beside three nodes of 0.4.0, and three of their rounds met a serving restore.
- **Demotion.** 471 freezes of 20 to 700 ms overlapped the faults, among them six power losses of everything, and demotion was turned off or
  on 336 times. A restart resets a node's counters, so at least 7,053 demotions and 57,383 early writes took place.
- **Snapshots.** 113 were created and 100 deleted during faults, and all 42 listings were exact. After restores, the files of every in-sync
  replica's node held all 577,536 blocks of the snapshots from before and inside the gap. `verify` found no difference.

A later run used dfaa748b, seed 11 and both options, on a quieter machine. It had two restores of the control store, two serving restores, 43 faults,
174 freezes, 59 creations and 54 deletions of snapshots, 5.2 million reads and 1.4 million writes, and no violation.

## The bug

`ok-to-stop` passed for the retired nodes from which a serving restore still fetched its blocks. That answer was harmless while such a volume
was unavailable anyway, but now the stop would make it so. Rollouts already refused those nodes. It now reports `restore-in-progress` for
every node of the volume. `the_retired_sources_of_a_serving_restore_are_ok_to_stop_only_after_its_end` fails without that. The
bug was reproduced in the simulator only. The node stays `retired`, because a retirement is never taken back, but `drain --retire` now waits with the same reason.

## Suspicions that were wrong

| Suspicion | Why it does not hold |
|---|---|
| A restoring target omits a discard, because its gap looks like zeros | `find_nonzero_blocks` needs a complete, trusted replica |
| A discard is omitted although an acknowledged, uncommitted write precedes it | The log's entries count as nonzero |
| An old overlay hides a newer committed block | The overlay is taken after the read's arrival, so that state is a valid one for the read |
| A lagging delta counts when the last full replica is dropped | `can_continue_on_deltas` counts only in-sync members |

## What went wrong in the check

- A restore of 64 MiB in memory ended within about a second, so most faults after the first missed it. The procedure now uses 24 MiB, and in two of three runs limits the
  delta's replies to 24 or 60 Mbit/s. Still, only a third of the rounds meet a serving restore, because the first fault often ends it.
- A tenth run ended on the procedure's own expectation of a delta. With `rebuild_after` at 3 s, the killed nodes had been rebuilt during the overwrite.
  They are now killed after it.
- Recoveries took up to 57 s of the allowed 90. The logs put that time into the sweep and the `verify` of the large volume. Service returned within 4 s.

## Not checked

- No host can read a snapshot, so only the simulator compares a snapshot's contents with its history. The search of the files would also accept a block in freed space.
- A second serving restore of one volume, on another target, was seen only once.
- No serving restore met a rollback of the control store, no volume with demotion or snapshots met a salvage, and no two disks failed together.
- No run used a Linux host or a real disk.
