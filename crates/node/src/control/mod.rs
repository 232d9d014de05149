//! The control thread: everything that is not per-request work.
//!
//! It drives the `NodeCore`, accepts and sets up connections (DNS, TLS, handshakes) before
//! it hands them to shards, and runs the shutdown. Shards never wait for it.

pub(crate) mod controller_probe;
mod disks;
mod endpoint;
mod hosts;
mod inventory;
pub(crate) mod lingering_close;
mod links;
mod listeners;
mod machine_cpu;
mod protection;
pub(crate) mod service_manager;
mod stop_marker;
mod stream;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Result, bail};
use rustc_hash::FxHashMap;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{spawn_blocking, spawn_local};
use uuid::Uuid;
use voldrain_node_core::{Config, Exit, NodeCore, Output, Save, ShardCommand};
use voldrain_replication::LinkClass;
use voldrain_transport::Credentials;
use voldrain_types::control::{HEARTBEAT_INTERVAL, Peer, SecretKey, Update};
use voldrain_types::{DemotionVerdict, HostId, NodeId, RunId, Timestamp};

use self::inventory::{InventorySave, save_inventory};
pub(crate) use self::listeners::Listeners;
use self::listeners::accept_connections;
use self::stream::StreamTask;
use crate::additional_disks::{AdditionalDisks, DiskEvents};
use crate::config::NodeConfig;
use crate::data_directory::{DataDirectory, InventoryWriter, SavedInventory, open_inventory};
use crate::disk_paths::DiskPaths;
use crate::disk_space::{FileSystemUsage, SpacePolicy, measure_usage};
use crate::revocations::RevocationFile;
use crate::secret_keys::{SecretKeyFile, open_identity_key};
use crate::shard::{ShardEvent, ShardMessage, ShardSet};

/// What the controller has said about the cluster, as far as connection set-up needs it.
#[derive(Default)]
struct ClusterView {
    cluster: Option<Uuid>,
    /// `None` until the first snapshot of this run.
    node: Option<NodeId>,
    peers: FxHashMap<NodeId, Peer>,
    hosts_by_nqn: FxHashMap<String, HostId>,
}

impl ClusterView {
    fn apply_update(&mut self, update: &Update) {
        self.peers.extend(update.peers.iter().map(|peer| (peer.id, Peer::clone(peer))));
        for node in &update.removed_peers {
            self.peers.remove(node);
        }
        self.hosts_by_nqn.extend(update.hosts.iter().map(|host| (host.host_nqn.clone(), host.id)));
        if !update.removed_hosts.is_empty() {
            self.hosts_by_nqn.retain(|_, host| !update.removed_hosts.contains(host));
        }
    }
}

/// The state that the tasks of the control thread share.
struct Node {
    config: NodeConfig,
    credentials: Option<Credentials>,
    directory: Arc<DataDirectory>,
    /// Writes the inventory of the data directory.
    inventory_writer: InventoryWriter,
    inventory_save_count: Cell<u64>,
    /// The latest save, if the data directory may lack it.
    missed_inventory: RefCell<Option<Arc<SavedInventory>>>,
    secret_keys: Arc<SecretKeyFile>,
    revocations: Option<RevocationFile>,
    identity_key: Option<SecretKey>,
    was_stop_requested: bool,
    shards: ShardSet,
    view: watch::Sender<ClusterView>,
    core: RefCell<NodeCore>,
    core_changed: Notify,
    additional_disks: Rc<RefCell<AdditionalDisks>>,
    disk_paths: RefCell<DiskPaths>,
    data_directory_usage: Cell<FileSystemUsage>,
    space_policy: SpacePolicy,
    cpu_meter: RefCell<machine_cpu::MachineCpuMeter>,
    protection: protection::ProtectionDriver,
}

impl Node {
    /// Passes an event to the core, and wakes `drive_core`.
    fn update_core<T>(&self, handle_event: impl FnOnce(&mut NodeCore, Timestamp) -> T) -> T {
        self.core_changed.notify_one();
        handle_event(&mut self.core.borrow_mut(), self.shards.get_time())
    }
}

pub(crate) struct Storage {
    pub directory: Arc<DataDirectory>,
    pub additional_disks: Rc<RefCell<AdditionalDisks>>,
    pub disk_events: DiskEvents,
}

