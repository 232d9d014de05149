//! Whether a target on nodes that a command gives up may go on acknowledging writes, because they are only cut off.
//!
//! A required member that stays or is damaged stops that target. Otherwise the command needs the operator's statement that
//! the nodes are powered off. No timeout replaces it, because a hypervisor can stop the clock of a paused machine.

use voldrain_api::{ApiError, ErrorKind};
use voldrain_types::{DiskKey, Member, NodeId, VolumeRecord};

use crate::state::{ClusterState, Node, Volume};

/// Whether a history that the store has lost may have given `volume` other members or roles.
fn may_have_later_record(cluster: &ClusterState, volume: &Volume) -> bool {
    cluster.is_unconfirmed(volume.get_record().id) || cluster.is_awaiting_witnesses(volume)
}

/// Whether the process with the superseded disk of `member` may still answer a target in its place.
fn may_have_running_predecessor(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    cluster.is_unverified_successor(volume, member)
        && !cluster.nodes[&member.node].observed.is_predecessor_stopped
}

/// Whether every target of `volume` waits for `member` unless it lags, and no other process can answer in its place.
fn is_awaited_by_every_target(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    member.role.is_required()
        && !volume.get_record().requires_full_comparison()
        && !may_have_later_record(cluster, volume)
        && !cluster.is_disk_lost(member)
        && !may_have_running_predecessor(cluster, volume, member)
        && !cluster.nodes[&member.node].record.disks.is_comparison_waived
}

/// Whether no target of `volume` acknowledges a write without `members`. It may have demoted one of them.
fn stops_every_target<'a>(
    cluster: &ClusterState,
    volume: &Volume,
    members: impl Iterator<Item = &'a Member>,
) -> bool {
    volume
        .get_quorum()
        .includes_every_write(members.filter(|member| is_awaited_by_every_target(cluster, volume, member)))
}

/// Returns the nodes on which a target may outlive a salvage of `record` with `remaining_members`.
fn list_unfenced_nodes(
    cluster: &ClusterState,
    volume: &Volume,
    record: &VolumeRecord,
    remaining_members: &[Member],
) -> Vec<NodeId> {
    // A damaged replica has revoked its session, and accepts no other.
    let damaged_members = (record.members.iter())
        .filter(|member| cluster.nodes[&member.node].is_reachable() && volume.is_damaged(member))
        .filter(|member| !remaining_members.contains(member));
    if stops_every_target(cluster, volume, remaining_members.iter().chain(damaged_members)) {
        return Vec::new();
    }
    let may_have_other_members = may_have_later_record(cluster, volume);
    let may_serve = |node: &&Node| {
        !node.is_reachable()
            && (record.find_member(node.record.id).is_some()
                || may_have_other_members && !node.has_reported() && !node.record.disks.is_lost())
    };
    cluster.iter_nodes().filter(may_serve).map(|node| node.record.id).collect()
}

/// Refuses a salvage of `record` with `remaining_members` while a target may serve outside `powered_off_nodes`.
pub fn check_target_stopped(
    cluster: &ClusterState,
    volume: &Volume,
    record: &VolumeRecord,
    remaining_members: &[Member],
    powered_off_nodes: &[NodeId],
) -> Result<(), ApiError> {
    let nodes = list_unfenced_nodes(cluster, volume, record, remaining_members);
    if nodes.iter().all(|node| powered_off_nodes.contains(node)) {
        return Ok(());
    }
    let message = format!(
        "volume {} may still acknowledge writes on {}, which would be lost, because an absent node may only be cut \
         off or paused; power those nodes off, and pass --powered-off {}",
        record.name,
        cluster.join_node_names(nodes.iter().copied()),
        Vec::from_iter(nodes.iter().map(|node| cluster.get_node_name(*node))).join(",")
    );
    Err(ApiError::new(ErrorKind::Unsafe, message))
}

/// Refuses to give up `disk` of the node `id`, or all its disks, while a target that needs no other node may use it.
pub fn check_disk_unused(cluster: &ClusterState, id: NodeId, disk: Option<DiskKey>) -> Result<(), ApiError> {
    let node = &cluster.nodes[&id];
    let may_serve = |volume: &Volume| {
        let record = volume.get_record();
        let is_affected = record.find_member(id).is_some_and(|member| {
            disk.is_none_or(|disk| disk == member.disk)
                && !cluster.is_disk_lost(member)
                && (member.role.is_required() || may_have_later_record(cluster, volume))
        });
        let others = record.members.iter().filter(|member| member.node != id);
        is_affected && !stops_every_target(cluster, volume, others)
    };
    if node.is_reachable()
        || !cluster.may_hold_unknown_volumes(id) && !cluster.iter_node_volumes(node).any(may_serve)
    {
        return Ok(());
    }
    let message = format!(
        "node {} may only be cut off, and still acknowledge writes that would be lost; power it off, and pass \
         --powered-off",
        node.record.name
    );
    Err(ApiError::new(ErrorKind::Unsafe, message))
}
