//! Volumes, attachments and hosts.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

use crate::{Fill, HostSecret, Role, Schedules, VolumeSource};

define_string_enum! {
    VolumeHealth {
        /// Has not taken I/O yet.
        Creating = "creating",
        /// Serving, with all its replicas in sync.
        Healthy = "healthy",
        /// Serving, with fewer replicas in sync than desired.
        Degraded = "degraded",
        /// Not serving, or the controller has lost contact with its target's node.
        Unavailable = "unavailable",
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Replica {
    pub node: String,
    /// `in-sync`, `syncing`, `stale` or `delta`.
    #[schema(value_type = String)]
    pub role: Role,
    /// It holds only the writes after a start position, whatever its current role.
    pub is_delta: bool,
}

/// The replicas of a volume that may lack acknowledged writes. At most one of them does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lag {
    /// One demoted replica, or several while the target has not told the leader which.
    pub nodes: Vec<String>,
    /// How long the leader has known that. Omitted before the target's first report.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Path {
    pub node: String,
    pub address: String,
    pub port: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Attachment {
    pub host_nqn: String,
    pub subsystem_nqn: String,
    pub nsid: u32,
    pub paths: Vec<Path>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Volume {
    pub name: String,
    pub size_bytes: u64,
    /// The size to which it grows once its replicas are on nodes with that capacity.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending_size_bytes: Option<u64>,
    pub epoch: u64,
    pub target_node: String,
    pub replicas: Vec<Replica>,
    pub attachments: Vec<Attachment>,
    /// The identity that has created it, or that an admin has set. Omitted for a volume from before release 0.5.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// Its PersistentVolumeClaim, as `NAMESPACE/NAME`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<String>,
    /// Several hosts may be attached at once.
    #[serde(default)]
    pub shared: bool,
    /// The limit on reads and writes a second, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_iops: Option<u64>,
    /// The limit on bytes read and written a second, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_bandwidth: Option<u64>,
    /// Writes may be acknowledged without one late replica.
    #[serde(default)]
    pub demotion: bool,
    /// Set while a replica whose role is `in-sync` or `delta` may lack acknowledged writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lag: Option<Lag>,
    /// What it was created from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<VolumeSource>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fill: Option<Fill>,
    /// See `snapshot_space` in the volume's specification.
    #[serde(default)]
    pub snapshot_space_bytes: u64,
    /// The capacity that each replica takes beyond `size_bytes`, for snapshots.
    #[serde(default)]
    pub snapshot_reserved_bytes: u64,
    /// The namespace UUID that hosts see.
    pub uuid: Uuid,
    pub logical_block_size: u32,
    /// The desired number of full replicas.
    pub replica_count: u8,
    pub min_copies: u8,
    pub health: VolumeHealth,
    /// The target serves in `epoch`, and every online member has applied the latest attachments. No growth or fill is pending.
    pub ready: bool,
    /// The destination of a planned move that is not complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moving_to: Option<String>,
    pub load_iops: u64,
    /// Set if the volume has a schedule, or has had a request for a backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protection: Option<crate::Protection>,
    /// What the volume waits for, and what to do next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}

impl Volume {
    /// Returns the condition that completes a change other than a growth, and so waits for none.
    pub fn build_serving_condition(&self) -> crate::Condition {
        match self.pending_size_bytes {
            Some(_) => crate::Condition::VolumeServing { volume: self.name.clone() },
            // A controller that reports no pending size may not know the other condition.
            None => crate::Condition::VolumesReady { volumes: vec![self.name.clone()] },
        }
    }
}

/// A size in bytes. Also read from a string such as `64MiB`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Size(pub u64);

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        bytesize::ByteSize::deserialize(deserializer).map(|size| Self(size.as_u64()))
    }
}

/// The desired state of a volume. The placement fields apply only when it is created.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeSpec {
    pub name: String,
    /// It may be omitted with a `source`, whose size then applies.
    #[serde(default)]
    pub size: Size,
    /// Makes a new volume a copy. An existing volume must have been created with the same source.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<VolumeSource>,
    /// What the first snapshot reserves on each replica, and what scheduled snapshots may take. Default: a fifth of the size.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot_space: Option<Size>,
    /// Default: the length of `replica_nodes`, or else 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicas: Option<u8>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replica_nodes: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target_node: Option<String>,
    /// Default: 2, or 1 for a single replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_copies: Option<u8>,
    /// 512 or 4096. Default: 4096.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logical_block_size: Option<u32>,
    /// Whether several hosts may be attached at once. Default: false, or the existing volume's value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared: Option<bool>,
    /// The most reads and writes a second. 0 removes the limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_iops: Option<u64>,
    /// The most bytes read and written a second. 0 removes the limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_bandwidth: Option<Size>,
    /// Whether writes may be acknowledged without one late replica. Default: true once all nodes support it, or the
    /// existing volume's value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub demotion: Option<bool>,
    #[serde(default, skip_serializing_if = "Schedules::is_empty")]
    pub schedules: Schedules,
    /// Host NQNs to attach. Other attachments are kept, so a second host is `unsafe` unless the volume is shared.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
    /// An identity, such as `volumes/billing`. Only an admin may name another. Default: the caller, or the existing
    /// volume's value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// Its PersistentVolumeClaim, as `NAMESPACE/NAME`, which labels its metrics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<String>,
    /// The controller sets it from the call and the caller's role.
    #[serde(skip)]
    pub update_scope: UpdateScope,
}

/// What a `VolumeSpec` may do to a volume that exists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum UpdateScope {
    Nothing,
    SizeAndHosts,
    #[default]
    Everything,
}

