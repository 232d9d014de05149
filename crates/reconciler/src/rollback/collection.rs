//! Waits for the running nodes after an election or a rollback, and collects their inventories.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use voldrain_types::control::{Inventory, Peer};
use voldrain_types::{NodeId, Timestamp};

/// Exceeds the nodes' longest delay between connection attempts.
pub(super) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds a wait during which further nodes keep connecting.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(5);

/// Waits for the nodes that are running, without knowing which they are.
#[derive(Default)]
pub(super) struct ConnectionWait {
    names: BTreeSet<String>,
    /// Those of `names` that have restarted. They get no snapshot while a running node may still connect.
    pub restarted_names: BTreeSet<String>,
    /// When the first node connected, and when the latest did.
    connection_times: Option<(Timestamp, Timestamp)>,
}

impl ConnectionWait {
    pub fn record_node(&mut self, name: &str, now: Timestamp) {
        if self.names.insert(name.to_owned()) {
            self.connection_times = Some((self.connection_times.map_or(now, |(first, _)| first), now));
        }
    }

    pub fn has_node(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    pub fn has_expired(&self, now: Timestamp) -> bool {
        (self.connection_times).is_some_and(|(first, latest)| {
            now >= (latest + CONNECTION_TIMEOUT).min(first + MAX_WAIT_DURATION)
        })
    }
}

#[derive(Default)]
pub(super) struct Inventories {
    /// By node name, without their peers.
    pub by_node: BTreeMap<String, Inventory>,
    /// The peers of lost histories, merged because each inventory lists the whole fleet.
    pub peers: BTreeMap<NodeId, Peer>,
}

impl Inventories {
    pub fn add_inventory(&mut self, name: &str, inventory: &Inventory, is_from_lost_history: bool) {
        for peer in inventory.peers.values().filter(|_| is_from_lost_history) {
            if self.peers.get(&peer.id).is_none_or(|known| peer.disks.is_newer_than(&known.disks)) {
                self.peers.insert(peer.id, peer.clone());
            }
        }
        self.by_node.insert(name.to_owned(), Inventory { peers: BTreeMap::new(), ..inventory.clone() });
    }
}
