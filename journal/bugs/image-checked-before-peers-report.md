# An image that reached the leader before its peers served old data

**Found by** a model that tested the core part: `core5-image-checked-before-peers-report`. An image from a partition from the controllers started as that healed. 16 of 16 blocks were old, although three running peers had the position.

**Cause.** A store is checked once, against the positions in its node's first snapshot. A new process connects sooner than the peers retry.

**After a restore of the store** that order needed no partition, as `core5-comparison-trusts-stale-replica --images` showed in 3 of 4 runs once its own bug was fixed. The leader refuses every node while it collects their records, and dropped the positions in those requests. It now keeps them, at no cost. That collection ended 1 s after the last connection, while running peers were still between TCP retransmissions to a machine that had been off (`recheck21-collection-ends-before-peers-reconnect`, by a model that rechecked this). Unless every known node has connected, it now lasts until the controller has listened for 6 s, as the wait after an election does. That delays a restore beside an absent node by up to 5 s. Later peers are the open case below.

**Open: an attempt failed.** A node that had crashed got its snapshot only once the three peers that keep its positions were in contact, or after 5 s.

- For every volume without another running member, that delayed the first node after each crash of several. Three reconciler scenarios and one of the simulator failed.
- For single replicas alone it passed its simulator test, but the script still returned old data. After a partition that drops packets, a peer keeps its silent stream for 11 s. A node closes a stream without a snapshot after 10 s, and a longer wait would follow every power loss of a rack.

| Not built | Why |
|---|---|
| Wait without a limit | After a power loss the peers have lost the positions, and a dead one would hold the node |
| Check again when a later position arrives | The image has served by then, and its first write supersedes that position |
| The node asks its peers before it opens its replicas | It needs a new message, and a limit too |

**Tests.** In `crates/sim/tests/sim/images.rs`: `images_that_rejoin_before_their_peers_after_a_restore_of_the_store_are_not_served`. `image_that_reaches_the_leader_before_its_peers_is_not_served` is expected to fail. The reconciler has `restored_leader_that_has_just_started_admits_no_node_while_others_may_still_reconnect`.

**Peers that joined after the backup** could still be too late, because that wait ended once the restored store's nodes had connected (`recheck22-collection-ends-before-later-nodes`, found by a model that rechecked the fix).
It now always lasts until the controller has listened for 6 s. So the nodes rejoin up to 5 s later after a restore. The test is `restored_leader_admits_no_node_while_one_that_joined_later_may_reconnect`.
