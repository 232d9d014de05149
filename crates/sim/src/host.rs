//! A simulated host: the production client state machine under a random, recorded workload.

use std::collections::{BTreeMap, BTreeSet};
use std::io::IoSlice;
use std::iter::repeat;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rand::Rng;
use rand::seq::IteratorRandom;
use uuid::Uuid;
use voldrain_client::machine::{ConnectionId, Event, HostMachine, Operation as HostOperation, VolumeKey};
use voldrain_client::{Error, HostConfig, VolumeInfo};
use voldrain_history::{Operation, Request, WriteOutcome, fill_blocks, observe_blocks};
use voldrain_types::Timestamp;

use crate::monitor::Monitor;
use crate::network::{Machine, Message, Packet, Port, Socket};
use crate::process::{Environment, Process, get_node_endpoint, resolve_endpoint};

const MAX_REQUESTS_IN_FLIGHT: usize = 24;
const MAX_REVOKED_REQUESTS_IN_FLIGHT: usize = 3;

/// Returns the volume's identifier in the hosts' history.
pub fn get_history_key(volume: Uuid) -> u64 {
    volume.as_u64_pair().0 ^ volume.as_u64_pair().1
}

pub fn get_host_nqn(index: usize) -> String {
    format!("nqn.2014-08.org.example:host-{index}")
}

struct PendingRequest {
    request: Request,
    volume: Uuid,
    block_size: usize,
    started_at: Timestamp,
    /// Set if a forced detach has decided the outcome of this write in the history.
    imposed_outcome: Option<WriteOutcome>,
}

/// A closed-loop load that is limited only by the cluster.
#[derive(Clone, Default)]
pub struct DeepLoad {
    pub volumes: Vec<Uuid>,
    /// The requests in flight to each volume, for each of `operations`.
    pub depth: usize,
    pub operations: &'static [Operation],
    pub block_count: u32,
    /// If set, only one request in this many has `block_count` blocks, and the others have one.
    pub requests_per_large_request: Option<u32>,
}

/// The reads of one volume that are in flight, or its other requests.
#[derive(Clone, Copy, Default)]
struct Backlog {
    request_count: usize,
    /// Since when none of them has completed.
    pause_start: Timestamp,
}

pub struct HostProcess {
    index: usize,
    machine: HostMachine,
    sockets: BTreeMap<ConnectionId, Socket>,
    connections: BTreeMap<Socket, ConnectionId>,
    pub volumes: BTreeMap<VolumeKey, VolumeInfo>,
    requests: BTreeMap<u64, PendingRequest>,
    /// By volume, and by whether they are reads.
    backlogs: BTreeMap<(Uuid, bool), Backlog>,
    /// The volumes whose forced detach from this host has returned. The host is not told.
    displaced_volumes: BTreeSet<Uuid>,
    pub is_loading: bool,
    pub deep_load: DeepLoad,
    next_request_at: Timestamp,
}

impl HostProcess {
    pub fn start(environment: &mut Environment, index: usize, host_id: Option<Uuid>) -> Self {
        let endpoints = (0..environment.settings.node_count).map(get_node_endpoint).collect();
        let config = HostConfig::new(get_host_nqn(index % environment.settings.host_count), endpoints);
        Self {
            index,
            machine: HostMachine::with_host_id(config, host_id, environment.random.random(), environment.now)
                .expect("the configuration is valid"),
            sockets: BTreeMap::new(),
            connections: BTreeMap::new(),
            volumes: BTreeMap::new(),
            requests: BTreeMap::new(),
            backlogs: BTreeMap::new(),
            displaced_volumes: BTreeSet::new(),
            is_loading: false,
            deep_load: DeepLoad::default(),
            next_request_at: environment.now,
        }
    }

    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    /// From now on, no write of this host may take effect on `volume`.
    pub fn displace_from_volume(&mut self, monitor: &mut Monitor, volume: Uuid) {
        self.displaced_volumes.insert(volume);
        for pending in self.requests.values_mut().filter(|pending| pending.volume == volume) {
            if !pending.request.operation.is_read() && pending.imposed_outcome.is_none() {
                pending.imposed_outcome = Some(WriteOutcome::Failed);
                monitor.checker.complete_write(
                    pending.request.volume,
                    pending.request.id,
                    WriteOutcome::Failed,
                );
            }
        }
    }

    /// Ends the displacement from `volume`. Returns false while a displaced write could still be retried.
    pub fn try_end_displacement(&mut self, volume: Uuid) -> bool {
        let is_idle = self
            .requests
            .values()
            .all(|pending| pending.volume != volume || pending.imposed_outcome.is_none());
        if is_idle {
            self.displaced_volumes.remove(&volume);
        }
        is_idle
    }

    /// Reads every block of `namespaces`, each an identifier and its volume.
    pub fn read_back(&mut self, environment: &mut Environment, namespaces: &BTreeSet<(u32, Uuid)>) {
        for (key, info) in
            self.volumes.clone().into_iter().filter(|(_, info)| namespaces.contains(&(info.nsid, info.uuid)))
        {
            let block_count = (info.size_bytes / u64::from(info.block_size)) as u32;
            self.submit_request(environment, key, Operation::ReadBack, 0, block_count);
        }
    }

