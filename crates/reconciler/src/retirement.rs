//! Keeps a retired node safe to power off.
//!
//! A retirement belongs to the drain label that asked for it, and outlasts restarts. That of a SIGTERM
//! belongs to the process, and ends at the restart.
//!
//! Once all replicas of a retiring node are stale, the node may have been reported `retired`, and its power
//! may be cut at any moment. From then until its retirement is released, none of its replicas becomes
//! syncing, required or a target, even if a volume waits because of that. Other replicas may copy from them.

use voldrain_api::NodeState;
use voldrain_types::{Member, NodeId, Role};

use crate::node::Node;
use crate::volume::Volume;
use crate::{NodeRecord, Reconciler};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DrainLabel {
    /// Its owner asked for retirement, and may cut the node's power until it removes the label.
    pub is_retiring: bool,
}

impl NodeRecord {
    pub(crate) fn iter_retire_labels(&self) -> impl Iterator<Item = &str> {
        self.drain_labels.iter().filter(|(_, label)| label.is_retiring).map(|(name, _)| name.as_str())
    }

    pub(crate) fn is_retiring_for(&self, label: &str) -> bool {
        self.drain_labels.get(label).is_some_and(|label| label.is_retiring)
    }
}

/// Whether `volume` may wait for `member`, which is on `node`. A restore may copy from stale members, so it
/// delays a retirement. It does not take back one that was reported.
pub(crate) fn is_member_needed(volume: &Volume, member: &Member, node: &Node) -> bool {
    !volume.is_drop_observed(member)
        || (volume.is_restoring() && node.logged_state != Some(NodeState::Retired))
}

impl Reconciler {
    /// Ends the retirement that `label` asked for, and keeps its drain.
    pub(crate) fn release_retirement(&mut self, actor: &str, id: NodeId, label: &str) {
        if self.nodes[&id].record.is_retiring_for(label) {
            self.update_node(id, |record| {
                record.drain_labels.entry(label.to_owned()).or_default().is_retiring = false;
            });
            self.log_event(
                "drain",
                Some(actor),
                Some(id),
                None,
                format!("label {label} no longer retires the node"),
            );
        }
    }

    /// Returns why a replica of `volume` does not catch up although its node is online, if a label is the cause.
    pub(crate) fn describe_retire_labels(&self, volume: &Volume) -> Option<String> {
        let nodes = volume.get_record().members.iter().map(|member| &self.nodes[&member.node]);
        nodes.filter(|node| node.is_reachable()).find_map(|node| {
            let labels = Vec::from_iter(node.record.iter_retire_labels()).join(", ");
            (!labels.is_empty())
                .then(|| format!("{} catches up once these labels are removed: {labels}", node.record.name))
        })
    }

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
