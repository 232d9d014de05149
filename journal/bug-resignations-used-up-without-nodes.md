# Controllers used up their resignations while nodes were missing

**Found by** a model that tested the rollout fixes: `recheck4-resignations-used-up-without-nodes`.

**Symptom.** After a cold start with late nodes, or with two unreachable standbys, a leader that no node could reach kept leading for up to 10 minutes.

**Cause.** All reasons shared one limit of a resignation in 10 minutes, and missing nodes spent it without a fault of the leader.

**Fix.** Missing nodes have their own interval, which doubles from 30 s to 10 minutes. The takeover delay is longest after a fault, so that controller does not win again.

**Cost.** More elections in the first minutes with most nodes down. After a long outage of the nodes, an unreachable leader can still stay for up to 10 minutes.

**Test.** `resignations_for_missing_nodes_back_off_and_leave_the_one_for_a_fault`.
