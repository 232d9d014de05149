# The crash of the last full replica in mid wave stalls its volume

**Found by** a [run on noisy machines](noisy-machines.md), in which one volume waited 18 s for the wave to return. That wait's cause was never confirmed.

**What reproduces.** With a spare node and running retired nodes, the simulator shows no such stall: the volume is restored on the spare node from a retired replica and the delta, within 2 s for 32 blocks. A large volume was not measured. Without a spare node it waits, although the retired nodes run, and its message names `uncordon`.

**Cause.** A retired node may lose power at any moment, so it is never made required. While the retired nodes are down, no running node has the blocks from before the delta.

**Still open,** and no fix was tried. To use a running retired node, its retirement must first be withdrawn from whoever was told that it may stop. For nodes that are down, a wave would have to leave two full replicas running.

**Tests.** In the simulator, `a_volume_without_a_spare_node_resumes_after_its_last_full_replica_crashes` is expected to fail. `a_volume_without_a_spare_node_resumes_once_a_retired_node_is_uncordoned` and `a_volume_is_restored_from_running_retired_nodes_after_its_last_full_replica_crashes` pass.
