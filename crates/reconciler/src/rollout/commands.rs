//! The commands that start, pause, resume and abort a rollout, and that report a node's command.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{
    self as api, ApiError, ErrorKind, NodeState, RolloutAction, RolloutNodePhase as Phase, RolloutState,
};
use voldrain_types::RunId;

use super::{ACTOR, RolloutProgress, is_finished, reject_action};
use crate::commands::{Accepted, PendingReply, reject_argument};
use crate::commit::Priority;
use crate::{Reconciler, RecordKey, RolloutEntry, RolloutRecord};

const MAX_ROLLOUT_COUNT: usize = 16;
const MAX_MESSAGE_BYTES: usize = 512;

impl Reconciler {
    fn accept_rollout(&mut self, rollout: RolloutRecord) -> Result<Accepted, ApiError> {
        let accepted = Accepted {
            reply: PendingReply::Rollout(rollout.label.clone()),
            keys: vec![RecordKey::Rollout(rollout.id)],
        };
        self.save_rollout(rollout);
        Ok(accepted)
    }

    pub(crate) fn start_rollout(
        &mut self,
        actor: &str,
        request: api::RolloutRequest,
    ) -> Result<Accepted, ApiError> {
        let all_nodes: Vec<String> = self.node_names.keys().cloned().collect();
        let mut nodes = self.find_nodes_to_label(
            if request.nodes.is_empty() { &all_nodes } else { &request.nodes },
            &request.label,
        )?;
        if request.wave_size == 0 {
            return reject_argument("wave_size must be at least 1".into());
        } else if matches!(request.label.as_str(), "." | "..") {
            return reject_argument(format!(
                "the label {:?} cannot be part of a rollout's URL",
                request.label
            ));
        }
        let late_node_timeout = request.late_node_timeout_ms.map(Duration::from_millis);
        if let Some(mut rollout) = self.find_active_rollout().cloned() {
            if rollout.label != request.label {
                return reject_action(
                    ErrorKind::Conflict,
                    format!("rollout {} is unfinished; resume or abort it first", rollout.label),
                );
            }
            rollout.late_node_timeout = late_node_timeout;
            // The client that ran these commands is gone. A node that went down needs none again.
            for entry in rollout.entries.iter_mut().filter(|entry| entry.phase == Phase::Executing) {
                let is_untouched = self.nodes.get(&entry.node).is_some_and(|node| {
                    node.is_reachable()
                        && node.record.run == entry.retired_run
                        && !node.record.is_shutdown_requested
                });
                entry.phase = if is_untouched { Phase::Draining } else { Phase::Restarting };
            }
            self.resume_rollout(actor, &mut rollout);
            return self.accept_rollout(rollout);
        }
        // No command restarts a node a second time under the same label.
        let completed = (self.rollouts.values())
            .filter(|rollout| rollout.label == request.label && rollout.state == RolloutState::Completed);
        if let Some(latest) = completed.clone().next_back() {
            let covered_nodes =
                BTreeSet::from_iter(completed.flat_map(|rollout| &rollout.entries).map(|entry| entry.node));
            nodes.retain(|node| !covered_nodes.contains(node));
            if nodes.is_empty() {
                return self.accept_rollout(latest.clone());
            } else if request.nodes.is_empty() {
                let (label, names) = (&request.label, self.abbreviate_node_names(nodes.into_iter()));
                let message = format!(
                    "rollout {label} is completed, and did not include {names}; name the nodes to add, or use another label"
                );
                return reject_action(ErrorKind::Conflict, message);
            }
        }
        while self.rollouts.len() >= MAX_ROLLOUT_COUNT
            && let Some((id, _)) = self.rollouts.pop_first()
        {
            self.writes.enqueue(RecordKey::Rollout(id), Priority::Command);
        }
        let waves = self.choose_waves(nodes, request.wave_size as usize);
        let entries = waves.iter().zip(1..).flat_map(|(nodes, wave)| {
            nodes.iter().map(move |&node| RolloutEntry {
                node,
                wave,
                phase: Phase::Pending,
                retired_run: RunId(0),
                message: None,
            })
        });
        self.cluster.last_rollout += 1;
        self.rollout_progress = RolloutProgress::default();
        self.log_event(
            "rollout",
            Some(actor),
            None,
            None,
            format!("rollout {} started with {} waves", request.label, waves.len()),
        );
        self.accept_rollout(RolloutRecord {
            id: self.cluster.last_rollout,
            label: request.label,
            state: RolloutState::Running,
            wave_size: request.wave_size,
            wave: 0,
            entries: entries.collect(),
            late_node_timeout,
            message: None,
            started_at_ms: self.get_unix_time_ms(),
        })
    }

