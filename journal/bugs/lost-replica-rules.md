# Two rules said which replica is lost, and both had gaps

**Found by** models that tested the replication and production parts: `replication/new-replica-on-failed-disk-never-rebuilt`,
`production/failed-store-strands-other-shards-replicas`, `replication/rebuild-ignores-free-failure-domain`,
`replication/reboot-cancels-replica-move`.

**How it showed.** Replicas on a node's failed only disk were never rebuilt unless each reported its own failure. After a
disk's loss, 22 of 30 rebuilds went to a failure domain that their volume used. A planned reboot of over 30 s silently
cancelled a replica move.

**Cause.** `Decision::is_lost` decided on rebuilds, and placement had a shorter copy of it, in which the lost replica kept
its domain. `is_disk_abandoned` was false on a node with one disk. No timer ran for a node that cannot save. The 30 s for an
unfinished copy ignored retirements.

**Fix.** `lost_members.rs` has the one rule. A failed only disk loses its replicas at once, and a node that cannot save loses
its stale ones after `rebuild_after`. An unfinished copy on a retired node waits for `rebuild_after` while its volume has all
its replicas in sync. An abandoned move has an event.

**Kept.** A destination that dies unplanned is still given up after 30 s, because a command or an evacuation waits for it.

**Tests.** In `unusable_disks`, the two tests of rebuilds. In `placement`,
`replacement_of_a_failed_replica_goes_to_the_failure_domain_that_it_leaves`,
`replica_move_continues_after_a_planned_reboot_of_its_destination` and `abandoned_replica_move_has_an_event`.
