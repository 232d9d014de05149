//! The control thread: everything that is not per-request work.
//!
//! It keeps the stream to the controller, accepts and sets up connections (DNS, TLS, handshakes) before
//! it hands them to shards, and runs the shutdown. Shards never wait for it.

mod endpoint;
mod hosts;
mod links;
mod listeners;
mod persistence;
mod report;
mod service_manager;
mod stream;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rustc_hash::FxHashMap;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::spawn_local;
use uuid::Uuid;
use voldrain_transport::Credentials;
use voldrain_types::control::{Hello, Inventory, Peer, Update};
use voldrain_types::{HostId, NodeId, RunId, StoreRevision};

pub(crate) use self::listeners::Listeners;
use self::listeners::accept_connections;
use crate::config::NodeConfig;
use crate::data_directory::DataDirectory;
use crate::shard::{ShardEvent, ShardSet};

/// What the controller has said about the cluster, as far as connection set-up needs it.
#[derive(Default)]
struct ClusterView {
    cluster: Option<Uuid>,
    /// `None` until the first snapshot of this run.
    node: Option<NodeId>,
    peers: FxHashMap<NodeId, Peer>,
    hosts_by_nqn: FxHashMap<String, HostId>,
    /// Until the first snapshot of this run, the one that an earlier run saved.
    inventory: Option<Inventory>,
}

impl ClusterView {
    fn apply_update(&mut self, update: &Update) {
        self.inventory.iter_mut().for_each(|inventory| inventory.apply_update(update));
        self.peers.extend(update.peers.iter().map(|peer| (peer.id, peer.clone())));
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
    shards: ShardSet,
    view: watch::Sender<ClusterView>,
    seen_revision: watch::Sender<StoreRevision>,
    last_heartbeat_ms: Cell<Option<u64>>,
    outbox: RefCell<report::Outbox>,
    outbox_changed: Notify,
    has_controller: Cell<bool>,
    is_shutting_down: Cell<bool>,
    shutdown_permitted: Notify,
}

/// Serves until the node may exit. Must run inside a `LocalSet`.
pub(crate) async fn serve(
    config: NodeConfig,
    credentials: Option<Credentials>,
    directory: Arc<DataDirectory>,
    listeners: Listeners,
    run: RunId,
    shards: ShardSet,
    events: mpsc::UnboundedReceiver<ShardEvent>,
) -> Result<()> {
    let hello = Hello {
        inventory: None,
        last_heartbeat_ms: None,
        name: config.name.clone(),
        run,
        cluster: directory.get_initial_cluster(),
        seen_revision: directory.get_initial_revision(),
        failure_domain: config.failure_domain.clone(),
        capacity_bytes: config.capacity_bytes.map_or_else(|| directory.get_file_system_bytes(), Ok)?,
        shard_count: directory.get_shard_count(),
        replication_endpoint: config
            .replication
            .get_advertised_endpoint(listeners.replication.local_addr()?.port()),
        nvme_endpoint: config.nvme.get_advertised_endpoint(listeners.nvme.local_addr()?.port()),
        software_version: env!("CARGO_PKG_VERSION").to_owned(),
    };
    tracing::info!(name = hello.name, %run, shard_count = hello.shard_count, "node started");
    let node = Rc::new(Node {
        view: watch::Sender::new(ClusterView {
            cluster: hello.cluster,
            inventory: directory.load_inventory()?,
            ..Default::default()
        }),
        seen_revision: watch::Sender::new(hello.seen_revision),
        last_heartbeat_ms: Cell::new(None),
        outbox: RefCell::new(report::Outbox::new(hello.shard_count)),
        outbox_changed: Notify::new(),
        has_controller: Cell::new(false),
        is_shutting_down: Cell::new(false),
        shutdown_permitted: Notify::new(),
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
    spawn_local(persistence::save_revisions(node.clone()));
    spawn_local(persistence::save_inventories(node.clone()));
    service_manager::notify("READY=1\nSTATUS=Waiting for a controller");
    let result = tokio::select! {
        result = stream::follow_controllers(&node, hello) => result,
        result = handle_shard_events(&node, events) => result,
        result = wait_for_shutdown(&node) => result,
    };
    let saved = node
        .directory
        .write_revision(*node.seen_revision.borrow())
        .and_then(|()| node.directory.sync_revision());
    result.and(saved.context("cannot save the seen revision"))
}

async fn wait_for_shutdown(node: &Node) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    if node.view.borrow().node.is_none() {
        return Ok(());
    }
    let timeout = node.config.shutdown_timeout;
    tracing::info!(?timeout, "shutdown requested: serving until the controller retires this node");
    service_manager::notify("STOPPING=1\nSTATUS=Waiting to be retired");
    node.is_shutting_down.set(true);
    node.outbox_changed.notify_one();
    tokio::select! {
        () = node.shutdown_permitted.notified() => tracing::info!("shutdown permitted"),
        () = tokio::time::sleep(timeout) => {
            tracing::warn!(?timeout, "not retired within shutdown_timeout: this exit counts as a crash");
        }
        _ = interrupt.recv() => tracing::warn!("interrupted: this exit counts as a crash"),
    }
    Ok(())
}

async fn handle_shard_events(node: &Rc<Node>, mut events: mpsc::UnboundedReceiver<ShardEvent>) -> Result<()> {
    while let Some(event) = events.recv().await {
        match event {
            ShardEvent::Connect(request) => {
                spawn_local(links::connect_link(node.clone(), request));
            }
            ShardEvent::Report(report) => {
                node.outbox.borrow_mut().add_report(report);
                node.outbox_changed.notify_one();
            }
            ShardEvent::Exited => break,
        }
    }
    bail!("a shard thread exited")
}
