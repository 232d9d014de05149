//! Takes one node of a wave through its steps, from its drain to its return to service.

use std::time::Duration;

use voldrain_api::{NodeState, RolloutNodePhase as Phase, RolloutState};

use super::timers::NodeCondition;
use super::{ACTOR, Action, Pass, gate, schedule, window};
use crate::state::Node;
use crate::{RolloutRecord, RolloutStep};

/// How long a node that has caught up waits for its hosts to reconnect, so that it is a destination
/// in the next wave.
const HOST_RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);

impl Pass<'_> {
    pub(super) fn advance_entry(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let is_unresolved = rollout.get_phase(&rollout.entries[index]) == Phase::Unresolved;
        let is_suspended = rollout.state == RolloutState::Paused
            || rollout.is_runner_missing()
            || window::is_wave_too_late(self.cluster, rollout);
        let step_after_restart = rollout.get_step_after_restart();
        let entry = &mut rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        match entry.step {
            RolloutStep::Draining | RolloutStep::Ready
                if is_suspended || schedule::describe_foreign_label(node, &rollout.label).is_some() =>
            {
                entry.step = RolloutStep::Pending;
                rollout.wave_started_at_ms = None;
                self.remove_label(ACTOR, entry.node, &rollout.label);
            }
            // A reboot cuts off the `ssh` that ordered it, so the restart overrules the exit code.
            RolloutStep::Failed { run } if node.record.run != run => {
                entry.step = step_after_restart;
                entry.message = None;
                let has_failure =
                    rollout.entries.iter().any(|entry| matches!(entry.step, RolloutStep::Failed { .. }));
                if rollout.state == RolloutState::Failed && !has_failure {
                    self.set_rollout_state(None, rollout, RolloutState::Running, None);
                }
            }
            RolloutStep::Draining | RolloutStep::Ready => {
                if !node.record.drain_labels.contains_key(&rollout.label) {
                    entry.step = RolloutStep::Draining;
                    if rollout.state == RolloutState::Running {
                        let message =
                            format!("its label was removed from {}; resume or abort it", node.record.name);
                        self.set_rollout_state(None, rollout, RolloutState::Paused, Some(message));
                    }
                } else if node.get_state() != NodeState::Retired
                    || !node.record.is_retiring_for(&rollout.label)
                {
                    entry.step = RolloutStep::Draining;
                    self.retire(entry.node, &rollout.label);
                }
            }
            RolloutStep::Started { run, .. }
            | RolloutStep::Failed { run }
            | RolloutStep::Restarting { run } => {
                let is_restarting = matches!(entry.step, RolloutStep::Restarting { .. });
                if node.record.run != run {
                    // The label stays, so the node catches up and gets no target yet.
                    if step_after_restart == RolloutStep::CatchingUp {
                        self.actions.push(Action::ReleaseRetirement {
                            node: entry.node,
                            label: rollout.label.clone(),
                        });
                    }
                    if is_restarting || is_unresolved {
                        entry.step = step_after_restart;
                    }
                } else if is_restarting || (is_unresolved && !node.is_reachable()) {
                    self.skip_late_node(rollout, index, NodeCondition::NotRestarted);
                }
            }
            RolloutStep::Checking if node.is_reachable() => entry.step = step_after_restart,
            RolloutStep::Checking => self.skip_late_node(rollout, index, NodeCondition::OfflineDuringCatchUp),
            RolloutStep::CatchingUp => {
                // The migration of a store may have marked every label of the node as retiring.
                self.actions
                    .push(Action::ReleaseRetirement { node: entry.node, label: rollout.label.clone() });
                self.advance_catch_up(rollout, index);
            }
            RolloutStep::Pending | RolloutStep::Done | RolloutStep::Skipped => {}
        }
    }

    fn advance_catch_up(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let entry = &mut rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        if !node.is_reachable() {
            return self.skip_late_node(rollout, index, NodeCondition::OfflineDuringCatchUp);
        }
        let other_labels =
            Vec::from_iter(node.record.iter_retire_labels().filter(|label| *label != rollout.label))
                .join(", ");
        entry.message = if !other_labels.is_empty() {
            Some(format!("it restarted, and catches up once these labels are removed: {other_labels}"))
        } else if !self.cluster.is_node_in_sync(node) {
            entry.message = gate::describe_node_fault(node).filter(|_| !node.is_undecided());
            return;
        } else if self.has_all_host_paths(node) {
            None
        } else {
            let condition = NodeCondition::HostsNotReconnected;
            if self.progress.timers.measure_duration(entry.node, condition, self.cluster.now)
                < HOST_RECONNECT_TIMEOUT
            {
                return;
            }
            Some(format!(
                "it is in sync, but a host had not reconnected to it after {HOST_RECONNECT_TIMEOUT:?}"
            ))
        };
        entry.step = RolloutStep::Done;
        rollout.baseline.unhealthy_nodes.remove(&entry.node);
        if self.measurements.has_load {
            self.progress.settling_since = Some(self.cluster.now);
        }
        self.remove_label(ACTOR, entry.node, &rollout.label);
    }

    fn has_all_host_paths(&self, node: &Node) -> bool {
        self.cluster.iter_node_volumes(node).all(|volume| {
            let record = volume.get_record();
            record.find_member(node.record.id).is_some_and(|member| !member.is_full())
                || self.cluster.find_host_without_path(volume, record.target_node, node.record.id).is_none()
        })
    }

    /// Leaves the node behind once `condition` has held for the rollout's `late_node_timeout`.
    fn skip_late_node(&mut self, rollout: &mut RolloutRecord, index: usize, condition: NodeCondition) {
        let duration =
            self.progress.timers.measure_duration(rollout.entries[index].node, condition, self.cluster.now);
        // A skip would hide the stop condition, and the next wave would meet it too.
        if rollout.late_node_timeout.is_none_or(|timeout| duration < timeout)
            || self.find_stop_condition(rollout.entries[index].node).is_some()
        {
            return;
        }
        let entry = &mut rollout.entries[index];
        entry.message = Some(match self.skip_node(ACTOR, &rollout.label, entry) {
            Err(error) => error.message,
            Ok(()) if condition == NodeCondition::NotRestarted => "it did not restart in time".into(),
            Ok(()) => "it restarted, went offline again, and did not return in time".into(),
        });
    }
}
