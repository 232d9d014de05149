//! Backups of volumes in S3 buckets and directories. The README has the format.

mod catalog;
mod connection;
mod envelope;
mod error;
mod manifest;
mod pack;
mod query;
mod reader;
mod repository;
mod service;
mod upload;

pub use catalog::{Backup, Listing};
pub use connection::check_repository_config;
pub use error::BackupError;
pub use manifest::BackupDescription;
pub use query::get_repository_name;
pub use reader::BackupReader;
pub use repository::Repository;
pub use service::{NodeAccess, ProtectionService, RestoreRead, ServiceConfig};
use tokio_util::task::AbortOnDropHandle;
pub use upload::SnapshotSource;
pub use voldrain_storage::ExtentContent;

/// Waits for a task, and passes its panic on. While the runtime stops, it never returns.
async fn join_task<T>(task: &mut AbortOnDropHandle<T>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}
