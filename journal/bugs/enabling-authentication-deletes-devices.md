# Turning authentication on deleted every device

**Found by** a model that tested the clients part: `clients-enabling-authentication-deletes-devices`.

**Symptom.** After `helm upgrade --set hosts.authentication=true`, each running pod got I/O errors.

**Cause.** The node plugin registered its first secret before its agent ran. Linux deletes a controller without a secret that is asked to authenticate.

**Fix.** The plugin writes the secret and starts the agent. It registers a secret only while no controller with a namespace lacks one, which also spares the devices of a kernel without DH-HMAC-CHAP.

**Cost.** The machine gets no new volume until then. The agent keeps the only path of a single-replica volume, so that needs a drain, which the log says.

**Test.** The rig's `authentication`, and `controller_without_a_secret_delays_the_registration_on_any_kernel`.
