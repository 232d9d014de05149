//! The cluster summary, the event log and server-side waiting.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

use crate::{Blocker, Certificate};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistogramBucket {
    /// Inclusive. `null` in the last bucket.
    pub upper_bound_us: Option<u64>,
    /// Not cumulative.
    pub count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Distribution {
    pub count: u64,
    pub sum_us: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
    pub buckets: Vec<HistogramBucket>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VolumeCounts {
    pub total: u64,
    pub creating: u64,
    pub healthy: u64,
    pub degraded: u64,
    pub unavailable: u64,
    /// Volumes that have a delta replica.
    pub with_delta: u64,
    /// Volumes by their number of in-sync replicas: 0, 1, 2, and 3 or more.
    pub by_in_sync_count: [u64; 4],
}

/// Counted since this controller became the leader, except where stated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counters {
    pub store_transaction_count: u64,
    pub switchover_count: u64,
    pub failover_count: u64,
    /// Full replicas added to existing volumes.
    pub rebuild_count: u64,
    /// Replica moves started.
    #[serde(default)]
    pub replica_move_count: u64,
    /// Delta replicas added for `min_copies`.
    pub delta_count: u64,
    /// Delta replicas added beyond `min_copies`, for demotion.
    #[serde(default)]
    pub standing_delta_count: u64,
    /// The sum over the nodes' current processes.
    pub single_copy_write_count: u64,
    /// The sum over the nodes' current processes.
    pub accepted_association_count: u64,
    /// The sum over the nodes' current processes.
    pub catch_up_bytes: u64,
}

/// `GET /v1/cluster`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterSummary {
    pub cluster_id: Uuid,
    /// The name of the leading controller.
    pub leader: String,
    pub software_version: String,
    pub revision: u64,
    pub node_count: u64,
    pub online_node_count: u64,
    /// The nodes that are excluded as slow, lossy or hung. `warnings` has the evidence.
    #[serde(default)]
    pub degraded_nodes: Vec<String>,
    pub host_count: u64,
    pub volumes: VolumeCounts,
    /// Replicas that are stale or syncing.
    pub out_of_sync_replica_count: u64,
    /// Planned moves that are queued or in flight.
    pub pending_move_count: u64,
    pub blocker_count: u64,
    pub counters: Counters,
    /// How long switchovers held I/O, as their new targets measured it.
    pub switchover_pauses: Distribution,
    /// How long volumes were unavailable until their failovers served. See `Event::pause_us`.
    pub failover_pauses: Distribution,
    pub store_latency: Distribution,
    /// Set while volumes wait for nodes after a restore of the store. Says what to do next.
    pub store_rollback: Option<String>,
    /// The nodes that have not reported since a restore or rebuild, and may know newer records.
    #[serde(default)]
    pub unreported_nodes: Vec<String>,
    /// The volumes whose snapshot or backup schedule is overdue.
    #[serde(default)]
    pub overdue_volume_count: u64,
    /// Conditions that need an operator's attention.
    pub warnings: Vec<String>,
}

impl ClusterSummary {
    /// Adds those of `warnings` that it lacks. Every holder of a certificate reports the same CA.
    pub fn add_warnings(&mut self, warnings: impl IntoIterator<Item = String>) {
        for warning in warnings {
            if !self.warnings.contains(&warning) {
                self.warnings.push(warning);
            }
        }
    }
}

/// `GET /v1/status`, which a standby answers too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControllerStatus {
    pub name: String,
    pub is_leader: bool,
    /// Why it is not the leader.
    pub message: Option<String>,
    /// The leader that a standby follows.
    #[serde(default)]
    pub leader_name: Option<String>,
    /// That leader's API address, with its name in place of an unspecified address.
    #[serde(default)]
    pub leader_url: Option<String>,
    pub software_version: String,
    /// Its own, those for etcd, and their CAs'.
    #[serde(default)]
    pub certificates: Vec<Certificate>,
    /// Conditions of this controller that need an operator's attention.
    #[serde(default)]
    pub warnings: Vec<String>,
}

