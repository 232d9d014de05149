//! A target driven by scripted hosts over in-memory connections.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use uuid::Uuid;
use voldrain_nvme::codec::*;
use voldrain_nvme::server::*;
use voldrain_types::control::*;
use voldrain_types::*;

pub const NODE: NodeId = NodeId(4);
pub const CONTROLLER_ID: u16 = 5;
pub const HOST: HostId = HostId(1);
pub const HOST_NQN: &str = "nqn.test:host-1";
pub const SUBSYSTEM_NQN: &str = "nqn.test:subsystem-1";
/// Attached to `HOST` as `NSID`.
pub const VOLUME: VolumeId = VolumeId(10);
pub const NSID: u32 = 3;
pub const BUFFER_BYTES: usize = 256 << 20;
pub const VOLUME_BYTES: u64 = 64 << 20;

pub fn create_host(id: HostId) -> HostEntry {
    HostEntry {
        id,
        host_nqn: format!("nqn.test:host-{id}"),
        subsystem_nqn: format!("nqn.test:subsystem-{id}"),
        secret: None,
        secret_revision: Default::default(),
        admission: Default::default(),
        probe_number: None,
        is_initiator_ambiguous: false,
        is_path_evicted: false,
        detached_nsids: Vec::new(),
        path_nodes: vec![NODE],
        tag: Default::default(),
    }
}

pub fn create_peer(id: NodeId) -> Peer {
    Peer {
        id,
        name: format!("node-{id}"),
        run: RunId(1),
        is_online: true,
        degradation: None,
        min_lease_revision: Default::default(),
        disks: Default::default(),
        shard_count: 1,
        replication_endpoint: Endpoint::default(),
        nvme_endpoint: Endpoint { address: format!("192.0.2.{id}"), port: 4420 },
        tag: Default::default(),
    }
}

pub fn create_record(id: VolumeId, host: HostId, nsid: u32) -> VolumeRecord {
    VolumeRecord {
        id,
        name: format!("volume-{id}"),
        uuid: Uuid::from_u128(id.0.into()),
        size_bytes: VOLUME_BYTES,
        logical_block_size: 4096,
        replica_count: 1,
        min_copies: 1,
        epoch: Epoch(1),
        target_node: NODE,
        target_run: RunId(1),
        handoff_node: None,
        membership_version: MembershipVersion(1),
        members: vec![Member {
            disk: Default::default(),
            replica: ReplicaId(1),
            node: NODE,
            role: Role::InSync,
            kind: MemberKind::Full,
        }],
        attachments: vec![Attachment { host, nsid }],
        lifecycle: Lifecycle::Active,
        deferrable_replica: None,
        fill: None,
        snapshot_use: Default::default(),
        allows_demotion: false,
        lagging_nodes: Vec::new(),
        is_size_withheld: false,
        is_size_withheld_by_standbys: false,
        history_epoch: Default::default(),
        min_position: Default::default(),
        revision: Default::default(),
        is_shared: false,
        rate_limits: Default::default(),
        protection: None,
    }
}

pub fn assign_record(record: VolumeRecord) -> Update {
    Update {
        assignments: vec![Assignment { record: Arc::new(record), should_prepare: false }],
        ..Update::default()
    }
}

#[derive(Clone, Copy)]
pub struct Queues {
    pub admin: ConnectionKey,
    pub io: ConnectionKey,
}

struct HostSocket {
    decoder: Decoder,
    received_pdus: VecDeque<Pdu>,
    is_closed: bool,
}

pub struct Fixture {
    pub target: NvmeServer,
    pub now: Timestamp,
    pub host_identifier: uuid::Uuid,
    pub source_address: IpAddr,
    pub allows_unauthenticated_host: bool,
    /// While false, the hosts leave the transmit queues unread.
    pub is_reading: bool,
    pub requests: VecDeque<HostRequest>,
    pub events: Vec<Output>,
    /// From the latest `HostStatus`. `events` has each without this field, unless nothing else has changed.
    pub unidentified_volumes: Vec<VolumeId>,
    sockets: HashMap<ConnectionKey, HostSocket>,
    next_command_id: u16,
}

