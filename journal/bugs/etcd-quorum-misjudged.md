# A control-plane machine could be stopped although etcd then lost its quorum

**Found by** a model that tested the operator part: `operator-etcd-learner-counts-as-voter`,
`operator-ok-to-stop-beside-dead-control-plane-machine`, `operator-no-health-gate-ends-etcd-quorum`.

**Symptom.** `ok-to-stop` passed with two voters and a learner, and for 19 s after another such machine had lost power.
`rollout run --no-health-gate` rebooted one while another was off.

**Cause.** The probe counted answering endpoints, ran every 10 s and waited 10 s for a silent one. `ok-to-stop` had its own,
weaker copy of the rollout's rule, and the flag skipped that rule.

**Fix.** The leader probes every second with a timeout of 2 s, and compares the answers with the voters of `MemberList`.
Until the first answer the quorum counts as at risk. `describe_missing_spare` serves both callers, whatever the flag. The
machine of a single member is treated like that of the only controller.

**Cost.** No control-plane machine of an etcd with two voters is patched, and two such nodes that are both retired refuse each
other until one is uncordoned. Two reads a second on each member.

**Tests.** `only_voters_that_answer_count_for_the_quorum`, `disabled_health_gate_does_not_exempt_the_control_plane`,
`control_plane_machine_is_not_ok_to_stop_while_another_is_down_or_retired`,
`machine_of_the_only_etcd_member_is_ok_to_stop_only_once_it_is_retired`.
