//! Errors of opening a store.

use std::io;

use crate::format::FORMAT_VERSION;

const REBUILD_REMEDY: &str = "move this disk's files aside, restart the node and run `voldrain replace node` \
     (`voldrain replace disk` for a disk other than data_dir) to rebuild its replicas from other nodes";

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
    #[error("storage file {file} is corrupt: {reason}; {REBUILD_REMEDY}")]
    Corrupt { file: String, reason: String },
    #[error(
        "{0}; the stored data is unchanged: repair the disk and start the node again, or {REBUILD_REMEDY}"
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
