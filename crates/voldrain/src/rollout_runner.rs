//! Runs the operator's command for the nodes that the controller offers.
//!
//! A command starts only directly after the controller has committed `CommandStarted`, which checks
//! that this runner holds the claim and that the node is still safe to stop. A runner that has lost its
//! claim starts nothing more. It still waits for its running commands, and repeats each result until the
//! controller has recorded it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use humantime::format_duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use voldrain_api::{
    Client, ClientError, ErrorKind, HoldReason, Rollout, RolloutAction, RolloutNodePhase, RolloutRequest,
    RolloutState,
};

use crate::Incomplete;
use crate::output::{MAX_REPORTED_BLOCKER_COUNT, format_list, print_blockers, print_message};
use crate::rollout_claim::{Claim, read_boot_time, wait_for_former_runner};
use crate::rollout_commands::{
    CONTROLLER_OUTAGE_TIMEOUT, CommandResult, is_controller_outage, resolve_disconnection, run_check,
    spawn_shell, wait_for_command,
};
use crate::shell_template::ShellTemplate;
use crate::tables::get_rollout_nodes;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node in a crash loop fails its check after this many further timeouts.
const MAX_CHECK_RESTART_COUNT: u32 = 3;
/// How long a rollout makes no progress before the runner prints what it waits for.
const STALL_REPORT_INTERVAL: Duration = Duration::from_secs(10);
const REPEATED_REPORT_INTERVAL: Duration = Duration::from_secs(120);
/// If the release takes longer, the claim is left to expire.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// Whether the rollout's current state does not allow the request.
fn is_refusal(error: &ClientError) -> bool {
    matches!(error.get_kind(), Some(ErrorKind::Conflict | ErrorKind::Unsafe))
}

#[derive(Default)]
struct CheckAttempt {
    /// The node's process when the check started.
    run_id: String,
    restart_count: u32,
}

pub struct RolloutRunner {
    client: Client,
    template: ShellTemplate,
    check_template: Option<ShellTemplate>,
    rollout: Rollout,
    claim: Claim,
    /// A boot time, so that a suspended machine does not extend the window.
    start_time: Duration,
    /// No command starts this long after `start_time`.
    timeout: Option<Duration>,
    commands: JoinSet<(String, CommandResult)>,
    /// Until when this runner waits for the restart of each node, in order to check it.
    check_deadlines: BTreeMap<String, Instant>,
    check_attempts: BTreeMap<String, CheckAttempt>,
    /// Not checked again until the rollout is resumed.
    failed_checks: BTreeSet<String>,
    timed_out_nodes: BTreeSet<String>,
    disconnected_nodes: BTreeSet<String>,
    unreported_results: VecDeque<(String, RolloutAction)>,
    /// Nodes with a command that is running or whose result is not recorded yet.
    busy_nodes: BTreeSet<String>,
    /// Nodes for which this runner has sent `CommandStarted` and has not run the command.
    announced_nodes: BTreeSet<String>,
    last_report_time: Instant,
    reported_message: Option<String>,
}

impl RolloutRunner {
    /// Starts or resumes the rollout of `request` as its only runner.
    pub async fn claim_rollout(
        client: Client,
        request: RolloutRequest,
        claim_timeout: Duration,
        timeout: Option<Duration>,
    ) -> Result<Self> {
        let start_time = read_boot_time();
        // The commands come from the operator, never from the controller's answer.
        let template =
            ShellTemplate::new(request.settings.command.as_deref().context("the rollout has no command")?);
        let check_template = request.settings.check_command.as_deref().map(ShellTemplate::new);
        wait_for_former_runner(&client, &request.label, timeout).await?;
        let claim = Claim::new(claim_timeout);
        let window = timeout.map(|timeout| timeout.saturating_sub(read_boot_time() - start_time));
        let rollout = client
            .start_rollout(&RolloutRequest { runner: Some(claim.build_request(window)), ..request })
            .await?;
        if rollout.state == RolloutState::Completed {
            print_message(
                "this rollout was already completed and nothing is restarted; another pass needs a new label",
            );
        }
        if rollout.state == RolloutState::Paused {
            print_message("this rollout is paused, and continues after `voldrain rollout resume`");
        }
        let done_count = get_rollout_nodes(&rollout, RolloutNodePhase::Done).count();
        print_message(format!(
            "rollout {}: {done_count} of {} nodes are done",
            rollout.label,
            rollout.nodes.len()
        ));
        if get_rollout_nodes(&rollout, RolloutNodePhase::Unresolved).next().is_some() {
            rollout.message.iter().for_each(print_message);
        }
        Ok(Self {
            client,
            template,
            rollout,
            claim,
            start_time,
            timeout,
            check_template,
            check_deadlines: BTreeMap::new(),
            check_attempts: BTreeMap::new(),
            failed_checks: BTreeSet::new(),
            commands: JoinSet::new(),
            timed_out_nodes: BTreeSet::new(),
            disconnected_nodes: BTreeSet::new(),
            unreported_results: VecDeque::new(),
            busy_nodes: BTreeSet::new(),
            announced_nodes: BTreeSet::new(),
            last_report_time: Instant::now(),
            reported_message: None,
        })
    }

