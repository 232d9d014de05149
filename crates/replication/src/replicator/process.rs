//! Acts on a batch of events, on the store's events and on timeouts.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_storage::{LogIndex, ReplicaStore, StoreEvent};
use voldrain_types::health::HealthSample;
use voldrain_types::{ReplicaId, Timestamp, VolumeId};

use super::Replicator;
use crate::context::Context;
use crate::link_silence::{INSPECTION_DELAY, LinkSilence};
use crate::message::{Revocation, ScanReply};
use crate::target::{Target, TargetEnv};
use crate::{ConnectionId, LinkClass, LinkKey, Output, Reply};

/// The interval between link probes, which is all that an idle replicator does.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The resolution of timeouts.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A tick that is this late means that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(300);
/// A link with an unanswered scan is closed when it delivers no reply for this many link timeouts.
const SCAN_TIMEOUT_FACTOR: u32 = 3;

impl<S: ReplicaStore + 'static> Replicator<S> {
    /// Like `process`, but leaves the store reads that wait for a new barrier to the next call, so that
    /// the caller can send the barriers first. Returns whether it left any.
    pub fn process_without_reads(&mut self, now: Timestamp) -> bool {
        self.context.defers_reads = true;
        self.process(now);
        self.context.defers_reads = false;
        !self.context.deferred_readers.is_empty()
    }

    /// Acts on the events since the last call, on the store's events and on expired timeouts.
    pub fn process(&mut self, now: Timestamp) {
        self.context.now = now;
        while let Some(id) = self.context.deferred_readers.pop() {
            self.wake_volume(id);
        }
        self.process_store_events();
        self.process_local_messages();
        if let Some(due_at) = self.next_tick.take_if(|due_at| *due_at <= now) {
            self.context.credits.egress.record_pause(now, now - due_at);
            self.context.health_meter.record_scheduling_delay(now, now - due_at);
            if now - due_at > TICK_INTERVAL {
                self.context.waits.add_pause(self.context.node, due_at..now);
                self.context
                    .outputs
                    .push_back(Output::Paused { node: self.context.node, duration: now - due_at });
            }
            if now - due_at > PAUSE_THRESHOLD {
                tracing::warn!(delay_ms = (now - due_at).as_millis(), "the shard did not run");
                self.context.resumed_at = now;
            }
            self.handle_tick();
        }
        self.context.credits.advance(now);
        loop {
            self.advance_woken_volumes();
            self.schedule_waiting_volumes();
            for id in self.copy_scheduler.advance_copies(&mut self.context, &mut self.volumes) {
                self.wake_volume(id);
            }
            self.process_store_events();
            self.process_local_messages();
            self.expire_masking_timers();
            if self.woken_volumes.is_empty()
                && !self.context.credits.is_schedule_due()
                && !self.copy_scheduler.has_pending_event()
            {
                break;
            }
        }
        if self.context.credits.egress.take_due_probe(now) {
            self.context.links.probe_next_link();
        }
        self.context.links.send_barriers(now, &mut self.context.outputs);
        if self.context.health_meter.is_sample_due(now) && !self.volumes.is_empty() {
            let Context { store, health_meter, disk_monitors, .. } = &mut self.context;
            // The controller leaves one hung disk of several behind, and not its node.
            let disks = store.list_disks();
            let is_only_disk = disks.len() == 1;
            let disks = disks.into_iter().filter(|disk| is_only_disk || !disk_monitors.is_hung(*disk));
            let sample =
                health_meter.finish_sample(now, disks.map(|disk| (disk, store.get_disk_activity(disk))));
            self.context.outputs.push_back(Output::HealthSample(HealthSample {
                common_round_trip_us: self.context.links.round_trips.get_common_peak(now).as_micros() as u32,
                is_egress_limited: std::mem::take(&mut self.context.credits.egress.has_refused),
                ..sample
            }));
        }
        self.context.grants.send_changes(
            now,
            self.context.config.buffer_bytes / 2,
            &mut self.context.outputs,
        );
        let has_timeouts = !self.ticking_volumes.is_empty()
            || self.are_links_outdated
            || self.store_positions.has_unsent_changes()
            || self.context.links.has_deadlines()
            || self.copy_scheduler.has_timeouts();
        if has_timeouts {
            self.schedule_tick(now + TICK_INTERVAL);
        } else if !self.volumes.is_empty() || self.context.disk_monitors.has_hung_disk() {
            self.schedule_tick(self.next_probe.max(now + TICK_INTERVAL));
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
            if volume.has_timeouts() && !std::mem::replace(&mut volume.is_ticking, true) {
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

    pub(super) fn process_store_events(&mut self) {
        while let Some(event) = self.context.store.poll_event() {
            match event {
                StoreEvent::ReplicaDurable { replica, volume, index } => {
                    self.handle_durable(replica, volume, index)
                }
                StoreEvent::ReadFinished { tag, result, weak_blocks } => {
                    if let Some((id, resource, charge)) = self.context.reads.remove(&tag) {
                        self.context.credits.release(resource, charge, Some(self.context.now));
                        self.advance_read(id, |target, env| {
                            target.handle_read_result(env, tag, result, weak_blocks)
                        });
                    }
                }
                StoreEvent::ScanFinished { tag, mut result } => {
                    let Some(scan) = self.context.served_scans.remove(&tag) else { continue };
                    let mut reply = None;
                    self.with_volume(scan.volume, |volume, context| {
                        if scan.mode.get_snapshot().is_some()
                            && !volume.replica.can_serve_snapshot(context, scan.mode, scan.known_committed)
                        {
                            return;
                        }
                        volume.handle_corrupt_blocks(context.now, &scan, &mut result);
                        // The result may reflect entries that were committed during the scan.
                        reply = volume.replica.get_state(context).map(|state| ScanReply {
                            result,
                            covered_through: scan.covered_through,
                            committed: Some(state.committed),
                            source_positions: state.source_positions.clone(),
                            snapshots: state.into(),
                        });
                    });
                    self.send_scan_reply(
                        scan.connection,
                        Reply::Scan { tag: scan.request_tag, result: reply },
                    );
                }
                StoreEvent::BlocksUnreadable { replica, volume, blocks } => {
                    self.with_volume(volume, |volume, _| {
                        if volume.replica.id == replica {
                            if !volume.catch_up.repairs.request_repair(blocks) {
                                volume.next_lost_block = Some(0);
                            }
                            volume.replica.has_status_change = true;
                        }
                    });
                }
                StoreEvent::SnapshotsDamaged { volume, .. } => {
                    self.with_volume(volume, |volume, _| {
                        volume.snapshot_repair.handle_damage();
                        volume.replica.has_status_change = true;
                    });
                }
                StoreEvent::Failed { replica, reason } => self.handle_replica_failure(replica, &reason),
            }
        }
    }

    /// Calls `action` with the volume's target, and fails the replica if that returns a reason.
    pub(super) fn advance_read(
        &mut self,
        id: VolumeId,
        action: impl FnOnce(&mut Target, &mut TargetEnv) -> Result<(), String>,
    ) {
        let mut failure = None;
        self.with_target(id, |target, env| {
            failure = action(target, env).err().map(|reason| (env.replica.id, reason));
        });
        if let Some((replica, reason)) = failure {
            self.handle_replica_failure(replica, &reason);
        }
    }

    fn handle_durable(&mut self, replica: ReplicaId, volume: VolumeId, index: LogIndex) {
        self.confirm_durable_deletions(replica, index);
        self.handle_store_advanced();
        self.copy_scheduler.handle_durable(replica, index);
        if let Some(volume) = self.volumes.get_mut(&volume).filter(|volume| volume.replica.id == replica) {
            volume.replica.handle_durable(&mut self.context, index);
            // The store counts a large repair only once it is in the log.
            if volume.conversion.handle_durable(index) || volume.has_reported_lost_blocks {
                volume.mark_woken(&mut self.woken_volumes);
            }
        }
    }

    fn handle_replica_failure(&mut self, replica: ReplicaId, reason: &str) {
        tracing::error!(%replica, reason, "replica failed");
        self.copy_scheduler.handle_durable(replica, LogIndex(u64::MAX));
        let mut opened = self.volumes.iter().filter(|(_, volume)| volume.replica.disk.is_some());
        if let Some((&id, _)) = opened.find(|(_, volume)| volume.replica.id == replica) {
            self.with_volume(id, |volume, context| volume.shut_down(context, Revocation::StorageFailed));
        } else {
            self.failed_replicas.insert(replica);
        }
    }

    fn handle_tick(&mut self) {
        let (running_time, context) = (self.context.get_age(Timestamp::ZERO), &mut self.context);
        context.links.round_trips.update_common_peak(context.now);
        context.disk_monitors.update(&context.config, context.now, running_time, &context.store);
        for id in std::mem::take(&mut self.ticking_volumes) {
            let Some(volume) = self.volumes.get_mut(&id) else { continue };
            volume.is_ticking = false;
            if volume.handle_tick(&mut self.context) || volume.needs_advance() {
                // `advance_woken_volumes` lists it for the next tick.
                self.wake_volume(id);
            }
        }
        self.report_store_positions();
        self.send_store_positions();
        self.apply_link_timeouts();
        self.copy_scheduler.handle_tick(&mut self.context, &self.volumes);
        if std::mem::take(&mut self.are_links_outdated) {
            self.update_persistent_links();
        }
    }

    fn apply_link_timeouts(&mut self) {
        let Context { now, resumed_at, .. } = self.context;
        if now >= self.next_probe {
            self.next_probe = now + PROBE_INTERVAL;
            self.context.links.probe_links();
            self.request_lease();
            self.confirm_pending_scans();
            self.context.waits.remove_expired(now);
        }
        for (key, start) in self.context.links.iter_wait_starts() {
            if self.context.get_age(start) >= INSPECTION_DELAY {
                self.context.outputs.push_back(Output::InspectLink(key));
            }
        }
        let timeout = self.context.config.link_timeout;
        let is_overdue = |sent_at: Timestamp, timeout| now > sent_at.max(resumed_at) + timeout;
        let mut expired_links = self.context.links.handle_tick(
            now,
            |sent_at, extension| is_overdue(sent_at, timeout + extension),
            &mut self.context.outputs,
        );
        let overdue_scans = self.context.requested_scans.values().filter(|scan| {
            let (Some(key), links) = (scan.link, &self.context.links) else { return false };
            let timeout = timeout + links.round_trips.get_timeout_extension(now, key.node);
            is_overdue(scan.sent_at.max(links.get_last_reply_time(key)), timeout * SCAN_TIMEOUT_FACTOR)
        });
        expired_links.extend(overdue_scans.filter_map(|scan| scan.link));
        for key in expired_links {
            self.context.outputs.push_back(Output::Disconnect(key));
            self.handle_link_down(now, key);
        }
    }

    /// Answers `Output::InspectLink`. `silence` is `None` while the peer's kernel acknowledges what it is sent.
    pub fn handle_link_silence(&mut self, now: Timestamp, key: LinkKey, silence: Option<LinkSilence>) {
        let (Some(silence), Some(start)) = (silence, self.context.links.get_wait_start(key)) else {
            return self.context.links.silences.end_silence(now, key);
        };
        // The time since the last acknowledgement includes any in which the link was idle.
        let duration = silence.duration.min(self.context.get_age(start));
        let (links, silence) = (&mut self.context.links, LinkSilence { duration, ..silence });
        let deadline =
            links.silences.record_silence(now, key, silence, links.round_trips.get_peak(now, key.node));
        let Some(deadline) = deadline else { return };
        // Replies that were under way when the silence began do not count.
        let has_probes = self.context.links.probe_all_links(now, key.node, now.saturating_sub(duration / 2));
        self.schedule_tick(if has_probes { now } else { deadline }.max(now + Duration::from_millis(1)));
        if now >= deadline {
            tracing::warn!(node = %key.node, silence_ms = duration.as_millis(), "closing a silent link");
            self.context.outputs.push_back(Output::Disconnect(key));
            self.handle_link_down(now, key);
        }
    }

    /// Keeps the requesters of paced scans from timing out and repeating them, as long as the disk works.
    fn confirm_pending_scans(&mut self) {
        for disk in self.context.store.list_disks() {
            let activity = self.context.store.get_disk_activity(disk);
            let request_count = activity.read_count + activity.write_count;
            if self.probed_request_counts.insert(disk, request_count).unwrap_or_default() < request_count
                && !self.is_disk_hung(disk)
            {
                let scans = self.context.served_scans.values().filter(|scan| {
                    self.volumes.get(&scan.volume).is_some_and(|volume| volume.replica.disk == Some(disk))
                });
                for connection in BTreeSet::from_iter(scans.map(|scan| scan.connection)) {
                    self.context.send_reply(connection, Reply::ScansPending);
                }
            }
        }
    }

    /// Keeps a live link to exactly the shards that share a volume with this one or renew its lease.
    fn update_persistent_links(&mut self) {
        let links = &self.context.links;
        let keys = (self.shared_volumes.iter())
            .flat_map(|(node, volumes)| volumes.iter().map(|id| links.get_key(*node, *id, LinkClass::Live)))
            .chain(self.lease_links.iter().copied())
            .collect();
        for key in self.context.links.set_persistent_links(self.context.now, &keys) {
            self.close_link(key);
        }
    }
}
