//! A rollout's stored settings, the holds of its waves, and its dry run.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Blocker;

/// A request leaves the stored value of a setting unchanged by omitting it, except where noted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct RolloutSettings {
    /// What the runner executes. No runner executes the stored text: it only exposes a different command.
    pub command: Option<String>,
    /// With it, a restarted node stays retired until the runner reports `check-passed`. Compared like `command`.
    pub check_command: Option<String>,
    /// Default: 30 minutes.
    pub command_timeout_ms: Option<u64>,
    /// Default: 5 minutes.
    pub check_timeout_ms: Option<u64>,
    /// The first wave has one node.
    pub canary: bool,
    /// The expected duration of a wave, until one is measured after this value was given. Default: as measured.
    pub wave_time_ms: Option<u64>,
    /// How long a wave's nodes serve load before the next wave starts. Default: 10 s.
    pub settle_time_ms: Option<u64>,
    /// The limit on any request's wait. At least 100 ms. Default: 5 s.
    pub max_pause_ms: Option<u64>,
    /// The limit on volumes' mean latency. At least 20 ms. Default: 100 ms.
    pub max_latency_ms: Option<u64>,
    /// How many more volumes than at the start may lack a replica. Default: 0.1% of all.
    pub max_degraded_volumes: Option<u64>,
    /// How many running nodes may be degraded, slow or late with their catch-up without holding a wave. Default: 2% of
    /// all nodes, and at most 10% of the restarted ones.
    pub max_unhealthy_nodes: Option<u64>,
    /// How many volumes one wave may leave with a single full replica. Waves shrink to meet it. Default: no limit.
    pub max_exposed_volumes: Option<u64>,
    /// Applies until the next request that starts or resumes the rollout.
    pub health_gate_disabled: bool,
    /// Node names, host names or addresses of machines that run a controller or an etcd member. Added to the
    /// stored ones, and to those in the leader's configuration.
    pub control_plane_hosts: Vec<String>,
    /// The command restarts no controller and no etcd member, so their machines count as ordinary nodes. Applies
    /// until the next request that starts or resumes the rollout.
    pub daemon_only: bool,
}

impl RolloutSettings {
    pub fn get_command_timeout(&self) -> Duration {
        Duration::from_millis(self.command_timeout_ms.unwrap_or(30 * 60_000))
    }

    pub fn get_check_timeout(&self) -> Duration {
        Duration::from_millis(self.check_timeout_ms.unwrap_or(5 * 60_000))
    }

    pub fn get_settle_time(&self) -> Duration {
        Duration::from_millis(self.settle_time_ms.unwrap_or(10_000))
    }

    pub fn get_max_pause(&self) -> Duration {
        Duration::from_millis(self.max_pause_ms.unwrap_or(5000))
    }

    pub fn get_max_latency(&self) -> Duration {
        Duration::from_millis(self.max_latency_ms.unwrap_or(100))
    }
}

define_string_enum! {
    HoldReason {
        NoRunner = "no-runner",
        /// The wave is not expected to end inside the runner's window.
        Window = "window",
        /// Nodes have yet to report, or the previous wave has yet to serve load for the settle time.
        Settling = "settling",
        /// Every remaining node is offline, has another drain label, or is needed by the control plane.
        NodesUnavailable = "nodes-unavailable",
        UnhealthyNode = "unhealthy-node",
        Redundancy = "redundancy",
        Pause = "pause",
        Latency = "latency",
        /// Volumes that lie wholly inside the wave are being copied.
        Copying = "copying",
        /// The wave could not be retired.
        Blocked = "blocked",
    }
}

/// Why the next wave does not start. A hold ends by itself with its cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolloutHold {
    pub reason: HoldReason,
    pub message: String,
    /// The nodes to look at.
    pub nodes: Vec<String>,
    pub volume_count: u64,
    /// At most 20 of them.
    pub volumes: Vec<Blocker>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlannedWave {
    pub wave: u32,
    pub nodes: Vec<String>,
    /// The volumes that depend on a delta replica during the wave.
    pub delta_volumes: Vec<String>,
    /// The volumes with three or more replicas that keep only one full replica during the wave.
    #[serde(default)]
    pub exposed_volumes: Vec<String>,
    /// The volumes that lie wholly inside the wave, and get a replica outside it first.
    pub copy_volumes: Vec<String>,
    pub copy_bytes: u64,
}

/// The answer to `POST /v1/rollout-plan`, which takes a `RolloutRequest` and changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolloutPlan {
    /// Those that have not started.
    pub waves: Vec<PlannedWave>,
    /// One sentence for each node that would be passed over now.
    pub unavailable_nodes: Vec<String>,
    pub control_plane_nodes: Vec<String>,
    /// `null` if no wave with this command was measured, and `wave_time_ms` is not set.
    pub expected_wave_duration_ms: Option<u64>,
    /// Without an expected duration of a wave, it assumes 4 minutes.
    pub expected_duration_ms: u64,
}
