//! The stream to one node. It is bounded in both directions: a node that sends too fast waits, and
//! one that stops reading is disconnected and gets a snapshot when it returns.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use futures::{SinkExt, Stream, StreamExt, TryStreamExt};
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, FramedWrite};
use voldrain_reconciler::StreamId;
use voldrain_transport::{
    CONTROL_REVOCATION_DELAYS, Credentials, HANDSHAKE_TIMEOUT, Identity, MessageCodec, Preamble, accept,
    exchange_preamble, wait_for_revocation,
};
use voldrain_types::NodeId;
use voldrain_types::control::{ControllerMessage, Hello, NodeMessage};

use crate::leader::{LeaderHandle, NodeEvent, NodeSender, QueuedMessage};

pub const MAX_STREAM_COUNT: usize = 8192;
const SEND_QUEUE_LENGTH: usize = 1024;
/// Frees the connection of a node that vanished. Failure detection is the reconciler's.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the last messages of a closed stream, such as a refusal, may take to send.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

type Codec = MessageCodec<NodeMessage, ControllerMessage>;

static NEXT_STREAM_ID: AtomicU64 = AtomicU64::new(1);

pub async fn serve_node(socket: TcpStream, credentials: Option<Credentials>, leader: LeaderHandle) {
    let peer = socket.peer_addr().map(|address| address.to_string()).unwrap_or_default();
    if let Err(error) = run_stream(socket, credentials, leader).await {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) {
            tracing::debug!(peer, %error, "a node stream ended");
        } else {
            tracing::warn!(peer, %error, "closed a node stream");
        }
    }
}

async fn run_stream(
    socket: TcpStream,
    credentials: Option<Credentials>,
    leader: LeaderHandle,
) -> io::Result<()> {
    let (mut stream, identity) = accept(socket, credentials.as_ref()).await?;
    if let Some(identity) = identity.as_ref().filter(|identity| !matches!(identity, Identity::Node(_))) {
        return Err(io::Error::other(format!("the certificate identifies {identity}, expected a node")));
    }
    let version = exchange_preamble(&mut stream, Preamble::CONTROL).await?;
    let revocation = wait_for_revocation(&stream, credentials.as_ref(), CONTROL_REVOCATION_DELAYS);
    let (reader, writer) = tokio::io::split(stream);
    let mut source = FramedRead::new(reader, Codec::new(version));
    let mut sink = FramedWrite::new(writer, Codec::new(version));
    let hello = match timeout(HANDSHAKE_TIMEOUT, source.try_next()).await?? {
        Some(NodeMessage::Hello(hello)) => hello,
        Some(_) => return Err(io::Error::other("the first message is not Hello")),
        None => return Ok(()),
    };
    if let Err(reason) = check_identity(identity, &hello) {
        timeout(CLOSE_TIMEOUT, sink.send(ControllerMessage::Refused { reason: reason.clone() })).await??;
        return Err(io::Error::other(reason));
    }

    // The snapshot says that the node is admitted, and under which id its activity is recorded.
    let (admitted_node, name) = (OnceLock::new(), hello.name.clone());
    let note_admission = |message: &ControllerMessage| {
        if let ControllerMessage::Snapshot { node, .. } = *message
            && admitted_node.set(node).is_ok()
        {
            leader.get_activity().add_node(node, &name);
        }
    };
    let join_permit = Some(leader.acquire_join_permit().await);
    let stream = StreamId(NEXT_STREAM_ID.fetch_add(1, Ordering::Relaxed));
    let (queue, queued_messages) = mpsc::channel(SEND_QUEUE_LENGTH);
    let (close_guard, closed) = oneshot::channel();
    leader
        .send_node_event(
            stream,
            NodeEvent::Opened(
                NodeSender {
                    queue,
                    join_permit,
                    has_sent_waiver: false,
                    has_sent_snapshot: false,
                    _close_guard: close_guard,
                },
                hello,
            ),
        )
        .await;
    let result = tokio::select! {
        result = receive_messages(source, stream, &leader, &admitted_node) => result,
        result = send_messages(sink, queued_messages, note_admission) => result,
        error = revocation => Err(error),
        () = async { _ = closed.await; tokio::time::sleep(CLOSE_TIMEOUT).await } => Ok(()),
    };
    leader.send_node_event(stream, NodeEvent::Closed).await;
    result
}

fn check_identity(identity: Option<Identity>, hello: &Hello) -> Result<(), String> {
    match identity {
        Some(identity) if identity != Identity::Node(hello.name.clone()) => {
            Err(format!("the certificate identifies {identity}, but the node's name is {:?}", hello.name))
        }
        _ => Ok(()),
    }
}

async fn receive_messages(
    mut source: impl Stream<Item = io::Result<NodeMessage>> + Unpin,
    stream: StreamId,
    leader: &LeaderHandle,
    admitted_node: &OnceLock<NodeId>,
) -> io::Result<()> {
    while let Some(mut message) = timeout(IDLE_TIMEOUT, source.try_next()).await?? {
        // A second Hello would bypass the identity check.
        if matches!(message, NodeMessage::Hello(_)) {
            return Err(io::Error::other("the node sent a second Hello"));
        }
        if let (NodeMessage::Heartbeat(statistics), Some(node)) = (&mut message, admitted_node.get()) {
            let shards = std::mem::take(&mut statistics.shard_activities);
            leader.get_activity().record_heartbeat(Instant::now(), *node, shards, statistics.disk_latency);
            leader.get_activity().record_used_bytes(std::mem::take(&mut statistics.volume_used_bytes));
            leader.get_activity().record_long_waits(
                Instant::now(),
                *node,
                std::mem::take(&mut statistics.long_waits),
            );
        }
        leader.send_node_event(stream, NodeEvent::Message(message)).await;
    }
    Ok(())
}

async fn send_messages(
    mut sink: FramedWrite<impl AsyncWrite + Unpin, Codec>,
    mut queue: mpsc::Receiver<QueuedMessage>,
    inspect_message: impl Fn(&ControllerMessage),
) -> io::Result<()> {
    // The first message is the snapshot or a refusal. Encoding it waits for no peer.
    let Some((first_message, join_permit)) = queue.recv().await else { return Ok(()) };
    inspect_message(&first_message);
    sink.feed(*first_message).await?;
    drop(join_permit);
    sink.flush().await?;
    // The buffer would keep the snapshot's size for the life of the stream.
    *sink.write_buffer_mut() = BytesMut::new();
    sink.send_all(
        &mut futures::stream::poll_fn(|context| queue.poll_recv(context))
            .map(|(message, _)| *message)
            .inspect(inspect_message)
            .map(Ok),
    )
    .await?;
    sink.close().await
}
