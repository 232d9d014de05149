# A short cordon ended the balancing of replicas

**Found by** a model that tested the public part: `public/rebalance-ends-early`.

**How it showed.** `rebalance --replicas` exited with 0 and left nodes with 12 and 4 replicas.

**Cause.** A plan omits unschedulable nodes and their volumes, and an empty plan counted as the end.

**Fix.** Balancing ends only when each node that was schedulable at the request is so again, and in sync. `status` names the
others, and repeating the command goes on without them. A new leader does not know the excluded nodes, and waits for all.

**Tests.** `placement::balancing_waits_for_a_label_that_is_added_meanwhile_and_not_for_an_earlier_one`.
