//! The level-triggered loop that makes the kernel's controllers match the discovery log.
//!
//! Every pass starts from sysfs, so a restarted agent continues where the last one stopped. Only
//! controllers with this host's NQN and its discovered subsystem are touched.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::BytesMut;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use voldrain_client::{DiscoveredNodes, DiscoveryWatcher, Endpoint};
use voldrain_nvme::codec::{ConnectionParameters, Decoder, Pdu, Sender, TransmitQueue};

use crate::plan::{find_dependent_device, has_stalled_namespace};
use crate::sysfs::NvmeController;
use crate::{Kernel, Settings, Sysfs};

/// The interval between passes when the discovery log does not change, and so between retries.
const PASS_INTERVAL: Duration = Duration::from_secs(1);
const NETWORK_TIMEOUT: Duration = Duration::from_secs(2);
const RESOLUTION_LIFETIME: Duration = Duration::from_secs(30);
/// A condition that persists is logged once in this interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Keeps the kernel connected to the nodes in a host's discovery log.
pub struct Agent<K> {
    settings: Settings,
    sysfs: Sysfs,
    kernel: Arc<K>,
    watcher: DiscoveryWatcher,
    resolved: BTreeMap<(String, u16), (SocketAddr, Instant)>,
    connect_tasks: JoinSet<(SocketAddr, anyhow::Result<()>)>,
    connecting: BTreeSet<SocketAddr>,
    unlisted_since: BTreeMap<SocketAddr, Instant>,
    warned_at: BTreeMap<String, Instant>,
    has_applied_secret: bool,
}

/// Checks that a node answers. The kernel connects under one global lock, so an attempt on a
/// silent node would delay the connections to all others by minutes.
async fn probe_node(address: SocketAddr) -> anyhow::Result<()> {
    let mut stream = TcpStream::connect(address).await?;
    let mut output = TransmitQueue::default();
    output.push(Pdu::InitializeRequest(ConnectionParameters::default()));
    stream.write_all_buf(&mut output).await?;
    let mut decoder = Decoder::new(Sender::Controller, 0);
    let mut input = BytesMut::new();
    while decoder.decode(&mut input)?.is_none() {
        ensure!(stream.read_buf(&mut input).await? > 0, "the node closed the connection");
    }
    Ok(())
}

async fn connect_node(kernel: Arc<impl Kernel>, address: SocketAddr, options: String) -> anyhow::Result<()> {
    timeout(NETWORK_TIMEOUT, probe_node(address)).await.context("the node does not answer")??;
    spawn_blocking(move || kernel.connect_controller(&options))
        .await?
        .context("the kernel refused the connection (dmesg has the reason)")
}

async fn resolve_endpoint(endpoint: &Endpoint) -> anyhow::Result<SocketAddr> {
    let lookup = tokio::net::lookup_host((endpoint.address.as_str(), endpoint.port));
    // The smallest address, so that a rotating DNS answer does not look like another node.
    timeout(NETWORK_TIMEOUT, lookup).await??.min().context("the name has no address")
}

impl<K: Kernel> Agent<K> {
    /// Starts discovery, at the configured endpoints and at the nodes that are already connected.
    pub fn new(settings: Settings, sysfs: Sysfs, kernel: K) -> anyhow::Result<Self> {
        let mut endpoints = settings.args.discovery.clone();
        for controller in sysfs.read_controllers()? {
            if controller.host_nqn == settings.host_nqn && controller.is_voldrain() {
                let address = controller.address;
                endpoints.push(Endpoint { address: address.ip().to_string(), port: address.port() });
            }
        }
        Ok(Self {
            watcher: DiscoveryWatcher::start(settings.create_discovery_config(endpoints))?,
            settings,
            sysfs,
            kernel: Arc::new(kernel),
            resolved: BTreeMap::new(),
            connect_tasks: JoinSet::new(),
            connecting: BTreeSet::new(),
            unlisted_since: BTreeMap::new(),
            warned_at: BTreeMap::new(),
            has_applied_secret: false,
        })
    }

    /// Runs until the future is dropped. Failures are logged and retried.
    pub async fn run(mut self) -> anyhow::Result<()> {
        tracing::info!(host_nqn = self.settings.host_nqn, "following the discovery log");
        loop {
            tokio::select! {
                result = self.watcher.wait_for_change() => result?,
                () = sleep(PASS_INTERVAL) => {}
            }
            if let Some(nodes) = self.watcher.get_nodes() {
                if let Err(error) = self.reconcile_controllers(&nodes).await {
                    self.log_warning(format!("{error:#}"));
                }
            } else if let Some(error) = self.watcher.get_last_error().await {
                self.log_warning(format!("no path discovered yet: {error}"));
            }
        }
    }

    fn log_warning(&mut self, message: String) {
        self.warned_at.retain(|_, warned_at| warned_at.elapsed() < WARNING_INTERVAL);
        self.warned_at.entry(message).or_insert_with_key(|message| {
            tracing::warn!("{message}");
            Instant::now()
        });
    }

