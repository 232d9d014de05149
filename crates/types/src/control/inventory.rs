//! A node's copy of the records that it has received.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::{HostEntry, Peer, Update};
use crate::{HostId, NodeId, StoreRevision, VolumeId, VolumeRecord};

/// Bounds `Inventory::deleted_volumes`.
const MAX_DELETED_VOLUME_COUNT: usize = 4096;

/// Names a record of the control store. Only controllers interpret it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SavedKey {
    pub kind: u32,
    pub id: u64,
}

impl SavedKey {
    pub const CLUSTER: Self = Self { kind: 0, id: 0 };
}

/// A node has refused a Connect of `host` beside its working association, so two machines match its initiator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostConflict {
    pub host: HostId,
    /// The node's revision at that time. A later record of the host has the conflict, its end or a takeover.
    pub revision: StoreRevision,
}

/// The records that a node last received. They confirm and repair a store that was restored from a backup.
///
/// A node saves all of it but `hosts`, whose secrets stay off its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    pub node: NodeId,
    /// The revision of the last update that it includes.
    pub revision: StoreRevision,
    /// The node may have acted on newer records, because format 1 saved them only occasionally.
    pub is_outdated: bool,
    pub peers: BTreeMap<NodeId, Peer>,
    pub hosts: BTreeMap<HostId, HostEntry>,
    pub volumes: BTreeMap<VolumeId, Arc<VolumeRecord>>,
    /// When the secrets of `hosts` last changed. It shows that a restored secret was revoked.
    pub secret_revisions: BTreeMap<HostId, StoreRevision>,
    /// Former entries of `volumes` that were deleted, oldest first, each with the revision at which the node
    /// learned that. A snapshot does not replace them.
    pub deleted_volumes: Vec<(VolumeId, StoreRevision)>,
    /// As in `Update::records`. A node of release 0.2.0 has none.
    pub records: BTreeMap<SavedKey, Bytes>,
    /// The entries of `volumes` that `merge_changes` removes. A complete inventory has none.
    pub removed_volumes: Vec<VolumeId>,
    /// Like `removed_volumes`, for `records`.
    pub removed_records: Vec<SavedKey>,
    /// The conflicts on which no leader may have acted. Neither a snapshot nor `merge_changes` replaces them.
    pub host_conflicts: Vec<HostConflict>,
}

impl Inventory {
    pub fn new(node: NodeId) -> Self {
        Self { node, ..Self::default() }
    }

    pub fn clone_saved_part(&self) -> Self {
        Self {
            peers: self.peers.clone(),
            hosts: BTreeMap::new(),
            volumes: self.volumes.clone(),
            secret_revisions: self.secret_revisions.clone(),
            deleted_volumes: self.deleted_volumes.clone(),
            records: self.records.clone(),
            removed_volumes: self.removed_volumes.clone(),
            removed_records: self.removed_records.clone(),
            host_conflicts: self.host_conflicts.clone(),
            ..*self
        }
    }

    /// Applies `changes`, which `extend_changes` has built from later updates.
    pub fn merge_changes(&mut self, changes: Self) {
        (self.node, self.revision, self.is_outdated) = (changes.node, changes.revision, changes.is_outdated);
        changes.removed_volumes.iter().for_each(|id| _ = self.volumes.remove(id));
        changes.removed_records.iter().for_each(|key| _ = self.records.remove(key));
        self.peers.extend(changes.peers);
        self.volumes.extend(changes.volumes);
        self.secret_revisions.extend(changes.secret_revisions);
        self.deleted_volumes.extend(changes.deleted_volumes);
        self.records.extend(changes.records);
    }

    /// Adds `update`, which `self` has not applied yet, to `changes`. Returns `None` if the update does more
    /// than `merge_changes` can repeat.
    pub fn extend_changes(&self, mut changes: Self, update: &Update) -> Option<Self> {
        if update.removed_peers.iter().any(|id| self.peers.contains_key(id))
            || update.deleted_volumes.iter().any(|id| self.volumes.contains_key(id))
            || update.removed_hosts.iter().any(|id| self.secret_revisions.contains_key(id))
        {
            return None;
        }
        changes
            .removed_volumes
            .extend(update.removed_volumes.iter().filter(|id| self.volumes.contains_key(id)));
        changes
            .removed_records
            .extend(update.removed_records.iter().filter(|key| self.records.contains_key(key)));
        changes.apply_update(update);
        Some(changes)
    }

