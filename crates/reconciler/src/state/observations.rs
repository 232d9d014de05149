//! Records what nodes report and what the components conclude, and marks the affected volumes dirty.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashSet;
use voldrain_api::NodeState;
use voldrain_types::control::{CredentialStatus, DeletionOrder, DiskHealth, NodeStatistics, Report};
use voldrain_types::{DiskKey, HostId, NodeId, ReplicaStatus, TargetStatus, VolumeId};

use super::ClusterState;
use super::degradation::{Degradation, Symptom};
use super::links::withdraw_silence_report;
use super::node::{Connection, FirstReport, Liveness, NodeObservation};
use super::volume::{PlacementFailure, VolumeObservation};
use crate::{Output, StreamId};

/// How long a move kept a volume from serving: the new target's activation, and for a failover the whole outage.
#[derive(Clone, Debug)]
pub struct Pause {
    pub volume: VolumeId,
    pub volume_name: String,
    pub epoch: voldrain_types::Epoch,
    pub kind: PauseKind,
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PauseKind {
    Switchover,
    Failover,
    /// An earlier leader started the epoch, and may have counted the pause.
    Inherited,
}

impl Pause {
    /// Returns false, and changes nothing, unless `event` is that of this pause's move.
    pub fn add_to_event(&self, event: &mut voldrain_api::Event) -> bool {
        let is_match = event.epoch == Some(self.epoch.0)
            && event.volume.as_ref() == Some(&self.volume_name)
            && event.is_move();
        if is_match {
            event.pause_us = Some(self.duration.as_micros() as u64);
        }
        is_match
    }
}

/// What the leader's process knows from its own TLS files and handshakes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaderCredentials {
    pub controller_name: String,
    pub status: CredentialStatus,
    /// The nodes that it refuses because their certificates have expired, by name, with the expiry times.
    pub expired_nodes: BTreeMap<String, u64>,
    /// The leader's client certificate for etcd, and the CA of etcd.
    pub etcd_certificates: Vec<voldrain_api::Certificate>,
}

impl ClusterState {
    pub fn observe_node(&mut self, id: NodeId) -> &mut NodeObservation {
        &mut self.get_node_mut(id).observed
    }

    pub fn observe_volume(&mut self, id: VolumeId) -> &mut VolumeObservation {
        &mut self.get_volume_mut(id).observed
    }

    /// Discards what was observed about a node's previous process.
    pub fn forget_run(&mut self, id: NodeId) {
        self.forget_host_connections(id);
        self.set_degradation(id, None);
        let node = self.nodes.0.get_mut(&id).expect("the caller found the node");
        node.observed.statistics = NodeStatistics::default();
        node.observed.inventory_stalled_since = None;
        node.observed.is_shutdown_permitted = false;
        node.observed.silence_reports.clear();
        node.observed.load.stall_times.clear();
        node.observed.incomplete_replicas.clear();
        for volume_id in &node.index.volumes {
            let volume = self.volumes.0.get_mut(volume_id).expect("indexed volumes exist");
            let replica = volume.get_record().find_member(id).map(|member| member.replica);
            volume.observed.replicas.retain(|status| Some(status.replica) != replica);
        }
    }

    /// Discards the node's first report, so that decisions which depend on it wait for the next one.
    pub fn forget_first_report(&mut self, id: NodeId) {
        if self.nodes[&id].has_reported() {
            self.observe_node(id).first_report = FirstReport::Missing;
        }
    }

    pub fn record_statistics(&mut self, id: NodeId, mut statistics: NodeStatistics) {
        self.observe_node(id).last_heartbeat_at = Some(self.now);
        self.record_store_positions(std::mem::take(&mut statistics.store_positions));
        self.log_missed_positions(id, &statistics.missed_store_positions);
        if let Some(space) = statistics.disk_space {
            let node = &self.nodes[&id];
            let additional =
                statistics.additional_disks.iter().map(|disk| (DiskKey::Additional(disk.id), disk.space));
            let mut capacity_bytes = 0u64;
            for (disk, space) in [(DiskKey::DataDirectory, space)].into_iter().chain(additional) {
                let previous = node.get_disk_space(disk).unwrap_or_default();
                // Other programs' files change the free space all the time, so only a gain of 1% counts.
                self.work.has_new_capacity |= space.storable_bytes.saturating_sub(previous.storable_bytes)
                    > space.usable_bytes / 100
                    || (node.is_disk_full(disk) && space.free_bytes > previous.free_bytes);
                capacity_bytes = capacity_bytes.saturating_add(space.capacity_bytes);
            }
            if capacity_bytes != node.record.capacity_bytes {
                self.update_node(id, |record| record.capacity_bytes = capacity_bytes);
            }
        }
        for (volume_id, load_iops) in std::mem::take(&mut statistics.volume_loads) {
            if let Some(volume) = self.volumes.0.get_mut(&volume_id)
                && volume.get_record().target_node == id
            {
                let previous = std::mem::replace(&mut volume.load_iops, load_iops.into());
                let index = &mut self.get_node_mut(id).index;
                index.load_iops = index.load_iops - previous + u64::from(load_iops);
            }
        }
        let (is_stalled, disk_health) = (statistics.is_inventory_stalled, statistics.disk_health);
        let get_health = |disk: &voldrain_types::DiskStatistics| (disk.id, disk.health);
        let previous_disks = self.nodes[&id].observed.statistics.additional_disks.iter();
        if !previous_disks.map(get_health).eq(statistics.additional_disks.iter().map(get_health)) {
            self.mark_node_dirty(id);
        }
        let previous = std::mem::replace(&mut self.observe_node(id).statistics, statistics);
        if previous.disk_health != disk_health {
            self.mark_node_dirty(id);
            let (kind, message) = match disk_health {
                DiskHealth::Working => ("node-online", "its disk works again"),
                DiskHealth::Hung => ("node-degraded", "its disk hangs"),
                DiskHealth::Failed => ("node-degraded", "its disk has failed"),
            };
            // Each of several disks has its own events.
            if self.nodes[&id].record.disks.additional.is_empty() {
                self.log_node_event(kind, id, message.into());
            }
        }
        if previous.is_inventory_stalled != is_stalled {
            self.observe_node(id).inventory_stalled_since = is_stalled.then_some(self.now);
            self.mark_node_dirty(id);
            if is_stalled {
                let message = "it cannot save its records, so it starts no epoch; check its disk";
                self.log_node_event("node-degraded", id, message.into());
            }
        }
    }

