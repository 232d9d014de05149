//! Keeps a retired node safe to power off.
//!
//! Once all replicas of a retiring node are stale, the node may have been reported `retired`, and its power
//! may be cut at any moment. From then until its retirement is released, none of its replicas becomes
//! syncing, required or a target, even if a volume waits because of that. Other replicas may copy from them.

use voldrain_api::NodeState;
use voldrain_types::{Member, NodeId, Role};

use crate::Reconciler;
use crate::node::Node;
use crate::volume::Volume;

/// Whether `volume` may wait for `member`, which is on `node`. A restore may copy from stale members, so it
/// delays a retirement. It does not take back one that was reported.
pub(crate) fn is_member_needed(volume: &Volume, member: &Member, node: &Node) -> bool {
    !volume.is_drop_observed(member)
        || (volume.is_restoring() && node.logged_state != Some(NodeState::Retired))
}

impl Reconciler {
    /// Whether the replicas on node `id` must stay stale. It depends on the records alone, so a new leader
    /// knows it before any target has reported.
    pub(crate) fn is_retirement_final(&self, id: NodeId) -> bool {
        let node = &self.nodes[&id];
        let mut members =
            node.volumes.iter().filter_map(|volume| self.volumes[volume].get_record().find_member(id));
        node.is_retiring() && members.all(|member| member.role == Role::Stale)
    }

    /// Whether `member` is a full replica that only its node's retirement keeps out of use.
    pub(crate) fn is_retired_copy_source(&self, volume: &Volume, member: &Member) -> bool {
        member.is_full()
            && self.nodes[&member.node].is_reachable()
            && !volume.has_storage_failed(member)
            && self.is_retirement_final(member.node)
    }

    /// Returns the advice for a volume that lacks a node and could use one of its retired replicas.
    pub(crate) fn describe_retired_replicas(&self, volume: &Volume) -> Option<String> {
        let members = volume.get_record().members.iter();
        let retired = members.filter(|member| self.is_retired_copy_source(volume, member));
        let names = self.join_node_names(retired.map(|member| member.node));
        (!names.is_empty()).then(|| {
            format!(
                "no node can hold another copy, and a retired node is never made required; uncordon {names} \
                 once it is certain to keep its power, or start or add a node"
            )
        })
    }
}