/// `POST /v1/recover-store`: continue from a store that is, or may be, a backup. Exactly one field
/// must be true.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverStoreRequest {
    /// The store is a backup, so each volume waits until its members confirm its record.
    #[serde(default)]
    pub accept_rollback: bool,
    /// The store was only moved or copied, so no volume need wait for a missing member.
    #[serde(default)]
    pub assume_current: bool,
    /// The store is lost and now empty, so it is rebuilt from the records that the nodes have saved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub from_nodes: bool,
}

/// An entry of the durable event log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Increases with every event.
    pub sequence: u64,
    pub time_ms: u64,
    /// A stable kebab-case code, such as `drain`, `switchover` or `failover`.
    pub kind: String,
    /// The identity that sent the request, or `controller`.
    pub actor: String,
    pub node: Option<String>,
    pub volume: Option<String>,
    pub message: String,
    /// The volume's epoch after the event.
    #[serde(default)]
    pub epoch: Option<u64>,
    /// How long a switchover held I/O, or how long the volume was unavailable around a failover or restore. That counts
    /// from the last heartbeat of a former target's node that fell silent. `null` until the new target serves.
    #[serde(default)]
    pub pause_us: Option<u64>,
}

/// The actor of the controller's own decisions.
pub const CONTROLLER_ACTOR: &str = "controller";
/// The actor of the labels that a rollout adds and removes.
pub const ROLLOUT_ACTOR: &str = "rollout";

impl Event {
    pub fn is_by_operator(&self) -> bool {
        ![CONTROLLER_ACTOR, ROLLOUT_ACTOR].contains(&self.actor.as_str())
    }

    /// Whether it gives the volume a new target.
    pub fn is_move(&self) -> bool {
        matches!(self.kind.as_str(), "switchover" | "failover" | "restore")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "condition", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Condition {
    /// Each volume is `ready`. Completes a create, apply, grow, attach, detach or recover.
    VolumesReady { volumes: Vec<String> },
    /// The volume is `ready`, or would be without its pending growth. Completes an attach or a detach.
    VolumeServing { volume: String },
    /// The volume has no unfinished clone or revert, and serves. It is a `conflict` if that fill has failed.
    VolumeFilled { volume: String },
    /// The volume serves with its target on `node`.
    VolumeMoved { volume: String, node: String },
    /// The volume does not exist, and no node can still serve a deleted one of that name. Completes a deletion.
    VolumeDeleted { volume: String },
    /// The volume has no planned move: it has either moved, or its move was abandoned.
    MoveEnded { volume: String },
    /// No move of one of the volume's replicas, and no change of their number, is in progress.
    ReplicaChangeEnded { volume: String },
    /// No replica is moving, and a request to even out allocation has finished.
    #[serde(deserialize_with = "refuse_fields")]
    ReplicasBalanced,
    /// Each node is `retired`, or `drained` unless `retire` is set.
    NodesDrained { nodes: Vec<String>, retire: bool },
    /// Each node is online and all its replicas are in sync.
    NodesInSync { nodes: Vec<String> },
    /// Each node holds no replica.
    NodesEvacuated { nodes: Vec<String> },
    /// Every node that can serve one of the host's present or former volumes has its latest secrets. Completes a change of them.
    HostSecretApplied { host_nqn: String },
    /// No planned move is queued or in flight. A move that was abandoned counts as finished too.
    #[serde(deserialize_with = "refuse_fields")]
    MovesFinished,
    /// Every volume is `healthy`.
    #[serde(deserialize_with = "refuse_fields")]
    VolumesHealthy,
}

/// `deny_unknown_fields` does not cover the unit variants of an internally tagged enum.
fn refuse_fields<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct NoFields {}
    NoFields::deserialize(deserializer).map(drop)
}

/// `POST /v1/wait`. Answered as soon as the condition holds, or at the timeout.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WaitRequest {
    pub until: Condition,
    pub timeout_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WaitResult {
    pub satisfied: bool,
    /// The volumes, nodes or moves for which the condition does not hold.
    pub remaining_count: u64,
    /// A sample of the volumes that are waited for.
    pub blockers: Vec<Blocker>,
}

/// A line of `GET /v1/watch`, which is newline-delimited JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "kebab-case")]
pub enum WatchItem {
    Event(Event),
    /// The first line, then sent after changes of state and at least every 5 s.
    Summary(Box<ClusterSummary>),
}
