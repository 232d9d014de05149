//! Has the planner choose the destinations for all targets of a wave together.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use voldrain_api as api;
use voldrain_types::{NodeId, VolumeId};

use super::Moves;
use super::destinations::{list_destinations, select_prompt_destinations};
use crate::RolloutRecord;
use crate::planner::{Demand, NodeLoad, plan_targets};
use crate::state::{ClusterState, MoveReason, Volume};

/// Nodes that a rollout drains after this share of its waves may end with fewer targets than the mean.
const LATE_ROLLOUT_PERCENT: u32 = 30;

/// A volume to plan, with the nodes that can take it.
pub(crate) type Candidates = (VolumeId, SmallVec<[NodeId; 4]>);

impl Moves {
    /// Schedules the moves that await a plan. When the wave has grown, it also plans again the moves that have
    /// a destination but no epoch yet.
    pub fn plan_wave(&mut self, cluster: &mut ClusterState) {
        if !cluster.is_wave_complete() {
            return;
        }
        let mut ids = cluster.index.unplanned_moves.clone();
        ids.iter().for_each(|&id| cluster.cancel_move(id));
        if std::mem::replace(&mut self.planned_wave_version, cluster.wave.version) != cluster.wave.version {
            ids.extend(cluster.index.active_moves.iter().filter(|id| {
                cluster.volumes[id]
                    .get_move()
                    .is_some_and(|planned| planned.reason == MoveReason::Drain && !planned.has_epoch())
            }));
        }
        let candidates = ids.into_iter().map(|id| {
            let volume = &cluster.volumes[&id];
            (id, select_prompt_destinations(cluster, volume, list_destinations(cluster, volume)))
        });
        let mut moves =
            plan_destinations(cluster, candidates.filter(|(_, nodes)| !nodes.is_empty()).collect());
        moves.retain(|(id, destination)| {
            cluster.volumes[id].get_move().is_none_or(|planned| planned.destination != *destination)
        });
        for (index, &(id, destination)) in moves.iter().enumerate() {
            let start_time = cluster.now + self.pacer.get_preparation_delay(index, moves.len());
            cluster.schedule_move(id, destination, MoveReason::Drain, start_time);
        }
    }
}

/// Returns the destination of each volume. A drain and its dry run both call it.
pub fn plan_destinations(cluster: &ClusterState, mut candidates: Vec<Candidates>) -> Vec<(VolumeId, NodeId)> {
    if candidates.is_empty() {
        return Vec::new();
    }
    let pending_percents =
        cluster.iter_active_rollouts().flat_map(RolloutRecord::list_pending_percents).collect();
    let mut input = PlannerInput::default();
    for (id, destinations) in &mut candidates {
        retain_preferred(&cluster.volumes[id], destinations, &pending_percents);
        input.add_volume(cluster, &cluster.volumes[id], destinations, false);
    }
    let assignments = plan_targets(&mut input.loads, &input.demands);
    candidates.iter().zip(assignments).map(|((id, _), index)| (*id, input.node_ids[index])).collect()
}

/// Keeps the destinations that have not missed a deadline, and of those the ones that a rollout
/// will not drain again, if there are any.
fn retain_preferred(
    volume: &Volume,
    destinations: &mut SmallVec<[NodeId; 4]>,
    pending_percents: &BTreeMap<NodeId, u32>,
) {
    // If the rollout drains every destination late, the target must move again. It goes to the destination that
    // is drained last, so that its second move can end on the other one, which is patched and empty by then.
    let are_all_late =
        destinations.iter().all(|node| pending_percents.get(node) > Some(&LATE_ROLLOUT_PERCENT));
    let rank = |node: &NodeId| {
        let percent = pending_percents.get(node);
        (
            Some(*node) != volume.observed.unprepared_destination,
            percent.is_none(),
            percent.filter(|_| are_all_late),
        )
    };
    let best = destinations.iter().map(rank).max();
    destinations.retain(|node| Some(rank(node)) == best);
}

pub fn describe_moves(cluster: &ClusterState, moves: &[(VolumeId, NodeId)]) -> api::DrainPlan {
    let mut plan = api::DrainPlan::default();
    let mut loads: BTreeMap<&str, api::DestinationLoad> = BTreeMap::new();
    for (id, destination) in moves {
        let (volume, node) = (&cluster.volumes[id], &cluster.nodes[destination]);
        let record = volume.get_record();
        plan.moves.push(api::PlannedMove {
            volume: record.name.clone(),
            from: cluster.get_node_name(record.target_node).to_owned(),
            to: node.record.name.clone(),
            needs_copy: record.find_member(*destination).is_none(),
        });
        let load = loads.entry(&node.record.name).or_insert_with(|| api::DestinationLoad {
            node: node.record.name.clone(),
            target_count_before: node.index.target_count,
            target_count_after: node.index.target_count,
            load_iops_before: node.index.load_iops,
            load_iops_after: node.index.load_iops,
        });
        load.target_count_after += 1;
        load.load_iops_after += volume.load_iops;
    }
    for volume in moves.iter().map(|(id, _)| &cluster.volumes[id]) {
        if let Some(load) = loads.get_mut(cluster.get_node_name(volume.get_record().target_node)) {
            load.target_count_after -= 1;
            load.load_iops_after -= volume.load_iops;
        }
    }
    plan.moves.sort_by(|left, right| left.volume.cmp(&right.volume));
    plan.destinations = loads.into_values().collect();
    plan
}

/// Volumes and their nodes in the planner's terms.
#[derive(Default)]
pub(crate) struct PlannerInput {
    node_indexes: FxHashMap<NodeId, usize>,
    pub node_ids: Vec<NodeId>,
    pub loads: Vec<NodeLoad>,
    pub demands: Vec<Demand>,
}

impl PlannerInput {
    fn index_node(&mut self, cluster: &ClusterState, id: NodeId) -> usize {
        *self.node_indexes.entry(id).or_insert_with(|| {
            let node = &cluster.nodes[&id];
            self.loads.push(NodeLoad {
                target_count: node.get_projected_target_count(),
                load_iops: node.get_projected_load(),
            });
            self.node_ids.push(id);
            self.node_ids.len() - 1
        })
    }

    /// With `may_stay`, the volume's own node is a candidate beside `destinations`.
    pub fn add_volume(
        &mut self,
        cluster: &ClusterState,
        volume: &Volume,
        destinations: &[NodeId],
        may_stay: bool,
    ) {
        let projected_node =
            volume.get_move().map_or(volume.get_record().target_node, |planned| planned.destination);
        let projected_index = self.index_node(cluster, projected_node);
        let current = may_stay.then_some(projected_index);
        let candidates =
            destinations.iter().map(|&node| self.index_node(cluster, node)).chain(current).collect();
        let load = &mut self.loads[projected_index];
        load.target_count = load.target_count.saturating_sub(1);
        load.load_iops = load.load_iops.saturating_sub(volume.load_iops);
        self.demands.push(Demand { load_iops: volume.load_iops, candidates, current });
    }
}