    fn resume_rollout(&mut self, actor: &str, rollout: &mut RolloutRecord) {
        for entry in
            rollout.entries.iter_mut().filter(|entry| matches!(entry.phase, Phase::Failed | Phase::Draining))
        {
            entry.phase = Phase::Draining;
            entry.message = None;
            if self.nodes.contains_key(&entry.node) {
                self.add_drain_label(ACTOR, entry.node, &rollout.label, true);
            }
        }
        if matches!(rollout.state, RolloutState::Paused | RolloutState::Failed) {
            self.set_rollout_state(Some(actor), rollout, RolloutState::Running, None);
        }
    }

    pub(crate) fn update_rollout(
        &mut self,
        actor: &str,
        label: String,
        action: RolloutAction,
    ) -> Result<Accepted, ApiError> {
        let mut rollout = self.find_rollout(&label)?.clone();
        match action {
            RolloutAction::Abort if is_finished(&rollout) => {}
            _ if is_finished(&rollout) => {
                return reject_action(ErrorKind::Conflict, format!("rollout {label} is {}", rollout.state));
            }
            RolloutAction::Pause if rollout.state != RolloutState::Running => {}
            RolloutAction::Pause => {
                self.set_rollout_state(Some(actor), &mut rollout, RolloutState::Paused, None)
            }
            RolloutAction::Resume => self.resume_rollout(actor, &mut rollout),
            RolloutAction::Abort => {
                for entry in &rollout.entries {
                    if self.nodes.contains_key(&entry.node) {
                        self.remove_label(actor, entry.node, &label);
                    }
                }
                self.set_rollout_state(Some(actor), &mut rollout, RolloutState::Aborted, None);
            }
            RolloutAction::CommandStarted { ref node }
            | RolloutAction::CommandSucceeded { ref node }
            | RolloutAction::CommandFailed { ref node, .. }
            | RolloutAction::Skip { ref node } => {
                let id = self.find_node(node)?;
                let Some(index) = rollout.entries.iter().position(|entry| entry.node == id) else {
                    return reject_action(
                        ErrorKind::NotFound,
                        format!("node {node} is not part of rollout {label}"),
                    );
                };
                self.apply_node_action(actor, &mut rollout, index, &action)?;
            }
        }
        self.accept_rollout(rollout)
    }

    fn apply_node_action(
        &mut self,
        actor: &str,
        rollout: &mut RolloutRecord,
        index: usize,
        action: &RolloutAction,
    ) -> Result<(), ApiError> {
        let entry = &mut rollout.entries[index];
        let node = &self.nodes[&entry.node];
        let name = node.record.name.clone();
        match (action, entry.phase) {
            (RolloutAction::CommandStarted { .. }, Phase::Ready | Phase::Executing)
                if rollout.state == RolloutState::Running =>
            {
                if node.get_state() != NodeState::Retired {
                    return reject_action(ErrorKind::Unsafe, format!("node {name} is no longer retired"));
                }
                entry.phase = Phase::Executing;
                entry.retired_run = node.record.run;
            }
            (RolloutAction::CommandSucceeded { .. }, Phase::Executing) => entry.phase = Phase::Restarting,
            (RolloutAction::CommandFailed { message, .. }, Phase::Executing) => {
                let message = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)];
                entry.phase = Phase::Failed;
                entry.message = Some(message.to_owned());
                let message = format!("the command failed on {name}: {message}");
                self.set_rollout_state(Some(actor), rollout, RolloutState::Failed, Some(message));
            }
            (RolloutAction::CommandSucceeded { .. }, Phase::Restarting | Phase::CatchingUp | Phase::Done)
            | (RolloutAction::CommandFailed { .. }, Phase::Failed)
            | (RolloutAction::Skip { .. }, Phase::Skipped | Phase::Done) => {}
            (RolloutAction::Skip { .. }, _) => self.skip_node(actor, &rollout.label, entry)?,
            (_, phase) => {
                return reject_action(
                    ErrorKind::Conflict,
                    format!("node {name} is {phase}, and the rollout is {}", rollout.state),
                );
            }
        }
        Ok(())
    }
}
