//! Names the places that hold backups, and the backups in them.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

const MAX_REPOSITORY_NAME_BYTES: usize = 63;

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

/// Its text is `REPOSITORY:VOLUME_UUID/NUMBER`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupId {
    pub repository: String,
    pub volume_uuid: Uuid,
    /// Counts the volume's manifests in that repository, from 1. It is never reused.
    pub number: u64,
}

impl std::fmt::Display for BackupId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}/{}", self.repository, self.volume_uuid, self.number)
    }
}

impl FromStr for BackupId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts = || {
            let (repository, path) = text.rsplit_once(':')?;
            let (uuid, number) = path.split_once('/')?;
            check_repository_name(repository).ok()?;
            let (volume_uuid, number) = (uuid.parse().ok()?, number.parse().ok()?);
            Some(Self { repository: repository.to_owned(), volume_uuid, number })
        };
        parse_parts().ok_or_else(|| {
            "a backup's identifier has the form REPOSITORY:UUID/NUMBER, as `voldrain get backups` prints it".to_owned()
        })
    }
}

/// What a `FillSource::External` names. Its text is that of `backup`, then a space and the owner if there is one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestoreSource {
    pub backup: BackupId,
    /// The node refuses a backup that has another owner. Only it can read the repository.
    pub required_owner: Option<String>,
}

impl std::fmt::Display for RestoreSource {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}", self.backup)?;
        self.required_owner.iter().try_for_each(|owner| write!(formatter, " {owner}"))
    }
}

impl FromStr for RestoreSource {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (id, owner) = text.split_once(' ').map_or((text, None), |(id, owner)| (id, Some(owner)));
        Ok(Self { backup: id.parse()?, required_owner: owner.map(str::to_owned) })
    }
}
