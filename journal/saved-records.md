# The newest record wins

**Problem.** A restore adopted volumes by their revision, and everything else by a case of its own: nodes by identifier,
disks by generation, secrets by revision, deletions from a list in memory. Labels, rollouts and idle hosts were on no node.
A review found seven ways to lose something, and a lost store without a backup ended the cluster.

**Rule.** Every record and every deletion has a version, which is a store revision and so ordered across restores. Nodes
save records in the store's encoding without decoding them. One function merges two copies. A rebuild is the restore of an
empty store that has taken the cluster's identifier from the nodes.

| Question | Rejected | Chosen |
|---|---|---|
| Unknown fields | Keeping them in each schema type, which the macro and every type would pay for | Opaque bytes beside the typed record. A volume's record is therefore sent and saved twice |
| One version for a node's record | A node that connects changes its record, which then beats the label that a late holder reports | A version for each label, the evacuation, the disks, and the rest. A host has one for its secret, and one for the rest |
| Who saves labels | Only the holders: a retired node became required while they were down. Every node, always: about 300 bytes for each node in each snapshot | Holders and the node itself, and every node while a label retires it. A member then cannot know the drop without the label |
| Remembering the holders | A list in the cluster's record, which a restore replaces by an old one | None. A node says in `Hello` that it has a copy, and keeps it until three chosen holders confirm theirs |
| When a record is proven current | A quorum of holders, but who they were is itself a record | Once every node has reported. Until then rollouts, idle hosts and retirements wait, and volumes follow their own rule |
| Tombstones | Ranges of identifiers, which never expire but have no version, so they would delete a volume that continued after a rollback in place | One record each, the latest 16,384. Older ones now [merge into ranges](#no-deletion-is-forgotten) |
| Collecting inventories before adopting | It existed because the cases depended on the order | Each is adopted at once. Nodes are still refused until the others have connected |

## Wrong guesses

| Guess | What showed it | Outcome |
|---|---|---|
| A holder that sends heartbeats will confirm its save, so a command needs no deadline | A test whose nodes read nothing: `drain` waited 120 s | A holder is replaced after 500 ms, and a command waits 2 s at most |
| A command that changes nothing needs no version | Simulator seed 84 with rebuilds: `uncordon` of a label that was not adopted yet was confirmed, and the label came back | Until all nodes report, such a command takes a version. Deleting an unknown volume is refused, and after a rebuild so is creating one |
| A node's tombstone can be applied at once | Seed 80 of the random commands: its namesake was written before its removal | The removal follows in a later pass |
| Every confirmed label survives | Seeds 34 and 138: the controller was cut off from all nodes, or all were down | Refusing commands then would block the repair of such a cluster. The change stands, but its command fails unless a node has saved it |
| A new leader may report `retired` from its records | Seed 1010300779: after a rollback in place it did so for a node that had been uncordoned | It waits for the running nodes, as rollouts and `wait` already did |

## Deletions

If all members of a volume missed its deletion and all holders are down, the members confirm it, and its new epoch was newer
than the tombstone.

| Option | Outcome |
|---|---|
| Every volume waits for all nodes | Rejected: one dead node would stop every failover |
| `delete volume` waits for a member | Rejected: a volume whose nodes are gone could never be deleted |
| A tombstone always wins | Rejected: it would delete a volume that the operator has applied and attached since |
| The volume keeps the version that it was confirmed from, until a command names it or all nodes have reported | **Chosen** |

Tombstones stay bounded. A backup from before an expired one brings back a volume without replicas and a node that is
offline, which serve nothing, and brought back a host with its secret. A host that a holder lacks now loses its secret. Deleting
it instead would remove the secret of a host that the holder lacks for another reason, and so fail open.

### No deletion is forgotten

| Option | Outcome |
|---|---|
| One floor version, below which an unknown record is an orphan | Rejected. It cannot tell a deleted volume from an idle one with an old version, so a rebuild would lose those. It also removes nothing from a backup |
| Holders save the set of existing identifiers | Rejected: one record of up to a megabyte, rewritten at each expiry |
| Tombstones beyond the latest 16,384 merge where no existing record lies between them, with the newest of their versions | **Chosen.** There are at most 17,408 tombstones, plus one for each existing record and kind |

*Wrong guess:* that a range cannot have a version. Every revision of a lost history is below those of the next, so a volume that
continued after a rollback in place still beats the range. A range also covers the identifiers that leaders skipped. A volume of a lost
history that stays hidden through 16,384 deletions therefore returns as orphans. Labels have names and not identifiers, and one record
lists all those of a node, so a floor does work for them.

## A spare controller

Copied etcd directories leave no trace in etcd, so only a controller's watermark shows them. A spare's watermark is old.

- A standby whose watermark lies in a range that the leader skipped used to overwrite that evidence. It now takes over.
- The store names a revision that is at least 5 s old. A controller that has not seen it, and finds no live leader, cannot
  vouch for the store. That is a false alarm when a controller that was down for a while is the only one to return: volumes
  then wait for their members. Without the 5 s, a standby's ordinary lag would turn a power loss into a restore.
  The alarm stays: that controller, etcd and the restarted nodes are in the same state after either event.
- A spare that stopped less than 5 s of changes before the copy sees exactly what it would see after a power loss. That is
  the documented rollback in place.

### False alarms

| Alarm | Cause | Fix |
|---|---|---|
| After a clock jump | The watermark compared the process's clock with the file system's change time | It names the exact change time of another file, and reads no clock |
| After a power loss (found by reading) | A write's change time can be durable while its data is not | Two such files alternate, and one changes only when no durable watermark names it |
| A controller that was stopped returns alone | It sees the same after a power loss as after a restore | It only *suspects* a restore. The nodes decide, and without a proof no rollout is paused |

The wait in the last row cannot go. Let one node and the informed controller be absent. Either everything lost power, or only the others
did, and those two went on until etcd's directories were put back. Everything that runs is in the same state after both. Rejected:

- A majority of the nodes as witnesses. It misses the restore if that majority was cut off since the copy.
- An unchanged Raft term as proof that etcd kept running. A restored snapshot starts again at term 2, where most clusters are.
- One seal that is never rewritten. `rsync --inplace` would restore the watermark and leave the seal alone.

Reading this code also showed that two standbys with a proof could depose each other for ever, because each waits one leader
timeout before its first commit. A standby now deposes once for each revision.

## Measured

The simulator ran 2,100 seeds with restores and 2,100 with rebuilds, about 11,000 rollbacks, without a failure. The last
1,200 of each also delete volumes and check labels across them. A model of 300 nodes and 45,000 volumes was rebuilt with a
wave away: adoption took about 8 s of the leader's CPU in a development build on a machine that was compiling, and encoding
for nodes about half of the time that publishing a commit takes.

`bench patch-cycle --scenario kill-mid-wave --nodes 10 --failure-domains 5 --volumes 7500 --hosts 10 --volume-size 64KiB --iops 5000
--away 4s --no-control --seed 1` drains 1,500 targets, and then kills a node: 937 failovers and 1,122 deltas. It ran alternately with
bfadbf9 on an idle 32-core AMD EPYC, on ext4 with a synced write of 0.12 to 0.19 ms. The data fits in the cache. Each drain took 1.18 to 1.21 s.

| Commit | Worst pause of the failover, median and range | bfadbf9 beside it | Runs |
|---|---|---|---|
| 78101d0 | 154 ms (137 to 156) | 125 ms (118 to 134) | 4 |
| a7c2bf6: a save appends the updates, and no longer clones and compares the whole inventory | 130 ms (128 to 159) | 115 ms (104 to 130) | 5 |
| fd26322: a record is encoded once (8003a28), and commits do not queue behind node streams (35dfcf1) | 132 ms (110 to 144) | 120 ms (120 to 137) | 3 |

Each row also has the other changes since the one above it. *Wrong guess:* that sending each record twice was the cost. In a profile, the
threads that save had grown 3.5 times, and the controller's 1.3 to 1.8 times.

## Size

`rollback/` first grew from 958 lines to 1,059, with the merge rule in 150 more. It now also adopts labels, rollouts, settings and
deletions of nodes and hosts, and 72 lines convert the inventories of 0.2.0. It has 950 since these went: the bookkeeping of each
tombstone that waits, a second test for a lost revision and for a complete set of nodes, the names of restarted nodes beside the streams
that wait, a separate step that ended listening, and functions with one caller. About 20 lines of that are now in their callers, and
the ranges added lines to `state/tombstones.rs`.

## The rules of release 0.5.0

### After a store rollback

A restored or rebuilt control store takes the newest version of every record from
the nodes, and waits where it cannot prove one current. P1, P2 and P5 have two exceptions:

| Case | Consequence |
|---|---|
| The store is rolled back in place, and no witness can reveal that, against the assumptions or in a known case | The other members serve old data, a volume returns to its former attachments, or a new volume takes the name of one that the store lacks. The newer replicas are kept as orphans |
| The operator ends the wait for a node | Writes and records that only this node holds are lost. That needs `--accept-data-loss` |

Epochs and the identifiers of volumes and replicas are never reused if the controller's clock is not set back, or
if any node of the lost history connects. Those of nodes, hosts and namespaces skip far beyond the lost history, by a
random amount. Two restores of one backup can still overlap, if the second hears from no node that knows the first:

| Identifier | When a node of the first history returns |
|---|---|
| Node | Its node gets a new one |
| Host | Its volumes are adopted without that attachment |
| Namespace | The volume with the older record is detached. The namespaces' UUIDs differ |

### When a volume waits

voldrain stalls a volume rather than guess. `voldrain describe volume` names what it needs, and
recovery describes the remedies. With `min_copies` of 2 or more, the loss of any one disk,
with any restarts, loses no write and needs at most one `voldrain replace node`. If the disk also held a
single-replica volume, the command is `voldrain evacuate`. If the control plane has restarted too, in a small or partly upgraded cluster, `voldrain recover store --assume-current` comes first.

- A required replica fails while no controller can commit.
- A replica is stale or syncing, and for 7 s the target has reached neither a leader nor most nodes.
- Fewer than `min_copies` replicas remain, and no node can take a delta replica.
- A required replica is away, and all others have restarted, as after a power loss. The volume resumes without loss when
  that node returns, or when its disk is declared lost. With `--min-copies 1`, the restart
  of a volume's last required replica also stalls it.
- The only reachable replica lags, or the leader does not know whether it does.
- Damage to a node's log may have cost a single-replica volume a write, or all required disks are earlier copies.
- After a restore of the store, no required replica is complete, or `min_copies` replicas are incomplete.
- Every in-sync replica is away. A stale replica and the deltas since then can replace them.
- The store was restored, and a node that may know a newer record is away.
- The control plane has restarted, and an absent node may have writes that a rolled-back store would not show.
- It needs a delta or a lower `min_copies` while more than half of the nodes have failed.

A Linux host without the agent also waits for its own Keep Alive timeout when a target's node goes silent. That can
exceed the 5 s of a planned drain (what a host sees).
