//! A simulated node: the production engine, store and NVMe target on a simulated disk and network.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rand::Rng;
use uuid::Uuid;
use voldrain_nvme::target as nvme;
use voldrain_replication::message::{Address, SessionId, SessionReply, SessionRequest};
use voldrain_replication::{ConnectionId, Engine, EngineConfig, LinkKey, Output, Reply, Request, Safeguard};
use voldrain_storage::{DiskStore, Job, JobResult, MemoryFileSystem, ReplicaStore, StoreConfig, StoreError};
use voldrain_types::control::{
    ControllerMessage, HEARTBEAT_INTERVAL, Hello, Inventory, NodeMessage, NodeStatistics, Report, Update,
};
use voldrain_types::{
    HostOperation, NodeId, PathState, RunId, StoreRevision, TargetPhase, Timestamp, VolumeId,
};

use crate::network::{Machine, Message, Packet, Port, Socket};
use crate::process::{Environment, Process, get_node_endpoint, get_node_name, resolve_endpoint};

const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(2);
const CONTROLLER_RETRY_DELAY: Duration = Duration::from_millis(50);

/// What survives a node's process.
#[derive(Clone)]
pub struct NodeDisk {
    pub file_system: MemoryFileSystem,
    pub cluster: Option<Uuid>,
    pub seen_revision: StoreRevision,
    /// A fault has corrupted it or failed its writes, so it may not open again.
    pub is_damaged: bool,
}

impl NodeDisk {
    pub fn new(seed: u64) -> Self {
        Self {
            file_system: MemoryFileSystem::new(seed),
            cluster: None,
            seen_revision: StoreRevision::default(),
            is_damaged: false,
        }
    }
}

enum DiskWork {
    Queued(Job),
    Finished(JobResult),
}

enum SocketRole {
    Control,
    Link(LinkKey),
    Inbound,
    Nvme(nvme::ConnectionKey, BytesMut),
}

pub struct NodeProcess {
    index: usize,
    run: RunId,
    pub disk: NodeDisk,
    pub engine: Engine<DiskStore>,
    /// Exists from the first snapshot, which gives the node its identifier.
    target: Option<nvme::Target>,
    pub disk_delay: Range<Duration>,
    disk_work: BTreeMap<(Timestamp, u64), DiskWork>,
    disk_work_count: u64,
    sockets: BTreeMap<Socket, SocketRole>,
    link_sockets: BTreeMap<LinkKey, Socket>,
    nvme_sockets: BTreeMap<nvme::ConnectionKey, Socket>,
    peers: BTreeMap<NodeId, Machine>,
    control_socket: Option<Socket>,
    controller_index: usize,
    /// When to give up on the controller, or to try the next one.
    control_deadline: Timestamp,
    has_snapshot: bool,
    inventory: Option<Box<Inventory>>,
    was_refused: bool,
    heartbeat_at: Timestamp,
    report: Report,
    reported_revision: StoreRevision,
    pub is_shutdown_requested: bool,
    pub is_shutdown_permitted: bool,
    pub has_failed_replica: bool,
    /// For the monitor: the volume of each write in progress, and the address of each session.
    write_volumes: BTreeMap<u64, VolumeId>,
    session_addresses: BTreeMap<(Socket, SessionId), Address>,
}

impl NodeProcess {
    pub fn start(environment: &mut Environment, index: usize, disk: NodeDisk) -> Result<Self, StoreError> {
        let store = DiskStore::open(Arc::new(disk.file_system.clone()), StoreConfig::new_small())?;
        let run = RunId(environment.random.random());
        let config = EngineConfig {
            window_entry_count: environment.settings.window_entry_count,
            copy_bytes: 16 << 10,
            slow_duration: Duration::from_secs(2),
            has_read_leases: environment.settings.has_read_leases,
            removed_safeguard: environment.settings.removed_safeguard,
            ..EngineConfig::new(run, 0, 1)
        };
        environment.network.listening_machines.insert(Machine::Node(index));
        Ok(Self {
            index,
            run,
            disk,
            engine: Engine::new(config, store),
            target: None,
            disk_delay: Duration::ZERO..environment.settings.max_disk_delay,
            disk_work: BTreeMap::new(),
            disk_work_count: 0,
            sockets: BTreeMap::new(),
            link_sockets: BTreeMap::new(),
            nvme_sockets: BTreeMap::new(),
            peers: BTreeMap::new(),
            control_socket: None,
            controller_index: environment.random.random_range(0..environment.settings.controller_count),
            control_deadline: environment.now,
            has_snapshot: false,
            inventory: None,
            was_refused: false,
            heartbeat_at: environment.now,
            report: Report::default(),
            reported_revision: StoreRevision::default(),
            is_shutdown_requested: false,
            is_shutdown_permitted: false,
            has_failed_replica: false,
            write_volumes: BTreeMap::new(),
            session_addresses: BTreeMap::new(),
        })
    }

