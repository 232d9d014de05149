# A restore of the store after a power loss forgets every position

**Found by** a model that rechecked the fixes for images: `recheck21-restore-and-power-loss-forget-positions`. All nodes restarted, the store was restored from an earlier backup, and the required disks were images. 16 of 16 blocks were old, without an event.

**Cause.** Peers keep a store's position only in memory, and the nodes' saved records omit it. The restore loses the only durable copy.

**Open.** No fix was attempted. Peers would have to save the positions, which is a change of format, and this release was closed for those.
It also has a lasting cost: each busy store sends its position four times a second to three peers, which would have to sync it. A longer interval would leave the same case for images that lack less than that interval.

**Test.** `images_are_not_served_after_a_power_loss_and_a_restore_of_the_store` is expected to fail.
