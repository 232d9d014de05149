//! Plans the replica moves that separate shared failure domains and upgrade groups, and even out allocation.
//!
//! A repair strictly lowers the `Penalty` of the replica that it moves, and no move raises it. A
//! balancing move leaves its destination emptier than its source was. So neither kind can oscillate.

use std::cell::RefCell;
use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_types::{NodeId, VolumeId};

use super::{build_move_placement, can_move_replica};
use crate::placement::{Location, Penalty, Reservations, find_best_node};
use crate::state::{ClusterState, Node, Volume};

/// Allocation is even when every node is within this share of the mean.
const TOLERANCE: f64 = 0.02;

pub(crate) struct PlannedReplicaMove {
    pub volume: VolumeId,
    pub source: NodeId,
    pub destination: Location,
    pub reason: &'static str,
}

pub(crate) struct MovePlanner<'a> {
    cluster: &'a ClusterState,
    pub max_moves_per_node: usize,
    reservations: Reservations,
    move_counts: FxHashMap<NodeId, usize>,
    planned_volumes: FxHashSet<VolumeId>,
    /// Overcommitted nodes that a balancing move passed over, because their free space may not hold the data.
    pub nodes_without_space: RefCell<BTreeSet<NodeId>>,
    pub moves: Vec<PlannedReplicaMove>,
}

impl<'a> MovePlanner<'a> {
    /// Plans from the allocation that results from the moves of `moving_volumes`.
    pub fn new(
        cluster: &'a ClusterState,
        moving_volumes: impl Iterator<Item = VolumeId>,
        max_moves_per_node: usize,
    ) -> Self {
        let mut planner = Self {
            cluster,
            max_moves_per_node,
            reservations: Default::default(),
            move_counts: Default::default(),
            planned_volumes: Default::default(),
            nodes_without_space: Default::default(),
            moves: Vec::new(),
        };
        for volume in moving_volumes.filter_map(|id| cluster.volumes.get(&id)) {
            if let Some([source, destination]) = volume.stored.find_moving_members() {
                planner.count_move(volume, source.node, destination.node);
            }
        }
        planner
    }

    fn count_move(&mut self, volume: &Volume, source: NodeId, destination: NodeId) {
        self.reservations.release_bytes(source, volume.get_record().get_allocated_bytes());
        for node in [source, destination] {
            *self.move_counts.entry(node).or_default() += 1;
        }
    }

    fn add_move(&mut self, volume: &Volume, source: NodeId, destination: Location, reason: &'static str) {
        let record = volume.get_record();
        self.count_move(volume, source, destination.node);
        self.reservations.reserve_bytes(destination, record.get_allocated_bytes());
        self.planned_volumes.insert(record.id);
        self.moves.push(PlannedReplicaMove { volume: record.id, source, destination, reason });
    }

    fn has_slot(&self, node: NodeId) -> bool {
        self.move_counts.get(&node).is_none_or(|&count| count < self.max_moves_per_node)
    }

    fn can_move(&self, volume: &Volume) -> bool {
        let record = volume.get_record();
        can_move_replica(volume)
            && !self.planned_volumes.contains(&record.id)
            && record.members.iter().all(|member| self.cluster.nodes[&member.node].is_schedulable())
    }

    /// Plans a move of one of the volume's replicas that share a failure domain or an upgrade group, if a better node
    /// exists.
    pub fn plan_repair(&mut self, volume: &Volume) {
        let cluster = self.cluster;
        let nodes = Vec::from_iter(volume.get_record().members.iter().map(|member| member.node));
        let get_penalty = |node: NodeId| Penalty::from_peers(cluster, &nodes, node);
        let get_fill = |node: NodeId| self.reservations.get_fill(&cluster.nodes[&node], 0);
        // Upgrade groups concern a share of all volumes, whose targets would then need a rebalance.
        let rank_source = |node: NodeId| {
            let penalty = get_penalty(node);
            (penalty, penalty.shared_domain_count == 0 && node != volume.get_record().target_node)
        };
        let source = nodes.iter().copied().max_by(|&left, &right| {
            rank_source(left).cmp(&rank_source(right)).then(get_fill(left).total_cmp(&get_fill(right)))
        });
        let Some(source) = source.filter(|&node| self.has_slot(node) && self.can_move(volume)) else {
            return;
        };
        let placement = build_move_placement(cluster, volume, source);
        let candidates = cluster.index.node_ids.iter().copied().filter(|&node| self.has_slot(node));
        if let Some((destination, penalty)) =
            find_best_node(cluster, &placement, &self.reservations, candidates)
            && penalty < get_penalty(source)
        {
            let reason = match get_penalty(source).shared_domain_count {
                0 => "its replicas share an upgrade group",
                _ => "its replicas share a failure domain",
            };
            self.add_move(volume, source, destination, reason);
        }
    }

