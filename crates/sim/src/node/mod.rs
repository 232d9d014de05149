//! A simulated node: the production replicators, stores and NVMe servers on simulated disks and a simulated network.

mod additional_disks;
mod control;
mod disk;
mod observations;
mod shard;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::BytesMut;
use rand::Rng;
use voldrain_engine::StoreError;
use voldrain_node_core::{NodeCore, StreamId};
use voldrain_nvme::server as nvme;
use voldrain_replication::message::{Address, SessionId};
use voldrain_replication::{ConnectionId, LinkKey, ReplicationConfig};
use voldrain_types::control::ControllerMessage;
use voldrain_types::{DiskKey, NodeId, ReplicaId, ReplicaStatus, RunId, Timestamp};

pub use self::additional_disks::{AdditionalDevice, get_disk_path};
pub use self::disk::NodeDisk;
use self::disk::{DiskWork, open_stores};
use self::shard::Shard;
use crate::bandwidth::{DiskBandwidth, IopsLimit};
use crate::network::{Machine, Message, Packet, Port, Socket};
use crate::process::{Environment, Process};

enum SocketRole {
    Control(StreamId),
    /// `NodeProcess::former_control_socket`, whose verdicts count like those on this stream.
    FormerControl(StreamId),
    /// This and the following have the index of their shard.
    Link(usize, LinkKey),
    Inbound(usize),
    Nvme(usize, nvme::ConnectionKey, BytesMut),
}

/// Runs with a short log window also get so little memory and credit that the hosts' few small requests wait.
fn has_tight_limits(environment: &Environment) -> bool {
    environment.settings.window_entry_count < 512
}

pub struct NodeProcess {
    index: usize,
    run: RunId,
    pub disk: NodeDisk,
    pub shards: Vec<Shard>,
    /// The latest answer of the controller about the additional disks.
    admitted_disks: Vec<voldrain_types::DiskClaim>,
    pub disk_delay: Range<Duration>,
    pub iops_limits: BTreeMap<DiskKey, IopsLimit>,
    /// Added to `disk_delay` for the saves of `core`.
    pub save_delay: Duration,
    pub(crate) disk_bandwidth: DiskBandwidth,
    /// The requests that wait for each disk that hangs.
    hung_requests: BTreeMap<DiskKey, Vec<DiskWork>>,
    disk_work: BTreeMap<(Timestamp, u64), DiskWork>,
    disk_work_count: u64,
    sockets: BTreeMap<Socket, SocketRole>,
    peers: BTreeMap<NodeId, Machine>,
    core: NodeCore,
    control_sockets: BTreeMap<StreamId, Socket>,
    /// Without `Safeguard::SingleLeaderStream`, the stream to the former leader, which gets the requests for demotions.
    former_control_socket: Option<Socket>,
    pub is_shutdown_requested: bool,
    pub is_shutdown_permitted: bool,
    pub should_restart: bool,
    /// The latest status of each replica in this run.
    pub replica_statuses: BTreeMap<ReplicaId, ReplicaStatus>,
    /// For the monitor: the address of each session.
    session_addresses: BTreeMap<(Socket, SessionId), Address>,
}

impl NodeProcess {
    pub fn start(environment: &mut Environment, index: usize, disk: NodeDisk) -> Result<Self, StoreError> {
        let stores = open_stores(disk.iter_devices())?;
        let run = RunId(environment.random.random());
        let default_window_bytes = if has_tight_limits(environment) { 16 << 10 } else { 256 << 10 };
        let shard_count = environment.settings.shard_count;
        let node_egress = voldrain_replication::NodeEgress::new(shard_count);
        let build_config = |shard_index| ReplicationConfig {
            node_egress: node_egress.clone(),
            window_entry_count: environment.settings.window_entry_count,
            min_window_bytes: environment.settings.min_window_bytes.unwrap_or(default_window_bytes),
            copy_bytes: 16 << 10,
            fill_progress_interval: Duration::from_millis(5),
            busy_bytes_per_second: 4 << 20,
            removed_safeguard: environment.settings.removed_safeguard,
            ..ReplicationConfig::new(run, shard_index, shard_count)
        };
        let shards =
            Vec::from_iter((0..).zip(stores).map(|(index, store)| Shard::new(build_config(index), store)));
        environment.network.listening_machines.insert(Machine::Node(index));
        let mut node = Self {
            index,
            run,
            core: control::create_core(environment, index, run, &disk),
            disk,
            shards,
            admitted_disks: Vec::new(),
            iops_limits: BTreeMap::new(),
            disk_delay: Duration::ZERO..environment.settings.max_disk_delay,
            save_delay: Duration::ZERO,
            disk_bandwidth: DiskBandwidth::default(),
            hung_requests: BTreeMap::new(),
            disk_work: BTreeMap::new(),
            disk_work_count: 0,
            sockets: BTreeMap::new(),
            peers: BTreeMap::new(),
            control_sockets: BTreeMap::new(),
            former_control_socket: None,
            is_shutdown_requested: false,
            is_shutdown_permitted: false,
            should_restart: false,
            replica_statuses: BTreeMap::new(),
            session_addresses: BTreeMap::new(),
        };
        (0..node.disk.additional.len()).for_each(|slot| node.disk.additional[slot].add_token(environment));
        node.report_found_disks();
        Ok(node)
    }

