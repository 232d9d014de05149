//! The handle of a running host.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use uuid::Uuid;

use crate::driver::{Driver, Message, Topology};
use crate::machine::HostMachine;
use crate::{Error, HostConfig, HostStatus, Volume};

/// One NVMe host. Clones share it, and it closes when the last `Host` and [`Volume`] are dropped.
#[derive(Clone, Debug)]
pub struct Host {
    /// Unbounded because the task drains it on every turn, and the state machine bounds requests.
    pub(crate) messages: mpsc::UnboundedSender<Message>,
    pub(crate) topology: watch::Receiver<Topology>,
    io_timeout: Duration,
}

impl Host {
    /// Spawns the host's task on the current tokio runtime. Connections are made in the background.
    ///
    /// # Panics
    ///
    /// Panics outside a tokio runtime.
    pub fn start(config: HostConfig) -> Result<Self, Error> {
        let io_timeout = config.io_timeout;
        Ok(Self::spawn_driver(HostMachine::new(config, rand::random(), Duration::ZERO)?, io_timeout))
    }

    pub(crate) fn spawn_driver(machine: HostMachine, io_timeout: Duration) -> Self {
        let (messages, message_receiver) = mpsc::unbounded_channel();
        let (topology_sender, topology) = watch::channel(Topology::default());
        tokio::spawn(Driver::new(machine, message_receiver, topology_sender));
        Self { messages, topology, io_timeout }
    }

    /// Waits up to `io_timeout` until a node reports namespace `nsid`.
    pub async fn open_volume(&self, nsid: u32) -> Result<Volume, Error> {
        let key = self
            .wait_for_topology(&format!("no node reported NSID {nsid}"), |topology| {
                topology.keys_by_nsid.get(&nsid).copied()
            })
            .await?;
        Ok(Volume::new(self.clone(), key))
    }

    /// Waits up to `io_timeout` until a node reports a namespace with `uuid`.
    pub async fn open_volume_by_uuid(&self, uuid: Uuid) -> Result<Volume, Error> {
        let key = self
            .wait_for_topology(&format!("no node reported UUID {uuid}"), |topology| {
                topology.volumes.iter().filter(|(_, info)| info.uuid == uuid).map(|(key, _)| *key).max()
            })
            .await?;
        Ok(Volume::new(self.clone(), key))
    }

    /// Waits up to `io_timeout` until every node in the discovery log is connected.
    pub async fn wait_until_connected(&self) -> Result<(), Error> {
        self.wait_for_topology("not every node was connected", |topology| topology.is_connected.then_some(()))
            .await
    }

    /// Returns the volumes, their paths and the counters.
    pub async fn get_status(&self) -> Result<HostStatus, Error> {
        let (reply, status) = oneshot::channel();
        self.messages.send(Message::GetStatus(reply)).map_err(|_| Error::Closed)?;
        status.await.map_err(|_| Error::Closed)
    }

    /// Closes all connections and fails the requests in progress with [`Error::Closed`].
    pub async fn close(&self) {
        if self.messages.send(Message::Close).is_ok() {
            self.messages.closed().await;
        }
    }

    async fn wait_for_topology<T>(
        &self,
        failure: &str,
        find_value: impl Fn(&Topology) -> Option<T>,
    ) -> Result<T, Error> {
        let mut topology = self.topology.clone();
        let wait = async {
            let current = topology.wait_for(|current| find_value(current).is_some()).await.ok()?;
            find_value(&current)
        };
        if let Ok(value) = tokio::time::timeout(self.io_timeout, wait).await {
            return value.ok_or(Error::Closed);
        }
        let cause = self.get_status().await?.last_error.unwrap_or_else(|| "none".into());
        Err(Error::Unavailable(format!(
            "{failure} within {:?}; last connection error: {cause}",
            self.io_timeout
        )))
    }
}
