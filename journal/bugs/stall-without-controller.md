# A controller crash during a switchover stopped a healthy volume

**Found by** a model that tested the history part: `history/stall-without-controller`. I/O stalled until a controller returned.

**Cause.** The source stopped 3 s after it had the new record, although the destination had not received it.

**Fix.** The source serves until a handoff request or a fence. The 3 s apply only once the record's members, hosts or size differ from those that it serves.

**Cost.** None.

**Tests.** `old_target_serves_until_the_destination_of_a_switchover_has_its_record` and `old_target_stops_once_the_record_of_a_switchover_changes_its_hosts` in `crates/replication`.
