//! Whether a target can move now, and which nodes can take it.

use smallvec::SmallVec;
use voldrain_types::{Member, NodeId, Role, TargetPhase};

use crate::state::{ClusterState, Volume};

/// Whether `member` could take the target, if the volume's hosts have a path to it.
pub fn can_host_target(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    let node = &cluster.nodes[&member.node];
    member.role == Role::InSync
        && member.node != volume.get_record().target_node
        && node.is_schedulable()
        && node.is_disk_working(member.disk)
        && node.has_reported()
        && !volume.is_member_faulty(member)
        && !volume.has_storage_failed(member)
}

pub fn list_destinations(cluster: &ClusterState, volume: &Volume) -> SmallVec<[NodeId; 4]> {
    let record = volume.get_record();
    let members = record.members.iter().filter(|member| can_host_target(cluster, volume, member));
    members
        .map(|member| member.node)
        .filter(|&node| cluster.find_host_without_path(volume, record.target_node, node).is_none())
        .collect()
}

pub fn is_movable(cluster: &ClusterState, volume: &Volume) -> bool {
    cluster.is_target_running(volume)
        && cluster.nodes[&volume.get_record().target_node].is_reachable()
        && volume
            .get_epoch_status()
            .is_some_and(|status| status.phase == TargetPhase::Serving && status.is_initialized)
}
