//! The controller daemon: the sockets, store and clock around `voldrain_reconciler`.
//!
//! One thread owns the reconciler and never waits for I/O. Node streams and the store run on one
//! tokio runtime and the HTTP API on another, so no API client can delay a failover.

mod activity;
mod certificates;
mod config;
mod daemon;
mod history;
mod http;
mod leader;
mod listener;
mod node_stream;
mod report;
mod restore;
mod role;
pub mod store;

pub use config::{Config, RunArgs, Settings, StoreConfig, StoreKind};
pub use daemon::{Controller, run};
pub use report::render_report_page;
pub use restore::{Backup, BackupSummary, mark_store_restored, restore_store};