    fn read_own_controllers(&self, subsystem_nqn: &str) -> anyhow::Result<Vec<NvmeController>> {
        let mut controllers = self.sysfs.read_controllers()?;
        controllers.retain(|controller| {
            controller.host_nqn == self.settings.host_nqn && controller.subsystem_nqn == subsystem_nqn
        });
        Ok(controllers)
    }

    async fn reconcile_controllers(&mut self, nodes: &DiscoveredNodes) -> anyhow::Result<()> {
        let (listed, is_complete) = self.resolve_endpoints(&nodes.endpoints).await;
        // Before sysfs is read, so that a finished connection is not made twice.
        self.collect_connect_results()?;
        let controllers = self.read_own_controllers(&nodes.subsystem_nqn)?;
        for &address in &listed {
            if !controllers.iter().any(|controller| controller.address == address)
                && !self.connecting.contains(&address)
            {
                let options = self.settings.format_connect_options(&nodes.subsystem_nqn, address)?;
                let kernel = self.kernel.clone();
                self.connecting.insert(address);
                self.connect_tasks
                    .spawn(async move { (address, connect_node(kernel, address, options).await) });
            }
        }
        if has_stalled_namespace(&controllers) {
            self.watcher.refresh_connection();
        }
        self.apply_secret(&controllers);
        if is_complete {
            self.remove_unlisted_controllers(&nodes.subsystem_nqn, &controllers, &listed).await?;
        }
        Ok(())
    }

    /// Returns the addresses of `endpoints`, and whether every endpoint has one.
    async fn resolve_endpoints(&mut self, endpoints: &[Endpoint]) -> (BTreeSet<SocketAddr>, bool) {
        let get_key = |endpoint: &Endpoint| (endpoint.address.clone(), endpoint.port);
        self.resolved.retain(|_, (_, resolved_at)| resolved_at.elapsed() < RESOLUTION_LIFETIME);
        let missing: Vec<_> =
            endpoints.iter().filter(|endpoint| !self.resolved.contains_key(&get_key(endpoint))).collect();
        let results = join_all(missing.iter().map(|endpoint| resolve_endpoint(endpoint))).await;
        let is_complete = results.iter().all(Result::is_ok);
        for (endpoint, result) in missing.into_iter().zip(results) {
            match result {
                Ok(address) => drop(self.resolved.insert(get_key(endpoint), (address, Instant::now()))),
                Err(error) => self.log_warning(format!("cannot resolve {:?}: {error:#}", endpoint.address)),
            }
        }
        (
            endpoints.iter().filter_map(|endpoint| Some(self.resolved.get(&get_key(endpoint))?.0)).collect(),
            is_complete,
        )
    }

    fn collect_connect_results(&mut self) -> anyhow::Result<()> {
        while let Some(outcome) = self.connect_tasks.try_join_next() {
            let (address, result) = outcome?;
            self.connecting.remove(&address);
            match result {
                Ok(()) => tracing::info!(%address, "connected"),
                Err(error) => self.log_warning(format!("cannot connect to {address}: {error:#}")),
            }
        }
        Ok(())
    }

    /// Gives the controllers of an earlier run the current secret, which they need to reconnect.
    fn apply_secret(&mut self, controllers: &[NvmeController]) {
        if std::mem::replace(&mut self.has_applied_secret, true) {
            return;
        }
        let Some(secret) = self.settings.secret.as_ref().map(|secret| secret.to_text()) else { return };
        for controller in controllers {
            if let Err(error) = self.sysfs.write_attribute(&controller.name, "dhchap_secret", &secret) {
                self.log_warning(format!("cannot update the secret: {error:#}"));
            }
        }
    }

    async fn remove_unlisted_controllers(
        &mut self,
        subsystem_nqn: &str,
        controllers: &[NvmeController],
        listed: &BTreeSet<SocketAddr>,
    ) -> anyhow::Result<()> {
        let unlisted: BTreeSet<SocketAddr> = controllers
            .iter()
            .map(|controller| controller.address)
            .filter(|address| !listed.contains(address))
            .collect();
        self.unlisted_since.retain(|address, _| unlisted.contains(address));
        for address in unlisted {
            if self.unlisted_since.entry(address).or_insert_with(Instant::now).elapsed()
                < self.settings.args.removal_delay
            {
                continue;
            }
            // A removal takes seconds, so each decision uses the current paths.
            let controllers = self.read_own_controllers(subsystem_nqn)?;
            let Some(controller) = controllers.iter().find(|controller| controller.address == address) else {
                continue;
            };
            if let Some(device) = find_dependent_device(controller, &controllers, listed) {
                self.log_warning(format!(
                    "keeping {} to unlisted node {address}: /dev/{device} needs it",
                    controller.name
                ));
                continue;
            }
            let (sysfs, name) = (self.sysfs.clone(), controller.name.clone());
            spawn_blocking(move || sysfs.write_attribute(&name, "delete_controller", "1")).await??;
            tracing::info!(%address, controller = controller.name, "disconnected");
            // One removal a pass, so that new connections are not kept waiting.
            break;
        }
        Ok(())
    }
}
