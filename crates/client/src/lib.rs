//! A multipath NVMe/TCP client for voldrain volumes.
//!
//! A [`Host`] keeps a standing association with every node that holds one of its volumes, follows
//! ANA notices to each volume's target, and retries a request the moment another path is usable.
//! It speaks only NVMe/TCP, so it needs no access to the voldrain controller.
//!
//! ```no_run
//! use bytes::Bytes;
//! use voldrain_client::{Endpoint, Host, HostConfig};
//!
//! # async fn copy_block() -> Result<(), voldrain_client::Error> {
//! let node = Endpoint { address: "node-0.example".into(), port: 4420 };
//! let host = Host::start(HostConfig::new("nqn.2014-08.org.example:db-1", vec![node]))?;
//! let volume = host.open_volume(1).await?;
//! volume.write(0, Bytes::from(vec![7; 4096])).await?;
//! assert_eq!(volume.read(0, 4096).await?[0], 7);
//! # Ok(())
//! # }
//! ```
//!
//! All protocol logic is in [`machine::HostMachine`], which owns no socket, clock or random source
//! and can be driven by another runtime or by a simulator.

#![warn(missing_docs)]

mod config;
mod driver;
mod error;
mod host;
pub mod machine;
mod pacing;
mod requests;
mod socket;
mod status;
mod volume;
mod watcher;

pub use config::HostConfig;
pub use error::Error;
pub use host::Host;
pub use status::{
    DiscoveredNodes, HostStatistics, HostStatus, PathAccess, PathStatus, VolumeInfo, VolumeStatus,
};
pub use voldrain_types::control::{Endpoint, HostSecret};
pub use volume::Volume;
pub use watcher::DiscoveryWatcher;
