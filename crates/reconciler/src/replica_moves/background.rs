//! Starts the replica moves that no command waits for, a few on each node at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use voldrain_types::{NodeId, Timestamp, VolumeId};

use super::balance::MovePlanner;
use super::move_replica;
use crate::placement::count_shared_domains;
use crate::state::{ClusterState, Node, Priority, Volume};

/// Also how long a volume shares a failure domain before its first repair.
pub const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_MOVES_PER_NODE: usize = 4;
/// Each may scan all nodes.
const MAX_REPAIR_ATTEMPTS_PER_STEP: usize = 128;

#[derive(Default)]
pub(crate) struct BackgroundMoves {
    moving_volumes: BTreeSet<VolumeId>,
    /// The volumes with two full replicas in one failure domain, and since when.
    shared_domain_volumes: BTreeMap<VolumeId, Timestamp>,
    next_repair: VolumeId,
}

/// Whether background moves and verification give way to an operator's pause or to maintenance.
pub fn is_background_work_suspended(cluster: &ClusterState) -> bool {
    let is_in_rollout = |node: &Node| {
        node.record
            .iter_retire_labels()
            .any(|label| cluster.rollouts.values().any(|rollout| rollout.label == label))
    };
    cluster.record.is_background_paused
        || cluster.nodes.values().any(|node| node.is_undecided() || is_in_rollout(node))
}

/// Returns the nodes that a balancing has lost since its start. Plans omit them and their volumes.
pub fn iter_awaited_nodes(cluster: &ClusterState) -> impl Iterator<Item = NodeId> {
    let is_awaited = |node: &&Node| {
        cluster.record.is_balancing_replicas
            && !cluster.record.unbalanced_nodes.contains(&node.record.id)
            && !node.record.is_evacuating
            && (!node.is_schedulable() || node.index.out_of_sync_count > 0)
    };
    cluster.iter_nodes().filter(is_awaited).map(|node| node.record.id)
}

impl BackgroundMoves {
    /// Call it whenever the volume was reconciled or deleted.
    pub fn index_volume(&mut self, cluster: &ClusterState, id: VolumeId) {
        let volume = cluster.volumes.get(&id);
        match volume.is_some_and(|volume| volume.stored.replica_move.is_some()) {
            true => self.moving_volumes.insert(id),
            false => self.moving_volumes.remove(&id),
        };
        if volume.is_some_and(|volume| has_shared_domain(cluster, volume)) {
            self.shared_domain_volumes.entry(id).or_insert(cluster.now);
        } else {
            self.shared_domain_volumes.remove(&id);
        }
    }

    pub fn count_moves(&self) -> u64 {
        self.moving_volumes.len() as u64
    }

    /// Returns the volumes that share a failure domain although the cluster has one that they do not use.
    pub fn iter_repairable_volumes<'a>(
        &'a self,
        cluster: &'a ClusterState,
        first: VolumeId,
        max_visit_count: usize,
    ) -> impl Iterator<Item = &'a Volume> {
        let domain_count = count_domains(cluster.nodes.values());
        let entries = self.shared_domain_volumes.range(first..).take(max_visit_count);
        entries.filter_map(|(id, _)| cluster.volumes.get(id).map(|volume| &**volume)).filter(move |volume| {
            let members = volume.get_record().members.iter().filter(|member| member.is_full());
            count_domains(members.map(|member| &cluster.nodes[&member.node])) < domain_count
        })
    }

    /// Returns the moves of a balancing request. A volume that needs several is listed with its first.
    pub fn plan_all_moves<'a>(&self, cluster: &'a ClusterState) -> MovePlanner<'a> {
        let mut planner = MovePlanner::new(cluster, self.moving_volumes.iter().copied(), usize::MAX);
        let volumes = self.iter_repairable_volumes(cluster, VolumeId::default(), usize::MAX);
        volumes.for_each(|volume| planner.plan_repair(volume));
        planner.plan_balance();
        planner
    }

    pub fn advance(&mut self, cluster: &mut ClusterState) {
        let is_balancing = cluster.record.is_balancing_replicas;
        if (!is_balancing && self.shared_domain_volumes.is_empty())
            || !cluster.can_write_planned_change()
            || is_background_work_suspended(cluster)
        {
            return;
        }
        let mut planner = MovePlanner::new(cluster, self.moving_volumes.iter().copied(), MAX_MOVES_PER_NODE);
        for volume in self.iter_repairable_volumes(cluster, self.next_repair, MAX_REPAIR_ATTEMPTS_PER_STEP) {
            if is_balancing
                || cluster.now >= self.shared_domain_volumes[&volume.get_record().id] + RETRY_INTERVAL
            {
                planner.plan_repair(volume);
            }
        }
        let mut unvisited = self.shared_domain_volumes.range(self.next_repair..).map(|(&id, _)| id);
        self.next_repair = unvisited.nth(MAX_REPAIR_ATTEMPTS_PER_STEP).unwrap_or_default();
        // Repairs go first, because they fill the emptiest nodes too.
        if is_balancing && planner.moves.is_empty() {
            planner.plan_balance();
        }
        let moves = planner.moves;
        let has_finished = is_balancing
            && moves.is_empty()
            && self.moving_volumes.is_empty()
            && self.next_repair == VolumeId::default()
            && iter_awaited_nodes(cluster).next().is_none()
            && self.plan_all_moves(cluster).moves.is_empty();
        for planned in moves {
            move_replica(cluster, planned.volume, planned.source, planned.destination, None, planned.reason);
            let destination =
                cluster.volumes[&planned.volume].stored.replica_move.map(|planned| planned.destination);
            cluster.update_volume(planned.volume, Priority::Planned, |record| {
                record.deferrable_replica = destination
            });
            self.moving_volumes.insert(planned.volume);
        }
        if has_finished {
            (cluster.record.is_balancing_replicas, cluster.record.unbalanced_nodes) = Default::default();
            cluster.log_event("rebalance", None, None, None, "no replica is left to move".into());
        }
    }
}

/// A node without a failure domain counts as its own.
fn count_domains<'a>(nodes: impl Iterator<Item = &'a Node>) -> usize {
    let get_key = |node: &'a Node| {
        (&node.record.failure_domain, node.record.failure_domain.is_empty().then_some(node.record.id))
    };
    BTreeSet::from_iter(nodes.map(get_key)).len()
}

pub fn has_shared_domain(cluster: &ClusterState, volume: &Volume) -> bool {
    let members = volume.get_record().members.iter().filter(|member| member.is_full());
    let nodes: smallvec::SmallVec<[_; 8]> = members.map(|member| member.node).collect();
    (1..nodes.len()).any(|index| count_shared_domains(cluster, &nodes[..index], nodes[index]) > 0)
}
