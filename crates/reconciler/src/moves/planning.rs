//! Collects the targets of draining nodes into a wave, and has the planner choose their destinations.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use voldrain_types::{NodeId, VolumeId};

use super::{MoveReason, MoveStage};
use crate::Reconciler;
use crate::planner::{Demand, NodeLoad, plan_targets};
use crate::volume::Volume;

/// Bounds how long a sequence of drain commands postpones planned work.
const MAX_WAVE_DELAY: Duration = Duration::from_secs(1);
/// Nodes that a rollout drains after this share of its waves may end with fewer targets than the mean.
const LATE_ROLLOUT_PERCENT: u32 = 30;

/// A volume to plan, with the nodes that can take it.
type Candidates = (VolumeId, SmallVec<[NodeId; 4]>);

impl Reconciler {
    /// Postpones planning, so that nodes which start draining moments apart form one wave.
    pub(crate) fn extend_wave(&mut self) {
        if self.is_wave_complete() {
            self.moves.wave_started_at = self.now;
        }
        let latest = self.moves.wave_started_at + MAX_WAVE_DELAY.max(self.config.wave_window);
        self.moves.wave_deadline = latest.min(self.now + self.config.wave_window);
        self.moves.is_replan_needed = true;
    }

    pub(crate) fn is_wave_complete(&self) -> bool {
        self.now >= self.moves.wave_deadline
    }

    /// Plans all waiting drain moves together. When the wave has grown, that includes the moves
    /// that have a destination but no epoch yet.
    pub(crate) fn plan_drain_moves(&mut self) {
        if !self.is_wave_complete() {
            return;
        }
        let mut ids = std::mem::take(&mut self.moves.unplanned);
        if std::mem::take(&mut self.moves.is_replan_needed) {
            ids.extend(self.moves.active.iter().filter(|id| {
                let planned = self.volumes[id].planned_move.as_ref();
                planned.is_some_and(|planned| {
                    planned.reason == MoveReason::Drain && planned.stage != MoveStage::Switching
                })
            }));
        }
        let candidates: Vec<Candidates> = ids
            .into_iter()
            .map(|id| {
                (id, self.filter_preferred(&self.volumes[&id], self.list_destinations(&self.volumes[&id])))
            })
            .filter(|(_, destinations)| !destinations.is_empty())
            .collect();
        let mut moves = self.plan_destinations(&candidates);
        moves.retain(|(id, destination)| {
            self.volumes[id].planned_move.as_ref().is_none_or(|planned| planned.destination != *destination)
        });
        for (index, &(id, destination)) in moves.iter().enumerate() {
            let start_time = self.now + self.pacer.get_preparation_delay(index, moves.len());
            self.schedule_move(id, destination, MoveReason::Drain, start_time);
        }
    }

    /// Keeps the destinations that have not missed a deadline, and of those the ones that a rollout
    /// will not drain again, if there are any.
    pub(crate) fn filter_preferred(
        &self,
        volume: &Volume,
        mut destinations: SmallVec<[NodeId; 4]>,
    ) -> SmallVec<[NodeId; 4]> {
        let get_progress = |node: &NodeId| self.nodes[node].pending_rollout_percent;
        // Moving to the later of two late nodes lets the target end on the earlier, which lacks targets.
        let are_all_late = destinations.iter().all(|node| get_progress(node) > Some(LATE_ROLLOUT_PERCENT));
        let rank = |node: &NodeId| {
            let progress = get_progress(node);
            (
                Some(*node) != volume.unprepared_destination,
                progress.is_none(),
                progress.filter(|_| are_all_late),
            )
        };
        let best = destinations.iter().map(rank).max();
        destinations.retain(|node| Some(rank(node)) == best);
        destinations
    }

    pub(crate) fn plan_destinations(&self, candidates: &[Candidates]) -> Vec<(VolumeId, NodeId)> {
        let mut input = PlannerInput::default();
        for (id, destinations) in candidates {
            input.add_volume(self, &self.volumes[id], destinations, false);
        }
        let assignments = plan_targets(self.config.planner, &mut input.loads, &input.demands);
        candidates.iter().zip(assignments).map(|((id, _), index)| (*id, input.node_ids[index])).collect()
    }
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
    fn index_node(&mut self, core: &Reconciler, id: NodeId) -> usize {
        *self.node_indexes.entry(id).or_insert_with(|| {
            let node = &core.nodes[&id];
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
        core: &Reconciler,
        volume: &Volume,
        destinations: &[NodeId],
        may_stay: bool,
    ) {
        let projected_node = volume
            .planned_move
            .as_ref()
            .map_or(volume.get_record().target_node, |planned| planned.destination);
        let projected_index = self.index_node(core, projected_node);
        let current = may_stay.then_some(projected_index);
        let candidates =
            destinations.iter().map(|&node| self.index_node(core, node)).chain(current).collect();
        let load = &mut self.loads[projected_index];
        load.target_count = load.target_count.saturating_sub(1);
        load.load_iops = load.load_iops.saturating_sub(volume.load_iops);
        self.demands.push(Demand { load_iops: volume.load_iops, candidates, current });
    }
}
