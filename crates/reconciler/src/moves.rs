//! Planned moves: choosing destinations, preparing them, and committing switchovers.
//!
//! A move exists only in memory until its epoch is committed. A new leader derives the moves of a
//! drain again from the labels.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use voldrain_types::{HostId, Member, NodeId, Role, TargetPhase, Timestamp, VolumeId};

use crate::Reconciler;
use crate::commit::Priority;
use crate::planner::{Demand, NodeLoad, plan_targets};
use crate::volume::Volume;

/// After this many missed deadlines a drain proceeds unprepared, and another move is abandoned.
const MAX_PREPARATION_ATTEMPTS: u32 = 3;
/// A switchover that takes longer has failed, and gives up its pacing slot.
const SWITCHOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds how long a sequence of drain commands postpones planned work.
const MAX_WAVE_DELAY: Duration = Duration::from_secs(1);
/// A target follows its hosts after they have been unable to reach it for this long.
const HOST_PATH_TIMEOUT: Duration = Duration::from_secs(3);
/// Nodes that a rollout drains after this share of its waves may end with fewer targets than the mean.
const LATE_ROLLOUT_PERCENT: u32 = 30;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum MoveReason {
    Drain,
    Operator { actor: Box<str> },
    Rebalance,
    HostPath,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MoveStage {
    /// Has its destination, and begins to prepare at its deadline.
    Scheduled,
    Preparing,
    Prepared,
    /// Has its epoch, and ends when the destination serves.
    Switching,
}

pub(crate) struct Move {
    pub source: NodeId,
    pub destination: NodeId,
    pub reason: MoveReason,
    pub stage: MoveStage,
    deadline: Timestamp,
    /// The load that was added to the projections of the two nodes.
    load_iops: u64,
    is_queued: bool,
}

#[derive(Default)]
pub(crate) struct MoveQueues {
    /// Volumes on draining nodes that have a destination to choose.
    pub unplanned: BTreeSet<VolumeId>,
    /// Volumes with a move, in any stage.
    pub active: BTreeSet<VolumeId>,
    /// Prepared moves that wait for the pacer.
    queue: VecDeque<VolumeId>,
    /// A move was queued or a slot was released since the queue was last scanned.
    is_queue_dirty: bool,
    has_operator_move: bool,
    wave_started_at: Timestamp,
    pub wave_deadline: Timestamp,
    is_replan_needed: bool,
}

/// A volume to plan, with the nodes that can take it.
pub(crate) type Candidates = (VolumeId, SmallVec<[NodeId; 4]>);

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

    pub(crate) fn is_move_in_progress(&self, volume: &Volume) -> bool {
        volume.planned_move.is_some() || self.moves.unplanned.contains(&volume.get_record().id)
    }

    /// Returns a host that is connected to `source` and not to `destination`.
    pub(crate) fn find_host_without_path(
        &self,
        volume: &Volume,
        source: NodeId,
        destination: NodeId,
    ) -> Option<HostId> {
        let (source, destination) = (&self.nodes[&source], &self.nodes[&destination]);
        let attachments =
            volume.get_record().attachments.iter().filter(|_| self.config.mechanisms.standing_paths);
        let mut hosts = attachments.map(|attachment| attachment.host);
        hosts
            .find(|host| source.connected_hosts.contains(host) && !destination.connected_hosts.contains(host))
    }

    /// Whether `member` could take the target, if the volume's hosts have a path to it.
    pub(crate) fn can_host_target(&self, volume: &Volume, member: &Member) -> bool {
        let node = &self.nodes[&member.node];
        member.role == Role::InSync
            && member.node != volume.get_record().target_node
            && node.is_schedulable()
            && node.has_reported
            && !volume.is_member_faulty(member)
            && !volume.has_storage_failed(member)
    }

    pub(crate) fn list_destinations(&self, volume: &Volume) -> SmallVec<[NodeId; 4]> {
        let record = volume.get_record();
        let members = record.members.iter().filter(|member| self.can_host_target(volume, member));
        members
            .map(|member| member.node)
            .filter(|&node| self.find_host_without_path(volume, record.target_node, node).is_none())
            .collect()
    }

    pub(crate) fn is_movable(&self, volume: &Volume) -> bool {
        self.is_target_running(volume)
            && self.nodes[&volume.get_record().target_node].is_reachable()
            && volume
                .get_epoch_status()
                .is_some_and(|status| status.phase == TargetPhase::Serving && status.is_initialized)
    }

    pub(crate) fn reconcile_move(&mut self, id: VolumeId) {
        self.advance_move(id);
        let volume = &self.volumes[&id];
        let is_idle = volume.planned_move.is_none() && self.is_movable(volume);
        let is_draining = self.nodes[&volume.get_record().target_node].is_draining();
        if is_idle && is_draining && !self.list_destinations(volume).is_empty() {
            self.moves.unplanned.insert(id);
            return;
        }
        self.moves.unplanned.remove(&id);
        self.follow_hosts(id, is_idle);
    }

    fn advance_move(&mut self, id: VolumeId) {
        let volume = &self.volumes[&id];
        let Some(planned) = &volume.planned_move else { return };
        let (destination, deadline, is_drain) =
            (planned.destination, planned.deadline, planned.reason == MoveReason::Drain);
        if planned.stage == MoveStage::Switching {
            if volume.has_served() {
                self.cancel_move(id);
            } else if self.now >= deadline {
                self.moves.is_queue_dirty |= self.pacer.release(id);
            } else {
                self.set_timer(id, deadline);
            }
            return;
        }
        let destinations = self.list_destinations(volume);
        let has_paths = destinations.contains(&destination);
        // An operator's move waits, until its deadline, for hosts that are still connecting.
        let awaits_paths = matches!(planned.reason, MoveReason::Operator { .. })
            && volume
                .get_record()
                .find_member(destination)
                .is_some_and(|member| self.can_host_target(volume, member));
        let is_reached =
            planned.reason == MoveReason::HostPath && self.count_connected_hosts(volume, planned.source) > 0;
        if !self.is_movable(volume)
            || !(has_paths || awaits_paths)
            || is_reached
            || (is_drain && !self.nodes[&planned.source].is_draining())
        {
            return self.cancel_move(id);
        }
        if planned.stage == MoveStage::Scheduled {
            return if self.now < deadline { self.set_timer(id, deadline) } else { self.prepare_move(id) };
        }
        if planned.stage == MoveStage::Prepared && has_paths {
            return self.enqueue_move(id);
        }
        if self.now < deadline {
            return self.set_timer(id, deadline);
        }
        let next_deadline = self.now + self.config.prepare_timeout;
        let volume = self.get_volume_mut(id);
        volume.failed_preparation_count += 1;
        volume.unprepared_destination = Some(destination);
        let is_exhausted = volume.failed_preparation_count >= MAX_PREPARATION_ATTEMPTS;
        let planned = volume.planned_move.as_mut().expect("checked above");
        planned.deadline = next_deadline;
        if is_exhausted && is_drain {
            planned.stage = MoveStage::Prepared;
            self.enqueue_move(id);
        } else if is_exhausted {
            volume.failed_preparation_count = 0;
            self.cancel_move(id);
            let message = "the destination or a host did not prepare in time".to_owned();
            self.log_event("move-abandoned", None, Some(destination), Some(id), message);
        } else if is_drain && destinations.len() > 1 {
            self.cancel_move(id);
        } else {
            self.set_timer(id, next_deadline);
        }
    }

    fn enqueue_move(&mut self, id: VolumeId) {
        let planned = self.get_volume_mut(id).planned_move.as_mut().expect("the caller found the move");
        let is_operator_move = matches!(planned.reason, MoveReason::Operator { .. });
        if std::mem::replace(&mut planned.is_queued, true) {
            return;
        }
        self.moves.is_queue_dirty = true;
        self.moves.has_operator_move |= is_operator_move;
        if is_operator_move { self.moves.queue.push_front(id) } else { self.moves.queue.push_back(id) }
    }

    /// Moves a target that none of its hosts reaches to a replica that they do reach.
    fn follow_hosts(&mut self, id: VolumeId, is_idle: bool) {
        let volume = &self.volumes[&id];
        let record = volume.get_record();
        let is_unserved = is_idle
            && !record.attachments.is_empty()
            && self.count_connected_hosts(volume, record.target_node) == 0;
        let destinations = if is_unserved { self.list_destinations(volume) } else { SmallVec::new() };
        let reachable = destinations.into_iter().filter(|&node| self.count_connected_hosts(volume, node) > 0);
        let destination = reachable.min_by_key(|node| self.nodes[node].get_projected_target_count());
        let since = destination.map(|_| volume.unserved_since.unwrap_or(self.now));
        self.get_volume_mut(id).unserved_since = since;
        match destination.zip(since) {
            Some((_, since)) if self.now < since + HOST_PATH_TIMEOUT => {
                self.set_timer(id, since + HOST_PATH_TIMEOUT)
            }
            Some((destination, _)) => self.start_move(id, destination, MoveReason::HostPath),
            None => {}
        }
    }

    pub(crate) fn start_move(&mut self, id: VolumeId, destination: NodeId, reason: MoveReason) {
        self.schedule_move(id, destination, reason, self.now);
        self.prepare_move(id);
    }

    fn schedule_move(&mut self, id: VolumeId, destination: NodeId, reason: MoveReason, deadline: Timestamp) {
        self.cancel_move(id);
        let volume = self.get_volume_mut(id);
        let (source, load_iops) = (volume.get_record().target_node, volume.load_iops);
        let stage = MoveStage::Scheduled;
        volume.planned_move =
            Some(Move { source, destination, reason, stage, deadline, load_iops, is_queued: false });
        self.adjust_projections(source, destination, load_iops);
        self.moves.active.insert(id);
        self.mark_dirty(id);
    }

    fn prepare_move(&mut self, id: VolumeId) {
        let should_prepare = self.config.mechanisms.prepare;
        let deadline = self.now + self.config.prepare_timeout;
        let planned = self.get_volume_mut(id).planned_move.as_mut().expect("the caller found the move");
        planned.stage = if should_prepare { MoveStage::Preparing } else { MoveStage::Prepared };
        planned.deadline = deadline;
        let destination = planned.destination;
        self.publisher.set_preparation(id, should_prepare.then_some(destination));
        self.mark_dirty(id);
    }

    /// Ends the volume's move, whether it is complete or not.
    pub(crate) fn cancel_move(&mut self, id: VolumeId) {
        self.moves.unplanned.remove(&id);
        let Some(planned) = self.get_volume_mut(id).planned_move.take() else { return };
        if planned.stage != MoveStage::Switching {
            self.adjust_projections(planned.destination, planned.source, planned.load_iops);
        }
        self.moves.active.remove(&id);
        self.moves.is_queue_dirty |= self.pacer.release(id);
        self.publisher.set_preparation(id, None);
    }

    fn adjust_projections(&mut self, from: NodeId, to: NodeId, load_iops: u64) {
        for (node, sign) in [(from, -1), (to, 1)] {
            let node = self.get_node_mut(node);
            node.planned_target_change += sign;
            node.planned_load_change += sign * load_iops as i64;
        }
    }

    pub(crate) fn handle_prepared(&mut self, node: NodeId, id: VolumeId) {
        if let Some(planned) = self.volumes.get_mut(&id).and_then(|volume| volume.planned_move.as_mut())
            && (planned.destination, planned.stage) == (node, MoveStage::Preparing)
        {
            planned.stage = MoveStage::Prepared;
            self.mark_dirty(id);
        }
    }

    /// Gives epochs to as many prepared moves as the pacer allows. Called as a transaction starts,
    /// so each destination is checked against the state that the transaction commits.
    pub(crate) fn commit_prepared_moves(&mut self, is_batch_due: bool) {
        let is_due = is_batch_due || self.moves.has_operator_move;
        if !self.moves.is_queue_dirty || !is_due {
            return;
        }
        self.moves.is_queue_dirty = false;
        self.moves.has_operator_move = false;
        let mut waiting = Vec::new();
        self.pacer.set_node_count(self.nodes.len());
        while !self.pacer.is_full()
            && let Some(id) = self.moves.queue.pop_front()
        {
            let Some(volume) = self.volumes.get(&id) else { continue };
            let Some(planned) = volume.planned_move.as_ref().filter(|planned| planned.is_queued) else {
                continue;
            };
            let (record, destination) = (volume.get_record(), planned.destination);
            let is_switchable = volume.get_current_status().is_some()
                && self.list_destinations(volume).contains(&destination)
                && record.find_member(destination).is_some_and(|member| volume.is_member_ready(member));
            if is_switchable && !self.pacer.try_acquire(record, destination) {
                waiting.push(id);
                continue;
            }
            // A move that is not switchable is queued again by the volume's next report.
            self.get_volume_mut(id).planned_move.as_mut().expect("checked above").is_queued = false;
            if is_switchable {
                self.start_switchover(id);
            }
        }
        for id in waiting.into_iter().rev() {
            self.moves.queue.push_front(id);
        }
    }

    fn start_switchover(&mut self, id: VolumeId) {
        let deadline = self.now + SWITCHOVER_TIMEOUT;
        let volume = self.get_volume_mut(id);
        volume.failed_preparation_count = 0;
        volume.unprepared_destination = None;
        let planned = volume.planned_move.as_mut().expect("the caller found the move");
        planned.stage = MoveStage::Switching;
        planned.deadline = deadline;
        let (source, destination, load_iops, reason) =
            (planned.source, planned.destination, planned.load_iops, planned.reason.clone());
        self.adjust_projections(destination, source, load_iops);
        let handoff_node = self.config.mechanisms.handoff.then_some(source);
        self.start_epoch(id, destination, handoff_node, Priority::Command);
        self.set_timer(id, deadline);
        self.counters.switchover_count += 1;
        let (actor, cause) = match &reason {
            MoveReason::Drain => (None, self.describe_drain_cause(source)),
            MoveReason::Operator { actor } => (Some(&**actor), "move command".to_owned()),
            MoveReason::Rebalance => (None, "rebalance".to_owned()),
            MoveReason::HostPath => (None, "its hosts cannot reach it".to_owned()),
        };
        let (from, to) = (self.get_node_name(source), self.get_node_name(destination));
        let message = format!("the target moves from {from} to {to}: {cause}");
        self.log_event("switchover", actor, Some(source), Some(id), message);
    }

    fn describe_drain_cause(&self, node: NodeId) -> String {
        let record = &self.nodes[&node].record;
        match Vec::from_iter(record.drain_labels.iter().map(String::as_str)).join(", ") {
            labels if !labels.is_empty() => format!("drain with label {labels}"),
            _ if record.is_shutdown_requested => "shutdown".to_owned(),
            _ => "evacuation".to_owned(),
        }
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
