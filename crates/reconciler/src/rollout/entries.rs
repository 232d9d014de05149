//! Takes one node of a wave through its steps, from its drain to its return to service.

use std::time::Duration;

use voldrain_api::{NodeState, RolloutNodePhase as Phase, RolloutState};
use voldrain_types::RunId;

use super::timers::NodeCondition;
use super::{ACTOR, Action, Pass, gate};
use crate::state::Node;
use crate::{RolloutRecord, RolloutStep};

/// How long a node that has caught up waits for its hosts to reconnect, so that it is a destination
/// in the next wave.
const HOST_RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node that restarted during its command stays retired after the command's end. An upgrade may restart the
/// daemon, and `systemctl reboot` returns before it has stopped it again.
const REBOOT_GRACE_PERIOD: Duration = Duration::from_secs(3);

impl Pass<'_> {
    pub(super) fn advance_entry(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let entry = &rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        match entry.step {
            RolloutStep::Draining | RolloutStep::Ready => self.advance_offer(rollout, index),
            RolloutStep::Started { run, .. } if rollout.get_phase(entry) == Phase::Unresolved => {
                self.advance_unresolved_start(rollout, index, run)
            }
            RolloutStep::Restarting { run } => self.advance_restart(rollout, index, run),
            RolloutStep::Checking | RolloutStep::CatchingUp | RolloutStep::Done
                if self.is_stopping_again(rollout, index) =>
            {
                let entry = &mut rollout.entries[index];
                (entry.step, entry.message) = (RolloutStep::Restarting { run: node.record.run }, None);
                entry.unpatched_release = None;
                self.retire(entry.node, &rollout.label);
                if rollout.state == RolloutState::Rebalancing {
                    self.set_rollout_state(None, rollout, RolloutState::Running, None);
                }
            }
            RolloutStep::Checking if node.is_reachable() => {
                rollout.entries[index].step = rollout.get_step_after_restart()
            }
            RolloutStep::Checking => self.skip_late_node(rollout, index, NodeCondition::OfflineDuringCatchUp),
            RolloutStep::CatchingUp => {
                // The label stays, so the node catches up and gets no target yet.
                self.actions
                    .push(Action::ReleaseRetirement { node: entry.node, label: rollout.label.clone() });
                self.advance_catch_up(rollout, index);
            }
            // No restart shows that a running command has ended, or that a failed one has succeeded.
            RolloutStep::Started { .. }
            | RolloutStep::Failed { .. }
            | RolloutStep::Pending
            | RolloutStep::Done
            | RolloutStep::Skipped => {}
        }
    }

    /// Keeps a node retired for the start of its command, or releases it while that cannot start.
    fn advance_offer(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let obstacle = self.find_start_obstacle(rollout, rollout.entries[index].node);
        let entry = &mut rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        if obstacle.is_some() && !entry.is_repeated {
            entry.reset_to(RolloutStep::Pending);
            rollout.wave_started_at_ms = None;
            return self.remove_label(ACTOR, entry.node, &rollout.label);
        }
        entry.message =
            obstacle.map(|obstacle| format!("it stays retired until its command runs again: {obstacle}"));
        let is_retired =
            node.get_state() == NodeState::Retired && node.record.is_retiring_for(&rollout.label);
        if !is_retired || entry.message.is_some() {
            entry.step = RolloutStep::Draining;
        }
        if !node.record.drain_labels.contains_key(&rollout.label) {
            if rollout.state == RolloutState::Running {
                let message = format!("its label was removed from {}; resume or abort it", node.record.name);
                self.set_rollout_state(None, rollout, RolloutState::Paused, Some(message));
            }
        } else if !is_retired {
            self.retire(entry.node, &rollout.label);
        } else if node.is_offline() {
            self.skip_late_node(rollout, index, NodeCondition::NotRestarted);
        }
    }

    /// Only a restart with SIGTERM, after the last sign of life of the command's runner, can be the command's last effect.
    /// Somebody else may have caused it, so only a check can then replace the command's result.
    fn advance_unresolved_start(&mut self, rollout: &mut RolloutRecord, index: usize, start_run: RunId) {
        let has_check = rollout.settings.check_command.is_some();
        let entry = &mut rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        let has_restarted = node.record.run != entry.intermediate_run.unwrap_or(start_run);
        entry.has_crashed |= has_restarted && node.record.has_previous_run_crashed;
        if has_restarted && has_check && !entry.is_result_unknown && !entry.has_crashed {
            (entry.step, entry.message) = (RolloutStep::Checking, None);
            entry.intermediate_run = Some(node.record.run);
            let message =
                format!("rollout {} counts the restart, and has no result of the command", rollout.label);
            self.log(None, Some(entry.node), message);
        } else if !node.is_reachable() {
            self.skip_late_node(rollout, index, NodeCondition::NotRestarted);
        } else if entry.has_crashed {
            entry.message = Some("it stopped without SIGTERM, so its command may not have finished; `release` counts it as done".into());
        } else if node.record.run != start_run {
            entry.message = Some("it has restarted, which does not show that its command succeeded; `release` counts it as done".into());
        }
    }

    fn advance_restart(&mut self, rollout: &mut RolloutRecord, index: usize, start_run: RunId) {
        let step_after_restart = rollout.get_step_after_restart();
        let missing_evidence = self.describe_missing_evidence(rollout, index);
        let entry = &mut rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        if node.record.run == start_run || node.record.is_shutdown_requested || !node.is_reachable() {
            return self.skip_late_node(rollout, index, NodeCondition::NotRestarted);
        }
        let (timers, condition) = (&mut self.progress.timers, NodeCondition::RestartedDuringCommand);
        if entry.intermediate_run == Some(node.record.run)
            && !rollout.settings.daemon_only
            && timers.measure_duration(entry.node, condition, self.cluster.now) < REBOOT_GRACE_PERIOD
        {
            return;
        }
        entry.message = None;
        if let Some(cause) = missing_evidence {
            entry.step = RolloutStep::Started { run: start_run, runner_id: None };
            entry.is_result_unknown = true;
            let message =
                format!("the command of rollout {} lost its connection, and {cause}", rollout.label);
            self.log(None, Some(entry.node), message);
        } else {
            entry.step = step_after_restart;
        }
    }

    /// Somebody else may restart a node whose command has lost its connection. Returns why the restart does not
    /// show that command's success, unless a check will judge it or the node runs another release than before.
    fn describe_missing_evidence(&self, rollout: &RolloutRecord, index: usize) -> Option<String> {
        let entry = &rollout.entries[index];
        let previous =
            entry.unpatched_release.as_ref().filter(|_| rollout.settings.check_command.is_none())?;
        let current = rollout.get_patched_release(&self.cluster.nodes[&entry.node].record);
        let subject = if rollout.settings.daemon_only { "voldrain" } else { "kernel" };
        if previous.is_empty() {
            Some(format!("the node's {subject} release before its restart is unknown"))
        } else {
            (previous == current)
                .then(|| format!("the node has restarted with the same {subject} release, {current}"))
        }
    }

    /// Whether a node that has restarted is stopping for what may be its command's reboot.
    fn is_stopping_again(&self, rollout: &RolloutRecord, index: usize) -> bool {
        let entry = &rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        let is_reboot_expected = || {
            entry.intermediate_run == Some(node.record.run)
                && entry.wave == rollout.wave
                && !rollout.settings.daemon_only
                && !rollout.is_runner_missing()
                && !gate::is_node_out_of_service(node)
        };
        node.record.is_shutdown_requested
            && !rollout.is_aborting
            && (entry.is_in_progress() || is_reboot_expected())
    }

    fn advance_catch_up(&mut self, rollout: &mut RolloutRecord, index: usize) {
        let entry = &mut rollout.entries[index];
        let node = &self.cluster.nodes[&entry.node];
        if !node.is_reachable() {
            if !entry.is_deferred {
                self.skip_late_node(rollout, index, NodeCondition::OfflineDuringCatchUp);
            }
            return;
        }
        let other_labels =
            Vec::from_iter(node.record.iter_retire_labels().filter(|label| *label != rollout.label))
                .join(", ");
        entry.message = if !self.cluster.is_node_caught_up(node) {
            if other_labels.is_empty() {
                entry.message = gate::describe_node_fault(node).filter(|_| !node.is_undecided());
                return;
            }
            entry.message =
                Some(format!("it restarted, and catches up once these labels are removed: {other_labels}"));
            entry.is_deferred = true;
            if node.record.drain_labels.contains_key(&rollout.label) {
                self.remove_label(ACTOR, entry.node, &rollout.label);
            }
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
        (entry.step, entry.is_deferred) = (RolloutStep::Done, false);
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
        rollout.entries[index].message = Some(match self.skip_node(ACTOR, rollout, index) {
            Err(error) => error.message,
            Ok(()) if condition == NodeCondition::NotRestarted => "it did not restart in time".into(),
            Ok(()) => "it restarted, went offline again, and did not return in time".into(),
        });
    }
}
