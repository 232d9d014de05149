//! Drives a simulated node's `ShardCore`s. Several shards read their mailboxes at different times, as threads do.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rand::Rng;
use voldrain_engine::Store;
use voldrain_node_core::{RoutedMessage, ShardCommand, ShardCore, ShardDriver};
use voldrain_nvme::server::{ConnectionKey, ConnectionOptions, Handshake, NvmeServer, ServerConfig};
use voldrain_replication::message::{SessionReply, SessionRequest};
use voldrain_replication::{
    ConnectionId, FinishedRequest, LinkKey, Output, ReplicationConfig, Reply, Request, Safeguard,
};
use voldrain_storage::StoreSet;
use voldrain_types::health::LinkSample;
use voldrain_types::{HostResponse, NodeId, PathState, TargetPhase, Timestamp};

use super::{NodeProcess, SocketRole, has_tight_limits};
use crate::network::{Machine, Message, Socket};
use crate::process::Environment;

const MAX_WAKEUP_DELAY: Duration = Duration::from_micros(100);
const PREEMPTION_PROBABILITY: f64 = 0.02;
const MAX_PREEMPTION_DELAY: Duration = Duration::from_millis(20);

pub(super) enum ShardMessage {
    Command(ShardCommand),
    FromShard(RoutedMessage),
}

pub struct Shard {
    pub core: ShardCore<StoreSet<Store>>,
    pub(super) link_sockets: BTreeMap<LinkKey, Socket>,
    pub(super) host_sockets: BTreeMap<ConnectionKey, Socket>,
    /// The unread messages, and when the shard reads them.
    mailbox: Option<(Timestamp, Vec<ShardMessage>)>,
}

impl Shard {
    pub(super) fn new(config: ReplicationConfig, store: Store) -> Self {
        let core = ShardCore::new(config, StoreSet::new(store));
        Self { core, link_sockets: BTreeMap::new(), host_sockets: BTreeMap::new(), mailbox: None }
    }

    pub(super) fn enqueue(&mut self, environment: &mut Environment, message: ShardMessage) {
        let (_, messages) = self
            .mailbox
            .get_or_insert_with(|| (environment.now + draw_mailbox_delay(environment), Vec::new()));
        messages.push(message);
    }

    pub(super) fn get_next_deadline(&self) -> Option<Timestamp> {
        self.mailbox.iter().map(|(due_at, _)| *due_at).chain(self.core.get_next_deadline()).min()
    }
}

fn draw_mailbox_delay(environment: &mut Environment) -> Duration {
    if environment.settings.shard_count == 1 {
        return Duration::ZERO;
    }
    let is_preempted = environment.random.random_bool(PREEMPTION_PROBABILITY);
    let max_delay = if is_preempted { MAX_PREEMPTION_DELAY } else { MAX_WAKEUP_DELAY };
    environment.random.random_range(Duration::ZERO..max_delay)
}

impl NodeProcess {
    pub fn count_connected_hosts(&mut self) -> usize {
        self.shards.iter_mut().map(|shard| shard.core.get_nvme().iter_connected_hosts().count()).sum()
    }

    fn for_each_shard(&mut self, environment: &mut Environment, mut action: impl FnMut(&mut Driver)) {
        (0..self.shards.len()).for_each(|index| action(&mut Driver { node: self, environment, index }));
    }

    pub(super) fn drain_replicator(&mut self, environment: &mut Environment) {
        self.for_each_shard(environment, |driver| driver.drain_replicator_outputs());
    }

    pub(super) fn receive_due_messages(&mut self, environment: &mut Environment) {
        self.for_each_shard(environment, |driver| driver.receive_messages(driver.get_time()));
    }

    pub(super) fn receive_all_messages(&mut self, environment: &mut Environment) {
        self.for_each_shard(environment, |driver| driver.receive_messages(Timestamp::MAX));
    }

    /// Returns whether reads have yet to start.
    pub(super) fn run_shards(&mut self, environment: &mut Environment) -> bool {
        self.receive_due_messages(environment);
        let mut has_deferred_reads = false;
        self.for_each_shard(environment, |driver| has_deferred_reads |= driver.run_state_machines());
        for nvme in self.shards.iter_mut().filter_map(|shard| shard.core.nvme.as_mut()) {
            environment.monitor.coverage.returned_write_count +=
                std::mem::take(&mut nvme.returned_write_count);
        }
        has_deferred_reads
    }

    pub(super) fn accept_host(&mut self, environment: &mut Environment, socket: Socket) {
        let Some(Machine::Host(host_index)) = environment.network.find_peer_machine(socket) else {
            return environment.network.close(socket);
        };
        let host_nqn = crate::host::get_host_nqn(host_index % environment.settings.host_count);
        let host = self.core.get_inventory().hosts.values().find(|host| host.host_nqn == host_nqn);
        let index = usize::from(host.map_or(0, |host| host.id.get_shard_index(self.shards.len() as u16)));
        let (shard, options) = (&mut self.shards[index], ConnectionOptions::TRUSTED_LOOPBACK);
        let key = shard.core.get_nvme().accept_connection(environment.now, Handshake::new(), options);
        shard.host_sockets.insert(key, socket);
        self.sockets.insert(socket, SocketRole::Nvme(index, key, BytesMut::new()));
    }
}

struct Driver<'a> {
    node: &'a mut NodeProcess,
    environment: &'a mut Environment,
    index: usize,
}

impl Driver<'_> {
    fn get_shard(&mut self) -> &mut Shard {
        &mut self.node.shards[self.index]
    }

    fn receive_messages(&mut self, due_by: Timestamp) {
        let Some((_, messages)) = self.get_shard().mailbox.take_if(|(due_at, _)| *due_at <= due_by) else {
            return;
        };
        for message in messages {
            match message {
                ShardMessage::Command(command) => self.apply_command(command),
                ShardMessage::FromShard(message) => self.handle_routed_message(message),
            }
        }
    }

    fn close_socket(&mut self, socket: Socket) {
        self.environment.network.close(socket);
        self.node.sockets.remove(&socket);
    }
}

