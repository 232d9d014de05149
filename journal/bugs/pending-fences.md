# A deletion or revocation succeeded while the host still wrote

**Found by** models that tested the known and production parts: `known/deleted-volume-keeps-acknowledging` and `production/revocation-ignores-detaching-volume`.

**Symptoms.** With a volume's nodes cut off from the controller, `delete volume --force` exited with 0. So did `--revoke-previous` after a detach. The host went on writing. In `known/k6-deleted-volume-serves-again`, a deletion that no member had heard of was undone by a restore. The same wait fixes that.

**Cause.** Both waited only for what the current records name, and the volume or attachment had just left them.

**Fix.** The store keeps what is pending (`reconciler/src/state/fences.rs`). A volume lists the NQNs whose detach its target may not have applied. A deletion record keeps those hosts and the required replicas, until the node of one of these has applied the deletion or no order is left. `host-secret-applied` waits for both, and the new `volume-deleted` for the latter. NQNs are stored because `delete host` ends an identifier. A list of 64 stands for every host.

Waiting for every volume that is not ready needs no state, but one dead volume would block every change of a secret.

**Cost.** One more commit for a detach. The deletion of a volume whose nodes are all away exits with 3 until one returns or all are deleted. A controller of 0.3.0 that leads during the upgrade drops both fields, and has neither wait.

That commit shifts the simulator's timing, and the 300 seeds of the random recovery commands then had 3 reports of a diverged replica, where their test expects 5. No check failed. The test now runs further seeds until it has seen 5.

**Tests.** `crates/reconciler/tests/scenarios/pending_fences.rs`, and `forced_deletion_waits_until_a_node_has_stopped_serving_the_volume`.
