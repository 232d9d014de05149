//! The logic of a shard: it connects the NVMe server, the replicator, the reporter and the other shards.
//!
//! A host's connections belong to one shard, and so does a volume. A driver delivers the commands and
//! messages for a shard in one order, in which no message overtakes a command that its sender has applied.

use slab::Slab;
use voldrain_nvme::server::{self as nvme, ConnectionKey, NvmeServer};
use voldrain_replication::{
    ConnectionId, FinishedRequest, LinkKey, Output, ReplicationConfig, Replicator, Reply, Request,
};
use voldrain_storage::{ReplicaStore, SnapshotData, SnapshotReadError};
use voldrain_types::control::NodeMessage;
use voldrain_types::{
    FillError, HostError, HostId, HostRequest, HostResponse, NodeId, PathState, Timestamp, VolumeId,
};

use crate::{Reporter, ShardCommand};

/// Passes between the shard of a host and the shard of a volume, which may be the same.
#[derive(Debug)]
pub enum RoutedMessage {
    HostRequest {
        origin_index: u16,
        request: HostRequest,
    },
    CancelRequests {
        host: HostId,
        volume: VolumeId,
    },
    HostResponse(HostResponse),
    /// Uses the same queue as responses, so a host that gets `Inaccessible` finds the new state.
    PathState {
        volume: VolumeId,
        state: PathState,
    },
    /// The hosts connected to shard `origin_index` have read the volume's non-optimized state.
    VolumePrepared {
        origin_index: u16,
        volume: VolumeId,
    },
}

struct RequestOrigin {
    shard_index: u16,
    tag: u64,
    request: FinishedRequest,
}

pub struct ShardCore<S> {
    pub index: u16,
    shard_count: u16,
    pub replicator: Replicator<S>,
    /// Exists from the first snapshot, which gives the node its identifier.
    pub nvme: Option<NvmeServer>,
    pub reporter: Reporter,
    /// The origin of each request in the replicator, by the tag that the replicator knows.
    request_origins: Slab<RequestOrigin>,
}

impl<S: ReplicaStore + 'static> ShardCore<S> {
    pub fn new(config: ReplicationConfig, store: S) -> Self {
        Self {
            index: config.shard_index,
            shard_count: config.shard_count,
            reporter: Reporter::new(config.shard_index, config.shard_count),
            replicator: Replicator::new(config, store),
            nvme: None,
            request_origins: Slab::new(),
        }
    }

    pub fn get_nvme(&mut self) -> &mut NvmeServer {
        self.nvme.as_mut().expect("a shard has no host and no volume before its first snapshot")
    }

    pub fn iter_pending_requests(&self) -> impl Iterator<Item = &FinishedRequest> {
        self.request_origins.iter().map(|(_, origin)| &origin.request)
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let nvme_deadline = self.nvme.as_ref().and_then(NvmeServer::get_next_deadline);
        self.replicator.get_next_deadline().into_iter().chain(nvme_deadline).min()
    }
}

/// The daemon and the simulator implement the I/O and the measurements. The provided methods are the logic.
pub trait ShardDriver {
    type Store: ReplicaStore + 'static;

    fn get_core(&mut self) -> &mut ShardCore<Self::Store>;
    fn get_time(&self) -> Timestamp;
    fn create_nvme_server(&mut self, node: NodeId) -> NvmeServer;

    /// `shard_index` is that of another shard.
    fn send_to_shard(&mut self, shard_index: u16, message: RoutedMessage);

    fn connect_link(&mut self, key: LinkKey);
    fn disconnect_link(&mut self, key: LinkKey);
    /// Passes the state of the link's socket to `Replicator::handle_link_silence`.
    fn inspect_link(&mut self, key: LinkKey);
    fn send_request(&mut self, key: LinkKey, request: Request);
    fn send_reply(&mut self, connection: ConnectionId, reply: Reply);

    /// Sends the connection's transmit queue.
    fn transmit_to_host(&mut self, key: ConnectionKey);
    /// Sends what it can of the transmit queue without waiting, and closes the socket.
    fn close_host_connection(&mut self, key: ConnectionKey);

    /// Sees each output before it takes effect, and adds its own measurements to a health sample.
    fn observe_replicator_output(&mut self, output: &mut Output);
    fn observe_nvme_output(&mut self, _output: &nvme::Output) {}
    /// This and the next are called on the shard of the volume.
    fn observe_request(&mut self, _request: &HostRequest) {}
    fn observe_response(&mut self, request: &FinishedRequest, response: &HostResponse);

    /// Receives the answer to `Replicator::read_snapshot`.
    fn handle_snapshot_read(&mut self, _tag: u64, _result: Result<SnapshotData, SnapshotReadError>) {}

