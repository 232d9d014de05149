//! The task that owns one host's state machine, sockets and timer.

use std::future::Future;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, Sleep};
use voldrain_types::Timestamp;

use crate::machine::{ConnectionId, Event, HostMachine, VolumeKey};
use crate::requests::{Request, Requests};
use crate::socket::{ReadyList, Socket};
use crate::{DiscoveredNodes, HostStatus, VolumeInfo};

const MAX_MESSAGES_PER_TURN: usize = 256;

pub(crate) enum Message {
    Submit(Request),
    GetStatus(oneshot::Sender<HostStatus>),
    HasUsablePath(VolumeKey, oneshot::Sender<bool>),
    RefreshDiscovery,
    SetExtraEndpoints(Vec<crate::Endpoint>),
    Close,
}

/// What callers read and wait for without a round trip to the task.
#[derive(Debug, Default)]
pub(crate) struct Topology {
    pub(crate) volumes: FxHashMap<VolumeKey, VolumeInfo>,
    /// The volume most recently reported under each NSID.
    pub(crate) keys_by_nsid: FxHashMap<u32, VolumeKey>,
    pub(crate) is_connected: bool,
    pub(crate) discovered_nodes: Option<DiscoveredNodes>,
}

pub(crate) struct Driver {
    machine: HostMachine,
    origin: Instant,
    sockets: FxHashMap<ConnectionId, Socket>,
    ready_list: Arc<ReadyList>,
    ready_connections: Vec<ConnectionId>,
    requests: Requests,
    timer: Pin<Box<Sleep>>,
    topology: watch::Sender<Topology>,
    /// Declared after `sockets`, so that `Host::close` returns only after they are closed.
    messages: mpsc::UnboundedReceiver<Message>,
}

impl Driver {
    pub(crate) fn new(
        machine: HostMachine,
        messages: mpsc::UnboundedReceiver<Message>,
        topology: watch::Sender<Topology>,
    ) -> Self {
        let origin = Instant::now();
        Self {
            machine,
            origin,
            sockets: FxHashMap::default(),
            ready_list: Arc::default(),
            ready_connections: Vec::new(),
            requests: Requests::default(),
            timer: Box::pin(tokio::time::sleep_until(origin)),
            topology,
            messages,
        }
    }

    fn poll_sockets(&mut self, context: &Context<'_>) {
        let mut connections = std::mem::take(&mut self.ready_connections);
        self.ready_list.take_connections(context.waker(), &mut connections);
        for &connection in &connections {
            let Some(socket) = self.sockets.get_mut(&connection) else { continue };
            if let Err(error) = socket.receive(|| self.origin.elapsed(), &mut self.machine) {
                self.machine.handle_closed(self.origin.elapsed(), connection, &error.to_string());
            }
        }
        self.ready_connections = connections;
    }

    /// Returns `Ready` when the host is closed.
    fn poll_messages(&mut self, now: Timestamp, context: &mut Context<'_>) -> Poll<()> {
        for _ in 0..MAX_MESSAGES_PER_TURN {
            match self.messages.poll_recv(context) {
                Poll::Pending => return Poll::Pending,
                Poll::Ready(None | Some(Message::Close)) => return Poll::Ready(()),
                Poll::Ready(Some(Message::Submit(request))) => {
                    self.requests.start_request(now, &mut self.machine, request);
                }
                Poll::Ready(Some(Message::RefreshDiscovery)) => self.machine.refresh_discovery(now),
                Poll::Ready(Some(Message::SetExtraEndpoints(endpoints))) => {
                    self.machine.set_extra_endpoints(now, endpoints);
                }
                Poll::Ready(Some(Message::HasUsablePath(volume, reply))) => {
                    let _ = reply.send(self.machine.has_usable_path(volume));
                }
                Poll::Ready(Some(Message::GetStatus(reply))) => {
                    let _ = reply.send(self.machine.get_status());
                }
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn transmit(&mut self, now: Timestamp, connection: ConnectionId) {
        if let Some(socket) = self.sockets.get_mut(&connection)
            && let Err(error) = socket.transmit((self.origin, now), &mut self.machine)
        {
            self.machine.handle_closed(now, connection, &error.to_string());
        }
    }

    fn apply_events(&mut self, now: Timestamp) {
        while let Some(event) = self.machine.poll_event() {
            match event {
                Event::Connect { connection, endpoint } => {
                    self.sockets
                        .insert(connection, Socket::new(connection, endpoint, self.ready_list.clone()));
                }
                Event::Close { connection } => drop(self.sockets.remove(&connection)),
                Event::Transmit { connection } => self.transmit(now, connection),
                Event::Completed { tag, result } => {
                    self.requests.complete_command(now, &mut self.machine, tag, result);
                }
                Event::VolumeChanged { volume, info } => self.topology.send_modify(|topology| {
                    topology.volumes.insert(volume, info);
                    topology.keys_by_nsid.insert(info.nsid, volume);
                }),
                Event::Discovered(nodes) => {
                    self.topology.send_if_modified(|topology| {
                        topology.discovered_nodes.replace(nodes) != topology.discovered_nodes
                    });
                }
                Event::ConnectivityChanged { is_connected } => {
                    self.topology.send_modify(|topology| topology.is_connected = is_connected);
                }
            }
        }
    }

    fn arm_timer(&mut self, context: &mut Context<'_>) {
        let Some(deadline) = self.machine.get_next_deadline() else { return };
        if self.timer.deadline() != self.origin + deadline {
            self.timer.as_mut().reset(self.origin + deadline);
        }
        if self.timer.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}

impl Future for Driver {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let driver = self.get_mut();
        // Responses that have arrived are read before any timeout is judged.
        driver.poll_sockets(context);
        let now = driver.origin.elapsed();
        if driver.poll_messages(now, context).is_ready() {
            return Poll::Ready(());
        }
        if driver.timer.is_elapsed() {
            driver.machine.handle_timeout(now);
        }
        driver.apply_events(now);
        // A socket that was full resumes here, after abandoned connections have been closed.
        while let Some(connection) = driver.ready_connections.pop() {
            driver.transmit(now, connection);
        }
        driver.apply_events(now);
        driver.arm_timer(context);
        Poll::Pending
    }
}
