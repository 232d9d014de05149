//! The settings of one host.

use std::time::Duration;

use voldrain_types::control::{Endpoint, HostSecret};

/// The settings of one host. Start from [`HostConfig::new`] and assign the fields to change.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct HostConfig {
    /// The NQN that volumes are attached to. Only one [`Host`](crate::Host) may use it at a time,
    /// because a node ends the older association when the same NQN connects again.
    pub host_nqn: String,
    /// NVMe/TCP endpoints at which discovery starts. At least one must hold a path for this host.
    pub discovery_endpoints: Vec<Endpoint>,
    /// The subsystem to connect to. `None` selects the first one in the discovery log.
    pub subsystem_nqn: Option<String>,
    /// The DH-HMAC-CHAP secret of this host, used when a node asks for authentication.
    pub secret: Option<HostSecret>,
    /// Adds a CRC-32C to every PDU header. Off by default, as on Linux. Turn it on where the TCP
    /// checksum is not trusted (journal/client-design.md).
    pub has_header_digest: bool,
    /// Adds a CRC-32C to every payload, at the cost of one more pass over the data on both sides.
    /// Off by default; turn it on together with `has_header_digest`.
    pub has_data_digest: bool,
    /// The time from submission after which a request fails. Default 30 s.
    pub io_timeout: Duration,
    /// The interval between Keep Alive commands on each association. Nodes are told to end an
    /// association after three intervals of silence. Default 5 s.
    pub keep_alive_interval: Duration,
    /// An association is abandoned when an admin command is unanswered for this long. Default 5 s.
    pub admin_timeout: Duration,
    /// After another path turns optimized, the old association is abandoned once a command on it
    /// is unanswered for this long. Default 750 ms.
    pub stall_timeout: Duration,
    /// The longest interval between two connection attempts to one node, and the timeout of each
    /// TCP handshake. Default 1 s.
    pub max_reconnect_interval: Duration,
    /// The largest number of commands in flight on one association. Default 127.
    pub queue_depth: u16,
    /// The number of persistent discovery connections. Default 2.
    pub discovery_connection_count: usize,
}

impl HostConfig {
    /// Returns the default settings for `host_nqn`.
    pub fn new(host_nqn: impl Into<String>, discovery_endpoints: Vec<Endpoint>) -> Self {
        Self {
            host_nqn: host_nqn.into(),
            discovery_endpoints,
            subsystem_nqn: None,
            secret: None,
            has_header_digest: false,
            has_data_digest: false,
            io_timeout: Duration::from_secs(30),
            keep_alive_interval: Duration::from_secs(5),
            admin_timeout: Duration::from_secs(5),
            stall_timeout: Duration::from_millis(750),
            max_reconnect_interval: Duration::from_secs(1),
            queue_depth: 127,
            discovery_connection_count: 2,
        }
    }
}
