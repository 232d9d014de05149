//! Errors of opening and closing a store.

use std::io;

use crate::disk::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the storage directory is locked by another process")]
    Locked,
    #[error(
        "storage file {file} has format version {version}, but this build supports only version {FORMAT_VERSION}"
    )]
    UnsupportedVersion { file: String, version: u32 },
    #[error(
        "storage file {file} is corrupt: {reason}; move the data directory aside and restart the node \
         to rebuild its replicas from other nodes"
    )]
    Corrupt { file: String, reason: String },
    #[error("the store has failed: {0}")]
    Failed(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StoreError {
    pub(crate) fn new_corrupt(file: &str, reason: impl ToString) -> Self {
        Self::Corrupt { file: file.to_owned(), reason: reason.to_string() }
    }
}

/// Returns a function that adds the operation and the file name to an I/O error.
pub(crate) fn add_context(operation: &str, file: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot {operation} {file}: {error}"))
}
