//! Applies what the controller has committed.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashSet;
use voldrain_storage::ReplicaStore;
use voldrain_types::control::{Assignment, UnassignedReplica, Update};
use voldrain_types::{NodeId, ReplicaId, Timestamp, VolumeId};

use super::Engine;
use crate::EngineConfig;
use crate::Output;
use crate::message::Revocation;
use crate::volume::Volume;

impl<Store: ReplicaStore + 'static> Engine<Store> {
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
                self.report_unassigned_replica(replica);
                self.delete_replica(replica);
            }
        }
        self.preserved_replicas = None;
    }

    /// A replica without a file has nothing to preserve, and a volume that adopted it would wait for it.
    fn is_preserved(&self, replica: ReplicaId) -> bool {
        self.preserved_replicas.as_ref().is_some_and(|range| range.contains(&replica))
            && !self.context.store.is_file_missing(replica)
    }

    fn report_unassigned_replica(&mut self, replica: ReplicaId) {
        if self.is_preserved(replica)
            && let Some(state) = self.context.store.get_state(replica)
            && state.get_last_position().sequence.0 > 0
        {
            let report = UnassignedReplica { volume: state.volume, replica, delta_start: state.delta_start };
            self.context.outputs.push_back(Output::UnassignedReplica(report));
        }
    }

    fn delete_replica(&mut self, replica: ReplicaId) {
        if self.is_preserved(replica) {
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
            self.are_links_outdated = true;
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
            if member.is_none_or(|member| member.replica != volume.replica.id) {
                self.remove_volume(record.id);
            }
        }
        let Some(member) = member else { return };
        self.volumes.entry(record.id).or_insert_with(|| {
            Volume::open(
                &mut self.context,
                record.clone(),
                member,
                self.failed_replicas.remove(&member.replica),
            )
        });
        self.with_volume(record.id, |volume, context| volume.apply_assignment(context, assignment));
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

    fn remove_volume(&mut self, id: VolumeId) {
        self.index_volume(id, Vec::new());
        if let Some(mut volume) = self.volumes.remove(&id) {
            volume.shut_down(&mut self.context, Revocation::UnknownReplica);
            self.delete_replica(volume.replica.id);
        }
    }
}
