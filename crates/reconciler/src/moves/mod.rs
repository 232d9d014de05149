//! The stages of a planned move, from its start until its destination serves.
//!
//! A move exists only in memory until its epoch is committed. A new leader derives the moves of a
//! drain again from the labels.

mod destinations;
mod planning;
mod switchover;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use smallvec::SmallVec;
use voldrain_types::{NodeId, Timestamp, VolumeId};

use crate::Reconciler;
use crate::volume::Volume;
pub(crate) use planning::PlannerInput;

/// After this many missed deadlines a drain proceeds unprepared, and another move is abandoned.
const MAX_PREPARATION_ATTEMPTS: u32 = 3;
/// A target follows its hosts after they have been unable to reach it for this long.
const HOST_PATH_TIMEOUT: Duration = Duration::from_secs(3);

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
    /// Why each volume's latest `move` or `rebalance` was abandoned, until it gets another move or epoch.
    abandonments: BTreeMap<VolumeId, String>,
    pub abandoned_count: u64,
}

impl MoveQueues {
    pub fn find_abandonment(&self, id: VolumeId) -> Option<&str> {
        self.abandonments.get(&id).map(String::as_str)
    }
}

impl Reconciler {
    pub(crate) fn is_move_in_progress(&self, volume: &Volume) -> bool {
        volume.planned_move.is_some() || self.moves.unplanned.contains(&volume.get_record().id)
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
        if is_reached || (is_drain && !self.nodes[&planned.source].is_draining()) {
            return self.cancel_move(id);
        }
        if !self.is_movable(volume) || !(has_paths || awaits_paths) {
            return match planned.reason {
                // These are planned again by themselves.
                MoveReason::Drain | MoveReason::HostPath => self.cancel_move(id),
                _ if self.is_movable(volume) => {
                    self.abandon_move(id, destination, "the destination is no longer eligible")
                }
                _ => self.abandon_move(id, destination, "the volume stopped serving"),
            };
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
            self.abandon_move(id, destination, "the destination or a host did not prepare in time");
        } else if is_drain && destinations.len() > 1 {
            self.cancel_move(id);
        } else {
            self.set_timer(id, next_deadline);
        }
    }

    /// Ends a move that has not reached `destination`, and keeps `cause` for the client that waits for it.
    pub(crate) fn abandon_move(&mut self, id: VolumeId, destination: NodeId, cause: &str) {
        self.cancel_move(id);
        let message = format!("the move to {} was abandoned: {cause}", self.get_node_name(destination));
        self.moves.abandonments.insert(id, message);
        self.moves.abandoned_count += 1;
        self.log_event("move-abandoned", None, Some(destination), Some(id), cause.to_owned());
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
        self.moves.abandonments.remove(&id);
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
}
