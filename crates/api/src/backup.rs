//! The backups in a repository, and who may use them.
//!
//! The controller and a client that reads a repository itself both build their queries here.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use voldrain_types::{
    BackupEntry, BackupId, BackupSeries, RepositoryAnswer, RepositoryQuery, check_repository_name,
};

use crate::limits::{MAX_NAME_BYTES, check_limit};
use crate::{ApiError, ErrorKind, SCOPED_IDENTITY_PREFIX};

fn build_invalid_error(message: String) -> ApiError {
    ApiError::new(ErrorKind::InvalidArgument, message)
}

/// Refuses a `volumes` identity any backup but its own. One without an owner is for admins, because its volume may have
/// got an owner since.
pub fn check_backup_owner(actor: &str, id: &BackupId) -> Result<(), ApiError> {
    let owner = id.series.owner.as_deref();
    if !actor.starts_with(SCOPED_IDENTITY_PREFIX) || owner == Some(actor) {
        return Ok(());
    }
    let cause = owner.map_or("has no owner".to_owned(), |owner| format!("belongs to {owner}"));
    let message = format!(
        "{actor} may not use backup {id}, which {cause}; an admin can restore it with --owner {actor}"
    );
    Err(ApiError::new(ErrorKind::PermissionDenied, message))
}

/// Returns the identifier in `text` if `actor` may use that backup.
pub fn parse_own_backup_id(actor: &str, text: &str) -> Result<BackupId, ApiError> {
    let id = text.parse().map_err(build_invalid_error)?;
    check_backup_owner(actor, &id).map(|()| id)
}

/// `GET /v1/backups`, with either `repository` or `id`. A `volumes` identity gets only its own backups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BackupQuery {
    /// A table `[repositories.NAME]` of the nodes' configuration files.
    pub repository: Option<String>,
    /// Only the backups of volumes with this name.
    pub volume: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
    /// Only this backup. It excludes the other parameters.
    pub id: Option<String>,
}

impl BackupQuery {
    pub fn build_repository_query(self, actor: &str) -> Result<RepositoryQuery, ApiError> {
        match self {
            Self { id: Some(id), repository: None, volume: None, after: None } => {
                Ok(RepositoryQuery::Find { id: parse_own_backup_id(actor, &id)?.to_string() })
            }
            Self { id: None, repository: Some(repository), volume, after } => {
                check_repository_name(&repository).map_err(build_invalid_error)?;
                check_limit(
                    "the size of `volume` in bytes",
                    volume.as_ref().map_or(0, String::len),
                    MAX_NAME_BYTES,
                )?;
                if after.as_ref().is_some_and(|after| after.parse::<BackupSeries>().is_err()) {
                    return Err(build_invalid_error("`after` must be the `next` of a page".into()));
                }
                let owner = actor.starts_with(SCOPED_IDENTITY_PREFIX).then(|| actor.to_owned());
                Ok(RepositoryQuery::List { repository, owner, volume_name: volume, after })
            }
            _ => Err(build_invalid_error("pass either `repository`, or `id` alone".into())),
        }
    }
}

/// `DELETE /v1/backups`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteBackupQuery {
    pub id: String,
}

impl DeleteBackupQuery {
    pub fn build_repository_query(self, actor: &str) -> Result<RepositoryQuery, ApiError> {
        Ok(RepositoryQuery::Delete { id: parse_own_backup_id(actor, &self.id)?.to_string() })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Backup {
    /// The `source.backup` of a volume that restores it.
    pub id: String,
    pub volume: String,
    /// The time of its snapshot.
    pub created_at_ms: u64,
    pub size_bytes: u64,
    pub logical_block_size: u32,
    /// The identity that owned the volume at that time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    pub scheduled: bool,
    /// The data that it has added to the repository, before compression.
    pub changed_bytes: u64,
    pub uploaded_bytes: u64,
    /// What a restore downloads.
    pub stored_bytes: u64,
}

impl From<BackupEntry> for Backup {
    fn from(entry: BackupEntry) -> Self {
        Self {
            owner: entry.id.parse().ok().and_then(|id: BackupId| id.series.owner),
            id: entry.id,
            volume: entry.volume_name,
            created_at_ms: entry.created_at_ms,
            size_bytes: entry.size_bytes,
            logical_block_size: entry.logical_block_size,
            scheduled: entry.is_scheduled,
            changed_bytes: entry.changed_bytes,
            uploaded_bytes: entry.uploaded_bytes,
            stored_bytes: entry.stored_bytes,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupPage {
    /// The backups of each volume are consecutive, oldest first. A page before the last may be empty.
    pub items: Vec<Backup>,
    /// One message for each backup whose manifest is damaged.
    pub damaged: Vec<String>,
    /// The `after` parameter of the next page. `null` on the last page.
    pub next: Option<String>,
}

impl From<RepositoryAnswer> for BackupPage {
    fn from(answer: RepositoryAnswer) -> Self {
        let items = answer.backups.into_iter().map(Backup::from).collect();
        Self { items, damaged: answer.damage_messages, next: answer.next }
    }
}
