# Closing a rollout's window

After `rollout run --timeout`, the controller retired the next wave with no runner, and 90 of 120 volumes stayed on two
copies. `pause` did not release them.

- **One rule, in the controller.** While a rollout is paused or its claim has ended, a node before its command returns
  to `pending` and loses the label. A release by the runner at exit would miss a killed runner.
- **Clients without a claim** are documented, and have no liveness signal. The record therefore says whether the latest
  client took a claim, and only then does a missing one release nodes.
- **A restart overrules the exit code.** Treating 255 as success would hide an ssh that never connected, so the node is
  `failed` until it restarts, and the runner waits for that up to the command timeout.
- **A command that times out is unresolved, not failed.** A rerun repeats a failed command, and the remote half of this
  one may still run.
- **The gate judges only nodes that the rollout has restarted.** It needs no stored baseline, and a node that was dead
  before does not hold it. It has no limits on latency, pauses or redundancy.