    fn submit_random_request(&mut self, environment: &mut Environment) {
        let random = &mut environment.random;
        let Some((key, info)) = self.volumes.iter().choose(random) else { return };
        // Requests for a detached volume wait for their timeout, and must not take every slot.
        let count_pending = || self.requests.values().filter(|pending| pending.volume == info.uuid).count();
        if environment.monitor.revoked_attachments.contains(&(self.index, info.uuid))
            && count_pending() >= MAX_REVOKED_REQUESTS_IN_FLIGHT
        {
            return;
        }
        let volume_block_count = info.size_bytes / u64::from(info.block_size);
        // A few blocks are hot, so that reads, retries and overwrites meet.
        let first_block = (volume_block_count as f64 * random.random::<f64>().powi(4)) as u64;
        let max_block_count = if random.random_bool(0.9) { 2 } else { 12 };
        let block_count =
            random.random_range(1..=max_block_count).min(volume_block_count - first_block) as u32;
        let operation = match random.random_range(0..20) {
            0 => Operation::Zero,
            1..10 => Operation::Write,
            _ => Operation::Read,
        };
        self.submit_request(environment, *key, operation, first_block, block_count);
    }

    fn refill_deep_load(&mut self, environment: &mut Environment) {
        let load = self.deep_load.clone();
        for (volume, &operation) in
            load.volumes.iter().flat_map(|volume| repeat(*volume).zip(load.operations))
        {
            let backlog = self.backlogs.get(&(volume, operation.is_read())).copied().unwrap_or_default();
            for _ in backlog.request_count..load.depth {
                let Some((&key, info)) = self.volumes.iter().find(|(_, info)| info.uuid == volume) else {
                    break;
                };
                let random = &mut environment.random;
                let is_large =
                    load.requests_per_large_request.is_none_or(|count| random.random_ratio(1, count));
                let block_count = if is_large { load.block_count } else { 1 };
                let last_start = info.size_bytes / u64::from(info.block_size) - u64::from(block_count);
                let first_block = random.random_range(0..=last_start);
                self.submit_request(environment, key, operation, first_block, block_count);
            }
        }
    }

    /// Returns the start of the longest pause that has not ended.
    pub fn find_pause_start(&self) -> Option<Timestamp> {
        self.backlogs
            .values()
            .filter(|backlog| backlog.request_count > 0)
            .map(|backlog| backlog.pause_start)
            .min()
    }

    pub fn submit_request(
        &mut self,
        environment: &mut Environment,
        key: VolumeKey,
        operation: Operation,
        first_block: u64,
        block_count: u32,
    ) {
        let info = self.volumes[&key];
        let block_size = info.block_size as usize;
        environment.monitor.coverage.request_count += 1;
        let id = environment.monitor.coverage.request_count;
        let volume = get_history_key(info.uuid);
        let request = Request { volume, id, operation, first_block, block_count };
        tracing::trace!(?request);
        environment.monitor.checker.begin_request(request);
        let is_displaced_write = !operation.is_read() && self.displaced_volumes.contains(&info.uuid);
        let imposed_outcome = is_displaced_write.then_some(WriteOutcome::Rejected);
        if let Some(outcome) = imposed_outcome {
            environment.monitor.coverage.displaced_write_count += 1;
            environment.monitor.checker.complete_write(volume, id, outcome);
        }
        let started_at = environment.now;
        let backlog = self.backlogs.entry((info.uuid, operation.is_read())).or_default();
        if backlog.request_count == 0 {
            backlog.pause_start = started_at;
        }
        backlog.request_count += 1;
        self.requests.insert(
            id,
            PendingRequest { request, volume: info.uuid, block_size, started_at, imposed_outcome },
        );
        let offset_bytes = first_block * block_size as u64;
        let length_bytes = u64::from(block_count) * block_size as u64;
        let operation = match operation {
            Operation::Read | Operation::ReadBack => HostOperation::Read { offset_bytes, length_bytes },
            Operation::Zero => HostOperation::WriteZeroes { offset_bytes, length_bytes },
            Operation::Write => {
                let mut data = BytesMut::zeroed(length_bytes as usize);
                fill_blocks(&mut data, block_size, volume, first_block, id);
                HostOperation::Write { offset_bytes, data: data.freeze() }
            }
        };
        self.machine.submit(environment.now, id, key, operation);
    }

