//! A replica's snapshots as of the last record in the log, and the versions that the current generation keeps for them.
//!
//! One rule places every version, here and in writeback. When two versions of a block meet in a map, the higher stamp
//! stays. The other moves to the map of the newest snapshot in `lower_stamp..higher_stamp`, or is freed if there is none.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use rustc_hash::FxHashSet;
use voldrain_storage::{Entry, LostVersions, Operation, ReplicaState, find_retaining_snapshot};
use voldrain_types::SequenceNumber;

use crate::changes::{Change, ChangeMap, Content, Precedence};
use crate::format::{Address, GROUP_BLOCKS, REGION_BLOCKS};
use crate::lost_versions::LostVersionMap;

/// A version that has left a map, with the stamp that has stayed there.
pub type Displaced = (Change, SequenceNumber);

/// Applies the rule to `displaced`. `insert_version` adds a version to a snapshot's map, and adds what that displaces to
/// its last argument.
pub fn place_versions(
    mut displaced: Vec<Displaced>,
    snapshots: &[SequenceNumber],
    freed: &mut Vec<Range<Address>>,
    mut insert_version: impl FnMut(SequenceNumber, Change, &mut Vec<Displaced>),
) {
    displaced.reverse();
    while let Some((change, next_stamp)) = displaced.pop() {
        match find_retaining_snapshot(snapshots, change.stamp, next_stamp) {
            Some(snapshot) => insert_version(
                snapshot,
                Change::new_version(change.blocks, change.stamp, change.content),
                &mut displaced,
            ),
            None => change.discard(freed),
        }
    }
}

#[derive(Default)]
pub struct SnapshotChanges {
    /// See `ReplicaState::list_retained_snapshots`.
    retained: Vec<SequenceNumber>,
    /// The last snapshot that the tail creates.
    tail_snapshot: Option<SequenceNumber>,
    /// By retained snapshot.
    changes: BTreeMap<SequenceNumber, ChangeMap>,
    /// The pages into which writeback may move stored versions: the snapshot, the blocks of a page, and its index.
    reserved_pages: FxHashSet<(SequenceNumber, u64, u64)>,
    pub lost_versions: LostVersionMap,
    /// The blocks of which this run has found an older version corrupt or unreadable.
    pub unreadable_blocks: RangeSet<u64>,
    /// Whether a record has added to either set, and no event has reported that yet.
    pub has_new_damage: bool,
}

impl SnapshotChanges {
    pub fn get_retained(&self) -> &[SequenceNumber] {
        &self.retained
    }

    /// Returns the newest snapshot for which the next entry must keep what it overwrites.
    pub fn get_newest_snapshot(&self) -> Option<SequenceNumber> {
        self.tail_snapshot.or(self.retained.last().copied())
    }

    pub fn list_changes(&self) -> impl Iterator<Item = (SequenceNumber, &ChangeMap)> {
        self.changes.iter().map(|(snapshot, changes)| (*snapshot, changes))
    }

    pub fn get_reserved_block_count(&self) -> u64 {
        self.changes.values().map(ChangeMap::get_reserved_block_count).sum::<u64>()
            + self.reserved_pages.len() as u64
    }

    /// Adds `change` to `live_changes`, and keeps the versions that a snapshot needs.
    pub fn insert_live_change(
        &mut self,
        live_changes: &mut ChangeMap,
        change: Change,
        freed: &mut Vec<Range<Address>>,
    ) {
        if self.retained.is_empty() {
            return live_changes.insert_change(change, freed);
        }
        let mut displaced = Vec::new();
        live_changes
            .merge_change(change, Precedence::Inserted, &mut |change, stamp| displaced.push((change, stamp)));
        self.place_versions(displaced, Precedence::Inserted, freed);
    }

    /// Adds `changes`, which are earlier than the current ones and were meant for the map of `snapshot`.
    pub fn insert_earlier_changes(
        &mut self,
        snapshot: SequenceNumber,
        changes: impl IntoIterator<Item = Change>,
        freed: &mut Vec<Range<Address>>,
    ) {
        let displaced = changes.into_iter().map(|change| (change, snapshot.next())).collect();
        self.place_versions(displaced, Precedence::Existing, freed);
    }

    fn place_versions(
        &mut self,
        displaced: Vec<Displaced>,
        precedence: Precedence,
        freed: &mut Vec<Range<Address>>,
    ) {
        place_versions(displaced, &self.retained, freed, |snapshot, change, displaced| {
            let changes = self.changes.entry(snapshot).or_default();
            changes.merge_change(change, precedence, &mut |change, stamp| displaced.push((change, stamp)));
        });
    }

    /// Makes the next checkpoint replace the corrupt pages that the map of `snapshot` has for `blocks`.
    pub fn request_page_rewrite(&mut self, snapshot: SequenceNumber, blocks: Range<u64>) {
        if self.retained.contains(&snapshot) {
            // It replaces no version, so it frees nothing.
            self.changes
                .entry(snapshot)
                .or_default()
                .insert_change(Change::new_page_rewrite(blocks), &mut Vec::new());
        }
    }