/// Serves until the node may exit. Must run inside a `LocalSet`.
pub(crate) async fn serve(
    config: NodeConfig,
    credentials: Option<Credentials>,
    Storage { directory, additional_disks, disk_events }: Storage,
    listeners: Listeners,
    run: RunId,
    shards: ShardSet,
    events: mpsc::UnboundedReceiver<ShardEvent>,
) -> Result<Exit> {
    let space_policy = SpacePolicy {
        store_config: config.disk.build_store_config(directory.get_shard_count().into()),
        store_count: directory.get_shard_count(),
        configured_capacity_bytes: config.capacity_bytes,
        overcommit_ratio: config.overcommit_ratio.unwrap_or(1.0),
    };
    let usage = measure_usage(&config.data_directory)?;
    let core_config = Config {
        name: config.name.clone(),
        run,
        failure_domain: config.failure_domain.clone(),
        // Heartbeats add the other disks.
        capacity_bytes: match config.disk_paths.has_data_directory {
            true => space_policy.compute_space(usage, 1).capacity_bytes,
            false => 0,
        },
        shard_count: directory.get_shard_count(),
        replication_endpoint: config
            .replication
            .get_advertised_endpoint(listeners.replication.local_addr()?.port()),
        nvme_endpoint: config.nvme.get_advertised_endpoint(listeners.nvme.local_addr()?.port()),
        software_version: env!("CARGO_PKG_VERSION").to_owned(),
        controllers: config.controllers.clone(),
        shutdown_timeout: config.shutdown_timeout,
        has_ephemeral_disks: config.has_ephemeral_disk,
        random_seed: rand::random(),
    };
    tracing::info!(name = config.name, %run, shard_count = core_config.shard_count, "node started");
    let (inventory_writer, saved) = open_inventory(&config.data_directory, directory.get_claim().id)?;
    let other_inventories = additional_disks.borrow_mut().take_inventories();
    let saved = other_inventories.into_iter().fold(saved, SavedInventory::choose_newer);
    let core = NodeCore::new(core_config, vec![directory.get_claim()], saved.inventory.clone());
    let (protection, statuses) = protection::ProtectionDriver::new(config.backup.clone(), shards.clone());
    let node = Rc::new(Node {
        protection,
        inventory_writer,
        inventory_save_count: Cell::new(saved.save_count),
        missed_inventory: RefCell::new(Some(Arc::new(saved))),
        view: watch::Sender::default(),
        core: RefCell::new(core),
        core_changed: Notify::new(),
        additional_disks,
        disk_paths: RefCell::new(config.disk_paths.clone()),
        data_directory_usage: Cell::new(usage),
        space_policy,
        cpu_meter: RefCell::default(),
        revocations: credentials
            .clone()
            .map(|credentials| RevocationFile::open(&config.data_directory, credentials)),
        secret_keys: Arc::new(SecretKeyFile::open(&config.data_directory)?),
        identity_key: open_identity_key(&config.data_directory),
        was_stop_requested: stop_marker::take_stop_marker(&config.data_directory),
        directory,
        config,
        credentials,
        shards,
    });
    spawn_local(accept_connections(node.clone(), listeners.replication, links::accept_link));
    spawn_local(accept_connections(node.clone(), listeners.nvme, hosts::accept_host));
    if let Some(listener) = listeners.metrics {
        spawn_local(accept_connections(node.clone(), listener, endpoint::serve_connection));
    }
    spawn_local(report_credentials(node.clone()));
    spawn_local(protection::report_statuses(node.clone(), statuses));
    node.report_found_disks();
    spawn_local(disks::handle_disk_events(node.clone(), disk_events));
    spawn_local(disks::measure_data_directory(node.clone()));
    spawn_local(disks::follow_disk_paths(node.clone()));
    spawn_local(inventory::repair_data_directory(node.clone()));
    service_manager::notify("READY=1\nSTATUS=Waiting for a controller");
    // A signal that has been delivered is handled before an exit, and a later one reaches the next run.
    let is_stop_requested = Cell::new(false);
    tokio::select! {
        biased;
        result = handle_signals(&node, &is_stop_requested) => result,
        exit = drive_core(&node) => Ok(match exit {
            Exit::Restart | Exit::SetDataAside if is_stop_requested.get() => Exit::Stop,
            exit => exit,
        }),
        result = handle_shard_events(&node, events) => result,
    }
}

