# A replica move and a degraded link passed a target back and forth

**Found by** a model that tested the history part: `history/switchover-loop`.

**How it showed.** One volume had about 36 switchovers a second, and `move-replica` never ended.

**Cause.** The move took the target to an end of the degraded link, and the verdict took it back to the move's source.

**Fix.** `choose_stable_destination` prefers a node without a degraded link, and needs a working host path if the source has
one. A degraded link moves no target to a replica that is leaving. Evacuations of disks use both.

**Tests.** `placement::replica_move_beside_a_degraded_link_moves_the_target_once`.
