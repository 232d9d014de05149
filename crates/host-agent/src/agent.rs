//! The level-triggered loop that makes the kernel's controllers match the discovery log.
//!
//! Every pass starts from sysfs, so a restarted agent continues where the last one stopped. Only
//! controllers with this host's NQN are touched, and outside its discovered subsystem only those of a deleted host.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::BytesMut;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use voldrain_client::{DiscoveredNodes, DiscoveryWatcher, Endpoint};
use voldrain_nvme::codec::{ConnectionParameters, Decoder, Pdu, Sender, TransmitQueue};

use crate::deleted_hosts::DeletedHosts;
use crate::former_attachments::FormerAttachments;
use crate::path_monitor::PathMonitor;
use crate::peer_routes::{maintain_routes, remove_routes};
use crate::plan::{
    RemovalReason, find_dependent_device, find_former_controller, find_removal_reason, has_stalled_namespace,
};
use crate::routes::RouteOwner;
use crate::source_addresses::SourceAddresses;
use crate::sysfs::{NvmeController, get_placeholder_secret};
use crate::{Kernel, LinuxKernel, Settings, Sysfs};

/// The interval between passes when the discovery log does not change, and so between retries.
const PASS_INTERVAL: Duration = Duration::from_secs(1);
const NETWORK_TIMEOUT: Duration = Duration::from_secs(2);
const RESOLUTION_LIFETIME: Duration = Duration::from_secs(30);
/// The kernel reconnects to a former address that still answers within this time, unless another node has it now.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(12);
/// The longest time for which an outdated node stays disconnected. Release 0.3.0 would add the former attachment again.
const REATTACHMENT_TIMEOUT: Duration = Duration::from_secs(4);
/// How long after the start only the configured endpoints are asked for a discovery log.
const FALLBACK_DELAY: Duration = Duration::from_secs(2);
/// The longest interval between two attempts on the configured endpoints while the fallback is in use.
const ENDPOINT_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A condition that persists is logged once in this interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Keeps the kernel connected to the nodes in a host's discovery log.
pub struct Agent<K> {
    settings: Settings,
    sysfs: Sysfs,
    kernel: Arc<K>,
    watcher: DiscoveryWatcher,
    /// The configured endpoints and the connected nodes, which may be of another cluster.
    fallback_endpoints: Option<Vec<Endpoint>>,
    /// Asks only the configured endpoints while `watcher` uses the `fallback_endpoints`.
    endpoint_watcher: Option<DiscoveryWatcher>,
    /// The controllers of the last pass, for the `PathMonitor`.
    monitored_controllers: watch::Sender<Arc<[NvmeController]>>,
    resolved: BTreeMap<(String, u16), (SocketAddr, Instant)>,
    /// Each returns its address, whether a node has answered there, and its result.
    connect_tasks: JoinSet<(SocketAddr, bool, anyhow::Result<()>)>,
    connecting: BTreeSet<SocketAddr>,
    /// Since when each controller has had its `RemovalReason`.
    removable_since: BTreeMap<String, (RemovalReason, Instant)>,
    /// The hung controllers that have a device's last path. Each is removed once a second one has that path too.
    hung_names: BTreeSet<String>,
    /// The outdated nodes that were disconnected, each with the time and the NSID that its former attachment blocked.
    outdated_nodes: BTreeMap<SocketAddr, (Instant, u32)>,
    /// Since when a node has answered at each address without being connected there.
    waiting_since: BTreeMap<SocketAddr, Instant>,
    source_addresses: SourceAddresses,
    warned_at: BTreeMap<String, Instant>,
    /// The controllers of an earlier run that still have another secret. `None` before the first pass.
    outdated_controllers: Option<BTreeSet<String>>,
    /// The NSID and size of each path of the last pass.
    namespaces: BTreeSet<(u32, u64)>,
    former_attachments: FormerAttachments,
    deleted_hosts: DeletedHosts,
}

/// Checks that a node answers. The kernel connects under one global lock, so an attempt on a
/// silent node would delay the connections to all others by minutes.
async fn probe_node(address: SocketAddr) -> anyhow::Result<()> {
    timeout(NETWORK_TIMEOUT, exchange_initialization(address)).await.context("the node does not answer")?
}

