//! Gives queued moves their epochs as the pacer allows.

use std::time::Duration;

use voldrain_types::{NodeId, VolumeId};

use super::Moves;
use super::destinations::is_destination_eligible;
use crate::state::{ClusterState, MoveReason, MoveStage, Priority};

/// A switchover that takes longer has failed, and gives up its pacing slot.
const SWITCHOVER_TIMEOUT: Duration = Duration::from_secs(2);

impl Moves {
    /// Call it when the next transaction can start, so that no decision waits in the write queue.
    pub fn start_switchovers(&mut self, cluster: &mut ClusterState) {
        // Moves join any transaction that starts anyway, or a stream of commands would starve them.
        let is_due = cluster.now >= cluster.writes.next_batch_at
            || cluster.writes.has_immediate_work()
            || self.has_operator_move;
        if self.queue.is_empty() || !is_due {
            return;
        }
        let has_new_slots = self
            .pacer
            .release_slots(|id| cluster.volumes.get(&id).is_some_and(|volume| volume.is_switching()));
        if !(std::mem::take(&mut self.is_queue_dirty) || has_new_slots) {
            return;
        }
        self.has_operator_move = false;
        self.pacer.set_node_count(cluster.nodes.len());
        let mut waiting = Vec::new();
        while !self.pacer.is_full()
            && let Some(id) = self.queue.pop_front()
        {
            let Some(volume) = cluster.volumes.get(&id) else { continue };
            let Some(planned) = volume.get_move().filter(|planned| planned.stage == MoveStage::Queued) else {
                continue;
            };
            let (record, destination) = (volume.get_record(), planned.destination);
            let is_switchable = volume.get_current_status().is_some()
                && is_destination_eligible(cluster, volume, planned)
                && record.find_member(destination).is_some_and(|member| volume.is_member_ready(member))
                && !crate::demotion::delays_switchover(volume);
            if !is_switchable {
                // The volume's next report queues it again.
                cluster.set_move_stage(id, MoveStage::Prepared, None);
            } else if self.pacer.try_acquire(record, destination) {
                start_switchover(cluster, id);
            } else {
                waiting.push(id);
            }
        }
        waiting.into_iter().rev().for_each(|id| self.queue.push_front(id));
    }
}

fn start_switchover(cluster: &mut ClusterState, id: VolumeId) {
    let planned = cluster.volumes[&id].get_move().expect("the caller found the move");
    let (source, destination, reason) = (planned.source, planned.destination, planned.reason.clone());
    let observed = cluster.observe_volume(id);
    (observed.missed_preparation_count, observed.unprepared_destination) = (0, None);
    let deadline = cluster.now + SWITCHOVER_TIMEOUT;
    cluster.set_move_stage(id, MoveStage::Switching, Some(deadline));
    cluster.start_epoch(id, destination, Some(source), Priority::Command);
    cluster.work.set_timer(id, deadline);
    cluster.counters.switchover_count += 1;
    let (actor, cause) = match &reason {
        MoveReason::Drain => (None, describe_drain_cause(cluster, source)),
        MoveReason::Operator { actor } => (Some(&**actor), "move command".to_owned()),
        MoveReason::Rebalance => (None, "rebalance".to_owned()),
        MoveReason::DegradedLink => (None, "its link to a replica is degraded".to_owned()),
        MoveReason::DegradedNode => (None, "its node or disk is degraded".to_owned()),
        MoveReason::Shedding => (None, "its node sheds load".to_owned()),
        MoveReason::HostPath => (None, "its hosts cannot reach it".to_owned()),
    };
    let (from, to) = (cluster.get_node_name(source), cluster.get_node_name(destination));
    let message = format!("the target moves from {from} to {to}: {cause}");
    cluster.log_event("switchover", actor, Some(source), Some(id), message);
}

fn describe_drain_cause(cluster: &ClusterState, node: NodeId) -> String {
    let record = &cluster.nodes[&node].record;
    match Vec::from_iter(record.drain_labels.keys().map(String::as_str)).join(", ") {
        labels if !labels.is_empty() => format!("drain with label {labels}"),
        _ if record.is_shutdown_requested => "shutdown".to_owned(),
        _ => "evacuation".to_owned(),
    }
}
