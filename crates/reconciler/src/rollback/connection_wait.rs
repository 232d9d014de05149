//! Waits for the running nodes after an election or a rollback.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_types::Timestamp;

/// Exceeds the nodes' longest delay between connection attempts.
pub(super) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds a wait during which further nodes keep connecting.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(5);

/// Waits for the nodes that are running, without knowing which they are.
#[derive(Default)]
pub(super) struct ConnectionWait {
    pub names: BTreeSet<String>,
    /// When the first node connected, and when the latest did.
    connection_times: Option<(Timestamp, Timestamp)>,
}

impl ConnectionWait {
    pub fn record_node(&mut self, name: &str, now: Timestamp) {
        if self.names.insert(name.to_owned()) {
            self.connection_times = Some((self.connection_times.map_or(now, |(first, _)| first), now));
        }
    }

    pub fn has_expired(&self, now: Timestamp) -> bool {
        (self.connection_times).is_some_and(|(first, latest)| {
            now >= (latest + CONNECTION_TIMEOUT).min(first + MAX_WAIT_DURATION)
        })
    }
}
