//! Starts the replica moves that no command waits for, a few on each node at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::RolloutState;
use voldrain_types::{NodeId, VolumeId};

use super::balance::MovePlanner;
use super::move_replica;
use super::repair_queue::RepairQueue;
use crate::placement::Penalty;
use crate::state::{ClusterState, Node, Priority, Volume};

/// Also how long a volume shares a failure domain or an upgrade group before its first repair.
pub const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_MOVES_PER_NODE: usize = 4;
/// The repair of upgrade groups can take days, and leaves the other slots to that of failure domains.
const MAX_GROUP_REPAIRS_PER_NODE: usize = 2;

#[derive(Default)]
pub(crate) struct BackgroundMoves {
    moving_volumes: BTreeSet<VolumeId>,
    /// The volumes with two full replicas in one failure domain.
    shared_domain_volumes: RepairQueue,
    /// The volumes with two full replicas in different domains of one upgrade group.
    shared_group_volumes: RepairQueue,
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
        let members = volume.iter().flat_map(|volume| &volume.get_record().members);
        let nodes: smallvec::SmallVec<[NodeId; 8]> =
            members.filter(|member| member.is_full()).map(|member| member.node).collect();
        let (mut shares_domain, mut shares_group) = (false, false);
        for index in 1..nodes.len() {
            let penalty = Penalty::from_peers(cluster, &nodes[..index], nodes[index]);
            shares_domain |= penalty.shared_domain_count > 0;
            shares_group |= penalty.shared_group_count > 0;
        }
        self.shared_domain_volumes.update_volume(id, shares_domain, cluster.now);
        self.shared_group_volumes.update_volume(id, shares_group, cluster.now);
    }

    pub fn count_shared_group_volumes(&self) -> u64 {
        self.shared_group_volumes.iter_volumes().count() as u64
    }

    pub fn count_moves(&self) -> u64 {
        self.moving_volumes.len() as u64
    }

    /// Returns the volumes that share a failure domain although the cluster has one that they do not use.
    pub fn iter_repairable_volumes<'a>(
        &'a self,
        cluster: &'a ClusterState,
    ) -> impl Iterator<Item = &'a Volume> {
        filter_repairable_volumes(cluster, self.shared_domain_volumes.iter_volumes())
    }

    /// Returns the moves of a balancing request. A volume that needs several is listed with its first.
    pub fn plan_all_moves<'a>(&self, cluster: &'a ClusterState) -> MovePlanner<'a> {
        let mut planner = MovePlanner::new(cluster, self.moving_volumes.iter().copied(), usize::MAX);
        let shared_group_volumes = find_volumes(cluster, self.shared_group_volumes.iter_volumes());
        let volumes = self.iter_repairable_volumes(cluster).chain(shared_group_volumes);
        volumes.for_each(|volume| planner.plan_repair(volume));
        planner.plan_balance();
        planner
    }

    pub fn advance(&mut self, cluster: &mut ClusterState) {
        let is_balancing = cluster.record.is_balancing_replicas;
        if (!is_balancing && self.shared_domain_volumes.is_empty() && self.shared_group_volumes.is_empty())
            || !cluster.can_write_planned_change()
            || is_background_work_suspended(cluster)
        {
            return;
        }
        let mut planner = MovePlanner::new(cluster, self.moving_volumes.iter().copied(), MAX_MOVES_PER_NODE);
        let min_age = if is_balancing { Duration::ZERO } else { RETRY_INTERVAL };
        let batch = self.shared_domain_volumes.take_batch(cluster.now, min_age);
        filter_repairable_volumes(cluster, batch.into_iter()).for_each(|volume| planner.plan_repair(volume));
        // A move that starts between two waves would run at the pace of a catch-up during the next one.
        if cluster
            .iter_active_rollouts()
            .all(|rollout| !matches!(rollout.state, RolloutState::Running | RolloutState::Rebalancing))
        {
            planner.max_moves_per_node = MAX_GROUP_REPAIRS_PER_NODE;
            let batch = self.shared_group_volumes.take_batch(cluster.now, min_age);
            find_volumes(cluster, batch.into_iter()).for_each(|volume| planner.plan_repair(volume));
            planner.max_moves_per_node = MAX_MOVES_PER_NODE;
        }
        // Repairs go first, because they fill the emptiest nodes too.
        if is_balancing && planner.moves.is_empty() {
            planner.plan_balance();
        }
        let moves = planner.moves;
        let has_finished = is_balancing
            && moves.is_empty()
            && self.moving_volumes.is_empty()
            && self.shared_domain_volumes.is_round_complete()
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

fn find_volumes(
    cluster: &ClusterState,
    ids: impl Iterator<Item = VolumeId>,
) -> impl Iterator<Item = &Volume> {
    ids.filter_map(|id| cluster.volumes.get(&id).map(|volume| &**volume))
}

/// Keeps the volumes that do not use every failure domain.
fn filter_repairable_volumes(
    cluster: &ClusterState,
    ids: impl Iterator<Item = VolumeId>,
) -> impl Iterator<Item = &Volume> {
    let domain_count = count_domains(cluster.nodes.values());
    find_volumes(cluster, ids).filter(move |volume| {
        let members = volume.get_record().members.iter().filter(|member| member.is_full());
        count_domains(members.map(|member| &cluster.nodes[&member.node])) < domain_count
    })
}

fn count_domains<'a>(nodes: impl Iterator<Item = &'a Node>) -> usize {
    BTreeSet::from_iter(nodes.map(Node::get_domain_key)).len()
}