impl Fixture {
    pub fn new_without_snapshot() -> Self {
        Self::new_shard(0, 1)
    }

    /// Creates the target of one shard, without a snapshot.
    pub fn new_shard(shard_index: u16, shard_count: u16) -> Self {
        Self {
            target: NvmeServer::new(ServerConfig {
                node: NODE,
                shard_index,
                shard_count,
                random_seed: [0; 32],
                buffer_bytes: BUFFER_BYTES,
            }),
            now: Timestamp::ZERO,
            host_identifier: voldrain_types::create_instance_id([1; 16]),
            source_address: [192, 0, 2, 1].into(),
            allows_unauthenticated_host: true,
            is_reading: true,
            requests: VecDeque::new(),
            events: Vec::new(),
            unidentified_volumes: Vec::new(),
            sockets: HashMap::new(),
            next_command_id: 0xF000,
        }
    }

    /// Creates a target with `HOST` and the inaccessible `VOLUME`.
    pub fn new() -> Self {
        let mut fixture = Self::new_without_snapshot();
        fixture.apply_snapshot(create_host(HOST));
        fixture
    }

    pub fn apply_snapshot(&mut self, host: HostEntry) {
        let (peers, hosts) = (vec![create_peer(NODE).into()], vec![host.into()]);
        let snapshot = Update { peers, hosts, ..assign_record(create_record(VOLUME, HOST, NSID)) };
        self.target.handle_snapshot(self.now, &snapshot);
    }

    /// Creates a target that serves `VOLUME` in epoch 1 to the connected `HOST`.
    pub fn new_serving() -> (Self, Queues) {
        let mut fixture = Self::new();
        fixture.optimize(1);
        let queues = fixture.connect_host();
        (fixture, queues)
    }

    pub fn process(&mut self) {
        self.target.process(self.now);
        while let Some(output) = self.target.poll_output() {
            match output {
                Output::Request(request) => self.requests.push_back(request),
                Output::Transmit(key) if self.is_reading => self.read_socket(key),
                Output::Transmit(_) => {}
                Output::Close(key) => {
                    self.read_socket(key);
                    self.sockets.get_mut(&key).unwrap().is_closed = true;
                    self.target.handle_connection_closed(self.now, key);
                }
                Output::HostStatus(mut status) => {
                    let volumes = std::mem::take(&mut status.unidentified_volumes);
                    let previous_status = HostStatus { host: status.host, ..self.get_host_status() };
                    if volumes == self.unidentified_volumes || status != previous_status {
                        self.events.push(Output::HostStatus(status));
                    }
                    self.unidentified_volumes = volumes;
                }
                event => self.events.push(event),
            }
        }
    }

    pub fn read_socket(&mut self, key: ConnectionKey) {
        let mut buffer = BytesMut::new();
        self.target.get_transmit_queue(key).into_iter().for_each(|queue| buffer.put(queue));
        let socket = self.sockets.get_mut(&key).unwrap();
        while let Some(pdu) = socket.decoder.decode(&mut buffer).unwrap() {
            if !matches!(pdu, Pdu::InitializeResponse(_)) {
                socket.received_pdus.push_back(pdu);
            }
        }
        assert!(buffer.is_empty());
    }

