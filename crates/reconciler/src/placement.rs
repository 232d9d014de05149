//! Chooses nodes for new replicas: in distinct failure domains, within capacity, least full first.
//!
//! A choice compares a small random sample, so its cost does not grow with the fleet. It scans all
//! nodes only if the sample has no node without a drawback.

use rand::Rng;
use smallvec::SmallVec;
use voldrain_types::{Member, MemberKind, NodeId, Role, VolumeId};

use crate::Reconciler;
use crate::node::Node;

const SAMPLE_SIZE: usize = 16;

#[derive(Default)]
pub(crate) struct Placement {
    /// Zero for a delta, which reserves no capacity.
    pub size_bytes: u64,
    /// Nodes that hold a member already.
    pub excluded_nodes: SmallVec<[NodeId; 8]>,
    /// Nodes whose failure domains should be avoided.
    pub peer_nodes: SmallVec<[NodeId; 8]>,
    /// Nodes on which the volume recently failed.
    pub avoided_nodes: SmallVec<[NodeId; 2]>,
}

impl Reconciler {
    pub(crate) fn choose_node(&mut self, placement: &Placement) -> Option<NodeId> {
        let node_count = self.node_ids.len();
        if node_count == 0 {
            return None;
        }
        if node_count > 2 * SAMPLE_SIZE {
            let sample: [usize; SAMPLE_SIZE] = std::array::from_fn(|_| self.rng.random_range(0..node_count));
            if let Some((node, 0)) =
                self.find_best_node(placement, sample.into_iter().map(|index| self.node_ids[index]))
            {
                return Some(node);
            }
        }
        // A random order breaks ties, so that volumes do not repeat the same few sets of nodes.
        let mut ids = self.node_ids.clone();
        rand::seq::SliceRandom::shuffle(&mut ids[..], &mut self.rng);
        self.find_best_node(placement, ids.into_iter()).map(|(node, _)| node)
    }

    /// Returns the best eligible node among `ids`, and its penalty.
    fn find_best_node(
        &self,
        placement: &Placement,
        ids: impl Iterator<Item = NodeId>,
    ) -> Option<(NodeId, usize)> {
        let domains: SmallVec<[&str; 8]> =
            placement.peer_nodes.iter().map(|id| self.nodes[id].record.failure_domain.as_str()).collect();
        let get_penalty = |node: &Node| {
            let domain = &node.record.failure_domain;
            let shared_count = domains.iter().filter(|other| !domain.is_empty() && *other == domain).count();
            shared_count + domains.len() * usize::from(placement.avoided_nodes.contains(&node.record.id))
        };
        let get_usage = |node: &Node| match placement.size_bytes {
            0 => u128::from(node.delta_count),
            size_bytes => {
                (u128::from(node.allocated_bytes + size_bytes) << 64) / u128::from(node.record.capacity_bytes)
            }
        };
        ids.filter_map(|id| self.nodes.get(&id))
            .filter(|node| node.is_schedulable() && node.get_free_bytes() >= placement.size_bytes)
            .filter(|node| !placement.excluded_nodes.contains(&node.record.id))
            .map(|node| (node.record.id, get_penalty(node), get_usage(node)))
            .min_by_key(|&(_, penalty, usage)| (penalty, usage))
            .map(|(id, penalty, _)| (id, penalty))
    }

    /// Chooses the node for a new member beside `members`.
    pub(crate) fn place_member(
        &mut self,
        id: VolumeId,
        members: &[Member],
        kind: MemberKind,
    ) -> Option<NodeId> {
        let volume = &self.volumes[&id];
        let is_full = kind == MemberKind::Full;
        // A delta must fail independently of the members that stay, and a full replica of those
        // that it does not replace.
        let is_peer = |member: &&Member| {
            let node = &self.nodes[&member.node];
            match is_full {
                true => member.is_full() && !node.is_rebuild_due && !node.record.is_evacuating,
                false => member.role != Role::Stale && !node.is_offline() && !node.is_retiring(),
            }
        };
        let recent_failures =
            volume.member_backoffs.iter().filter(|(_, backoff)| backoff.get_failure_count(self.now) > 0);
        let placement = Placement {
            size_bytes: if is_full { volume.get_record().size_bytes } else { 0 },
            // A member that this change removes still has its files on its node.
            excluded_nodes: members
                .iter()
                .chain(&volume.get_record().members)
                .map(|member| member.node)
                .collect(),
            peer_nodes: members.iter().filter(is_peer).map(|member| member.node).collect(),
            avoided_nodes: recent_failures.map(|&(node, _)| node).collect(),
        };
        // A move to a node that the host is connected to needs no new connection.
        let record = volume.get_record();
        let host =
            record.attachments.first().filter(|_| is_full && self.nodes[&record.target_node].is_draining());
        let path_nodes = host.map(|attachment| self.publisher.list_path_nodes(attachment.host));
        match self.find_best_node(&placement, path_nodes.into_iter().flatten()) {
            Some((node, 0)) => Some(node),
            _ => self.choose_node(&placement),
        }
    }
}
