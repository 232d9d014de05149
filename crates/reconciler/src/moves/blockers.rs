//! The causes that keep a volume on a node or a disk. Drains, evacuations and rollouts share them.

use voldrain_types::{HostId, Member, NodeId, Role};

use super::destinations::can_host_target;
use crate::state::{ClusterState, Volume};

/// Why a volume does not leave a draining node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BlockerCause {
    VolumeUnavailable,
    NoDestination,
    NoDeltaNode,
    NoReplicaNode,
    EphemeralDisk(NodeId),
    HostHasNoPath {
        host: HostId,
        destination: NodeId,
    },
    DestinationNotPrepared(NodeId),
    DestinationNotResponding(NodeId),
    WaitingForResync(NodeId),
    WaitingForCopy(NodeId),
    /// A label or a fault of this node keeps one of the volume's replicas from catching up or moving.
    WaitingForNode(NodeId),
    /// The target does not move, because a comparison has found a mismatch.
    ReplicasDiffer,
    /// Nothing is in progress, and no other cause applies. The volume's own message says what it waits for.
    Pending,
}

pub fn build_copy_blocker(volume: &Volume, member: &Member) -> BlockerCause {
    match volume.is_unfinished(member) {
        _ if volume.lacks_copy_source(member) => BlockerCause::Pending,
        true => BlockerCause::WaitingForCopy(member.node),
        false => BlockerCause::WaitingForResync(member.node),
    }
}

/// Returns why the most promising existing replica cannot take the target yet.
pub fn find_move_blocker(
    cluster: &ClusterState,
    volume: &Volume,
    is_excluded: impl Fn(NodeId) -> bool,
) -> Option<BlockerCause> {
    if volume.stored.mismatched_block_count > 0 {
        return Some(BlockerCause::ReplicasDiffer);
    }
    let record = volume.get_record();
    let is_candidate = |member: &&Member| {
        member.is_full()
            && member.node != record.target_node
            && !is_excluded(member.node)
            && cluster.nodes[&member.node].may_become_schedulable()
            && !volume.has_storage_failed(member)
            && !cluster.is_member_shed(volume, member)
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
    } else {
        build_copy_blocker(volume, member)
    })
}
