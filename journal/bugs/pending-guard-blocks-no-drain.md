# A guard that was not running blocked no drain without the operator

**Found by** a model that read the code of the kubernetes part. No script showed it.

**Symptom.** While the operator was down, `kubectl drain` evicted a pending or exited guard, and returned with the node in service.

**Cause.** The API server ignores the budget of such a pod.

**Fix.** An admission policy refuses the eviction of a guard whose budget has no healthy pod, unless the webhook has annotated it. The webhook is therefore a mutating one. `failurePolicy: Fail` was rejected, because kubectl would abort the drain of the operator's own node. So was a finalizer, which would outlive an uninstallation.

**Cost.** Such a drain fails instead of waiting, since a policy cannot answer 429. The chart needs the right to create admission policies.

**Test.** The rig's `outage`.
