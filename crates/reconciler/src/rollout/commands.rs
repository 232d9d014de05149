//! The commands that start, claim, pause, resume and abort a rollout, and that report a node's command.

use voldrain_api::{self as api, ApiError, ErrorKind, RolloutAction, RolloutState};

use super::{Pass, find_rollout, prepare_rollout, reject_action};
use crate::validation::find_node;
use crate::{RolloutEntry, RolloutRecord, RolloutStep, RunnerClaim};

const MAX_MESSAGE_BYTES: usize = 512;

enum CommandOutcome {
    Succeeded,
    /// The command lost its connection, and the node then stopped on SIGTERM.
    Disconnected,
    Failed(String),
    TimedOut,
    /// The runner never ran the command.
    Cancelled,
}

impl Pass<'_> {
    pub fn start_rollout(
        &mut self,
        actor: &str,
        request: api::RolloutRequest,
    ) -> Result<RolloutRecord, ApiError> {
        let unix_time_ms = self.cluster.get_unix_time_ms();
        let claim =
            request.runner.clone().map(|runner| RunnerClaim::from_request(actor, runner, unix_time_ms));
        let claim = claim.transpose()?;
        let mut rollout = prepare_rollout(self.cluster, self.measurements, &request)?;
        if rollout.is_finished() {
            return Ok(rollout);
        }
        let (label, previous) = (&request.label, self.cluster.rollouts.get(&rollout.id));
        if previous.is_none() {
            self.log(
                Some(actor),
                None,
                format!("rollout {label} started with {} waves", rollout.get_last_wave()),
            );
        }
        if previous.is_some_and(|previous| previous.wave_size != rollout.wave_size) {
            self.log(Some(actor), None, format!("rollout {label} now has wave size {}", rollout.wave_size));
        }
        if previous.is_some_and(|previous| previous.settings != rollout.settings) {
            self.log(Some(actor), None, format!("rollout {label} has other commands or settings"));
        }
        self.take_claim(&mut rollout, claim)?;
        self.progress.hold = None;
        // Only `rollout resume` ends a pause, which may be somebody else's.
        if rollout.state != RolloutState::Paused {
            self.resume_rollout(actor, &mut rollout);
        }
        Ok(rollout)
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

    /// A runner that renews its claim has reported each command that has ended, so the others are still running.
    fn record_running_commands(&self, rollout: &mut RolloutRecord) {
        for index in 0..rollout.entries.len() {
            if rollout.has_live_command(&rollout.entries[index]) {
                self.record_intermediate_run(&mut rollout.entries[index]);
            }
        }
    }

    fn record_intermediate_run(&self, entry: &mut RolloutEntry) {
        if let RolloutStep::Started { run, .. } = entry.step {
            let current_run = self.cluster.nodes.get(&entry.node).map(|node| node.record.run);
            entry.intermediate_run = current_run.filter(|current_run| *current_run != run);
        }
    }

    /// Offers the command of `entry` again, once its node is retired.
    fn offer_again(&mut self, label: &str, entry: &mut RolloutEntry) {
        if entry.step != RolloutStep::Draining {
            entry.reset_to(RolloutStep::Draining);
            entry.is_repeated = true;
        }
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
            RolloutAction::Pause
                if matches!(rollout.state, RolloutState::Paused | RolloutState::Rebalancing) => {}
            RolloutAction::Pause => {
                let failure = rollout.message.clone();
                self.set_rollout_state(Some(actor), &mut rollout, RolloutState::Paused, failure)
            }
            RolloutAction::Resume => {
                rollout.check_not_aborting(self.cluster)?;
                self.resume_rollout(actor, &mut rollout)
            }
            RolloutAction::Abort => {
                rollout.is_aborting = true;
                self.advance_abort(actor, &mut rollout);
            }
            RolloutAction::RenewClaim { runner } => {
                rollout.check_runner(Some(&runner))?;
                self.renew_claim();
                self.record_running_commands(&mut rollout);
            }
            RolloutAction::ReleaseClaim { runner } => {
                if let Some(claim) = rollout.claim.take_if(|claim| claim.runner_id == runner) {
                    self.progress.hold = None;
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
            RolloutAction::CommandDisconnected { node, runner } => self.record_command_outcome(
                actor,
                &mut rollout,
                &node,
                Some(runner),
                CommandOutcome::Disconnected,
            )?,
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
            RolloutAction::CommandTimedOut { node, runner } => self.record_command_outcome(
                actor,
                &mut rollout,
                &node,
                Some(runner),
                CommandOutcome::TimedOut,
            )?,
            RolloutAction::CheckPassed { node, runner } => {
                rollout.check_runner(runner.as_deref())?;
                self.record_check_outcome(actor, &mut rollout, &node, None)?;
            }
            RolloutAction::CheckFailed { node, runner, message } => {
                rollout.check_runner(runner.as_deref())?;
                self.record_check_outcome(actor, &mut rollout, &node, Some(&message))?;
            }
            RolloutAction::Accept => {
                *rollout.baseline = self.get_gate().measure_baseline(&rollout.settings);
                (self.progress.excessive_pauses, self.progress.hold) = (None, None);
                rollout.excessive_pauses.clear();
                self.log(Some(actor), None, format!("rollout {label} accepts the fleet's current health"));
            }
            RolloutAction::Release { node } => {
                let index = self.find_entry(&rollout, &node)?;
                self.release_node(actor, &mut rollout, index)?;
            }
            RolloutAction::Retry { node } => {
                let index = self.find_entry(&rollout, &node)?;
                self.retry_command(actor, &mut rollout, index)?;
            }
            RolloutAction::Skip { node } => {
                let index = self.find_entry(&rollout, &node)?;
                if !rollout.entries[index].is_finished() {
                    self.skip_node(actor, &mut rollout, index)?;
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
            let record = &self.cluster.nodes[&node].record;
            rollout.entries[index].unpatched_release = Some(rollout.get_patched_release(record).to_owned());
            rollout.entries[index].step = RolloutStep::Started { run: record.run, runner_id };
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
            // The result overrules a restart that was counted while the runner was lost.
            (
                RolloutStep::Checking | RolloutStep::CatchingUp | RolloutStep::Done,
                CommandOutcome::Failed(_),
            ) => {
                self.retire(entry.node, &rollout.label);
                self.cluster.nodes[&entry.node].record.run
            }
            (
                RolloutStep::Restarting { .. }
                | RolloutStep::Checking
                | RolloutStep::CatchingUp
                | RolloutStep::Done,
                CommandOutcome::Succeeded | CommandOutcome::Disconnected,
            )
            | (RolloutStep::Failed { .. }, CommandOutcome::Failed(_))
            | (
                RolloutStep::Pending | RolloutStep::Draining | RolloutStep::Ready,
                CommandOutcome::Cancelled,
            ) => return Ok(()),
            _ => return self.reject_in_phase(rollout, index),
        };
        match outcome {
            CommandOutcome::Succeeded | CommandOutcome::Disconnected => {
                // A controller of release 0.4.0 has recorded no release at the start.
                entry.unpatched_release = matches!(outcome, CommandOutcome::Disconnected)
                    .then(|| entry.unpatched_release.take().unwrap_or_default());
                self.record_intermediate_run(entry);
                (entry.step, entry.message) = (RolloutStep::Restarting { run }, None);
            }
            CommandOutcome::TimedOut => entry.is_result_unknown = true,
            // A label that an operator has removed meanwhile stays removed, and pauses the rollout.
            CommandOutcome::Cancelled => entry.step = RolloutStep::Draining,
            CommandOutcome::Failed(message) => {
                entry.reset_to(RolloutStep::Failed { run });
                self.record_failure(actor, rollout, index, "command", &message);
            }
        }
        Ok(())
    }

    fn record_failure(
        &mut self,
        actor: &str,
        rollout: &mut RolloutRecord,
        index: usize,
        subject: &str,
        message: &str,
    ) {
        let message = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        let entry = &mut rollout.entries[index];
        entry.message = Some(message.to_owned());
        let message =
            format!("the {subject} failed on {}: {message}", self.cluster.get_node_name(entry.node));
        if rollout.state == RolloutState::Paused {
            self.log(Some(actor), None, message);
        } else {
            self.set_rollout_state(Some(actor), rollout, RolloutState::Failed, Some(message));
        }
    }

    fn record_check_outcome(
        &mut self,
        actor: &str,
        rollout: &mut RolloutRecord,
        name: &str,
        failure: Option<&str>,
    ) -> Result<(), ApiError> {
        let index = self.find_entry(rollout, name)?;
        let entry = &mut rollout.entries[index];
        match (&entry.step, failure) {
            (RolloutStep::Checking, None) => {
                (entry.step, entry.message) = (RolloutStep::CatchingUp, None);
                self.log(
                    Some(actor),
                    Some(entry.node),
                    format!("the check of rollout {} passed", rollout.label),
                );
            }
            (RolloutStep::Checking, Some(message)) => {
                self.record_failure(actor, rollout, index, "check", message)
            }
            (RolloutStep::CatchingUp | RolloutStep::Done, None) => {}
            _ => return self.reject_in_phase(rollout, index),
        }
        Ok(())
    }

    /// The operator's statement that nothing is about to restart the node, and that it may serve.
    fn release_node(
        &mut self,
        actor: &str,
        rollout: &mut RolloutRecord,
        index: usize,
    ) -> Result<(), ApiError> {
        let has_live_command = rollout.has_live_command(&rollout.entries[index]);
        let entry = &mut rollout.entries[index];
        match entry.step {
            RolloutStep::Pending | RolloutStep::CatchingUp | RolloutStep::Done | RolloutStep::Skipped => {
                return Ok(());
            }
            RolloutStep::Checking => entry.step = RolloutStep::CatchingUp,
            _ if has_live_command => return self.reject_in_phase(rollout, index),
            RolloutStep::Started { run, .. } | RolloutStep::Restarting { run }
                if self.cluster.nodes[&entry.node].record.run != run || entry.intermediate_run.is_some() =>
            {
                entry.step = RolloutStep::CatchingUp
            }
            RolloutStep::Draining | RolloutStep::Ready if !entry.is_repeated => {
                return self.reject_in_phase(rollout, index);
            }
            RolloutStep::Draining
            | RolloutStep::Ready
            | RolloutStep::Started { .. }
            | RolloutStep::Failed { .. }
            | RolloutStep::Restarting { .. } => {
                entry.reset_to(RolloutStep::Pending);
                self.remove_label(actor, entry.node, &rollout.label);
            }
        }
        (entry.message, rollout.wave_started_at_ms) = (None, None);
        self.log(Some(actor), Some(entry.node), format!("rollout {} released the node", rollout.label));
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
            RolloutStep::Started { .. } if !rollout.has_live_command(&rollout.entries[index]) => {}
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
