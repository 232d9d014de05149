//! Why an operation on a repository has failed. No message has a secret.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    #[error("repository {repository}: {message}")]
    Config { repository: String, message: String },
    #[error("cannot access repository {repository}: {message}")]
    Access { repository: String, message: String },
    #[error("the object {object} of repository {repository} is missing")]
    MissingObject { repository: String, object: String },
    #[error("the object {object} of repository {repository} is damaged or foreign: {cause}")]
    DamagedObject { repository: String, object: String, cause: String },
    #[error("the backup {0} does not exist")]
    UnknownBackup(String),
    #[error("{0}")]
    InvalidQuery(String),
    #[error("the backup {id} is gone, but its space is not freed: {cause}")]
    SpaceNotFreed { id: String, cause: String },
    /// The volume's newest manifest has changed meanwhile. A new attempt starts from the new one.
    #[error("another process has changed the volume's backups meanwhile")]
    Superseded,
    #[error("cannot read the snapshot: {0}")]
    Snapshot(String),
}

impl BackupError {
    /// Whether a repetition may succeed without an operator.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Access { .. } | Self::Superseded)
    }
}

pub type Result<T, E = BackupError> = std::result::Result<T, E>;
