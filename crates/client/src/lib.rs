//! A multipath NVMe/TCP client for voldrain volumes.

#![warn(missing_docs)]

mod config;
mod error;
mod host;
mod status;

pub use config::HostConfig;
pub use error::Error;
pub use host::{Host, Volume};
pub use status::{HostStatistics, HostStatus, PathAccess, PathStatus, VolumeInfo, VolumeStatus};
pub use voldrain_types::control::{Endpoint, HostSecret};
