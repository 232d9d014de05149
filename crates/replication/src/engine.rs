//! The targets and replicas of one shard, and the routing of events to them.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_storage::{ReplicaStore, StoreEvent};
use voldrain_types::control::{Assignment, Update};
use voldrain_types::{HostError, HostRequest, NodeId, ReplicaId, Timestamp, VolumeId};

use crate::context::Context;
use crate::copy_scheduler::CopyScheduler;
use crate::lease::HONOURED_DURATION;
use crate::message::{Revocation, ScanReply, SessionReply, SessionRequest};
use crate::target::Target;
use crate::volume::Volume;
use crate::{ConnectionId, EngineConfig, EngineStatistics, LinkClass, LinkKey, Output, Reply, Request};

/// The interval between link probes, which is all that an idle engine does.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The resolution of timeouts.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A tick that is this late means that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(300);
/// A scan that is unanswered for this many link timeouts ends its link.
const SCAN_TIMEOUT_FACTOR: u32 = 3;

/// Replication for one shard of a node.
///
/// With read leases, `now` must have been read after the event that it accompanies was received.
///
/// Pass in a batch of events with the `handle_*` methods, call [`Engine::process`], and drain
/// [`Engine::poll_output`]. Call `process` also after the store has made progress, and at
/// [`Engine::get_next_deadline`]. Until its first snapshot the engine has no volumes (I9).
pub struct Engine<Store> {
    volumes: FxHashMap<VolumeId, Volume>,
    /// Volumes with events that `process` has yet to act on.
    woken_volumes: Vec<VolumeId>,
    /// Volumes that may have a timeout running.
    ticking_volumes: Vec<VolumeId>,
    next_tick: Option<Timestamp>,
    next_probe: Timestamp,
    copy_scheduler: CopyScheduler,
    /// Replicas that failed before they were assigned.
    failed_replicas: FxHashSet<ReplicaId>,
    /// Set while a snapshot is applied. See `Update::preserved_replicas`.
    preserved_replicas: Option<std::ops::RangeInclusive<ReplicaId>>,
    /// Whether the set of live links may have to change, at the next tick.
    are_links_outdated: bool,
    context: Context<Store>,
}

