//! The stream to the leading controller.
//!
//! All endpoints are tried at once, and the first to send an acceptable snapshot is followed. When it
//! falls silent the node keeps the stream, because closing it would look like a crash to a controller
//! that is only slow, and tries the other endpoints meanwhile.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{Sink, SinkExt, StreamExt};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, sleep, timeout};
use uuid::Uuid;
use voldrain_transport::{Identity, MessageStream, Preamble};
use voldrain_types::NodeId;
use voldrain_types::control::{
    ControllerMessage, Endpoint, HEARTBEAT_INTERVAL, Hello, Inventory, NodeMessage, Update,
};

use super::{ClusterView, Node, service_manager};
use crate::shard::ShardMessage;

/// After this much silence the other controllers are tried.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// After this much silence the stream is closed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);

type ControlStream = MessageStream<ControllerMessage, NodeMessage>;

/// A stream and the snapshot with which it began.
struct Session {
    endpoint_index: usize,
    stream: ControlStream,
    cluster: Uuid,
    node: NodeId,
    update: Update,
}

/// Returns only with an error that needs a restart of the process.
pub(super) async fn follow_controllers(node: &Node, hello: Hello) -> Result<()> {
    let mut session = find_leader(node, &hello, None).await;
    loop {
        let Session { endpoint_index, stream, cluster, node: node_id, update } = session;
        let Endpoint { address, port } = &node.config.controllers[endpoint_index];
        tracing::info!(address, port, revision = %update.revision, "following a controller");
        apply_snapshot(node, cluster, node_id, update).await?;
        node.has_controller.set(true);
        let (sink, mut source) = stream.split();
        let is_silent = watch::Sender::new(false);
        let result = tokio::select! {
            biased;
            Err(error) = receive_messages(node, &mut source, &is_silent) => Err(error),
            Err(error) = send_messages(node, sink) => Err(error),
            session = find_replacement(node, &hello, endpoint_index, is_silent.subscribe()) => Ok(session),
        };
        drop(source);
        session = match result {
            // The silent controller may have sent newer updates while the replacement was set up.
            Ok(session) if session.update.revision >= *node.seen_revision.borrow() => session,
            Ok(_) => find_leader(node, &hello, None).await,
            Err(error) => {
                tracing::warn!(address, port, error = format!("{error:#}"), "lost the controller");
                node.has_controller.set(false);
                find_leader(node, &hello, None).await
            }
        };
    }
}

async fn find_replacement(
    node: &Node,
    hello: &Hello,
    current_index: usize,
    mut is_silent: watch::Receiver<bool>,
) -> Session {
    loop {
        drop(is_silent.wait_for(|is_silent| *is_silent).await);
        tokio::select! {
            session = find_leader(node, hello, Some(current_index)) => return session,
            _ = is_silent.wait_for(|is_silent| !is_silent) => {}
        }
    }
}

async fn find_leader(node: &Node, hello: &Hello, excluded_index: Option<usize>) -> Session {
    let indexes = (0..node.config.controllers.len()).filter(|index| Some(*index) != excluded_index);
    let mut attempts: FuturesUnordered<_> = indexes.map(|index| retry_endpoint(node, hello, index)).collect();
    match attempts.next().await {
        Some(session) => session,
        None => std::future::pending().await,
    }
}

async fn retry_endpoint(node: &Node, hello: &Hello, endpoint_index: usize) -> Session {
    let (mut delay, mut logged_error) = (MIN_RETRY_DELAY, String::new());
    let mut was_refused = false;
    loop {
        sleep(delay.mul_f64(rand::random_range(0.25..1.0))).await;
        delay = (delay * 2).min(MAX_RETRY_DELAY);
        let error = match open_session(node, hello, endpoint_index, &mut was_refused).await {
            Ok(session) => return session,
            Err(error) => format!("{error:#}"),
        };
        if error != logged_error {
            let Endpoint { address, port } = &node.config.controllers[endpoint_index];
            tracing::warn!(address, port, error, "cannot follow this controller, retrying");
            if !node.has_controller.get() {
                service_manager::notify(&format!("STATUS=No controller: {}", error.replace('\n', " ")));
            }
            logged_error = error;
        }
    }
}

async fn open_session(
    node: &Node,
    hello: &Hello,
    endpoint_index: usize,
    was_refused: &mut bool,
) -> Result<Session> {
    let Endpoint { address, port } = &node.config.controllers[endpoint_index];
    let credentials = node.credentials.as_ref();
    let mut stream =
        voldrain_transport::connect((address.as_str(), *port), credentials, Identity::Controller).await?;
    voldrain_transport::exchange_preamble(&mut stream, Preamble::CONTROL).await?;
    let mut stream: ControlStream = voldrain_transport::frame_messages(stream);
    let own_cluster = node.view.borrow().cluster;
    let seen_revision = *node.seen_revision.borrow();
    let inventory =
        std::mem::take(was_refused).then(|| node.view.borrow().inventory.clone()).flatten().map(Box::new);
    let last_heartbeat_ms = node.last_heartbeat_ms.get();
    stream
        .send(NodeMessage::Hello(Hello {
            cluster: own_cluster,
            seen_revision,
            last_heartbeat_ms,
            inventory,
            ..hello.clone()
        }))
        .await?;
    loop {
        let message = timeout(SILENCE_TIMEOUT, stream.next()).await.context("no snapshot arrived")?;
        match message.context("the controller closed the stream")?? {
            ControllerMessage::Snapshot { cluster, node: node_id, update } => {
                if let Some(own_cluster) = own_cluster.filter(|own_cluster| *own_cluster != cluster) {
                    bail!("the data directory belongs to cluster {own_cluster}, the controller to {cluster}");
                }
                ensure!(
                    update.revision >= seen_revision,
                    "the snapshot has revision {}, and this node has seen {seen_revision}: the control \
                     store was rolled back",
                    update.revision
                );
                return Ok(Session { endpoint_index, stream, cluster, node: node_id, update });
            }
            ControllerMessage::Heartbeat { .. } => {}
            ControllerMessage::Refused { reason } => {
                *was_refused = true;
                bail!("refused: {reason}")
            }
            _ => bail!("the controller sent another message before the snapshot"),
        }
    }
}

