//! Deletes replicas on the controller's order, and reports those that it neither assigns nor deletes.
//!
//! Nothing else deletes a replica. An order is confirmed once the deletion is durable, and the
//! controller repeats it in every snapshot until then.

use voldrain_storage::{LogIndex, ReplicaStore, UNKNOWN_VOLUME};
use voldrain_types::ReplicaId;
use voldrain_types::control::{DeletionOrder, UnassignedReplica};

use super::Replicator;
use crate::{Output, ReplicationConfig};

impl<S: ReplicaStore + 'static> Replicator<S> {
    pub(super) fn apply_deletion_order(&mut self, order: DeletionOrder) {
        let DeletionOrder { volume, replica } = order;
        let stored_volume = self.context.store.get_state(replica).map(|state| state.volume);
        if self.volumes.get(&volume).is_some_and(|volume| volume.replica.id == replica) {
            return tracing::error!(%replica, %volume, "ignoring the order to delete an assigned replica");
        }
        let ReplicationConfig { shard_index, shard_count, .. } = self.context.config;
        if stored_volume == Some(volume) || stored_volume == Some(UNKNOWN_VOLUME) {
            self.failed_replicas.remove(&replica);
            let disk = self.context.store.get_disk(replica);
            self.pending_deletions.push((order, self.context.store.delete_replica(replica), disk));
        } else if volume.get_shard_index(shard_count) == shard_index
            && self.pending_deletions.iter().all(|(pending, ..)| *pending != order)
        {
            if self.has_absent_disk() {
                self.deferred_deletions.insert(order);
            } else {
                self.context.outputs.push_back(Output::ReplicaDeleted(order));
            }
        }
    }

    /// Whether a recorded disk, which may hold any replica, is not open.
    fn has_absent_disk(&self) -> bool {
        let open_disks = self.context.store.list_disks();
        let mut recorded = self
            .context
            .links
            .get_peer_disks(self.context.node)
            .into_iter()
            .flat_map(|disks| &disks.additional);
        recorded.any(|disk| !disk.is_lost && !open_disks.contains(&disk.get_key()))
    }

    /// Call it when the open or the recorded disks have changed.
    pub(super) fn retry_deferred_deletions(&mut self) {
        for order in std::mem::take(&mut self.deferred_deletions) {
            self.apply_deletion_order(order);
        }
    }

    pub(super) fn confirm_durable_deletions(&mut self, replica: ReplicaId, durable_index: LogIndex) {
        let durable = self.pending_deletions.extract_if(.., |(order, index, _)| {
            order.replica == replica && index.is_some_and(|index| index <= durable_index)
        });
        self.context.outputs.extend(durable.map(|(order, ..)| Output::ReplicaDeleted(order)));
    }

    /// Reports each of `replicas` that is in the store and not assigned.
    pub(super) fn report_unassigned_replicas(&mut self, replicas: Vec<ReplicaId>) {
        for replica in replicas {
            let Some(state) = self.context.store.get_state(replica) else { continue };
            if self.volumes.get(&state.volume).is_some_and(|volume| volume.replica.id == replica) {
                continue;
            }
            let has_data = state.get_last_position().sequence.0 > 0;
            let report = UnassignedReplica {
                volume: state.volume,
                replica,
                delta_start: state.delta_start,
                has_data,
                disk: self.context.store.get_disk(replica),
                last_epoch: Some(state.get_last_position().epoch),
            };
            self.context.outputs.push_back(Output::UnassignedReplica(report));
        }
    }
}
