//! Queues prepared moves, and gives them their epochs as the pacer allows.

use std::time::Duration;

use voldrain_types::{NodeId, VolumeId};

use super::{MoveReason, MoveStage};
use crate::Reconciler;
use crate::commit::Priority;

/// A switchover that takes longer has failed, and gives up its pacing slot.
const SWITCHOVER_TIMEOUT: Duration = Duration::from_secs(2);

impl Reconciler {
    pub(super) fn enqueue_move(&mut self, id: VolumeId) {
        let planned = self.get_volume_mut(id).planned_move.as_mut().expect("the caller found the move");
        let is_operator_move = matches!(planned.reason, MoveReason::Operator { .. });
        if std::mem::replace(&mut planned.is_queued, true) {
            return;
        }
        self.moves.is_queue_dirty = true;
        self.moves.has_operator_move |= is_operator_move;
        if is_operator_move { self.moves.queue.push_front(id) } else { self.moves.queue.push_back(id) }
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
        match Vec::from_iter(record.drain_labels.keys().map(String::as_str)).join(", ") {
            labels if !labels.is_empty() => format!("drain with label {labels}"),
            _ if record.is_shutdown_requested => "shutdown".to_owned(),
            _ => "evacuation".to_owned(),
        }
    }
}
