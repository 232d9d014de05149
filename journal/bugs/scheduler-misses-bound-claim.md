# The rig's scheduler did not retry a pod whose claim was bound

**Found by** one CI run, in the scenario `snapshots`.

**Symptom.** The pod `clone-ext4` stayed pending for the 300 s of `wait_until`, although its claim was bound. It had two events "pod has unbound immediate PersistentVolumeClaims", one second apart.

**Cause.** A race in kube-scheduler 1.34, which Kubernetes tracks as its issue 93552. The `VolumeBinding` plugin reads claims from a cache of its own, and the queue retries a pod when its claim changes. Both are separate handlers of one informer, so
the retry can read the unbound claim. No further event follows, and the pod waits for `--pod-max-in-unschedulable-pods-duration`, 5 minutes by default. That check reads only the claim's `volumeName` and the annotation that Kubernetes' own volume controller sets, so neither
the driver nor the chart takes part. The events match this race, but it was not reproduced.

**Fix.** The rig's scheduler retries after 5 s, at its next periodic check. The scenarios still create pods before their claims are bound, and their timeouts are unchanged.
