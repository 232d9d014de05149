# A short cordon ended the balancing of replicas

**Found by** a model that tested the public part: `public/rebalance-ends-early`.

**How it showed.** `rebalance --replicas` exited with 0 and left nodes with 12 and 4 replicas.

**Cause.** A plan omits unschedulable nodes and their volumes, and an empty plan counted as the end.

**Fix.** Balancing ends only when each node that was schedulable at the request is so again, and in sync. `status` names the
others, and repeating the command goes on without them. The excluded nodes are stored. The first fix kept them in memory, so
a new leader waited for them (`recheck4/balancing-waits-after-leader-change`, found by a model that tested the fix).

**Tests.** `placement::balancing_waits_for_a_label_that_is_added_meanwhile_and_not_for_an_earlier_one`.
