# The simulator runs the whole stack

**Problem.** The model of the invariants did not cover the handoff, catch-up, deltas, storage or the host.

| Option | Verdict |
|---|---|
| The replication engine on a model store, with a scripted controller | Fast, but the membership policy, log recovery and the ghost-write fence are where the pieces meet |
| Engine, disk store, NVMe target, client and reconciler, all production code, with NVMe as bytes | **Chosen.** About 0.1 s of CPU for a seed with 60 faults. Only the daemons' socket and thread code is outside it |

Each seed draws its own subset of fault kinds, and its own network, disk and store speeds. Packets behind a
partition are held and arrive late instead of being dropped, because late delivery is what fencing is for.

**What it found.**

- A checker whose model was wrong: see [at-least-once-writes.md](at-least-once-writes.md).
- A node whose data ports were blocked while its volumes were idle was never reported. Hosts could not reach
  it, so no replication request was sent that could time out. Idle shards now probe one link every 500 ms,
  and all links after an unanswered probe. Pinging every link would cost 180,000 messages a second at 300
  nodes. A target that no host reaches now also moves.
- One seed in 20,000 did not heal: a two-replica volume lost all power, and one replica's file header was
  corrupt. The other had restarted, so it was unverified, and it had nothing to be compared with. Treating a
  failed replica like an empty one would have healed it, but a full disk beside an old disk would then serve
  old data. The wait is what I9 asks for. The simulated operator now does what the volume's message says, and
  replaces that disk. *Independent review, by a model:* legitimate, because I9 requires the wait and the history is still
  checked afterwards. The step now applies only to a volume with two required members, so that it cannot hide
  a needless wait with three. It also applies during the full comparison after a store rollback, when any two
  members may have been the required ones: 41 of 6,000 seeds waited there for a failed replica, and named it.

**How often random faults expose a removed safeguard**, in 200 seeds:

| Removed | Seeds with a wrong result |
|---|---|
| Waiting for all members | 200 |
| Reads of committed entries only | 192 |
| Catch-up | 188 |
| One run for each epoch | 55 |
| Waiting before a promotion | 16 |
| Source coverage | 14 |
| Tail truncation | 12 |
| Fencing | 6 |
| Verification after a restart | 4 |
| Read confirmation | 1 |
| Session revocation | 1 |
| The fence at start-up | 0 |

The rare ones need five or six faults in order, so they have scripted counterexamples. The script for the
start-up fence first passed without the fence: the simulated network delivered a revocation from a machine
that had lost power. Held packets now die with their sender's power.

**The first million seeds** (commit d5174b4) had no wrong result, and 126 did not heal. In each, a disk was
still failed after the faults had "stopped":

| Seeds | Cause | Change |
|---|---|---|
| 70 | The wait described above, but the volume's message asked for another node, which would not have helped | The message names the failed replica |
| 11 | The same wait, which began after the simulated operator had looked | The operator looks after the volume has had its time to heal |
| 45 | Four nodes: the survivor, the failed replica and two deltas. A node holds one member of a volume, so none could take the rebuild. The volume served on two copies and said so | The operator repairs the disk. Letting a delta become a full replica would remove the case, and was not built |

*Independent review, by a model, of these changes and the one for store rollbacks:* they cannot hide a wrong result, because violations persist and every block is still read back, but they can hide a failure to heal: the first wait's error (a busy loop too) is discarded even if no disk is replaced, which doubles the timeout to 600 s; "no node is eligible" is accepted without checking that the members that fill the nodes are needed; a comparison after a rollback may wait for the failed replica needlessly; and the replacement can also release another volume that is stuck.

**An exact healing check.** The second million seeds (commit d41d74c) left three unhealed. Each had a volume with
two required members that had both restarted, one of them with failed storage, so I9 requires the wait.

