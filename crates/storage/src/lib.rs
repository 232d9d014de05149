//! A replica's logical state, the records that change it, and the interface of a store.
//!
//! Replication depends on this alone. `voldrain-engine` implements [`ReplicaStore`].

mod latency_controller;
mod lineage;
mod log_damage;
mod snapshot_read;
mod snapshots;
mod state;
mod store;
mod store_set;

pub use latency_controller::*;
pub use lineage::Lineage;
pub use log_damage::LogDamage;
pub use snapshot_read::*;
pub use snapshots::*;
pub use state::*;
pub use store::*;
pub use store_set::StoreSet;
