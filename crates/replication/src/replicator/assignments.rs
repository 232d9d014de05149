//! Applies what the controller has committed.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashSet;
use voldrain_storage::{LogIndex, ReplicaStore};
use voldrain_types::control::{Assignment, Update};
use voldrain_types::{Epoch, NodeId, Timestamp, VolumeId};

use super::Replicator;
use crate::ReplicationConfig;
use crate::message::Revocation;
use crate::volume::Volume;

impl<S: ReplicaStore + 'static> Replicator<S> {
    /// Applies the node's complete state, and reports every status again. Replicas of this shard that
    /// `update` neither assigns nor deletes are kept. Volumes of other shards are ignored.
    pub fn handle_snapshot(&mut self, now: Timestamp, node: NodeId, update: &Update) {
        (self.context.node, self.context.now) = (node, now);
        self.process_store_events();
        let assigned_volumes: FxHashSet<VolumeId> =
            update.assignments.iter().map(|assignment| assignment.record.id).collect();
        for id in self.volumes.keys().copied().collect::<Vec<_>>() {
            if !assigned_volumes.contains(&id) {
                self.remove_volume(id);
            }
        }
        self.context.lease.clear_voters();
        self.handle_update(now, update);
        for id in self.volumes.keys().copied().collect::<Vec<_>>() {
            self.with_volume(id, |volume, _| volume.forget_reported_status());
        }
        self.report_unassigned_replicas(self.context.store.list_replicas());
    }

    /// Applies committed changes. Volumes of other shards are ignored.
    pub fn handle_update(&mut self, now: Timestamp, update: &Update) {
        self.context.now = now;
        self.update_lease(|lease| lease.apply_update(update));
        for peer in &update.peers {
            if peer.id == self.context.node {
                for disk in self.context.store.list_disks() {
                    let probe = peer.degradation.filter(|degradation| degradation.disk == disk);
                    self.context.store.set_probe_rate(disk, probe.map_or(0, |probe| probe.probe_iops));
                }
            }
            if self.context.links.get_peer_disks(peer.id).is_some_and(|disks| *disks != peer.disks) {
                self.context.credits.remove_former_disks(peer.id, &peer.disks);
            }
            for key in self.context.links.update_peer(peer) {
                self.close_link(key);
                self.are_links_outdated = true;
            }
        }
        for node in &update.removed_peers {
            self.context.links.remove_peer(*node);
            self.are_links_outdated = true;
        }
        self.held_volumes = update.held_volumes.iter().copied().collect();
        self.check_store_positions(&update.store_positions);
        let ReplicationConfig { shard_index, shard_count, .. } = self.context.config;
        let assigned_volumes = update.assignments.iter().map(|assignment| &assignment.record.id);
        let volumes = assigned_volumes.chain(&update.removed_volumes).filter_map(|id| self.volumes.get(id));
        let previous_replicas = Vec::from_iter(volumes.map(|volume| volume.replica.id));
        for assignment in &update.assignments {
            if assignment.record.id.get_shard_index(shard_count) == shard_index {
                self.apply_assignment(assignment, update.get_startup_fence(&assignment.record));
            }
        }
        for id in &update.removed_volumes {
            self.remove_volume(*id);
        }
        if update.peers.iter().any(|peer| peer.id == self.context.node) {
            self.retry_deferred_deletions();
        }
        update.deletions.iter().for_each(|order| self.apply_deletion_order(*order));
        self.report_unassigned_replicas(previous_replicas);
        for disk in self.context.store.list_disks() {
            if self.context.store.has_unreadable_log(disk) {
                self.try_discard_unreadable_log(disk);
            }
        }
    }

    pub(super) fn apply_assignment(&mut self, assignment: &Assignment, startup_fence: Epoch) {
        let record = &assignment.record;
        let member = record.find_member(self.context.node);
        if let Some(volume) = self.volumes.get(&record.id) {
            if (record.epoch, record.membership_version)
                < (volume.record.epoch, volume.record.membership_version)
            {
                return;
            }
            let has_history_changed =
                volume.replica.is_diverged() == volume.replica.is_in_history(&self.context, record);
            if has_history_changed || member.is_none_or(|member| member.replica != volume.replica.id) {
                self.remove_volume(record.id);
            }
        }
        let Some(member) = member else { return };
        self.volumes.entry(record.id).or_insert_with(|| {
            Volume::open(
                &mut self.context,
                record.clone(),
                member,
                startup_fence,
                self.failed_replicas.remove(&member.replica),
            )
        });
        self.with_volume(record.id, |volume, context| {
            volume.startup_fence = startup_fence;
            volume.apply_assignment(context, assignment)
        });
        self.index_volume(record.id, self.volumes[&record.id].list_nodes());
    }

    /// Replaces the nodes under which `shared_volumes` lists the volume.
    fn index_volume(&mut self, id: VolumeId, mut nodes: Vec<NodeId>) {
        nodes.retain(|node| *node != self.context.node);
        let Some(volume) = self.volumes.get_mut(&id).filter(|volume| volume.indexed_nodes != nodes) else {
            return;
        };
        for node in std::mem::replace(&mut volume.indexed_nodes, nodes) {
            if let Entry::Occupied(mut entry) = self.shared_volumes.entry(node)
                && entry.get_mut().remove(&id)
                && entry.get().is_empty()
            {
                entry.remove();
            }
        }
        for node in &volume.indexed_nodes {
            self.shared_volumes.entry(*node).or_default().insert(id);
        }
        self.are_links_outdated = true;
    }

    pub(super) fn remove_volume(&mut self, id: VolumeId) {
        self.index_volume(id, Vec::new());
        if let Some(mut volume) = self.volumes.remove(&id) {
            if volume.replica.has_storage_failed() && volume.replica.disk.is_some() {
                self.failed_replicas.insert(volume.replica.id);
            }
            volume.shut_down(&mut self.context, Revocation::UnknownReplica);
            // A disk that fails or is removed reports nothing about a replica that it was deleting.
            self.copy_scheduler.handle_durable(volume.replica.id, LogIndex(u64::MAX));
        }
    }
}
