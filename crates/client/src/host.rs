//! The handle of a running host.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use uuid::Uuid;

use crate::driver::{Driver, Message, Topology};
use crate::machine::{HostMachine, VolumeKey};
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

    /// Waits up to `io_timeout` until a node serves namespace `nsid`.
    pub async fn open_volume(&self, nsid: u32) -> Result<Volume, Error> {
        let wait = self.wait_for_volume(|topology| Vec::from_iter(topology.keys_by_nsid.get(&nsid).copied()));
        self.apply_timeout(&format!("no node served NSID {nsid}"), wait).await
    }

    /// Waits up to `io_timeout` until a node serves a namespace with `uuid`.
    pub async fn open_volume_by_uuid(&self, uuid: Uuid) -> Result<Volume, Error> {
        let wait = self.wait_for_volume(|topology| {
            let mut volumes = Vec::from_iter(topology.volumes.iter().filter(|(_, info)| info.uuid == uuid));
            volumes.sort_unstable_by_key(|(key, info)| std::cmp::Reverse((info.nsid, **key)));
            volumes.into_iter().map(|(key, _)| *key).collect()
        });
        self.apply_timeout(&format!("no node served UUID {uuid}"), wait).await
    }

    /// Waits up to `io_timeout` until every node in the discovery log is connected.
    pub async fn wait_until_connected(&self) -> Result<(), Error> {
        let mut topology = self.topology.clone();
        let wait = async {
            topology.wait_for(|topology| topology.is_connected).await.map(drop).map_err(|_| Error::Closed)
        };
        self.apply_timeout("not every node was connected", wait).await
    }

    /// Returns the volumes, their paths and the counters.
    pub async fn get_status(&self) -> Result<HostStatus, Error> {
        self.call_driver(Message::GetStatus).await
    }

    /// Closes all connections and fails the requests in progress with [`Error::Closed`].
    pub async fn close(&self) {
        if self.messages.send(Message::Close).is_ok() {
            self.messages.closed().await;
        }
    }

    /// Sends the message that `create_message` builds around a reply channel, and returns the reply.
    async fn call_driver<T>(
        &self,
        create_message: impl FnOnce(oneshot::Sender<T>) -> Message,
    ) -> Result<T, Error> {
        let (sender, reply) = oneshot::channel();
        self.messages.send(create_message(sender)).map_err(|_| Error::Closed)?;
        reply.await.map_err(|_| Error::Closed)
    }

    /// The topology also holds detached volumes, and a node without a controller still reports them. So it takes the
    /// first of the listed volumes that has a usable path.
    async fn wait_for_volume(
        &self,
        list_keys: impl Fn(&Topology) -> Vec<VolumeKey>,
    ) -> Result<Volume, Error> {
        let mut topology = self.topology.clone();
        loop {
            let keys = list_keys(&topology.borrow_and_update());
            for key in keys {
                if self.call_driver(|reply| Message::HasUsablePath(key, reply)).await? {
                    return Ok(Volume::new(self.clone(), key));
                }
            }
            topology.changed().await.map_err(|_| Error::Closed)?;
        }
    }

    async fn apply_timeout<T>(
        &self,
        failure: &str,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        if let Ok(result) = tokio::time::timeout(self.io_timeout, wait).await {
            return result;
        }
        let cause = self.get_status().await?.last_error.unwrap_or_else(|| "none".into());
        Err(Error::Unavailable(format!(
            "{failure} within {:?}; last connection error: {cause}",
            self.io_timeout
        )))
    }
}