    /// Carries out `Output::FillRead`.
    fn read_fill_source(
        &mut self,
        tag: u64,
        volume: VolumeId,
        source: String,
        _blocks: std::ops::Range<u64>,
    ) {
        let error = FillError { message: format!("this node cannot read {source}"), is_final: true };
        let now = self.get_time();
        self.get_core().replicator.handle_fill_data(now, tag, volume, Err(error));
    }

    fn apply_command(&mut self, command: ShardCommand) {
        let now = self.get_time();
        let update = match command {
            ShardCommand::Snapshot { node, snapshot_number, update, .. } => {
                if self.get_core().nvme.is_none() {
                    self.get_core().nvme = Some(self.create_nvme_server(node));
                }
                // Ends a waiver, so that this leader knows of each one in force. It extends no lease.
                self.get_core().replicator.renew_lease(now, Some(Timestamp::ZERO));
                self.drain_replicator_outputs();
                let core = self.get_core();
                core.reporter.start_snapshot(snapshot_number);
                core.get_nvme().handle_snapshot(now, &update);
                core.get_nvme().renew_lease(now, None);
                core.replicator.handle_snapshot(now, node, &update);
                update
            }
            ShardCommand::Update(update) => {
                let core = self.get_core();
                core.get_nvme().handle_update(now, &update);
                core.replicator.handle_update(now, &update);
                update
            }
            ShardCommand::RenewLease { lease_start } => {
                let core = self.get_core();
                core.get_nvme().renew_lease(now, lease_start);
                return core.replicator.renew_lease(now, lease_start);
            }
            ShardCommand::Demotion(verdict) => {
                return self.get_core().replicator.handle_demotion_verdict(now, verdict);
            }
            ShardCommand::EndUnassignedAssociation(host) => {
                return self.get_core().get_nvme().end_unassigned_association(now, host);
            }
            ShardCommand::ChangeSnapshots { request_id, volume, change } => {
                return self.get_core().replicator.change_snapshots(now, request_id, volume, change);
            }
            ShardCommand::ListAllocation { request_id, volume, epoch, first_block } => {
                return self.get_core().replicator.list_allocation(
                    now,
                    request_id,
                    volume,
                    epoch,
                    first_block,
                );
            }
            ShardCommand::Verify { request_id, volume, is_deferrable } => {
                return self.get_core().replicator.start_verify(now, request_id, volume, is_deferrable);
            }
        };
        self.drain_replicator_outputs();
        self.get_core().reporter.handle_update(&update);
    }

    fn handle_routed_message(&mut self, message: RoutedMessage) {
        if let RoutedMessage::HostRequest { request, .. } = &message {
            self.observe_request(request);
        }
        let (now, core) = (self.get_time(), self.get_core());
        match message {
            // It expired between the shards, so a later write of another host may have overtaken it.
            RoutedMessage::HostRequest { origin_index, request }
                if request.deadline.is_some_and(|deadline| now >= deadline) =>
            {
                let response = HostResponse { tag: request.tag, result: Err(HostError::Busy) };
                route_message(self, origin_index, RoutedMessage::HostResponse(response));
            }
            RoutedMessage::HostRequest { origin_index, mut request } => {
                request.tag = core.request_origins.insert(RequestOrigin {
                    shard_index: origin_index,
                    tag: request.tag,
                    request: FinishedRequest::new(now, &request),
                }) as u64;
                core.replicator.handle_host_request(now, request);
            }
            RoutedMessage::CancelRequests { host, volume } => {
                core.replicator.cancel_host_requests(host, volume)
            }
            RoutedMessage::HostResponse(response) => core.get_nvme().handle_host_response(now, response),
            RoutedMessage::PathState { volume, state } => {
                core.get_nvme().handle_path_state(now, volume, state)
            }
            RoutedMessage::VolumePrepared { origin_index, volume } => {
                core.reporter.handle_volume_prepared(origin_index, volume)
            }
        }
    }

    /// Runs until neither state machine has anything for the other. Returns whether reads have yet to start.
    fn run_state_machines(&mut self) -> bool {
        run_nvme_server(self);
        loop {
            let now = self.get_time();
            let has_deferred_reads = self.get_core().replicator.process_without_reads(now);
            self.drain_replicator_outputs();
            if !run_nvme_server(self) {
                return has_deferred_reads;
            }
        }
    }

    /// Suffices instead of `run_state_machines` while the replicator has no input, unless it returns true, which means
    /// that the replicator has now received a request.
    fn run_nvme_server(&mut self) -> bool {
        run_nvme_server(self)
    }

    fn drain_replicator_outputs(&mut self) {
        while let Some(mut output) = self.get_core().replicator.poll_output() {
            self.observe_replicator_output(&mut output);
            handle_replicator_output(self, output);
        }
    }
}

