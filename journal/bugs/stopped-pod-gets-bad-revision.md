# The operator gave a rebooting machine the pod of a bad upgrade

**Found by** a model that tested the clients and connectors: `clients4-paused-upgrade-replaces-rebooted-pod`.

**Symptom.** While the rollout of a revision that could not start was paused, each machine that rebooted lost its working pod.

**Cause.** The operator replaces every outdated pod that does not run, so that `helm rollback` works. A booting pod looks the same.

**Fix.** It replaces none while the newest revision's rollout is paused, failed or aborted, or waits for a pod's restart. A rollback is a newer revision, without such a rollout.
A second bad revision has no rollout either (`recheck15-second-upgrade-replaces-rebooted-pod`, found by a model that tested the fix), so the same holds for a pod that is
pending in any unfinished rollout. That kept a pod which had got the bad revision meanwhile from its rollback
(`recheck18-rollback-keeps-bad-pod-of-pending-node`, found by a model that tested the fix), so it covers only a pod that was created before that rollout started.
That compares the clocks of the API server and the controller, whose difference matters only for a pod from the same seconds.

**What failed.** Excluding a pod in back-off instead. A working pod that crashes twice is in back-off too (`clients5-crashed-pod-gets-second-bad-revision`), and one that lacks a mount never is
(`clients5-rollback-keeps-unmountable-pod-of-pending-node`). A model that tested the clients and connectors found both.

**Cost.** After an abort, an outdated pod that cannot start stays until you delete it or upgrade again.

**Open.** A working pod that is younger than the paused rollout still gets a second bad revision when it stops (`recheck19-recreated-pod-gets-second-bad-revision`, found by a model that tested the fix).
Protecting every pod that has been ready was not tried. `rollout_protects_a_later_pod_that_has_been_ready` is expected to fail.

**Tests.** The rig's `rollback`, and `rollout_protects_only_the_pods_from_before_its_start_whatever_their_status`.
