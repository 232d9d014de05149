//! Finds what keeps each volume on a draining node. Views put these causes into words.

use voldrain_api::VolumeHealth;
use voldrain_types::{HostId, Member, NodeId, Role, TargetPhase};

use crate::moves::destinations::can_host_target;
use crate::redundancy::is_ephemeral_disk_needed;
use crate::state::{ClusterState, MoveStage, Node, Volume};

/// Why a volume does not leave a draining node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockerCause {
    VolumeUnavailable,
    NoDestination,
    NoDeltaNode,
    NoReplicaNode,
    EphemeralDisk(NodeId),
    HostHasNoPath { host: HostId, destination: NodeId },
    DestinationNotPrepared(NodeId),
    DestinationNotResponding(NodeId),
    WaitingForResync(NodeId),
    WaitingForCopy(NodeId),
}

/// Returns the blocker of each volume that keeps `node` from being drained, retired or evacuated.
pub fn iter_blocker_causes<'a>(
    cluster: &'a ClusterState,
    node: &'a Node,
) -> impl Iterator<Item = (&'a Volume, BlockerCause)> {
    let (moves, retirements) = (&node.index.pending_moves, &node.index.pending_retirements);
    let drain_blockers = moves.union(retirements).filter_map(|id| {
        let volume = &*cluster.volumes[id];
        Some((volume, find_blocker_cause(cluster, volume, node.record.id)?))
    });
    let evacuated = node.record.is_evacuating.then(|| cluster.iter_node_volumes(node)).into_iter().flatten();
    let evacuation_blockers = evacuated.filter_map(|volume| {
        let id = volume.get_record().id;
        let cause = match volume.health {
            _ if moves.contains(&id) || retirements.contains(&id) => return None,
            VolumeHealth::Unavailable => BlockerCause::VolumeUnavailable,
            _ => volume.placement_failure.for_replica.then_some(BlockerCause::NoReplicaNode)?,
        };
        Some((volume, cause))
    });
    drain_blockers.chain(evacuation_blockers)
}

/// Whether nothing that is in progress can take another volume off `node`.
pub fn is_drain_blocked(cluster: &ClusterState, node: &Node) -> bool {
    node.index.pending_moves.union(&node.index.pending_retirements).all(|id| {
        let volume = &cluster.volumes[id];
        match find_blocker_cause(cluster, volume, node.record.id) {
            Some(
                BlockerCause::NoDestination | BlockerCause::NoDeltaNode | BlockerCause::EphemeralDisk(_),
            ) => true,
            Some(BlockerCause::VolumeUnavailable) => is_waiting_for_node(cluster, volume),
            _ => false,
        }
    })
}

/// Whether an unavailable volume stays so until a node returns or is added.
fn is_waiting_for_node(cluster: &ClusterState, volume: &Volume) -> bool {
    let phase = volume.get_epoch_status().map(|status| status.phase);
    let required = volume.get_record().iter_required_members();
    let online_count = required.filter(|member| !cluster.nodes[&member.node].is_offline()).count();
    volume.placement_failure.for_delta
        || cluster.is_unconfirmed(volume.get_record().id)
        || !cluster.is_target_running(volume)
        || phase == Some(TargetPhase::Unverified)
        || (phase == Some(TargetPhase::Activating) && online_count < 2)
        || (!volume.get_record().is_initialized() && volume.placement_failure.for_replica)
}

fn find_blocker_cause(cluster: &ClusterState, volume: &Volume, node: NodeId) -> Option<BlockerCause> {
    let record = volume.get_record();
    if let Some(planned) = volume.get_move() {
        let is_overdue =
            planned.stage == MoveStage::Preparing && volume.observed.missed_preparation_count > 0;
        if is_overdue {
            return Some(BlockerCause::DestinationNotPrepared(planned.destination));
        }
    }
    if matches!(volume.health, VolumeHealth::Unavailable | VolumeHealth::Creating) {
        return Some(BlockerCause::VolumeUnavailable);
    }
    if volume.is_move_in_progress() {
        return None;
    }
    let is_target_draining = cluster.nodes[&record.target_node].is_draining();
    let move_blocker = is_target_draining.then(|| find_move_blocker(cluster, volume, |_| false)).flatten();
    if record.target_node == node {
        move_blocker.or(volume.placement_failure.for_replica.then_some(BlockerCause::NoDestination))
    } else if volume.placement_failure.for_delta {
        Some(BlockerCause::NoDeltaNode)
    } else if record.members.iter().all(|member| member.role != Role::Syncing)
        && is_ephemeral_disk_needed(cluster, volume, node)
    {
        Some(BlockerCause::EphemeralDisk(node))
    } else {
        move_blocker.filter(|cause| matches!(cause, BlockerCause::WaitingForCopy(_)))
    }
}

/// Returns why the most promising existing replica cannot take the target yet.
pub fn find_move_blocker(
    cluster: &ClusterState,
    volume: &Volume,
    is_excluded: impl Fn(NodeId) -> bool,
) -> Option<BlockerCause> {
    let record = volume.get_record();
    let is_candidate = |member: &&Member| {
        member.is_full()
            && member.node != record.target_node
            && !is_excluded(member.node)
            && cluster.nodes[&member.node].may_become_schedulable()
            && !volume.has_storage_failed(member)
    };
    let candidates = record.members.iter().filter(is_candidate);
    let Some(member) = candidates
        .max_by_key(|member| (can_host_target(cluster, volume, member), member.role == Role::Syncing))
    else {
        let delta = record.members.iter().find(|member| member.is_backfilling() && !is_excluded(member.node));
        return delta.map(|member| BlockerCause::WaitingForCopy(member.node));
    };
    Some(if can_host_target(cluster, volume, member) {
        let host = cluster.find_host_without_path(volume, record.target_node, member.node)?;
        BlockerCause::HostHasNoPath { host, destination: member.node }
    } else if member.role == Role::InSync || !cluster.nodes[&member.node].is_healthy() {
        BlockerCause::DestinationNotResponding(member.node)
    } else if volume.is_unfinished(member) {
        BlockerCause::WaitingForCopy(member.node)
    } else {
        BlockerCause::WaitingForResync(member.node)
    })
}