    pub fn get_rollout(&self) -> &Rollout {
        &self.rollout
    }

    /// Returns `Ok` once the rollout is completed, failed or aborted.
    pub async fn run_until_stopped(&mut self) -> Result<()> {
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let run = async {
            let result = self.poll_until_stopped().await;
            while let Some(outcome) = self.commands.join_next().await {
                self.record_result(outcome?);
            }
            if self.report_results().await.is_err() {
                for (node, action) in &self.unreported_results {
                    print_message(format!("{node}: the controller lacks this result: {action:?}"));
                }
            }
            result
        };
        // The signal may have ended an `ssh` whose remote command goes on, so no outcome is reported.
        let result = tokio::select! {
            biased;
            _ = futures::future::select(Box::pin(terminate.recv()), Box::pin(interrupt.recv())) => {
                Err(Incomplete("interrupted; run the rollout again to resume it".to_owned()).into())
            }
            result = run => result,
        };
        let release = async {
            self.cancel_announced_starts().await?;
            self.send_action(&RolloutAction::ReleaseClaim { runner: self.claim.get_id() }).await
        };
        if !matches!(tokio::time::timeout(RELEASE_TIMEOUT, release).await, Ok(Ok(None))) {
            print_message(
                "the claim on the rollout was not released, so another runner waits until it expires",
            );
        }
        result
    }

    async fn poll_until_stopped(&mut self) -> Result<()> {
        let mut outage_start = None;
        loop {
            match self.synchronize_rollout().await {
                Ok(()) => outage_start = None,
                Err(error) if is_controller_outage(&error) => {
                    let outage_start = outage_start.get_or_insert_with(|| {
                        print_message(format!("{error}; retrying"));
                        Instant::now()
                    });
                    let is_idle = self.busy_nodes.is_empty() && !self.is_check_expected();
                    if (outage_start.elapsed() >= CONTROLLER_OUTAGE_TIMEOUT && self.commands.is_empty())
                        || (self.get_expired_timeout().is_some() && is_idle)
                    {
                        bail!(Incomplete(format!("{error}; run the rollout again to resume it")));
                    }
                }
                Err(error) => return Err(error.into()),
            }
            if self.busy_nodes.is_empty() && !self.is_check_expected() {
                if let Some(cause) = self.claim.get_loss_cause() {
                    bail!(Incomplete(format!("{cause}; this runner starts no further command")));
                }
                if !self.timed_out_nodes.is_empty() {
                    bail!(Incomplete(format!(
                        "the command exceeded --command-timeout {} on {}; a node stays retired until \
                         `voldrain rollout retry` or `voldrain rollout release`",
                        format_duration(self.rollout.settings.get_command_timeout()),
                        format_list(&self.timed_out_nodes)
                    )));
                }
                let unresolved_nodes = get_rollout_nodes(&self.rollout, RolloutNodePhase::Unresolved);
                let unproven_nodes =
                    Vec::from_iter(unresolved_nodes.filter(|node| self.disconnected_nodes.contains(*node)));
                if !unproven_nodes.is_empty() {
                    bail!(Incomplete(format!(
                        "the command exited with 255 on {}, and neither a new release nor a --check shows that \
                         it caused the restart; a node stays retired until `voldrain rollout retry` or \
                         `voldrain rollout release`",
                        format_list(&unproven_nodes)
                    )));
                }
                if self.has_rollout_stopped() {
                    return Ok(());
                }
                if let Some(cause) = self.describe_window_end() {
                    bail!(Incomplete(format!("{cause}; run it again to resume it")));
                }
            }
            tokio::select! {
                Some(result) = self.commands.join_next() => self.record_result(result?),
                () = tokio::time::sleep(POLL_INTERVAL) => {}
            }
        }
    }

    fn describe_window_end(&self) -> Option<String> {
        let Some(timeout) = self.get_expired_timeout() else {
            let hold = self.rollout.hold.as_ref().filter(|hold| hold.reason == HoldReason::Window)?;
            return Some(format!("the rollout is not complete, and {}", hold.message));
        };
        let timeout = format_duration(Duration::from_millis(timeout.as_millis() as u64));
        let status = self.rollout.message.as_ref().map(|message| format!(" ({message})")).unwrap_or_default();
        Some(format!("the rollout is not complete after {timeout}{status}"))
    }

