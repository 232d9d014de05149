//! Snapshots of volumes.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use uuid::Uuid;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Snapshot {
    /// Unique within its volume.
    pub name: String,
    pub volume: String,
    #[serde(default)]
    pub volume_uuid: Uuid,
    pub uuid: Uuid,
    /// The volume's schedule has taken it, and deletes it.
    #[serde(default)]
    pub scheduled: bool,
    /// Orders the snapshots of one volume.
    pub sequence: u64,
    pub created_at_ms: u64,
    /// The size of the volume at that time.
    pub size_bytes: u64,
    /// The space, on each replica, of the overwritten blocks whose newest snapshot this is. It follows writes with a delay.
    pub used_bytes: u64,
}

impl Snapshot {
    /// Returns the `after` parameter that continues a listing behind this snapshot.
    pub fn get_cursor(&self) -> String {
        format!("{}@{}", self.volume, self.sequence)
    }
}

/// If the volume has a snapshot of that name, the answer is that snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotRequest {
    pub name: String,
    pub volume: String,
}

/// The listing is ordered by volume, and then from the oldest snapshot to the newest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SnapshotQuery {
    /// Only the snapshots of this volume. Without it, a volume whose target has not reported to this leader is omitted.
    pub volume: Option<String>,
    /// Only the snapshots with this name.
    pub name: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
    pub limit: Option<usize>,
}

/// Returns the volume and the snapshot of `VOLUME@NAME`. Only the name of a volume may contain `@`.
pub fn split_snapshot_reference(reference: &str) -> Result<(&str, &str), String> {
    let parts = reference.rsplit_once('@').filter(|(volume, name)| !volume.is_empty() && !name.is_empty());
    parts.ok_or_else(|| format!("{reference:?} must have the form VOLUME@NAME"))
}

/// What a new volume is copied from. A volume or a snapshot may be named by its UUID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VolumeSource {
    /// `VOLUME@NAME`.
    Snapshot(String),
    /// The contents of that volume at one moment after the request.
    Volume(String),
    /// The `id` of a backup. The controller cannot read it, so the request must have its size and logical block size.
    Backup(String),
    /// `VOLUME@NAME`, of which nothing is copied. The volume reads from that snapshot, and only an export can attach it.
    SnapshotView(String),
}

impl std::fmt::Display for VolumeSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Snapshot(reference) => write!(formatter, "snapshot {reference}"),
            Self::SnapshotView(reference) => write!(formatter, "a view of snapshot {reference}"),
            Self::Volume(name) => write!(formatter, "volume {name}"),
            Self::Backup(id) => write!(formatter, "backup {id}"),
        }
    }
}

/// A clone or a revert that has not ended. Hosts get no access before that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fill {
    /// The offset up to which the volume is complete. It is 0 while the target has not reported.
    pub filled_bytes: u64,
    /// Why it makes no progress.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

/// `POST /v1/volumes/{name}/revert`, with either field. It is `unsafe` while the volume is attached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevertRequest {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<String>,
    /// Ends an unfinished revert, and leaves the volume with a mix of both contents.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cancel: bool,
}
