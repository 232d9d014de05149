# No standby took over while each poll of etcd was slow

**Found by** a model that tested the operator's tools: `operator5-slow-etcd-prevents-takeover`.

**Symptom.** With a round trip of 0.5 s to etcd, no standby had replaced a crashed leader after 40 s.

**Cause.** A poll that takes half of `leader_timeout` restarts that timeout, because the leader may have been unable to renew too. Every poll took that long.

**Fix.** A standby also takes over after six slow polls without a change, which take at least three timeouts. It counts polls instead of time, so one long stall of etcd still deposes no leader.

**Test.** `standby_whose_polls_are_all_slow_replaces_a_silent_leader` failed before, on etcd.
