//! Chooses nodes and disks for new replicas: in distinct failure domains and upgrade groups, within capacity, least full first.
//!
//! A choice compares a small random sample, so its cost does not grow with the fleet. It scans all
//! nodes only if the sample has no node without a drawback.

use rand::Rng;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use voldrain_api::RolloutState;
use voldrain_types::{DiskKey, Member, MemberKind, NodeId, ReplicaId, Role, VolumeId};

use crate::lost_members::is_member_lost;
use crate::state::{ClusterState, Node, Volume};

const SAMPLE_SIZE: usize = 16;
/// Smaller clusters are scanned whole.
const MIN_SAMPLED_NODE_COUNT: usize = 2 * SAMPLE_SIZE + 1;
/// In a sampled cluster, a node takes more rebuilds than this only if the others have as many.
const MAX_PREFERRED_REBUILD_COUNT: u64 = 2;

#[derive(Clone, Default)]
pub(crate) struct Placement {
    pub size_bytes: u64,
    /// A lower bound on the part of `size_bytes` that was never written, and is not copied.
    pub unwritten_bytes: u64,
    /// A delta may also take the space that the file system has beyond the node's capacity.
    pub is_delta: bool,
    /// The volume can do without this delta, so it leaves that space to others.
    pub is_optional: bool,
    /// The node should not receive many other copies, even if it is the least full.
    pub is_spread_rebuild: bool,
    /// Nodes that hold a member already.
    pub excluded_nodes: SmallVec<[NodeId; 8]>,
    /// Nodes whose failure domains and upgrade groups should be avoided.
    pub peer_nodes: SmallVec<[NodeId; 8]>,
    /// Nodes on which the volume recently failed.
    pub avoided_nodes: SmallVec<[NodeId; 2]>,
    /// The disk that the member leaves for another one of its node.
    pub excluded_disk: Option<DiskKey>,
}

/// Where a new member goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    pub node: NodeId,
    pub disk: DiskKey,
}

impl Location {
    pub fn of_member(member: &Member) -> Self {
        Self { node: member.node, disk: member.disk }
    }

    pub fn build_member(self, replica: ReplicaId, role: Role, kind: MemberKind) -> Member {
        Member { replica, node: self.node, disk: self.disk, role, kind }
    }
}

/// What earlier choices of one request or plan will add to the nodes, before any record shows it.
#[derive(Default)]
pub(crate) struct Reservations {
    node_bytes: FxHashMap<NodeId, u64>,
    disk_bytes: FxHashMap<(NodeId, DiskKey), u64>,
    released_bytes: FxHashMap<NodeId, u64>,
    target_counts: FxHashMap<NodeId, u64>,
}

impl Reservations {
    pub fn reserve_bytes(&mut self, location: Location, size_bytes: u64) {
        *self.node_bytes.entry(location.node).or_default() += size_bytes;
        *self.disk_bytes.entry((location.node, location.disk)).or_default() += size_bytes;
    }

    /// Lowers the node's fill. The space is not free until the replica is deleted.
    pub fn release_bytes(&mut self, node: NodeId, size_bytes: u64) {
        *self.released_bytes.entry(node).or_default() += size_bytes;
    }

    pub fn reserve_target(&mut self, node: NodeId) {
        *self.target_counts.entry(node).or_default() += 1;
    }

    fn get_allocated_bytes(&self, node: &Node, disk: DiskKey) -> u64 {
        let allocation = node.get_disk_allocation(disk);
        let reserved_bytes = self.disk_bytes.get(&(node.record.id, disk)).unwrap_or(&0);
        allocation.allocated_bytes + allocation.delta_bytes + reserved_bytes
    }

    pub fn get_free_bytes(&self, node: &Node, disk: DiskKey) -> u64 {
        let space = node.get_disk_space(disk).filter(|space| !space.is_overcommitted());
        let limit = node.get_disk_capacity(disk).min(space.map_or(u64::MAX, |space| space.storable_bytes));
        limit.saturating_sub(self.get_allocated_bytes(node, disk))
    }