| Seed | Why the operator did not act | Change |
|---|---|---|
| 1229103 | The message also named the healthy replica, from the report of a target that had ended | A fault in the product, fixed |
| 1448665, 1581587 | A writeback error surfaced after the last restart, and the leader's view from before that restart passed as healed | A volume is healed only when the nodes themselves hold verified replicas |

The product could heal some of these if a failed replica still reported its position. That was not built: after a
failed sync or with a corrupt header, the store cannot say what the disk holds.

The operator now repairs a disk only if *every* unhealed volume must wait for it, judged from the nodes' state, so a
repair cannot release a volume that is stuck for another reason. "No node is eligible" is no longer accepted, because
a delta can become a full replica ([delta-backfill.md](delta-backfill.md)). The wait during a comparison after a
rollback stays accepted: the roles are unknown, so the failed replica and one old disk may be the two that were required.

These changes alter what each seed does, so the three seeds no longer replay their faults. The first has a scripted test.

## A stale read in the third million

Seeds 6,000,000 to 6,999,999 ran at d2cb3b6, and seed 6008937 returned a stale read. Two earlier millions and 350 million requests of the independent check had missed it.

A restore put the target on a syncing replica with a slow disk. Its own session timed out and was closed, with an acknowledged write still in the replica's uncommitted tail. The other members then committed that write. When the session reopened, the logs matched, so there was no entry to send, and the commit position travels with entries. The replica became ready, and the target read blocks that lacked the write, for up to the 1 s after which an idle commit is sent.

The target had relied on "the local replica commits before any acknowledgement", which holds only while its session is open. It now sends the commit position when that session resumes. `target_reads_a_write_that_was_committed_while_its_own_session_was_closed` fails without the change. The first suspect was the new checksum cache, because the fault appeared after it; the code at fault is older.

## Corrupt metadata beyond the end of a volume

The independent check flipped a bit in the summary of a region past a volume's last block, on the only in-sync replica.
Its scans reported 256 corrupt blocks with no stamp, and the rebuild waited for a write that no host can make. Random
seeds had not found it.

| Option | Verdict |
|---|---|
| The receiver ends its gaps at the size in its record | The target may have heard of a larger size, and written there, first. The receiver would then lack those writes. Rejected |
| The target zeroes the blocks through the log | Exact, but the corrupt replica need not be the target's, so it takes a new message. Rejected |
| The source omits corrupt blocks beyond both its record's size and every write that it has received in this run | **Chosen.** Writes of earlier runs are within the first record of this run. The source still queues their repair, for a later growth |

## A missing file beside a restarted replica

The independent check removed a replica file while both nodes of a two-replica volume were down. The volume waited,
although an empty disk would have healed. The wait stays. Recreating the replica as empty would discard its log and its
state, which may be the last copy of some writes, when the file has only been moved or is not mounted yet.

## The campaign of release 0.2.0

At commit 0422dcd, 86,750 random seeds and 18,250 with `--store-rollbacks` had no lost write and no stale read. Seed 110963 failed, because a deleted volume reappeared.

## Campaigns on many machines

