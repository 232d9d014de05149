# The final rebalance waited without a message

**Found by** a model that read the code. It had no script.

**Symptom.** A rollout stayed `rebalancing` and named nothing while any node was neither reporting nor offline.

**Cause.** That wait had no message, and unlike a wave's it included cordoned nodes, which get no target.

**Fix.** Both waits use `describe_undecided_nodes`.

**Tests.** `final_rebalance_names_the_nodes_that_it_waits_for_and_ignores_cordoned_ones`.