    /// Returns the share of the node's capacity that is allocated with `added_bytes` more.
    pub fn get_fill(&self, node: &Node, added_bytes: u64) -> f64 {
        let [reserved_bytes, released_bytes] =
            [&self.node_bytes, &self.released_bytes].map(|bytes| *bytes.get(&node.record.id).unwrap_or(&0));
        let allocated_bytes = node.index.allocated_bytes + node.index.delta_bytes + reserved_bytes;
        (allocated_bytes.saturating_add(added_bytes) - released_bytes) as f64
            / node.record.capacity_bytes.max(1) as f64
    }

    pub fn get_target_count(&self, node: &Node) -> u64 {
        node.get_projected_target_count() + self.target_counts.get(&node.record.id).unwrap_or(&0)
    }

    /// Whether `disk` of `node` can take a new member that needs `size_bytes`.
    pub fn is_eligible(&self, node: &Node, disk: DiskKey, size_bytes: u64) -> bool {
        node.is_schedulable()
            && node.is_disk_schedulable(disk)
            && self.get_free_bytes(node, disk) >= size_bytes
    }

    /// Returns whether the disk lacks the free space now, whether it would be allocated beyond what it can
    /// store, and its fill. Positive floats are ordered like their bits.
    fn get_disk_cost(&self, node: &Node, disk: DiskKey, placement: &Placement) -> (bool, bool, u64) {
        let space = node.get_disk_space(disk);
        let allocated_bytes = self.get_allocated_bytes(node, disk) + placement.size_bytes;
        let fill = allocated_bytes as f64 / node.get_disk_capacity(disk) as f64;
        let is_overfull = fill > 1.0 || space.is_some_and(|space| allocated_bytes > space.storable_bytes);
        (self.lacks_space(node, disk, placement), is_overfull, fill.to_bits())
    }

    /// Only an overcommitted disk is eligible without the space.
    pub fn lacks_space(&self, node: &Node, disk: DiskKey, placement: &Placement) -> bool {
        let copied_bytes = placement.size_bytes.saturating_sub(placement.unwritten_bytes);
        node.get_disk_space(disk)
            .is_some_and(|space| space.is_overcommitted() && space.free_bytes < copied_bytes)
    }

    /// Returns how much more `disk` can be allocated. A delta may also take the headroom beyond the capacity.
    pub fn get_available_bytes(&self, node: &Node, disk: DiskKey, is_delta: bool) -> u64 {
        let storable_bytes =
            node.get_disk_space(disk).filter(|_| is_delta).map_or(0, |space| space.storable_bytes);
        storable_bytes
            .saturating_sub(self.get_allocated_bytes(node, disk))
            .max(self.get_free_bytes(node, disk))
    }

    pub fn has_capacity(&self, node: &Node, disk: DiskKey, added_bytes: u64, is_delta: bool) -> bool {
        self.get_available_bytes(node, disk, is_delta) >= added_bytes
    }

    /// Returns the least full disk of `node` that can take the member, whether or not the node is schedulable.
    pub fn choose_disk(&self, node: &Node, placement: &Placement) -> Option<DiskKey> {
        let size_bytes = placement.size_bytes;
        let can_place = |&disk: &DiskKey| {
            node.is_disk_schedulable(disk)
                && placement.excluded_disk != Some(disk)
                // A volume requires a delta at once, and would stall on it.
                && !(placement.is_delta && node.is_disk_full(disk))
                && self.has_capacity(node, disk, size_bytes, placement.is_delta && !placement.is_optional)
        };
        node.iter_disks().filter(can_place).min_by_key(|&disk| self.get_disk_cost(node, disk, placement))
    }
}

pub fn get_placeable_disk_bytes(node: &Node, disk: DiskKey) -> u64 {
    let reservations = Reservations::default();
    if reservations.is_eligible(node, disk, 0) { reservations.get_free_bytes(node, disk) } else { 0 }
}

pub fn get_placeable_bytes(node: &Node) -> u64 {
    node.iter_disks().map(|disk| get_placeable_disk_bytes(node, disk)).fold(0, u64::saturating_add)
}