    fn has_rollout_stopped(&self) -> bool {
        self.rollout.state.is_finished() || self.rollout.state == RolloutState::Failed
    }

    fn record_result(&mut self, (node, result): (String, CommandResult)) {
        let runner = Some(self.claim.get_id());
        let action = match result {
            CommandResult::Succeeded => RolloutAction::CommandSucceeded { node: node.clone(), runner },
            CommandResult::Disconnected => {
                self.disconnected_nodes.insert(node.clone());
                RolloutAction::CommandDisconnected { node: node.clone(), runner: self.claim.get_id() }
            }
            CommandResult::Failed { message, .. } => {
                RolloutAction::CommandFailed { node: node.clone(), runner, message }
            }
            CommandResult::CheckPassed => RolloutAction::CheckPassed { node: node.clone(), runner },
            CommandResult::CheckFailed { message } => {
                self.failed_checks.insert(node.clone());
                RolloutAction::CheckFailed { node: node.clone(), runner, message }
            }
            CommandResult::TimedOut => {
                self.timed_out_nodes.insert(node.clone());
                RolloutAction::CommandTimedOut { node: node.clone(), runner: self.claim.get_id() }
            }
        };
        self.unreported_results.push_back((node, action));
    }

    fn get_expired_timeout(&self) -> Option<Duration> {
        self.timeout.filter(|timeout| read_boot_time() - self.start_time >= *timeout)
    }

    fn may_start_commands(&self) -> bool {
        self.claim.get_loss_cause().is_none()
            && self.get_expired_timeout().is_none()
            && self.timed_out_nodes.is_empty()
            && self.rollout.state == RolloutState::Running
    }

    async fn report_results(&mut self) -> Result<(), ClientError> {
        while let Some(result) = self.commands.try_join_next() {
            self.record_result(result.expect("no command's task panics"));
        }
        while let Some((node, action)) = self.unreported_results.front().cloned() {
            if matches!(action, RolloutAction::CheckFailed { .. })
                && self.request_check_restart(&node).await?
            {
                print_message(format!("{node}: it restarted during its check, which starts again"));
                self.failed_checks.remove(&node);
            } else if let Some(refusal) = self.send_action(&action).await? {
                print_message(format!("{node}: the command's result was not recorded: {refusal}"));
                // A node that stopped again during its check needs another.
                self.failed_checks.remove(&node);
            }
            self.unreported_results.pop_front();
            self.busy_nodes.remove(&node);
        }
        Ok(())
    }

    async fn synchronize_rollout(&mut self) -> Result<(), ClientError> {
        // Results precede the renewal, which tells the controller that the other commands are still running.
        self.report_results().await?;
        if self.claim.is_renewal_due() {
            let refusal =
                self.send_action(&RolloutAction::RenewClaim { runner: self.claim.get_id() }).await?;
            self.claim.record_renewal(refusal);
        }
        self.cancel_announced_starts().await?;
        let rollout = self.client.get_rollout(&self.rollout.label).await?;
        self.update_rollout(rollout);
        self.start_checks().await?;
        let offered_nodes: Vec<String> = get_rollout_nodes(&self.rollout, RolloutNodePhase::Ready)
            .filter(|node| !self.busy_nodes.contains(*node))
            .map(str::to_owned)
            .collect();
        for node in offered_nodes {
            if self.may_start_commands() {
                self.request_start(node).await?;
            }
        }
        Ok(())
    }

