# A restore put the target on a cordoned node

**Found by** a model that tested the leads part: `leads/restore-base-ignores-cordon`.

**How it showed.** The target went to a cordoned node beside a schedulable one, and stayed.

**Cause.** The bases of a restore were ranked without drain and cordon labels.

**Fix.** Both rank before the length of the copy.

**Tests.** `placement::restore_prefers_a_schedulable_node_to_a_shorter_copy`.
