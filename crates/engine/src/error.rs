//! Errors of opening a store.

use std::io;

use crate::format::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the storage directory is locked by another process")]
    Locked,
    #[error("the storage directory holds no store")]
    NotFormatted,
    #[error(
        "storage file {file} has format version {version}, but this build supports only version {FORMAT_VERSION}"
    )]
    UnsupportedVersion { file: String, version: u32 },
    #[error(
        "storage file {file} is corrupt: {reason}; move the data directory aside, restart the node and run \
         `voldrain replace node` to rebuild its replicas from other nodes"
    )]
    Corrupt { file: String, reason: String },
    #[error(
        "{0}; the stored data is unchanged: repair the disk and start the node again, or move the data \
         directory aside, restart the node and run `voldrain replace node` to rebuild its replicas"
    )]
    Unreadable(io::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StoreError {
    pub(crate) fn new_corrupt(file: &str, reason: impl ToString) -> Self {
        Self::Corrupt { file: file.to_owned(), reason: reason.to_string() }
    }
}