    /// Advances the time, calling `process` only at the deadlines that the target asks for.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) = self.target.get_next_deadline().filter(|deadline| *deadline <= end) {
            self.now = self.now.max(deadline);
            self.process();
        }
        self.now = end;
    }

    pub fn apply_update(&mut self, update: Update) {
        self.target.handle_update(self.now, &update);
        self.process();
    }

    pub fn set_path_state(&mut self, state: PathState) {
        self.target.handle_path_state(self.now, VOLUME, state);
        self.process();
    }

    pub fn optimize(&mut self, epoch: u64) {
        self.set_path_state(PathState::Optimized { epoch: Epoch(epoch) });
    }

    pub fn answer_request(&mut self, result: Result<Bytes, HostError>) -> HostRequest {
        let request = self.requests.pop_front().expect("a submitted request");
        self.target.handle_host_response(self.now, HostResponse { tag: request.tag, result });
        self.process();
        request
    }

    /// Returns the latest reported status of `HOST`.
    pub fn get_host_status(&self) -> HostStatus {
        let latest_status = self.events.iter().rev().find_map(|event| match event {
            Output::HostStatus(status) => Some(status.clone()),
            _ => None,
        });
        latest_status.unwrap_or_default()
    }

    pub fn is_closed(&self, key: ConnectionKey) -> bool {
        self.sockets[&key].is_closed
    }

    pub fn receive_pdu(&mut self, key: ConnectionKey) -> Option<Pdu> {
        self.sockets.get_mut(&key).unwrap().received_pdus.pop_front()
    }

    #[track_caller]
    pub fn receive_completion(&mut self, key: ConnectionKey) -> Completion {
        match self.receive_pdu(key) {
            Some(Pdu::Response(completion)) => completion,
            other => panic!("expected a response, received {other:?}"),
        }
    }

    #[track_caller]
    pub fn receive_data(&mut self, key: ConnectionKey) -> Bytes {
        let Some(Pdu::ControllerData { data, .. }) = self.receive_pdu(key) else { panic!("expected data") };
        assert_eq!(self.receive_completion(key).status, Status::SUCCESS);
        data
    }

    #[track_caller]
    pub fn receive_transfer_request(&mut self, key: ConnectionKey) -> DataRange {
        let Some(Pdu::ReadyToTransfer(range)) = self.receive_pdu(key) else { panic!("expected an R2T") };
        range
    }

    #[track_caller]
    pub fn receive_notice(&mut self, key: ConnectionKey) -> Notice {
        Notice::from_result(self.receive_completion(key).result).expect("a notice")
    }

    pub fn send_bytes(&mut self, key: ConnectionKey, bytes: &[u8]) {
        self.target.handle_received(self.now, key, &mut BytesMut::from(bytes));
        self.process();
    }

    pub fn send_pdu(&mut self, key: ConnectionKey, pdu: Pdu) {
        self.send_bytes(key, &encode_pdu(pdu));
    }

    pub fn send_command(
        &mut self,
        key: ConnectionKey,
        operation: Operation,
        transfer: DataTransfer,
        data: &[u8],
    ) {
        self.next_command_id = self.next_command_id.wrapping_add(1);
        let command = Command::new(self.next_command_id, operation, transfer);
        self.send_pdu(key, Pdu::Command { command, data: Bytes::copy_from_slice(data) });
    }

    pub fn send_capsule(&mut self, key: ConnectionKey, operation: Operation, data: &[u8]) {
        self.send_command(key, operation, DataTransfer::InCapsule(data.len() as u32), data);
    }

    pub fn send_event_request(&mut self, key: ConnectionKey) {
        self.send_capsule(key, Operation::AsynchronousEventRequest, &[]);
    }

    /// Sends an in-capsule write of block 0 of `NSID`.
    pub fn send_write(&mut self, key: ConnectionKey, value: u8) {
        self.send_capsule(
            key,
            Operation::Write { nsid: NSID, start_block: 0, block_count: 1 },
            &[value; 4096],
        );
    }

    pub fn send_read(&mut self, key: ConnectionKey, start_block: u64, block_count: u32) {
        let read = Operation::Read { nsid: NSID, start_block, block_count };
        self.send_command(key, read, DataTransfer::Transport(block_count * 4096), &[]);
    }

    #[track_caller]
    pub fn execute_command(&mut self, key: ConnectionKey, operation: Operation) -> Completion {
        self.send_capsule(key, operation, &[]);
        self.receive_completion(key)
    }

    #[track_caller]
    pub fn fetch_page(&mut self, key: ConnectionKey, operation: Operation) -> Bytes {
        self.send_command(key, operation, DataTransfer::Transport(4096), &[]);
        self.receive_data(key)
    }

    #[track_caller]
    pub fn fetch_log(&mut self, key: ConnectionKey, log_id: u8) -> Bytes {
        self.fetch_page(key, Operation::GetLogPage { log_id, retain_event: false, offset: 0, length: 4096 })
    }

    #[track_caller]
    pub fn fetch_ana_state(&mut self, key: ConnectionKey) -> AnaState {
        decode_ana_log(&self.fetch_log(key, log_id::ANA)).unwrap()[0].state
    }

    /// Opens a connection through `Handshake` and sends its Connect.
    pub fn open_queue(&mut self, host_nqn: &str, subsystem_nqn: &str, queue_id: u16) -> ConnectionKey {
        let connect = Operation::Connect {
            queue_id,
            queue_size: 128,
            disable_flow_control: false,
            keep_alive_timeout_ms: 60_000,
        };
        let data = ConnectData {
            controller_id: if queue_id == 0 { ANY_CONTROLLER_ID } else { CONTROLLER_ID },
            host_nqn: host_nqn.into(),
            subsystem_nqn: subsystem_nqn.into(),
            host_id: self.host_identifier,
            was_admitted: 0,
        };
        let command = Command::new(0, connect, DataTransfer::InCapsule(1024));
        let mut handshake = Handshake::new();
        assert_eq!(handshake.process(&mut encode_pdu(Pdu::InitializeRequest(Default::default()))), Ok(None));
        let mut capsule = encode_pdu(Pdu::Command { command, data: data.encode().to_vec().into() });
        assert_eq!(handshake.process(&mut capsule), Ok(Some(host_nqn.into())));
        let options = ConnectionOptions {
            source_address: self.source_address,
            allows_unauthenticated_host: self.allows_unauthenticated_host,
        };
        let key = self.target.accept_connection(self.now, handshake, options);
        let decoder = Decoder::new(Sender::Controller, MAX_TRANSFER_BYTES);
        self.sockets.insert(key, HostSocket { decoder, received_pdus: VecDeque::new(), is_closed: false });
        self.process();
        key
    }

    #[track_caller]
    pub fn enable_controller(&mut self, admin: ConnectionKey) {
        for operation in [
            Operation::SetProperty { offset: property::CONFIGURATION, value: property::CONFIGURATION_ENABLE },
            Operation::SetFeature { feature: feature::EVENT_CONFIGURATION, value: u32::MAX },
        ] {
            assert_eq!(self.execute_command(admin, operation).status, Status::SUCCESS);
        }
    }

    #[track_caller]
    pub fn connect_admin(&mut self, host_nqn: &str, subsystem_nqn: &str) -> ConnectionKey {
        let admin = self.open_queue(host_nqn, subsystem_nqn, 0);
        if self.sockets[&admin].received_pdus.is_empty() {
            // The host's older association does not answer its probe.
            self.advance_time(REPLACEMENT_PROBE_TIMEOUT);
        }
        let completion = self.receive_completion(admin);
        assert_eq!((completion.status, completion.result), (Status::SUCCESS, CONTROLLER_ID.into()));
        self.enable_controller(admin);
        admin
    }

    /// Connects `HOST` with one I/O queue and no Asynchronous Event Request.
    #[track_caller]
    pub fn connect_host(&mut self) -> Queues {
        let admin = self.connect_admin(HOST_NQN, SUBSYSTEM_NQN);
        let io = self.open_queue(HOST_NQN, SUBSYSTEM_NQN, 1);
        assert_eq!(self.receive_completion(io).status, Status::SUCCESS);
        Queues { admin, io }
    }
}

pub fn encode_pdu(pdu: Pdu) -> BytesMut {
    let mut queue = TransmitQueue::default();
    queue.push(pdu);
    BytesMut::from(queue.copy_to_bytes(queue.remaining()))
}
