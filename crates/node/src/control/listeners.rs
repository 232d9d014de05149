//! Listens for connections, and bounds the handshakes in progress.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;

use super::Node;
use crate::config::NodeConfig;

/// Connections of one listener whose handshake is in progress. Further ones wait in the listen queue.
const MAX_HANDSHAKE_COUNT: usize = 1024;
const LISTEN_BACKLOG: u32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const KEEPALIVE_TIME: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 3;

pub(crate) struct Listeners {
    pub(super) replication: TcpListener,
    pub(super) nvme: TcpListener,
    pub(super) metrics: Option<TcpListener>,
}

impl Listeners {
    pub fn bind(config: &NodeConfig) -> Result<Self> {
        let bind_listener = |key: &str, address: std::net::SocketAddr| {
            let listen = || {
                let socket = match address.is_ipv4() {
                    true => tokio::net::TcpSocket::new_v4()?,
                    false => tokio::net::TcpSocket::new_v6()?,
                };
                socket.set_reuseaddr(true)?;
                socket.bind(address)?;
                socket.listen(LISTEN_BACKLOG)
            };
            listen().with_context(|| format!("cannot listen on {key} {address}"))
        };
        Ok(Self {
            replication: bind_listener("replication_listen", config.replication.address)?,
            nvme: bind_listener("nvme_listen", config.nvme.address)?,
            metrics: config
                .metrics_listen
                .map(|address| bind_listener("metrics_listen", address))
                .transpose()?,
        })
    }
}

pub(super) async fn accept_connections(
    node: Rc<Node>,
    listener: TcpListener,
    handle_connection: impl AsyncFn(&Node, TcpStream) -> Result<()> + Copy + 'static,
) {
    let permits = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((socket, peer)) => {
                let node = node.clone();
                spawn_local(async move {
                    if let Err(error) = handle_connection(&node, socket).await {
                        log_connection_error(&error, &peer);
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// A peer that is down is routine and the controller reports it. A refusal needs an operator.
pub(super) fn log_connection_error(error: &anyhow::Error, peer: &dyn std::fmt::Display) {
    let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
    if matches!(kind, None | Some(std::io::ErrorKind::InvalidData | std::io::ErrorKind::Other)) {
        tracing::warn!(%peer, error = format!("{error:#}"), "connection set-up failed");
    } else {
        tracing::debug!(%peer, error = format!("{error:#}"), "connection set-up failed");
    }
}

/// Frees the connection of a peer that lost power while the connection was idle.
pub(super) fn enable_keepalive(socket: &TcpStream) -> std::io::Result<()> {
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_TIME)
        .with_interval(KEEPALIVE_INTERVAL)
        .with_retries(KEEPALIVE_PROBE_COUNT);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}