    /// Ends the process in the middle of its queued disk work.
    pub fn crash(mut self, environment: &mut Environment, has_power: bool) -> NodeDisk {
        for statistics in self.shards.iter().map(|shard| shard.core.replicator.get_statistics()) {
            environment.monitor.coverage.catch_up_bytes += statistics.catch_up_bytes;
            environment.monitor.coverage.repaired_block_count += statistics.repaired_block_count;
        }
        for work in self.disk_work.into_values().filter(|_| environment.random.random()) {
            match work {
                DiskWork::Request(_, request) => drop(request.advance()),
                DiskWork::QueuedSave(save) => drop(self.disk.apply_save(save)),
                DiskWork::FinishedSave(..) => {}
            }
        }
        drop(self.shards);
        if !has_power {
            self.disk.iter_all_devices().for_each(voldrain_disk_io::MemoryDisk::lose_power);
        }
        environment.network.close_all(Machine::Node(self.index), has_power);
        self.disk
    }
}

impl Process for NodeProcess {
    fn handle_packet(&mut self, environment: &mut Environment, socket: Socket, packet: Packet) {
        let now = environment.now;
        // The daemon passes a new connection through the mailbox of its shard.
        if matches!(packet, Packet::Accept(_)) {
            self.receive_all_messages(environment);
        }
        let has_snapshot = self.shards[0].core.nvme.is_some();
        match (packet, self.sockets.get_mut(&socket)) {
            (Packet::Accept(_), _) if !has_snapshot => environment.network.close(socket),
            (Packet::Accept(Port::Nvme), _) => self.accept_host(environment, socket),
            (Packet::Accept(Port::Replication), _) => {
                let machine = environment.network.find_peer_machine(socket);
                match self.peers.iter().rfind(|(_, peer)| Some(**peer) == machine) {
                    Some((source, _)) => {
                        let shard = environment.network.get_requested_shard(socket);
                        self.shards[shard]
                            .core
                            .replicator
                            .handle_connection_opened(ConnectionId(socket.0), *source);
                        self.sockets.insert(socket, SocketRole::Inbound(shard));
                    }
                    None => environment.network.close(socket),
                }
            }
            (Packet::Accept(_), ..) => environment.network.close(socket),
            (Packet::Connected, Some(SocketRole::Control(stream))) => {
                let hello = self.core.handle_connected(*stream);
                environment.network.send(socket, Message::FromNode(Box::new(hello)));
            }
            (Packet::Connected, Some(SocketRole::Link(shard, key))) => {
                self.shards[*shard].core.replicator.handle_link_up(now, *key)
            }
            (Packet::Data(Message::FromController(message)), Some(SocketRole::Control(stream))) => {
                self.core.handle_message(now, *stream, *message);
                self.drain_core(environment);
            }
            (Packet::Data(Message::FromController(message)), Some(SocketRole::FormerControl(stream)))
                if matches!(*message, ControllerMessage::DemotionVerdicts { .. }) =>
            {
                self.core.handle_message(now, *stream, *message);
                self.drain_core(environment);
            }
            (Packet::Data(Message::Request(request)), Some(&mut SocketRole::Inbound(shard))) => {
                self.handle_request(environment, shard, socket, request)
            }
            (Packet::Data(Message::Reply(reply)), Some(SocketRole::Link(shard, key))) => {
                self.shards[*shard].core.replicator.handle_reply(now, *key, reply)
            }
            (Packet::Data(Message::Nvme(bytes)), Some(SocketRole::Nvme(shard, key, buffer))) => {
                buffer.extend_from_slice(&bytes);
                self.shards[*shard].core.get_nvme().handle_received(now, *key, buffer);
            }
            (Packet::Closed, Some(_)) => match self.sockets.remove(&socket) {
                Some(SocketRole::Link(shard, key)) => {
                    self.shards[shard].link_sockets.remove(&key);
                    self.shards[shard].core.replicator.handle_link_down(now, key);
                }
                Some(SocketRole::Nvme(shard, key, _)) => {
                    self.shards[shard].host_sockets.remove(&key);
                    self.shards[shard].core.get_nvme().handle_connection_closed(now, key);
                }
                Some(SocketRole::Control(stream)) => self.core.handle_closed(now, stream, "it is closed"),
                Some(SocketRole::Inbound(shard)) => {
                    self.shards[shard].core.replicator.handle_connection_closed(ConnectionId(socket.0))
                }
                _ => {}
            },
            _ => {}
        }
        self.drain_replicator(environment);
    }

    fn run(&mut self, environment: &mut Environment) -> Option<Timestamp> {
        let now = environment.now;
        self.iter_stores().for_each(|(_, store)| store.set_time(now));
        self.run_disk_work(environment);
        loop {
            if self.run_shards(environment) {
                continue;
            }
            let reports = self.shards.iter_mut().filter_map(|shard| shard.core.reporter.take_report());
            reports.for_each(|report| self.core.handle_shard_report(report));
            if !self.drain_core(environment) {
                break;
            }
        }
        self.submit_disk_requests(environment);
        self.observe_replicas(environment);
        let deadlines = [
            self.iter_stores()
                .filter_map(|(_, store)| store.get_timeout())
                .min()
                .map(|timeout| now + timeout),
            self.shards.iter().filter_map(Shard::get_next_deadline).min(),
            self.disk_work.keys().next().map(|(due_at, _)| *due_at),
            self.core.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }
}
