//! Sets up replication links: TCP, TLS, version negotiation, then a `LinkHello` and its `LinkVerdict`.
//!
//! The hello names the cluster and both ends, so a node that took over another's address refuses the
//! link. With TLS each end's certificate must be that of the node that the controller knows by that id.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::either::Either;
use uuid::Uuid;
use voldrain_replication::{LinkKey, MIN_PROTOCOL_VERSION, PROTOCOL_VERSION};
use voldrain_schema::Schema;
use voldrain_transport::{
    HANDSHAKE_TIMEOUT, Identity, LINK_REVOCATION_DELAYS, Preamble, Protocol, Stream, wait_for_revocation,
};
use voldrain_types::NodeId;

use super::listeners::{enable_keepalive, log_connection_error};
use super::{ClusterView, Node};
use crate::shard::{ConnectRequest, ShardMessage};
use crate::socket::Socket;

const PREAMBLE: Preamble = Preamble {
    protocol: Protocol::Replication,
    min_version: MIN_PROTOCOL_VERSION,
    max_version: PROTOCOL_VERSION,
};
/// How long a link waits for this node's first snapshot, or for the update that introduces its source.
const UNKNOWN_PEER_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(500);
/// tokio rounds a deadline up to a millisecond, and so does `epoll_wait`.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
const LATENESS_FACTOR: u32 = 8;
const MALFORMED_MESSAGE: &str = "malformed link handshake";

#[derive(Clone, Debug)]
struct LinkHello {
    cluster: Uuid,
    source: NodeId,
    destination: NodeId,
    shard_index: u16,
    shard_count: u16,
    /// Names the source in messages when the destination does not know it. It grants nothing.
    source_name: String,
}

enum LinkVerdict {
    Accepted,
    Refused { reason: String },
}

mod schema {
    voldrain_schema::define_schema! {
        message LinkHello for super::LinkHello {
            1 => cluster: Bytes,
            2 => source: u32,
            3 => destination: u32,
            4 => shard_index: u32,
            5 => shard_count: u32,
            6 => source_name: String,
        }

        oneof LinkVerdict for super::LinkVerdict {
            1 => Accepted,
            2 => Refused { 1 => reason: String, },
        }
    }
}

/// Starts the outbound live links in the order of their requests.
///
/// TLS handshakes run on the thread that sends heartbeats, and at both ends. So each start is followed by a delay
/// that grows with the lateness of this thread's timers. A peer that does not answer delays no other link.
pub(super) async fn connect_links(node: Rc<Node>, mut requests: mpsc::UnboundedReceiver<ConnectRequest>) {
    while let Some(request) = requests.recv().await {
        spawn_local(connect_link(node.clone(), request));
        if node.credentials.is_some() {
            pause_after_handshake_start().await;
        }
    }
}

async fn pause_after_handshake_start() {
    let deadline = Instant::now() + MIN_HANDSHAKE_INTERVAL;
    sleep_until(deadline).await;
    sleep_until(deadline + get_handshake_pause(deadline.elapsed())).await;
}

fn get_handshake_pause(timer_lateness: Duration) -> Duration {
    (timer_lateness.saturating_sub(TIMER_RESOLUTION) * LATENESS_FACTOR).min(MAX_HANDSHAKE_INTERVAL)
}

pub(super) async fn connect_link(node: Rc<Node>, request: ConnectRequest) {
    let ConnectRequest { shard_index, key, attempt_number } = request;
    let result = timeout(HANDSHAKE_TIMEOUT, open_link(&node, key)).await;
    let result = result.unwrap_or_else(|elapsed| Err(std::io::Error::from(elapsed).into()));
    let socket = result
        .inspect_err(|error| log_connection_error(error, &describe_node(&node.view.borrow(), key.node)))
        .ok();
    node.shards.get_shard(shard_index).send(ShardMessage::OutboundLink { key, attempt_number, socket });
}

fn describe_node(view: &ClusterView, id: NodeId) -> String {
    view.peers.get(&id).map_or_else(|| format!("the unknown node #{id}"), |peer| peer.name.clone())
}

