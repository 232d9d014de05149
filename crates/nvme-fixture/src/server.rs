//! Serves a [`MemoryCluster`] on loopback sockets.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::BytesMut;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;
use voldrain_nvme::server::{ConnectionKey, Output};
use voldrain_types::control::Endpoint;

use crate::MemoryCluster;

const READ_BYTES: usize = 256 << 10;

struct State {
    cluster: MemoryCluster,
    origin: Instant,
    /// Removing an entry closes its connection.
    connections: HashMap<(usize, ConnectionKey), Arc<Notify>>,
}

impl State {
    fn deliver_outputs(&mut self, node: usize) {
        self.cluster.now = self.origin.elapsed();
        while let Some(output) = self.cluster.poll_output(node) {
            let signal = match output {
                Output::Transmit(key) => self.connections.get(&(node, key)).cloned(),
                Output::Close(key) => self.connections.remove(&(node, key)),
                _ => None,
            };
            signal.inspect(|signal| signal.notify_one());
        }
    }
}

/// Stops serving when it is dropped.
pub struct SocketCluster {
    pub endpoints: Vec<Endpoint>,
    state: Arc<Mutex<State>>,
    _listeners: JoinSet<()>,
}

impl SocketCluster {
    pub async fn start(node_count: usize) -> io::Result<Self> {
        let mut listeners = Vec::new();
        let mut endpoints = Vec::new();
        for _ in 0..node_count {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            endpoints.push(Endpoint { address: "127.0.0.1".into(), port: listener.local_addr()?.port() });
            listeners.push(listener);
        }
        let cluster = MemoryCluster::new(endpoints.clone());
        let state =
            Arc::new(Mutex::new(State { cluster, origin: Instant::now(), connections: HashMap::new() }));
        let tasks = listeners
            .into_iter()
            .enumerate()
            .map(|(node, listener)| serve_node(state.clone(), node, listener));
        Ok(Self { endpoints, _listeners: tasks.collect(), state })
    }

    /// Runs `change` on the cluster and sends what it caused.
    pub fn update_cluster<T>(&self, change: impl FnOnce(&mut MemoryCluster) -> T) -> T {
        let mut state = self.state.lock().unwrap();
        let result = change(&mut state.cluster);
        (0..self.endpoints.len()).for_each(|node| state.deliver_outputs(node));
        result
    }

    /// Closes the node's connections and keeps its state.
    pub fn close_connections(&self, node: usize) {
        let mut state = self.state.lock().unwrap();
        state
            .connections
            .extract_if(|(owner, _), _| *owner == node)
            .for_each(|(_, signal)| signal.notify_one());
    }

    pub fn get_connection_count(&self) -> usize {
        self.state.lock().unwrap().connections.len()
    }
}

async fn serve_node(state: Arc<Mutex<State>>, node: usize, listener: TcpListener) {
    let mut connections = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        let state = state.clone();
        connections.spawn(async move {
            let key = state.lock().unwrap().cluster.accept_connection(node);
            // A host ends its connections with a reset, so an error is the normal end.
            let _ = serve_connection(&state, node, key, stream).await;
            let mut state = state.lock().unwrap();
            let now = state.cluster.now;
            state.connections.remove(&(node, key));
            state.cluster.targets[node].handle_connection_closed(now, key);
            state.deliver_outputs(node);
        });
    }
}

async fn serve_connection(
    state: &Mutex<State>,
    node: usize,
    key: ConnectionKey,
    mut stream: TcpStream,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let signal = Arc::new(Notify::new());
    state.lock().unwrap().connections.insert((node, key), signal.clone());
    let mut input = BytesMut::new();
    loop {
        let is_blocked = {
            let mut state = state.lock().unwrap();
            let now = state.origin.elapsed();
            state.cluster.targets[node].handle_received(now, key, &mut input);
            state.deliver_outputs(node);
            let is_open = state.connections.contains_key(&(node, key));
            let queue = state.cluster.targets[node].get_transmit_queue(key).filter(|_| is_open);
            match queue.ok_or(io::ErrorKind::ConnectionAborted)?.write_to(&mut NonblockingWriter(&stream)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => true,
                result => result.map(|()| false)?,
            }
        };
        input.reserve(READ_BYTES);
        let (mut reader, writer) = stream.split();
        tokio::select! {
            received_bytes = reader.read_buf(&mut input) => if received_bytes? == 0 { return Ok(()) },
            result = writer.writable(), if is_blocked => result?,
            () = signal.notified() => {}
        }
    }
}

struct NonblockingWriter<'a>(&'a TcpStream);

impl io::Write for NonblockingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
