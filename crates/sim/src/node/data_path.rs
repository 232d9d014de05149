//! Routes the outputs of a simulated node's replicator and NVMe server, and reports them to the monitor.

use bytes::Buf;
use voldrain_engine::Store;
use voldrain_nvme::server as nvme;
use voldrain_replication::message::{SessionReply, SessionRequest};
use voldrain_replication::{ConnectionId, Output, Replicator, Reply, Request};
use voldrain_storage::{ReplicaStore, StoreSet};
use voldrain_types::control::NodeMessage;
use voldrain_types::{HostOperation, PathState, TargetPhase, VolumeId};

use super::{NodeProcess, Shard, SocketRole};
use crate::network::{Machine, Message, Socket};
use crate::process::Environment;

impl NodeProcess {
    pub(super) fn handle_request(
        &mut self,
        environment: &mut Environment,
        shard: usize,
        socket: Socket,
        request: Request,
    ) {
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
        let get_last = |replicator: &Replicator<StoreSet<Store>>| {
            Some(replicator.get_store().get_state(append_address?.replica)?.get_last_position())
        };
        let last_before = get_last(&self.shards[shard].replicator);
        self.shards[shard].replicator.handle_request(environment.now, ConnectionId(socket.0), request);
        if let Some(address) =
            append_address.filter(|_| get_last(&self.shards[shard].replicator) != last_before)
        {
            environment.monitor.observe_accepted_entry(address.replica, address.epoch);
        }
    }

    pub(super) fn get_volume_shard(&mut self, volume: VolumeId) -> &mut Shard {
        let index = volume.get_shard_index(self.shards.len() as u16);
        &mut self.shards[usize::from(index)]
    }

    pub(super) fn drain_replicator(&mut self, environment: &mut Environment) {
        (0..self.shards.len()).for_each(|shard| self.drain_shard(environment, shard));
    }

    fn drain_shard(&mut self, environment: &mut Environment, shard: usize) {
        let (now, machine) = (environment.now, Machine::Node(self.index));
        while let Some(output) = self.shards[shard].replicator.poll_output() {
            match output {
                Output::Connect(key) => {
                    let socket = environment.network.connect_link(machine, self.peers[&key.node], key.shard);
                    self.sockets.insert(socket, SocketRole::Link(shard, key));
                    let previous = self.shards[shard].link_sockets.insert(key, socket);
                    environment.monitor.require(previous.is_none(), || format!("{key:?} was opened twice"));
                }
                Output::Disconnect(key) => {
                    if let Some(socket) = self.shards[shard].link_sockets.remove(&key) {
                        environment.network.close(socket);
                        self.sockets.remove(&socket);
                    }
                }
                Output::SendRequest(key, request) => {
                    if let Some(socket) = self.shards[shard].link_sockets.get(&key) {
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
                        self.observe_acknowledgement(environment, shard, volume);
                    }
                    if let Some(nvme) = &mut self.nvme {
                        nvme.handle_host_response(now, response);
                    }
                }
                Output::PathState { volume, state } => {
                    if let PathState::Optimized { epoch } = state {
                        environment.monitor.observe_serving(volume, epoch, self.run);
                    }
                    tracing::debug!(%volume, ?state);
                    self.shards[shard].reporter.handle_path_state(volume, state);
                    if let Some(nvme) = &mut self.nvme {
                        nvme.handle_path_state(now, volume, state);
                    }
                }
                Output::InspectLink(key) => {
                    let silence = self.shards[shard]
                        .link_sockets
                        .get(&key)
                        .and_then(|socket| environment.network.find_silence(*socket));
                    self.shards[shard].replicator.handle_link_silence(now, key, silence);
                }
                Output::HealthSample(sample) => self.report_health(environment, shard, sample),
                Output::TargetStatus(status) => {
                    tracing::debug!(volume = %status.volume, epoch = %status.epoch, version = %status.membership_version, phase = ?status.phase,
                        members = ?status.members.iter().map(|member| (member.replica.0, member.health, member.is_provisional)).collect::<Vec<_>>());
                    environment.monitor.coverage.restore_count +=
                        u64::from(status.phase == TargetPhase::Restoring);
                    self.shards[shard].reporter.get_pending().report.targets.push(status);
                }
                Output::ReplicaStatus(status) => {
                    tracing::debug!(?status);
                    environment.monitor.coverage.diverged_replica_count += u64::from(status.is_diverged());
                    self.replica_statuses.insert(status.replica, status);
                    self.shards[shard].reporter.get_pending().report.replicas.push(status);
                }
                Output::UnassignedReplica(replica) => {
                    environment.monitor.coverage.unassigned_replica_count += 1;
                    self.shards[shard].reporter.get_pending().report.unassigned_replicas.push(replica);
                }
                Output::ReplicaDeleted(order) => {
                    self.shards[shard].reporter.get_pending().report.deleted_replicas.push(order)
                }
                Output::SwitchoverFinished { .. } | Output::Paused { .. } => {}
                Output::VerifyFinished { request_id, result } => {
                    let message = NodeMessage::VerifyFinished { request_id, result };
                    self.shards[shard].reporter.get_pending().verify_results.push(message);
                }
            }
        }
    }

