# Outdated heartbeats renewed the size lease

**Found by** a model that tested the core part: `core4-deposed-leader-renews-size-lease` and `core4-queued-heartbeats-renew-size-lease`.

**Symptom.** After `grow`, a node that was cut off with the former leader, or that resumed from a pause, reported the old size. It could also fail a write to the new range.

**Cause.** The [size lease](bug-outdated-size.md) counted from the arrival of any heartbeat, although the leader's wait of 4 s assumes that it counts from before the growth.

**Fix.** The lease also ends 3.5 s after the node's own time that the heartbeat echoes. A leader that may be deposed echoes zero. Counting the usual 2 s from that time would have withheld sizes behind every slow save.

**Open.** A heartbeat that waives the target's lease echoes no time, and neither does one of an older controller, so both count from their arrival. A model that rechecked the fix showed that on real processes beside a node of 0.3.0 (`recheck17-waived-heartbeat-renews-size-lease`). Ignoring them would withhold every standby path during an upgrade and in a wave of half of the nodes. A deposed leader cannot echo zero instead, because that ends the waiver and stalls volumes while etcd reboots. The fix is a change of the control stream: one field for the time, and another for the waiver. Keeping a growth pending while an unreachable member has a waiver would cover a pause under one leader, but no change of leader, which both scripts have. That was not tried. A node whose clock is stopped in a pause keeps the rest of its lease in any case, unless `grow` waited for every member, including a dead one.

**Cost.** A standby offers no new path while its heartbeats lag by over 3.25 s, or while the leader cannot renew its leadership.

**Tests.** `heartbeats_*` in `crates/nvme/tests/target/sizes.rs`. That of the waiver is expected to fail.
