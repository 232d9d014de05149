# Disk images served old data

**Found by** a model that tested the known part: `known/k3-images-of-two-replicas` and `known/k3-image-of-single-replica`. Two images overrode the intact third disk, and one image passed for a single replica. 16 of 16 blocks were old.

**Cause.** An image of a running node has its current token. Two restarted members were conclusive, and a single replica was trusted alone.

**Fix.** Without a trusted member, an epoch waits for every required one, or for the declaration that its disk is lost. The target of a single-replica volume reports its committed position once a second. The leader writes it into the record every 5 s, and at once when the node loses contact, and no log that ends before it is chosen. `replace node` clears it.

**Rejected.** A new disk token every few seconds would send each node's record to all nodes. Waiting after every crash of a single replica would need an operator for each power loss.

**Store positions.** That left images of all required members, and a single replica's image from a controller outage or its last seconds. Each store now reports the end of its last log frame with an entry: to the leader in each heartbeat, and to three peers, which tell the next leader. The leader writes it into the node's record. A store that opens behind it marks every replica with `has_lost_records`, as a hole in the log does, so no new rule chooses logs. The mark is durable, because the log soon passes the position again.

Refusing such a disk was rejected: it would stop a node whose replicas can catch up. A counter in the identity file would cost two syncs for each step, and would miss restored shard files.

**Still open.** An image that lacks only writes of which no other machine has heard. Let the node be cut off from all but its host at the time of the image. Everything that survives is then as after a power loss at that time, because a plain host keeps no position. So either each acknowledgement waits for a witness, which stops a single replica in every controller outage or partition, or every power loss waits for an operator. The positions were the attempt to avoid both, and shrink the window from any age to about 0.2 s.

**A power loss of the whole cluster** leaves only the control store's position. It was written every 5 s, and every 15 s with 300 nodes. All nodes now share one
interval of 0.5 s, or 10 ms for each node, and so share transactions. Measured with the reconciler's scenario model, every node busy:

| Nodes | Highest age after the heartbeat | Transactions/s | Records/s |
|---|---|---|---|
| 3 | 5.1 s → 0.6 s | 0.6 → 2 | 0.6 → 6 |
| 30 | 5.1 s → 0.6 s | 6 → 2 | 6 → 60 |
| 300 | 15.1 s → 3.1 s | 3.3 → 0.7 | 20 → 100 |

A record has 110 bytes with one store, and 609 with 16. So 300 such nodes write 61 kB/s, or 37 MB in the 10 minutes that etcd retains. No node receives or saves these writes.
A node whose record is still uncommitted skips an interval, because its admission waits for that commit.

That narrows the case, and no interval closes it: the last writes before the power loss always precede the next commit. Peers that save the positions would need a new stored field, and
would only replace the interval by their own. `image_whose_position_only_the_memory_of_a_powerless_cluster_had_is_not_served` is expected to fail.

**Two further cases,** from reading. Each start added a log frame, so an image that started often enough before it reached a leader passed its position: 40 starts
served old data in the simulator. The catalog now keeps the end that the first of those starts found, until a host writes. And a crash within 0.2 s of `recover volume` marked
the image again, because the leader still had the old position. The first position that supersedes a missed one now leaves with the report that the volume serves, and the leader queues it as an
urgent write (`recheck14-power-loss-after-recovery-marks-image-again`). As a planned one, it could follow the commit that ends the salvage by 0.1 s. After a power loss before that commit, the salvage runs again.

The kept end made an idle image count as one at every start, also after its catch-up (`recheck14-caught-up-image-is-marked-at-every-start`, from a model that rechecked it). After a missed
position, a frame that starts or ends a catch-up now supersedes it and releases that end, as one with an entry does. All marks precede that frame in the log. Releasing the end at the mark failed twice: a short
catch-up stayed behind the position, and a damaged tail logs a mark at each start, so three starts hid an image (a lead from a model that tested the core part, `image_with_a_damaged_tail_lacks_its_position_after_repeated_starts`). An image without replicas still logs the event at each start, until it gets one.

**Cost.** After a power loss, one absent node stops its volumes until it returns or `replace node` is run. So does a member that no other reaches. A busy single-replica volume costs one store write in 5 s, and all of them at most 100 a second. The table above has the writes for busy nodes, and each busy shard sends 12 small messages a second.

**Tests.** `crates/sim/tests/sim/images.rs`, where those of open bugs are expected to fail. The tests of a power loss that expected two replicas to serve now assert the wait, and all data after the third has returned.

**What the fix broke.** A model that rechecked it found these:

| Script | Change |
|---|---|
| `recheck1-ephemeral-node-blocks-power-loss-recovery` | The volume waited for a disk that was accepted only once the volume served. It is now accepted beside `min_copies` proven copies too |
| `recheck1-two-absent-nodes-hide-lossless-remedy` | The message names `replace node` for each absent member |
| `recheck1-accepted-additional-disk-does-not-serve` | `replace disk` clears the position too. Its test then showed that the stopped target's last report set it again |
| `recheck1-latest-disk-refused-after-image` | Plain `replace node` [accepts the latest disk](latest-disk-refused.md) |
| `recheck1-single-replica-blocks-advised-replace-node` | `evacuate` of the offline node ends the wait for its logs. `replace node` still refuses, because a script may erase the disk after exit code 0 |

The simulator's `roll_back_disk` withholds the positions, so that its tests still reach the rules for a rollback that nothing reveals.
