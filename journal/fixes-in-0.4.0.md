# The fixes of release 0.4.0

Release 0.4.0 consisted of fixes. [The changelog](../CHANGELOG.md#040) has its upgrade steps and a summary, and [bugs/](bugs/) has the causes. This is the full list.

## Commands and restores

- A 0.2.0 controller or node no longer erases which disk holds each replica. No 0.2.0 node joins a cluster with additional disks.
- `replace node`, `delete node`, `delete disk` and ephemeral disks count a replica as a copy only once it has reported to the current leader.
  `replace node` needs no `--accept-data-loss` for the disks that it keeps.
- An ephemeral node is not retired while a replica that was dropped for a fault is still needed.
- A restore keeps every host and deletion, also of a backup from the middle of a command or from before 0.3.0. A deleted node does not rejoin.
- Until every node has reported after a restore, no volume or host is created, no absent node is reported drained or evacuated, and deleting
  an unconfirmed volume needs `--force`. So does deleting an orphan whose volume is not known to be deleted.
- A namespace identifier is never reused. They no longer wrap at 65,536.
- A change of labels, settings or rollouts, and a deletion, exits with 1 unless two nodes have saved it. The change still stands.
- A restore no longer stops the volumes of a replaced node, discards a secret that was set twice, or forgets after 32 elections that a node
  may reveal it. It names a missing disk, and `--assume-current` stays refused in a second recovery.
- A refused `recover volume` changes nothing.
- A replica that waits for the repair of lost blocks is not another copy for `replace node` and `delete disk`.
- A store that is put back from a snapshot no longer serves old data beside absent nodes. After the control plane restarts, a volume
  waits while an absent node may have later writes: after a power loss for more than half of the nodes, and in a small cluster for all.
- That wait also covers a leader that is resumed from a snapshot, a rolled-back witness, and an old target beside a rolled-back node of the
  control plane. A node that reconnects gets its snapshot up to 0.2 s later. An erased ephemeral disk is not awaited.
- A replica becomes required, and `min_copies` is lowered, only once half of the nodes have saved that. Every node saves
  its inventory for each such commit. With more than half of them down, that needs `recover store --assume-current`.
- Until enough nodes have returned after a power loss, or `recover store --assume-current` has run, no volume is created or attached, not even the first, and `status` says so. Every node saves its inventory for each commit that creates or attaches volumes.
- A volume that waits after a restart of the control plane cannot be changed, detached or deleted without `--force`, none of its nodes is deleted, and while half of the nodes are in doubt no host is created or deleted.
- A volume keeps its growth if its record has changed before a rollback in place is detected.
- A standby also takes over if every poll of etcd is slow.
- A new volume serves once half of the nodes have saved its creation. While more than half are down, none is created or attached without `recover store --assume-current`.
- `recover volume` serves once half of the nodes have saved it, if that many run. `recover store --accept-rollback` also works after an earlier recovery under the same leader.
- While volumes exist, `delete node` refuses to leave too few witnesses, and `status` warns if most were declared lost. Run `recover store --assume-current`.
- In a cluster of three, a node that dies while no controller runs is awaited, and `replace node` refuses it, until `recover store --assume-current`.
- A volume whose required disks are all images of running nodes waits, and so does a single replica whose
  log has lost its end. Each busy node costs a store write every 0.5 s, and all of them at most 100 a second, in shared transactions. A busy shard sends 12 more messages a second.
- An image is also recognized if one of its containers is damaged, and after a restore of the store if its running peers connect in time. A stale replica vouches neither for images nor for damaged logs after a restore of the store: a volume with `min_copies` such replicas then needs `recover volume`.
- After a restore beside an absent node, a controller admits no node in its first 6 s, so that running nodes can reconnect.
- An image is recognized however often it starts before it reaches a leader, and is not marked again after its catch-up, or by a crash or power loss directly after `recover volume`.
- After a restore, the Kubernetes operator keeps the machine of a node that has not reported. Such a node has `unconfirmed` in the API.
- After an image has started, also repeatedly, plain `replace node` and `replace disk` accept the latest disk. `replace disk --accept-data-loss` serves an older one.
- `evacuate` of an offline node resumes the volumes that wait for it after a power loss, and keeps its single-replica volumes.
- A copy of a running controller's `store.redb` can be restored. Each program that opens the file delays one commit, while the controller copies it.
- A restore keeps a newer single-replica volume also if its node has lost its records. Three more nodes save each such record.
- Two restores of one backup no longer merge two nodes or two hosts that got the same identifier.
- `delete volume` does not wait for a node that cannot save its records if the volume's replica there has failed.

## Hosts and fencing

- On nodes with several shards, a second machine no longer fences a live owner, a takeover is no longer late, an evicted clone stays
  out, a rotation keeps a secret that is in use, and a host never has two associations with one node.
- Unauthenticated connections keep at most 8 MiB of unread replies on each shard. Beyond that, those with the most are closed.
- A certificate of one node no longer takes over another node by claiming its disk.
- `detach --force` fences a shared volume also after `delete host`.
- Client library: a `Volume` never follows its volume to a recreated host. A split request continues after its future is dropped,
  and `Overloaded` means that no part of it was sent.
- A Linux host with a secret whose Connect is refused tries again at once, instead of after two or three minutes.
- The agent adopts the host ID of a connection that its predecessor made late. Linux 6.12 refused all its own connects.
- A write of the client library that returned `Timeout` cannot overwrite another host's later write, once its node is upgraded.
- A fenced program or boot stays refused after any number of takeovers. A host admits no further boot of the agent, and no further
  program with an older library, after 4,096 of them were fenced: relink programs that restart often.
- A node that cannot save its records no longer lets a second machine fence a live owner. Beside such a node, a takeover waits until
  the owner's association there has ended, and for 2 s.
- `delete volume` waits until the node of one required replica has applied it, so that no host can still write. If all its nodes are away, it exits
  with 3 and names them. It takes `--no-wait` and `--timeout`, and API clients wait for `volume-deleted`.
- `host-secret` also waits for a volume whose detach or deletion has not reached its nodes, and ends a connection that has no volume left, also after `delete host`, on nodes of 0.4.0. After an election it waits until each node has reported or is offline.
- The eviction of an identical clone outlasts restarts. Without the agent it also outlasts the clone's silence, until
  `voldrain delete conflict NQN`.
- A node reports no size on the word of a deposed leader, or of heartbeats that are over 3.5 s old or have waited during a pause, with some exceptions.
- `grow` no longer shrinks a Linux device, leaves it hung, pauses it beside rate-limited volumes, or fails a write to the new range. It takes
  up to two more commits, and up to 4 s if a replica's node has just stopped answering. A move waits until the host has found the new size
  on the destination. A node without a controller adds no standby path.
- A new Linux device no longer hangs, at once or at its next switchover, because the kernel scanned two of its paths at the same time.
  Linux scans a node's namespaces once more, 1 s after each attachment or connection, and a scan waits for the requests in flight there. On 6.1 beside rate-limited volumes, that can double the time of the next attachment.
- A volume that is detached and attached again gets all its paths. With the agent, its former device disappears and it gets a new one also
  while one of its nodes is down or has no controller, unless that node has an attached volume's only path. Until that node has a
  controller again, the host's other volumes lose their standby paths there.
- The agent removes the controllers that `delete host` has left on a machine. They kept a reattached volume from getting a device.
- Latencies in `top`, the metrics and the health gate include the time that a request waited in the socket of a stalled node.
- A rotation ends also if a node gets the new secret after the host. That node makes the host reconnect.
- The agent asks its `--discovery` nodes before the connected ones, which may belong to another cluster with the same host NQN. That can delay its start by 2 s.
  It leaves the other cluster once a `--discovery` node has a path, and asks them every 5 s until then.
- A host with the agent keeps its devices if its first secret is set on the cluster first, once this release has made its connections.
- The agent replaces a controller that Linux 6.12 has hung in a re-authentication also if it has a volume's only path.
- Identical clones that meet on a node while no controller leads, or while another of their nodes is cut off, no longer both write.
  Without the agent, a conflict during which one of the host's nodes is away lasts until `delete conflict`.
- That also holds if the refusing nodes restart, or the leader stops, before the eviction is committed. After such a restart the host keeps at most one
  path. A machine that takes over from clones inherits neither their conflict nor an eviction.
- A refused clone stays refused after the owner has lost every path. That conflict then needs `delete conflict`, also if the owner has
  only rebooted within 30 s of a refusal. No older controller leads during a conflict.
- Clones of a running machine's memory are noticed like others. The client library and the agent now wait up to 1 s, like any other host, to
  replace a connection that the node still has.
- A host with the agent and all its paths is no longer locked out after a conflict beside a node that has no controller. Upgrade the agent.
- The agent and the client library follow a node to a new address with one association, so their host does not count as a clone. Two nodes may have the same NVMe controller ID.
- A target moves, and a last path is removed, only once connected hosts have found the volume on the destination.
- A cut-off host keeps its device for 10 minutes also when all replicas of a replicated volume move. An evacuation can wait that long.
- A host that passes 1,024 volumes on one node is no longer reconnected. Linux reads 60 KiB more with each ANA log.
- A node that stops without being drained causes no SIGPIPE on a host, and exits up to 1 s later.
- A silent-path report no longer undoes a later `move`.
- The node, the controller and the agent ignore SIGHUP. It used to end them, and systemd did not restart them. A daemon in a terminal now outlives it.
- A disk that a peer has removed no longer keeps a share of the link's credit.
- A lower `buffer_memory` disconnects no host, and every queue has at least 128 entries, so a rate limit causes no timeout.
- A discard with many ranges counts once against `max_iops`.
- Client library: opening a volume waits until a node serves it, so that it returns no former attachment.

## Replication

- The leader no longer hangs when a target's disk fails in mid wave and no node can take a new replica.
- `recover volume` merges no replica of an abandoned history, and keeps the last writes of a stale replica beside a rebuild.
- `recover volume` fences the offline replicas that it still reaches, which takes up to 3 s.
- Replicas that are cut off or paused no longer acknowledge writes after `recover volume`, which needs `--powered-off` for them. A lease limits the loss if that
  statement is wrong: a volume with a stale or syncing replica stalls if its target reaches neither a leader nor most nodes for 7 s.
  Without a leader, its shard may open a link to every node.
- A replica of an abandoned history is recognized however late it returns. One that has missed over 256 epochs is rebuilt and kept as an orphan.
- A returning replica whose history no position proves is compared with another before it counts as in sync. That reads both, mostly
  in an upgrade from 0.2.0, if a volume's target moves while the replica is away or catches up. On a node of an older release, such a replica stays out of sync until that node is upgraded.
- One corrupt block in a replica's last writes no longer makes `recover volume` serve earlier data for all of them, also beside a delta. That block fails instead.
- A corrupt frame header in the log no longer costs the intact writes that follow it, with two exceptions. If that frame created a replica that no record names any more, it is an orphan of volume 0.
- `recover volume` beside a corrupt map page no longer hangs, or serves an earlier write in place of a block that only that page may have had.
  Up to 128 MiB for each such page then fails until it is written again.
- Two rolled-back disks no longer stop the target in every epoch.
- A read fails only if no replica has the block, also with thousands of corrupt blocks or an unreadable map page. Stale replicas and deltas repair blocks too. A disk that returns no repaired block fails its replica.
- With 512-byte blocks, an unaligned write replaces the corrupt blocks that it covers.
- `set volume --replicas 1` first compares and repairs the replicas, which reads the whole volume.
- A volume keeps serving if the controller fails during a switchover.
- After all required replicas of a volume have restarted, it waits for every one, so two old disk images no longer override the third disk. After a power loss, run `replace node` for a node that does not return.
- A single-replica volume waits if its disk is an earlier image. The controller records its position every 5 s under load, and less often above 500 volumes.
- A volume whose writes have stalled is `unavailable`, and names the disks to check.
- A rebuild on a delta's node keeps its progress across a restart.
- A repair that waits for an absent node no longer delays the other repairs of its volume.
- A copy prefers the sources that its node reaches.
- A cut link gets its verdict also if no replica can be dropped, and after an election.
- A volume that is unavailable, or whose comparison fails, no longer stops the scheduled verification of others.
- Only the source of a switchover may open a session in an earlier epoch.
- On disks that are slower than their load, a deep backlog, a large write or a switchover no longer stops a volume, and no replica is dropped
  for being slow. A write that would time out is returned to its host from 5.5 s on instead of at 9.5 s.
- A host that reconnects no longer waits for its abandoned backlog. In the client library, reads no longer wait behind the volume's writes.
- A switchover between nodes of 0.4.0 no longer restarts the 5 s after which a rate limit yields.
- A copy does not wait for a source whose disk hangs, and avoids degraded ones. A new repair waits neither for a catch-up nor for repairs that need an absent node.
- A catch-up no longer stays at its lowest rate while latency has another cause. It may raise host latency by a further quarter.
- After a restore, a retirement names the unreported nodes that it waits for, as the blocker `unreported-nodes`.
- A rollout releases a retired node whose command has not started, if a volume is unavailable without it or would need a full copy.
- A restore or `recover volume` no longer brings back lost writes from a replica whose history is unproven. It waits
  for a replica to compare with, or for `--accept-unproven-replicas`. In an upgrade from 0.2.0, that can also stop a restore from intact replicas.
- A node that keeps relapsing after its probes is rebuilt after `rebuild_after`, like one that stays degraded.
- Blocks that no replica has intact no longer delay a catch-up or `recover volume` for hours. A volume is not `ready` before its recovery has ended.

## Disks and storage

- A block of 0.2.0 that ends with its own CRC-32C, of any seed, is no longer mistaken for another beside an intact replica. With the usual seed, a member of an older release is asked too, which paces that read.
  Until `verify` has rewritten the blocks of 0.2.0, a host's read, a copy or `recover volume` reads them from two replicas. Such a read waits while the disks of all other in-sync replicas hang.
  A read of a block on which two replicas have just disagreed waits until another can vote.
- During an upgrade, a rebuild or a repair from an older release reads two sources, one range of a volume at a time.
- A repair or a copy no longer waits up to 9 s for a frozen replica that has been dropped.
- Lowering a volume to one replica waits while the target's copy of a block of 0.2.0 differs from all others.
- A bad sector in the data of a log holds its store only until that write's replica is dropped, also beside single-replica volumes and orphans.
- A drain that waits for a block which no replica can supply says so, and names the remedy.
- A corrupt block that a read or `verify` has found keeps `replace node` and `delete disk` from giving up its other copy without `--accept-data-loss`.
  Once that disk is given up, neither a read nor a rebuild waits for it.
- A read error does not count as corruption when a volume is lowered to one replica, and `recover volume` retries it for 10 s. That adds up for the bad sectors of a last copy.
- Large or many concurrent overwrites on a full disk no longer stop its store, unless their target moves or crashes meanwhile.
- A large repair no longer fills a node's memory, and the blocks that a read waits for go first.
- An unreadable map page that no replica can supply fails only its own replica, and is replaced once writes or a salvage have superseded all its blocks. A corrupt one that the search for leaked space meets is repaired.
- A store with a damaged log starts on a full disk, and none fails when its node runs out of file descriptors. `buffered_log` takes two for each file.
- The conversion from 0.1.0 stops at an unreadable page and names it, instead of giving up its blocks. The node stays down until the page is readable or overwritten.
- An empty `data_dir` takes its default `shards` from the node's other disks.
- A read error at the start no longer replaces a disk's identity or inventory: the disk waits until it is readable. An unreadable `secret-keys` or catalog sector no longer keeps a node from starting.
- A copy of an additional disk that was refused beside its original stays refused.
- Blocks that a replay or a writeback finds corrupt are repaired at once, and the node logs a store's damage at its start.
- The space that a lost map page or container referred to is collected in the background.
- A deleted disk stays refused after its path has left `disks`, and `delete disk` can be repeated.
- A process that is refused no longer converts a disk of 0.2.0.
- Damage of any length in the log is noticed. A start after a crash reads both log files whole.
- With `buffered_log`, a thin device that runs out of space no longer loses writes. Durable writes then run on threads.
- A hung or full disk no longer stops the I/O or the catch-ups of other disks, nor fills the memory. Writes that wait for space hold up no overwrite or discard of another volume.
- A hung disk no longer blocks a shard in io_uring. Each store has one more thread, which adds some latency and counts against `pids.max`.
- Disks that are added to a running node share `cache_size`.
- A full disk recovers from a crash on XFS, from a fragmented discard and from a missing catalog file. The catalog reserves 0.1% of a large store.
- Unused space with holes returns to the file system. So do whole MiBs on btrfs, unless an earlier release allocated them: evacuate and replace such a disk.
- A disk that has left `disks` takes no new replica, and `status` names it. A slow disk is judged alike with any number of shards.
- Together the fixes cost CPU time and write latency.

## Rollouts

- A slow disk on a noisy fleet holds the next wave until it has served for 5 s without being slow. Holds last longer.
- The health gate also holds for a node that stays down after SIGTERM, a restarted node's lost disk, a volume that got worse
  since the start, and an outage longer than `--max-pause`. `top waits` and the report show such outages.
- A node stays retired until its command has ended. One that restarted during the command waits 3 s more, unless `--daemon-only`.
- A restart no longer turns a failed command into a success. **A command that reboots its node must exit with 0 or 255**, and an
  API runner must report a lost connection as `command-succeeded` once the node has stopped, unless the node's new field
  `stopped_without_notice` is true.
- `rollout skip` and `--late-node-timeout` refuse a node that its command may still stop. `rollout abort` keeps it retired, exits
  with 3 and finishes later. `resume` keeps a failed node retired, and `pause` works in a failed rollout.
- `--command-timeout` and `--check-timeout` also kill the shell's descendants. A timed-out node needs `retry` or `release`, also
  if it restarts. API runners report that with `command-timed-out`.
- A rollout's end waits for a restarted node that another label keeps from catching up.
- A command does not start for an offline node, after a restarted node has gone down, or when the control plane cannot spare the machine.
- A control-plane machine waits for a controller that has stopped during the rollout, or for `rollout accept`.
- A controller's outage does not fail a command that exited with 255, and a node's restart does not use up `--check-timeout`.
- `rollout run` refuses named nodes that are only part of an unfinished rollout, or that the label has left behind. After
  `abort` the label restarts no node again.
- A measured wave replaces `--wave-time`. The final rebalance ignores silent cordoned nodes, and names the others.
- `ok-to-stop`, `drain` and rollouts know the running standbys, each of which writes two etcd leases every 500 ms. A standby of an
  older release does not count. etcd members that deny their status no longer block control-plane machines.
- `ok-to-stop` refuses a control-plane machine while another is down or retired, and notices a silent etcd member within 4 s.
  Learners do not count, so etcd needs three voters, or one. **`--no-health-gate` no longer skips these rules.**
- The rollout calls refuse unknown fields, and a `window_ms` of over 365 days.
- A crash no longer counts as the reboot of a command that ended with 255 or lost its runner. Cost: the node then needs an operator, as does an older or ephemeral node whose stop no controller heard of. Beside such nodes, the only controller's machine gets a wave of its own.
- Without a `--check`, no restart resolves a command that lost its runner, because somebody else may have caused it. Cost: the node stays retired until
  `rollout release` or `retry`. The Kubernetes operator releases it once its pod runs.
- A runner reports its commands' results after its window has ended in a controller outage. Cost: it waits up to 15 minutes for the controller.
- A new leader's first answers to `ok-to-stop` protect the control plane's machines. Cost: its first requests wait about 0.1 s for that.
- New volumes no longer hold the next wave, and a node whose replica is refused until its upgrade goes before a wave that it blocks.

## Drains and placement

- Every volume that keeps a drain, a retirement or an evacuation waiting is a blocker, with the new reasons `waiting-for-node` and `pending`. `get drains` lists the evacuations of disks too.
- On SIGTERM a node waits for a catch-up that will retire it. A dry run and a rollout see `ephemeral-disk`. A node that once held a delta can take it again.
- Replicas leave a full or slow disk by `evacuate` and `move-replica`, and evacuations on several nodes do not wait for each other.
- A node whose disk hangs or has failed holds up no other work, and its replicas are rebuilt. A volume whose last in-sync replica hangs in mid wave is restored from the others.
- A rebuild goes to the failure domain of the lost replica, and a restore avoids cordoned nodes. A replica move survives a planned reboot of its destination, and no longer passes the target back and forth beside a degraded link.
- A growth that waits for capacity blocks no rebuild, `attach`, `detach` or `move`, and `grow` to the current size cancels it. `min_copies` can change while a replica is away.
- No planned move changes the target of a volume whose replicas differ. Cost: it blocks a drain of that node until it is repaired.
- `rebalance --replicas` waits for a node that becomes unschedulable meanwhile.
- A full disk takes no delta, and a restore only as a last resort. A growth waits while a delta's disk cannot store it.
- A target follows its hosts to a cordoned node. A slow disk that keeps a replica from catching up gets a verdict.
- `move-replica` and `set volume` do not wait for a growth that lacks capacity.
- `evacuate NODE:PATH` prints its blockers, and a replica that is kept for a disconnected host names that host.

## Kubernetes

- The node plugin never formats a volume after a read error. It also refuses one with data in its first 2 KiB and no signature, as `wipefs` leaves it: erase that with `blkdiscard`.
- An interrupted `mkfs.xfs` is repeated. A drained node that is marked for deletion gets a guard again.
- Turning `hosts.authentication` on no longer deletes the devices of running pods, and turning it off takes effect.
- The volumes of a reinstalled machine are detached, or attached to it again.
- `helm uninstall` also fails for a host outside Kubernetes, and while the controller does not answer.
- `helm upgrade` replaces the operator while its former node is down, and `helm rollback` replaces a storage pod with a bad setting, also one that runs and is refused while its node is retired.
- A Machine that is deleted after its Node is evacuated and loses its hook.
- Without the operator, a drain fails if the guard pod is not ready. Whoever installs the chart must be allowed to create admission policies and mutating webhooks.
- A read-only raw volume refuses privileged writers, unless another pod of the machine has it writable. An expansion waits for the device's size.
- The chart accepts large unquoted numbers. The Ansible example can be run again after a failure.
- `helm upgrade` restarts the storage pods only after the controllers, so it waits while their update is stuck. So does the
  replacement of a storage pod that cannot start, unless you delete that pod.
- The node plugin starts on a machine that has volumes under another host NQN. After a restart beside idle controllers, it connects every path of the next volume.
- After a restore, a pod's volume is detached only once its nodes have confirmed its attachments. An expansion that moves a replica reports the new size.
- While the operator runs, concurrent drains of etcd's machines no longer wait for each other: a node is retired first, then its etcd member leaves, and then its controller.
- After a restore, the Machine of a node that the backup lacks keeps its hook, and a machine without volumes registers its secret again within a minute. A repeated secret logs no event.
- A rollout that was aborted before a reinstallation holds no later upgrade.
- A controller keeps its configuration, and survives a reboot, until `helm upgrade` reaches it.
- A rebooting machine keeps its storage pod while an upgrade is stopped or stuck, with one exception. A drained machine no longer delays `helm rollback` or the next upgrade on the others.

## Controllers and certificates

- A new leader that most nodes have not reached after 10 s resigns if nodes reach a standby of 0.4.0, at intervals that double from 30 s to 10 minutes.
- A new leader no longer resigns because its nodes wait for their snapshots.
- A daemon keeps its valid certificate when it is given one that has expired, is not valid yet or is from no CA in its `ca.crt`.
- `rotate-ca finish` ends the connections of revoked daemons. The other daemons reconnect once, which can move targets and cause short resyncs.
- `status` names controllers that it cannot reach, and nodes that lack another's CA. `ok-to-stop` and rollouts also check peers' CAs, the CAs' expiry,
  the standbys' certificates and those for etcd.
- `certificate issue` can be repeated after any interruption, removes the temporary keys that it left, and refuses an invalid `--host-name` before it creates a CA.
- `backup store` replaces the target of a symbolic link, not the link.
- A standby takes over before a restarted leader, which would have to wait for witnesses. Cost: a cold start on etcd takes 1.5 `leader_timeout` longer,
  and a leader that crashes and restarts at once is replaced only after the whole `leader_timeout`.

## API and web page

- The web page and `describe volume` show no history of a deleted volume with the same name, and no load for a target that is down.
- The page reports a frozen controller after 10 s, counts all volumes that hold a rollout, and opens each rollout of a reused label. Sizes, paging, titles,
  the last move and direction controls in labels are shown correctly.
- The `volumes` role cannot change `shared` or the rate limits of an existing volume through `apply`. Use an admin's certificate for such manifests.
- Of two concurrent `create volume` commands that differ, one fails. A changing call is logged even if its client disconnects. `drain-status` counts a repeated node once.

## What the fixes cost

`voldrain bench io --seed 1 --no-disk --shapes write-latency,mixed --duration 10s` ran four times on each release in turn, on 32 AMD EPYC cores and ext4.

| Measure | 0.3.0 | A pre-release 0.4.0 |
|---|---|---|
| 4 KiB write at depth 1, p50, ms | 0.53 to 0.62 | 0.59 to 0.74 |
| Mixed load, thousands of IOPS | 64 to 84 | 62 to 87 |
| The cores that the nodes use for it | 1.93 to 2.02 | 2.25 to 2.43 |
