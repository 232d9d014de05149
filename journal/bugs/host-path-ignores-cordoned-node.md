# A target did not follow its host to a cordoned node

**Found by** a model that tested the core part: `core/host-path-ignores-cordoned-replica`.

**How it showed.** The host reached only a cordoned replica, and its I/O stalled.

**Cause.** That move had the destinations of a planned one.

**Fix.** It takes a cordoned node last. It takes no draining one, whose drain would move the target back.

**Tests.** `placement::target_follows_its_host_to_a_cordoned_node_but_not_to_a_draining_one`.
