//! The report of a rollout: what was done, and the impact on each volume.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Distribution, Event, Rollout};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReportQuery {
    /// Selects among the rollouts that have had this label. Default: the latest.
    pub started_at_ms: Option<u64>,
    /// Lists only the volume with this name.
    pub volume: Option<String>,
    /// Lists only the volumes with this text in their name, in upper or lower case.
    pub search: Option<String>,
    /// Lists only this many volumes. Default: all.
    pub limit: Option<usize>,
}

/// `GET /v1/rollouts/{label}/report`. The query selects `volumes`, and changes nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolloutReport {
    pub rollout: Rollout,
    /// The rollout has ended, and the nodes' last measurements have arrived.
    pub is_final: bool,
    /// When the rollout was at work. Volumes are measured only then.
    pub periods: Vec<ReportPeriod>,
    pub totals: ReportTotals,
    /// Of `longest_wait_us`, over the volumes that have one.
    pub longest_waits: Distribution,
    /// Of the moves' `pause_us`.
    pub move_pauses: Distribution,
    /// The operators' actions and the unplanned events of nodes, oldest first.
    pub events: Vec<Event>,
    /// By wave.
    pub nodes: Vec<NodeTimeline>,
    pub samples: Vec<ReportSample>,
    /// The longest wait first.
    pub volumes: Vec<VolumeReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportPeriod {
    pub started_at_ms: u64,
    pub ended_at_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportTotals {
    /// The sum of the periods.
    pub working_time_ms: u64,
    pub volume_count: u64,
    pub moved_volume_count: u64,
    pub switchover_count: u64,
    pub failover_count: u64,
    /// The volumes that had fewer in-sync replicas than their replica count.
    pub reduced_volume_count: u64,
    /// Those of them that had only one.
    pub single_replica_volume_count: u64,
    /// Those of them that had not recovered when the latest period ended, or have not until now.
    pub still_reduced_volume_count: u64,
    pub longest_reduced_redundancy_ms: u64,
    /// The events that `events` had no room for.
    pub omitted_event_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeTimeline {
    pub name: String,
    pub wave: u32,
    /// Oldest first. Empty for a node that is not in the rollout.
    pub phases: Vec<PhaseChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PhaseChange {
    /// A `RolloutNodePhase`.
    pub phase: String,
    pub time_ms: u64,
}

/// The 5 s from `time_ms`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportSample {
    pub time_ms: u64,
    pub longest_wait_us: u64,
    pub move_count: u64,
    /// The highest count.
    pub reduced_volume_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeReport {
    pub name: String,
    pub switchover_count: u32,
    pub failover_count: u32,
    /// The latest 16, oldest first.
    pub moves: Vec<VolumeMove>,
    /// The longest that a request took at the target, or that a move would have held one. `null` for a volume
    /// with neither.
    pub longest_wait_us: Option<u64>,
    pub longest_wait_at_ms: Option<u64>,
    /// `switchover`, `failover` or a `WaitCause`. `null` for a request of under 100 ms.
    pub longest_wait_cause: Option<String>,
    /// Such as `the disk of node-3`.
    pub longest_wait_detail: Option<String>,
    /// It ran at its own rate limit. Those waits are not counted.
    pub is_rate_limited: bool,
    /// The time with fewer in-sync replicas than its replica count. Delta replicas do not count.
    pub reduced_redundancy_ms: u64,
    pub min_in_sync_count: u8,
    pub is_still_reduced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeMove {
    pub time_ms: u64,
    pub from: String,
    pub to: String,
    pub is_failover: bool,
    /// How long it held I/O. For a failover it counts from the last heartbeat of `from`. `null` until `to` serves.
    pub pause_us: Option<u64>,
}
