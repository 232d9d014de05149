//! Rollouts. The controller chooses waves, retires them and uncordons them after their catch-up.
//! The client runs the operator's command for each node in the phase `ready` and reports the result.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Blocker;

define_string_enum! {
    RolloutState {
        Running = "running",
        /// Starts no further wave and offers no further node.
        Paused = "paused",
        /// A command failed. Resuming offers that node again.
        Failed = "failed",
        /// All nodes are done and the final rebalance is in progress.
        Rebalancing = "rebalancing",
        Completed = "completed",
        Aborted = "aborted",
    }
}

define_string_enum! {
    RolloutNodePhase {
        Pending = "pending",
        Draining = "draining",
        /// Its whole wave is retired. The client may run the command.
        Ready = "ready",
        /// The client has reported `command-started`.
        Executing = "executing",
        /// The command succeeded, and the node's process has not restarted yet.
        Restarting = "restarting",
        CatchingUp = "catching-up",
        Done = "done",
        Failed = "failed",
        /// Left behind: it was late, was skipped by the operator, or was removed from the cluster.
        Skipped = "skipped",
    }
}

/// `POST /v1/rollouts`. Resumes the unfinished rollout with this label, if there is one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RolloutRequest {
    /// Identifies the rollout, and is the drain label of its waves.
    pub label: String,
    pub wave_size: u32,
    /// Default: all nodes.
    #[serde(default)]
    pub nodes: Vec<String>,
    /// Leaves a node behind, if that is safe, when it is not back this long after its command.
    #[serde(default)]
    pub late_node_timeout_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolloutNode {
    pub name: String,
    pub phase: RolloutNodePhase,
    /// Counts from 1. Always present, because all waves are chosen at the start.
    pub wave: Option<u32>,
    pub message: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rollout {
    pub label: String,
    pub state: RolloutState,
    pub wave_size: u32,
    /// The current wave, counting from 1.
    pub wave: u32,
    pub nodes: Vec<RolloutNode>,
    pub blockers: Vec<Blocker>,
    /// What the rollout waits for, or why it stopped.
    pub message: Option<String>,
    pub started_at_ms: u64,
}

/// `POST /v1/rollouts/{label}/actions`. Answered with the rollout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "action", rename_all = "kebab-case", deny_unknown_fields)]
pub enum RolloutAction {
    Pause,
    Resume,
    /// Removes the rollout's label from all its nodes.
    Abort,
    /// Sent before the command runs. Refused unless the node is still safe to stop.
    CommandStarted {
        node: String,
    },
    CommandSucceeded {
        node: String,
    },
    CommandFailed {
        node: String,
        message: String,
    },
    /// Leaves the node behind. Refused if that is not safe.
    Skip {
        node: String,
    },
}