/// The parameters of `POST /v1/volumes`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CreateVolumeQuery {
    /// Refuses to change a volume that exists.
    #[serde(default)]
    pub create_only: bool,
}

/// `POST /v1/apply`, and the format of `voldrain apply -f`. An invalid entry refuses all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApplyRequest {
    pub volumes: Vec<VolumeSpec>,
    /// Validates the request and changes nothing.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApplyResult {
    pub created_count: u64,
    /// Existing volumes that grew, gained an attachment or changed a setting.
    pub updated_count: u64,
    pub unchanged_count: u64,
}

/// The answer to a deletion, which succeeds also when the object does not exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deletion {
    pub existed: bool,
    /// The volume's nodes may still serve it, until the condition `volume-deleted` holds.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_fence_pending: bool,
}

/// `POST /v1/volumes/{name}/grow`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GrowRequest {
    pub size: Size,
}

/// `POST /v1/volumes/{name}/set`. An omitted field keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetVolumeRequest {
    /// An identity, such as `volumes/billing`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// Its PersistentVolumeClaim, as `NAMESPACE/NAME`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<String>,
    /// The number of full replicas. The volume's `replica_count` follows once that many are in sync.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicas: Option<u8>,
    /// Default: its current value, at most `replicas`. For a volume that had one replica, 2.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_copies: Option<u8>,
    /// Whether writes may be acknowledged without one late replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub demotion: Option<bool>,
    /// `false` is `unsafe` while several hosts are attached.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shared: Option<bool>,
    /// The most reads and writes a second. 0 removes the limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_iops: Option<u64>,
    /// The most bytes read and written a second. 0 removes the limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_bandwidth: Option<Size>,
    /// What the first snapshot reserves on each replica, and what scheduled snapshots may take.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot_space: Option<Size>,
    #[serde(default, skip_serializing_if = "Schedules::is_empty")]
    pub schedules: Schedules,
}

/// `POST /v1/volumes/{name}/attach`. It is `unsafe` if the volume has another host and is not shared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AttachRequest {
    pub host_nqn: String,
}

/// `POST /v1/volumes/{name}/detach`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DetachRequest {
    pub host_nqn: String,
    /// Takes a new epoch, as a volume that is not shared always does. Once the volume is ready again,
    /// the host cannot write.
    #[serde(default)]
    pub force: bool,
}

/// `POST /v1/volumes/{name}/move`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveRequest {
    pub to: String,
}

/// `POST /v1/volumes/{name}/recover`: merge the reachable replicas on `from_node`, and give up the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverRequest {
    pub from_node: String,
    /// Must be true: acknowledged writes that no reachable replica holds are lost.
    #[serde(default)]
    pub accept_data_loss: bool,
    /// The absent nodes that are known not to run. Needed unless a required replica is certain to stop a target there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub powered_off_nodes: Vec<String>,
    /// Also merge the replicas that cannot be proven to belong to the volume's history. They can bring back writes that
    /// the volume lost earlier.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_unproven_replicas: bool,
}

/// The answer to `POST /v1/volumes/{name}/verify`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    pub volume: String,
    /// No compared block differs or is corrupt.
    pub identical: bool,
    pub compared_nodes: Vec<String>,
    /// Nodes with a full replica that was not compared because it is not in sync.
    pub skipped_nodes: Vec<String>,
    pub compared_block_count: u64,
    pub mismatched_block_count: u64,
    pub corrupt_block_count: u64,
    pub first_bad_block: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    pub host_nqn: String,
    pub subsystem_nqn: String,
    pub has_secret: bool,
    /// A rotation is in progress, so the secret before the current one is accepted too.
    #[serde(default)]
    pub has_previous_secret: bool,
    /// The source addresses of several machines or programs that use this NQN. Normally empty.
    #[serde(default)]
    pub conflicting_addresses: Vec<String>,
    pub volume_count: u64,
    pub paths: Vec<Path>,
    /// The nodes with which it has a working association.
    pub connected_nodes: Vec<String>,
}

/// `PUT /v1/host-secret`. Answered with the host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HostSecretRequest {
    pub host_nqn: String,
    /// A DH-HMAC-CHAP secret in the form `DHHC-1:...`. `null` removes the secret.
    #[schema(value_type = Option<String>, required)]
    // Makes the field required, so that an omission removes nothing.
    #[serde(deserialize_with = "Option::deserialize")]
    pub secret: Option<HostSecret>,
    /// Accepts only `secret` from now on, and ends the associations that have proved another. Otherwise
    /// the previous secret stays accepted until the host uses the new one.
    #[serde(default)]
    pub revoke_previous: bool,
}

/// The parameters of `DELETE /v1/volumes/{name}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteVolumeQuery {
    /// Also deletes a volume that is attached. Its hosts get I/O errors.
    #[serde(default)]
    pub force: bool,
    /// A detached volume with manual snapshots or unfinished clones is renamed to `deleted-UUID` instead, and deleted with
    /// the last of them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_snapshots: bool,
}

/// The parameters of `DELETE /v1/hosts/{nqn}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteHostQuery {
    /// Also deletes a host that has a secret. An attached host is refused in any case.
    #[serde(default)]
    pub force: bool,
}