Failures at a rate of 1 in 100,000 seeds were real. A core runs about 8,500 seeds an hour, and the profile is flat: its largest
entries are `memmove` at 9% and the allocator at 13%. [The failures at 9aa1b4e](store-rollback.md#what-the-strict-monitor-found)
came first. Each column below has fresh seeds, and its failures in parentheses.

| Scenario | About b48b70f | a7c2bf6 | About 751b64e | c6a4a2b | c0f429d | e1f5207 |
|---|---|---|---|---|---|---|
| Default | 19,200 | 29,400 (1) | 32,100 | 24,100 | 7,000 | 32,000 |
| `--disk-loss` | 17,900 | 27,600 | 30,400 | 22,900 | 5,000 | 31,300 |
| `--patch-cycle` | 5,700 | 8,760 | 9,450 | 7,260 | 2,040 | 9,660 |
| `--recovery-commands` | 17,900 (4) | 28,500 (1) | 31,200 | 22,600 (1) | 6,400 | 31,600 (1) |
| `--replica-moves` | 18,200 | 28,000 (8) | 30,200 | 23,000 | 5,400 | 31,200 |
| `--several-disks` | 17,300 (4) | 27,500 (1) | 29,600 | 22,200 | 4,400 | 30,800 |
| `--store-rollbacks --rebuilds` | 18,900 (1) | 29,600 (5) | 31,500 | 22,900 | 8,200 | 32,300 |
| `--store-rollbacks` | 18,900 | 29,600 (1) | 31,800 (3) | 23,600 | 7,700 | 32,200 |
| Total | 134,000 (9) | 208,960 (17) | 226,250 (3) | 168,560 (1) | 46,140 | 231,060 (1) |

The two columns marked "about" ran that commit before its rebase.

| Seeds | Cause | Fix |
|---|---|---|
| 1 | A full comparison chose a stale log while both required logs were unreadable. The seed never healed, and a script loses a write | It waits for them (c909f15) |
| 1 | A copied block had lost against a live write. The log was replayed over a corrupt leaf, which has no stamps, and the old block looked intact | The replica omits such blocks from its log (c0f429d) |
| 1 | A source omitted blocks that later writes replace, and two disks were then rolled back to before those writes | The destination copies everything again (e1f5207) |
| 2 | The source itself was ahead of the chosen log | 6933fd9 |
| 1 | A backup from the middle of a recovery was restored in place, and the first epoch was used again | Each leader's floor applies to it (c0f429d) |
| 1 | An `uncordon` that changed nothing had no version, and an old disk brought the label back | It takes one after any restore (c909f15) |
| 1 | After a rollback in place, a node was reported retired before any node had connected | 78101d0 |
| 1 | An empty disk took a node's name while a rebuild knew no node | It is refused until one has reported |
| 1 | Copies into a replica that was deleted on a hung disk kept their slots, so the shard never caught up again | c6a4a2b |
| 13 | False verdicts on identical disks. The reference was each node's last round, which on a quiet disk seldom has a late request | The mean of its last 64 requests |
| 6 | An exclusion of 320 s | a4509c9 |
| 1 | A probe failed on late requests from before the exclusion | They expire after 10 s (37cdb8b) |

For the second row, a store that never lets a copy replace an unreadable stamp was rejected: repairs and restores need that.
The second and third fixes kept their state in memory, and [were replaced](copy-sources.md).

## After the copies logged their sources

34,400 fresh seeds of all nine scenarios ran on builds from about d027098 to 5cf8936, with no wrong result. One of them failed, and so did
one seed of the tests under another order of disk requests. Both were faults of the monitor:

| Seed | Cause | Change |
|---|---|---|
| 50020890, `--several-disks` | A rollback in place undid a deletion that no node or client had heard of. The volume was healthy, but the monitor had dropped its record | It takes the record back if every member still has it (5cf8936) |
| 105, `--recovery-commands` | A replica had given up its log, and `replace node --accept-data-loss` then gave up the other copies. Reads failed as they must, but the monitor had not looked for destroyed blocks at that moment | It also looks when a replica opens (e4c346f). [A review](test-reviews.md#fifth-review) narrowed that to nodes with an accepted loss (ac78000) |

## Fresh seeds for 0.4.0

Two debug builds from shortly before the release ran all nine modes in turn, 100 seeds at a time. The first passed 3,699 of 3,700 seeds from 7,000,000. The failure was [the simulated operator's](test-reviews.md). The second passed all 5,200 from 8,000,000.

A later debug build (2f4d2f99) passed 4,249 of 4,250 seeds from 4,000,000, in the same nine modes. In seed 4004155 of `--disk-loss`, a volume waited after a power loss and named no remedy, which [is fixed](bugs/cold-start-wait-names-no-remedy.md). Nothing was lost.

A release build of 17434754 passed all 1,800 seeds from 9,100,000, 200 in each mode.
