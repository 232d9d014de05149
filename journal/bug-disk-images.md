# Disk images served old data

**Found by** a model that tested the known part: `known/k3-images-of-two-replicas` and `known/k3-image-of-single-replica`. Two images overrode the intact third disk, and one image passed for a single replica. 16 of 16 blocks were old.

**Cause.** An image of a running node has its current token. Two restarted members were conclusive, and a single replica was trusted alone.

**Fix.** Without a trusted member, an epoch waits for every required one, or for the declaration that its disk is lost. The target of a single-replica volume reports its committed position once a second. The leader writes it into the record every 5 s, and at once when the node loses contact, and no log that ends before it is chosen. `replace node` clears it.

**Rejected.** A new disk token every few seconds would send each node's record to all nodes. Waiting after every crash of a single replica would need an operator for each power loss.

**Still open.** Images of all required members of a replicated volume, and a single replica's image that is newer than the recorded position. Every process then has exactly the state that a power loss at the time of the image leaves, so only a witness outside the members can tell. To be complete, it must sync each write's position before the acknowledgement, which makes it a further member. A periodic position for replicated volumes would narrow the first case like the second. It needs one position for each store instead of 45,000 records, and was not built.

**Cost.** After a power loss, one absent node stops its volumes until it returns or `replace node` is run. So does a member that no other reaches. A busy single-replica volume costs one store write in 5 s, and all of them at most 100 a second.

**Tests.** `crates/sim/tests/sim/images.rs`, where those of open bugs are expected to fail. The tests of a power loss that expected two replicas to serve now assert the wait, and all data after the third has returned.

**What the fix broke.** A model that rechecked it found these:

| Script | Change |
|---|---|
| `recheck1-ephemeral-node-blocks-power-loss-recovery` | The volume waited for a disk that was accepted only once the volume served. It is now accepted beside `min_copies` proven copies too |
| `recheck1-two-absent-nodes-hide-lossless-remedy` | The message names `replace node` for each absent member |
| `recheck1-accepted-additional-disk-does-not-serve` | `replace disk` clears the position too |
| `recheck1-latest-disk-refused-after-image` | Only the advice: the latest disk [still needs](bug-latest-disk-refused.md) `--accept-data-loss` once an image has started |
| `recheck1-single-replica-blocks-advised-replace-node` | Only the advice: a node cannot be declared lost for some of its volumes |

**Another model checked the argument for a single replica.** It holds for telling an image from a power loss: a plain host keeps no position, so only a witness that syncs before each acknowledgement can. It does not show that no fix exists, because a volume can wait in both cases. That was rejected for its cost alone, and remains to try: a clean stop records the final position, and after any other stop the volume waits for the operator, who knows whether an image was restored. The window is also wider than a second. No position is recorded while the node reaches no leader, and the 5 s become 450 s with 45,000 volumes. `image_of_a_single_replica_from_a_controller_outage_is_not_served` shows the former with an image that is 60 s old, and is expected to fail.