async fn apply_snapshot(node: &Node, cluster: Uuid, node_id: NodeId, update: Update) -> Result<()> {
    let (previous_cluster, previous_id) = (node.view.borrow().cluster, node.view.borrow().node);
    if let Some(previous_id) = previous_id.filter(|previous_id| *previous_id != node_id) {
        bail!("node {previous_id} was removed from the cluster and is now node {node_id}: restart it");
    }
    if previous_cluster.is_none() {
        let directory = node.directory.clone();
        let result = tokio::task::spawn_blocking(move || directory.save_cluster(cluster)).await?;
        result.context("cannot record the cluster in the data directory")?;
    }
    let inventory = Some(Inventory::new(node_id));
    let mut view =
        ClusterView { cluster: Some(cluster), node: Some(node_id), inventory, ..Default::default() };
    view.apply_update(&update);
    node.view.send_replace(view);
    node.seen_revision.send_replace(update.revision);
    let snapshot_number = node.outbox.borrow_mut().start_snapshot();
    let update = Arc::new(update);
    node.shards.broadcast(|| ShardMessage::Snapshot {
        node: node_id,
        snapshot_number,
        update: update.clone(),
    });
    service_manager::notify("STATUS=Serving");
    Ok(())
}

async fn receive_messages(
    node: &Node,
    source: &mut (impl futures::Stream<Item = std::io::Result<ControllerMessage>> + Unpin),
    is_silent: &watch::Sender<bool>,
) -> Result<()> {
    loop {
        let message = match timeout(SUSPICION_TIMEOUT, source.next()).await {
            Ok(message) => message,
            Err(_) => {
                is_silent.send_replace(true);
                let message = timeout(SILENCE_TIMEOUT, source.next()).await.context("it is silent")?;
                is_silent.send_replace(false);
                message
            }
        };
        match message.context("it closed the stream")?? {
            ControllerMessage::Update(update) => {
                let seen_revision = *node.seen_revision.borrow();
                ensure!(
                    update.revision >= seen_revision,
                    "revision {} follows {seen_revision}",
                    update.revision
                );
                node.seen_revision.send_replace(update.revision);
                node.view.send_modify(|view| view.apply_update(&update));
                let update = Arc::new(update);
                node.shards.broadcast(|| ShardMessage::Update(update.clone()));
            }
            ControllerMessage::Verify { request_id, volume } => {
                node.shards.get_volume_shard(volume).send(ShardMessage::Verify { request_id, volume });
            }
            ControllerMessage::ShutdownPermitted if node.is_shutting_down.get() => {
                node.shutdown_permitted.notify_one();
            }
            ControllerMessage::ShutdownPermitted => {}
            ControllerMessage::Heartbeat { revision, time_ms } => {
                node.last_heartbeat_ms.set(Some(time_ms));
                if revision > *node.seen_revision.borrow() {
                    node.seen_revision.send_replace(revision);
                }
            }
            ControllerMessage::Refused { reason } => bail!("refused: {reason}"),
            ControllerMessage::Snapshot { cluster, node: node_id, update } => {
                let is_same_node =
                    (node.view.borrow().cluster, node.view.borrow().node) == (Some(cluster), Some(node_id));
                ensure!(is_same_node && update.revision >= *node.seen_revision.borrow(), "invalid snapshot");
                apply_snapshot(node, cluster, node_id, update).await?;
            }
        }
    }
}

async fn send_messages(
    node: &Node,
    mut sink: impl Sink<NodeMessage, Error = std::io::Error> + Unpin,
) -> Result<()> {
    let mut heartbeats = tokio::time::interval(HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut has_requested_shutdown = false;
    loop {
        let is_heartbeat_due = tokio::select! {
            _ = heartbeats.tick() => true,
            () = node.outbox_changed.notified() => false,
        };
        let mut messages = node.outbox.borrow_mut().take_messages();
        if is_heartbeat_due && node.shards.is_making_progress() {
            let volume_loads = node.outbox.borrow_mut().take_volume_loads();
            messages.push(NodeMessage::Heartbeat(node.shards.get_metrics().get_statistics(volume_loads)));
        }
        if node.is_shutting_down.get() && !std::mem::replace(&mut has_requested_shutdown, true) {
            messages.push(NodeMessage::ShutdownRequested);
        }
        sink.send_all(&mut futures::stream::iter(messages).map(Ok)).await?;
    }
}
