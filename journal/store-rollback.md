# Recovering from a restored control store

The design of 0.2.0 comes first, and then [its corrections](#a-disk-that-is-rolled-back-with-the-store). [The design of 0.1.0](#the-design-of-010), which it replaced, follows.

## Saved records instead of attestation

**Problem.** Attestation both missed and over-guarded. A copied store beside two nodes that were frozen since the copy
passed the 30 s rule and served old data. After a power loss, a third of the nodes staying away stopped every volume,
even those with all their members back. `mark-restored` closed the first case only if the operator remembered it.

**Rule.** A node saves a record before it acts on it. A leader that knows of a restore uses a volume's record only when
each node that could have been the first to act on a newer one has reported none. A leader that knows of no restore
trusts the store, so the controller must recognize every ordinary restore by itself.

*Wrong guess:* that the required members suffice. A `syncing` member can be promoted and made the target while no other
member hears of it. Without its confirmation a scripted simulation violates I7. A `stale` member matters too if a later
fence shows that a restore from deltas began.

| Question | Rejected | Chosen |
|---|---|---|
| Holding a volume | A quarantine epoch with a run that no process has: a sentinel, which also stopped volumes that were serving | No new epoch. The record is withheld from nodes that have not saved it |
| A node that connects late | A list of the nodes unheard since each election | Each leader skips the revision to the time in microseconds and records the range, 32 at most. A revision inside one proves a rollback |
| Reuse of epochs and identifiers | A constant step, which two restores of one backup repeat. A jump of every epoch at each election, which rewrites every volume | They continue from the skipped revision. Identifiers of nodes, hosts and namespaces are too narrow for that and skip by a random amount |
| Where a record waits for its save | In the replication engine | In one queue of the node's control core, so saves are batched and the engine is unchanged |
| Recognizing copied files | A seal on the database's inode and change time, which every commit changes and which etcd does not expose | `store-watermark` outside the database, which also records its own inode and change time |
| Recognizing an etcd snapshot | The cluster identifier: a restore with the same peer URLs and token computes the same one | The Raft index, which restarts below the revision |

The first version took a missing or copied watermark as evidence only for the embedded store, because a new controller
beside etcd is normal. The independent check then restored etcd's directories on new machines, and nothing noticed. Now it
is evidence for both stores, unless the controller has seen another one write: a restored store names a leader that is silent.

**etcd.** In the source of 3.4.23, 3.4.45, 3.5.0, 3.5.37 and 3.6.0 to 3.6.18, a snapshot restore writes a new log with term 1
and one entry for each peer, and keeps the revision. The tests confirm that on 3.4.23, the only release that was run. With
authentication, 3.6.0 to 3.6.11 give the status only to root. The controller then relies on the watermark and the nodes.

**The pause.** The destination of a switchover saves before it asks for the handoff, while the old target serves. With saves
of 250 to 750 ms, no simulated request takes 100 ms during a switchover. A failover waits for one save. A node reports a
save that fails or takes 1.5 s, and its waiting epochs move. The save has not been timed on a real disk.

**After an ordinary election** a volume with a silent member is left alone until no node has connected for 1 s. Without that,
the simulator violates I1 after a rollback in place: the leader fails over just before the member proves the rollback.

**What the simulator found.** The prototype ran 8,000 seeds with 21,194 restores before the daemons were changed. Of its 30
failures none was a wrong read. Tests fail without the withholding (P3), the hold (I1), the detection or the saves.

| Finding | Outcome |
|---|---|
| A namespace identifier was reused after a restore | The random skip |
| A volume that was being created in the backup was initialized again | It is confirmed like any other |
| Seeds 139 and 907: a disk replacement or generation of a lost history overrode a newer one | Both counters continue from the skipped revision |
| After a rollback in place, an epoch that no node had received was committed again | Harmless. The monitor allows it for that kind of rollback only |
| A host forgot a new member that answered discovery before it had its record | The save widened an existing race. The host keeps a node that another node lists |

**The first complete version** ran seeds 0 to 19,999 with `--store-rollbacks`: 53,186 restores and 77 million requests. 19,989 passed.
The causes of the others were read from their traces. The next section has their fixes.

| Seeds | Cause |
|---|---|
| 3911, 4211, 6049, 6540 | I7, so writes are lost. A new target dropped the other members, and then its disk was rolled back as well as the store. It confirms the old record, and the delta that knows better is not a member of that. |
| 1410 | I1. The same two faults with a rollback in place. The epoch that was handed out again had never left convergence |
| 813, 8197 | A volume created shortly before the restore waits for `recover volume`, because none of its replicas is known to be complete |
| 10902, 19381, 19722 | A disk accepted after the backup was rolled back or damaged. It is kept out as foreign, and the simulated operator does not replace it again |
| 2409 | The monitor missed the commit of a failover that was queued when the rollback was detected |

## A disk that is rolled back with the store

**Problem.** The rule above trusts each member's saved record, but the protocol lets one disk of a volume be rolled back.
Restoring the snapshot of a machine with a controller and a node does both at once. Four seeds in 20,000 lost writes.

| Option | Outcome |
|---|---|
| Document it as a second exception | Rejected: it loses data, and 0.1.0 did not |
| Confirm if the other members were in contact up to the newest revision that any node has seen | Unsound. If the delta and all other witnesses are down, the cut-off members have seen the newest revision that anyone reports. That looks exactly like a power loss at the time of the backup |
| Always wait for every node | Safe, but one dead node would stop all failovers in a cluster whose nodes all kept running |
| Only a process that has kept running confirms. Otherwise wait for every node | **Chosen.** The cost: after a restore *and* a restart of a member, a missing node needs `replace node` |

*Wrong guess:* that refusing the confirmation is enough. The rolled-back member still received the old record, and the old
target, which had kept running, could use it and serve old reads without any controller. Withholding the record erases it from
the inventory, which a second restore needs. A fence above all lost epochs solves both. It is durable, so a second leader does
not mistake the member for one that has kept running.

| Other finding | Outcome |
|---|---|
| After a rollback in place all old members could answer before the delta did | Restarted nodes get no snapshot until the wait after the election ends |
| That wait of 1 s was shorter than TCP's backoff after the controller's machine was down | It lasts until the controller has listened for 6 s. A standby has, so its takeover is no slower. The 6 s were derived from the timeouts, not measured |
| `recover volume` can choose a stale member that the restored record did not wait for | Stale full members confirm too. Their volumes keep serving meanwhile |
| Seed 1410 reused an epoch of which no disk had a trace, and which had committed nothing | No rule can see that. The monitor allows it for exactly such epochs after a rollback in place |
| A retired node became required when a record or an orphan was adopted later, in 3 of 4,500 seeds | Adopting the orphan as stale fixed only two. No node is retired until all have reported |
| Seeds 10902, 19381, 19722: no node had a record of an accepted disk | Keeping it out is right. The simulated operator repeats `replace node`, for such disks only |
| Seed 282, like 813 and 8197 before: a volume being created waited, because one member had a damaged log | If no other member has ever logged an entry, no write was acknowledged, and the creation continues |
| A deleted volume returned, healthy, from a replica that had missed the deletion and earlier writes | Nodes save their last 4,096 deletions. Inferring one from missing replicas was rejected, because a rolled-back disk looks the same |
| A revoked secret returned if the host's nodes had restarted, or connected late | Nodes save the secret's revision, and not the secret. An outdated secret admits nobody |
| Identifiers of nodes, hosts and namespaces can repeat between two restores of one backup | They are too narrow to hold a time, so adoption [tells them apart](bugs/reused-identifiers.md) |

At 41d96e7, seeds 0 to 20,999 ran with 55,949 restores and 78 million requests, and only seed 282 failed. With its fix, at
dc7a654, seeds 0 to 6,499 ran and passed.

One case remains that no rule can cover: a node that joined after the backup and is down, when the only other node that knew of
it has lost that record.

## The design of 0.1.0

**Problem.** A store restored from a backup would hand out epochs that were used, and its snapshots would make
nodes delete every replica created since.

**Detection.** A node's `Hello` carries the newest revision that it has seen. It is compared with the revision
at which the leader started, and not the current one, because the leader's own transactions would soon hide a
small rollback. A transaction that only confirms leadership does not advance the revision.

**Epochs.** A volume's epoch rises by at most one in a transaction, so the revision bounds every epoch, also on
nodes that are down. Recovery continues 2^20 above the highest revision seen. Adding a constant to the backup's
epochs was rejected: a second recovery from the same backup would repeat them.

**Replicas.** The first version kept the backup's membership and compared all its members. That deletes the only
copies of a volume whose replicas were all rebuilt since, or serves an old one. Running nodes hold the current
records, so they now report them and the newest is adopted. Replica identifiers only grow, so those allocated in
lost transactions form a range, and snapshots tell nodes to keep the files in it.

**Interruption.** Recovery takes hundreds of transactions. A new leader first completed it from the store alone,
which would lose the adopted records that were not yet written. It now treats an incomplete recovery as a rollback
and collects the reports again.

**Restarted nodes.** Nodes keep records only in memory. If the nodes of a volume's current replicas restarted,
the backup's record was used, and an old replica on a node that had been down served old data.

| Option | Outcome |
|---|---|
| Nodes save their records to disk | A write on every node for every change, host secrets on every node's disk, and the saved copy can still lag. Not built |
| Wait for all nodes but `min_copies` - 1 | Safe only if no disk was also erased. Rejected |
| Quarantine every volume until all nodes report | One dead node stops the whole cluster. Rejected |
| Quarantine a volume unless all its full members are running and confirm its record | Chosen. Nodes report their unassigned replicas after the snapshot, and those become members |

The quarantine is stored as an epoch with a run that no process has, so it fences the members and survives a
change of leader. The simulator's rollbacks found two more faults: a target did not choose its log when the only
member that had not answered was removed, and adopting a delta could leave too few required members.

**An undetected rollback.** A leader that heard only from nodes which had seen nothing after the backup handed
out used epochs and served old data. To those nodes this is the same as a power loss after which the others do
not return, so any rule trades waiting against detection.

| Option | Outcome |
|---|---|
| Evidence in the store: etcd's cluster identifier, or the inode of the embedded file | A restore from a disk snapshot changes neither. Not built |
| Any node that has kept running vouches | A node that was frozen or cut off since the backup would. Rejected |
| A majority of the nodes | Two zones of three that were down while the third carried on pass it. Rejected |
| Each volume waits for all its members | Exact, but one dead node needs an operator after every power loss, and the leader would allocate identifiers that the lost history used. Rejected |
| A running node with a heartbeat from the last 30 s; or all nodes with a required member; or all but one node, or a tenth | **Chosen**, for the whole cluster, with an override |

A write needs two copies, so below 20 nodes the one missing node cannot have carried on. The tenth is a judgement:
at 300 nodes a power loss will leave more than one node dead. The heartbeat carries the leader's clock, because
a node's own clock would make a heartbeat that waited in the socket of a frozen process look new.

Two more changes were needed. Heartbeats carry the revision, because a node that no update was addressed to was
no witness. And the cluster record lists the nodes that have not connected since an election, with the revision
at that time: a second leader used to compare a late node with its own, higher, starting revision.

*Wrong guess:* that the periodic heartbeat was enough. A fault test killed the controller 150 ms after the nodes
had joined, and the next one waited for ever. A heartbeat now follows each snapshot.

**Saved inventories.** A node that joined after the backup was not waited for, and a volume created after it had
no record, once the nodes that knew of them had restarted. The option rejected above became cheap in a smaller
form: a node saves its records without the hosts, and only when the set of nodes or a volume's size or attachments
change, so a patch cycle writes nothing. A saved record confirms nothing, and its volume is quarantined. The first
version ignored `recover volume` on such a volume, because a record saved at creation counts as still being created.

**Marking the backup.** No rule on the nodes' evidence is exact. In the simulator, two nodes that were cut off just
after a backup attested it with their recent heartbeats, and served a stale read.

| Option | Outcome |
|---|---|
| Refuse to commit while a tenth of the nodes or fewer are in contact, so that the two quorums intersect | Closes one of four cases, and a node that counts as in contact may not have the revision yet. Not built |
| A flag of `controller run` | Left in a unit file, it would demand a recovery after every election. Rejected |
| `controller mark-restored`, a step of the restore | **Chosen**. Whoever restores a backup knows it, so the procedure needs no evidence |

The mark is an incomplete recovery in the cluster record, which every leader already treats as a rollback, so the
store's format is unchanged. Half of the simulator's restores are marked, and recover with a random set of nodes
frozen. The attestation remains for a backup that nobody marked.

**A delta in place of the last in-sync member.** Seed 3008433 stayed quarantined: the node of the backup's only in-sync
replica held a newer delta instead, so no member could be the target. Any full member now takes that role, because the
comparison ignores roles.

### A replica without a file

The independent check (seed 307, at c2b44bc) found a volume that waited after a recovery until an operator would act. No data was wrong. A node's disk had been full, so its store removed the file of a replaced replica and could not log the deletion. After a restart the replica existed again, as failed. It was newer than a backup, so the node kept it, and at the next restore the volume adopted it. The comparison of all members then waited for a replica that could never answer.

Not adopting any failed replica was rejected: after a failed sync it may be one of the two that hold the latest writes, and a restart can bring it back. A replica whose file is gone is the same as an empty disk, so the node now neither reports nor keeps it.

### A checksum for the revision that a node has seen

One flipped bit in one node's `seen-revision` looked like a rollback, and stopped all commits.

| Choice | Reason |
|---|---|
| A corrupt file is discarded, and the node starts | It then counts as a node with an old disk, which is tolerated. A refusal would take all its replicas away |
| The CRC is 32 bytes of NUL or newline, not digits | Release 0.1.0 trims those bytes and would refuse anything else, so it still starts after a downgrade |

After a downgrade, 0.1.0 overwrites only the digits. A later upgrade finds a stale checksum and discards the revision,
so that node is no evidence of a rollback until its next snapshot. That was found by reading, and is not fixed.

### What random commands found

`random_commands.rs` runs the deleting and overriding commands between faults and restores, and loads the store after
every commit. The simulator issues too few of those commands to reach these cases.

| Finding | Outcome |
|---|---|
| A namespace identifier that was reused after the backup dropped out of the host's index | The adopted volume takes it, and the other volume is detached |
| Two recoveries from one backup skip to the same node identifier, so a new node replaced an adopted one | The counter continues after the highest adopted identifier |
| Seed 20,822, the only failure in seeds 5,000 to 34,999: `--assume-current` on a backup, then `delete node`, and the rollback is detected before that deletion commits. The recovery adopts a later node of that name, and the store holds both records until the deletion follows in the same recovery | No order of the writes works, because the adopted node must precede the volumes and the deletion must follow them. The command had failed anyway, so the recovery undoes the deletion |

## What 230,000 seeds found that 20,000 did not

The mode that restores the store in every seed passed 50,000 seeds. The default mode, which also deletes volumes and rolls
disks back, failed 10 of 66,000, one with a stale read. Nine had one shape: after a recovery a volume is deleted, and a disk
is then rolled back to an inventory of the lost history, from which the leader adopts the volume again and reuses an epoch.

| Option | Outcome |
|---|---|
| Adopt no unknown volume from a node that the recovery has already heard | Built. It does not cover a node that joined after the backup, or a replaced disk |
| The leader remembers its own deletions | Built. It is lost with the leader |
| Keep deletions in the store for as long as a lost range exists | Closes the rest, and seed 110963. Not built |

## The monitor's excuses

After a rollback in place the monitor skipped I1 and I3 for a volume's next record, and allowed the reuse of an epoch that had
left no trace. "No rule can see that" was true, but no rule needs to: a leader's first new epoch of a volume now starts at the
revision to which it skipped. No record is rewritten for that. It also keeps a replica's lineage from confusing two histories
with one epoch. The cost is epochs of 16 digits. The monitor now remembers the target of every epoch, and checks the next record
against the newest one that survived.

## What the strict monitor found

Without its excuses, the simulator failed 35 seeds at 9aa1b4e. With only the monitor corrected, the 11 of the first two rows still failed.

| Seeds | Cause | Fix (b48b70f) |
|---|---|---|
| 2, P1 | `delete node --force` removed a member from an unconfirmed record. That member was all that stalled a target which the lost history had replaced. A script gets a stale read | The record's epoch goes to a run that no process has, and the target stops |
| 9, I1 | The epoch floor began with the second skipped range. *Wrong guess:* that a cluster's first leader skips one too | The floor is the end of the last range |
| 16, P1 | After a rollback in place, the monitor returned to the newest saved record while a newer one was on its way to the target | It follows a committed record once the acknowledging node has saved it |
| 4, P1 | It ignored a queued drop that a recovery's first transaction committed | Every first commit of a revision is checked |
| 1, P1 | It took a required member that was rebuilt in place for one that had logged nothing | The member keeps the position that it had at that commit |
| 3 | It still listed a deleted volume after a second restore | It remembers deletions |

For the first row, withholding the record was rejected because a snapshot would erase it from the inventory. A rule in the target,
to stop when an unconfirmed record drops a member, misses a target that starts from that record.

## The rules of release 0.5.0

A node saves each record that it receives, in its **inventory**, before its shards act on it. The destination of
a switchover does so before it asks for the handoff, and the other members accept the new epoch without its
record, so no save is inside the pause. A failover waits for one save on the new target. A node whose save fails
or takes 1.5 s reports that, and its waiting epochs move to other nodes.

Each leader skips the store's revision forward to the time in microseconds, and records the range that it
skipped. A node that has seen a revision in such a range proves a rollback, and the revision in each record orders
the records of all histories.

After a rollback the leader adopts the newest reported record of each volume, and changes nothing until that is
**confirmed**. The first target to act on a newer record saved it, so the leader asks each node that could have
been that target:

| Member | Why it must report its replica, and no newer record |
|---|---|
| `in-sync`, `delta` | The target is one of them, and so is the target of a failover |
| `syncing` | It can be promoted and made the target while no other member hears of it |
| `stale` and full | `recover volume` can choose it while all others are unreachable |

Only a process that has kept running can confirm, because a disk may have been rolled back with the store. A replica
that starts under an unconfirmed record is fenced above every lost epoch. So it confirms nothing, to any later leader
either, and no old target can use it.

If a member is fenced beyond the record's epoch, or has lost its record or its replica, the leader waits for every node
and adopts their orphans. Every acknowledged write is on two disks, so one of them reports it. The next epoch chooses
the most advanced log of all members that reported, whatever their roles, if a required one has a complete log and fewer than `min_copies` required ones have none. A node never receives an unconfirmed record
unless it has saved one for the same replica. If `delete node` removes a member from an unconfirmed record, its target stops.

Every other record, and every deletion, has such a version too, and the newest wins. Three **holders** in different
failure domains save them all, and a command is answered once two have. Otherwise it fails after 2 s as `unavailable`, although its change stands. The holders also save the records of single-replica volumes. A host's record is also saved by
the members of its volumes, without its secret, and a retiring node's record by every node.

After an ordinary election any node may be about to prove a rollback. The leader therefore gives no snapshot to a node
that has restarted, and leaves a volume with a silent member alone. That ends when every node has connected. Otherwise
it ends 1 s after the latest connection or 5 s after the first, but not before the controller has been listening for 6 s,
which covers a node's longest delay between attempts.

No timeout ends that wait after a **cold start**, when the leader has followed no other. Its rule rests on the
**witnesses**, which the cluster's record lists. A new volume is initialized, a syncing member is promoted, and `min_copies` is lowered, only after half of them have saved a revision whose
record shows that intent. The end of a salvage waits likewise, unless too few are running. The list changes by joint consensus. So any other lost history that fewer witnesses have saved has only dropped members, and each of its writes is on
`min_copies` members that the rolled-back record lists. The store has the state of the wait, so the next leader continues it. Meanwhile a restarted member opens no session, so that no
replaced target can use it.

A leader that is resumed from a snapshot has lost all its streams. So a running node that connects again gets its snapshot only after a
heartbeat on an older stream from outside the control plane. Without such a stream, a cold start begins.