    pub(super) fn observe_replicas(&self, environment: &mut Environment) {
        for store in self.shards.iter().map(|shard| shard.replicator.get_store()) {
            for replica in store.list_replicas() {
                if let Some(state) = store.get_state(replica) {
                    environment.monitor.observe_replica(replica, state);
                }
            }
        }
    }

    fn observe_acknowledgement(&self, environment: &mut Environment, shard: usize, volume: VolumeId) {
        self.observe_replicas(environment);
        let store = self.shards[shard].replicator.get_store();
        let mut states = store.list_replicas().into_iter().filter_map(|replica| store.get_state(replica));
        if let Some(saved) = self.disk.inventory.volumes.get(&volume) {
            environment.monitor.observe_saved_record(saved);
        }
        if let Some(state) = states.find(|state| state.volume == volume) {
            environment.monitor.observe_acknowledgement(volume, state.committed);
        }
        let count = self.shards[shard].replicator.get_statistics().single_copy_write_count;
        let allows_single_copy = environment
            .monitor
            .records
            .values()
            .any(|record| record.min_copies == 1 && record.replica_count > 1);
        environment.monitor.require(count == 0 || allows_single_copy, || {
            format!("I3: volume {volume} acknowledged a write on one copy")
        });
    }

    /// Returns whether there was any output.
    pub(super) fn drain_nvme(&mut self, environment: &mut Environment) -> bool {
        let Some(nvme) = &mut self.nvme else { return false };
        nvme.process(environment.now);
        environment.monitor.coverage.returned_write_count += std::mem::take(&mut nvme.returned_write_count);
        let mut has_output = false;
        while let Some(output) = nvme.poll_output() {
            has_output = true;
            match output {
                nvme::Output::Request(request) => {
                    if !matches!(request.operation, HostOperation::Read { .. }) {
                        self.write_volumes.insert(request.tag, request.volume);
                    }
                    let index = request.volume.get_shard_index(environment.settings.shard_count);
                    self.shards[usize::from(index)].replicator.handle_host_request(environment.now, request);
                }
                nvme::Output::Transmit(key) | nvme::Output::Close(key) => {
                    let Some(socket) = self.nvme_sockets.get(&key).copied() else { continue };
                    if let Some(queue) = nvme.get_transmit_queue(key).filter(|queue| !queue.is_empty()) {
                        environment
                            .network
                            .send(socket, Message::Nvme(queue.copy_to_bytes(queue.remaining())));
                    }
                    if output == nvme::Output::Close(key) {
                        environment.network.close(socket);
                        self.sockets.remove(&socket);
                        self.nvme_sockets.remove(&key);
                        nvme.handle_connection_closed(environment.now, key);
                    }
                }
                nvme::Output::HostConnection { host, is_connected } => {
                    self.shards[0].reporter.set_host_connected(host, is_connected)
                }
                nvme::Output::LongWait { .. } => {}
                nvme::Output::CancelRequests { host, volume } => self.shards
                    [usize::from(volume.get_shard_index(environment.settings.shard_count))]
                .replicator
                .cancel_host_requests(host, volume),
                nvme::Output::HostStatus(status) => {
                    self.shards[0].reporter.get_pending().report.hosts.push(status)
                }
                nvme::Output::VolumePrepared(volume) => {
                    let shard_count = self.shards.len() as u16;
                    let reporter =
                        &mut self.shards[usize::from(volume.get_shard_index(shard_count))].reporter;
                    (0..shard_count).for_each(|index| reporter.handle_volume_prepared(index, volume));
                }
            }
        }
        has_output
    }
}
