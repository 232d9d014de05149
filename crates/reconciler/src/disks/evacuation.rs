//! Moves the replicas off each disk that is being evacuated.
//!
//! A replica moves to another node, so redundancy does not fall. If no node can take it, it is rebuilt on
//! another disk of its node: one replica at a time, and only while two other copies remain.

use std::time::Duration;

use voldrain_types::{DiskKey, Member, NodeId, Timestamp, VolumeId};

use crate::moves::destinations::{is_movable, list_destinations};
use crate::moves::start_move;
use crate::placement::{Placement, Reservations};
use crate::replica_moves::{can_move_replica, start_replica_move};
use crate::state::{ClusterState, MoveReason, Node, Volume};

const MAX_MOVES_PER_NODE: usize = 4;
/// After a pass that found no destination, each of whose attempts may have scanned all nodes.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Evacuations {
    next_attempt_at: Timestamp,
}

impl Evacuations {
    pub fn advance(&mut self, cluster: &mut ClusterState) {
        if cluster.now < self.next_attempt_at || !cluster.can_write_planned_change() {
            return;
        }
        let nodes = cluster.iter_nodes().filter(|node| !node.record.evacuating_disks.is_empty());
        for id in Vec::from_iter(nodes.map(|node| node.record.id)) {
            if !evacuate_disks(cluster, id) {
                self.next_attempt_at = cluster.now + RETRY_INTERVAL;
            }
        }
    }
}

/// Returns the other disk of the member's node on which it can be rebuilt.
pub fn find_other_disk(node: &Node, volume: &Volume, member: &Member) -> Option<DiskKey> {
    let placement = Placement {
        size_bytes: volume.get_record().size_bytes,
        is_delta: !member.is_full(),
        excluded_disk: Some(member.disk),
        ..Placement::default()
    };
    Reservations::default().choose_disk(node, &placement)
}

/// Whether `member` leaves its disk for another one of its node.
pub fn is_relocating(node: &Node, volume: &Volume, member: &Member) -> bool {
    node.observed.relocating_replica == Some(member.replica)
        && node.record.evacuating_disks.contains(&member.disk)
        && node.is_schedulable()
        && find_other_disk(node, volume, member).is_some()
}

/// Returns false if some replica could move and has no destination.
fn evacuate_disks(cluster: &mut ClusterState, id: NodeId) -> bool {
    let node = &cluster.nodes[&id];
    let get_member = |volume: &Volume| *volume.get_record().find_member(id).expect("the volume is indexed");
    let is_leaving = |volume: &&Volume| node.record.evacuating_disks.contains(&get_member(volume).disk);
    let is_rebuilding = |volume: &Volume| {
        let member = get_member(volume);
        volume.is_unfinished(&member) || is_relocating(node, volume, &member)
    };
    let may_relocate = node.is_schedulable() && !cluster.iter_node_volumes(node).any(is_rebuilding);
    let leaving = || cluster.iter_node_volumes(node).filter(is_leaving);
    let mut move_count = leaving().filter(|volume| volume.stored.replica_move.is_some()).count();
    let waiting = leaving().filter(|volume| can_move_replica(volume) && !is_rebuilding(volume));
    let mut unplaced = Vec::new();
    for volume in Vec::from_iter(waiting.map(|volume| volume.get_record().id)) {
        if move_count >= MAX_MOVES_PER_NODE {
            return true;
        }
        match start_replica_move(cluster, volume, id, &[], "its disk is evacuated") {
            Some(_) => move_count += 1,
            None => unplaced.push(volume),
        }
    }
    unplaced.is_empty()
        || (may_relocate && unplaced.into_iter().any(|volume| start_relocation(cluster, id, volume)))
}

pub fn has_spare_copy(volume: &Volume) -> bool {
    let record = volume.get_record();
    record.replica_count > record.min_copies.max(2)
}

/// Returns whether it moved the volume's target away, or has `membership` replace its replica.
fn start_relocation(cluster: &mut ClusterState, id: NodeId, volume_id: VolumeId) -> bool {
    let volume = &cluster.volumes[&volume_id];
    let record = volume.get_record();
    let member = *record.find_member(id).expect("the volume is indexed");
    let is_quiet = record.members.iter().all(|member| cluster.nodes[&member.node].is_schedulable());
    if !is_quiet || !has_spare_copy(volume) || find_other_disk(&cluster.nodes[&id], volume, &member).is_none()
    {
        return false;
    }
    if record.target_node != id {
        cluster.observe_node(id).relocating_replica = Some(member.replica);
        cluster.work.mark_dirty(volume_id);
    } else if !volume.is_move_in_progress() {
        let destinations =
            list_destinations(cluster, volume).into_iter().filter(|_| is_movable(cluster, volume));
        let Some(node) = destinations.min_by_key(|node| cluster.nodes[node].get_projected_target_count())
        else {
            return false;
        };
        start_move(cluster, volume_id, node, MoveReason::Rebalance);
    }
    true
}
