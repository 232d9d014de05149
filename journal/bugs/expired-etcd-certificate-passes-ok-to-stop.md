# `ok-to-stop` ignored the certificates for etcd

**Found by** a model that tested the operator part: `operator-expired-etcd-certificate-passes-ok-to-stop`.

**Symptom.** After the reboot, neither the etcd member nor the controller of the machine could rejoin.

**Cause.** The reconciler was not told their expiry.

**Fix.** It is, and refuses control-plane machines from 15 minutes before. The members' own certificates are unknown to voldrain, but are issued together with the leader's.

**Cost.** None.

**Test.** `control_plane_machine_is_not_ok_to_stop_while_the_etcd_certificate_has_expired`.