/// Carries out the core's outputs until it exits.
async fn drive_core(node: &Rc<Node>) -> Exit {
    let mut streams = BTreeMap::new();
    loop {
        node.core.borrow_mut().process(node.shards.get_time());
        while let Some(output) = node.core.borrow_mut().poll_output() {
            match output {
                Output::Connect { stream, endpoint_index } => {
                    streams.insert(stream, StreamTask::spawn(node.clone(), stream, endpoint_index));
                }
                Output::Transmit(stream) => streams.get(&stream).into_iter().for_each(StreamTask::transmit),
                Output::Close(stream) => drop(streams.remove(&stream)),
                Output::Shards(command) => send_to_shards(node, command),
                Output::AdmittedDisks(claims) => {
                    node.additional_disks.borrow_mut().set_admitted_disks(claims, &node.shards)
                }
                Output::QueryRepository { request_id, query } => {
                    drop(spawn_local(protection::answer_query(node.clone(), request_id, query)))
                }
                Output::Save(save) => drop(spawn_local(run_save(node.clone(), save))),
                Output::Status(status) => service_manager::notify(&format!("STATUS={status}")),
                Output::Exit(exit) => return exit,
            }
        }
        let deadline = node.core.borrow().get_next_deadline().unwrap_or(Timestamp::MAX);
        let delay = deadline.saturating_sub(node.shards.get_time());
        drop(tokio::time::timeout(delay, node.core_changed.notified()).await);
    }
}

fn send_to_shards(node: &Node, command: ShardCommand) {
    match &command {
        ShardCommand::Snapshot { cluster, node: node_id, update, .. } => {
            let mut view =
                ClusterView { cluster: Some(*cluster), node: Some(*node_id), ..Default::default() };
            view.apply_update(update);
            node.view.send_replace(view);
            node.protection.handle_update(*node_id, update, true);
        }
        ShardCommand::Update(update) => {
            node.view.send_modify(|view| view.apply_update(update));
            node.protection.handle_update(node.view.borrow().node.unwrap_or_default(), update, false);
        }
        ShardCommand::RenewLease { .. } | ShardCommand::EndUnassignedAssociation(_) => {}
        ShardCommand::Verify { volume, .. }
        | ShardCommand::Demotion(DemotionVerdict { volume, .. })
        | ShardCommand::ListAllocation { volume, .. }
        | ShardCommand::ChangeSnapshots { volume, .. } => {
            return node.shards.get_volume_shard(*volume).send(ShardMessage::Command(command));
        }
    }
    node.shards.broadcast(|| ShardMessage::Command(command.clone()));
}

async fn report_credentials(node: Rc<Node>) {
    while let Some(credentials) = &node.credentials {
        node.core.borrow_mut().handle_credential_status(credentials.get_status());
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

async fn run_save(node: Rc<Node>, mut save: Save) {
    let result = match &mut save {
        Save::Inventory(inventory) => {
            save_inventory(&node, InventorySave::Complete(std::mem::take(inventory))).await
        }
        Save::InventoryChanges(changes) => {
            save_inventory(&node, InventorySave::Changes(std::mem::take(changes))).await
        }
        Save::Identity(claims) => {
            let (directory, claims) = (node.directory.clone(), claims.clone());
            // The task fails only while the runtime stops.
            let Ok(result) = spawn_blocking(move || directory.save_claims(&claims)).await else { return };
            result.map_err(|error| format!("{error:#}"))
        }
    };
    node.update_core(|core, now| core.handle_save_result(now, save, result));
}

/// Requests a shutdown at the first signal, and returns at a SIGINT after it.
async fn handle_signals(node: &Node, is_stop_requested: &Cell<bool>) -> Result<Exit> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    is_stop_requested.set(true);
    stop_marker::write_stop_marker(&node.config.data_directory);
    service_manager::notify("STOPPING=1\nSTATUS=Waiting to be retired");
    node.update_core(NodeCore::request_shutdown);
    interrupt.recv().await;
    tracing::warn!("interrupted: this exit counts as a crash");
    Ok(Exit::Stop)
}

async fn handle_shard_events(
    node: &Rc<Node>,
    mut events: mpsc::UnboundedReceiver<ShardEvent>,
) -> Result<Exit> {
    let (connect_requests, receiver) = mpsc::unbounded_channel();
    spawn_local(links::connect_links(node.clone(), receiver));
    while let Some(event) = events.recv().await {
        match event {
            // The copy scheduler limits its own links, and a pause of this machine would delay each paced one.
            ShardEvent::Connect(request) if request.key.class == LinkClass::Bulk => {
                spawn_local(links::connect_link(node.clone(), request));
            }
            ShardEvent::Connect(request) => _ = connect_requests.send(request),
            ShardEvent::CloseHostConnection(stream) => {
                spawn_local(lingering_close::close_connection(stream));
            }
            ShardEvent::Report(mut report) => {
                node.protection.handle_shard_report(&mut report);
                node.update_core(|core, _| core.handle_shard_report(*report))
            }
            ShardEvent::ReadBackup(volume, read) => node.protection.read_backup(volume, read),
            ShardEvent::Exited => break,
        }
    }
    bail!("a shard thread exited")
}
