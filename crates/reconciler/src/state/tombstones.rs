//! The versions of deletions. Each is committed with its deletion, so no older record is adopted again.

use std::collections::{BTreeMap, BTreeSet};

use voldrain_types::{StoreRevision, VolumeId};

use super::ClusterState;
use super::writes::Priority;
use crate::{DeletedId, RecordKey, StoredVolume, Tombstone};

const MAX_TOMBSTONE_COUNT: usize = 16_384;
/// A removal makes a holder rewrite its whole inventory, so tombstones expire in batches.
const EXPIRY_BATCH_SIZE: usize = 1024;

#[derive(Default)]
pub(crate) struct Tombstones {
    revisions: BTreeMap<DeletedId, StoreRevision>,
    /// Those whose records still exist, because a record that may be outdated refers to them.
    pub unapplied: BTreeSet<DeletedId>,
}

impl Tombstones {
    pub fn get_revision(&self, id: DeletedId) -> Option<StoreRevision> {
        self.revisions.get(&id).copied()
    }
}

impl ClusterState {
    /// Returns the version of the newest part of a record.
    pub fn find_latest_revision(&self, id: DeletedId) -> Option<StoreRevision> {
        Some(match id {
            DeletedId::Node(id) => self.nodes.get(&id)?.record.get_latest_revision(),
            DeletedId::Host(id) => self.hosts.get(&id)?.record.get_latest_revision(),
            DeletedId::Volume(id) => self.get_existence_revision(&self.volumes.get(&id)?.stored),
        })
    }

    /// Returns the version that a deletion must exceed. Members that have all missed a deletion confirm the record, so
    /// the epoch which follows does not override a tombstone that an unheard node may hold.
    pub fn get_existence_revision(&self, volume: &StoredVolume) -> StoreRevision {
        let presumed = volume.presumed_revision.filter(|_| self.record.history.has_unheard_nodes());
        presumed.unwrap_or(volume.record.revision)
    }

    /// Lets a command that relies on the volume override a deletion that is not known yet.
    pub fn reaffirm_volume(&mut self, id: VolumeId) {
        if self.volumes[&id].stored.presumed_revision.is_some() {
            self.update_volume_intent(id, Priority::Command, |stored| stored.presumed_revision = None);
        }
    }

    /// Whether a deletion overrides the record of `id` with version `revision`.
    pub fn is_deleted(&self, id: DeletedId, revision: StoreRevision) -> bool {
        self.tombstones.get_revision(id).is_some_and(|deletion| deletion >= revision)
    }

    pub(super) fn index_tombstone(&mut self, Tombstone { id, revision }: Tombstone) {
        self.tombstones.revisions.insert(id, revision);
        if self.find_latest_revision(id).is_some() {
            self.tombstones.unapplied.insert(id);
        }
    }

    pub fn put_tombstone(&mut self, tombstone: Tombstone, priority: Priority) {
        self.index_tombstone(tombstone);
        self.writes.enqueue(RecordKey::Tombstone(tombstone.id), priority);
    }

    /// Call it after the removal of the record, whose transaction takes the tombstone along.
    pub(super) fn record_deletion(&mut self, id: DeletedId) {
        self.put_tombstone(Tombstone { id, revision: self.record.revision.next() }, Priority::Planned);
    }

    /// Forgets the deletions of a cluster whose identifiers no longer apply.
    pub fn clear_tombstones(&mut self) {
        for id in std::mem::take(&mut self.tombstones).revisions.into_keys() {
            self.writes.enqueue(RecordKey::Tombstone(id), Priority::Metadata);
        }
    }

    /// Removes the oldest tombstones beyond the limit, except those of volumes that still have a replica.
    pub fn expire_tombstones(&mut self) {
        if self.tombstones.revisions.len() < MAX_TOMBSTONE_COUNT + EXPIRY_BATCH_SIZE
            || self.record.history.has_unheard_nodes()
        {
            return;
        }
        let is_needed = |id: &DeletedId| {
            matches!(id, DeletedId::Volume(id) if self.deletion_orders.contains_key(id))
                || self.tombstones.unapplied.contains(id)
        };
        let mut oldest =
            Vec::from_iter(self.tombstones.revisions.iter().map(|(id, revision)| (*revision, *id)));
        oldest.sort_unstable();
        oldest.truncate(oldest.len() - MAX_TOMBSTONE_COUNT);
        oldest.retain(|(_, id)| !is_needed(id));
        for (_, id) in oldest {
            self.tombstones.revisions.remove(&id);
            self.writes.enqueue(RecordKey::Tombstone(id), Priority::Planned);
        }
    }
}
