//! What the store keeps about a rollout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use voldrain_api::{RolloutNodePhase, RolloutSettings, RolloutState};
use voldrain_types::{DiskKey, NodeId, RunId, VolumeId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RolloutRecord {
    pub id: u64,
    /// The version of the record.
    pub revision: voldrain_types::StoreRevision,
    pub label: String,
    pub state: RolloutState,
    pub wave_size: u32,
    pub wave: u32,
    pub entries: Vec<RolloutEntry>,
    pub late_node_timeout: Option<Duration>,
    pub message: Option<String>,
    pub started_at_ms: u64,
    pub claim: Option<RunnerClaim>,
    /// The latest client to start or resume it took a claim, so without one nobody runs its commands.
    pub requires_claim: bool,
    pub settings: Box<RolloutSettings>,
    pub baseline: Box<HealthBaseline>,
    /// The start of the wave in progress, unless that was interrupted.
    pub wave_started_at_ms: Option<u64>,
    /// Of the latest waves that were not interrupted.
    pub wave_durations: Vec<Duration>,
    /// The longest of the pauses that hold the next wave. Each leader counts that hold from its own start.
    pub excessive_pauses: Vec<crate::SlowVolume>,
    /// An operator has aborted it. It is paused until no command can stop a node.
    pub is_aborting: bool,
}

/// What was wrong with the fleet when the rollout started, or when an operator last accepted its health. A volume or
/// disk leaves it when it has recovered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HealthBaseline {
    /// A node leaves it when the rollout has restarted it.
    pub unhealthy_nodes: BTreeSet<NodeId>,
    /// The degraded volumes that `unhealthy_nodes` does not explain.
    pub degraded_volumes: BTreeSet<VolumeId>,
    /// A subset of `degraded_volumes`.
    pub unavailable_volumes: BTreeSet<VolumeId>,
    pub pausing_volumes: BTreeSet<VolumeId>,
    pub faulty_disks: BTreeSet<(NodeId, DiskKey)>,
    /// The largest set of controllers that were alive together.
    pub controller_names: BTreeSet<String>,
    /// The mean latency that the tolerated share of volumes exceeded.
    pub latency: Duration,
}

/// The exclusive right to start a rollout's commands. It has no expiry time, because the clocks of two
/// leaders may differ: each leader counts `timeout` from the last renewal or from its own start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunnerClaim {
    pub runner_id: String,
    /// Tells an operator where the runner is.
    pub description: String,
    pub actor: String,
    pub timeout: Duration,
    pub window_ends_at_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RolloutEntry {
    pub node: NodeId,
    pub wave: u32,
    pub step: RolloutStep,
    pub message: Option<String>,
    /// The latest run of the node that began while its command was running. The command may yet stop that run.
    pub intermediate_run: Option<RunId>,
    /// The node's command has run without success, so it stays retired while it waits for the next attempt.
    pub is_repeated: bool,
    /// The node has restarted, and its catch-up is slow or another label prevents it. Later waves do not wait for it.
    pub is_deferred: bool,
    /// The command that is `Started` has timed out, or has lost its connection and left no evidence. Only an operator resolves it.
    pub is_result_unknown: bool,
    /// The node has crashed during the command that is `Started` and has no runner, so only an operator resolves it.
    pub has_crashed: bool,
    /// The node's `get_patched_release` when its command started, until that command has reported success, or when it was
    /// left behind.
    pub unpatched_release: Option<String>,
}

impl RolloutEntry {
    pub fn new(node: NodeId, wave: u32, step: RolloutStep) -> Self {
        Self {
            node,
            wave,
            step,
            message: None,
            intermediate_run: None,
            is_repeated: false,
            is_deferred: false,
            is_result_unknown: false,
            has_crashed: false,
            unpatched_release: None,
        }
    }

    /// Forgets the node's earlier attempt.
    pub(crate) fn reset_to(&mut self, step: RolloutStep) {
        *self = Self::new(self.node, self.wave, step);
    }

    pub(crate) fn is_finished(&self) -> bool {
        matches!(self.step, RolloutStep::Done | RolloutStep::Skipped)
    }

    /// Whether its node is retired or draining for a command that is yet to start.
    pub(crate) fn awaits_command(&self) -> bool {
        matches!(self.step, RolloutStep::Draining | RolloutStep::Ready | RolloutStep::Failed { .. })
    }

    /// Of the `current_wave`, a released node keeps its turn. One that was passed over has a message.
    pub(crate) fn has_turn_after(&self, current_wave: u32) -> bool {
        (self.wave, self.message.is_none()) > (current_wave, false)
    }

