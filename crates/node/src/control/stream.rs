//! One connection to a controller, opened and closed at the core's request.

use std::convert::Infallible;
use std::rc::Rc;

use anyhow::{Context, Result};
use futures::{SinkExt, StreamExt};
use tokio::sync::Notify;
use tokio::task::{AbortHandle, spawn_local};
use voldrain_node_core::StreamId;
use voldrain_transport::{CONTROL_REVOCATION_DELAYS, Identity, MessageStream, wait_for_revocation};
use voldrain_types::control::{ControllerMessage, Endpoint, NodeMessage};

use super::Node;

/// Dropping it closes the connection.
pub(super) struct StreamTask {
    task: AbortHandle,
    has_messages: Rc<Notify>,
}

impl StreamTask {
    pub fn spawn(node: Rc<Node>, id: StreamId, endpoint_index: usize) -> Self {
        let has_messages = Rc::new(Notify::new());
        let notified = has_messages.clone();
        let task = spawn_local(async move {
            let Err(error) = run_stream(&node, id, &node.config.controllers[endpoint_index], &notified).await;
            node.update_core(|core, now| core.handle_closed(now, id, &format!("{error:#}")));
        });
        Self { task: task.abort_handle(), has_messages }
    }

    pub fn transmit(&self) {
        self.has_messages.notify_one();
    }
}

impl Drop for StreamTask {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn run_stream(
    node: &Node,
    id: StreamId,
    endpoint: &Endpoint,
    has_messages: &Notify,
) -> Result<Infallible> {
    let (address, credentials) = ((endpoint.address.as_str(), endpoint.port), node.credentials.as_ref());
    let stream = voldrain_transport::connect(address, credentials, Identity::Controller).await;
    let stream = voldrain_transport::open_control_stream(stream.map_err(explain_early_close)?).await;
    // After a TLS handshake the controller leads, and a reset may hide its alert about this node's certificate.
    let mut stream: MessageStream<ControllerMessage, NodeMessage> =
        if credentials.is_some() { stream? } else { stream.map_err(explain_early_close)? };
    let revocation = wait_for_revocation(stream.get_ref(), credentials, CONTROL_REVOCATION_DELAYS);
    let mut hello = node.update_core(|core, _| core.handle_connected(id));
    if let NodeMessage::Hello(hello) = &mut hello {
        hello.secret_keys = node.secret_keys.list_keys();
        hello.identity_key = node.identity_key;
        hello.was_stop_requested = node.was_stop_requested;
        hello.kernel_release = rustix::system::uname().release().to_string_lossy().into_owned();
    }
    stream.send(hello).await?;
    let (mut sink, mut source) = stream.split();
    let receive_messages = async {
        loop {
            let mut message = source.next().await.context("the controller closed the stream")??;
            save_secret_keys(node, &mut message);
            if let ControllerMessage::Revocations(revocations) = &message {
                node.revocations.iter().for_each(|file| file.apply_revocations(revocations));
                continue;
            }
            node.update_core(|core, now| core.handle_message(now, id, message));
        }
    };
    let get_statistics = || node.shards.is_making_progress().then(|| node.build_statistics());
    let send_messages = async {
        loop {
            has_messages.notified().await;
            let messages = node.core.borrow_mut().take_messages(id, get_statistics);
            sink.send_all(&mut futures::stream::iter(messages).map(Ok)).await?;
        }
    };
    tokio::select! {
        biased;
        result = receive_messages => result,
        result = send_messages => result,
        error = revocation => Err(error.into()),
    }
}

/// A controller that does not lead closes a connection without reading from it.
fn explain_early_close(error: std::io::Error) -> anyhow::Error {
    use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    match error.kind() {
        BrokenPipe | ConnectionReset | UnexpectedEof => {
            anyhow::anyhow!("it is not the leader: a standby closes the connection before the handshake")
        }
        _ => error.into(),
    }
}

/// Removes the cluster's keys from `message`, and saves them without delaying it.
fn save_secret_keys(node: &Node, message: &mut ControllerMessage) {
    let (ControllerMessage::Snapshot { update, .. } | ControllerMessage::Update(update)) = message else {
        return;
    };
    if update.secret_keys.is_empty() {
        return;
    }
    let (file, keys) = (node.secret_keys.clone(), std::mem::take(&mut update.secret_keys));
    tokio::task::spawn_blocking(move || {
        if let Err(error) = file.save_cluster_keys(keys) {
            tracing::warn!(%error, "cannot save the key of the hosts' secrets; the next snapshot repeats it");
        }
    });
}
