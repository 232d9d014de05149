//! The versions of deletions. Each is committed with its deletion, so no older record is adopted again.
//!
//! No deletion is ever forgotten. Identifiers are not reused, so old tombstones with no existing record between them
//! merge into one. Their number is thus bounded by that of the existing records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use voldrain_types::{HostId, MIN_FEATURE_LEVEL, NodeId, StoreRevision, VolumeId};

use super::ClusterState;
use super::writes::Priority;
use crate::{DeletedId, RecordKey, StoredVolume, Tombstone};

/// The latest tombstones stay apart. A merged one also covers the identifiers that a leader skipped, which a lost
/// history that no node has revealed yet may have used.
const UNMERGED_TOMBSTONE_COUNT: usize = 16_384;
/// A removal makes a holder rewrite its whole inventory, so tombstones merge in batches.
const MERGE_BATCH_SIZE: usize = 1024;

/// Orders the identifiers of all kinds: the kind, and then the identifier.
type Position = (u32, u64);

fn get_position(id: DeletedId) -> Position {
    let key = id.get_record_key().get_saved_key();
    (key.kind, key.id)
}

fn subtract_from_id(id: DeletedId, count: u64) -> DeletedId {
    let number = get_position(id).1.saturating_sub(count);
    match id {
        DeletedId::Node(_) => DeletedId::Node(NodeId(number as u32)),
        DeletedId::Host(_) => DeletedId::Host(HostId(number as u32)),
        DeletedId::Volume(_) => DeletedId::Volume(VolumeId(number)),
    }
}

fn get_range(tombstone: &Tombstone) -> Range<Position> {
    let (kind, id) = get_position(tombstone.id);
    (kind, id.saturating_sub(tombstone.preceding_count))
        ..id.checked_add(1).map_or((kind + 1, 0), |end| (kind, end))
}

#[derive(Default)]
pub(crate) struct Tombstones {
    pub(super) records: BTreeMap<DeletedId, Tombstone>,
    /// The newest version among the `records` that cover each identifier. Those of different histories overlap.
    revisions: RangeMap<Position, StoreRevision>,
    /// Includes every deleted record that still exists. `None` if that needs a scan of all records.
    unapplied: Option<BTreeSet<DeletedId>>,
    count_after_merge: usize,
    /// This leader has run `record_untracked_deletions`.
    is_complete: bool,
}

impl Tombstones {
    pub(super) fn insert_record(&mut self, tombstone: Tombstone) {
        let range = get_range(&tombstone);
        let newer =
            self.revisions.overlapping(&range).filter(|(_, revision)| **revision > tombstone.revision);
        let newer = Vec::from_iter(newer.map(|(range, revision)| (range.clone(), *revision)));
        self.revisions.insert(range, tombstone.revision);
        self.revisions.extend(newer);
        self.records.insert(tombstone.id, tombstone);
    }

    /// Whether `tombstone` says nothing new.
    pub fn is_covered(&self, tombstone: &Tombstone) -> bool {
        let range = get_range(tombstone);
        self.revisions.gaps(&range).next().is_none()
            && self.revisions.overlapping(&range).all(|(_, revision)| *revision >= tombstone.revision)
    }
}

impl ClusterState {
    /// Returns the version of the newest part of a record.
    fn find_latest_revision(&self, id: DeletedId) -> Option<StoreRevision> {
        Some(match id {
            DeletedId::Node(id) => self.nodes.get(&id)?.record.get_latest_revision(),
            DeletedId::Host(id) => self.hosts.get(&id)?.record.get_latest_revision(),
            DeletedId::Volume(id) => self.get_existence_revision(&self.volumes.get(&id)?.stored),
        })
    }

    /// Returns the version that a deletion must exceed. Members that have all missed a deletion confirm the record, so
    /// the epoch which follows does not override a tombstone that an unreported node may hold.
    pub fn get_existence_revision(&self, volume: &StoredVolume) -> StoreRevision {
        let presumed = volume.presumed_revision.filter(|_| self.record.history.has_unreported_nodes());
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
        self.tombstones.revisions.get(&get_position(id)).is_some_and(|deletion| *deletion >= revision)
    }

    pub fn has_tombstone(&self, id: DeletedId) -> bool {
        self.is_deleted(id, StoreRevision::default())
    }

    /// Whether the record of `id` exists, and an adopted tombstone overrides it.
    pub fn is_overridden(&self, id: DeletedId) -> bool {
        self.find_latest_revision(id).is_some_and(|revision| self.is_deleted(id, revision))
    }

    fn list_existing_ids(&self) -> BTreeSet<DeletedId> {
        (self.nodes.keys().copied().map(DeletedId::Node))
            .chain(self.hosts.keys().copied().map(DeletedId::Host))
            .chain(self.volumes.keys().copied().map(DeletedId::Volume))
            .collect()
    }

