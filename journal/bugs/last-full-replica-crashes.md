# The crash of the last full replica in mid wave stalls its volume

**Found by** a [run on noisy machines](../noisy-machines.md), in which one volume waited 18 s for the wave to return. That wait's cause was never confirmed.

**What reproduces.** With a spare node and running retired nodes, the simulator shows no such stall: the volume is restored on the spare node from a retired replica and the delta, within 2 s for 32 blocks. A large volume was not measured. Without a spare node it waits, although the retired nodes run, and its message names `uncordon`.

**Cause.** A retired node may lose power at any moment, so it is never made required. While the retired nodes are down, no running node has the blocks from before the delta.

**Fixed where the retirement can be withdrawn.** A rollout used to keep a node retired, and then reboot it, although a volume had no other node. It now releases such a node if its command has not started, and the volume is restored there. The node is patched in a later wave.

**A gap in that fix** (`recheck9-rollout-reboots-nodes-of-unavailable-volume`, found by a model that rechecked it). The node stayed retired if the delta crashed, or if the last full replica's disk hung. The rollout now uses the restore's predicate for a lost member, and also releases the node of a volume below `min_copies` that has no node for a delta. The predicate alone was not enough: a target on a hung disk still reports, and each decision on its report cleared the restore's placement failure. `volume_resumes_on_a_retired_node_after_its_delta_crashes` and `volume_resumes_on_a_retired_node_after_the_disk_of_its_last_full_replica_hangs` failed before.

**With a spare node,** the rollout kept the node retired and refused its command until the spare node had copied the whole volume. It now releases the node in that case too, and the target moves to it once it has the delta's writes. That node is patched a wave later. `retired_node_whose_command_has_not_started_catches_up_during_a_restore_on_a_spare_node` failed before. Two simulations passed without a change: a restore yields to a replica that returns from its reboot, and a node whose retirement has not finished takes its volume back.

**No fix exists for the rest,** after `drain --retire` or once the command has started. A write needs two copies, and only one running node is not retired. So the volume must use a retired node, acknowledge one copy, or wait. The first makes a node required whose operator has been told that it may lose power or its disk, which was [a bug of its own](unretired-while-executing.md). It was tried again as a last resort, for a volume without an eligible node, and the simulator's check of retirements (P5) failed at once. For nodes that are down, a wave would have to leave two full replicas running.

**Tests.** `volume_resumes_on_a_retired_node_whose_command_has_not_started` failed before the fix. In the simulator, `a_volume_without_a_spare_node_resumes_after_its_last_full_replica_crashes` is expected to fail. `a_volume_without_a_spare_node_resumes_once_a_retired_node_is_uncordoned` and `a_volume_is_restored_from_running_retired_nodes_after_its_last_full_replica_crashes` pass.
