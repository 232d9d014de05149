//! Rollouts. The controller chooses waves, retires them and uncordons them after their catch-up.
//! One runner holds the rollout's claim, runs the operator's command for each node in the phase `ready`
//! and reports the result.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::{Blocker, RolloutHold, RolloutSettings};

pub const CLAIM_TIMEOUT_RANGE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(3600);

define_string_enum! {
    RolloutState {
        Running = "running",
        /// Starts no further wave and offers no further node.
        Paused = "paused",
        /// A command failed, or a node cannot be restarted safely. Resuming offers that node again.
        Failed = "failed",
        /// All nodes are done and the final rebalance is in progress.
        Rebalancing = "rebalancing",
        Completed = "completed",
        Aborted = "aborted",
    }
}

impl RolloutState {
    pub fn is_finished(self) -> bool {
        matches!(self, Self::Completed | Self::Aborted)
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
        /// The runner that started the command no longer holds the claim, and has reported no result. So is a
        /// command that timed out, or that lost its connection and left no evidence of its success.
        /// Ends with the action `retry` or `release`. With a `check_command`, it also ends when the node restarts after SIGTERM.
        Unresolved = "unresolved",
        /// The command succeeded, and the node's process has not restarted yet.
        Restarting = "restarting",
        /// It has restarted, and stays retired until the runner reports `check-passed`.
        Checking = "checking",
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
    /// Claims the rollout. With or without it, the request is refused while another runner has the claim.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub runner: Option<ClaimRequest>,
    #[serde(default, deserialize_with = "deserialize_known_settings")]
    pub settings: Box<RolloutSettings>,
    /// Accepts a `command` or `check_command` that differs from the stored one.
    #[serde(default)]
    pub replace_commands: bool,
}

/// `RolloutSettings` itself must accept unknown fields, because it is part of an answer too.
fn deserialize_known_settings<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Box<RolloutSettings>, D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct KnownSettings {
        #[serde(flatten)]
        settings: RolloutSettings,
    }
    Ok(Box::new(KnownSettings::deserialize(deserializer)?.settings))
}

/// serde ignores `deny_unknown_fields` for a unit variant of an internally tagged enum.
fn deserialize_no_fields<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct NoFields {}
    NoFields::deserialize(deserializer).map(drop)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClaimRequest {
    /// Chosen at random by each runner process.
    pub id: String,
    /// Tells an operator where the runner is.
    pub description: String,
    /// The claim expires after this long without a renewal. From 1 s to 1 h.
    pub timeout_ms: u64,
    /// The runner's window ends this long from now. At most 365 days.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window_ms: Option<u64>,
}

/// The holder of a rollout's claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolloutRunner {
    pub id: String,
    pub description: String,
    /// The identity that took the claim.
    pub actor: String,
    /// `null` until the current leader has taken a renewal.
    pub renewed_at_ms: Option<u64>,
    pub expires_in_ms: u64,
    #[serde(default)]
    pub window_ends_at_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolloutNode {
    pub name: String,
    pub phase: RolloutNodePhase,
    /// Counts from 1. A node that is passed over gets a later wave.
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
    #[serde(default)]
    pub runner: Option<RolloutRunner>,
    #[serde(default)]
    pub settings: Box<RolloutSettings>,
    #[serde(default)]
    pub hold: Option<RolloutHold>,
    #[serde(default)]
    pub expected_wave_duration_ms: Option<u64>,
}

/// `POST /v1/rollouts/{label}/actions`. Answered with the rollout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "action", rename_all = "kebab-case", deny_unknown_fields)]
pub enum RolloutAction {
    #[serde(deserialize_with = "deserialize_no_fields")]
    Pause,
    #[serde(deserialize_with = "deserialize_no_fields")]
    Resume,
    /// Removes the rollout's label from its nodes. While a command may still stop one, that node stays retired, and
    /// the rollout `paused`. It then becomes `aborted` by itself.
    #[serde(deserialize_with = "deserialize_no_fields")]
    Abort,
    /// Send the results of commands that have ended first. Refused once the claim has expired.
    /// `runner` is the claim's `id`, here and below.
    RenewClaim { runner: String },
    /// Lets another runner take over at once.
    ReleaseClaim { runner: String },
    /// Sent before the command runs, and renews the claim. Refused unless `runner` holds the claim and the
    /// node is still safe to stop. Without `runner`, it succeeds once for a node, and only if there is no claim.
    CommandStarted {
        node: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        runner: Option<String>,
    },
    CommandSucceeded {
        node: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        runner: Option<String>,
    },
    /// The command lost its connection, and the node then stopped on SIGTERM. That counts as a success if the rollout has a
    /// `check_command`, or the node returns with another kernel release (with `daemon_only`, another voldrain release).
    /// Otherwise the node becomes `unresolved`.
    CommandDisconnected { node: String, runner: String },
    CommandFailed {
        node: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        runner: Option<String>,
        message: String,
    },
    /// The runner has given the command up, and a remote part may still run. No restart then counts as its success.
    CommandTimedOut { node: String, runner: String },
    /// The runner sent `command-started`, and then did not run the command.
    CommandCancelled { node: String, runner: String },
    CheckPassed {
        node: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        runner: Option<String>,
    },
    /// Fails the rollout. The node stays in the phase `checking`.
    CheckFailed {
        node: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        runner: Option<String>,
        message: String,
    },
    /// Makes the fleet's current health the baseline of the health gate.
    #[serde(deserialize_with = "deserialize_no_fields")]
    Accept,
    /// Returns a node to service. One that has not restarted becomes `pending`, and one that has skips its check.
    Release { node: String },
    /// Offers a node again whose command is unresolved, or succeeded without restarting it.
    Retry { node: String },
    /// Leaves the node behind. Refused if that is not safe.
    Skip { node: String },
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn unknown_setting_is_refused_in_a_request_and_ignored_in_an_answer() {
        let parse_request = |settings| {
            from_value::<RolloutRequest>(json!({"label": "a", "wave_size": 1, "settings": settings}))
        };
        let error = parse_request(json!({"check_comand": "true"})).unwrap_err();
        assert!(error.to_string().contains("check_comand"), "{error}");
        let settings = parse_request(json!({"check_command": "true", "max_pause_ms": 700})).unwrap().settings;
        assert_eq!((settings.check_command.as_deref(), settings.max_pause_ms), (Some("true"), Some(700)));
        from_value::<RolloutSettings>(json!({"later_setting": 1})).unwrap();
    }

    #[test]
    fn action_on_the_whole_rollout_is_refused_with_a_node() {
        for action in ["pause", "resume", "abort", "accept"] {
            let error = from_value::<RolloutAction>(json!({"action": action, "node": "node-2"})).unwrap_err();
            assert!(error.to_string().contains("unknown field `node`"), "{error}");
            from_value::<RolloutAction>(json!({"action": action})).unwrap();
        }
    }
}