    /// Ends the process in the middle of its queued disk work.
    pub fn crash(self, environment: &mut Environment, has_power: bool) -> NodeDisk {
        let statistics = self.engine.get_statistics();
        environment.monitor.coverage.catch_up_bytes += statistics.catch_up_bytes;
        environment.monitor.coverage.repaired_block_count += statistics.repaired_block_count;
        let file_system = &self.disk.file_system;
        file_system.set_operation_limit(Some(environment.random.random_range(0..4)));
        for work in self.disk_work.into_values() {
            if let DiskWork::Queued(job) = work {
                drop(job.run());
            }
        }
        drop(self.engine);
        file_system.set_operation_limit(None);
        if !has_power {
            file_system.lose_power();
        }
        environment.network.close_all(Machine::Node(self.index), has_power);
        self.disk
    }

    pub fn request_shutdown(&mut self, environment: &mut Environment) {
        self.is_shutdown_requested = true;
        self.send_to_controller(environment, NodeMessage::ShutdownRequested);
    }

    fn send_to_controller(&mut self, environment: &mut Environment, message: NodeMessage) {
        if let Some(socket) = self.control_socket.filter(|_| self.has_snapshot) {
            environment.network.send(socket, Message::FromNode(message));
        }
    }

    fn close_control_socket(&mut self, environment: &mut Environment) {
        if let Some(socket) = self.control_socket.take() {
            environment.network.close(socket);
            self.sockets.remove(&socket);
        }
        self.has_snapshot = false;
        self.control_deadline = environment.now + CONTROLLER_RETRY_DELAY;
    }

    fn create_hello(&self, environment: &Environment) -> Hello {
        Hello {
            name: get_node_name(self.index),
            run: self.run,
            cluster: self.disk.cluster,
            seen_revision: self.disk.seen_revision,
            failure_domain: format!("domain-{}", self.index % environment.settings.failure_domain_count),
            capacity_bytes: 1 << 40,
            shard_count: 1,
            replication_endpoint: get_node_endpoint(self.index),
            nvme_endpoint: get_node_endpoint(self.index),
            software_version: String::new(),
            inventory: self.inventory.clone().filter(|_| self.was_refused),
        }
    }

    fn handle_controller_message(&mut self, environment: &mut Environment, message: ControllerMessage) {
        let now = environment.now;
        self.control_deadline = now + CONTROLLER_TIMEOUT;
        match message {
            ControllerMessage::Snapshot { cluster, node, update }
                if update.revision >= self.disk.seen_revision =>
            {
                self.disk.cluster = Some(cluster);
                self.has_snapshot = true;
                self.was_refused = false;
                self.inventory = Some(Box::new(Inventory::new(node)));
                self.record_update(&update);
                let config = nvme::TargetConfig { node, random_seed: [0; 32] };
                let target = self.target.get_or_insert_with(|| nvme::Target::new(config));
                target.skips_round_trip =
                    environment.settings.removed_safeguard == Some(Safeguard::WriteRoundTrip);
                target.handle_snapshot(now, &update);
                let prepared_ids = update.assignments.iter().map(|assignment| assignment.record.id);
                self.report = Report {
                    host_connections: target.iter_connected_hosts().map(|host| (host, true)).collect(),
                    prepared_volumes: prepared_ids
                        .filter(|volume| target.is_volume_prepared(*volume))
                        .collect(),
                    ..Report::default()
                };
                self.reported_revision = StoreRevision(u64::MAX);
                self.engine.handle_snapshot(now, node, &update);
                if self.is_shutdown_requested {
                    self.request_shutdown(environment);
                }
            }
            ControllerMessage::Update(update) => {
                self.record_update(&update);
                if let Some(target) = &mut self.target {
                    target.handle_update(now, &update);
                    let requests = update.assignments.iter().filter(|assignment| assignment.should_prepare);
                    let ids = requests.map(|assignment| assignment.record.id);
                    self.report
                        .prepared_volumes
                        .extend(ids.filter(|volume| target.is_volume_prepared(*volume)));
                }
                self.engine.handle_update(now, &update);
            }
            ControllerMessage::Snapshot { .. } | ControllerMessage::Refused { .. } => {
                self.was_refused = matches!(message, ControllerMessage::Refused { .. });
                self.close_control_socket(environment)
            }
            ControllerMessage::Heartbeat => {}
            ControllerMessage::ShutdownPermitted => self.is_shutdown_permitted = true,
            ControllerMessage::Verify { request_id, volume } => {
                self.engine.start_verify(now, request_id, volume)
            }
        }
    }

