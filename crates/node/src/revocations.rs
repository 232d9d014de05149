//! Keeps the revoked subjects in the data directory, one a line, so that they apply before a controller answers. The
//! file has no revision, so any leader's list replaces it.

use std::path::{Path, PathBuf};

use tokio::sync::watch;
use voldrain_transport::{Credentials, write_file_atomically};
use voldrain_types::control::Revocations;

use crate::data_directory::read_optional_file;

const FILE_NAME: &str = "revoked-certificates";

pub(crate) struct RevocationFile {
    credentials: Credentials,
    text: watch::Sender<String>,
}

impl RevocationFile {
    /// Applies the saved subjects to `credentials`. An unreadable file does not stop the node, which gets the list
    /// again with its snapshot.
    pub fn open(directory: &Path, credentials: Credentials) -> Self {
        let path = directory.join(FILE_NAME);
        match read_optional_file(&path) {
            Ok(bytes) => {
                let subjects = String::from_utf8_lossy(&bytes).lines().map(str::to_owned).collect();
                credentials.set_revocations(&Revocations { subjects, ..Default::default() });
            }
            Err(error) => tracing::warn!(%error, "cannot read the revoked certificates"),
        }
        let (text, changes) = watch::channel(String::new());
        tokio::spawn(save_changes(path, changes));
        Self { credentials, text }
    }

    pub fn apply_revocations(&self, revocations: &Revocations) {
        if self.credentials.set_revocations(revocations) {
            tracing::info!(count = revocations.subjects.len(), "applied the list of revoked certificates");
            self.text.send_replace(revocations.subjects.iter().flat_map(|subject| [subject, "\n"]).collect());
        }
    }
}

async fn save_changes(path: PathBuf, mut changes: watch::Receiver<String>) {
    while changes.changed().await.is_ok() {
        let (path, text) = (path.clone(), changes.borrow_and_update().clone());
        let task = tokio::task::spawn_blocking(move || write_file_atomically(&path, text.as_bytes(), 0o644));
        if let Ok(Err(error)) = task.await {
            tracing::warn!(%error, "cannot save the revoked certificates");
        }
    }
}
