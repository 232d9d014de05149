//! The settings of one host.

use std::time::Duration;

use uuid::Uuid;
use voldrain_nvme::auth::Secret;
use voldrain_types::control::{Endpoint, HostSecret};

use crate::Error;
use crate::machine::MAX_QUEUE_DEPTH;

const MAX_NQN_BYTES: usize = 223;
const MIN_DURATION: Duration = Duration::from_millis(1);
const MAX_DURATION: Duration = Duration::from_secs(24 * 60 * 60);
const MAX_DISCOVERY_CONNECTION_COUNT: usize = 16;

/// The settings of one host. Start from [`HostConfig::new`] and assign the fields to change.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct HostConfig {
    /// The NQN that volumes are attached to. One [`Host`](crate::Host) uses it at a time: another
    /// is refused while the first one answers.
    pub host_nqn: String,
    /// NVMe/TCP endpoints at which discovery starts. At least one must hold a path for this host.
    pub discovery_endpoints: Vec<Endpoint>,
    /// The subsystem to connect to. `None` selects the first one in the discovery log, and selects
    /// again if that one disappears, as when the host is deleted and created again.
    pub subsystem_nqn: Option<String>,
    /// The DH-HMAC-CHAP secret of this host, used when a node asks for authentication.
    pub secret: Option<HostSecret>,
    /// Adds a CRC-32C to every PDU header. Off by default, as on Linux. Turn it on where the TCP
    /// checksum is not trusted (journal/client-design.md).
    pub has_header_digest: bool,
    /// Adds a CRC-32C to every payload, at the cost of one more pass over the data on both sides.
    /// Off by default; turn it on together with `has_header_digest`.
    pub has_data_digest: bool,
    /// The time from submission after which a request fails. While an overloaded node makes requests queue, it
    /// restarts whenever an earlier one of the same volume, direction and size class completes. Default 30 s.
    pub io_timeout: Duration,
    /// The interval between Keep Alive commands on each association. Nodes are told to end an
    /// association after three intervals of silence. Default 5 s.
    pub keep_alive_interval: Duration,
    /// An association is abandoned when an admin command is unanswered for this long. Default 5 s.
    pub admin_timeout: Duration,
    /// After another path turns optimized, the old association is abandoned once a command on it
    /// is unanswered for this long, or for 250 ms if its node answers nothing at all. Default 750 ms.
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

/// A validated configuration.
pub(crate) struct Settings {
    pub config: HostConfig,
    pub secret: Option<Secret>,
    /// Tells this `Host` from every other one with its NQN.
    pub host_id: Uuid,
}

fn require(is_valid: bool, describe_problem: impl FnOnce() -> String) -> Result<(), Error> {
    if is_valid { Ok(()) } else { Err(Error::InvalidConfig(describe_problem())) }
}

impl Settings {
    pub fn new(config: HostConfig, host_id: Uuid) -> Result<Self, Error> {
        for (name, nqn) in
            [("host_nqn", Some(&config.host_nqn)), ("subsystem_nqn", config.subsystem_nqn.as_ref())]
        {
            let Some(nqn) = nqn else { continue };
            require((1..=MAX_NQN_BYTES).contains(&nqn.len()) && !nqn.contains('\0'), || {
                format!("{name} {nqn:?} must have 1 to {MAX_NQN_BYTES} bytes and no NUL")
            })?;
        }
        require(!config.discovery_endpoints.is_empty(), || "discovery_endpoints is empty".into())?;
        for (name, duration) in [
            ("io_timeout", config.io_timeout),
            ("keep_alive_interval", config.keep_alive_interval),
            ("admin_timeout", config.admin_timeout),
            ("stall_timeout", config.stall_timeout),
            ("max_reconnect_interval", config.max_reconnect_interval),
        ] {
            require((MIN_DURATION..=MAX_DURATION).contains(&duration), || {
                format!("{name} is {duration:?}, expected 1 ms to 24 h")
            })?;
        }
        for (name, count, max_count) in [
            ("queue_depth", config.queue_depth.into(), MAX_QUEUE_DEPTH.into()),
            ("discovery_connection_count", config.discovery_connection_count, MAX_DISCOVERY_CONNECTION_COUNT),
        ] {
            require((1..=max_count).contains(&count), || {
                format!("{name} is {count}, expected 1 to {max_count}")
            })?;
        }
        let secret = (config.secret.as_ref().map(|text| Secret::parse(&text.0)).transpose())
            .map_err(|error| Error::InvalidConfig(error.to_string()))?;
        Ok(Self { config, secret, host_id })
    }
}
