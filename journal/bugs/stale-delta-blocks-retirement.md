# A node that once held a delta could not take the next one

**Found by** a model that tested the replication part: `replication/stale-delta-blocks-retirement`.

**How it showed.** During a long repair, each retirement of the delta's node used up a spare node, until `no-delta-node`
blocked the next.

**Cause.** A stale delta stays until `min_copies` full replicas are ready, excludes its node from placement, and rejoined
only a stalled volume.

**Fix.** It also rejoins when no node can take a new delta and its own is schedulable.

**Tests.** `blockers::node_that_once_held_a_delta_takes_it_again`.
