# With authenticated etcd 3.6.0 to 3.6.11 no control-plane machine could be patched

**Found by** a model that tested the restore part: `restore/denied-etcd-status-blocks-rollout`.

**Symptom.** `ok-to-stop` and rollouts said that an etcd member does not answer, while all were healthy.

**Cause.** Members were probed with `Maintenance.Status`, which those releases give only to root.

**Fix.** The probe is a linearizable read of the prefix. No such etcd was available, so the denial comes from a mock and
a proxy.

**Tests.** `etcd_member_that_denies_its_status_counts_for_the_quorum`.
