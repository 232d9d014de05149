# An evicted clone returned after a restart or a freeze

**Found by** a model that tested the known part: `known/k2-eviction-lost-at-restart`. The freeze was a lead from reading.

**Symptom.** After the leader and the evicting node had restarted together, both clones wrote. A clone that is silent for 30 s got its path back too.

**Cause.** The eviction was only in the memory of those two, and a timeout counted as evidence that the clone had stopped.

**Fix.** `HostRecord::evicted_nodes` is committed before any node hears of it. Without the agent it lasts until `delete conflict`, which is refused while a clone still connects, or until another identity takes the NQN over. With the agent the timeout stays: the survivor then takes every path, so a clone that resumes meets it and is refused.

**Cost.** Two commits for a conflict, and that command for hosts with nvme-cli alone. No controller of 0.3.0 can lead while an eviction lasts.

**Tests.** `eviction_of_a_clone_outlasts_the_leader_and_the_evicting_node`, `eviction_outlasts_the_silence_of_a_clone_until_the_operator_ends_it` and `machine_with_another_identifier_inherits_no_eviction`. The simulator's `identical_clones_that_divide_the_paths_do_not_both_write` now runs the command before its last step.