    /// Whether the next wave waits for it.
    pub(crate) fn is_in_progress(&self) -> bool {
        !(self.step == RolloutStep::Pending || self.is_finished() || self.is_deferred)
    }
}

/// How far a node has come. `run` is the node's run when its command started, so any other run shows that
/// the node has restarted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RolloutStep {
    Pending,
    Draining,
    Ready,
    /// The command may be running. `runner_id` is `None` for a client that took no claim.
    Started {
        run: RunId,
        runner_id: Option<String>,
    },
    Failed {
        run: RunId,
    },
    /// The command succeeded, or lost its connection if the entry has an `unpatched_release`.
    Restarting {
        run: RunId,
    },
    Checking,
    CatchingUp,
    Done,
    Skipped,
}

impl RolloutRecord {
    pub fn is_finished(&self) -> bool {
        self.state.is_finished()
    }

    pub(crate) fn is_runner_missing(&self) -> bool {
        self.requires_claim && self.claim.is_none()
    }

    pub(crate) fn has_wave_in_progress(&self) -> bool {
        self.entries.iter().any(|entry| entry.is_in_progress())
    }

    pub(crate) fn iter_pending_entries(&self) -> impl Iterator<Item = &RolloutEntry> + Clone {
        self.entries.iter().filter(|entry| entry.step == RolloutStep::Pending)
    }

    /// Returns the first wave from `first_wave` on that has a pending node.
    pub(crate) fn find_pending_wave(&self, first_wave: u32) -> Option<u32> {
        self.iter_pending_entries().map(|entry| entry.wave).filter(|wave| *wave >= first_wave).min()
    }

    /// Returns the nodes of the next planned wave, without those that were passed over.
    pub(crate) fn list_next_wave_nodes(&self) -> Vec<NodeId> {
        let planned = self.iter_pending_entries().filter(|entry| entry.has_turn_after(self.wave));
        let wave = planned.clone().map(|entry| entry.wave).min();
        planned.filter(|entry| Some(entry.wave) == wave).map(|entry| entry.node).collect()
    }

    pub(crate) fn get_last_wave(&self) -> u32 {
        self.entries.iter().map(|entry| entry.wave).max().unwrap_or(1)
    }

    /// Returns the release of what the command patches on `node`: its daemon with `daemon_only`, and otherwise its kernel.
    pub(crate) fn get_patched_release<'a>(&self, node: &'a crate::NodeRecord) -> &'a str {
        if self.settings.daemon_only { &node.software_version } else { &node.kernel_release }
    }

    /// Returns the step that follows a node's restart.
    pub(crate) fn get_step_after_restart(&self) -> RolloutStep {
        if self.settings.check_command.is_some() { RolloutStep::Checking } else { RolloutStep::CatchingUp }
    }

    /// Returns the wave of each node that is still to be drained, as a percentage of the last wave.
    pub(crate) fn list_pending_percents(&self) -> BTreeMap<NodeId, u32> {
        let last_wave = self.get_last_wave();
        self.iter_pending_entries().map(|entry| (entry.node, 100 * entry.wave / last_wave)).collect()
    }

    pub(crate) fn get_runner_id(&self) -> Option<&str> {
        self.claim.as_ref().map(|claim| claim.runner_id.as_str())
    }

    /// Only the holder of a claim is known to be alive, and to report the outcome of a command that it started.
    pub(crate) fn has_live_command(&self, entry: &RolloutEntry) -> bool {
        matches!(entry.step, RolloutStep::Started { runner_id: Some(_), .. })
            && self.get_phase(entry) == RolloutNodePhase::Executing
    }

    /// A start is unresolved once its runner no longer holds the claim, or has given it up.
    pub(crate) fn get_phase(&self, entry: &RolloutEntry) -> RolloutNodePhase {
        match &entry.step {
            RolloutStep::Pending => RolloutNodePhase::Pending,
            RolloutStep::Draining => RolloutNodePhase::Draining,
            RolloutStep::Ready => RolloutNodePhase::Ready,
            RolloutStep::Started { runner_id, .. }
                if runner_id.as_deref() == self.get_runner_id() && !entry.is_result_unknown =>
            {
                RolloutNodePhase::Executing
            }
            RolloutStep::Started { .. } => RolloutNodePhase::Unresolved,
            RolloutStep::Failed { .. } => RolloutNodePhase::Failed,
            RolloutStep::Restarting { .. } => RolloutNodePhase::Restarting,
            RolloutStep::Checking => RolloutNodePhase::Checking,
            RolloutStep::CatchingUp => RolloutNodePhase::CatchingUp,
            RolloutStep::Done => RolloutNodePhase::Done,
            RolloutStep::Skipped => RolloutNodePhase::Skipped,
        }
    }
}