    /// Records the parts of `report` that concern the node as a whole.
    pub fn record_node_report(&mut self, id: NodeId, report: &Report) {
        self.change_count += 1;
        let observed = self.observe_node(id);
        observed.applied_revision = observed.applied_revision.max(report.applied_revision);
        let is_first =
            std::mem::replace(&mut observed.first_report, FirstReport::Received) != FirstReport::Received;
        if is_first {
            observed.unassigned_replicas.clear();
            observed.unidentified_volumes.clear();
            self.forget_host_connections(id);
            self.mark_node_dirty(id);
        }
        for status in &report.hosts {
            self.set_unidentified_volumes(id, status.host, &status.unidentified_volumes);
        }
        let unassigned = report.unassigned_replicas.iter().map(|replica| (replica.replica, *replica));
        self.observe_node(id).unassigned_replicas.extend(unassigned);
        for &DeletionOrder { volume, replica } in &report.deleted_replicas {
            self.observe_node(id).unassigned_replicas.remove(&replica);
            self.observe_node(id).incomplete_replicas.remove(&replica);
            self.complete_deletion_fence(volume, replica);
            self.remove_deletion_orders(volume, |other, node| (other, node) == (replica, id));
        }
        for &(host, is_connected) in &report.host_connections {
            self.set_host_connection(id, host, is_connected);
            if is_connected {
                withdraw_silence_report(self, host, id);
            }
            if !is_first {
                self.mark_path_dirty(host, id);
            }
        }
    }

    fn set_unidentified_volumes(&mut self, node: NodeId, host: HostId, volumes: &[VolumeId]) {
        let (current, entries) = (
            FxHashSet::from_iter(volumes.iter().copied()),
            &mut self.observe_node(node).unidentified_volumes,
        );
        let previous = entries.remove(&host).unwrap_or_default();
        let mut changed_volumes = Vec::from_iter(previous.symmetric_difference(&current).copied());
        entries.extend((!current.is_empty()).then_some((host, current)));
        changed_volumes.sort_unstable();
        changed_volumes.into_iter().for_each(|id| self.work.mark_dirty(id));
    }

    fn set_host_connection(&mut self, node: NodeId, host: HostId, is_connected: bool) {
        let connected_hosts = &mut self.observe_node(node).connected_hosts;
        let has_changed =
            if is_connected { connected_hosts.insert(host) } else { connected_hosts.remove(&host) };
        if let Some(host) = self.hosts.0.get_mut(&host).filter(|_| has_changed) {
            host.connection_change_times.insert(node, self.now);
        }
    }

    fn forget_host_connections(&mut self, node: NodeId) {
        for host in self.nodes[&node].observed.connected_hosts.clone() {
            self.set_host_connection(node, host, false);
        }
    }

    pub fn record_replica_status(&mut self, node: NodeId, status: ReplicaStatus) {
        let Some(volume) = self.volumes.0.get_mut(&status.volume) else { return };
        if volume.get_record().find_member(node).is_some_and(|member| member.replica == status.replica) {
            volume.observed.replicas.retain(|other| other.replica != status.replica);
            volume.observed.replicas.push(status);
            self.work.mark_dirty(status.volume);
            let observed = self.observe_node(node);
            if status.is_empty() || status.is_incomplete() {
                observed.incomplete_replicas.insert(status.replica);
            } else if !status.is_disk_closed() {
                observed.incomplete_replicas.remove(&status.replica);
            }
        }
    }

