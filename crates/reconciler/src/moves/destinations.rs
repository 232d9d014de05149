//! Whether a target can move now, and which nodes can take it.

use smallvec::SmallVec;
use voldrain_types::{Member, NodeId, Role, TargetPhase};

use super::silent_paths::has_working_path;
use crate::state::{ClusterState, Move, MoveReason, Volume};

/// Whether `member` could take the target, if the volume's hosts have a path to it.
pub fn can_host_target(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    is_planned_move_allowed(cluster, volume, member.node) && can_serve(cluster, volume, member)
}

/// While the replicas differ, hosts would read other data after a move.
fn is_planned_move_allowed(cluster: &ClusterState, volume: &Volume, node: NodeId) -> bool {
    !cluster.nodes[&node].is_cordoned() && volume.stored.mismatched_block_count == 0
}

fn can_serve(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    let node = &cluster.nodes[&member.node];
    member.role == Role::InSync
        && member.node != volume.get_record().target_node
        && node.is_healthy()
        && !node.is_draining()
        && node.is_disk_working(member.disk)
        && node.has_reported()
        && !volume.is_member_faulty(member)
        && !volume.has_storage_failed(member)
}

pub fn list_destinations(cluster: &ClusterState, volume: &Volume) -> SmallVec<[NodeId; 4]> {
    let mut nodes = list_last_resorts(cluster, volume);
    nodes.retain(|node| is_planned_move_allowed(cluster, volume, *node));
    nodes
}

/// Omits from `nodes` those that shed more load than another, and then those that are congested or have a lagging replica,
/// unless that leaves none.
pub fn select_prompt_destinations(
    cluster: &ClusterState,
    volume: &Volume,
    mut nodes: SmallVec<[NodeId; 4]>,
) -> SmallVec<[NodeId; 4]> {
    let min_level = nodes.iter().map(|node| cluster.nodes[node].get_shedding_level()).min();
    nodes.retain(|node| Some(cluster.nodes[node].get_shedding_level()) == min_level);
    let lagging_nodes = volume.get_quorum().lagging_nodes.unwrap_or_default();
    let is_prompt = |node: &NodeId| {
        !cluster.network.is_node_congested(cluster.now, *node) && !lagging_nodes.contains(node)
    };
    if nodes.iter().any(is_prompt) { nodes.into_iter().filter(is_prompt).collect() } else { nodes }
}

/// Returns the destinations for a target that its hosts cannot reach, which include cordoned nodes.
pub fn list_last_resorts(cluster: &ClusterState, volume: &Volume) -> SmallVec<[NodeId; 4]> {
    let record = volume.get_record();
    let members = record.members.iter().filter(|member| can_serve(cluster, volume, member));
    members
        .map(|member| member.node)
        .filter(|&node| cluster.find_host_without_path(volume, record.target_node, node).is_none())
        .collect()
}

pub fn is_destination_eligible(cluster: &ClusterState, volume: &Volume, planned: &Move) -> bool {
    let list_nodes =
        if planned.reason == MoveReason::HostPath { list_last_resorts } else { list_destinations };
    list_nodes(cluster, volume).contains(&planned.destination)
}

pub fn is_movable(cluster: &ClusterState, volume: &Volume) -> bool {
    cluster.is_target_running(volume)
        && cluster.nodes[&volume.get_record().target_node].is_reachable()
        && volume
            .get_epoch_status()
            .is_some_and(|status| status.phase == TargetPhase::Serving && status.is_initialized)
}

/// Chooses where the target goes when its own replica is to leave. Hosts and degraded links must not move it back.
pub fn choose_stable_destination(cluster: &ClusterState, volume: &Volume) -> Option<NodeId> {
    let record = volume.get_record();
    let needs_path = !record.attachments.is_empty() && has_working_path(cluster, volume, record.target_node);
    let destinations = list_destinations(cluster, volume).into_iter().filter(|_| is_movable(cluster, volume));
    destinations.filter(|&node| !needs_path || has_working_path(cluster, volume, node)).min_by_key(|&node| {
        (
            Some(node) == volume.observed.unprepared_destination,
            cluster.degraded_links.affects_target(volume, node),
            cluster.nodes[&node].get_shedding_level(),
            cluster.nodes[&node].get_projected_target_count(),
        )
    })
}

/// Whether a replica move or the evacuation of its disk is about to remove the replica on `node`.
pub fn is_replica_leaving(cluster: &ClusterState, volume: &Volume, node: NodeId) -> bool {
    let member = volume.get_record().find_member(node);
    volume.stored.find_moving_members().is_some_and(|[source, _]| source.node == node)
        || member.is_some_and(|member| cluster.nodes[&node].record.evacuating_disks.contains(&member.disk))
}