async fn open_link(node: &Node, key: LinkKey) -> Result<Box<Socket>> {
    let (peer, hello) = {
        let view = node.view.borrow();
        let peer = view.peers.get(&key.node).context("the controller has not introduced the node")?;
        let hello = LinkHello {
            cluster: view.cluster.context("no snapshot has arrived")?,
            source: view.node.context("no snapshot has arrived")?,
            destination: key.node,
            shard_index: key.shard,
            shard_count: peer.shard_count,
            source_name: node.config.name.clone(),
        };
        (peer.clone(), hello)
    };
    let address = (peer.replication_endpoint.address.as_str(), peer.replication_endpoint.port);
    let mut stream =
        voldrain_transport::connect(address, node.credentials.as_ref(), Identity::Node(peer.name)).await?;
    let version = voldrain_transport::exchange_preamble(&mut stream, PREAMBLE).await?;
    write_message(&mut stream, schema::LinkHello::encode_value(&hello)).await?;
    match schema::LinkVerdict::decode_value(&*read_message(&mut stream).await?).context(MALFORMED_MESSAGE)? {
        LinkVerdict::Accepted => finish_link(node, stream, version, key.node),
        LinkVerdict::Refused { reason } => bail!("refused: {reason}"),
    }
}

pub(super) async fn accept_link(node: &Node, socket: TcpStream) -> Result<()> {
    let (mut stream, identity) = voldrain_transport::accept(socket, node.credentials.as_ref()).await?;
    let version = voldrain_transport::exchange_preamble(&mut stream, PREAMBLE).await?;
    let hello = timeout(HANDSHAKE_TIMEOUT, read_message(&mut stream)).await??;
    let hello: LinkHello = schema::LinkHello::decode_value(&*hello).context(MALFORMED_MESSAGE)?;
    let mut view = node.view.subscribe();
    drop(timeout(UNKNOWN_PEER_TIMEOUT, view.wait_for(|view| view.peers.contains_key(&hello.source))).await);
    let result = check_hello(&view.borrow(), node.directory.get_shard_count(), &hello, identity);
    let verdict = match &result {
        Ok(()) => LinkVerdict::Accepted,
        Err(error) => LinkVerdict::Refused { reason: error.to_string() },
    };
    timeout(HANDSHAKE_TIMEOUT, write_message(&mut stream, schema::LinkVerdict::encode_value(&verdict)))
        .await??;
    result?;
    node.shards.get_shard(hello.shard_index).send(ShardMessage::InboundLink {
        source: hello.source,
        socket: finish_link(node, stream, version, hello.source)?,
    });
    Ok(())
}

fn check_hello(
    view: &ClusterView,
    shard_count: u16,
    hello: &LinkHello,
    identity: Option<Identity>,
) -> Result<()> {
    let LinkHello { source, destination, source_name, .. } = hello;
    let (Some(cluster), Some(node)) = (view.cluster, view.node) else {
        bail!("the destination has not heard from a controller since it started")
    };
    ensure!(
        hello.cluster == cluster,
        "the source is in cluster {}, the destination in another",
        hello.cluster
    );
    ensure!(
        *destination == node,
        "the link is for {} and reached {}",
        describe_node(view, *destination),
        describe_node(view, node)
    );
    ensure!(
        hello.shard_count == shard_count && hello.shard_index < shard_count,
        "the link is for shard {} of {}, and the destination has {shard_count}",
        hello.shard_index,
        hello.shard_count
    );
    let peer =
        view.peers.get(source).with_context(|| format!("the source node {source_name:?} is unknown"))?;
    match identity {
        Some(identity) if identity != Identity::Node(peer.name.clone()) => {
            bail!("the certificate identifies {identity}, and the source node is {}", peer.name)
        }
        _ => Ok(()),
    }
}