    /// Returns the existing records that an adopted tombstone overrides.
    pub fn list_overridden_records(&mut self) -> BTreeSet<DeletedId> {
        let mut ids = self.tombstones.unapplied.take().unwrap_or_else(|| self.list_existing_ids());
        ids.retain(|id| self.is_overridden(*id));
        self.tombstones.unapplied.insert(ids).clone()
    }

    fn put_tombstone(&mut self, tombstone: Tombstone, priority: Priority) {
        let mut pair = [tombstone, self.tombstones.records.get(&tombstone.id).copied().unwrap_or(tombstone)];
        pair.sort_by_key(|tombstone| (tombstone.revision, tombstone.preceding_count));
        let [older, newer] = pair;
        // Two histories can use one key. What only the older tombstone covers moves to another.
        if older.preceding_count > newer.preceding_count {
            let count = newer.preceding_count + 1;
            let (id, preceding_count) = (subtract_from_id(older.id, count), older.preceding_count - count);
            self.put_tombstone(Tombstone { id, preceding_count, ..older }, priority);
        }
        self.tombstones.insert_record(newer);
        self.writes.enqueue(RecordKey::Tombstone(tombstone.id), priority);
    }

    pub fn adopt_tombstone(&mut self, tombstone: Tombstone) {
        self.put_tombstone(tombstone, Priority::Command);
        self.tombstones.unapplied = None;
    }

    /// Call it before the removal of the record, whose transaction takes the tombstone along. An adopted deletion
    /// keeps its version.
    pub(super) fn record_deletion(&mut self, id: DeletedId) {
        if !self.is_overridden(id) {
            self.put_tombstone(Tombstone::new(id, self.record.revision.next()), Priority::Planned);
        }
    }

    /// Adds tombstones for the nodes and hosts that were deleted before release 0.3.0. Call it only once every node has
    /// reported, because it takes each allocated identifier without a record for a deleted one.
    pub fn record_untracked_deletions(&mut self) {
        if self.tombstones.is_complete || self.record.common_feature_level < MIN_FEATURE_LEVEL {
            return;
        }
        self.tombstones.is_complete = true;
        let (last_node, last_host) = match self.record.history.recovery {
            Some(recovery) => (recovery.last_node, recovery.last_host),
            None => (self.record.last_node, self.record.last_host),
        };
        let mut known = RangeSet::from_iter(self.tombstones.revisions.iter().map(|(range, _)| range.clone()));
        let revision = self.record.revision.next();
        known.extend(self.list_existing_ids().into_iter().map(|id| get_range(&Tombstone::new(id, revision))));
        for last in [DeletedId::Node(last_node), DeletedId::Host(last_host)] {
            let (kind, last_id) = get_position(last);
            for Range { start: (_, start), end: (_, end) } in known.gaps(&((kind, 1)..(kind, last_id + 1))) {
                let (id, preceding_count) = (subtract_from_id(last, last_id + 1 - end), end - start - 1);
                self.put_tombstone(Tombstone { id, preceding_count, revision }, Priority::Planned);
            }
        }
    }

    /// Forgets the deletions of a cluster whose identifiers no longer apply.
    pub fn clear_tombstones(&mut self) {
        for id in std::mem::take(&mut self.tombstones).records.into_keys() {
            self.writes.enqueue(RecordKey::Tombstone(id), Priority::Metadata);
        }
    }

    /// Merges the old tombstones that no existing record separates.
    pub fn merge_tombstones(&mut self) {
        let Tombstones { records, count_after_merge, .. } = &self.tombstones;
        if records.len() < UNMERGED_TOMBSTONE_COUNT.max(*count_after_merge) + MERGE_BATCH_SIZE
            || self.record.history.has_unreported_nodes()
        {
            return;
        }
        let mut oldest = Vec::from_iter(records.values().copied());
        oldest.sort_by_key(|tombstone| tombstone.revision);
        oldest.truncate(records.len() - UNMERGED_TOMBSTONE_COUNT);
        oldest.sort_by_key(|tombstone| std::cmp::Reverse(tombstone.id));
        let (existing, mut absorbed_ids) =
            (BTreeSet::from_iter(self.list_existing_ids().into_iter().map(get_position)), Vec::new());
        oldest.dedup_by(|lower, upper| {
            let (start, last) = (get_range(lower).start.min(get_range(upper).start), get_position(upper.id));
            let can_merge = start.0 == last.0 && existing.range(start..=last).next().is_none();
            if can_merge {
                (upper.preceding_count, upper.revision) =
                    (last.1 - start.1, upper.revision.max(lower.revision));
                absorbed_ids.push(lower.id);
            }
            can_merge
        });
        oldest.retain(|tombstone| records[&tombstone.id] != *tombstone);
        oldest.into_iter().for_each(|tombstone| self.put_tombstone(tombstone, Priority::Planned));
        // The store and the holders get each range before they lose its parts.
        for id in absorbed_ids {
            self.tombstones.records.remove(&id);
            self.writes.enqueue_last(RecordKey::Tombstone(id), Priority::Planned);
        }
        self.tombstones.count_after_merge = self.tombstones.records.len();
    }
}
