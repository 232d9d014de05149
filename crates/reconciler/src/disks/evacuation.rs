//! Moves the replicas off each disk that is being evacuated.
//!
//! A replica moves to another node, so redundancy does not fall. If no node can take it, it is rebuilt on
//! another disk of its node: one replica at a time, and only while two other copies remain.

use std::time::Duration;

use voldrain_types::{DiskKey, Member, NodeId, Timestamp, VolumeId};

use crate::moves::blockers::{BlockerCause, find_move_blocker};
use crate::moves::destinations::choose_stable_destination;
use crate::moves::start_move;
use crate::placement::{Placement, Reservations, find_best_node};
use crate::replica_moves::{build_move_placement, can_move_replica_from, start_replica_move};
use crate::state::{ClusterState, MoveReason, Node, Volume};

/// A node moves this many replicas at a time, or one for every `NODES_PER_MOVE` nodes. Their other replicas are sources too.
const MIN_MOVE_LIMIT: usize = 4;
const NODES_PER_MOVE: usize = 4;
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
        size_bytes: volume.get_record().get_allocated_bytes(),
        is_delta: !member.is_full(),
        excluded_disk: Some(member.disk),
        ..Placement::default()
    };
    Reservations::default().choose_disk(node, &placement)
}

/// Whether `member` leaves its disk for another one of its node.
pub fn is_relocating(node: &Node, volume: &Volume, member: &Member) -> bool {
    node.observed.relocating_replica == Some(member.replica)
        && member.node != volume.get_record().target_node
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
    let waiting = leaving().filter(|volume| can_move_replica_from(volume, id) && !is_rebuilding(volume));
    let mut unplaced = Vec::new();
    for volume in Vec::from_iter(waiting.map(|volume| volume.get_record().id)) {
        if move_count >= MIN_MOVE_LIMIT.max(cluster.index.node_ids.len() / NODES_PER_MOVE) {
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

/// Returns why the replica of `volume` on an evacuated disk of `node` can neither move nor be relocated.
pub fn find_disk_evacuation_blocker(
    cluster: &ClusterState,
    volume: &Volume,
    node: &Node,
) -> Option<BlockerCause> {
    let (placement, reservations) =
        (build_move_placement(cluster, volume, node.record.id), Reservations::default());
    let can_take =
        |&id: &NodeId| find_best_node(cluster, &placement, &reservations, [id].into_iter()).is_some();
    match cluster.index.node_ids.iter().any(can_take) {
        true => None,
        false => find_relocation_blocker(cluster, volume, node),
    }
}

fn find_relocation_blocker(cluster: &ClusterState, volume: &Volume, node: &Node) -> Option<BlockerCause> {
    let (record, id) = (volume.get_record(), node.record.id);
    let member = record.find_member(id).expect("the volume is indexed");
    if record.replica_count <= record.min_copies.max(2) || find_other_disk(node, volume, member).is_none() {
        Some(BlockerCause::NoReplicaNode)
    } else if let Some(other) =
        record.members.iter().find(|other| !cluster.nodes[&other.node].is_schedulable())
    {
        Some(BlockerCause::WaitingForNode(other.node))
    } else if record.target_node == id {
        find_move_blocker(cluster, volume, |_| false)
    } else {
        None
    }
}

/// Returns whether it moved the volume's target away, or has `membership` replace its replica.
fn start_relocation(cluster: &mut ClusterState, id: NodeId, volume_id: VolumeId) -> bool {
    let volume = &cluster.volumes[&volume_id];
    let record = volume.get_record();
    let member = *record.find_member(id).expect("the volume is indexed");
    // A move could put the target on a replica that is being relocated, which then never leaves.
    let is_busy = volume.is_move_in_progress()
        || record.members.iter().any(|other| is_relocating(&cluster.nodes[&other.node], volume, other));
    if is_busy || find_relocation_blocker(cluster, volume, &cluster.nodes[&id]).is_some() {
        return false;
    }
    if record.target_node != id {
        cluster.observe_node(id).relocating_replica = Some(member.replica);
        cluster.work.mark_dirty(volume_id);
    } else {
        let Some(node) = choose_stable_destination(cluster, volume) else { return false };
        start_move(cluster, volume_id, node, MoveReason::Rebalance);
    }
    true
}
