# Outdated heartbeats renewed the size lease

**Found by** a model that tested the core part: `core4-deposed-leader-renews-size-lease` and `core4-queued-heartbeats-renew-size-lease`.

**Symptom.** After `grow`, a node that was cut off with the former leader, or that resumed from a pause, reported the old size. It could also fail a write to the new range.

**Cause.** The [size lease](outdated-size.md) counted from the arrival of any heartbeat, although the leader's wait of 4 s assumes that it counts from before the growth.

**Fix.** The lease also ends 3.5 s after the node's own time that the heartbeat echoes. A leader that may be deposed echoes zero. Counting the usual 2 s from that time would have withheld sizes behind every slow save.

**During a waiver.** A heartbeat that waives the target's lease echoes no time, and neither does one of an older controller, so both count from their arrival. A model that rechecked the fix showed both cases again beside a node of 0.3.0 (`recheck17-waived-heartbeat-renews-size-lease`, with and without `--queued`).
After a gap, such heartbeats now start a lease only if one arrives 0.5 s after the first, which a burst from the socket does not. A leader that may be deposed repeats no waiver: the node keeps the one that it has, and loses its size lease.

| Rejected | Why |
|---|---|
| Ignore heartbeats without a time | No standby path during an upgrade, or in a wave of half of the nodes |
| A deposed leader echoes zero | That ends the waiver, and stalls volumes while etcd reboots |
| Keep a growth pending while an unreachable member has a waiver | It covers no change of leader, which both scripts have, and `grow` would wait for a dead node |

**Left open at first.** Heartbeats that arrive evenly but over 4 s late during a waiver, and a node whose clock is stopped in a pause, kept the lease.
A growth now [waits for every node](../two-phase-growth.md).

**Cost.** A standby offers no new path while its heartbeats lag by over 3.25 s, or while the leader cannot renew its leadership. During a waiver, it offers one up to 0.25 s later after a gap, and the nodes of such a leader also try the other controllers.

**Tests.** `*heartbeats_*` and `standby_whose_*` in `crates/nvme/tests/target/sizes.rs`, and `leader_that_may_be_deposed_echoes_no_time_and_repeats_no_waiver` in the controller.
