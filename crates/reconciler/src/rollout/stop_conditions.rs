//! The conditions that keep a rollout from restarting a node.

use std::time::Duration;

use voldrain_api::{ApiError, ErrorKind, NodeState, RolloutState};
use voldrain_types::{Member, MemberKind, NodeId, Role};

use super::timers::NodeCondition;
use super::{Availability, Pass, reject_action, window};
use crate::certificates::{describe_expired_node, describe_rejoin_risk};
use crate::placement::{Reservations, build_placement};
use crate::redundancy::{is_member_down_or_stuck, is_retirement_final};
use crate::state::{ClusterState, Volume};
use crate::{RolloutRecord, RolloutStep};

/// A stop condition keeps commands and waves from starting at once, and fails the rollout after this long. A shorter
/// one may be a certificate and its key that are being replaced one after the other.
const STOP_CONDITION_TIMEOUT: Duration = Duration::from_secs(3);

fn is_member_running(cluster: &ClusterState, volume: &Volume, member: &Member) -> bool {
    !is_member_down_or_stuck(cluster, volume, member)
}

fn has_running_member(cluster: &ClusterState, volume: &Volume, role: Role) -> bool {
    let mut members = volume.get_record().members.iter();
    members.any(|member| member.role == role && is_member_running(cluster, volume, member))
}

/// Whether `volume` has an in-sync replica, fewer than `min_copies` running members, and no node for a delta.
fn is_awaiting_delta(cluster: &ClusterState, volume: &Volume) -> bool {
    let record = volume.get_record();
    let is_copy = |member: &&Member| {
        member.role != Role::Stale
            && is_member_running(cluster, volume, member)
            && !volume.is_member_faulty(member)
    };
    volume.placement_failure.for_delta
        && has_running_member(cluster, volume, Role::InSync)
        && record.members.iter().filter(is_copy).count() < usize::from(record.min_copies)
}

/// Returns a volume that awaits a delta which node `id` could take without its drain labels.
pub(super) fn find_volume_for_delta(cluster: &ClusterState, id: NodeId) -> Option<&Volume> {
    let node = Some(&cluster.nodes[&id]).filter(|node| {
        node.is_healthy() && node.record.cordon_labels.is_empty() && !node.record.is_evacuating
    })?;
    let volumes = cluster
        .work
        .unplaced_volumes
        .iter()
        .filter_map(|volume| cluster.volumes.get(volume).map(Box::as_ref));
    volumes.filter(|volume| is_awaiting_delta(cluster, volume)).find(|volume| {
        let record = volume.get_record();
        let placement = build_placement(cluster, volume, &[], MemberKind::Delta { start: None });
        record.find_member(id).is_none_or(|member| !member.is_full() && member.role == Role::Stale)
            && Reservations::default().choose_disk(node, &placement).is_some()
    })
}

/// Returns a volume that has lost its in-sync replicas or has fewer than `min_copies` running members, and resumes
/// soonest on the retired node `id` or another like it.
fn find_dependent_volume(cluster: &ClusterState, id: NodeId) -> Option<&Volume> {
    cluster.iter_node_volumes(&cluster.nodes[&id]).find(|volume| {
        let needs_node = match has_running_member(cluster, volume, Role::InSync) {
            true => is_awaiting_delta(cluster, volume),
            // A restore on a spare node would copy the whole volume, and this replica lacks only the recent writes.
            false => has_running_member(cluster, volume, Role::Delta),
        };
        let member = volume.get_record().find_member(id);
        needs_node
            && member.is_some_and(|member| member.is_full() && is_member_running(cluster, volume, member))
            && is_retirement_final(cluster, id)
    })
}

impl Pass<'_> {
    /// Returns why the rollout must not go on because of node `id`, whichever its step, until an operator has acted.
    pub fn find_stop_condition(&self, id: NodeId) -> Option<String> {
        self.disks.describe_refused_disk(self.cluster, id).or_else(|| describe_expired_node(self.cluster, id))
    }

    /// Returns whether any node has a stop condition, and fails a running rollout whose stop condition persists.
    pub fn check_stop_conditions(&mut self, rollout: &mut RolloutRecord) -> bool {
        let stop_conditions: Vec<(NodeId, String)> = self.iter_stop_conditions(rollout).collect();
        for (node, stop_condition) in &stop_conditions {
            let duration =
                self.progress.timers.measure_duration(*node, NodeCondition::StopCondition, self.cluster.now);
            if duration >= STOP_CONDITION_TIMEOUT && rollout.state == RolloutState::Running {
                self.set_rollout_state(None, rollout, RolloutState::Failed, Some(stop_condition.clone()));
            }
        }
        !stop_conditions.is_empty()
    }

    fn iter_stop_conditions<'a>(
        &'a self,
        rollout: &'a RolloutRecord,
    ) -> impl Iterator<Item = (NodeId, String)> {
        let next_wave = (!rollout.has_wave_in_progress())
            .then(|| rollout.find_pending_wave(rollout.wave).unwrap_or(u32::MAX));
        rollout.entries.iter().filter(|entry| self.cluster.nodes.contains_key(&entry.node)).filter_map(
            move |entry| {
                let is_due = match entry.step {
                    RolloutStep::Skipped => return None,
                    RolloutStep::Pending => Some(entry.wave) <= next_wave,
                    RolloutStep::Draining | RolloutStep::Ready => true,
                    _ => false,
                };
                let rejoin_risk = is_due
                    .then(|| describe_rejoin_risk(self.cluster, self.measurements, entry.node))
                    .flatten();
                Some((entry.node, rejoin_risk.or_else(|| self.find_stop_condition(entry.node))?))
            },
        )
    }

    /// Returns why the command of node `id` must wait although its wave has begun. It ends without an operator, or
    /// with the next run.
    pub fn find_start_obstacle(&self, rollout: &RolloutRecord, id: NodeId) -> Option<String> {
        if rollout.state == RolloutState::Paused {
            Some("the rollout is paused".into())
        } else if rollout.is_runner_missing() {
            Some("the rollout has no runner".into())
        } else if window::is_wave_too_late(self.cluster, rollout) {
            Some("too little of the window is left".into())
        } else if let Some(volume) =
            find_dependent_volume(self.cluster, id).or_else(|| find_volume_for_delta(self.cluster, id))
        {
            Some(format!("volume {} is unavailable without it", volume.get_record().name))
        } else {
            (Availability::new(self.cluster, self.measurements, rollout).describe_wait_reason(rollout, id))
                .or_else(|| self.get_gate().describe_stopped_node(rollout))
        }
    }

    /// Refuses the start of a command unless the node can be restarted now.
    pub fn check_command_may_start(&self, rollout: &RolloutRecord, id: NodeId) -> Result<(), ApiError> {
        let node = &self.cluster.nodes[&id];
        let name = &node.record.name;
        let mut volumes = self.cluster.iter_node_volumes(node);
        let message = if !node.record.is_retiring_for(&rollout.label)
            || node.get_state() != NodeState::Retired
        {
            format!("node {name} is no longer retired")
        } else if let Some(obstacle) = self.find_start_obstacle(rollout, id) {
            format!("node {name} must wait: {obstacle}")
        } else if !node.is_reachable() {
            format!("node {name} is out of contact")
        } else if let Some(volume) = volumes.find(|volume| volume.is_restoring()) {
            format!("volume {} is being restored, and may copy from node {name}", volume.get_record().name)
        } else if let Some((_, stop_condition)) = self.iter_stop_conditions(rollout).next() {
            stop_condition
        } else {
            return Ok(());
        };
        reject_action(ErrorKind::Unsafe, message)
    }
}