    fn record_update(&mut self, update: &Update) {
        self.inventory.iter_mut().for_each(|inventory| inventory.apply_update(update));
        self.disk.seen_revision = self.disk.seen_revision.max(update.revision);
        self.peers
            .extend(update.peers.iter().map(|peer| (peer.id, resolve_endpoint(&peer.replication_endpoint))));
    }

    fn handle_request(&mut self, environment: &mut Environment, socket: Socket, request: Request) {
        let mut append_address = None;
        match &request {
            Request::Session { address, session, body: SessionRequest::Open(_) } => {
                self.session_addresses.insert((socket, *session), *address);
            }
            Request::Session { address, body: SessionRequest::Append { .. }, .. } => {
                append_address = Some(*address)
            }
            _ => {}
        }
        let get_last = |engine: &Engine<DiskStore>| {
            Some(engine.get_store().get_state(append_address?.replica)?.get_last_position())
        };
        let last_before = get_last(&self.engine);
        self.engine.handle_request(environment.now, ConnectionId(socket.0), request);
        if let Some(address) = append_address.filter(|_| get_last(&self.engine) != last_before) {
            environment.monitor.observe_accepted_entry(address.replica, address.epoch);
        }
    }

    fn run_disk_work(&mut self, environment: &mut Environment) {
        while let Some(entry) = self.disk_work.first_entry().filter(|entry| entry.key().0 <= environment.now)
        {
            match entry.remove() {
                DiskWork::Queued(job) => self.queue_disk_work(environment, DiskWork::Finished(job.run())),
                DiskWork::Finished(result) => self.engine.get_store_mut().handle_job_result(result),
            }
        }
    }

    fn queue_disk_work(&mut self, environment: &mut Environment, work: DiskWork) {
        self.disk_work_count += 1;
        let due_at = environment.now
            + self.disk_delay.start
            + environment.choose_delay(self.disk_delay.end - self.disk_delay.start);
        self.disk_work.insert((due_at, self.disk_work_count), work);
    }

