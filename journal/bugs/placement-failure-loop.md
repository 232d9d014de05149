# The leader looped for ever while a restore had no spare node

**Found by** a model that fixed the hosts part, in a seed of the simulator's random faults that never ended.

**Trigger.** Two of a volume's replicas are retired, the target's storage fails while its node keeps reporting, and no node can take a new replica.

**Cause.** The failover recorded that it could place no replica. The membership, which needed none, cleared that record and marked the volume dirty for the change. So `process` never returned, and the leader decided nothing for any volume.

**Fix.** The volume is marked dirty only if the record differs between the start and the end of its pass.

**Test.** `leader_keeps_running_while_a_restore_from_a_failed_target_has_no_spare_node`.