    /// Reserves the pages for the stored versions that `entry` displaces, once it is committed.
    pub fn handle_append(&mut self, entry: &Entry) {
        if matches!(entry.operation, Operation::CreateSnapshot(_)) {
            self.tail_snapshot = Some(entry.position.sequence);
        } else if let Some(snapshot) = self.get_newest_snapshot() {
            let is_zeros = matches!(entry.operation, Operation::Zero { .. });
            self.reserve_pages(snapshot, entry.operation.get_blocks(), is_zeros);
        }
    }

    /// Reserves the pages for `copy` or for the stored version that it displaces, whichever is older.
    pub fn handle_copy(&mut self, copy: &Change) {
        let index = self.retained.partition_point(|snapshot| *snapshot < copy.stamp);
        let snapshots = [index.checked_sub(1), Some(index), self.retained.len().checked_sub(1)];
        for snapshot in snapshots.map(|index| self.retained.get(index?).copied()).into_iter().flatten() {
            self.reserve_pages(snapshot, copy.blocks.clone(), matches!(copy.content, Content::Zeros));
        }
    }

    /// Writeback defers the whole regions within a range of zeros while space is short, so only its ends need pages.
    fn reserve_pages(&mut self, snapshot: SequenceNumber, blocks: Range<u64>, is_zeros: bool) {
        for page_blocks in [REGION_BLOCKS, GROUP_BLOCKS].into_iter().filter(|_| !blocks.is_empty()) {
            let (first_index, last_index) = (blocks.start / page_blocks, (blocks.end - 1) / page_blocks);
            let step = if is_zeros { (last_index - first_index).max(1) } else { 1 };
            let indexes = (first_index..=last_index).step_by(step as usize);
            self.reserved_pages.extend(indexes.map(|index| (snapshot, page_blocks, index)));
        }
    }

    /// Follows the commit of `entry`. Returns whether it creates or deletes a snapshot.
    pub fn handle_commit(&mut self, entry: &Entry, freed: &mut Vec<Range<Address>>) -> bool {
        match entry.operation {
            Operation::CreateSnapshot(_) => self.retained.push(entry.position.sequence),
            Operation::DeleteSnapshot(sequence) => {
                self.retained.retain(|snapshot| *snapshot != sequence);
                self.move_unretained_changes(freed);
            }
            Operation::StartEpoch
            | Operation::Write { .. }
            | Operation::Zero { .. }
            | Operation::FillProgress(_) => return false,
        }
        true
    }

    /// Follows any change of the snapshots in `state` or in its tail.
    pub fn handle_state(&mut self, state: &ReplicaState, freed: &mut Vec<Range<Address>>) {
        self.retained = state.list_retained_snapshots().collect();
        let creation =
            state.tail.iter().rfind(|entry| matches!(entry.operation, Operation::CreateSnapshot(_)));
        self.tail_snapshot = creation.map(|entry| entry.position.sequence);
        self.move_unretained_changes(freed);
        // A copy may have lacked a version for a snapshot that this replica has yet to commit.
        if self.retained.is_empty() && state.gaps.is_empty() && state.source_positions.is_empty() {
            (self.lost_versions, self.unreadable_blocks) = Default::default();
        }
    }

    fn move_unretained_changes(&mut self, freed: &mut Vec<Range<Address>>) {
        let unretained =
            Vec::from_iter(self.changes.extract_if(.., |snapshot, _| !self.retained.contains(snapshot)));
        for (snapshot, changes) in unretained {
            let displaced = changes.into_changes().map(|change| (change, snapshot)).collect();
            self.place_versions(displaced, Precedence::Inserted, freed);
        }
    }

    /// Ends the generation. Returns its changes, and the number of pages that it has reserved for stored versions.
    pub fn take_changes(&mut self, state: &ReplicaState) -> (BTreeMap<SequenceNumber, ChangeMap>, u64) {
        let page_count = std::mem::take(&mut self.reserved_pages).len() as u64;
        if self.tail_snapshot.take().is_some() || !self.retained.is_empty() {
            state.tail.iter().for_each(|entry| self.handle_append(entry));
        }
        (std::mem::take(&mut self.changes), page_count)
    }

    pub fn discard_changes(&mut self, freed: &mut Vec<Range<Address>>) {
        self.changes.values_mut().for_each(|changes| changes.discard_all(freed));
    }

    pub fn add_losses(&mut self, losses: &[LostVersions]) {
        losses.iter().for_each(|lost| self.has_new_damage |= self.lost_versions.add_loss(lost));
    }

    /// Follows a copy of all versions of `blocks`, apart from `source_losses`.
    pub fn apply_repair(&mut self, blocks: &Range<u64>, source_losses: &[LostVersions]) {
        let source_losses = LostVersionMap::from_iter(source_losses.iter().cloned());
        self.lost_versions.apply_repair(blocks.clone(), &source_losses);
        let lost_blocks =
            RangeSet::from_iter(source_losses.find_losses(blocks.clone()).map(|lost| lost.blocks));
        lost_blocks.gaps(blocks).for_each(|intact_blocks| self.unreadable_blocks.remove(intact_blocks));
    }

    /// Notes that a corrupt version of `blocks` may have become an older one.
    pub fn add_corrupt_version(&mut self, blocks: Range<u64>) {
        if !self.retained.is_empty() && !blocks.is_empty() {
            self.unreadable_blocks.insert(blocks);
            self.has_new_damage = true;
        }
    }
}
