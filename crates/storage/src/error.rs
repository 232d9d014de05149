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
        "storage file {file} is corrupt: {reason}; move the data directory aside, restart the node and run \
         `voldrain replace node` to rebuild its replicas from other nodes"
    )]
    Corrupt { file: String, reason: String },
    #[error("the store has failed: {0}")]
    Failed(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StoreError {
    /// Returns the message without its remedy.
    pub(crate) fn describe_cause(&self) -> String {
        match self {
            Self::Corrupt { file, reason } => format!("{file} is corrupt: {reason}"),
            error => error.to_string(),
        }
    }

    pub(crate) fn new_corrupt(file: &str, reason: impl ToString) -> Self {
        Self::Corrupt { file: file.to_owned(), reason: reason.to_string() }
    }
}

/// Returns a function that adds the operation and the file name to an I/O error.
pub(crate) fn add_context(operation: &str, file: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        // `ErrorKind` has no variant for these, and the new error has no `errno`.
        let is_device_error = matches!(error.raw_os_error(), Some(libc::EIO | libc::EUCLEAN | libc::EBADMSG));
        let kind = if is_device_error { io::ErrorKind::InvalidData } else { error.kind() };
        io::Error::new(kind, format!("cannot {operation} {file}: {error}"))
    }
}

/// Whether `error`, from `add_context`, says that a file's contents are lost. A full disk or a wrong
/// permission leaves them intact.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidData)
}
