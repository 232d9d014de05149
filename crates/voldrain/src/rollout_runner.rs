//! Runs the operator's command for the nodes that the controller offers.
//!
//! A command starts only directly after the controller has accepted `CommandStarted`, which checks
//! that the node is still safe to stop. The runner never abandons a running command, and it repeats
//! each result until the controller has recorded it.

use std::collections::{HashSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use humantime::format_duration;
use tokio::task::JoinSet;
use voldrain_api::{Client, ClientError, ErrorKind, Rollout, RolloutAction, RolloutNodePhase, RolloutState};

use crate::Incomplete;
use crate::output::{print_blockers, print_message};
use crate::shell_template::ShellTemplate;
use crate::tables::get_rollout_nodes;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Long enough for the controller's own machine to reboot.
const CONTROLLER_OUTAGE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// How long a rollout makes no progress before the runner prints what it waits for.
const STALL_REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// Excludes other runners of the rollout on this machine, until the result is dropped. The lock is the
/// name of an abstract socket, which leaves no file behind.
pub async fn lock_rollout(client: &Client, label: &str) -> Result<UnixDatagram> {
    let mut hasher = DefaultHasher::new();
    (client.get_cluster().await?.cluster_id, label).hash(&mut hasher);
    let name = format!("voldrain-rollout-{:016x}", hasher.finish());
    match UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name)?) {
        Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
            bail!("another `rollout run` with label {label} is running on this machine")
        }
        result => result.with_context(|| format!("cannot bind the socket @{name}")),
    }
}

pub struct RolloutRunner {
    client: Client,
    template: ShellTemplate,
    rollout: Rollout,
    commands: JoinSet<(String, RolloutAction)>,
    unreported_results: VecDeque<(String, RolloutAction)>,
    /// Nodes with a command that is running or whose result is not recorded yet.
    busy_nodes: HashSet<String>,
    /// Nodes for which this runner sent `CommandStarted` and may have missed the answer.
    claimed_nodes: HashSet<String>,
    last_report_time: Instant,
}

impl RolloutRunner {
    pub fn new(client: Client, template: ShellTemplate, rollout: Rollout) -> Self {
        let done_count = get_rollout_nodes(&rollout, RolloutNodePhase::Done).count();
        print_message(format!(
            "rollout {}: {done_count} of {} nodes are done",
            rollout.label,
            rollout.nodes.len()
        ));
        Self {
            client,
            template,
            claimed_nodes: HashSet::new(),
            rollout,
            commands: JoinSet::new(),
            unreported_results: VecDeque::new(),
            busy_nodes: HashSet::new(),
            last_report_time: Instant::now(),
        }
    }

    pub fn get_rollout(&self) -> &Rollout {
        &self.rollout
    }

    /// Returns `Ok` once the rollout is completed, failed or aborted.
    pub async fn run_until_stopped(&mut self, timeout: Option<Duration>) -> Result<()> {
        let result = self.poll_until_stopped(timeout).await;
        while self.commands.join_next().await.is_some() {}
        result
    }

    async fn poll_until_stopped(&mut self, timeout: Option<Duration>) -> Result<()> {
        let start = Instant::now();
        let mut outage_start = None;
        loop {
            let expired_timeout = timeout.filter(|timeout| start.elapsed() >= *timeout);
            match self.synchronize_rollout(expired_timeout.is_none()).await {
                Ok(()) => outage_start = None,
                Err(error) if error.is_transient() || error.get_kind() == Some(ErrorKind::Timeout) => {
                    let outage_start = outage_start.get_or_insert_with(|| {
                        print_message(format!("{error}; retrying"));
                        Instant::now()
                    });
                    if outage_start.elapsed() >= CONTROLLER_OUTAGE_TIMEOUT || expired_timeout.is_some() {
                        bail!(Incomplete(format!("{error}; run the rollout again to resume it")));
                    }
                }
                Err(error) => return Err(error.into()),
            }
            if self.busy_nodes.is_empty() {
                if matches!(
                    self.rollout.state,
                    RolloutState::Completed | RolloutState::Failed | RolloutState::Aborted
                ) {
                    return Ok(());
                }
                if let Some(timeout) = expired_timeout.map(format_duration) {
                    bail!(Incomplete(format!(
                        "the rollout is not complete after {timeout}; run it again to resume it"
                    )));
                }
            }
            tokio::select! {
                Some(result) = self.commands.join_next() => self.unreported_results.push_back(result?),
                () = tokio::time::sleep(POLL_INTERVAL) => {}
            }
        }
    }

