//! Schedules and backups of volumes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

/// A duration in the form `90m` or `24h`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String)]
pub struct Interval(#[serde(with = "humantime_serde")] pub Duration);

/// A volume's schedules. In a request, an omitted field keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Schedules {
    /// `0s` ends the schedule, and keeps its snapshots.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot_interval: Option<Interval>,
    /// The scheduled snapshots that are kept. Default: 24.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot_count: Option<u32>,
    /// `0s` ends the schedule, and keeps its backups.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup_interval: Option<Interval>,
    /// The scheduled backups that are kept. Default: 30.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup_count: Option<u32>,
    /// The repository of the scheduled backups, as the nodes' configuration files name it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repository: Option<String>,
}

impl Schedules {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// `POST /v1/volumes/{name}/backup`. It is a `conflict` while the volume has another request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupVolumeRequest {
    pub repository: String,
    /// The name of a snapshot. Default: the volume's present contents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<String>,
    /// Uploads every block, and not only those that have changed since the previous backup.
    #[serde(default)]
    pub full: bool,
    /// Repeating the volume's latest request with its identifier changes nothing. Default: a random one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<Uuid>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupSummary {
    /// The `source.backup` of a volume that restores it.
    pub id: String,
    /// The time of its snapshot.
    pub created_at_ms: u64,
    /// The data that it has added to the repository, before compression.
    pub changed_bytes: u64,
    pub uploaded_bytes: u64,
}

/// A request for a backup. It has ended once it has a `backup` or an `error`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupRequestStatus {
    pub request_id: Uuid,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup: Option<BackupSummary>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Protection {
    pub schedules: Schedules,
    /// The newer of the last scheduled backup and that of the last request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_backup: Option<BackupSummary>,
    /// The last request that has ended, and the one that has not.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub requests: Vec<BackupRequestStatus>,
    /// The offset in the volume that the running backup has reached.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub finished_bytes: Option<u64>,
    /// A schedule has had no result for two intervals and a minute.
    pub overdue: bool,
    /// Why a schedule fails.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
}
