# One quorum rule for restored stores

**Problem.** A store that is rolled back with its machines is revealed only by nodes. [The witnesses](bugs/cold-start.md) save only selected changes, and rules for each volume cover the rest. Those rules are hard to follow, and 13 scenarios of the reconciler are expected to fail. A review proposed one rule instead: no commit takes effect until a majority of the witnesses has saved its revision, and no leader acts until it has heard from a set that intersects each majority.

**Prototype.** The commit "Prototype one quorum rule for restored stores" (e3740bd5) holds each transaction that changes a volume or a host until that majority has saved it, and replaces the rules for each volume by the count of witnesses. All nodes stay witnesses, because the scenarios choose their absent nodes by that. The review's set of five or seven would need a majority of those, so three or four crashed nodes could stop every failover of the fleet.

| The 13 expected failures | Result |
|---|---|
| Three stalls after a restart of the control plane, among them the dead node of three | Closed |
| A name or a namespace identifier is reused beside half or most of the nodes (two) | Closed, because the first command no longer completes |
| A rollback to before an override or a salvage without a quorum (two), or to before the absent nodes joined | Not reached, because the lost history stalls in the prototype. A product needs the same overrides, which return these cases |
| Two more nodes are rolled back; a detach beside a rolled-back member; a node that joined later; two waits after a power loss | Open |

Another 36 of the 151 scenarios of restores and cold starts failed. Most time out because a failover, a drop or a delta waits when exactly half of the nodes or more are down. Two members of a four-node cluster are enough, and today that volume continues. Others assert today's quorum or waits. Two expect a volume to wait where the prototype continued, and whether that was wrong was not examined.

| Simulator, 8 nodes: from a process's crash until its volumes serve | Today | One rule |
|---|---|---|
| Free network, two seeds | 6, 9 ms | 6, 14 ms |
| Half of the needed bandwidth, two seeds | 200, 292 ms | 200, 420 ms |

**Decision.** Rejected. It closes five of the 13, and puts a round trip and a save on half of the fleet into every failover, which is the longest pause of a patch night. The overrides and the adoption from all nodes remain, so less code would go than the review estimated.

**Two of three witnesses alone** was tried too, in the same commit. It ends the outage that one crashed machine causes in a three-node cluster, and changes four scenarios. The last node of three then needs `recover store --assume-current` before it can continue alone, and a later rollback to before that serves old data, which today it cannot. That trades a stall with a one-command remedy for a wrong answer, so it was not adopted.

## The rules of release 0.5.0

### After the control plane restarts

After a restart of the whole control plane, some volumes may wait for absent nodes. **Start the nodes that `voldrain status` names.** If they cannot
start and you have not rolled the store back, run `voldrain recover store --assume-current`.

The reason is that a snapshot of the controllers' machines rolls back the store and `store-watermark` together. Only the nodes can reveal that, and an absent
node may have writes of which the store knows nothing. So the wait applies to a leader that has followed no other, as after a power loss or with the embedded
store. It also applies to a leader that has lost its streams to all nodes, because it may have been resumed from a snapshot.

After a power loss, the volumes need this many nodes:

| Cluster | The volumes wait for |
|---|---|
| 300 nodes, three of them on the control plane | 155 nodes |
| At most four nodes, or ten with three on the control plane | Every node |
| Any in which a node has never run 0.4.0 or later | Every node. Upgrade or delete a node that stays down |

Until those nodes have started, no volume is created or attached, and no host is created or deleted. A volume that waits cannot be changed or detached, its
nodes cannot be deleted, and its own deletion needs `--force`. `recover volume` ends the wait of one volume, until the control plane restarts again.

Those numbers follow from the nodes that are **in doubt**: each absent node, each node that has restarted on a machine of the control plane, and one of
the nodes that have restarted elsewhere.

| Witnesses in doubt | While any node is absent, a volume waits if |
|---|---|
| Fewer than half | `min_copies` of its members are in doubt, and one of those is absent |
| Half or more, or one of three | one of its members is absent or has restarted |

Members that are `stale` do not count.

**Whenever you roll the store back yourself, run this before you start the controllers.** It also covers the cases that no node reveals.
In those cases, the event `replica-diverged` names the orphans that have the newer writes.

```sh
sudo -u voldrain-controller voldrain controller mark-restored --config-file /etc/voldrain/controller.toml
```

`voldrain recover store --accept-rollback` does the same on a running cluster, from that moment on.

### Too few witnesses

Some changes take effect only after half of the nodes have saved them, so that those nodes can reveal a later rollback of the store. The nodes that count are
the **witnesses**. Of three witnesses, one is enough. The changes are a new volume, a replica that becomes required, and a lower `min_copies`. A failover needs no witness.

If more than half of the witnesses are offline or cannot save their records, no volume is created or attached, no catch-up ends, and a volume that needs a delta stalls.
**Start the nodes that `voldrain status` names.** If they cannot start, `voldrain recover store --assume-current` makes the running nodes the witnesses. After that,
only `controller mark-restored` reveals a rollback to an earlier time. `recover volume` waits for the witnesses only if half of them are running.