    async fn synchronize_rollout(&mut self, may_start_commands: bool) -> Result<(), ClientError> {
        while let Some((node, action)) = self.unreported_results.front().cloned() {
            if let Some(refusal) = self.send_action(&action).await? {
                print_message(format!("{node}: the command's result was not recorded: {refusal}"));
            }
            self.unreported_results.pop_front();
            self.busy_nodes.remove(&node);
        }
        let rollout = self.client.get_rollout(&self.rollout.label).await?;
        self.update_rollout(rollout);
        if !may_start_commands || self.rollout.state != RolloutState::Running {
            return Ok(());
        }
        let unconfirmed_nodes = get_rollout_nodes(&self.rollout, RolloutNodePhase::Executing)
            .filter(|node| self.claimed_nodes.contains(*node));
        let offered_nodes: Vec<String> = get_rollout_nodes(&self.rollout, RolloutNodePhase::Ready)
            .chain(unconfirmed_nodes)
            .filter(|node| !self.busy_nodes.contains(*node))
            .map(str::to_owned)
            .collect();
        for node in offered_nodes {
            self.claimed_nodes.insert(node.clone());
            match self.send_action(&RolloutAction::CommandStarted { node: node.clone() }).await? {
                None => self.start_command(node),
                Some(refusal) if self.is_stall_report_due() => {
                    print_message(format!("{node}: waiting: {refusal}"))
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Returns the refusal, if the rollout's current state does not allow `action`.
    async fn send_action(&mut self, action: &RolloutAction) -> Result<Option<ClientError>, ClientError> {
        match self.client.update_rollout(&self.rollout.label, action).await {
            Ok(rollout) => self.update_rollout(rollout),
            Err(error) if matches!(error.get_kind(), Some(ErrorKind::Conflict | ErrorKind::Unsafe)) => {
                return Ok(Some(error));
            }
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    fn start_command(&mut self, node: String) {
        self.claimed_nodes.remove(&node);
        self.busy_nodes.insert(node.clone());
        let mut command = self.template.build_command(&node);
        // stdout is reserved for the result of `rollout run`.
        let child = command.stdout(std::io::stderr()).spawn();
        self.commands.spawn(async move {
            let message = match async { child?.wait().await }.await {
                Ok(status) if status.success() => {
                    return (node.clone(), RolloutAction::CommandSucceeded { node });
                }
                Ok(status) => format!("the command ended with {status}"),
                Err(error) => format!("cannot run sh: {error}"),
            };
            (node.clone(), RolloutAction::CommandFailed { node, message })
        });
    }

    /// Prints what changed, or what the rollout waits for if nothing has changed for a while.
    fn update_rollout(&mut self, rollout: Rollout) {
        let previous = std::mem::replace(&mut self.rollout, rollout);
        for (node, previous_node) in self.rollout.nodes.iter().zip(&previous.nodes) {
            if node.phase != previous_node.phase {
                let detail = node.message.as_ref().map(|message| format!(": {message}")).unwrap_or_default();
                let wave = node.wave.unwrap_or(self.rollout.wave);
                print_message(format!("wave {wave}: {} {}{detail}", node.name, node.phase));
                self.last_report_time = Instant::now();
            }
        }
        if self.rollout.state != previous.state {
            print_message(format!("rollout {}: {}", self.rollout.label, self.rollout.state));
        }
        if self.rollout.message.is_some()
            && self.rollout.state != RolloutState::Paused
            && self.is_stall_report_due()
        {
            self.rollout.message.iter().for_each(print_message);
            print_blockers(&self.rollout.blockers);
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
