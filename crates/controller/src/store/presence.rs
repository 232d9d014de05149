//! Tells the leader which standbys are alive, and on which machines. No election depends on it.
//!
//! A standby registers once, and then writes heartbeats as a leader does, which add nothing to the store's history.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use voldrain_schema::{Schema, define_schema};

use super::backend::{Backend, Condition, Heartbeat, StoreError, Write};
use super::checksum::ChecksummedStore;
use super::layout::STANDBYS_KEY;

/// The oldest registration makes room for a further name.
const MAX_REGISTRATION_COUNT: usize = 16;
const HEARTBEATS_PER_TIMEOUT: u32 = 4;
/// This many reads of the heartbeats span two of their intervals.
const READS_PER_JUDGEMENT: u32 = 3;

#[derive(Clone, PartialEq)]
pub struct Registration {
    pub name: String,
    /// Chosen at random by each process. Its heartbeats use it as their term.
    id: u64,
    /// The names and addresses of its machine.
    pub hosts: Vec<String>,
    /// Why it could not lead.
    pub fault: Option<String>,
    /// Nodes that search for the leader have lately connected to it.
    pub has_node_connections: bool,
}

/// What the leader knows of the other controllers.
#[derive(Clone, Default)]
pub struct Standbys {
    /// The standbys whose heartbeat changes.
    pub live: Vec<Registration>,
    /// The machines of all that have registered, alive or not.
    pub registered_hosts: Vec<String>,
    /// The heartbeats have been watched long enough to tell which are alive.
    pub is_judged: bool,
}

#[derive(Default)]
struct Registry {
    standbys: Vec<Registration>,
}

define_schema! {
    message RegistrySchema for Registry {
        1 => standbys: Vec<RegistrationSchema>,
    }

    message RegistrationSchema for Registration {
        1 => name: String,
        2 => id: u64,
        3 => hosts: Vec<String>,
        4 => fault: Option<String>,
        100 => has_node_connections: bool,
    }
}

/// One controller's access to the registry of standbys.
pub struct Presence {
    store: ChecksummedStore,
    name: String,
    /// A standby counts as alive for this long after a heartbeat.
    leader_timeout: Duration,
}

impl Presence {
    pub fn new(backend: Arc<dyn Backend>, name: String, leader_timeout: Duration) -> Self {
        Self { store: ChecksummedStore { backend }, name, leader_timeout }
    }

    /// Returns the registry, and the condition that it is unchanged.
    async fn read_registry(&self) -> Result<(Registry, Condition), StoreError> {
        let key = STANDBYS_KEY.to_owned();
        let value = self.store.read_keys(std::slice::from_ref(&key)).await?.pop().flatten();
        let registry = value.clone().and_then(|value| RegistrySchema::decode_value(value).ok());
        Ok((registry.unwrap_or_default(), Condition { key, value }))
    }

    /// Whether another controller has ever been a standby.
    pub async fn has_other_registration(&self) -> Result<bool, StoreError> {
        Ok(self.read_registry().await?.0.standbys.iter().any(|standby| standby.name != self.name))
    }

    /// Writes heartbeats for the machine `hosts` whenever `is_standby` returns true.
    pub async fn announce_standby(
        &self,
        hosts: Vec<String>,
        is_standby: impl Fn() -> bool,
        find_fault: impl Fn() -> Option<String>,
        has_node_connections: impl Fn() -> bool,
    ) -> Infallible {
        let mut registration = Registration {
            name: self.name.clone(),
            id: rand::random(),
            hosts,
            fault: None,
            has_node_connections: false,
        };
        let mut number = 0;
        loop {
            if is_standby() {
                number += 1;
                registration.fault = find_fault();
                registration.has_node_connections = has_node_connections();
                if let Err(error) = self.write_heartbeat(&registration, number).await {
                    tracing::debug!(%error, "cannot announce this standby");
                }
            }
            sleep(self.leader_timeout / HEARTBEATS_PER_TIMEOUT).await;
        }
    }

    /// Registers first if necessary. A registration that loses a race is repeated with the next heartbeat.
    async fn write_heartbeat(&self, registration: &Registration, number: u64) -> Result<(), StoreError> {
        let (mut registry, condition) = self.read_registry().await?;
        if !registry.standbys.contains(registration) {
            registry.standbys.retain(|standby| standby.name != registration.name);
            registry.standbys.insert(0, registration.clone());
            registry.standbys.truncate(MAX_REGISTRATION_COUNT);
            let value = Some(RegistrySchema::encode_value(&registry).into());
            self.store
                .apply_transaction(&[condition], &[Write { key: STANDBYS_KEY.to_owned(), value }])
                .await?;
        }
        self.store.backend.write_heartbeat(registration.id, number).await
    }

    /// Keeps `sender` current. Its first value comes within `leader_timeout`.
    pub async fn watch_standbys(&self, sender: &watch::Sender<Standbys>) -> Infallible {
        let mut read_count = 0_u32;
        // By id: the registration, its latest heartbeat, and when that was seen to change.
        let mut standbys = HashMap::<u64, (Registration, Heartbeat, Option<Instant>)>::new();
        while self.store.backend.is_shared() {
            if let Ok(Ok(heartbeats)) = timeout(self.leader_timeout, self.read_heartbeats()).await {
                read_count = read_count.saturating_add(1);
                let previous = std::mem::take(&mut standbys);
                for (standby, heartbeat) in heartbeats {
                    let changed_at =
                        previous.get(&standby.id).and_then(|(_, previous_heartbeat, changed_at)| {
                            // An expired heartbeat has changed too.
                            let is_new =
                                heartbeat != *previous_heartbeat && heartbeat != Heartbeat::default();
                            if is_new { Some(Instant::now()) } else { *changed_at }
                        });
                    standbys.insert(standby.id, (standby, heartbeat, changed_at));
                }
            }
            let live = (standbys.values()).filter(|(_, _, changed_at)| {
                changed_at.is_some_and(|time| time.elapsed() < self.leader_timeout)
            });
            sender.send_replace(Standbys {
                live: live.map(|(standby, ..)| standby.clone()).collect(),
                registered_hosts: standbys.values().flat_map(|(standby, ..)| standby.hosts.clone()).collect(),
                is_judged: read_count >= READS_PER_JUDGEMENT,
            });
            sleep(self.leader_timeout / HEARTBEATS_PER_TIMEOUT).await;
        }
        sender.send_replace(Standbys { is_judged: true, ..Standbys::default() });
        std::future::pending().await
    }

    async fn read_heartbeats(&self) -> Result<Vec<(Registration, Heartbeat)>, StoreError> {
        let others =
            self.read_registry().await?.0.standbys.into_iter().filter(|standby| standby.name != self.name);
        futures::future::try_join_all(others.map(async |standby| {
            let heartbeat = self.store.backend.read_heartbeat(standby.id).await?;
            Ok((standby, heartbeat))
        }))
        .await
    }
}
