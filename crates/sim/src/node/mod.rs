//! A simulated node: the production engine, store and NVMe server on a simulated disk and network.

mod control;
mod data_path;
mod disk;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::BytesMut;
use rand::Rng;
use voldrain_disk_io::StagedRequest;
use voldrain_engine::{Disk, Store, StoreConfig, StoreError};
use voldrain_node_core::{NodeCore, Reporter, StreamId};
use voldrain_nvme::server as nvme;
use voldrain_replication::message::{Address, SessionId};
use voldrain_replication::{ConnectionId, Engine, EngineConfig, LinkKey};
use voldrain_types::{NodeId, ReplicaId, ReplicaStatus, RunId, Timestamp, VolumeId};

use self::disk::DiskWork;
pub use self::disk::NodeDisk;
use crate::bandwidth::DiskBandwidth;
use crate::network::{Machine, Message, Packet, Port, Socket};
use crate::process::{Environment, Process};

enum SocketRole {
    Control(StreamId),
    Link(LinkKey),
    Inbound,
    Nvme(nvme::ConnectionKey, BytesMut),
}

/// Runs with a short log window also get so little memory and credit that the hosts' few small requests wait.
fn has_tight_limits(environment: &Environment) -> bool {
    environment.settings.window_entry_count < 512
}

pub struct NodeProcess {
    index: usize,
    run: RunId,
    pub disk: NodeDisk,
    pub engine: Engine<Store>,
    /// Exists from the first snapshot, which gives the node its identifier.
    nvme: Option<nvme::NvmeServer>,
    pub disk_delay: Range<Duration>,
    /// Added to `disk_delay` for the saves of `core`.
    pub save_delay: Duration,
    pub(crate) disk_bandwidth: DiskBandwidth,
    /// The requests that wait for a hung disk. `None` while it works.
    hung_requests: Option<Vec<StagedRequest>>,
    disk_work: BTreeMap<(Timestamp, u64), DiskWork>,
    disk_work_count: u64,
    sockets: BTreeMap<Socket, SocketRole>,
    link_sockets: BTreeMap<LinkKey, Socket>,
    nvme_sockets: BTreeMap<nvme::ConnectionKey, Socket>,
    peers: BTreeMap<NodeId, Machine>,
    core: NodeCore,
    reporter: Reporter,
    control_sockets: BTreeMap<StreamId, Socket>,
    pub is_shutdown_requested: bool,
    pub is_shutdown_permitted: bool,
    pub should_restart: bool,
    /// The latest status of each replica in this run.
    pub replica_statuses: BTreeMap<ReplicaId, ReplicaStatus>,
    /// For the monitor: the volume of each write in progress, and the address of each session.
    write_volumes: BTreeMap<u64, VolumeId>,
    session_addresses: BTreeMap<(Socket, SessionId), Address>,
}

impl NodeProcess {
    pub fn start(environment: &mut Environment, index: usize, disk: NodeDisk) -> Result<Self, StoreError> {
        let store = Store::open_or_create(disk.device.open_root(), Disk::new(), StoreConfig::new_small())?;
        let run = RunId(environment.random.random());
        let default_window_bytes = if has_tight_limits(environment) { 16 << 10 } else { 256 << 10 };
        let config = EngineConfig {
            window_entry_count: environment.settings.window_entry_count,
            min_window_bytes: environment.settings.min_window_bytes.unwrap_or(default_window_bytes),
            copy_bytes: 16 << 10,
            slow_duration: Duration::from_secs(2),
            busy_bytes_per_second: 4 << 20,
            removed_safeguard: environment.settings.removed_safeguard,
            ..EngineConfig::new(run, 0, 1)
        };
        environment.network.listening_machines.insert(Machine::Node(index));
        Ok(Self {
            index,
            run,
            core: control::create_core(environment, index, run, &disk),
            disk,
            engine: Engine::new(config, store),
            nvme: None,
            disk_delay: Duration::ZERO..environment.settings.max_disk_delay,
            save_delay: Duration::ZERO,
            disk_bandwidth: DiskBandwidth::default(),
            hung_requests: None,
            disk_work: BTreeMap::new(),
            disk_work_count: 0,
            sockets: BTreeMap::new(),
            link_sockets: BTreeMap::new(),
            nvme_sockets: BTreeMap::new(),
            peers: BTreeMap::new(),
            reporter: Reporter::new(0, 1),
            control_sockets: BTreeMap::new(),
            is_shutdown_requested: false,
            is_shutdown_permitted: false,
            should_restart: false,
            replica_statuses: BTreeMap::new(),
            write_volumes: BTreeMap::new(),
            session_addresses: BTreeMap::new(),
        })
    }

