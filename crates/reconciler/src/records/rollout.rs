//! What the store keeps about a rollout.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{RolloutNodePhase, RolloutState};
use voldrain_types::{NodeId, RunId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RolloutRecord {
    pub id: u64,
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
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RolloutEntry {
    pub node: NodeId,
    pub wave: u32,
    pub step: RolloutStep,
    pub message: Option<String>,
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
    /// The command succeeded.
    Restarting {
        run: RunId,
    },
    CatchingUp,
    Done,
    Skipped,
}

impl RolloutStep {
    pub(crate) fn is_in_progress(&self) -> bool {
        !matches!(self, Self::Pending | Self::Done | Self::Skipped)
    }
}

impl RolloutRecord {
    pub(crate) fn is_finished(&self) -> bool {
        matches!(self.state, RolloutState::Completed | RolloutState::Aborted)
    }

    pub(crate) fn is_runner_missing(&self) -> bool {
        self.requires_claim && self.claim.is_none()
    }

    /// Returns the wave that starts next, unless one is in progress.
    pub(crate) fn find_next_wave(&self) -> Option<u32> {
        if self.entries.iter().any(|entry| entry.step.is_in_progress()) {
            return None;
        }
        self.entries.iter().filter(|entry| entry.step == RolloutStep::Pending).map(|entry| entry.wave).min()
    }

    /// Returns the wave of each node that is still to be drained, as a percentage of the last wave.
    pub(crate) fn list_pending_percents(&self) -> BTreeMap<NodeId, u32> {
        let last_wave = self.entries.iter().map(|entry| entry.wave).max().unwrap_or(1);
        let pending = self.entries.iter().filter(|entry| entry.step == RolloutStep::Pending);
        pending.map(|entry| (entry.node, 100 * entry.wave / last_wave)).collect()
    }

    pub(crate) fn get_runner_id(&self) -> Option<&str> {
        self.claim.as_ref().map(|claim| claim.runner_id.as_str())
    }

    /// A start is unresolved once its runner no longer holds the claim.
    pub(crate) fn get_phase(&self, entry: &RolloutEntry) -> RolloutNodePhase {
        match &entry.step {
            RolloutStep::Pending => RolloutNodePhase::Pending,
            RolloutStep::Draining => RolloutNodePhase::Draining,
            RolloutStep::Ready => RolloutNodePhase::Ready,
            RolloutStep::Started { runner_id, .. } if runner_id.as_deref() == self.get_runner_id() => {
                RolloutNodePhase::Executing
            }
            RolloutStep::Started { .. } => RolloutNodePhase::Unresolved,
            RolloutStep::Failed { .. } => RolloutNodePhase::Failed,
            RolloutStep::Restarting { .. } => RolloutNodePhase::Restarting,
            RolloutStep::CatchingUp => RolloutNodePhase::CatchingUp,
            RolloutStep::Done => RolloutNodePhase::Done,
            RolloutStep::Skipped => RolloutNodePhase::Skipped,
        }
    }
}
