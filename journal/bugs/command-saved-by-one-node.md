# A command succeeded with one node's save

**Found by** a model that tested the known part (`known/k8-command-saved-by-one-node`).

**How it showed.** With three of four nodes cut off, `cordon` exited with 0. The loss of the machine with the store and the fourth node
undid it.

**Cause.** The quorum fell to the number of connected nodes, and a command failed only if none had saved it.

**Fix.** It fails unless two nodes have, or the only node that is not declared lost.

**Cost.** With one node in contact, such commands exit with 1. Their changes stand, so a repair remains possible. That includes a cluster
of two nodes while one is down. The renewal of a runner's claim is exempt.

**Test.** `command_that_only_one_node_has_saved_is_not_confirmed` in the reconciler's scenarios.