fn finish_link(node: &Node, stream: Stream, version: u16, peer: NodeId) -> Result<Box<Socket>> {
    enable_keepalive(match &stream {
        Either::Left(socket) => socket,
        Either::Right(stream) => stream.get_ref().0,
    })?;
    let revocation = wait_for_revocation(&stream, node.credentials.as_ref(), LINK_REVOCATION_DELAYS);
    let mut socket = Socket::from_stream(stream)?;
    if node.credentials.is_some() {
        let (mut sender, receiver) = oneshot::channel();
        socket.revocation = Some(receiver);
        tokio::spawn(async move {
            tokio::select! {
                error = revocation => {
                    tracing::info!(%peer, %error, "closing a link");
                    _ = sender.send(error);
                }
                () = sender.closed() => {}
            }
        });
    }
    socket.link_version = Some(version);
    socket.link_peer = Some(peer);
    Ok(Box::new(socket))
}

async fn write_message(stream: &mut Stream, body: Vec<u8>) -> Result<()> {
    stream.write_all(&[&u16::try_from(body.len())?.to_be_bytes()[..], &body].concat()).await?;
    Ok(stream.flush().await?)
}

/// Reads exactly one message, because the following bytes belong to the shard.
async fn read_message(stream: &mut Stream) -> Result<Vec<u8>> {
    let mut body = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut body).await?;
    Ok(body)
}

#[cfg(test)]
mod tests {
    use voldrain_types::RunId;
    use voldrain_types::control::Peer;

    use super::*;

    const HELLO: LinkHello = LinkHello {
        cluster: Uuid::from_u128(1),
        source: NodeId(2),
        destination: NodeId(1),
        shard_index: 1,
        shard_count: 2,
        source_name: String::new(),
    };

    fn check_link(hello: LinkHello, identity: &str) -> Result<(), String> {
        let peer = Peer {
            id: HELLO.source,
            name: "b".into(),
            run: RunId(1),
            is_online: true,
            degradation: None,
            min_lease_revision: Default::default(),
            disks: Default::default(),
            shard_count: 1,
            replication_endpoint: Default::default(),
            nvme_endpoint: Default::default(),
            tag: Default::default(),
        };
        let view = ClusterView {
            cluster: Some(HELLO.cluster),
            node: Some(HELLO.destination),
            peers: [(peer.id, peer)].into_iter().collect(),
            ..Default::default()
        };
        check_hello(&view, 2, &hello, Some(identity.parse().unwrap())).map_err(|error| error.to_string())
    }

    #[test]
    fn only_the_certificate_of_the_source_node_is_accepted() {
        assert_eq!(check_link(HELLO, "node/b"), Ok(()));
        for identity in ["node/c", "admin/b", "controller"] {
            assert!(check_link(HELLO, identity).unwrap_err().contains("certificate identifies"));
        }
    }

    #[test]
    fn link_for_another_cluster_node_or_shard_is_refused() {
        let cases = [
            (LinkHello { cluster: Uuid::from_u128(2), ..HELLO }, "cluster"),
            (LinkHello { destination: NodeId(3), ..HELLO }, "for the unknown node #3"),
            (LinkHello { source: NodeId(4), ..HELLO }, "unknown"),
            (LinkHello { shard_index: 2, ..HELLO }, "shard 2"),
            (LinkHello { shard_count: 3, ..HELLO }, "of 3"),
        ];
        for (hello, expected) in cases {
            assert!(check_link(hello.clone(), "node/b").unwrap_err().contains(expected), "{hello:?}");
        }
    }

    #[test]
    fn node_without_a_snapshot_refuses_links() {
        let view = ClusterView { cluster: Some(HELLO.cluster), ..Default::default() };
        assert!(check_hello(&view, 2, &HELLO, None).unwrap_err().to_string().contains("controller"));
    }

    #[test]
    fn handshake_pause_is_zero_on_an_idle_thread_and_bounded_on_a_busy_one() {
        let pauses = [2, 12, 5000].map(|lateness_ms| get_handshake_pause(Duration::from_millis(lateness_ms)));
        assert_eq!(pauses.map(|pause| pause.as_millis()), [0, 80, 500]);
    }

    #[tokio::test]
    async fn handshake_that_blocks_the_thread_delays_the_next_by_a_multiple_of_its_time() {
        let (start, handshake_time) = (Instant::now(), Duration::from_millis(30));
        tokio::join!(biased; pause_after_handshake_start(), async { std::thread::sleep(handshake_time) });
        assert!(start.elapsed() > handshake_time * 7, "the pause took {:?}", start.elapsed());
    }
}
