# A planned move switched to a replica that differs

**Found by** a model that tested the operator's tools: `operator5-move-serves-mismatched-replica`.

**Symptom.** After `verify` had found a mismatch, `move` or a drain changed what hosts read. The advised `set volume --replicas 1` then kept the wrong copy.

**Cause.** Only moves of replicas looked at `mismatched_block_count`.

**Fix.** Such a volume has no destination for a planned move. A drain names it as a blocker, and a rollout holds the wave with its target.

**Cost.** That node is not drained until the operator has followed the volume's message. To keep another replica's blocks, the operator must stop the target's node.

**A regression.** During an evacuation of the target's node, the advised lowering kept a second replica and never ended (`recheck20-mismatch-remedy-stalls-in-evacuation`, by a model that rechecked this fix).
The message now also says to cancel the evacuation first.

**Not covered.** A failover, or a move for a host without a path, still takes any in-sync replica, as the [known issue](crc-32c-accepts-misplaced-block.md) says. Excluding only the replicas that differ needs
a field in the comparison's report and in the record. `failover_serves_no_replica_that_may_differ` is expected to fail.

**Test.** `target_stays_while_its_replicas_differ` failed before.