/// The drawbacks of a node for one replica, in the order of their importance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Penalty {
    /// A lack of free space, which only an overcommitted disk may have.
    lacks_space: bool,
    /// The volume has recently failed there.
    is_avoided: bool,
    /// The other replicas in its failure domain.
    pub shared_domain_count: usize,
    /// The other replicas in other domains of its upgrade group.
    pub shared_group_count: usize,
}

impl Penalty {
    pub const NONE: Self =
        Self { lacks_space: false, is_avoided: false, shared_domain_count: 0, shared_group_count: 0 };

    /// Counts the other nodes of `peer_nodes` that fail or are restarted together with `id`.
    pub fn from_peers(cluster: &ClusterState, peer_nodes: &[NodeId], id: NodeId) -> Self {
        let (node, mut penalty) = (&cluster.nodes[&id], Self::NONE);
        for peer in peer_nodes.iter().filter(|&peer| *peer != id).map(|peer| &cluster.nodes[peer]) {
            if peer.get_domain_key() == node.get_domain_key() {
                penalty.shared_domain_count += 1;
            } else if peer.record.upgrade_group.is_some_and(|group| node.record.upgrade_group == Some(group))
            {
                penalty.shared_group_count += 1;
            }
        }
        penalty
    }
}

pub fn choose_node(
    cluster: &mut ClusterState,
    placement: &Placement,
    reservations: &Reservations,
) -> Option<Location> {
    let node_count = cluster.index.node_ids.len();
    if node_count >= MIN_SAMPLED_NODE_COUNT {
        let sample: [NodeId; SAMPLE_SIZE] =
            std::array::from_fn(|_| cluster.index.node_ids[cluster.rng.random_range(0..node_count)]);
        if let Some((node, Penalty::NONE)) =
            find_best_node(cluster, placement, reservations, sample.into_iter())
        {
            return Some(node);
        }
    }
    // A random order breaks ties, so that volumes do not repeat the same few sets of nodes.
    let mut ids = cluster.index.node_ids.clone();
    rand::seq::SliceRandom::shuffle(&mut ids[..], &mut cluster.rng);
    find_best_node(cluster, placement, reservations, ids.into_iter()).map(|(node, _)| node)
}

/// Returns the best eligible node among `ids` with its best disk, and its penalty.
pub fn find_best_node(
    cluster: &ClusterState,
    placement: &Placement,
    reservations: &Reservations,
    ids: impl Iterator<Item = NodeId>,
) -> Option<(Location, Penalty)> {
    let mut best = None;
    for node in ids.filter_map(|id| cluster.nodes.get(&id)) {
        let id = node.record.id;
        let busy_count = match placement {
            Placement { is_delta: true, .. } => node.index.delta_count,
            Placement { is_spread_rebuild: true, .. } => {
                node.index.out_of_sync_count / MAX_PREFERRED_REBUILD_COUNT
            }
            _ => 0,
        };
        // A volume waits for a delta or a rebuild, so both prefer a node whose network has room.
        let is_congested = (placement.is_delta || placement.is_spread_rebuild)
            && cluster.network.is_node_congested(cluster.now, id);
        let cost = (
            node.get_shedding_level(),
            is_congested,
            busy_count,
            reservations.get_fill(node, placement.size_bytes).to_bits(),
            node.index.load_iops,
        );
        // Most nodes would lose even without a drawback, so their disks and domains are not examined.
        if best.is_some_and(|(best_rank, _)| best_rank <= (Penalty::NONE, false, cost))
            || !node.is_schedulable()
            || placement.excluded_nodes.contains(&id)
        {
            continue;
        }
        let Some(disk) = reservations.choose_disk(node, placement) else { continue };
        let (lacks_space, is_overfull, _) = reservations.get_disk_cost(node, disk, placement);
        let is_avoided = placement.avoided_nodes.contains(&id);
        let penalty =
            Penalty { lacks_space, is_avoided, ..Penalty::from_peers(cluster, &placement.peer_nodes, id) };
        let rank = (penalty, is_overfull, cost);
        if best.is_none_or(|(best_rank, _)| rank < best_rank) {
            best = Some((rank, Location { node: id, disk }));
        }
    }
    best.map(|((penalty, ..), location)| (location, penalty))
}