    fn drain_engine(&mut self, environment: &mut Environment) {
        let (now, machine) = (environment.now, Machine::Node(self.index));
        while let Some(output) = self.engine.poll_output() {
            match output {
                Output::Connect(key) => {
                    let socket =
                        environment.network.connect(machine, self.peers[&key.node], Port::Replication);
                    self.sockets.insert(socket, SocketRole::Link(key));
                    let previous = self.link_sockets.insert(key, socket);
                    environment.monitor.require(previous.is_none(), || format!("{key:?} was opened twice"));
                }
                Output::Disconnect(key) => {
                    if let Some(socket) = self.link_sockets.remove(&key) {
                        environment.network.close(socket);
                        self.sockets.remove(&socket);
                    }
                }
                Output::SendRequest(key, request) => {
                    if let Some(socket) = self.link_sockets.get(&key) {
                        environment.network.send(*socket, Message::Request(request));
                    }
                }
                Output::SendReply(connection, reply) => {
                    let socket = Socket(connection.0);
                    if let Reply::Session { session, body: SessionReply::Opened(_), .. } = &reply
                        && let Some(address) = self.session_addresses.remove(&(socket, *session))
                    {
                        environment.monitor.observe_answer(address.replica, address.epoch);
                    }
                    environment.network.send(socket, Message::Reply(reply));
                }
                Output::HostResponse(response) => {
                    if let Some(volume) =
                        self.write_volumes.remove(&response.tag).filter(|_| response.result.is_ok())
                    {
                        self.observe_acknowledgement(environment, volume);
                    }
                    if let Some(target) = &mut self.target {
                        target.handle_host_response(now, response);
                    }
                }
                Output::PathState { volume, state } => {
                    if let PathState::Optimized { epoch } = state {
                        environment.monitor.observe_serving(volume, epoch, self.run);
                    }
                    tracing::debug!(%volume, ?state);
                    if let Some(target) = &mut self.target {
                        target.handle_path_state(now, volume, state);
                    }
                }
                Output::TargetStatus(status) => {
                    tracing::debug!(volume = %status.volume, epoch = %status.epoch, version = %status.membership_version, phase = ?status.phase,
                        members = ?status.members.iter().map(|member| (member.replica.0, member.health, member.is_provisional)).collect::<Vec<_>>());
                    environment.monitor.coverage.restore_count +=
                        u64::from(status.phase == TargetPhase::Restoring);
                    self.report.targets.push(status);
                }
                Output::ReplicaStatus(status) => {
                    tracing::debug!(?status);
                    self.has_failed_replica |= status.is_failed;
                    self.report.replicas.push(status);
                }
                Output::UnassignedReplica(replica) => {
                    environment.monitor.coverage.unassigned_replica_count += 1;
                    self.report.unassigned_replicas.push(replica);
                }
                Output::SwitchoverFinished { .. } => {}
                Output::VerifyFinished { request_id, result } => {
                    self.send_to_controller(environment, NodeMessage::VerifyFinished { request_id, result });
                }
            }
        }
    }

    fn observe_replicas(&self, environment: &mut Environment) {
        let store = self.engine.get_store();
        for replica in store.list_replicas() {
            if let Some(state) = store.get_state(replica) {
                environment.monitor.observe_replica(replica, state);
            }
        }
    }

    fn observe_acknowledgement(&self, environment: &mut Environment, volume: VolumeId) {
        self.observe_replicas(environment);
        let store = self.engine.get_store();
        let mut states = store.list_replicas().into_iter().filter_map(|replica| store.get_state(replica));
        if let Some(state) = states.find(|state| state.volume == volume) {
            environment.monitor.observe_acknowledgement(volume, state.committed);
        }
        let count = self.engine.get_statistics().single_copy_write_count;
        environment
            .monitor
            .require(count == 0, || format!("I3: volume {volume} acknowledged a write on one copy"));
    }

    /// Returns whether there was any output.
    fn drain_target(&mut self, environment: &mut Environment) -> bool {
        let Some(target) = &mut self.target else { return false };
        target.process(environment.now);
        let mut has_output = false;
        while let Some(output) = target.poll_output() {
            has_output = true;
            match output {
                nvme::Output::Request(request) => {
                    if !matches!(request.operation, HostOperation::Read { .. }) {
                        self.write_volumes.insert(request.tag, request.volume);
                    }
                    self.engine.handle_host_request(environment.now, request);
                }
                nvme::Output::Transmit(key) | nvme::Output::Close(key) => {
                    let Some(socket) = self.nvme_sockets.get(&key).copied() else { continue };
                    if let Some(queue) = target.get_transmit_queue(key).filter(|queue| !queue.is_empty()) {
                        environment
                            .network
                            .send(socket, Message::Nvme(queue.copy_to_bytes(queue.remaining())));
                    }
                    if output == nvme::Output::Close(key) {
                        environment.network.close(socket);
                        self.sockets.remove(&socket);
                        self.nvme_sockets.remove(&key);
                        target.handle_connection_closed(environment.now, key);
                    }
                }
                nvme::Output::HostConnection { host, is_connected } => {
                    self.report.host_connections.push((host, is_connected))
                }
                nvme::Output::VolumePrepared(volume) => self.report.prepared_volumes.push(volume),
            }
        }
        has_output
    }

