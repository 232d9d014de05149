# An expired standby vanished from `status`, and counted as a successor

**Found by** a model that tested the operator part: `operator-expired-standby-is-not-named`.

**Symptom.** The warning ended at the expiry, and `ok-to-stop` passed for the only usable controller's machine.

**Cause.** `status` dropped the endpoints that failed, and the leader knew nothing of its standbys.

**Fix.** Each failed endpoint is a warning. A standby tells the leader through the store if a certificate, also one for etcd, is unusable or expires within 15 minutes. The leader names it, and refuses control-plane machines if no other standby is left. Only leaving such a standby out did not suffice: the retired machine of an only controller may stop.

**Cost.** `status` also warns of a standby that is down on purpose.

**Test.** `standby_with_an_expired_certificate_is_named_and_no_successor`, `machine_of_the_leader_is_not_ok_to_stop_while_every_standby_has_a_fault`.
