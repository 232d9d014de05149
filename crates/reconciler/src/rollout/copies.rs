//! Gives each volume that lies wholly inside a wave a replica outside it, before that wave is drained.

use voldrain_types::{NodeId, Role, VolumeId};

use super::waves::{is_volume_inside, iter_full_replica_nodes};
use super::{Action, Pass};
use crate::RolloutRecord;
use crate::drain::dry_run::collect_volumes;
use crate::placement::{Reservations, find_best_node};
use crate::replica_moves::{build_move_placement, can_move_replica};

/// Bounds the placements of one pass, each of which scans all nodes. This many copies may be in progress, or one for each node.
const MAX_PLACEMENT_COUNT: usize = 64;

impl Pass<'_> {
    /// Returns the volumes that are being copied out of `wave`. The drain deals with those that cannot be.
    pub(super) fn copy_enclosed_volumes(
        &mut self,
        rollout: &RolloutRecord,
        wave: &[NodeId],
    ) -> Vec<VolumeId> {
        let cluster = self.cluster;
        let (mut copying, mut enclosed) = (Vec::new(), Vec::new());
        for id in collect_volumes(cluster, wave) {
            let volume = &*cluster.volumes[&id];
            if let Some([_, destination]) = volume.stored.find_moving_members() {
                if destination.role != Role::InSync
                    && cluster.nodes[&destination.node].is_schedulable()
                    && iter_full_replica_nodes(volume)
                        .all(|node| node == destination.node || wave.contains(&node))
                {
                    copying.push(id);
                }
            } else if is_volume_inside(volume, wave) && can_move_replica(volume) {
                enclosed.push(volume);
            }
        }
        let pending_percents = rollout.list_pending_percents();
        let mut reservations = Reservations::default();
        let free_count = MAX_PLACEMENT_COUNT.max(cluster.index.node_ids.len()).saturating_sub(copying.len());
        for volume in enclosed.into_iter().take(free_count.min(MAX_PLACEMENT_COUNT)) {
            let record = volume.get_record();
            let source = iter_full_replica_nodes(volume).find(|node| *node != record.target_node);
            let source = source.unwrap_or(record.target_node);
            let placement = build_move_placement(cluster, volume, source);
            let nodes = cluster.index.node_ids.iter().copied().filter(|node| !wave.contains(node));
            // A volume's only replica would be copied again for the wave of a pending node.
            let preferred =
                nodes.clone().filter(|node| record.replica_count > 1 || !pending_percents.contains_key(node));
            let best = find_best_node(cluster, &placement, &reservations, preferred)
                .or_else(|| find_best_node(cluster, &placement, &reservations, nodes));
            if let Some((destination, _)) = best {
                reservations.reserve_bytes(destination, placement.size_bytes);
                self.actions.push(Action::MoveReplica { volume: record.id, source, destination });
                copying.push(record.id);
            }
        }
        copying
    }
}
