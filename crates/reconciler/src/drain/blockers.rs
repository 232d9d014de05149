//! Finds what keeps each volume on a draining node. Views put these causes into words.

use voldrain_api::VolumeHealth;
use voldrain_types::{Member, MemberHealth, NodeId, Role, TargetPhase, VolumeId};

use crate::disks::evacuation::find_disk_evacuation_blocker;
use crate::lost_members::is_member_lost;
use crate::moves::blockers::{BlockerCause, build_copy_blocker, find_move_blocker};
use crate::redundancy::is_ephemeral_disk_needed;
use crate::replica_moves::can_move_replica_from;
use crate::rollback::witnesses::describe_quorum_wait;
use crate::state::{ClusterState, MoveStage, Node, Volume};

fn is_drain_pending(node: &Node, id: VolumeId) -> bool {
    node.index.pending_moves.contains(&id) || node.index.pending_retirements.contains(&id)
}

/// Returns the volumes that keep `node` from being drained, retired or evacuated, or one of its disks from that.
pub fn iter_remaining_volumes<'a>(
    cluster: &'a ClusterState,
    node: &'a Node,
) -> impl Iterator<Item = &'a Volume> {
    let record = &node.record;
    let is_leaving = node.is_draining() || !record.evacuating_disks.is_empty();
    is_leaving.then(|| cluster.iter_node_volumes(node)).into_iter().flatten().filter(|volume| {
        let member = volume.get_record().find_member(record.id);
        record.is_evacuating
            || is_drain_pending(node, volume.get_record().id)
            || member.is_some_and(|member| record.evacuating_disks.contains(&member.disk))
    })
}

/// Returns the blocker of each remaining volume. One has none only while a move, a copy or a commit is under way.
pub fn iter_blocker_causes<'a>(
    cluster: &'a ClusterState,
    node: &'a Node,
) -> impl Iterator<Item = (&'a Volume, BlockerCause)> {
    iter_remaining_volumes(cluster, node).filter_map(|volume| {
        let cause = match is_drain_pending(node, volume.get_record().id) {
            _ if describe_quorum_wait(cluster, volume).is_some() => Some(BlockerCause::Pending),
            true => find_blocker_cause(cluster, volume, node.record.id),
            false => find_evacuation_blocker(cluster, volume, node),
        };
        Some((volume, cause?))
    })
}

/// Whether nothing that is in progress can take another volume off `node`.
pub fn is_drain_blocked(cluster: &ClusterState, node: &Node) -> bool {
    node.index.pending_moves.union(&node.index.pending_retirements).all(|id| {
        let volume = &cluster.volumes[id];
        match find_blocker_cause(cluster, volume, node.record.id) {
            Some(
                BlockerCause::NoDestination
                | BlockerCause::NoDeltaNode
                | BlockerCause::EphemeralDisk(_)
                | BlockerCause::ReplicasDiffer,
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
        let is_lasting = volume.get_lasting_quorum(cluster.now).iter_lagging_members().next().is_some();
        return (is_lasting && crate::demotion::delays_switchover(volume)).then_some(BlockerCause::Pending);
    }
    let is_target_draining = cluster.nodes[&record.target_node].is_draining();
    let move_blocker = is_target_draining.then(|| find_move_blocker(cluster, volume, |_| false)).flatten();
    let cause = if record.target_node == node {
        move_blocker.or(volume.placement_failure.for_replica.then_some(BlockerCause::NoDestination))
    } else if volume.placement_failure.for_delta {
        let returning = record.members.iter().find(|member| is_catching_up(cluster, volume, member));
        Some(returning.map_or(BlockerCause::NoDeltaNode, |member| build_copy_blocker(volume, member)))
    } else if record.members.iter().all(|member| member.role != Role::Syncing)
        && is_ephemeral_disk_needed(cluster, volume, &[node], 0)
    {
        Some(BlockerCause::EphemeralDisk(node))
    } else {
        move_blocker.filter(|cause| matches!(cause, BlockerCause::WaitingForCopy(_)))
    };
    cause.or_else(|| find_stall_cause(cluster, volume, node))
}

fn find_evacuation_blocker(cluster: &ClusterState, volume: &Volume, node: &Node) -> Option<BlockerCause> {
    let (record, id) = (volume.get_record(), node.record.id);
    let is_absent = |member: &&Member| {
        member.node != id
            && member.is_full()
            && member.role == Role::Stale
            && !is_catching_up(cluster, volume, member)
            && !is_member_lost(cluster, volume, member)
    };
    if volume.health == VolumeHealth::Unavailable {
        Some(BlockerCause::VolumeUnavailable)
    } else if let Some(planned) =
        volume.get_move().filter(|_| volume.observed.unprepared_destination.is_some())
    {
        // Such a move is abandoned and begins again.
        Some(BlockerCause::DestinationNotPrepared(planned.destination))
    } else if volume.placement_failure.for_replica {
        Some(BlockerCause::NoReplicaNode)
    } else if let Some(member) = record.members.iter().find(is_absent) {
        Some(BlockerCause::WaitingForNode(member.node))
    } else if !node.record.is_evacuating && can_move_replica_from(volume, id) {
        find_disk_evacuation_blocker(cluster, volume, node)
    } else {
        find_stall_cause(cluster, volume, id)
    }
}

/// Whether the full `member` is syncing, or only waits for its turn to.
fn is_catching_up(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    let node = &cluster.nodes[&member.node];
    member.is_full()
        && member.role != Role::InSync
        && node.is_healthy()
        && !node.is_retiring()
        && !cluster.is_member_shed(volume, member)
        && node.is_disk_working(member.disk)
        && !volume.has_storage_failed(member)
        && !is_failing(cluster, volume, member.node)
}

/// Whether the volume's member on `node` has failed again after it was given another chance.
fn is_failing(cluster: &ClusterState, volume: &Volume, node: NodeId) -> bool {
    volume.observed.get_member_failures(node).count_failures(cluster.now) > 1
}

/// The last resort for a volume that remains on `node`. Returns `None` only on evidence of progress.
fn find_stall_cause(cluster: &ClusterState, volume: &Volume, node: NodeId) -> Option<BlockerCause> {
    let record = volume.get_record();
    let target = &cluster.nodes[&record.target_node];
    let is_copying = |member: &Member| {
        member.node != node
            && (member.role == Role::Syncing
                || member.is_backfilling()
                || is_catching_up(cluster, volume, member))
            && cluster.nodes[&member.node].is_healthy()
            && !is_failing(cluster, volume, member.node)
            // Its drop may wait for the budget of reactions.
            && !(member.role == Role::Syncing && matches!(volume.get_member_health(member), MemberHealth::Failed(_)))
            && !volume.find_replica_status(member).is_some_and(|status| status.has_no_source())
    };
    let mut failed_nodes = volume.observed.member_failures.iter().map(|&(failed, _)| failed);
    let has_recovered = |id| record.find_member(id).is_some_and(|member| member.role.is_required());
    if !target.is_reachable() || target.is_unable_to_save() {
        Some(BlockerCause::WaitingForNode(record.target_node))
    } else if record.members.iter().any(is_copying) {
        None
    } else if let Some(id) =
        failed_nodes.find(|&id| id != node && is_failing(cluster, volume, id) && !has_recovered(id))
    {
        Some(BlockerCause::DestinationNotResponding(id))
    } else {
        let is_changing = volume.is_move_in_progress()
            || volume.get_current_status().is_none()
            || !cluster.can_write_planned_change();
        (!is_changing).then_some(BlockerCause::Pending)
    }
}
