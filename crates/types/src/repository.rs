//! Names the places that hold backups, and the backups in them.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

const MAX_REPOSITORY_NAME_BYTES: usize = 63;
const MAX_OWNER_NAME_BYTES: usize = 253;

/// A table `[repositories.NAME]` of a node's or a client's configuration file. It holds no secret.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RepositoryConfig {
    /// `s3://BUCKET/PREFIX` or `file:///DIRECTORY`.
    pub url: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials_file: Option<PathBuf>,
    /// Replaces the system's certificate authorities for `endpoint`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    /// Without it, backups are not encrypted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_file: Option<PathBuf>,
}

impl RepositoryConfig {
    /// Interprets relative paths as relative to the directory of `config_file`.
    pub fn resolve_paths(&mut self, config_file: &Path) {
        for path in [&mut self.credentials_file, &mut self.ca_file, &mut self.key_file].into_iter().flatten()
        {
            *path = config_file.parent().unwrap_or(Path::new("")).join(&*path);
        }
    }
}

pub fn check_repository_name(name: &str) -> Result<(), String> {
    if name.len() > MAX_REPOSITORY_NAME_BYTES {
        let length = name.len();
        return Err(format!(
            "the repository name has {length} bytes, above the limit of {MAX_REPOSITORY_NAME_BYTES}"
        ));
    }
    crate::check_name_characters("repository name", name)
}

/// The roles whose identities can own volumes.
pub const OWNER_ROLES: [&str; 2] = ["volumes", "admin"];

/// Whether `text` is an identity that can own volumes. Such a text is also a relative path that needs no escape.
pub fn is_valid_owner(text: &str) -> bool {
    text.split_once('/').is_some_and(|(role, name)| {
        OWNER_ROLES.contains(&role)
            && name.len() <= MAX_OWNER_NAME_BYTES
            && name.starts_with(|character: char| character.is_ascii_alphanumeric())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._@-".contains(&byte))
    })
}

/// The backups that one volume has had under one owner. Its text is `OWNER/VOLUME_UUID`, or the UUID without an owner.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BackupSeries {
    /// The owner satisfies `is_valid_owner`.
    pub owner: Option<String>,
    pub volume_uuid: Uuid,
}

impl std::fmt::Display for BackupSeries {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.owner.iter().try_for_each(|owner| write!(formatter, "{owner}/"))?;
        write!(formatter, "{}", self.volume_uuid)
    }
}

impl FromStr for BackupSeries {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (owner, uuid) = text.rsplit_once('/').map_or((None, text), |(owner, uuid)| (Some(owner), uuid));
        let volume_uuid = uuid.parse().ok().filter(|_| owner.is_none_or(is_valid_owner));
        Ok(Self { owner: owner.map(str::to_owned), volume_uuid: volume_uuid.ok_or("expected [OWNER/]UUID")? })
    }
}

/// The identifier's text is `REPOSITORY:SERIES/NUMBER`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupId {
    pub repository: String,
    pub series: BackupSeries,
    /// Counts the manifests of the series, from 1. It is never reused.
    pub number: u64,
}

impl std::fmt::Display for BackupId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}/{}", self.repository, self.series, self.number)
    }
}

impl FromStr for BackupId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts = || {
            let (repository, path) = text.rsplit_once(':')?;
            let (series, number) = path.rsplit_once('/')?;
            check_repository_name(repository).ok()?;
            Some(Self {
                repository: repository.to_owned(),
                series: series.parse().ok()?,
                number: number.parse().ok()?,
            })
        };
        parse_parts().ok_or_else(|| {
            "a backup's identifier has the form REPOSITORY:[OWNER/]UUID/NUMBER, as `voldrain get backups` prints it"
                .to_owned()
        })
    }
}

/// What a node, or a client with the repository's credentials, does in a repository. Whoever builds it checks the owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RepositoryQuery {
    /// One page of backups. Each field that is set narrows it.
    List {
        repository: String,
        owner: Option<String>,
        volume_name: Option<String>,
        after: Option<String>,
    },
    /// `id` is the text of a `BackupId`.
    Find {
        id: String,
    },
    Delete {
        id: String,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupEntry {
    pub id: String,
    pub volume_name: String,
    pub created_at_ms: u64,
    pub size_bytes: u64,
    pub logical_block_size: u32,
    pub is_scheduled: bool,
    pub changed_bytes: u64,
    pub uploaded_bytes: u64,
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepositoryAnswer {
    pub backups: Vec<BackupEntry>,
    /// One message for each backup whose manifest is damaged.
    pub damage_messages: Vec<String>,
    /// The `after` of the next page.
    pub next: Option<String>,
    /// Whether a deletion has found its backup.
    pub existed: bool,
    /// Why the query has failed. The other fields are then empty.
    pub error: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backup_id_round_trips_and_cannot_leave_its_owner() {
        let uuid = Uuid::max();
        for (text, owner) in
            [(format!("a:b:{uuid}/1"), None), (format!("r:volumes/a.b/{uuid}/2"), Some("volumes/a.b"))]
        {
            let id: BackupId = text.parse().unwrap();
            assert_eq!((id.to_string(), id.series.owner.as_deref()), (text, owner));
        }
        for owner in [
            "volumes/a/../b",
            "volumes/..",
            "volumes/",
            "volumes",
            "node/a",
            "volumes/a%2F",
            "/volumes/a",
            "",
        ] {
            assert!(format!("r:{owner}/{uuid}/1").parse::<BackupId>().is_err(), "{owner}");
        }
    }
}