    /// Ignores a report that is not from the current target. Returns the activation of a switchover or failover
    /// that the report ends, for `record_pause`.
    pub fn record_target_status(&mut self, node: NodeId, status: TargetStatus) -> Option<Pause> {
        // No decision may follow from a report on an unconfirmed record.
        let is_unconfirmed = self.is_unconfirmed(status.volume);
        let volume = self.volumes.0.get_mut(&status.volume).filter(|_| !is_unconfirmed)?;
        let record = volume.get_record();
        if (status.epoch, node, self.nodes[&node].record.run)
            != (record.epoch, record.target_node, record.target_run)
        {
            return None;
        }
        let mut pause = None;
        if status.is_serving() && !volume.has_served() {
            volume.observed.served_epoch = Some(status.epoch);
            let kind = if volume.get_move().is_some() {
                PauseKind::Switchover
            } else if volume.observed.target_failures.count_failures(self.now) > 0 {
                PauseKind::Failover
            } else {
                PauseKind::Inherited
            };
            pause = status.activation_time.map(|duration| Pause {
                volume: status.volume,
                volume_name: volume.get_record().name.clone(),
                epoch: status.epoch,
                kind,
                duration,
            });
        }
        self.work.mark_dirty(status.volume);
        volume.observed.status = Some(status);
        pause
    }

    pub fn set_liveness(&mut self, id: NodeId, liveness: Liveness) {
        let now = self.now;
        let node = self.get_node_mut(id);
        if node.liveness == liveness || (node.liveness, liveness) == (Liveness::Lost, Liveness::Offline) {
            return;
        }
        let was_offline = node.is_offline();
        node.liveness = liveness;
        let is_offline = node.is_offline();
        if liveness != Liveness::Lost {
            node.liveness_since = now;
        }
        self.publisher.0.set_online(id, !is_offline);
        self.mark_node_dirty(id);
        self.work.has_new_failure |= matches!(liveness, Liveness::Suspect | Liveness::Offline);
        if was_offline && !is_offline {
            self.log_node_event("node-online", id, "heartbeats resumed".into());
        }
    }

    pub fn set_symptom(&mut self, id: NodeId, symptom: Option<Symptom>) {
        self.change_count += 1;
        self.observe_node(id).symptom = symptom;
    }

    pub fn set_degradation(&mut self, id: NodeId, degradation: Option<Degradation>) {
        let get_effects = |node: &super::Node| {
            let verdict = node.degradation?;
            Some((
                verdict.build_peer_view(),
                node.is_probing(),
                verdict.is_rebuild_due,
                verdict.switchover_deadline,
            ))
        };
        let node = self.get_node_mut(id);
        let (previous_effects, is_new) = (get_effects(node), node.degradation.is_none());
        node.degradation = degradation;
        if get_effects(node) != previous_effects {
            self.publisher.0.set_degradation(id, degradation.map(Degradation::build_peer_view));
            self.mark_node_dirty(id);
            self.work.has_new_failure |= is_new;
        }
    }

    pub fn set_placement_failure(&mut self, id: VolumeId, failure: PlacementFailure) {
        if failure != PlacementFailure::default() {
            self.work.unplaced_volumes.insert(id);
        }
        self.get_volume_mut(id).placement_failure = failure;
    }

    /// Logs the event of a node that has become drained or retired.
    pub fn announce_node_state(&mut self, id: NodeId) {
        self.change_count += 1;
        let node = self.get_node_mut(id);
        let state = node.get_state();
        let previous = node.announced_state.replace(state);
        if node.observed.has_joined && previous != Some(state) && state >= NodeState::Drained {
            self.log_node_event(state.as_str(), id, format!("the node is {state}"));
        }
    }

    /// Returns the snapshot of the node. Call `flush_updates` first, or an update repeats parts of it.
    pub fn subscribe_node(&mut self, id: NodeId, stream: StreamId) -> Output {
        self.publisher.0.subscribe(id, stream)
    }

    pub fn unsubscribe_node(&mut self, id: NodeId) {
        let observed = self.observe_node(id);
        (observed.connection, observed.credentials) = (Connection::Closed, None);
        self.publisher.0.unsubscribe(id);
    }

    /// A node that has no snapshot yet gets the shared records with it.
    pub fn set_record_holder(&mut self, id: NodeId, is_holder: bool) {
        self.publisher.0.set_holder(id, is_holder);
        if self.publisher.saved.holders.get(&id).is_some_and(|due| *due > self.publisher.get_revision()) {
            self.writes.enqueue(crate::RecordKey::Cluster, super::Priority::Planned);
        }
    }

    pub fn publish_host_probe(&mut self, host: HostId, probe: Option<super::HostProbe>) {
        self.publisher.0.set_host_probe(host, probe);
    }

    pub fn publish_initiator_ambiguity(&mut self, host: HostId, is_ambiguous: bool) {
        self.publisher.0.set_initiator_ambiguous(host, is_ambiguous);
    }

    /// Sends the node an update, even if nothing in it has changed.
    pub fn request_update(&mut self, id: NodeId) {
        self.publisher.0.request_update(id);
    }

    pub fn flush_updates(&mut self, outputs: &mut VecDeque<Output>) {
        self.publisher.0.flush(outputs);
    }
}