Every node is a witness unless it is retired, evacuated, offline for `rebuild_after` or declared lost. Only such a declaration reduces the witnesses below four, and only it
removes one from a cluster without volumes. A cluster has no witnesses until every node has run 0.4.0 or later.

Half of the witnesses must save each change of that list, so a deleted or lost node still counts until they have. `delete node` therefore refuses to leave fewer than half
of them, and `status` warns if `replace node` has done so. To shrink a cluster, stop and delete one node at a time.

### How a restore is detected

| Restore | Evidence |
|---|---|
| `voldrain controller restore` | The backup is marked |
| `etcdctl snapshot restore` | etcd's Raft index has fallen behind its revision |
| A copy of `store.redb`, or of etcd's data directories | The store is behind the file `store-watermark` in the controller's `data_dir` |
| Any | A node has seen a revision that the store lacks, however late it connects |

A new leader that has followed no other cannot rule out a restore in these cases, and records the event `store-unverified`
instead of `store-rollback`:

| Its `store-watermark` | Restore | Other cause |
|---|---|---|
| is missing, or its seal (`store-seal-0` or `store-seal-1` beside it) is missing or has changed | Files, with a copy of `data_dir` or on new machines | A new controller, `chown` or `chmod` |
| lacks changes that are over 5 s old | etcd's directories, copied while this controller was stopped | It returns after a long stop, and no other controller runs |

Volumes and rollouts then wait for the nodes as after a restore. If no node has seen a revision that the store lacks,
they all continue by themselves. To avoid the wait after a power loss, first start a controller that was running.
To end it while a node is missing, run `voldrain recover store --assume-current`.

### Restore the control store

1. Stop all controllers. Leave the nodes running: their volumes keep serving.
2. Restore an etcd snapshot or copied files in the usual way, or run this on one controller's machine. It needs
   `--force` to replace a store that has nodes. Remove a damaged store first: move `store.redb` away, or run `etcdctl del --prefix /voldrain/`.

   ```sh
   install -o voldrain-controller -m 600 FILE /var/backups/voldrain-restore
   sudo -u voldrain-controller voldrain controller restore /var/backups/voldrain-restore \
     --config-file /etc/voldrain/controller.toml
   ```

3. Start the controllers, and run `voldrain wait`.

The leader detects the restore and takes the newer records from the nodes. A
volume is **unconfirmed** until it is certain that no node knows a newer record, and then continues in a new epoch.
Until then it is listed as unavailable, does not fail over and cannot be changed.

| The volume's members | It waits for |
|---|---|
| have kept running since before the restore | its members, whichever other nodes are missing |
| include one that has restarted | every node, because that member's disk may have been rolled back too |

A restarted member also stops the volume's I/O until then. Until every node has reported or is declared lost, no node is
reported `retired`, no rollout continues, no volume or host is created, and no host is deleted. A host without a confirmed volume
is attached only after `host-secret`.

| After the recovery | |
|---|---|
| Nodes, disks, labels, hosts, volumes and deletions | have their newest version. Replicas that missed a removal become orphans |
| A volume whose deletion all its members missed | serves until a node reports the deletion, and stays if a command changes it or applies its manifest before that |
| A running rollout | is paused. Run `voldrain rollout resume` |
| A secret that changed after the backup | is kept if a node of the host kept running. Otherwise the host is refused, and `voldrain status` names it: repeat `host-secret` |
| A disk accepted after the backup | is refused as foreign if no node has a record of that. Repeat `voldrain replace node` |
| A name with the suffix `.deleted-ID` | belongs to a newer volume, host or node. It goes once a node reports the deletion |
| Epochs and identifiers | continue far above all that were used |

### A volume stays unconfirmed

`voldrain status` and the volume's message name the nodes that it waits for. If a member has restarted, or has lost
its record or its replica, that is every node, because the newest replica could be anywhere. Start them. If one will not return:

| Command | Effect |
|---|---|
| `voldrain replace node NODE --accept-data-loss --powered-off` | Its volumes wait for all other nodes, and continue from the most advanced log. Writes and volumes that only this node holds are lost. After `store-unverified`, the only absent node needs no option |
| `voldrain delete disk NODE:PATH` | The same, for a missing disk of a running node |
| `voldrain recover volume NAME --from-node NODE --accept-data-loss --powered-off NODES` | One volume continues without the missing members |
| `voldrain recover store --assume-current` | Every volume continues from its record. Only for a store that was moved or copied and has lost no change. It is refused once a node has seen a later revision |

### Nodes that may only be cut off

Before you give up a node's replicas, power that node off. A node that the controller cannot reach may still serve its hosts, and the
writes that it acknowledges afterwards would be lost. These commands therefore exit with 3 and name the nodes, until you state that they are off:

| Command | Option | Not needed if |
|---|---|---|
| `recover volume` | `--powered-off store-0,store-1` | a reachable node has a required replica, even a damaged one |
| `replace node` and `delete disk`, with `--accept-data-loss` | `--powered-off` | each volume requires another node's recorded disk, or the new disk connects from the recorded address |

While a volume is unconfirmed, its target may be on any absent node, so roles do not count.
A paused or suspended machine is not powered off. After a wrong statement, a lease usually stops the old target within 7 s.