    fn maintain_control_stream(&mut self, environment: &mut Environment) {
        let now = environment.now;
        if now >= self.control_deadline && self.control_socket.is_some() {
            self.close_control_socket(environment);
        } else if now >= self.control_deadline {
            self.controller_index = (self.controller_index + 1) % environment.settings.controller_count;
            let controller = Machine::Controller(self.controller_index);
            let socket = environment.network.connect(Machine::Node(self.index), controller, Port::Control);
            self.sockets.insert(socket, SocketRole::Control);
            self.control_socket = Some(socket);
            self.control_deadline = now + CONTROLLER_TIMEOUT;
        }
        let report = std::mem::take(&mut self.report);
        if report != Report::default() || self.reported_revision != self.disk.seen_revision {
            self.reported_revision = self.disk.seen_revision;
            let report = Report { applied_revision: self.reported_revision, ..report };
            self.send_to_controller(environment, NodeMessage::Report(report));
        }
        if now >= self.heartbeat_at {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
            self.send_to_controller(environment, NodeMessage::Heartbeat(NodeStatistics::default()));
        }
    }
}

impl Process for NodeProcess {
    fn handle_packet(&mut self, environment: &mut Environment, socket: Socket, packet: Packet) {
        let now = environment.now;
        match (packet, self.sockets.get_mut(&socket), &mut self.target) {
            (Packet::Accept(Port::Nvme), _, Some(target)) => {
                let options = nvme::ConnectionOptions { allows_unauthenticated_host: true };
                let key = target.accept_connection(now, nvme::Handshake::new(), options);
                self.sockets.insert(socket, SocketRole::Nvme(key, BytesMut::new()));
                self.nvme_sockets.insert(key, socket);
            }
            (Packet::Accept(Port::Replication), _, Some(_)) => {
                _ = self.sockets.insert(socket, SocketRole::Inbound)
            }
            (Packet::Accept(_), ..) => environment.network.close(socket),
            (Packet::Connected, Some(SocketRole::Control), _) => {
                environment
                    .network
                    .send(socket, Message::FromNode(NodeMessage::Hello(self.create_hello(environment))));
            }
            (Packet::Connected, Some(SocketRole::Link(key)), _) => self.engine.handle_link_up(now, *key),
            (Packet::Data(Message::FromController(message)), Some(_), _) => {
                self.handle_controller_message(environment, message)
            }
            (Packet::Data(Message::Request(request)), Some(_), _) => {
                self.handle_request(environment, socket, request)
            }
            (Packet::Data(Message::Reply(reply)), Some(SocketRole::Link(key)), _) => {
                self.engine.handle_reply(now, *key, reply)
            }
            (Packet::Data(Message::Nvme(bytes)), Some(SocketRole::Nvme(key, buffer)), Some(target)) => {
                buffer.extend_from_slice(&bytes);
                target.handle_received(now, *key, buffer);
            }
            (Packet::Closed, Some(_), target) => match (self.sockets.remove(&socket), target) {
                (Some(SocketRole::Link(key)), _) => {
                    self.link_sockets.remove(&key);
                    self.engine.handle_link_down(now, key);
                }
                (Some(SocketRole::Nvme(key, _)), Some(target)) => {
                    self.nvme_sockets.remove(&key);
                    target.handle_connection_closed(now, key);
                }
                (Some(SocketRole::Control), _) => self.close_control_socket(environment),
                _ => self.engine.handle_connection_closed(ConnectionId(socket.0)),
            },
            _ => {}
        }
        self.drain_engine(environment);
    }

    fn run(&mut self, environment: &mut Environment) -> Option<Timestamp> {
        self.engine.get_store_mut().set_time(environment.now);
        self.run_disk_work(environment);
        loop {
            self.engine.process(environment.now);
            self.drain_engine(environment);
            if !self.drain_target(environment) {
                break;
            }
        }
        while let Some(job) = self.engine.get_store_mut().poll_job() {
            self.queue_disk_work(environment, DiskWork::Queued(job));
        }
        self.observe_replicas(environment);
        self.maintain_control_stream(environment);
        let deadlines = [
            self.engine.get_next_deadline(),
            self.target.as_ref().and_then(nvme::Target::get_next_deadline),
            self.disk_work.keys().next().map(|(due_at, _)| *due_at),
            Some(self.control_deadline.min(self.heartbeat_at)),
        ];
        deadlines.into_iter().flatten().min()
    }
}