/// Returns the `location` for the last replica of a new volume, or another if the volume would lie wholly inside a
/// rollout's next wave, which would then wait for a copy of it. The other location has no higher penalty.
pub fn avoid_next_waves(
    cluster: &ClusterState,
    placement: &Placement,
    reservations: &Reservations,
    location: Location,
) -> Location {
    let find_alternative = || {
        let running = cluster.iter_active_rollouts().filter(|rollout| rollout.state == RolloutState::Running);
        let wave = running.map(|rollout| rollout.list_next_wave_nodes()).find(|wave| {
            wave.contains(&location.node) && placement.peer_nodes.iter().all(|node| wave.contains(node))
        })?;
        let (_, max_penalty) = find_best_node(cluster, placement, reservations, [location.node].into_iter())?;
        let others = cluster.index.node_ids.iter().copied().filter(|node| !wave.contains(node));
        find_best_node(cluster, placement, reservations, others)
            .filter(|(_, penalty)| *penalty <= max_penalty)
    };
    find_alternative().map_or(location, |(alternative, _)| alternative)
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
            true => member.is_full() && !is_member_lost(cluster, volume, member),
            false => member.role != Role::Stale && !node.is_offline() && !node.is_retiring(),
        }
    };
    let recent_failures = volume
        .observed
        .member_failures
        .iter()
        .filter(|(_, failures)| failures.count_failures(cluster.now) > 0);
    let reserved_bytes = if is_full { volume.get_record().snapshot_use.reserved_bytes } else { 0 };
    let placement = Placement {
        size_bytes: volume.get_record().size_bytes + reserved_bytes,
        unwritten_bytes: 0,
        is_delta: !is_full,
        is_optional: false,
        is_spread_rebuild: false,
        // A member that this change removes still has its files on its node.
        excluded_nodes: members
            .iter()
            .chain(&volume.get_record().members)
            .map(|member| member.node)
            .collect(),
        peer_nodes: members.iter().filter(is_peer).map(|member| member.node).collect(),
        avoided_nodes: recent_failures.map(|&(node, _)| node).collect(),
        excluded_disk: None,
    };
    // A full replica gets room for a pending growth, unless no node has that much.
    let pending_size_bytes = volume.stored.pending_size_bytes.filter(|_| is_full);
    let grown = pending_size_bytes
        .map(|size_bytes| Placement { size_bytes: size_bytes + reserved_bytes, ..placement.clone() });
    let nodes = cluster.index.node_ids.iter().copied();
    grown
        .filter(|grown| find_best_node(cluster, grown, &Reservations::default(), nodes).is_some())
        .unwrap_or(placement)
}

/// Chooses the node for a new member beside `members`.
pub fn place_member(
    cluster: &mut ClusterState,
    id: VolumeId,
    members: &[Member],
    kind: MemberKind,
) -> Option<Location> {
    let volume = &cluster.volumes[&id];
    let is_spread_rebuild =
        kind == MemberKind::Full && cluster.index.node_ids.len() >= MIN_SAMPLED_NODE_COUNT;
    let placement = Placement { is_spread_rebuild, ..build_placement(cluster, volume, members, kind) };
    let reservations = Reservations::default();
    // A move to a node that the host is connected to needs no new connection.
    let record = volume.get_record();
    let host = record
        .attachments
        .first()
        .filter(|_| kind == MemberKind::Full && cluster.nodes[&record.target_node].is_draining());
    let path_nodes = host.map(|attachment| cluster.publisher.list_path_nodes(attachment.host));
    match find_best_node(cluster, &placement, &reservations, path_nodes.into_iter().flatten()) {
        Some((node, Penalty::NONE)) => Some(node),
        _ => choose_node(cluster, &placement, &reservations),
    }
}