impl ShardDriver for Driver<'_> {
    type Store = StoreSet<Store>;

    fn get_core(&mut self) -> &mut ShardCore<Self::Store> {
        &mut self.get_shard().core
    }

    fn get_time(&self) -> Timestamp {
        self.environment.now
    }

    fn create_nvme_server(&mut self, node: NodeId) -> NvmeServer {
        let buffer_bytes = if has_tight_limits(self.environment) { 128 << 10 } else { 512 << 20 };
        let (shard_index, shard_count) = (self.index as u16, self.node.shards.len() as u16);
        let config = ServerConfig { node, shard_index, shard_count, random_seed: [0; 32], buffer_bytes };
        let mut server = NvmeServer::new(config);
        server.skips_round_trip =
            self.environment.settings.removed_safeguard == Some(Safeguard::WriteRoundTrip);
        server
    }

    fn send_to_shard(&mut self, shard_index: u16, message: RoutedMessage) {
        self.node.shards[usize::from(shard_index)]
            .enqueue(self.environment, ShardMessage::FromShard(message));
    }

    fn connect_link(&mut self, key: LinkKey) {
        let (source, destination) = (Machine::Node(self.node.index), self.node.peers[&key.node]);
        let socket = self.environment.network.connect_link(source, destination, key.shard);
        self.node.sockets.insert(socket, SocketRole::Link(self.index, key));
        let previous = self.get_shard().link_sockets.insert(key, socket);
        self.environment.monitor.require(previous.is_none(), || format!("{key:?} was opened twice"));
    }

    fn disconnect_link(&mut self, key: LinkKey) {
        if let Some(socket) = self.get_shard().link_sockets.remove(&key) {
            self.close_socket(socket);
        }
    }

    fn inspect_link(&mut self, key: LinkKey) {
        let shard = &mut self.node.shards[self.index];
        let silence =
            shard.link_sockets.get(&key).and_then(|socket| self.environment.network.find_silence(*socket));
        shard.core.replicator.handle_link_silence(self.environment.now, key, silence);
    }

    fn send_request(&mut self, key: LinkKey, mut request: Request) {
        if self.environment.omits_lineages
            && let Request::Session { body: SessionRequest::Skip { lineage, .. }, .. } = &mut request
        {
            *lineage = Default::default();
        }
        if let Some(&socket) = self.get_shard().link_sockets.get(&key) {
            self.environment.network.send(socket, Message::Request(request));
        }
    }

    fn send_reply(&mut self, connection: ConnectionId, reply: Reply) {
        let socket = Socket(connection.0);
        if let Reply::Session { session, body: SessionReply::Opened(_), .. } = &reply
            && let Some(address) = self.node.session_addresses.remove(&(socket, *session))
        {
            self.environment.monitor.observe_answer(address.replica, address.epoch);
        }
        self.environment.network.send(socket, Message::Reply(reply));
    }

    fn transmit_to_host(&mut self, key: ConnectionKey) {
        let shard = &mut self.node.shards[self.index];
        let queue = shard.core.get_nvme().get_transmit_queue(key).filter(|queue| !queue.is_empty());
        if let (Some(&socket), Some(queue)) = (shard.host_sockets.get(&key), queue) {
            self.environment.network.send(socket, Message::Nvme(queue.copy_to_bytes(queue.remaining())));
        }
    }

    fn close_host_connection(&mut self, key: ConnectionKey) {
        self.transmit_to_host(key);
        if let Some(socket) = self.get_shard().host_sockets.remove(&key) {
            self.close_socket(socket);
        }
    }

    fn observe_replicator_output(&mut self, output: &mut Output) {
        let Environment { monitor, network, .. } = &mut *self.environment;
        match output {
            Output::PathState { volume, state } => {
                if let PathState::Optimized { epoch } = *state {
                    monitor.observe_serving(*volume, epoch, self.node.run);
                }
                tracing::debug!(%volume, ?state);
            }
            Output::HealthSample(sample) => {
                for (&peer, &machine) in &self.node.peers {
                    let counts = network.loss.counts.remove(&(Machine::Node(self.node.index), machine));
                    sample.add_links(counts.map(|counts| LinkSample { peer, ..counts }));
                }
            }
            Output::TargetStatus(status) => {
                tracing::debug!(volume = %status.volume, epoch = %status.epoch, version = %status.membership_version, phase = ?status.phase,
                    members = ?status.members.iter().map(|member| (member.replica.0, member.health, member.is_provisional)).collect::<Vec<_>>());
                monitor.coverage.restore_count += u64::from(status.phase == TargetPhase::Restoring);
                monitor
                    .fetching_epochs
                    .extend(status.can_fetch_blocks.then_some((status.volume, status.epoch)));
                monitor.coverage.serving_restore_count +=
                    u64::from(status.can_fetch_blocks && status.is_serving());
            }
            Output::ReplicaStatus(status) => {
                tracing::debug!(?status);
                monitor.coverage.diverged_replica_count += u64::from(status.is_diverged());
                self.node.replica_statuses.insert(status.replica, *status);
            }
            Output::UnassignedReplica(_) => monitor.coverage.unassigned_replica_count += 1,
            _ => {}
        }
    }

    fn observe_response(&mut self, request: &FinishedRequest, response: &HostResponse) {
        if !request.is_read && response.result.is_ok() {
            self.node.observe_acknowledgement(self.environment, self.index, request.volume);
        }
    }
}
