//! The commands that start, claim, pause, resume and abort a rollout, and that report a node's command.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::{self as api, ApiError, ErrorKind, RolloutAction, RolloutState};
use voldrain_types::NodeId;

use super::waves::choose_waves;
use super::{Pass, Rollouts, find_rollout, reject_action};
use crate::validation::{find_node, find_nodes_to_label, reject_argument};
use crate::{RolloutEntry, RolloutRecord, RolloutStep, RunnerClaim};

const MAX_MESSAGE_BYTES: usize = 512;

enum CommandOutcome {
    Succeeded,
    Failed(String),
    /// The runner never ran the command.
    Cancelled,
}

impl Pass<'_> {
    pub fn start_rollout(
        &mut self,
        actor: &str,
        request: api::RolloutRequest,
    ) -> Result<RolloutRecord, ApiError> {
        let all_nodes: Vec<String> = self.cluster.index.node_names.keys().cloned().collect();
        let mut nodes = find_nodes_to_label(
            self.cluster,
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
        let claim = request.runner.map(|runner| RunnerClaim::from_request(actor, runner)).transpose()?;
        let label = request.label;
        if let Some(mut rollout) = self.cluster.find_active_rollout().cloned() {
            self.check_resumable(&rollout, &label, if request.nodes.is_empty() { &[] } else { &nodes })?;
            self.take_claim(&mut rollout, claim)?;
            rollout.late_node_timeout = late_node_timeout;
            self.resize_pending_waves(actor, &mut rollout, request.wave_size);
            // Only `rollout resume` ends a pause, which may be somebody else's.
            if rollout.state != RolloutState::Paused {
                self.resume_rollout(actor, &mut rollout);
            }
            return Ok(rollout);
        }
        // No command restarts a node a second time under the same label.
        let completed = (self.cluster.rollouts.values())
            .filter(|rollout| rollout.label == label && rollout.state == RolloutState::Completed);
        if let Some(latest) = completed.clone().next_back() {
            let earlier_entries = completed
                .clone()
                .filter(|rollout| rollout.id != latest.id)
                .flat_map(|rollout| &rollout.entries);
            let skipped = earlier_entries
                .filter(|entry| entry.step == RolloutStep::Skipped && nodes.contains(&entry.node));
            let skipped_names = self.cluster.abbreviate_node_names(skipped.map(|entry| entry.node));
            let covered_nodes =
                BTreeSet::from_iter(completed.flat_map(|rollout| &rollout.entries).map(|entry| entry.node));
            nodes.retain(|node| !covered_nodes.contains(node));
            if nodes.is_empty() && !skipped_names.is_empty() {
                let message = format!(
                    "rollout {label} is completed, but left behind {skipped_names}; use another label"
                );
                return reject_action(ErrorKind::Unsafe, message);
            } else if nodes.is_empty() {
                return Ok(latest.clone());
            } else if request.nodes.is_empty() {
                let names = self.cluster.abbreviate_node_names(nodes.into_iter());
                let message = format!(
                    "rollout {label} is completed, and did not include {names}; name the nodes to add, or use another label"
                );
                return reject_action(ErrorKind::Conflict, message);
            }
        }
        let waves = choose_waves(self.cluster, nodes, request.wave_size as usize);
        let entries = waves.iter().zip(1..).flat_map(|(nodes, wave)| {
            nodes.iter().map(move |&node| RolloutEntry {
                node,
                wave,
                step: RolloutStep::Pending,
                message: None,
            })
        });
        *self.progress = Rollouts::default();
        let message = format!("rollout {label} started with {} waves", waves.len());
        self.log(Some(actor), None, message);
        let mut rollout = RolloutRecord {
            id: self.cluster.record.last_rollout + 1,
            label,
            state: RolloutState::Running,
            wave_size: request.wave_size,
            wave: 0,
            entries: entries.collect(),
            late_node_timeout,
            message: None,
            started_at_ms: self.cluster.get_unix_time_ms(),
            claim: None,
            requires_claim: false,
        };
        self.take_claim(&mut rollout, claim)?;
        Ok(rollout)
    }

    fn resize_pending_waves(&mut self, actor: &str, rollout: &mut RolloutRecord, wave_size: u32) {
        if std::mem::replace(&mut rollout.wave_size, wave_size) == wave_size {
            return;
        }
        let pending = rollout.entries.iter().filter(|entry| entry.step == RolloutStep::Pending);
        let nodes = pending.map(|entry| entry.node).filter(|node| self.cluster.nodes.contains_key(node));
        let waves = choose_waves(self.cluster, nodes.collect(), wave_size as usize);
        for (nodes, wave) in waves.iter().zip(rollout.wave + 1..) {
            for entry in rollout.entries.iter_mut().filter(|entry| nodes.contains(&entry.node)) {
                entry.wave = wave;
            }
        }
        rollout.entries.sort_by_key(|entry| entry.wave);
        self.log(Some(actor), None, format!("rollout {} now has wave size {wave_size}", rollout.label));
    }

    /// Refuses a request that the unfinished `rollout` would complete without having fulfilled it.
    fn check_resumable(
        &self,
        rollout: &RolloutRecord,
        label: &str,
        named_nodes: &[NodeId],
    ) -> Result<(), ApiError> {
        let entries = self
            .cluster
            .rollouts
            .values()
            .filter(|other| other.label == label && other.state != RolloutState::Aborted);
        let covered_nodes =
            BTreeSet::from_iter(entries.flat_map(|other| &other.entries).map(|entry| entry.node));
        let names = self
            .cluster
            .abbreviate_node_names(named_nodes.iter().copied().filter(|node| !covered_nodes.contains(node)));
        let message = if rollout.label != label {
            format!("rollout {} is unfinished; resume or abort it first", rollout.label)
        } else if !names.is_empty() {
            format!(
                "rollout {label} is unfinished, and does not include {names}; finish it first, and then name them"
            )
        } else {
            return Ok(());
        };
        reject_action(ErrorKind::Conflict, message)
    }

    /// Gives the rollout to the runner of `claim`, unless another runner holds it.
    fn take_claim(
        &mut self,
        rollout: &mut RolloutRecord,
        claim: Option<RunnerClaim>,
    ) -> Result<(), ApiError> {
        match (&rollout.claim, &claim) {
            (Some(_), _) => rollout.check_runner(claim.as_ref().map(|claim| claim.runner_id.as_str()))?,
            (None, Some(claim)) => {
                let message = format!("{} claimed rollout {}", claim.description, rollout.label);
                self.log(Some(&claim.actor), None, message);
            }
            (None, None) => {}
        }
        rollout.requires_claim = claim.is_some();
        rollout.claim = claim;
        self.renew_claim();
        Ok(())
    }

    fn renew_claim(&mut self) {
        let unix_time_ms = self.cluster.get_unix_time_ms();
        self.progress.claim_timer.record_renewal(self.cluster.now, unix_time_ms);
    }

    /// Makes `entry` retire again, after which its command is offered.
    fn offer_again(&mut self, label: &str, entry: &mut RolloutEntry) {
        entry.step = RolloutStep::Draining;
        entry.message = None;
        if self.cluster.nodes.contains_key(&entry.node) {
            self.retire(entry.node, label);
        }
    }

    fn resume_rollout(&mut self, actor: &str, rollout: &mut RolloutRecord) {
        for entry in &mut rollout.entries {
            if matches!(entry.step, RolloutStep::Failed { .. } | RolloutStep::Draining) {
                self.offer_again(&rollout.label, entry);
            }
        }
        if matches!(rollout.state, RolloutState::Paused | RolloutState::Failed) {
            self.set_rollout_state(Some(actor), rollout, RolloutState::Running, None);
        }
    }

    pub fn update_rollout(
        &mut self,
        actor: &str,
        label: String,
        action: RolloutAction,
    ) -> Result<RolloutRecord, ApiError> {
        let mut rollout = find_rollout(self.cluster, &label)?.clone();
        match action {
            RolloutAction::Abort | RolloutAction::RenewClaim { .. } | RolloutAction::ReleaseClaim { .. }
                if rollout.is_finished() => {}
            _ if rollout.is_finished() => {
                return reject_action(ErrorKind::Conflict, format!("rollout {label} is {}", rollout.state));
            }
            RolloutAction::Pause if rollout.state != RolloutState::Running => {}
            RolloutAction::Pause => {
                self.set_rollout_state(Some(actor), &mut rollout, RolloutState::Paused, None)
            }
            RolloutAction::Resume => self.resume_rollout(actor, &mut rollout),
            RolloutAction::Abort => {
                for entry in &rollout.entries {
                    if self.cluster.nodes.contains_key(&entry.node) {
                        self.remove_label(actor, entry.node, &label);
                    }
                }
                self.set_rollout_state(Some(actor), &mut rollout, RolloutState::Aborted, None);
            }
            RolloutAction::RenewClaim { runner } => {
                rollout.check_runner(Some(&runner))?;
                self.renew_claim();
            }
            RolloutAction::ReleaseClaim { runner } => {
                if let Some(claim) = rollout.claim.take_if(|claim| claim.runner_id == runner) {
                    let message = format!("{} released rollout {label}", claim.description);
                    self.log(Some(actor), None, message);
                }
            }
            RolloutAction::CommandStarted { node, runner } => {
                let index = self.find_entry(&rollout, &node)?;
                self.record_command_start(actor, &mut rollout, index, runner)?;
            }
            RolloutAction::CommandSucceeded { node, runner } => {
                self.record_command_outcome(actor, &mut rollout, &node, runner, CommandOutcome::Succeeded)?
            }
            RolloutAction::CommandFailed { node, runner, message } => self.record_command_outcome(
                actor,
                &mut rollout,
                &node,
                runner,
                CommandOutcome::Failed(message),
            )?,
            RolloutAction::CommandCancelled { node, runner } => self.record_command_outcome(
                actor,
                &mut rollout,
                &node,
                Some(runner),
                CommandOutcome::Cancelled,
            )?,
            RolloutAction::Retry { node } => {
                let index = self.find_entry(&rollout, &node)?;
                self.retry_command(actor, &mut rollout, index)?;
            }
            RolloutAction::Skip { node } => {
                let index = self.find_entry(&rollout, &node)?;
                let entry = &mut rollout.entries[index];
                if !matches!(entry.step, RolloutStep::Skipped | RolloutStep::Done) {
                    self.skip_node(actor, &label, entry)?;
                }
            }
        }
        Ok(rollout)
    }

    /// Returns the index of the entry of the node `name`.
    fn find_entry(&self, rollout: &RolloutRecord, name: &str) -> Result<usize, ApiError> {
        let id = find_node(self.cluster, name)?;
        rollout.entries.iter().position(|entry| entry.node == id).ok_or_else(|| {
            ApiError::new(
                ErrorKind::NotFound,
                format!("node {name} is not part of rollout {}", rollout.label),
            )
        })
    }

    fn reject_in_phase(&self, rollout: &RolloutRecord, index: usize) -> Result<(), ApiError> {
        let entry = &rollout.entries[index];
        let (name, phase) = (self.cluster.get_node_name(entry.node), rollout.get_phase(entry));
        reject_action(
            ErrorKind::Conflict,
            format!("node {name} is {phase}, and the rollout is {}", rollout.state),
        )
    }

    fn record_command_start(
        &mut self,
        actor: &str,
        rollout: &mut RolloutRecord,
        index: usize,
        runner_id: Option<String>,
    ) -> Result<(), ApiError> {
        rollout.check_runner(runner_id.as_deref())?;
        let RolloutEntry { node, ref step, .. } = rollout.entries[index];
        // Two clients without a claim look alike, so only a runner may repeat its request.
        let is_repeated = matches!(step, RolloutStep::Started { runner_id: starter @ Some(_), .. } if *starter == runner_id);
        if rollout.state != RolloutState::Running || !(is_repeated || *step == RolloutStep::Ready) {
            return self.reject_in_phase(rollout, index);
        }
        self.check_command_may_start(rollout, node)?;
        self.renew_claim();
        if !is_repeated {
            rollout.entries[index].step =
                RolloutStep::Started { run: self.cluster.nodes[&node].record.run, runner_id };
            let runner = rollout.claim.as_ref().map_or("a client", |claim| &claim.description);
            let message = format!("{runner} starts the command of rollout {}", rollout.label);
            self.log(Some(actor), Some(node), message);
        }
        Ok(())
    }

    /// Takes the outcome from the runner that started the command, also after its claim has ended.
    fn record_command_outcome(
        &mut self,
        actor: &str,
        rollout: &mut RolloutRecord,
        name: &str,
        runner_id: Option<String>,
        outcome: CommandOutcome,
    ) -> Result<(), ApiError> {
        let index = self.find_entry(rollout, name)?;
        let entry = &mut rollout.entries[index];
        let run = match (&entry.step, &outcome) {
            (RolloutStep::Started { run, runner_id: starter }, _) if *starter == runner_id => *run,
            (RolloutStep::Restarting { .. }, CommandOutcome::Succeeded)
            | (
                RolloutStep::CatchingUp | RolloutStep::Done,
                CommandOutcome::Succeeded | CommandOutcome::Failed(_),
            )
            | (RolloutStep::Failed { .. }, CommandOutcome::Failed(_))
            | (
                RolloutStep::Pending | RolloutStep::Draining | RolloutStep::Ready,
                CommandOutcome::Cancelled,
            ) => return Ok(()),
            _ => return self.reject_in_phase(rollout, index),
        };
        match outcome {
            CommandOutcome::Succeeded => entry.step = RolloutStep::Restarting { run },
            // A label that an operator has removed meanwhile stays removed, and pauses the rollout.
            CommandOutcome::Cancelled => entry.step = RolloutStep::Draining,
            CommandOutcome::Failed(message) => {
                let message = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)];
                entry.step = RolloutStep::Failed { run };
                entry.message = Some(message.to_owned());
                let message = format!("the command failed on {name}: {message}");
                if rollout.state == RolloutState::Paused {
                    self.log(Some(actor), None, message);
                } else {
                    self.set_rollout_state(Some(actor), rollout, RolloutState::Failed, Some(message));
                }
            }
        }
        Ok(())
    }

    /// The operator's statement that a started command is not running, and has not restarted the node.
    fn retry_command(
        &mut self,
        actor: &str,
        rollout: &mut RolloutRecord,
        index: usize,
    ) -> Result<(), ApiError> {
        match &rollout.entries[index].step {
            RolloutStep::Pending | RolloutStep::Draining | RolloutStep::Ready => return Ok(()),
            // Only the holder of a claim is known to be alive and to report the outcome.
            RolloutStep::Started { runner_id, .. }
                if runner_id.is_none() || runner_id.as_deref() != rollout.get_runner_id() => {}
            RolloutStep::Restarting { .. } => {}
            _ => return self.reject_in_phase(rollout, index),
        }
        let entry = &mut rollout.entries[index];
        self.offer_again(&rollout.label, entry);
        let message = format!("rollout {} runs the node's command again", rollout.label);
        self.log(Some(actor), Some(entry.node), message);
        Ok(())
    }
}
