//! Durable storage of a node's replicas.
//!
//! [`DiskStore`] implements [`ReplicaStore`] without blocking: it emits [`Job`]s, and the caller runs
//! them on worker threads ([`JobRunner`]) or inline. docs/storage.md describes the formats.

mod checkpoint;
mod config;
mod disk;
mod disk_store;
mod error;
mod file_system;
mod job;
mod log;
mod log_damage;
mod replica;
mod runner;
mod state;
mod store;

pub use config::StoreConfig;
pub use disk_store::{DiskStore, StoreStatistics};
pub use error::StoreError;
pub use file_system::{File, FileSystem, MemoryFileSystem, OpenOptions, RealFileSystem};
pub use job::{Job, JobResult};
pub use log_damage::LogDamage;
pub use runner::JobRunner;
pub use state::*;
pub use store::*;
