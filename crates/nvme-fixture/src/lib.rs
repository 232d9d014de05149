//! A fixture for testing hosts: several production NVMe targets that share volumes in memory.
//!
//! The test plays the controller. Replication is reduced to its contract with the NVMe target: a
//! request of an old epoch is refused.

mod cluster;
mod server;

pub use cluster::{HOST_NQN, MemoryCluster, SUBSYSTEM_NQN, VOLUME_SIZE_BYTES};
pub use server::SocketCluster;