    fn complete_request(&mut self, environment: &mut Environment, id: u64, result: Result<Bytes, Error>) {
        let PendingRequest { request, volume, block_size, started_at, imposed_outcome } =
            self.requests.remove(&id).expect("each request completes once");
        tracing::trace!(id, error = ?result.as_ref().err(), "completed");
        let monitor = &mut environment.monitor;
        monitor.max_latency = monitor.max_latency.max(environment.now - started_at);
        let backlog = self.backlogs.entry((volume, request.operation.is_read())).or_default();
        monitor.max_pause = monitor.max_pause.max(environment.now - backlog.pause_start);
        *backlog = Backlog { request_count: backlog.request_count - 1, pause_start: environment.now };
        monitor.completed_request_count += 1;
        monitor.failed_request_count += u64::from(result.is_err());
        let is_retryable = matches!(result, Ok(_) | Err(Error::Timeout(_)));
        let is_revoked = monitor.revoked_attachments.contains(&(self.index, volume));
        let block_ratio = (voldrain_types::BLOCK_SIZE / block_size) as u64;
        let (start, end) = (request.first_block, request.first_block + u64::from(request.block_count));
        let is_acknowledged_write = !request.operation.is_read() && result.is_ok();
        let mut is_destroyed = false;
        let keys = (volume, start / block_ratio)..(volume, end.div_ceil(block_ratio));
        for ((_, block), destroyed) in monitor.destroyed_blocks.range_mut(keys) {
            is_destroyed |= destroyed.rewritten_at.is_none_or(|rewritten_at| started_at <= rewritten_at);
            let is_whole_block = (start.div_ceil(block_ratio)..end / block_ratio).contains(block);
            if is_acknowledged_write && is_whole_block && started_at > destroyed.noted_at {
                destroyed.rewritten_at.get_or_insert(environment.now);
            }
        }
        monitor.require(is_retryable || is_revoked || is_destroyed, || {
            format!("P4: {request:?} ended with {:?}", result.as_ref().err())
        });
        if let Some(outcome) = imposed_outcome {
            return monitor.require(outcome != WriteOutcome::Rejected || result.is_err(), || {
                format!("{request:?} was acknowledged after a forced detach")
            });
        }
        match (request.operation.is_read(), result) {
            (true, Ok(data)) => {
                let observations = observe_blocks(&data, block_size, request.volume, request.first_block);
                monitor.checker.complete_read(request.volume, id, &observations);
            }
            (true, Err(_)) => monitor.checker.fail_read(request.volume, id),
            (false, Ok(_)) => monitor.checker.complete_write(request.volume, id, WriteOutcome::Acknowledged),
            (false, Err(_)) => monitor.checker.complete_write(request.volume, id, WriteOutcome::Failed),
        }
    }

    fn send_output(&mut self, environment: &mut Environment, connection: ConnectionId) {
        let Some(socket) = self.sockets.get(&connection) else { return };
        while self.machine.has_transmit(connection) {
            let mut slices = [IoSlice::new(&[]); 16];
            let count = self.machine.fill_transmit(connection, &mut slices);
            let mut bytes = BytesMut::new();
            slices[..count].iter().for_each(|slice| bytes.extend_from_slice(slice));
            self.machine.advance_transmit(connection, bytes.len());
            environment.network.send(*socket, Message::Nvme(bytes.freeze()));
        }
    }
}

impl Process for HostProcess {
    fn handle_packet(&mut self, environment: &mut Environment, socket: Socket, packet: Packet) {
        let Some(connection) = self.connections.get(&socket).copied() else { return };
        match packet {
            Packet::Connected => self.machine.handle_connected(environment.now, connection),
            Packet::Data(Message::Nvme(bytes)) => {
                self.machine.handle_data(environment.now, connection, &bytes)
            }
            _ => self.machine.handle_closed(environment.now, connection, "closed by the peer"),
        }
    }

    fn run(&mut self, environment: &mut Environment) -> Option<Timestamp> {
        let now = environment.now;
        if self.is_loading && now >= self.next_request_at {
            // Bursts keep several writes in flight, and the time between them lets volumes go idle.
            self.next_request_at = now
                + environment
                    .choose_delay(environment.settings.max_request_interval)
                    .max(Duration::from_micros(50));
            if self.requests.len() < MAX_REQUESTS_IN_FLIGHT {
                self.submit_random_request(environment);
            }
        }
        if environment.network.take_refusal(Machine::Host(self.index)) {
            self.machine.handle_refused_segment();
        }
        if self.machine.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            self.machine.handle_timeout(now);
        }
        while let Some(event) = self.machine.poll_event().or_else(|| {
            self.refill_deep_load(environment);
            self.machine.poll_event()
        }) {
            match event {
                Event::Connect { connection, endpoint } => {
                    let socket = environment.network.connect(
                        Machine::Host(self.index),
                        resolve_endpoint(&endpoint),
                        Port::Nvme,
                    );
                    self.sockets.insert(connection, socket);
                    self.connections.insert(socket, connection);
                }
                Event::Close { connection } => {
                    if let Some(socket) = self.sockets.remove(&connection) {
                        self.connections.remove(&socket);
                        environment.network.close(socket);
                    }
                }
                Event::Transmit { connection } => self.send_output(environment, connection),
                Event::Completed { tag, result } => self.complete_request(environment, tag, result),
                Event::VolumeChanged { volume, info } => _ = self.volumes.insert(volume, info),
                _ => {}
            }
        }
        self.machine
            .get_next_deadline()
            .into_iter()
            .chain(self.is_loading.then_some(self.next_request_at))
            .min()
    }
}