    /// Plans moves from the fullest schedulable nodes to the emptiest.
    pub fn plan_balance(&mut self) {
        let mut nodes = Vec::from_iter(
            self.cluster.iter_nodes().filter(|node| node.is_schedulable() && !node.is_shedding()),
        );
        let get_capacity = |node: &&Node| node.record.capacity_bytes as f64;
        let allocated_bytes: f64 =
            nodes.iter().map(|node| self.reservations.get_fill(node, 0) * get_capacity(node)).sum();
        let mean = allocated_bytes / nodes.iter().map(get_capacity).sum::<f64>();
        // Each round gives every node at most one move.
        loop {
            let move_count = self.moves.len();
            nodes.retain(|node| self.has_slot(node.record.id));
            let mut fills =
                Vec::from_iter(nodes.iter().map(|&node| (self.reservations.get_fill(node, 0), node)));
            fills.sort_by(|left, right| left.0.total_cmp(&right.0));
            let sources = fills.split_off(fills.partition_point(|&(fill, _)| fill < mean));
            for &(source_fill, source) in sources.iter().rev() {
                let is_uneven =
                    |fill: f64| source_fill > mean * (1.0 + TOLERANCE) || fill < mean * (1.0 - TOLERANCE);
                let mut destinations = fills.iter().take_while(|&&(fill, _)| is_uneven(fill)).enumerate();
                let found = destinations.find_map(|(index, &(_, destination))| {
                    Some((index, self.find_volume_to_move(source, destination, mean)?))
                });
                if let Some((index, (volume, destination))) = found {
                    fills.remove(index);
                    self.add_move(volume, source.record.id, destination, "allocation is uneven");
                }
            }
            if self.moves.len() == move_count {
                return;
            }
        }
    }

    /// Prefers a volume that takes neither node beyond the tolerance on the other side of `mean`.
    fn find_volume_to_move(
        &self,
        source: &'a Node,
        destination: &Node,
        mean: f64,
    ) -> Option<(&'a Volume, Location)> {
        let (cluster, source_fill) = (self.cluster, self.reservations.get_fill(source, 0));
        let get_new_fill = |volume: &Volume| {
            self.reservations.get_fill(destination, volume.get_record().get_allocated_bytes())
        };
        let find_location = |volume: &'a Volume| {
            if get_new_fill(volume) >= source_fill || !self.can_move(volume) {
                return None;
            }
            let placement = build_move_placement(cluster, volume, source.record.id);
            let source_penalty = Penalty::from_peers(cluster, &placement.peer_nodes, source.record.id);
            let (location, penalty) =
                find_best_node(cluster, &placement, &self.reservations, [destination.record.id].into_iter())?;
            if self.reservations.lacks_space(destination, location.disk, &placement) {
                self.nodes_without_space.borrow_mut().insert(location.node);
            }
            (penalty <= source_penalty).then_some((volume, location))
        };
        let is_within_tolerance = |volume: &&Volume| {
            let share =
                volume.get_record().get_allocated_bytes() as f64 / source.record.capacity_bytes as f64;
            get_new_fill(volume) <= mean * (1.0 + TOLERANCE)
                && source_fill - share >= mean * (1.0 - TOLERANCE)
        };
        let volumes = || cluster.iter_node_volumes(source);
        volumes()
            .filter(is_within_tolerance)
            .find_map(find_location)
            .or_else(|| volumes().find_map(find_location))
    }
}
