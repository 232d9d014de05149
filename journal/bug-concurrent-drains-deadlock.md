# Concurrent `kubectl drain`s of etcd's machines waited for each other

**Found by** a model that tested the clients and connectors: `clients4-concurrent-drains-deadlock-with-etcd`.

**Cause.** A drain evicts its pods in parallel. One node took etcd's disruption budget and could not be retired, while the retired ones waited for that budget.

**Fix.** On a cordoned storage node, the webhook lets an etcd member or a controller leave only once the node is retired. A node that is to be deleted is exempt, because an
autoscaler may evict its guard last. While the operator is down, the budgets alone decide.

**Cost.** Those pods leave after the retirement instead of beside it. A drain whose `--pod-selector` leaves out the guard no longer evicts them.

**Test.** The rig's `eviction_order`.
