//! Nodes and their labels.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use crate::{Disk, RefusedDisk};

define_string_enum! {
    /// Derived from a node's labels, targets and replicas.
    NodeState {
        Schedulable = "schedulable",
        Cordoned = "cordoned",
        Draining = "draining",
        /// Hosts no target.
        Drained = "drained",
        /// Hosts no target and no required replica, so it can lose power without a pause.
        Retired = "retired",
    }
}

define_string_enum! {
    /// Why a node that is online gets no new target or replica, whatever its state.
    DiskFault {
        /// A request has been on the disk for over 5 s.
        Hung = "hung",
        /// A write or flush has failed. The node must restart after the repair.
        Failed = "failed",
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub name: String,
    pub online: bool,
    pub state: NodeState,
    #[serde(default)]
    pub disk_fault: Option<DiskFault>,
    /// Why it is degraded or its disk is faulty, with the evidence.
    #[serde(default)]
    pub degradation: Option<String>,
    /// The load that it has shed because it cannot carry it, with the evidence.
    #[serde(default)]
    pub shedding: Option<String>,
    pub cordon_labels: Vec<String>,
    pub drain_labels: Vec<String>,
    /// The drain labels that ask for retirement. The node catches up once none is left.
    #[serde(default)]
    pub retire_labels: Vec<String>,
    /// Who added each cordon and drain label, why and when.
    #[serde(default)]
    pub labels: Vec<NodeLabel>,
    pub target_count: u64,
    pub replica_count: u64,
    /// It may hold replicas that `replica_count` omits, as after a restore of the control store.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// Resync and rebuild bytes received since the process started.
    pub catch_up_bytes: u64,
    /// Replicas on this node that are stale or syncing.
    pub out_of_sync_replica_count: u64,
    pub failure_domain: String,
    /// The nodes of one group share no volume, and a rollout restarts them together. `null` just after the node has joined.
    #[serde(default)]
    pub upgrade_group: Option<u32>,
    pub capacity_bytes: u64,
    /// The sum of the sizes of its full replicas.
    pub allocated_bytes: u64,
    /// What new replicas can still be given. Zero unless the node is schedulable.
    #[serde(default)]
    pub placeable_bytes: u64,
    /// What its files take, and what its file system has left.
    #[serde(default)]
    pub used_bytes: Option<u64>,
    #[serde(default)]
    pub free_bytes: Option<u64>,
    /// Host requests a second on its targets.
    pub load_iops: u64,
    /// Its replicas are being rebuilt elsewhere.
    pub evacuating: bool,
    /// Changes whenever the process restarts.
    pub run_id: String,
    /// It is offline, or its previous process ended, without having reported SIGTERM. A later SIGTERM clears this.
    #[serde(default)]
    pub stopped_without_notice: bool,
    pub software_version: String,
    /// `null` without TLS, and while the node is down.
    #[serde(default)]
    pub certificate_expires_at_ms: Option<u64>,
    /// `address:port`.
    pub replication_endpoint: String,
    /// `address:port`.
    pub nvme_endpoint: String,
    /// Since the process started.
    pub single_copy_write_count: u64,
    /// NVMe associations accepted since the process started.
    pub accepted_association_count: u64,
    /// Empty if its disk is declared lost.
    #[serde(default)]
    pub disks: Vec<Disk>,
    /// Its data directory, and each path of its `disks` setting.
    #[serde(default)]
    pub disk_statuses: Vec<crate::DiskStatus>,
    /// The ids of its latest former disks.
    #[serde(default)]
    pub superseded_disks: Vec<Uuid>,
    /// The processes that connect under its name and are refused.
    #[serde(default)]
    pub refused_disks: Vec<RefusedDisk>,
    /// Replicas on its disks that no volume record names.
    #[serde(default)]
    pub orphan_count: u64,
}

impl Node {
    /// Whether erasing its disks may remove a replica.
    pub fn may_hold_replicas(&self) -> bool {
        self.replica_count > 0 || self.unconfirmed
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeLabel {
    pub name: String,
    /// The identity that added it. `null`, like the time, for a label from release 0.2.0.
    pub owner: Option<String>,
    pub reason: Option<String>,
    pub created_at_ms: Option<u64>,
}

/// `POST /v1/cordon` and `POST /v1/uncordon`. Answered with the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LabelRequest {
    pub nodes: Vec<String>,
    pub label: String,
    /// Why the label is added. Shown to other operators.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

/// The parameters of `POST /v1/uncordon`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UncordonQuery {
    /// Also removes a label that another identity has added.
    #[serde(default)]
    pub force: bool,
}

/// `POST /v1/evacuate`: rebuild all replicas of the nodes elsewhere. Answered with the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EvacuateRequest {
    pub nodes: Vec<String>,
    /// Ends the evacuation instead. Replicas that have moved stay where they are.
    #[serde(default)]
    pub cancel: bool,
}

/// The parameters of `DELETE /v1/nodes/{name}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RemoveNodeQuery {
    /// Also forgets the stale replicas of an offline node, which are then rebuilt elsewhere.
    #[serde(default)]
    pub force: bool,
}
