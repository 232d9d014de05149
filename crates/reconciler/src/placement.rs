//! Chooses nodes for new replicas: in distinct failure domains, within capacity, least full first.
//!
//! A choice compares a small random sample, so its cost does not grow with the fleet. It scans all
//! nodes only if the sample has no node without a drawback.

use rand::Rng;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use voldrain_types::{Member, MemberKind, NodeId, Role, VolumeId};

use crate::state::{ClusterState, Node, Volume};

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

/// What earlier choices of one request or plan will add to the nodes, before any record shows it.
#[derive(Default)]
pub(crate) struct Reservations {
    bytes: FxHashMap<NodeId, u64>,
    target_counts: FxHashMap<NodeId, u64>,
}

impl Reservations {
    pub fn reserve_bytes(&mut self, node: NodeId, size_bytes: u64) {
        *self.bytes.entry(node).or_default() += size_bytes;
    }

    pub fn reserve_target(&mut self, node: NodeId) {
        *self.target_counts.entry(node).or_default() += 1;
    }

    fn get_allocated_bytes(&self, node: &Node) -> u64 {
        node.index.allocated_bytes + self.bytes.get(&node.record.id).unwrap_or(&0)
    }

    pub fn get_free_bytes(&self, node: &Node) -> u64 {
        node.record.capacity_bytes.saturating_sub(self.get_allocated_bytes(node))
    }

    pub fn get_target_count(&self, node: &Node) -> u64 {
        node.get_projected_target_count() + self.target_counts.get(&node.record.id).unwrap_or(&0)
    }

    /// Whether `node` can take a new member that needs `size_bytes`.
    pub fn is_eligible(&self, node: &Node, size_bytes: u64) -> bool {
        node.is_schedulable() && self.get_free_bytes(node) >= size_bytes
    }
}

pub fn choose_node(
    cluster: &mut ClusterState,
    placement: &Placement,
    reservations: &Reservations,
) -> Option<NodeId> {
    let node_count = cluster.index.node_ids.len();
    if node_count > 2 * SAMPLE_SIZE {
        let sample: [NodeId; SAMPLE_SIZE] =
            std::array::from_fn(|_| cluster.index.node_ids[cluster.rng.random_range(0..node_count)]);
        if let Some((node, 0)) = find_best_node(cluster, placement, reservations, sample.into_iter()) {
            return Some(node);
        }
    }
    // A random order breaks ties, so that volumes do not repeat the same few sets of nodes.
    let mut ids = cluster.index.node_ids.clone();
    rand::seq::SliceRandom::shuffle(&mut ids[..], &mut cluster.rng);
    find_best_node(cluster, placement, reservations, ids.into_iter()).map(|(node, _)| node)
}

/// Returns the best eligible node among `ids`, and its penalty.
pub fn find_best_node(
    cluster: &ClusterState,
    placement: &Placement,
    reservations: &Reservations,
    ids: impl Iterator<Item = NodeId>,
) -> Option<(NodeId, usize)> {
    let domains: SmallVec<[&str; 8]> =
        placement.peer_nodes.iter().map(|id| cluster.nodes[id].record.failure_domain.as_str()).collect();
    let get_penalty = |node: &Node| {
        let domain = &node.record.failure_domain;
        let shared_count = domains.iter().filter(|other| !domain.is_empty() && *other == domain).count();
        shared_count + domains.len() * usize::from(placement.avoided_nodes.contains(&node.record.id))
    };
    let get_usage = |node: &Node| match placement.size_bytes {
        0 => u128::from(node.index.delta_count),
        size_bytes => {
            (u128::from(reservations.get_allocated_bytes(node) + size_bytes) << 64)
                / u128::from(node.record.capacity_bytes)
        }
    };
    ids.filter_map(|id| cluster.nodes.get(&id))
        .filter(|node| reservations.is_eligible(node, placement.size_bytes))
        .filter(|node| !placement.excluded_nodes.contains(&node.record.id))
        .map(|node| (node.record.id, get_penalty(node), get_usage(node)))
        .min_by_key(|&(_, penalty, usage)| (penalty, usage))
        .map(|(id, penalty, _)| (id, penalty))
}

/// Returns the constraints on a new member of `volume` beside `members`.
pub fn build_placement(
    cluster: &ClusterState,
    volume: &Volume,
    members: &[Member],
    kind: MemberKind,
) -> Placement {
    let is_full = kind == MemberKind::Full;
    // The members whose failure domains to avoid: for a delta those that stay in service, and for a full
    // replica the other full replicas, except the one that it replaces.
    let is_peer = |member: &&Member| {
        let node = &cluster.nodes[&member.node];
        match is_full {
            true => member.is_full() && !node.is_rebuild_due() && !node.record.is_evacuating,
            false => member.role != Role::Stale && !node.is_offline() && !node.is_retiring(),
        }
    };
    let recent_failures = volume
        .observed
        .member_failures
        .iter()
        .filter(|(_, failures)| failures.count_failures(cluster.now) > 0);
    Placement {
        size_bytes: if is_full { volume.get_record().size_bytes } else { 0 },
        // A member that this change removes still has its files on its node.
        excluded_nodes: members
            .iter()
            .chain(&volume.get_record().members)
            .map(|member| member.node)
            .collect(),
        peer_nodes: members.iter().filter(is_peer).map(|member| member.node).collect(),
        avoided_nodes: recent_failures.map(|&(node, _)| node).collect(),
    }
}

/// Chooses the node for a new member beside `members`.
pub fn place_member(
    cluster: &mut ClusterState,
    id: VolumeId,
    members: &[Member],
    kind: MemberKind,
) -> Option<NodeId> {
    let volume = &cluster.volumes[&id];
    let (placement, reservations) =
        (build_placement(cluster, volume, members, kind), Reservations::default());
    // A move to a node that the host is connected to needs no new connection.
    let record = volume.get_record();
    let host = record
        .attachments
        .first()
        .filter(|_| kind == MemberKind::Full && cluster.nodes[&record.target_node].is_draining());
    let path_nodes = host.map(|attachment| cluster.publisher.list_path_nodes(attachment.host));
    match find_best_node(cluster, &placement, &reservations, path_nodes.into_iter().flatten()) {
        Some((node, 0)) => Some(node),
        _ => choose_node(cluster, &placement, &reservations),
    }
}