    /// Runs the command for `node` if the controller commits its start.
    async fn request_start(&mut self, node: String) -> Result<(), ClientError> {
        let previous_state = self.client.get_node(&node).await?;
        self.announced_nodes.insert(node.clone());
        let sent_at = read_boot_time();
        let action = RolloutAction::CommandStarted { node: node.clone(), runner: Some(self.claim.get_id()) };
        match self.client.update_rollout(&self.rollout.label, &action).await {
            Ok(rollout) => {
                // Nothing that can block, such as printing, comes between this check and the spawn.
                if self.claim.is_certainly_held(sent_at) {
                    self.start_command(previous_state);
                } else {
                    print_message(format!(
                        "{node}: not started: the answer took over half of the claim timeout"
                    ));
                }
                self.update_rollout(rollout);
            }
            Err(refusal) if is_refusal(&refusal) => {
                if self.is_stall_report_due() {
                    print_message(format!("{node}: waiting: {refusal}"));
                }
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Takes back the starts that may be committed although their commands never ran: the answer was lost,
    /// or came too late. The controller then offers those nodes again.
    async fn cancel_announced_starts(&mut self) -> Result<(), ClientError> {
        while let Some(node) = self.announced_nodes.first().cloned() {
            self.send_action(&RolloutAction::CommandCancelled { node, runner: self.claim.get_id() }).await?;
            self.announced_nodes.pop_first();
        }
        Ok(())
    }

    /// Returns the refusal, if the rollout's current state does not allow `action`.
    async fn send_action(&mut self, action: &RolloutAction) -> Result<Option<ClientError>, ClientError> {
        match self.client.update_rollout(&self.rollout.label, action).await {
            Ok(rollout) => self.update_rollout(rollout),
            Err(error) if is_refusal(&error) => return Ok(Some(error)),
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    fn start_command(&mut self, previous_state: voldrain_api::Node) {
        let (node, client) = (previous_state.name.clone(), self.client.clone());
        self.announced_nodes.remove(&node);
        self.busy_nodes.insert(node.clone());
        let mut command = self.template.build_command(&node);
        let child = spawn_shell(&mut command);
        let deadline = Instant::now() + self.rollout.settings.get_command_timeout();
        self.check_deadlines.insert(node.clone(), deadline);
        self.commands.spawn(async move {
            let result = wait_for_command(child, deadline).await;
            (node, resolve_disconnection(&client, &previous_state, result).await)
        });
    }

    /// Checks run in every state of the rollout, because their nodes stay retired until they pass.
    async fn start_checks(&mut self) -> Result<(), ClientError> {
        let Some(template) = self.check_template.as_ref().filter(|_| self.claim.get_loss_cause().is_none())
        else {
            return Ok(());
        };
        for node in get_rollout_nodes(&self.rollout, RolloutNodePhase::Checking).map(str::to_owned) {
            if !self.failed_checks.contains(&node) && !self.busy_nodes.contains(&node) {
                let run_id = self.client.get_node(&node).await?.run_id;
                self.check_attempts.entry(node.clone()).or_default().run_id = run_id;
                self.busy_nodes.insert(node.clone());
                let check =
                    run_check(template.build_command(&node), self.rollout.settings.get_check_timeout());
                self.commands.spawn(async move { (node, check.await) });
            }
        }
        Ok(())
    }

    /// Returns whether the failed check of `node` starts again, because a restart has used up part of its timeout.
    async fn request_check_restart(&mut self, node: &str) -> Result<bool, ClientError> {
        let run_id = self.client.get_node(node).await?.run_id;
        let attempt = self.check_attempts.entry(node.to_owned()).or_default();
        let should_restart = attempt.run_id != run_id && attempt.restart_count < MAX_CHECK_RESTART_COUNT;
        attempt.restart_count += u32::from(should_restart);
        Ok(should_restart)
    }

    /// Whether a node is about to need its check from this runner.
    fn is_check_expected(&self) -> bool {
        let mut restarting = get_rollout_nodes(&self.rollout, RolloutNodePhase::Restarting);
        self.check_template.is_some()
            && self.rollout.state != RolloutState::Aborted
            && self.claim.get_loss_cause().is_none()
            && restarting
                .any(|node| self.check_deadlines.get(node).is_some_and(|deadline| Instant::now() < *deadline))
    }

    /// Prints what changed, or what the rollout waits for if nothing has changed for a while.
    fn update_rollout(&mut self, rollout: Rollout) {
        let previous = std::mem::replace(&mut self.rollout, rollout);
        let previous_nodes = BTreeMap::from_iter(previous.nodes.iter().map(|node| (&node.name, node)));
        for node in &self.rollout.nodes {
            if previous_nodes
                .get(&node.name)
                .is_some_and(|previous| (previous.phase, &previous.message) != (node.phase, &node.message))
            {
                let detail = node.message.as_ref().map(|message| format!(": {message}")).unwrap_or_default();
                let wave = node.wave.unwrap_or(self.rollout.wave);
                print_message(format!("wave {wave}: {} {}{detail}", node.name, node.phase));
                self.last_report_time = Instant::now();
            }
        }
        if self.rollout.state != previous.state {
            print_message(format!("rollout {}: {}", self.rollout.label, self.rollout.state));
            if self.rollout.state == RolloutState::Running {
                self.failed_checks.clear();
            }
        }
        if self.rollout.message.is_some()
            && self.rollout.state != RolloutState::Paused
            && (self.rollout.message != self.reported_message
                || self.last_report_time.elapsed() >= REPEATED_REPORT_INTERVAL)
            && self.is_stall_report_due()
        {
            self.reported_message.clone_from(&self.rollout.message);
            self.rollout.message.iter().for_each(print_message);
            let held_volumes = self.rollout.hold.iter().flat_map(|hold| &hold.volumes);
            print_blockers(self.rollout.blockers.iter().chain(held_volumes).take(MAX_REPORTED_BLOCKER_COUNT));
        }
    }

    fn is_stall_report_due(&mut self) -> bool {
        let is_due = self.last_report_time.elapsed() >= STALL_REPORT_INTERVAL;
        if is_due {
            self.last_report_time = Instant::now();
        }
        is_due
    }
}