    /// Ends the process in the middle of its queued disk work.
    pub fn crash(mut self, environment: &mut Environment, has_power: bool) -> NodeDisk {
        let statistics = self.engine.get_statistics();
        environment.monitor.coverage.catch_up_bytes += statistics.catch_up_bytes;
        environment.monitor.coverage.repaired_block_count += statistics.repaired_block_count;
        for work in self.disk_work.into_values().filter(|_| environment.random.random()) {
            match work {
                DiskWork::Request(request) => drop(request.advance()),
                DiskWork::QueuedSave(save) => drop(self.disk.apply_save(save)),
                DiskWork::FinishedSave(..) => {}
            }
        }
        drop(self.engine);
        if !has_power {
            self.disk.device.lose_power();
        }
        environment.network.close_all(Machine::Node(self.index), has_power);
        self.disk
    }
}

impl Process for NodeProcess {
    fn handle_packet(&mut self, environment: &mut Environment, socket: Socket, packet: Packet) {
        let now = environment.now;
        match (packet, self.sockets.get_mut(&socket), &mut self.nvme) {
            (Packet::Accept(Port::Nvme), _, Some(nvme)) => {
                let options = nvme::ConnectionOptions::TRUSTED_LOOPBACK;
                let key = nvme.accept_connection(now, nvme::Handshake::new(), options);
                self.sockets.insert(socket, SocketRole::Nvme(key, BytesMut::new()));
                self.nvme_sockets.insert(key, socket);
            }
            (Packet::Accept(Port::Replication), _, Some(_)) => {
                let machine = environment.network.find_peer_machine(socket);
                match self.peers.iter().rfind(|(_, peer)| Some(**peer) == machine) {
                    Some((source, _)) => {
                        self.engine.handle_connection_opened(ConnectionId(socket.0), *source);
                        self.sockets.insert(socket, SocketRole::Inbound);
                    }
                    None => environment.network.close(socket),
                }
            }
            (Packet::Accept(_), ..) => environment.network.close(socket),
            (Packet::Connected, Some(SocketRole::Control(stream)), _) => {
                let hello = self.core.handle_connected(*stream);
                environment.network.send(socket, Message::FromNode(Box::new(hello)));
            }
            (Packet::Connected, Some(SocketRole::Link(key)), _) => self.engine.handle_link_up(now, *key),
            (Packet::Data(Message::FromController(message)), Some(SocketRole::Control(stream)), _) => {
                self.core.handle_message(now, *stream, message);
                self.drain_core(environment);
            }
            (Packet::Data(Message::Request(request)), Some(_), _) => {
                self.handle_request(environment, socket, request)
            }
            (Packet::Data(Message::Reply(reply)), Some(SocketRole::Link(key)), _) => {
                self.engine.handle_reply(now, *key, reply)
            }
            (Packet::Data(Message::Nvme(bytes)), Some(SocketRole::Nvme(key, buffer)), Some(nvme)) => {
                buffer.extend_from_slice(&bytes);
                nvme.handle_received(now, *key, buffer);
            }
            (Packet::Closed, Some(_), nvme) => match (self.sockets.remove(&socket), nvme) {
                (Some(SocketRole::Link(key)), _) => {
                    self.link_sockets.remove(&key);
                    self.engine.handle_link_down(now, key);
                }
                (Some(SocketRole::Nvme(key, _)), Some(nvme)) => {
                    self.nvme_sockets.remove(&key);
                    nvme.handle_connection_closed(now, key);
                }
                (Some(SocketRole::Control(stream)), _) => {
                    self.core.handle_closed(now, stream, "it is closed")
                }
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
            let has_deferred_reads = self.engine.process_without_reads(environment.now);
            self.drain_engine(environment);
            if self.drain_nvme(environment) || has_deferred_reads {
                continue;
            }
            self.reporter.take_report().into_iter().for_each(|report| self.core.handle_shard_report(report));
            if !self.drain_core(environment) {
                break;
            }
        }
        while let Some(request) = self.engine.get_store_mut().poll_request() {
            let request = StagedRequest::new(&self.disk.device, request);
            self.queue_disk_work(environment, DiskWork::Request(request));
        }
        self.observe_replicas(environment);
        let deadlines = [
            self.engine.get_store_mut().get_timeout().map(|timeout| environment.now + timeout),
            self.engine.get_next_deadline(),
            self.nvme.as_ref().and_then(nvme::NvmeServer::get_next_deadline),
            self.disk_work.keys().next().map(|(due_at, _)| *due_at),
            self.core.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }
}
