//! The storage engine of a node. The crate's README.md describes its design.
//!
//! [`Store`] implements [`voldrain_storage::ReplicaStore`] as a state machine: it emits disk requests, and
//! takes their completions and the time. The stores of one device share a [`Disk`].

mod active_reads;
mod admission;
mod allocator;
mod block_punching;
mod budget;
mod cache;
mod catalog;
mod changes;
mod checkpoint;
mod config;
mod containers;
mod context;
mod deferred_changes;
mod depth;
mod devices;
mod discards;
mod disk;
mod disk_probe;
mod error;
mod format;
mod free_blocks;
mod io;
mod late_time;
mod latency_histogram;
mod leak_collector;
mod location;
mod log;
mod lost_versions;
mod map;
mod map_id;
mod map_table;
pub mod migration;
mod older_view;
mod open;
mod page_repair;
mod partial_extents;
mod punch_pacer;
mod query;
mod read_retry;
mod recent_snapshots;
mod reclaim;
mod record;
mod relocation;
mod replay;
mod replica;
mod snapshot_changes;
mod statistics;
mod store;
mod tree;
mod view;
mod writeback;

pub use config::{StoreConfig, estimate_disk_bytes};
pub use disk::{Disk, DiskStatus};
pub use error::StoreError;
pub use location::{BlockLocation, FileLocation};
pub use statistics::{SpaceUsage, StoreStatistics};
pub use store::Store;