    pub fn is_record_holder(&self) -> bool {
        self.records.contains_key(&SavedKey::CLUSTER)
    }

    /// Returns whether the result must be saved.
    pub fn apply_snapshot(&mut self, node: NodeId, update: &Update) -> bool {
        let has_deletions = self.record_deletions(update);
        let next = Self {
            deleted_volumes: self.deleted_volumes.clone(),
            host_conflicts: self.host_conflicts.clone(),
            ..Self::new(node)
        };
        let previous = std::mem::replace(self, next);
        self.apply_update(update);
        has_deletions || !self.has_same_saved_part(&previous)
    }

    fn record_deletions(&mut self, update: &Update) -> bool {
        let previous_count = self.deleted_volumes.len();
        // The deletion of an orphan says nothing about its volume, which the store may not know.
        let deleted = update.deleted_volumes.iter().filter(|id| self.volumes.contains_key(id));
        self.deleted_volumes.extend(deleted.map(|id| (*id, update.revision)));
        let count = self.deleted_volumes.len();
        self.deleted_volumes.drain(..count.saturating_sub(MAX_DELETED_VOLUME_COUNT));
        count > previous_count
    }

    /// Whether a node that has saved `other` need not save `self`.
    fn has_same_saved_part(&self, other: &Self) -> bool {
        (self.node, self.is_outdated, &self.volumes) == (other.node, other.is_outdated, &other.volumes)
            && self.secret_revisions == other.secret_revisions
            && self.records == other.records
            && self.peers.len() == other.peers.len()
            && self.peers.values().zip(other.peers.values()).all(|(own, other)| own.has_same_identity(other))
    }

    /// Returns whether the result must be saved.
    pub fn apply_update(&mut self, update: &Update) -> bool {
        let mut has_changes = self.record_deletions(update);
        self.revision = update.revision;
        for peer in &update.peers {
            let previous = self.peers.insert(peer.id, Peer::clone(peer));
            has_changes |= previous.is_none_or(|previous| !previous.has_same_identity(peer));
        }
        for id in &update.removed_peers {
            has_changes |= self.peers.remove(id).is_some();
        }
        // A restore needs neither list, and they would take most of the space.
        self.hosts.extend(update.hosts.iter().map(|host| {
            (
                host.id,
                HostEntry { path_nodes: Vec::new(), detached_nsids: Vec::new(), ..HostEntry::clone(host) },
            )
        }));
        for record in update.assignments.iter().map(|assignment| &assignment.record) {
            has_changes |= self.volumes.insert(record.id, record.clone()).as_ref() != Some(record);
        }
        for id in &update.removed_volumes {
            has_changes |= self.volumes.remove(id).is_some();
        }
        for host in update.hosts.iter().filter(|host| host.secret_revision != StoreRevision::default()) {
            has_changes |=
                self.secret_revisions.insert(host.id, host.secret_revision) != Some(host.secret_revision);
        }
        for id in &update.removed_hosts {
            self.hosts.remove(id);
            has_changes |= self.secret_revisions.remove(id).is_some();
        }
        for (key, value) in &update.records {
            // The update's buffer would otherwise live as long as any of its records.
            has_changes |= self.records.insert(*key, Bytes::copy_from_slice(value)).as_ref() != Some(value);
        }
        for key in &update.removed_records {
            has_changes |= self.records.remove(key).is_some();
        }
        has_changes
    }
}

impl Peer {
    /// Compares what a restored store needs. A node reports the rest when it connects.
    fn has_same_identity(&self, other: &Self) -> bool {
        let list_disks = |peer: &Self| Vec::from_iter(peer.disks.current.iter().map(|disk| disk.id));
        (self.id, &self.name, self.disks.replacement_number)
            == (other.id, &other.name, other.disks.replacement_number)
            && list_disks(self) == list_disks(other)
            && self.tag.is_empty() == other.tag.is_empty()
    }
}
