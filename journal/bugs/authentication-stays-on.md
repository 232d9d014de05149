# Turning authentication off had no effect

**Found by** a model that tested the kubernetes part: `kubernetes/authentication-off-after-install`.

**Symptom.** A release that was installed with authentication mounted nothing on Linux 6.1 after the change to `hosts.authentication=false`.

**Cause.** Nothing removed the secrets that the node plugins had registered.

**Fix.** The operator knows the setting, and removes the secret of a host that registers without one. Removing it at once would be wrong: storage pods get `hosts.trustedNetworks` only through their rollout, and would refuse the host until then. So the operator waits until no online node has an outdated pod, and the agent uses the secret until it is removed.

**Cost.** The change takes effect only after the rollout. Until then each node plugin asks every 10 s.

**Test.** The rig's `authentication`.
