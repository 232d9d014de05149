# A drained node that was then marked for deletion had no guard

**Found by** a model that tested the kubernetes part: `kubernetes/marked-drained-node-has-no-guard`.

**How it showed.** The second `kubectl drain` returned at once, for a machine with a replica or the control store.

**Cause.** A retired, cordoned node got no new guard, and only the guard's webhook checks a deletion.

**Fix.** A marked node counts as drained only without replicas and the store, so it gets a guard again within the operator's
pass of 1 s.

**Rejected.** A guard on every drained node: a tool that drains until no pod is left would never finish. So a tool that marks
a drained node and deletes it within that pass is still not held, except by a Machine's hook.

**Tests.** `plan::a_drained_node_is_guarded_again_while_its_deletion_would_lose_something`.
