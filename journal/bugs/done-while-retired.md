# A node that another label kept retired was done without catching up

**Found by** a model that tested the known part: `known/k13-done-while-retired`.

**Symptom.** The rollout exited with 0 while the node's replicas were stale.

**Cause.** `done` was the only way to keep later waves from waiting for the other label.

**Fix.** The node loses the rollout's label and stays `catching-up`. Only the rollout's end waits for it, as for a node
that was passed over.

**Cost.** The rollout's end waits for the other label, or for `--late-node-timeout`.

**Tests.** `node_that_another_label_retires_is_done_only_after_its_catch_up`.