/// Returns whether the message was for the driver's own shard.
fn route_message(driver: &mut (impl ShardDriver + ?Sized), shard_index: u16, message: RoutedMessage) -> bool {
    let is_local = shard_index == driver.get_core().index;
    match is_local {
        true => driver.handle_routed_message(message),
        false => driver.send_to_shard(shard_index, message),
    }
    is_local
}

fn handle_replicator_output(driver: &mut (impl ShardDriver + ?Sized), output: Output) {
    let core = driver.get_core();
    let reporter = &mut core.reporter;
    match output {
        Output::Connect(key) => driver.connect_link(key),
        Output::Disconnect(key) => driver.disconnect_link(key),
        Output::InspectLink(key) => driver.inspect_link(key),
        Output::SendRequest(key, request) => driver.send_request(key, request),
        Output::SendReply(connection, reply) => driver.send_reply(connection, reply),
        Output::HostResponse(mut response) => {
            let origin = core.request_origins.remove(response.tag as usize);
            response.tag = origin.tag;
            driver.observe_response(&origin.request, &response);
            route_message(driver, origin.shard_index, RoutedMessage::HostResponse(response));
        }
        Output::PathState { volume, state } => {
            reporter.handle_path_state(volume, state);
            for shard_index in 0..core.shard_count {
                route_message(driver, shard_index, RoutedMessage::PathState { volume, state });
            }
        }
        Output::HealthSample(mut sample) => {
            core.replicator.handle_link_samples(&sample.links);
            let pending = reporter.get_pending();
            sample.shard_index = pending.shard_index;
            pending.health_samples.push(sample);
        }
        Output::TargetStatus(status) => reporter.get_pending().report.targets.push(status),
        Output::LagReport(report) => reporter.get_pending().lag_reports.push(report),
        Output::ReplicaStatus(status) => reporter.get_pending().report.replicas.push(status),
        Output::UnassignedReplica(replica) => reporter.get_pending().report.unassigned_replicas.push(replica),
        Output::StorePosition(position) => reporter.get_pending().store_positions.push(position),
        Output::StoreChecked { disk, missed } => reporter.get_pending().checked_stores.push((disk, missed)),
        Output::ReplicaDeleted(order) => reporter.get_pending().report.deleted_replicas.push(order),
        Output::SnapshotsChanged { request_id, outcome } => {
            reporter.get_pending().command_results.push(NodeMessage::SnapshotsChanged { request_id, outcome })
        }
        Output::AllocationListed { request_id, allocation } => reporter
            .get_pending()
            .command_results
            .push(NodeMessage::AllocationListed { request_id, allocation }),
        Output::SnapshotRead { tag, result } => driver.handle_snapshot_read(tag, result),
        Output::FillRead { tag, volume, source, blocks } => {
            driver.read_fill_source(tag, volume, source, blocks)
        }
        Output::VerifyFinished { request_id, result } => {
            reporter.get_pending().command_results.push(NodeMessage::VerifyFinished { request_id, result })
        }
        Output::SwitchoverFinished { .. } | Output::Paused { .. } => {}
    }
}

/// Returns whether the shard's own replicator received a request.
fn run_nvme_server(driver: &mut (impl ShardDriver + ?Sized)) -> bool {
    let (now, core) = (driver.get_time(), driver.get_core());
    let (origin_index, shard_count) = (core.index, core.shard_count);
    let Some(server) = &mut core.nvme else { return false };
    server.process(now);
    let mut has_local_request = false;
    while let Some(output) = driver.get_core().get_nvme().poll_output() {
        driver.observe_nvme_output(&output);
        match output {
            nvme::Output::Request(request) => {
                let shard_index = request.volume.get_shard_index(shard_count);
                let message = RoutedMessage::HostRequest { origin_index, request };
                has_local_request |= route_message(driver, shard_index, message);
            }
            nvme::Output::CancelRequests { host, volume } => {
                let message = RoutedMessage::CancelRequests { host, volume };
                has_local_request |= route_message(driver, volume.get_shard_index(shard_count), message);
            }
            nvme::Output::VolumePrepared(volume) => {
                let message = RoutedMessage::VolumePrepared { origin_index, volume };
                route_message(driver, volume.get_shard_index(shard_count), message);
            }
            nvme::Output::Transmit(key) => driver.transmit_to_host(key),
            nvme::Output::Close(key) => {
                driver.close_host_connection(key);
                driver.get_core().get_nvme().handle_connection_closed(now, key);
            }
            nvme::Output::HostConnection { host, is_connected } => {
                driver.get_core().reporter.set_host_connected(host, is_connected)
            }
            nvme::Output::HostStatus(status) => {
                driver.get_core().reporter.get_pending().report.hosts.push(status)
            }
            nvme::Output::LongWait { .. } => {}
        }
    }
    has_local_request
}
