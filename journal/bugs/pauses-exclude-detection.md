# An outage of seconds was reported as a pause of milliseconds

**Found by** models that tried the product as its users would.

| Fault | The host waited | Reported |
|---|---|---|
| The leader, an etcd member and two nodes are killed | 3,570 ms | 26.3 ms |
| The target's node is frozen | About 1.5 s | 1.55 ms, and no wait |
| All three nodes are down for 20 s | 20.3 s | 9.09 ms |
| The node of an idle single-replica volume is down for 20 s | No request | 0.32 ms |

**Cause.** There were three definitions. Events and `status` took the new target's activation. The health gate counted from the verdict on the
node. Only a rollout's report added the node's silence, and only if the same leader had heard that node.

**Fix.** `state/outages.rs` measures one outage, from the last heartbeat of the target's node until the volume serves, and every view takes
that duration. A new leader adds the time since its predecessor's last heartbeat, which it has watched as a standby. A failover commits the
outage so far with its epoch, for a leader that inherits it.

With all three nodes killed for 20 s, a host then waited 20.12 s, and the event and `status` showed 20.20 s (one run, test build, tmpfs).

| Rejected | Why |
|---|---|
| The time since the replicas last heard from the target | It would cover a restart of the only controller, but needs a change of the replication protocol, and is meaningless for an idle volume |
| The time of the previous leader's last commit | An idle leader commits nothing for hours |
| Counting from the silence of any required member | The target measures those waits itself, and exactly |

**Limits.** The figure is an upper bound for a node that lost only the controller, or that died late in a time without a leader. It is a lower bound
if the only controller restarted before the failover, or if the previous leader already knew of the outage and had started no failover.

**Tests.** `scenarios/pauses.rs` in the reconciler, and `faults/pauses.rs` on real processes.