impl<Store: ReplicaStore + 'static> Engine<Store> {
    pub fn new(config: EngineConfig, store: Store) -> Self {
        Self {
            volumes: FxHashMap::default(),
            woken_volumes: Vec::new(),
            ticking_volumes: Vec::new(),
            next_tick: None,
            next_probe: Timestamp::ZERO,
            copy_scheduler: CopyScheduler::default(),
            failed_replicas: FxHashSet::default(),
            preserved_replicas: None,
            are_links_outdated: false,
            context: Context::new(config, store),
        }
    }

    pub fn get_store(&self) -> &Store {
        &self.context.store
    }

    pub fn get_store_mut(&mut self) -> &mut Store {
        &mut self.context.store
    }

    pub fn into_store(self) -> Store {
        self.context.store
    }

    pub fn get_statistics(&self) -> EngineStatistics {
        self.context.statistics
    }

    /// Returns the host requests that each volume with a target here has admitted since the last call.
    pub fn take_request_counts(&mut self) -> impl Iterator<Item = (VolumeId, u64)> {
        let targets = self.volumes.iter_mut().filter(|(_, volume)| volume.get_target_epoch().is_some());
        targets.map(|(id, volume)| (*id, std::mem::take(&mut volume.host_request_count)))
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.next_tick
    }

    /// Calls `action` with the volume, if it is here, and has `process` act on the result.
    fn with_volume<T>(
        &mut self,
        id: VolumeId,
        action: impl FnOnce(&mut Volume, &mut Context) -> T,
    ) -> Option<T> {
        let volume = self.volumes.get_mut(&id)?;
        if !std::mem::replace(&mut volume.is_woken, true) {
            self.woken_volumes.push(id);
        }
        Some(action(volume, &mut self.context))
    }

    /// Calls `action` with each volume that has a member on `node`.
    fn with_shared_volumes(&mut self, node: NodeId, mut action: impl FnMut(&mut Volume, &mut Context)) {
        let shared_volumes = self.volumes.iter().filter(|(_, volume)| volume.uses_node(node));
        for id in shared_volumes.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.with_volume(id, &mut action);
        }
    }

    /// Applies the node's complete state, and reports every status again. Replicas of this shard that
    /// `update` does not assign are deleted. Volumes of other shards are ignored.
    pub fn handle_snapshot(&mut self, now: Timestamp, node: NodeId, update: &Update) {
        self.context.node = node;
        self.process_store_events();
        self.preserved_replicas = update.preserved_replicas.clone();
        self.handle_update(now, update);
        let assigned_volumes: FxHashSet<VolumeId> =
            update.assignments.iter().map(|assignment| assignment.record.id).collect();
        for id in self.volumes.keys().copied().collect::<Vec<_>>() {
            if assigned_volumes.contains(&id) {
                self.with_volume(id, |volume, _| volume.forget_reported_status());
            } else {
                self.remove_volume(id);
            }
        }
        let assigned_replicas: FxHashSet<ReplicaId> =
            self.volumes.values().map(|volume| volume.replica.id).collect();
        for replica in self.context.store.list_replicas() {
            if !assigned_replicas.contains(&replica) {
                self.delete_replica(replica);
            }
        }
        self.preserved_replicas = None;
    }

    fn delete_replica(&mut self, replica: ReplicaId) {
        if self.preserved_replicas.as_ref().is_some_and(|range| range.contains(&replica)) {
            tracing::warn!(%replica, "keeping an unassigned replica that is newer than the store's backup");
        } else {
            self.context.store.delete_replica(replica);
        }
    }

    /// Applies committed changes. Volumes of other shards are ignored.
    pub fn handle_update(&mut self, now: Timestamp, update: &Update) {
        self.context.now = now;
        for peer in &update.peers {
            for key in self.context.links.update_peer(peer) {
                self.close_link(key);
                self.are_links_outdated = true;
            }
        }
        for node in &update.removed_peers {
            self.context.links.remove_peer(*node);
        }
        let EngineConfig { shard_index, shard_count, .. } = self.context.config;
        for assignment in &update.assignments {
            if assignment.record.id.get_shard_index(shard_count) == shard_index {
                self.apply_assignment(assignment);
            }
        }
        for id in &update.removed_volumes {
            self.remove_volume(*id);
        }
    }

    fn apply_assignment(&mut self, assignment: &Assignment) {
        let record = &assignment.record;
        let member = record.find_member(self.context.node);
        if let Some(volume) = self.volumes.get(&record.id) {
            if (record.epoch, record.membership_version)
                < (volume.record.epoch, volume.record.membership_version)
            {
                return;
            }
            let nodes = record.members.iter().map(|member| member.node);
            self.are_links_outdated |= nodes.ne(volume.record.members.iter().map(|member| member.node));
            if member.is_none_or(|member| member.replica != volume.replica.id) {
                self.remove_volume(record.id);
            }
        }
        let Some(member) = member else { return };
        self.volumes.entry(record.id).or_insert_with(|| {
            self.are_links_outdated = true;
            Volume::open(
                &mut self.context,
                record.clone(),
                member,
                self.failed_replicas.remove(&member.replica),
            )
        });
        self.with_volume(record.id, |volume, context| volume.apply_assignment(context, assignment));
    }

    fn remove_volume(&mut self, id: VolumeId) {
        if let Some(mut volume) = self.volumes.remove(&id) {
            volume.shut_down(&mut self.context, Revocation::UnknownReplica);
            self.delete_replica(volume.replica.id);
            self.are_links_outdated = true;
        }
    }

    pub fn handle_host_request(&mut self, now: Timestamp, request: HostRequest) {
        self.context.now = now;
        self.context.last_foreground_at = now;
        let tag = request.tag;
        if self
            .with_volume(request.volume, |volume, context| volume.handle_host_request(context, request))
            .is_none()
        {
            self.context.respond_to_host(tag, Err(HostError::Inaccessible));
        }
    }

    /// Compares the in-sync replicas of a volume whose target is here. `Output::VerifyFinished` follows.
    pub fn start_verify(&mut self, now: Timestamp, request_id: u64, volume: VolumeId) {
        self.context.now = now;
        let result =
            self.with_volume(volume, |volume, context| volume.start_verification(context, request_id));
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

    fn close_link(&mut self, key: LinkKey) {
        self.context.links.close(key, &mut self.context.outputs);
        self.fail_link_users(key);
    }

    fn fail_link_users(&mut self, key: LinkKey) {
        if key.class == LinkClass::Live {
            return self.with_shared_volumes(key.node, |volume, context| {
                volume.with_target(context, |target, scope| target.handle_link_down(scope, key));
            });
        }
        let failed_scans = self.context.requested_scans.iter().filter(|(_, scan)| scan.link == Some(key));
        for tag in failed_scans.map(|(tag, _)| *tag).collect::<Vec<_>>() {
            self.handle_scan_reply(tag, None);
        }
    }

    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        for volume in self.volumes.values_mut() {
            volume.replica.handle_connection_closed(&self.context, connection);
        }
        self.context.granted_leases.remove(&connection);
    }

    pub fn handle_request(&mut self, now: Timestamp, connection: ConnectionId, request: Request) {
        self.context.now = now;
        let refusal = match request {
            Request::Barrier(barrier) if self.context.config.has_read_leases => {
                self.context.granted_leases.insert(connection, now + HONOURED_DURATION);
                Some(Reply::LeasedBarrier(barrier))
            }
            Request::Barrier(barrier) => Some(Reply::Barrier(barrier)),
            Request::Session { address, session, body } => {
                let is_open = matches!(body, SessionRequest::Open(_));
                let is_known = self.with_volume(address.volume, |volume, context| {
                    let is_known = volume.replica.id == address.replica;
                    if is_known {
                        volume.replica.handle_request(context, connection, address.epoch, session, body);
                    }
                    is_known
                });
                let body = SessionReply::Revoked(Revocation::UnknownReplica);
                (is_open && is_known != Some(true)).then_some(Reply::Session {
                    volume: address.volume,
                    session,
                    body,
                })
            }
            Request::Handoff { volume, epoch } => {
                let is_pending = self.with_volume(volume, |volume, context| {
                    volume.get_target_epoch().filter(|target_epoch| *target_epoch < epoch)?;
                    volume
                        .with_target(context, |target, scope| target.handle_handoff(scope, connection, epoch))
                });
                is_pending.flatten().is_none().then_some(Reply::HandoffFinished { volume, epoch })
            }
            Request::Scan { address, tag, scan } => {
                let is_started = self.with_volume(address.volume, |volume, context| {
                    volume.replica.id == address.replica
                        && volume.replica.serve_scan(context, connection, address.epoch, tag, scan)
                });
                (is_started != Some(true)).then_some(Reply::Scan { tag, result: None })
            }
        };
        if let Some(reply) = refusal {
            self.context.send_reply(connection, reply);
        }
    }

    pub fn handle_reply(&mut self, now: Timestamp, key: LinkKey, reply: Reply) {
        self.context.now = now;
        self.dispatch_reply(Some(key), reply);
    }

    fn dispatch_reply(&mut self, link: Option<LinkKey>, reply: Reply) {
        match reply {
            Reply::Barrier(barrier) | Reply::LeasedBarrier(barrier) => {
                let Some(key) = link else { return };
                self.context.links.handle_barrier_reply(
                    key,
                    barrier,
                    matches!(reply, Reply::LeasedBarrier(_)),
                    |id| {
                        if self
                            .volumes
                            .get_mut(&id)
                            .is_some_and(|volume| !std::mem::replace(&mut volume.is_woken, true))
                        {
                            self.woken_volumes.push(id);
                        }
                    },
                );
            }
            Reply::Session { volume, session, body } => {
                self.with_target(volume, |target, scope| target.handle_session_reply(scope, session, body));
            }
            Reply::HandoffFinished { volume, epoch } => {
                self.with_target(volume, |target, scope| target.handle_handoff_finished(scope, epoch));
            }
            Reply::Scan { tag, result } => self.handle_scan_reply(tag, result),
        }
    }

    fn with_target(&mut self, id: VolumeId, action: impl FnOnce(&mut Target, &mut crate::volume::Scope)) {
        self.with_volume(id, |volume, context| volume.with_target(context, action));
    }

    fn handle_scan_reply(&mut self, tag: u64, reply: Option<ScanReply>) {
        let Some(scan) = self.context.requested_scans.remove(&tag) else { return };
        let installed_index = self.with_volume(scan.volume, |volume, context| {
            if !volume.catch_up.is_awaiting(tag) {
                volume.handle_verification_reply(context, tag, reply);
                return None;
            }
            volume.replica.has_status_change = true;
            volume.catch_up.handle_reply(context, &mut volume.replica, reply)
        });
        self.copy_scheduler.finish_request(tag, installed_index.flatten());
    }

    /// Acts on the events since the last call, on the store's events and on expired timeouts.
    pub fn process(&mut self, now: Timestamp) {
        self.context.now = now;
        self.process_store_events();
        self.retry_lease_waiters();
        self.process_local_messages();
        if let Some(due_at) = self.next_tick.take_if(|due_at| *due_at <= now) {
            if now - due_at > PAUSE_THRESHOLD {
                self.context.resumed_at = now;
            }
            self.handle_tick();
        }
        loop {
            self.advance_woken_volumes();
            for id in self.copy_scheduler.start_copies(&mut self.context, &mut self.volumes) {
                self.with_volume(id, |_, _| ());
            }
            self.process_store_events();
            self.process_local_messages();
            if self.woken_volumes.is_empty() {
                break;
            }
        }
        self.context.links.send_barriers(now, &mut self.context.outputs);
        let has_timeouts = !self.ticking_volumes.is_empty()
            || self.are_links_outdated
            || !self.context.lease_waiters.is_empty()
            || self.context.links.has_deadlines()
            || self.copy_scheduler.has_queued_volumes();
        if has_timeouts {
            self.schedule_tick(now + TICK_INTERVAL);
        } else if !self.volumes.is_empty() {
            self.schedule_tick(self.next_probe.max(now + TICK_INTERVAL));
        }
    }

    fn retry_lease_waiters(&mut self) {
        let durable = self.context.durable_index;
        for id in std::mem::take(&mut self.context.lease_waiters) {
            if let Some(volume) = self.volumes.get_mut(&id) {
                volume.replica.handle_durable(&mut self.context, durable);
            }
        }
    }

    fn schedule_tick(&mut self, deadline: Timestamp) {
        self.next_tick = Some(self.next_tick.map_or(deadline, |scheduled| scheduled.min(deadline)));
    }

    fn advance_woken_volumes(&mut self) {
        for index in 0..self.woken_volumes.len() {
            let id = self.woken_volumes[index];
            let Some(volume) = self.volumes.get_mut(&id) else { continue };
            volume.is_woken = false;
            let deadline = volume.advance(&mut self.context);
            if std::mem::take(&mut volume.replica.has_status_change) {
                volume.report_replica_status(&mut self.context);
                self.copy_scheduler.enqueue(&self.context, volume);
            }
            if volume.get_target_epoch().is_some() && !std::mem::replace(&mut volume.is_ticking, true) {
                self.ticking_volumes.push(id);
            }
            if let Some(deadline) = deadline {
                self.schedule_tick(deadline);
            }
        }
        self.woken_volumes.clear();
    }

    fn process_local_messages(&mut self) {
        while let Some(request) = self.context.local_requests.pop_front() {
            self.handle_request(self.context.now, ConnectionId::LOCAL, request);
        }
        while let Some(reply) = self.context.local_replies.pop_front() {
            self.dispatch_reply(None, reply);
        }
    }

    fn process_store_events(&mut self) {
        while let Some(event) = self.context.store.poll_event() {
            match event {
                StoreEvent::Durable(durable) => {
                    self.context.durable_index = durable;
                    self.copy_scheduler.handle_durable(durable);
                    while let Some((_, id)) =
                        self.context.durability_waiters.pop_front_if(|(index, _)| *index <= durable)
                    {
                        if let Some(volume) = self.volumes.get_mut(&id) {
                            volume.replica.handle_durable(&mut self.context, durable);
                        }
                    }
                }
                StoreEvent::ReadFinished { tag, result } => {
                    if let Some(id) = self.context.reads.remove(&tag) {
                        self.with_target(id, |target, scope| target.handle_read_result(scope, tag, result));
                    }
                }
                StoreEvent::ScanFinished { tag, result } => {
                    let Some(scan) = self.context.served_scans.remove(&tag) else { continue };
                    let reply = ScanReply { result, covered_through: scan.covered_through };
                    self.with_volume(scan.volume, |volume, _| volume.note_corrupt_blocks(&reply));
                    self.context.send_reply(
                        scan.connection,
                        Reply::Scan { tag: scan.request_tag, result: Some(reply) },
                    );
                }
                StoreEvent::Failed { replica, reason } => {
                    tracing::error!(%replica, reason, "replica failed");
                    match self
                        .volumes
                        .values()
                        .find(|volume| volume.replica.id == replica)
                        .map(|volume| volume.record.id)
                    {
                        Some(id) => {
                            _ = self.with_volume(id, |volume, context| {
                                volume.shut_down(context, Revocation::StorageFailed)
                            })
                        }
                        None => _ = self.failed_replicas.insert(replica),
                    }
                }
            }
        }
    }

    fn handle_tick(&mut self) {
        for id in std::mem::take(&mut self.ticking_volumes) {
            let Some(volume) = self.volumes.get_mut(&id) else { continue };
            volume.is_ticking = volume.handle_tick(&mut self.context);
            if volume.is_ticking || volume.needs_advance() {
                // `advance_woken_volumes` lists it for the next tick.
                volume.is_ticking = false;
                self.with_volume(id, |_, _| ());
            }
        }
        let Context { now, resumed_at, .. } = self.context;
        if now >= self.next_probe {
            self.next_probe = now + PROBE_INTERVAL;
            self.context.links.probe_links();
        }
        let timeout = self.context.config.link_timeout;
        let is_overdue = |sent_at: Timestamp, timeout| now > sent_at.max(resumed_at) + timeout;
        let mut expired_links = self.context.links.handle_tick(
            now,
            |sent_at| is_overdue(sent_at, timeout),
            &mut self.context.outputs,
        );
        let overdue_scans = self
            .context
            .requested_scans
            .values()
            .filter(|scan| is_overdue(scan.sent_at, timeout * SCAN_TIMEOUT_FACTOR));
        expired_links.extend(overdue_scans.filter_map(|scan| scan.link));
        for key in expired_links {
            self.context.outputs.push_back(Output::Disconnect(key));
            self.handle_link_down(now, key);
        }
        if std::mem::take(&mut self.are_links_outdated) {
            let context: &Context = &self.context;
            let keys = self
                .volumes
                .values()
                .flat_map(|volume| volume.iter_links(context).map(|(_, key)| key))
                .collect();
            for key in self.context.links.open_standing_links(&keys, &mut self.context.outputs) {
                self.close_link(key);
            }
        }
    }
}
