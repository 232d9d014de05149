# Concurrent `kubectl drain`s of etcd's machines waited for each other

**Found by** a model that tested the clients and connectors: `clients4-concurrent-drains-deadlock-with-etcd`.

**Cause.** A drain evicts its pods in parallel. One node took etcd's disruption budget and could not be retired, while the retired ones waited for that budget.

**Fix.** On a cordoned storage node, the webhook lets an etcd member or a controller leave only once the node is retired. A node that is to be deleted is exempt, because an
autoscaler may evict its guard last.
That left etcd's and the controllers' budgets without an order between them (`recheck15-drains-deadlock-on-controller-and-etcd-budgets`, found by a model that tested the fix),
so a controller now also waits for its machine's etcd member.

**Open.** While the operator is down the budgets alone decide, and a drain can evict the operator itself (`recheck15-drain-of-operator-machine-deadlocks-etcd`).
Three designs were rejected, and none was built. A webhook that fails closed, or an admission policy, answers with another status than 429, so `kubectl drain` would abort. A second
budget on one pod makes its eviction fail with 500. Binding the pending member to its cordoned node again would let that machine reboot without holding etcd's budget.
The end of `eviction_order` is the expected failure.

**Cost.** Those pods leave after the retirement instead of beside it. A drain whose `--pod-selector` leaves out the guard no longer evicts them.

**Test.** The rig's `eviction_order`.
