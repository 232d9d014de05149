# Controllers used up their resignations while nodes were missing

**Found by** a model that tested the rollout fixes: `recheck4-resignations-used-up-without-nodes`.

**Symptom.** After a cold start with late nodes, or with two unreachable standbys, a leader that no node could reach kept leading for up to 10 minutes.

**Cause.** All reasons shared one limit of a resignation in 10 minutes, and missing nodes spent it without a fault of the leader.

**Fix.** Missing nodes have their own interval, which doubles from 30 s to 10 minutes. The takeover delay is longest after a fault, so that controller does not win again.

**Cost.** A standby of 0.3.0 reports no connections, so no leader resigns for it.

**Test.** `resignations_for_missing_nodes_back_off_and_leave_the_one_for_a_fault`.

**Second find.** A model that tested the operator part showed that each resignation restarts `mass_loss_timeout`, so a failover took 111 s instead of 30 s (`operator2-resignations-restart-mass-loss-timeout`). The resignation had no evidence that another controller would do better. A standby now reports that nodes connect to it, as they do while they search for the leader, and only then does the leader resign. Nodes that are down cause no election, and use up no interval. The test is `leader_does_not_resign_for_nodes_that_reach_no_standby_either`.
