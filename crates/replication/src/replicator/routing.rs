//! Routes host requests, link events and messages to their volumes.

use voldrain_storage::ReplicaStore;
use voldrain_types::{
    HostError, HostId, HostRequest, NodeId, SnapshotChange, SnapshotOutcome, Timestamp, VolumeId,
};

use super::Replicator;
use crate::flow::DEFAULT_GRANT_BYTES;
use crate::message::ScanReply;
use crate::target::{Target, TargetEnv};
use crate::{ConnectionId, LinkClass, LinkKey, Output, Reply, Request};

impl<S: ReplicaStore + 'static> Replicator<S> {
    pub fn handle_host_request(&mut self, now: Timestamp, request: HostRequest) {
        self.context.now = now;
        self.context.last_foreground_at = now;
        self.context.health_meter.record_host_request(&request.operation);
        let tag = request.tag;
        if self
            .with_volume(request.volume, |volume, context| volume.handle_host_request(context, request))
            .is_none()
        {
            self.context.respond_to_host(tag, Err(HostError::Inaccessible));
        }
    }

    /// Answers the requests of `host` for `volume` that are not in its log. Its next association waits for its writes.
    pub fn cancel_host_requests(&mut self, host: HostId, volume: VolumeId) {
        self.with_target(volume, |target, env| target.cancel_host_requests(env, host));
    }

    /// Creates or deletes a snapshot of a volume whose target is here. `Output::SnapshotsChanged` follows.
    pub fn change_snapshots(
        &mut self,
        now: Timestamp,
        request_id: u64,
        volume: VolumeId,
        change: SnapshotChange,
    ) {
        self.context.now = now;
        let mut outcome = Some(SnapshotOutcome::Unavailable);
        self.with_target(volume, |target, env| outcome = target.change_snapshots(env, request_id, change));
        self.context.outputs.extend(outcome.map(|outcome| Output::SnapshotsChanged { request_id, outcome }));
    }

    /// Lists the ranges that may have data. `Output::AllocationListed` follows.
    pub fn list_allocation(
        &mut self,
        now: Timestamp,
        request_id: u64,
        id: VolumeId,
        epoch: voldrain_types::Epoch,
        first_block: u64,
    ) {
        self.context.now = now;
        let result = self.with_volume(id, |volume, context| {
            volume.list_allocation(context, request_id, epoch, first_block)
        });
        if result.is_none() {
            self.context.outputs.push_back(Output::AllocationListed { request_id, allocation: None });
        }
    }

    /// Compares the in-sync replicas of a volume whose target is here. `Output::VerifyFinished` follows.
    pub fn start_verify(&mut self, now: Timestamp, request_id: u64, volume: VolumeId, is_deferrable: bool) {
        self.context.now = now;
        let result = self.with_volume(volume, |volume, context| {
            volume.start_verification(context, request_id, is_deferrable)
        });
        if let Err(reason) =
            result.unwrap_or_else(|| Err("this node has no replica of the volume".to_owned()))
        {
            self.context.outputs.push_back(Output::VerifyFinished { request_id, result: Err(reason) });
        }
    }

    pub fn handle_link_up(&mut self, now: Timestamp, key: LinkKey) {
        self.context.now = now;
        self.context.links.handle_up(key, &mut self.context.outputs);
        if key.class == LinkClass::Live {
            self.with_shared_volumes(key.node, |volume, context| {
                volume.with_target(context, Target::open_sessions);
            });
        }
    }

    /// The link closed, or could not be opened.
    pub fn handle_link_down(&mut self, now: Timestamp, key: LinkKey) {
        self.context.now = now;
        self.context.links.handle_down(now, key);
        self.fail_link_users(key);
    }

    pub(super) fn close_link(&mut self, key: LinkKey) {
        self.context.links.close(key, &mut self.context.outputs);
        self.fail_link_users(key);
    }

    fn fail_link_users(&mut self, key: LinkKey) {
        if key.class == LinkClass::Live {
            self.context.credits.set_grant(key, DEFAULT_GRANT_BYTES);
            return self.with_shared_volumes(key.node, |volume, context| {
                volume.with_target(context, |target, env| target.handle_link_down(env, key));
            });
        }
        let failed_scans = self.context.requested_scans.iter().filter(|(_, scan)| scan.link == Some(key));
        for tag in failed_scans.map(|(tag, _)| *tag).collect::<Vec<_>>() {
            self.context.late_sources.avoid_node(self.context.now, key.node);
            self.handle_scan_reply(tag, None);
        }
    }

    /// `source` is the node that has authenticated on `connection`.
    pub fn handle_connection_opened(&mut self, connection: ConnectionId, source: NodeId) {
        self.connection_sources.insert(connection, source);
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        self.connection_sources.remove(&connection);
        self.context.grants.remove_link(connection);
        for volume in self.volumes.values_mut() {
            volume.replica.handle_connection_closed(connection);
        }
    }

    /// A request that is not permitted is refused as if the volume were not here, so a new member retries
    /// until its record has arrived.
    pub fn handle_request(&mut self, now: Timestamp, connection: ConnectionId, request: Request) {
        self.context.now = now;
        let refusal = request.build_refusal();
        let is_accepted =
            self.is_permitted(connection, &request) && self.dispatch_request(connection, request);
        if let Some(reply) = refusal.filter(|_| !is_accepted) {
            self.context.send_reply(connection, reply);
        }
    }

    /// Returns false if nothing here will answer `request`.
    fn dispatch_request(&mut self, connection: ConnectionId, request: Request) -> bool {
        let is_accepted = match request {
            Request::Barrier(barrier) => {
                self.context.send_reply(connection, Reply::Barrier(barrier));
                return true;
            }
            Request::Lease { sent_at, applied_revision } => {
                let Some(&source) = self.connection_sources.get(&connection) else { return false };
                let reply = self.context.lease.build_reply(source, sent_at, applied_revision);
                self.context.send_reply(connection, reply);
                return true;
            }
            Request::StorePosition(position) => {
                self.context.outputs.push_back(Output::StorePosition(position));
                return true;
            }
            Request::Session { address, session, body } => {
                self.with_volume(address.volume, |volume, context| {
                    let is_known = volume.replica.id == address.replica;
                    if is_known {
                        volume.replica.handle_request(context, connection, address.epoch, session, body);
                    }
                    is_known
                })
            }
            Request::Handoff { volume, epoch } => self.with_volume(volume, |volume, context| {
                let has_older_target =
                    volume.get_target_epoch().is_some_and(|target_epoch| target_epoch < epoch);
                if has_older_target {
                    volume.with_target(context, |target, env| target.handle_handoff(env, connection, epoch));
                }
                has_older_target
            }),
            Request::Scan { address, tag, scan } => self.with_volume(address.volume, |volume, context| {
                volume.replica.id == address.replica
                    && volume.replica.serve_scan(context, connection, address.epoch, tag, scan)
            }),
        };
        is_accepted.unwrap_or(false)
    }

    pub fn handle_reply(&mut self, now: Timestamp, key: LinkKey, reply: Reply) {
        self.context.now = now;
        self.context.links.record_reply(now, key);
        if matches!(reply, Reply::Session { .. }) && self.context.health_meter.take_due_round_trip(now) {
            self.context.links.probe_link(key);
        }
        self.dispatch_reply(Some(key), reply);
    }

    pub(super) fn dispatch_reply(&mut self, link: Option<LinkKey>, reply: Reply) {
        match reply {
            Reply::Barrier(barrier) => {
                let Some(key) = link else { return };
                if let Some(sent_at) = self.context.links.get_oldest_barrier_time(key) {
                    let duration = self.context.get_age(sent_at);
                    self.record_round_trip(key, sent_at, duration);
                    self.context.health_meter.record_round_trip(self.context.now, key.node, duration);
                }
                self.context.links.handle_barrier_reply(key, barrier, |id| {
                    if let Some(volume) = self.volumes.get_mut(&id) {
                        volume.mark_woken(&mut self.woken_volumes);
                    }
                });
            }
            Reply::Lease { sent_at, is_granted } => {
                let Some(key) = link else { return };
                self.update_lease(|lease| lease.handle_reply(key.node, sent_at, is_granted));
            }
            Reply::Session { volume, session, body } => {
                self.with_target(volume, |target, env| target.handle_session_reply(env, session, body));
            }
            Reply::HandoffFinished { volume, epoch, backlog } => {
                self.with_target(volume, |target, env| target.handle_handoff_finished(env, epoch, backlog));
            }
            Reply::Scan { tag, result } => self.handle_scan_reply(tag, result),
            // Its arrival restarts the timeouts of the link.
            Reply::ScansPending => {}
            Reply::Grant(byte_count) => {
                link.into_iter().for_each(|key| self.context.credits.set_grant(key, byte_count as usize))
            }
        }
    }

    pub(super) fn with_target(&mut self, id: VolumeId, action: impl FnOnce(&mut Target, &mut TargetEnv)) {
        self.with_volume(id, |volume, context| volume.with_target(context, action));
    }

    fn handle_scan_reply(&mut self, tag: u64, mut reply: Option<ScanReply>) {
        let Some(scan) = self.context.requested_scans.remove(&tag) else { return };
        reply.take_if(|reply| !reply.is_supported_release());
        if !self.copy_scheduler.is_requested(tag) {
            self.with_volume(scan.volume, |volume, context| volume.handle_scan_reply(context, tag, reply));
            return;
        }
        if reply.is_some() {
            self.copy_scheduler.record_latency(&self.context, tag);
        }
        let volume = self.volumes.get(&scan.volume);
        let needs_ballot =
            |reply: &ScanReply| volume.is_some_and(|volume| volume.needs_ballot(&self.context, tag, reply));
        match (scan.source, reply) {
            (Some(source), Some(reply)) if needs_ballot(&reply) => {
                self.with_volume(scan.volume, |volume, context| {
                    volume.check_copy(context, tag, source, reply)
                });
            }
            (_, reply) => self.copy_scheduler.handle_reply(volume, tag, reply),
        }
    }
}
