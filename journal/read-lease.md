# Read confirmation against a read lease

**Problem.** A read waits for a barrier from every other required member (I5). Under load one barrier covers many reads. A node with hundreds of peers has about one read for each barrier, so a read wakes three nodes instead of one.

**The lease.** A barrier reply grants 200 ms, counted from when the barrier was sent. A read that arrives within the leases of all awaited members needs no barrier, and a lease that is half over is renewed in the background. The replica enforces it: it withholds its replies to a newer epoch for 250 ms after its last grant to an older session, and after its own restart. A target that hands off releases its leases, so a switchover waits for nothing.

Making the new target wait instead would have been simpler, but it is unsafe when only some nodes have the option. With the wait in the replica, a node that lacks the option grants nothing.

Three runs each on an idle machine, three replicas, tmpfs:

| | Confirmation | Lease |
|---|---|---|
| Reads per server CPU-second, depth 128 | 117,000 to 125,000 | 206,000 to 239,000 |
| Depth 1, p50 | 237 to 269 µs | 118 to 144 µs |
| CPU a request, 20 nodes and 100 hosts | 205 to 212 µs | 138 to 147 µs |
| Added to a failover, by design | 0 | Up to 250 ms |

**Decision.** Off by default. The lease gives a stale read if the target's monotonic clock runs more than 20% slower than a replica's, which a suspended machine can cause, and its wait alone uses the whole 250 ms goal for a killed node. Turning it off on a node that restarts within 250 ms also drops that node's last grants.

**A trap.** The event loop read the clock once, before the sockets. A process paused between the two would have judged a new read by an old time. It now reads the clock after each receive.

**Evidence.** 400 simulator seeds pass with leases on, and a fifth of all seeds now use them. The same 400 seeds also pass with the replica's wait removed, so random faults do not test it. `failover_waits_for_the_lease_of_an_isolated_target` does, and sees the stale read without the wait.

**Removed.** Covering leases would have needed clocks with different rates in the simulator, and suspended machines in the independent check, only to confirm a limit that is known: a suspended target serves stale reads. "No stale read, ever" does not survive an option like that, and its wait was a branch in every reply of every replica. Commit d6244a7 deletes them, so its parent has the last version. What is given up is the table above, for those who had turned them on.