async fn exchange_initialization(address: SocketAddr) -> anyhow::Result<()> {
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

/// A node would take a second controller for that of a clone, so it must not answer at `former_address`.
async fn connect_node(
    kernel: Arc<impl Kernel>,
    former_address: Option<SocketAddr>,
    options: String,
) -> anyhow::Result<()> {
    if let Some(former_address) = former_address {
        ensure!(probe_node(former_address).await.is_err(), "the node still answers at {former_address}");
    }
    spawn_blocking(move || kernel.connect_controller(&options))
        .await?
        .context("the kernel refused the connection (dmesg has the reason)")
}

/// Linux hangs a controller whose connection ends during a re-authentication, and a new secret starts
/// one only on a live controller. On a hung controller the write itself would block.
async fn can_take_secret(controller: &NvmeController) -> bool {
    if controller.is_live() {
        probe_node(controller.address).await.is_ok()
    } else {
        !controller.is_resetting()
    }
}

fn create_endpoint(address: SocketAddr) -> Endpoint {
    Endpoint { address: address.ip().to_string(), port: address.port() }
}

async fn resolve_endpoint(endpoint: &Endpoint) -> anyhow::Result<SocketAddr> {
    let lookup = tokio::net::lookup_host((endpoint.address.as_str(), endpoint.port));
    // The smallest address, so that a rotating DNS answer does not look like another node.
    timeout(NETWORK_TIMEOUT, lookup).await??.min().context("the name has no address")
}

/// Returns the addresses of those `controllers` that are known to be of the cluster with `endpoints`. One NQN can be a
/// host of several clusters, whose subsystems share no address.
fn list_cluster_addresses(controllers: &[NvmeController], endpoints: &[Endpoint]) -> BTreeSet<SocketAddr> {
    // The Kubernetes node plugin restarts without endpoints.
    if endpoints.is_empty() {
        return controllers.iter().map(|controller| controller.address).collect();
    }
    // The only subsystem is a fallback anyway, so this spares nearly every host a blocking name lookup.
    if controllers.windows(2).all(|pair| pair[0].subsystem_nqn == pair[1].subsystem_nqn) {
        return BTreeSet::new();
    }
    let lookups =
        endpoints.iter().map(|endpoint| (endpoint.address.as_str(), endpoint.port).to_socket_addrs());
    let mut addresses = BTreeSet::from_iter(lookups.flatten().flatten());
    addresses.retain(|address| controllers.iter().any(|controller| controller.address == *address));
    // The second round reaches the present subsystem of a host whose former one is at an endpoint.
    for _ in 0..2 {
        let known = controllers.iter().filter(|controller| addresses.contains(&controller.address));
        let subsystem_nqns = BTreeSet::from_iter(known.map(|controller| &controller.subsystem_nqn));
        let related =
            controllers.iter().filter(|controller| subsystem_nqns.contains(&controller.subsystem_nqn));
        addresses.extend(related.map(|controller| controller.address));
    }
    addresses
}

impl Agent<LinuxKernel> {
    /// Like `run`, and keeps routes to the connected nodes meanwhile, unless the settings turn them off.
    pub async fn run_with_routes(self) -> anyhow::Result<()> {
        if self.settings.args.no_peer_routes {
            remove_routes(RouteOwner::Agent);
            return self.run().await;
        }
        let controllers = self.monitored_controllers.subscribe();
        let list_nodes =
            move || Ok(controllers.borrow().iter().map(|controller| controller.address.ip()).collect());
        tokio::select! {
            result = self.run() => result,
            never = maintain_routes(RouteOwner::Agent, list_nodes) => match never {},
        }
    }
}

impl<K: Kernel> Agent<K> {
    /// Starts discovery at the configured endpoints. The nodes that are already connected are tried after them.
    pub fn new(mut settings: Settings, sysfs: Sysfs, kernel: K) -> anyhow::Result<Self> {
        let mut controllers = sysfs.read_controllers()?;
        controllers.retain(|controller| controller.host_nqn == settings.host_nqn && controller.is_voldrain());
        // Nodes would take connections with another host ID for those of another machine.
        settings.host_id =
            controllers.iter().find_map(|controller| controller.host_id).unwrap_or(settings.host_id);
        let add_endpoints = |addresses: BTreeSet<SocketAddr>| {
            let connected = addresses.into_iter().map(create_endpoint);
            Vec::from_iter(settings.args.discovery.iter().cloned().chain(connected))
        };
        let cluster_addresses = list_cluster_addresses(&controllers, &settings.args.discovery);
        let fallback_endpoints = (cluster_addresses.is_empty() && !controllers.is_empty())
            .then(|| add_endpoints(controllers.iter().map(|controller| controller.address).collect()));
        let endpoints = add_endpoints(cluster_addresses);
        Ok(Self {
            watcher: DiscoveryWatcher::start(settings.create_discovery_config(endpoints))?,
            fallback_endpoints,
            endpoint_watcher: None,
            settings,
            sysfs,
            kernel: Arc::new(kernel),
            monitored_controllers: watch::Sender::default(),
            resolved: BTreeMap::new(),
            connect_tasks: JoinSet::new(),
            connecting: BTreeSet::new(),
            removable_since: BTreeMap::new(),
            hung_names: BTreeSet::new(),
            outdated_nodes: BTreeMap::new(),
            waiting_since: BTreeMap::new(),
            source_addresses: SourceAddresses::default(),
            warned_at: BTreeMap::new(),
            outdated_controllers: None,
            namespaces: BTreeSet::new(),
            former_attachments: FormerAttachments::default(),
            deleted_hosts: DeletedHosts::default(),
        })
    }

    /// Runs until the future is dropped. Failures are logged and retried.
    pub async fn run(mut self) -> anyhow::Result<()> {
        tracing::info!(host_nqn = self.settings.host_nqn, "following the discovery log");
        let monitor =
            PathMonitor::new(self.sysfs.clone(), self.kernel.clone(), self.monitored_controllers.subscribe());
        // A task of its own, because a pass can take seconds. It ends when the set is dropped.
        let _monitor_task = JoinSet::from_iter([monitor.run()]);
        let started_at = Instant::now();
        loop {
            tokio::select! {
                result = self.watcher.wait_for_change() => result?,
                () = sleep(PASS_INTERVAL) => {}
            }
            self.check_followed_cluster()?;
            if let Some(nodes) = self.watcher.get_nodes() {
                if let Err(error) = self.reconcile_controllers(&nodes).await {
                    self.log_warning(format!("{error:#}"));
                }
            } else if let Some(error) = self.watcher.get_last_error().await {
                self.log_warning(format!("no path discovered yet: {error}"));
                if let Some(endpoints) =
                    self.fallback_endpoints.take_if(|_| started_at.elapsed() >= FALLBACK_DELAY)
                {
                    self.start_fallback(endpoints)?;
                }
            }
        }
    }

    fn start_fallback(&mut self, endpoints: Vec<Endpoint>) -> anyhow::Result<()> {
        self.watcher = DiscoveryWatcher::start(self.settings.create_discovery_config(endpoints))?;
        let mut config = self.settings.create_discovery_config(self.settings.args.discovery.clone());
        config.discovery_connection_count = 1;
        config.max_reconnect_interval = ENDPOINT_RETRY_INTERVAL;
        self.endpoint_watcher = Some(DiscoveryWatcher::start(config)?);
        Ok(())
    }

    /// Ends the fallback once a configured endpoint has given a log, so that no node of another cluster stays a candidate.
    fn check_followed_cluster(&mut self) -> anyhow::Result<()> {
        let own = self.endpoint_watcher.as_ref().and_then(DiscoveryWatcher::get_nodes);
        let Some((own, followed)) = own.zip(self.watcher.get_nodes()) else { return Ok(()) };
        self.endpoint_watcher = None;
        let mut endpoints = [self.settings.args.discovery.as_slice(), &own.endpoints].concat();
        if own.subsystem_nqn == followed.subsystem_nqn {
            endpoints.extend(followed.endpoints);
        } else if own.endpoints.iter().any(|endpoint| followed.endpoints.contains(endpoint)) {
            // An outdated node names the subsystem of a deleted host. Clusters share no node.
            return Ok(());
        } else {
            tracing::warn!(
                "leaving subsystem {}, which is not of the --discovery nodes",
                followed.subsystem_nqn
            );
            self.outdated_controllers = None;
        }
        self.watcher = DiscoveryWatcher::start(self.settings.create_discovery_config(endpoints))?;
        Ok(())
    }

    fn log_warning(&mut self, message: String) {
        self.warned_at.retain(|_, warned_at| warned_at.elapsed() < WARNING_INTERVAL);
        self.warned_at.entry(message).or_insert_with_key(|message| {
            tracing::warn!("{message}");
            Instant::now()
        });
    }

    /// Returns this host's controllers of `subsystem_nqn`, and those of voldrain's other subsystems.
    async fn read_own_controllers(
        &self,
        subsystem_nqn: &str,
    ) -> anyhow::Result<(Vec<NvmeController>, Vec<NvmeController>)> {
        let controllers = self.sysfs.scan_controllers().await?.into_iter().filter(|controller| {
            controller.host_nqn == self.settings.host_nqn
                && (controller.subsystem_nqn == subsystem_nqn || controller.is_voldrain())
        });
        Ok(controllers.partition(|controller| controller.subsystem_nqn == subsystem_nqn))
    }

    /// Returns whether it has deleted `controller`. The kernel would wait 60 s for a live one's silent node to shut it
    /// down, so that one only loses its connections, and a later pass deletes it.
    async fn delete_controller(&self, controller: &NvmeController) -> anyhow::Result<bool> {
        if controller.is_live() && probe_node(controller.address).await.is_err() {
            // Without the privilege for this, the kernel's Keep Alive timeout ends them.
            if let Err(error) = self.kernel.abort_connections(controller.address) {
                tracing::debug!("cannot abort the connections of {}: {error}", controller.name);
            }
            return Ok(false);
        }
        let (sysfs, name) = (self.sysfs.clone(), controller.name.clone());
        spawn_blocking(move || sysfs.delete_controller(&name)).await??;
        Ok(true)
    }

    /// Removes one of `others` a pass, so that new connections are not kept waiting.
    async fn remove_deleted_host(
        &mut self,
        controllers: &[NvmeController],
        others: &[NvmeController],
    ) -> anyhow::Result<()> {
        let removable = self.deleted_hosts.list_controllers(&self.kernel, controllers, others);
        let first = removable.into_iter().min_by_key(|controller| controller.paths.is_empty());
        let Some(controller) = first.and_then(|first| self.sysfs.refresh_controller(first)) else {
            return Ok(());
        };
        if !self.delete_controller(&controller).await? {
            return Ok(());
        }
        tracing::info!("disconnected {} of a deleted host from node {}", controller.name, controller.address);
        if controller.paths.is_empty() {
            Ok(())
        } else {
            self.sysfs.rescan_host(&self.settings.host_nqn).await
        }
    }

    async fn reconcile_controllers(&mut self, nodes: &DiscoveredNodes) -> anyhow::Result<()> {
        let (port_ids, is_complete) = self.resolve_endpoints(nodes).await;
        let listed = BTreeSet::from_iter(port_ids.keys().copied());
        // Before sysfs is read, so that a finished connection is not made twice.
        self.collect_connect_results()?;
        let (controllers, others) = self.read_own_controllers(&nodes.subsystem_nqn).await?;
        // A connect of an earlier agent may have finished since the start, and the kernel takes one ID for an NQN.
        self.settings.host_id =
            controllers.iter().find_map(|controller| controller.host_id).unwrap_or(self.settings.host_id);
        // The logs so far may all be outdated, and list no node that has a current one.
        let unlisted = controllers
            .iter()
            .map(|controller| controller.address)
            .filter(|address| !listed.contains(address));
        self.watcher.set_extra_endpoints(unlisted.map(create_endpoint).collect());
        self.monitored_controllers.send_replace(controllers.as_slice().into());
        self.source_addresses.declare_addresses(&self.kernel, &controllers, &listed);
        self.former_attachments.query_controllers(&self.kernel, &controllers);
        self.waiting_since.retain(|address, _| listed.contains(address));
        self.outdated_nodes.retain(|_, (removed_at, nsid)| {
            let mut paths = controllers.iter().flat_map(|controller| &controller.paths);
            removed_at.elapsed() < REATTACHMENT_TIMEOUT && !paths.any(|path| path.nsid == *nsid)
        });
        self.hung_names.retain(|name| {
            controllers.iter().any(|controller| controller.name == *name && controller.is_resetting())
        });
        for (&address, &port_id) in &port_ids {
            let mut existing = controllers.iter().filter(|controller| controller.address == address);
            let is_duplicate = existing.clone().next().is_some();
            if existing.all(|controller| self.hung_names.contains(&controller.name))
                && !self.connecting.contains(&address)
                && !self.outdated_nodes.contains_key(&address)
            {
                // An outdated log lists a node at its former address. Of two, the lower one is preferred.
                let is_shared = nodes.shared_port_ids.contains(&port_id);
                let (aliases, excluded): (BTreeSet<_>, BTreeSet<_>) = listed
                    .iter()
                    .partition(|other| !is_shared && **other != address && port_ids[other] == port_id);
                let former = find_former_controller(port_id, &controllers, &excluded);
                if former.is_some_and(NvmeController::is_live) {
                    self.waiting_since.remove(&address);
                    continue;
                }
                if aliases.range(address..).any(|alias| self.connecting.contains(alias)) {
                    continue;
                }
                let is_overdue = self
                    .waiting_since
                    .get(&address)
                    .is_some_and(|since| since.elapsed() >= RECONNECT_TIMEOUT);
                let former_address = (former.map(|former| former.address))
                    .or(aliases.range(..address).next().copied())
                    .filter(|_| !is_overdue);
                let mut options = self.settings.format_connect_options(&nodes.subsystem_nqn, address)?;
                if self.settings.secret.is_none() && self.kernel.accepts_secret() {
                    write!(options, ",dhchap_secret={}", get_placeholder_secret())?;
                }
                if is_duplicate {
                    options.push_str(",duplicate_connect");
                }
                let kernel = self.kernel.clone();
                self.connecting.insert(address);
                self.connect_tasks.spawn(async move {
                    match probe_node(address).await {
                        Ok(()) => (address, true, connect_node(kernel, former_address, options).await),
                        Err(error) => (address, false, Err(error)),
                    }
                });
            }
        }
        if has_stalled_namespace(&controllers) {
            self.watcher.refresh_connection();
        }
        self.rescan_after_removal(&controllers).await?;
        self.apply_secret(&controllers).await;
        if is_complete {
            self.remove_controllers(&nodes.subsystem_nqn, &controllers, &listed).await?;
        }
        self.remove_deleted_host(&controllers, &others).await
    }

    /// Rescans once an NSID, or one of its sizes, has left the last path. Linux disables a path while the device has
    /// another size, which a node of release 0.3.0 can cause, and enables it only when it scans that path.
    async fn rescan_after_removal(&mut self, controllers: &[NvmeController]) -> anyhow::Result<()> {
        let paths = controllers.iter().flat_map(|controller| &controller.paths);
        let namespaces = paths.map(|path| (path.nsid, path.size_bytes)).collect();
        if std::mem::replace(&mut self.namespaces, namespaces).is_subset(&self.namespaces) {
            return Ok(());
        }
        self.sysfs.rescan_host(&self.settings.host_nqn).await
    }

    /// Returns the address and port ID of each node, and whether every node has an address.
    async fn resolve_endpoints(&mut self, nodes: &DiscoveredNodes) -> (BTreeMap<SocketAddr, u16>, bool) {
        let endpoints = &nodes.endpoints;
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
        let port_ids = (endpoints.iter().zip(&nodes.port_ids))
            .filter_map(|(endpoint, port_id)| Some((self.resolved.get(&get_key(endpoint))?.0, *port_id)));
        (port_ids.collect(), is_complete)
    }

    fn collect_connect_results(&mut self) -> anyhow::Result<()> {
        while let Some(outcome) = self.connect_tasks.try_join_next() {
            let (address, has_answered, result) = outcome?;
            self.connecting.remove(&address);
            if has_answered && result.is_err() {
                self.waiting_since.entry(address).or_insert_with(Instant::now);
            } else {
                self.waiting_since.remove(&address);
            }
            match result {
                Ok(()) => tracing::info!(%address, "connected"),
                Err(error) => self.log_warning(format!("cannot connect to {address}: {error:#}")),
            }
        }
        Ok(())
    }

    /// Gives the controllers of an earlier run the current secret, which they need to reconnect.
    async fn apply_secret(&mut self, controllers: &[NvmeController]) {
        let Some(secret) = self.settings.secret.as_ref().map(|secret| secret.to_text()) else { return };
        let previous_names = self.outdated_controllers.take();
        let mut checks: FuturesUnordered<_> = (controllers.iter())
            .filter(|controller| previous_names.as_ref().is_none_or(|names| names.contains(&controller.name)))
            .filter(|controller| {
                !controller.lacks_secret && !self.sysfs.has_secret(&controller.name, &secret)
            })
            .map(|controller| async move { (&controller.name, can_take_secret(controller).await) })
            .collect();
        let mut remaining_names = BTreeSet::new();
        while let Some((name, can_take_secret)) = checks.next().await {
            if !can_take_secret {
                remaining_names.insert(name.clone());
            } else if let Err(error) = self.sysfs.set_secret(name, &secret) {
                self.log_warning(format!("cannot update the secret: {error:#}"));
            }
        }
        self.outdated_controllers = Some(remaining_names);
    }

    /// Removes a controller that has a `RemovalReason` and that no device needs. A later pass connects a listed node again.
    async fn remove_controllers(
        &mut self,
        subsystem_nqn: &str,
        controllers: &[NvmeController],
        listed: &BTreeSet<SocketAddr>,
    ) -> anyhow::Result<()> {
        let has_secret = self.settings.secret.is_some();
        let find_reason = |controller: &NvmeController, controllers: &[NvmeController]| {
            find_removal_reason(controller, controllers, listed, &self.former_attachments, has_secret)
        };
        let removable = controllers.iter().filter_map(|controller| {
            let reason = find_reason(controller, controllers)?;
            let previous = self.removable_since.get(&controller.name).filter(|(former, _)| *former == reason);
            Some((controller.name.clone(), previous.copied().unwrap_or((reason, Instant::now()))))
        });
        self.removable_since = removable.collect();
        for controller in controllers {
            let Some(&(reason, since)) = self.removable_since.get(&controller.name) else { continue };
            if reason.needs_delay() && since.elapsed() < self.settings.args.removal_delay {
                continue;
            }
            // A pass can take seconds, so each decision uses the current paths.
            let (controllers, _) = self.read_own_controllers(subsystem_nqn).await?;
            let is_same = |current: &&NvmeController| {
                (&current.name, current.address) == (&controller.name, controller.address)
            };
            let Some(controller) = controllers.iter().find(is_same).filter(|current| {
                find_removal_reason(current, &controllers, listed, &self.former_attachments, has_secret)
                    == Some(reason)
            }) else {
                continue;
            };
            let description = reason.describe(controller);
            if let Some(device) =
                find_dependent_device(controller, &controllers, listed, &self.former_attachments)
            {
                if has_secret
                    && controller.is_resetting()
                    && since.elapsed() >= self.settings.args.removal_delay
                {
                    self.hung_names.insert(controller.name.clone());
                }
                self.log_warning(format!("keeping {description}: /dev/{device} needs it"));
                continue;
            }
            if !self.delete_controller(controller).await? {
                break;
            }
            tracing::info!("disconnected {description}");
            self.removable_since.remove(&controller.name);
            let blocked_nsid =
                controller.paths.iter().find_map(|path| self.former_attachments.find_blocked_nsid(path));
            if let Some(nsid) = blocked_nsid.filter(|_| controller.is_live()) {
                self.outdated_nodes.insert(controller.address, (Instant::now(), nsid));
            }
            // One removal a pass, so that new connections are not kept waiting.
            break;
        }
        Ok(())
    }
}
