//! Drains, their plans, and the questions that operators ask before stopping nodes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::NodeState;

/// A volume that prevents a drain, a retirement or a safe stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Blocker {
    /// `*` if the control store may lack the volume's record.
    pub volume: String,
    /// A stable kebab-case code, such as `no-destination`.
    pub reason: String,
    /// The cause, and what to do next.
    pub message: String,
}

impl Blocker {
    /// The only reason that keeps a retired node from being stopped.
    pub const RESTORE_REASON: &str = "restore-in-progress";
    /// `nodes-in-sync` gives this reason only if no other remains. A rollout does not wait for it.
    pub const SHED_REASON: &str = "replica-shed";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Drain {
    pub node: String,
    /// The node's drain labels.
    pub labels: Vec<String>,
    pub state: NodeState,
    /// Targets not yet active elsewhere, plus required replicas if `retire` is set. All replicas if `evacuate` is.
    pub remaining_count: u64,
    pub blockers: Vec<Blocker>,
    /// A label asks for retirement, so the drain is complete only in the state `retired`, and without a blocker
    /// `restore-in-progress`.
    pub retire: bool,
    /// The node is being evacuated, so the drain is complete only when nothing remains.
    #[serde(default)]
    pub evacuate: bool,
    /// Switchovers away from the node that are in flight.
    pub moving_count: u64,
}

/// `POST /v1/drains`, answered with the drains, and `POST /v1/drain-plan`, which changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DrainRequest {
    pub nodes: Vec<String>,
    pub label: String,
    #[serde(default)]
    pub retire: bool,
    /// Why the label is added. Shown to other operators.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// `POST /v1/drain-status`, which changes nothing. Answered with the drains of these nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DrainStatusRequest {
    pub nodes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlannedMove {
    pub volume: String,
    pub from: String,
    pub to: String,
    /// The destination has no replica yet.
    pub needs_copy: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DestinationLoad {
    pub node: String,
    pub target_count_before: u64,
    pub target_count_after: u64,
    pub load_iops_before: u64,
    pub load_iops_after: u64,
}

/// What a drain or a rebalance does if nothing else changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrainPlan {
    pub moves: Vec<PlannedMove>,
    pub destinations: Vec<DestinationLoad>,
    /// Volumes that need a new full replica.
    pub copy_volumes: Vec<String>,
    /// Volumes that need a delta replica when the nodes retire.
    pub delta_volumes: Vec<String>,
    /// The volumes with three or more replicas that keep only one full replica while the nodes are down.
    #[serde(default)]
    pub exposed_volumes: Vec<String>,
    pub blockers: Vec<Blocker>,
}

/// `POST /v1/ok-to-stop`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OkToStopRequest {
    pub nodes: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OkToStop {
    /// Stopping all the nodes together makes no volume unavailable, and each of them could rejoin.
    pub ok: bool,
    pub nodes: Vec<String>,
    pub at_risk: Vec<Blocker>,
    /// One sentence for each node that could not rejoin after a restart.
    #[serde(default)]
    pub rejoin_risks: Vec<String>,
    /// Set if the nodes' machines would take the control plane with them.
    #[serde(default)]
    pub control_plane_risk: Option<String>,
    /// Volumes that stay available but pause, because a target or a required replica would stop.
    pub pausing_volume_count: u64,
}

/// `POST /v1/rebalance`. Answered with the plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RebalanceRequest {
    #[serde(default)]
    pub dry_run: bool,
}
