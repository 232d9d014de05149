//! The logical state of a replica and the records that change it.
//!
//! A replica is a set of blocks plus a short log tail. Only committed entries reach the blocks, and
//! each block carries a *stamp*: the sequence number of the entry that last changed it, or 0.
//!
//! Invariant: if the latest committed write to a block has a sequence number above `delta_start`
//! and at most `committed`, the replica holds it, unless a gap covers the block and that number.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use voldrain_types::{BLOCK_SIZE, Epoch, FillProgress, Position, SequenceNumber, Snapshot, VolumeId};

use crate::{Lineage, OlderVersions};

/// Every block index, whatever the size of the volume.
pub const ALL_BLOCKS: Range<u64> = 0..u64::MAX;

/// The volume of a replica whose creation is lost with a log frame, until it is opened. No volume has this id.
pub const UNKNOWN_VOLUME: VolumeId = VolumeId(0);

/// How far a salvage skips. It exceeds the writes that a damaged log can lose. Their blocks may still be in a replica,
/// and a copy finds only stamps up to the end of a gap.
pub const SEQUENCE_JUMP: u64 = 1 << 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Changes no block. It is the first entry of an epoch, and later it measures idle members.
    StartEpoch,
    /// `data` is a whole number of blocks.
    Write {
        first_block: u64,
        data: Bytes,
    },
    Zero {
        first_block: u64,
        block_count: u64,
    },
    /// The snapshot's `sequence` is that of the entry.
    #[serde(skip)]
    CreateSnapshot(Box<Snapshot>),
    #[serde(skip)]
    DeleteSnapshot(SequenceNumber),
    #[serde(skip)]
    FillProgress(FillProgress),
}

impl Operation {
    /// Returns the blocks that the operation changes.
    pub fn get_blocks(&self) -> Range<u64> {
        match self {
            Self::StartEpoch | Self::CreateSnapshot(_) | Self::DeleteSnapshot(_) | Self::FillProgress(_) => {
                0..0
            }
            Self::Write { first_block, data } => *first_block..first_block + (data.len() / BLOCK_SIZE) as u64,
            Self::Zero { first_block, block_count } => *first_block..first_block + block_count,
        }
    }

    pub fn get_data_length(&self) -> usize {
        match self {
            Self::Write { data, .. } => data.len(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub operation: Operation,
}

impl Entry {
    /// Stands in a tail for an uncommitted entry whose log frame is lost. It is a write without data, which no target
    /// creates, and it counts as damaged.
    pub fn new_placeholder(position: Position) -> Self {
        Self { position, operation: Operation::Write { first_block: 0, data: Bytes::new() } }
    }

    pub fn is_placeholder(&self) -> bool {
        matches!(&self.operation, Operation::Write { data, .. } if data.is_empty())
    }
}

/// In `blocks`, the replica may lack writes numbered above `after` and at most `gap_end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub blocks: Range<u64>,
    pub after: SequenceNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtentContent {
    /// The contents of the blocks.
    Data(Bytes),
    Zeros,
    /// The CRC-32C or the hash of each block, recomputed from its data.
    Checksums(Vec<u32>),
    /// The data or the metadata failed its checksum. The stamp is 0 if it is unreadable too.
    Corrupt,
    /// The blocks have data, which `ScanMode::SnapshotRanges` does not read.
    Omitted,
}

/// Consecutive blocks with the same stamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub blocks: Range<u64>,
    pub stamp: SequenceNumber,
    pub content: ExtentContent,
}

impl Extent {
    /// Removes the blocks from `end` on, which is not below the first block.
    pub fn truncate_blocks(&mut self, end: u64) {
        self.blocks.end = self.blocks.end.min(end);
        let block_count = (self.blocks.end - self.blocks.start) as usize;
        match &mut self.content {
            ExtentContent::Data(data) => data.truncate(block_count * BLOCK_SIZE),
            ExtentContent::Checksums(checksums) => checksums.truncate(block_count),
            ExtentContent::Zeros | ExtentContent::Corrupt | ExtentContent::Omitted => {}
        }
    }

    pub fn get_data_length(&self) -> usize {
        match &self.content {
            ExtentContent::Data(data) => data.len(),
            _ => 0,
        }
    }
}

/// How far the source of a copy had come.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopySource {
    /// No copied block has a later write up to this number.
    pub covered_through: SequenceNumber,
    /// Extends `ReplicaState::source_positions`.
    pub positions: Vec<Position>,
}

/// Which writes a replica holds. A salvage's skip hides that, and an interrupted salvage must know it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SalvageBounds {
    /// The replica holds every write above `ReplicaState::delta_start` up to this number.
    pub covered_through: SequenceNumber,
    /// No block has a higher stamp.
    pub max_stamp: SequenceNumber,
}

/// One atomic change to a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Raises `fenced_epoch`.
    Fence(Epoch),
    /// Adds the successor of the last entry to the tail, then commits through `committed`.
    Append { entry: Entry, committed: SequenceNumber },
    /// Moves the tail's entries up to this number into the blocks.
    Commit(SequenceNumber),
    /// Discards the tail's entries above this number.
    Truncate(SequenceNumber),
    /// Discards the tail and continues the log at the committed position `to`, leaving gaps.
    /// An empty replica becomes a delta if `delta_start` is set. `lineage`, `snapshots` and `fill_progress` are those of `to`.
    Skip {
        to: Position,
        delta_start: Option<Position>,
        #[serde(skip)]
        lineage: Lineage,
        #[serde(skip)]
        snapshots: Vec<Snapshot>,
        #[serde(skip)]
        fill_progress: FillProgress,
    },
    /// Stores copied blocks (`Data` and `Zeros`), each only if its stamp is at least the block's
    /// current stamp. A `Corrupt` extent replaces only a lower stamp, and makes its blocks fail
    /// their checksums. Then raises `after` of the gaps within `progress`. In a delta without gaps, a `progress` from
    /// block 0 up to its start sets `ReplicaState::backfilled_block_count`.
    ///
    /// A block whose stamp is unreadable stays corrupt unless `source` covers every stamp that it may have had.
    /// Without a `source` it is replaced, but not by a replay, which may find it unreadable for the first time.
    Install {
        extents: Vec<Extent>,
        progress: Option<Gap>,
        #[serde(skip)]
        source: Option<CopySource>,
    },
    /// Makes a delta a full replica. Unless `is_backfilled`, every block gets a gap from zero.
    ConvertDelta { is_backfilled: bool },
    /// Clears `ReplicaState::has_lost_records`, once the replica has been made identical to a chosen log.
    ClearLostRecords,
    /// Sets `ReplicaState::comparison_epoch`.
    SetComparisonEpoch(Option<Epoch>),
    /// Stores copied versions like `Install`, which it precedes, but says nothing about the latest version of a block.
    /// The replica may then lack `versions.losses`. If `repaired_blocks` is not empty, `versions` has all other versions of
    /// those blocks, so the replica lacks only those of `versions.losses` that it had lost too.
    #[serde(skip)]
    InstallOlderVersions { versions: OlderVersions, repaired_blocks: Range<u64> },
    /// Stops retaining the versions of a committed snapshot before its deletion is in the log. On a full disk, it passes the
    /// records that wait.
    #[serde(skip)]
    ReleaseSnapshot(SequenceNumber),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub volume: VolumeId,
    /// Requests from older epochs are refused.
    pub fenced_epoch: Epoch,
    /// The last entry that has reached the blocks.
    pub committed: Position,
    /// The entries after `committed`, consecutively numbered.
    pub tail: VecDeque<Entry>,
    /// A delta replica holds no write up to this position.
    pub delta_start: Option<Position>,
    /// Sorted and disjoint.
    pub gaps: Vec<Gap>,
    /// The destination of the latest `Record::Skip`.
    pub gap_end: Position,
    /// Damage to the store destroyed records that may have been this replica's, so it may lack writes
    /// that it reported durable. The checkpoint stores this in its extension.
    #[serde(skip)]
    pub has_lost_records: bool,
    /// The epochs before that of `committed`.
    #[serde(skip)]
    pub lineage: Lineage,
    /// What the sources of copies had committed and this replica has not, at most one position for each epoch.
    /// A source omits or sends the blocks that those entries wrote, so the blocks fit only a log that includes them.
    #[serde(skip)]
    pub source_positions: Vec<Position>,
    /// Below this block, a delta also holds the writes up to its start.
    #[serde(skip)]
    pub backfilled_block_count: u64,
    /// Once `fenced_epoch` reaches this, the blocks may be of another history than the log, until they have been compared
    /// with another replica.
    #[serde(skip)]
    pub comparison_epoch: Option<Epoch>,
    /// Set from a salvage's skip until the next write is committed.
    #[serde(skip)]
    pub salvage_bounds: Option<SalvageBounds>,
    /// The first entry of the tail whose data the start found corrupt or lost. Only a skip commits it and its successors, and
    /// their data must not be sent. Each start finds it again.
    #[serde(skip)]
    pub first_damaged_entry: Option<SequenceNumber>,
    /// The snapshots at `committed`, ascending.
    #[serde(skip)]
    pub snapshots: Vec<Snapshot>,
    /// See `Record::ReleaseSnapshot`. Ascending. It may name a snapshot that is later than `committed`.
    #[serde(skip)]
    pub released_snapshots: Vec<SequenceNumber>,
    /// The latest one up to `committed`. A hole in the log may leave an earlier one.
    #[serde(skip)]
    pub fill_progress: FillProgress,
}

impl ReplicaState {
    pub fn get_last_position(&self) -> Position {
        self.tail.back().map_or(self.committed, |entry| entry.position)
    }

    /// Whether the replica holds every write up to its last position, and that position is not known to
    /// be older than one that it reported.
    pub fn is_complete(&self) -> bool {
        self.gaps.is_empty() && !self.has_lost_records && !self.needs_comparison()
    }

    /// Returns the snapshots whose versions the replica keeps, ascending.
    pub fn list_retained_snapshots(&self) -> impl Iterator<Item = SequenceNumber> {
        let sequences = self.snapshots.iter().map(|snapshot| snapshot.sequence);
        sequences.filter(|sequence| !self.released_snapshots.contains(sequence))
    }

    /// Returns the number up to which the replica has every version after its `delta_start` that a retained snapshot needs.
    pub fn get_snapshot_coverage(&self) -> SequenceNumber {
        // The source of a copy may have applied a deletion that this log lacks.
        if !self.source_positions.is_empty() || self.needs_comparison() {
            return SequenceNumber(0);
        }
        self.gaps.iter().map(|gap| gap.after).min().unwrap_or(self.committed.sequence)
    }

    /// Returns the snapshots once the tail is committed.
    pub fn list_tail_snapshots(&self) -> Vec<Snapshot> {
        let mut snapshots = self.snapshots.clone();
        self.tail.iter().for_each(|entry| entry.update_snapshots(&mut snapshots));
        snapshots
    }

    pub fn is_entry_intact(&self, sequence: SequenceNumber) -> bool {
        self.first_damaged_entry.is_none_or(|first| sequence < first)
    }

    pub fn needs_comparison(&self) -> bool {
        self.comparison_epoch.is_some_and(|epoch| epoch <= self.fenced_epoch)
    }

    /// Whether `position` is the committed position or in the tail.
    pub fn contains(&self, position: Position) -> bool {
        match position.sequence.0.checked_sub(self.committed.sequence.0 + 1) {
            Some(index) => self.tail.get(index as usize).is_some_and(|entry| entry.position == position),
            None => position == self.committed,
        }
    }

    /// Returns the last entry of the tail that the committed position `known` proves committed: entries of
    /// one epoch were numbered by one target, so the lower ones precede `known` in its log. It precedes every
    /// placeholder, because no gap would cover a committed one. A placeholder that starts an epoch stands for a hole which
    /// may have truncated the entries before it, so a later position proves none of them.
    pub fn find_proven_sequence(&self, known: Position) -> Option<SequenceNumber> {
        let proven = self.find_salvaged_sequence(known)?;
        let epochs =
            std::iter::once(self.committed.epoch).chain(self.tail.iter().map(|entry| entry.position.epoch));
        if self.tail.iter().zip(epochs).any(|(entry, previous_epoch)| {
            entry.is_placeholder()
                && entry.position.epoch != previous_epoch
                && entry.position.sequence <= proven
        }) {
            return None;
        }
        let placeholder = self.tail.iter().find(|entry| entry.is_placeholder());
        Some(placeholder.map_or(proven, |entry| proven.min(SequenceNumber(entry.position.sequence.0 - 1))))
    }

    /// Like `find_proven_sequence`, but for the skip of a salvage, whose gap covers the placeholders.
    pub fn find_salvaged_sequence(&self, known: Position) -> Option<SequenceNumber> {
        let mut positions = self.tail.iter().rev().map(|entry| entry.position);
        positions
            .find(|position| position.epoch == known.epoch && *position <= known)
            .map(|position| position.sequence)
    }

    pub fn is_salvage_skip(&self, to: Position) -> bool {
        to.sequence.0.saturating_sub(self.committed.sequence.0) >= SEQUENCE_JUMP
    }

    /// Whether the log has continued without one of `source_positions`.
    pub fn has_abandoned_source(&self) -> bool {
        let last_epoch = self.get_last_position().epoch;
        if self.source_positions.iter().all(|source| source.epoch >= last_epoch) {
            return false;
        }
        let (mut lineage, mut last) = (self.lineage.clone(), self.committed);
        self.tail.iter().for_each(|entry| lineage.advance_position(&mut last, entry.position));
        self.source_positions.iter().any(|source| lineage.excludes_position(last, *source))
    }

    /// Applies `record`, and passes each newly committed entry to `on_commit` in order.
    /// The caller stores the extents of the records that have any.
    pub fn apply(&mut self, record: &Record, on_commit: impl FnMut(Entry)) {
        match record {
            Record::Fence(epoch) => self.fenced_epoch = self.fenced_epoch.max(*epoch),
            Record::Append { entry, committed } => {
                assert_eq!(entry.position.sequence, self.get_last_position().sequence.next());
                self.tail.push_back(entry.clone());
                self.commit_through(*committed, on_commit);
            }
            Record::Commit(sequence) => self.commit_through(*sequence, on_commit),
            Record::Truncate(sequence) => self.tail.retain(|entry| entry.position.sequence <= *sequence),
            Record::Skip { to, delta_start, lineage, snapshots, fill_progress } => {
                self.fill_progress = *fill_progress;
                self.skip_to(*to, *delta_start);
                (self.lineage, self.snapshots) = (lineage.clone(), snapshots.clone());
            }
            Record::InstallOlderVersions { .. } => {}
            Record::ReleaseSnapshot(sequence) => {
                if let Err(index) = self.released_snapshots.binary_search(sequence) {
                    self.released_snapshots.insert(index, *sequence);
                }
            }
            Record::Install { extents, progress, source } => {
                if let Some(bounds) = &mut self.salvage_bounds {
                    bounds.max_stamp =
                        extents.iter().map(|extent| extent.stamp).fold(bounds.max_stamp, Ord::max);
                }
                if let Some(progress) = progress {
                    let is_backfill = self.delta_start.is_some_and(|start| start.sequence == progress.after);
                    if is_backfill && progress.blocks.start == 0 && self.gaps.is_empty() {
                        self.backfilled_block_count = progress.blocks.end;
                    }
                    self.raise_gaps(progress);
                }
                self.source_positions.extend(source.iter().flat_map(|source| &source.positions));
                self.source_positions.sort_unstable_by(|first, second| second.cmp(first));
                self.source_positions.dedup_by_key(|source| source.epoch);
            }
            Record::ClearLostRecords => self.has_lost_records = false,
            Record::SetComparisonEpoch(epoch) => self.comparison_epoch = *epoch,
            Record::ConvertDelta { is_backfilled } => {
                (self.delta_start, self.salvage_bounds) = (None, None);
                if !is_backfilled {
                    self.gap_end = self.committed;
                    self.set_gaps(vec![Gap { blocks: ALL_BLOCKS, after: SequenceNumber(0) }]);
                }
            }
        }
        self.released_snapshots.retain(|sequence| {
            *sequence > self.committed.sequence
                || self.snapshots.iter().any(|snapshot| snapshot.sequence == *sequence)
        });
        let last_sequence = self.tail.back().map(|entry| entry.position.sequence);
        self.first_damaged_entry.take_if(|first| last_sequence < Some(*first));
        self.source_positions.retain(|source| {
            *source > self.committed || self.lineage.excludes_position(self.committed, *source)
        });
    }

    fn commit_through(&mut self, sequence: SequenceNumber, mut on_commit: impl FnMut(Entry)) {
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.position.sequence <= sequence) {
            self.lineage.advance_position(&mut self.committed, entry.position);
            self.salvage_bounds
                .take_if(|_| entry.is_placeholder() || !entry.operation.get_blocks().is_empty());
            entry.update_snapshots(&mut self.snapshots);
            entry.update_fill_progress(&mut self.fill_progress);
            on_commit(entry);
        }
    }

    fn skip_to(&mut self, to: Position, delta_start: Option<Position>) {
        if let (0, Some(start)) = (self.committed.sequence.0, delta_start) {
            self.delta_start = Some(start);
            self.committed = start;
        }
        // The members of a salvage may have used the same stamps for different writes, so they copy all that they cover.
        let is_salvage = self.is_salvage_skip(to);
        let after = if is_salvage { self.delta_start.unwrap_or_default() } else { self.committed }.sequence;
        if is_salvage {
            let (is_complete, committed) = (self.is_complete(), self.committed.sequence);
            let bounds = self
                .salvage_bounds
                .get_or_insert(SalvageBounds { max_stamp: committed, ..Default::default() });
            if is_complete {
                bounds.covered_through = committed;
            }
        }
        let mut gaps = Vec::new();
        let mut next_block = 0;
        for gap in self.gaps.drain(..) {
            gaps.push(Gap { blocks: next_block..gap.blocks.start, after });
            next_block = gap.blocks.end;
            gaps.push(Gap { after: gap.after.min(after), ..gap });
        }
        gaps.push(Gap { blocks: next_block..ALL_BLOCKS.end, after });
        if is_salvage {
            self.source_positions.clear();
            self.backfilled_block_count = 0;
            self.comparison_epoch = None;
        }
        self.tail.clear();
        self.committed = to;
        self.gap_end = to;
        self.set_gaps(gaps);
    }

    fn raise_gaps(&mut self, progress: &Gap) {
        let mut gaps = Vec::new();
        for Gap { blocks, after } in self.gaps.drain(..) {
            let start = progress.blocks.start.clamp(blocks.start, blocks.end);
            let end = progress.blocks.end.clamp(start, blocks.end);
            gaps.push(Gap { blocks: blocks.start..start, after });
            gaps.push(Gap { blocks: start..end, after: after.max(progress.after) });
            gaps.push(Gap { blocks: end..blocks.end, after });
        }
        self.set_gaps(gaps);
    }

    /// Stores `gaps` without the empty ones, merging equal neighbours.
    fn set_gaps(&mut self, mut gaps: Vec<Gap>) {
        gaps.retain(|gap| !gap.blocks.is_empty() && gap.after < self.gap_end.sequence);
        gaps.dedup_by(|next, previous| {
            let is_continuation = previous.blocks.end == next.blocks.start && previous.after == next.after;
            if is_continuation {
                previous.blocks.end = next.blocks.end;
            }
            is_continuation
        });
        self.gaps = gaps;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_position(sequence: u64) -> Position {
        Position { epoch: Epoch(1), sequence: SequenceNumber(sequence) }
    }

    #[test]
    fn source_is_abandoned_once_the_log_continues_without_its_position() {
        let build_position = |epoch, sequence| Position { epoch: Epoch(epoch), ..build_position(sequence) };
        for (source_sequence, is_abandoned) in [(10, false), (11, true)] {
            let mut state = ReplicaState { committed: build_position(1, 9), ..ReplicaState::default() };
            for position in [build_position(1, source_sequence), build_position(2, 11)] {
                let source = Some(CopySource { positions: vec![position], ..CopySource::default() });
                state.apply(&Record::Install { extents: Vec::new(), progress: None, source }, drop);
            }
            for position in [build_position(1, 10), build_position(2, 11)] {
                assert!(!state.has_abandoned_source());
                let entry = Entry { position, operation: Operation::StartEpoch };
                state.apply(&Record::Append { entry, committed: SequenceNumber(0) }, drop);
            }
            assert_eq!(state.has_abandoned_source(), is_abandoned);
            state.apply(&Record::Commit(SequenceNumber(11)), drop);
            assert_eq!(state.has_abandoned_source(), is_abandoned);
            assert_eq!(state.source_positions.len(), usize::from(is_abandoned));
            state.skip_to(build_position(3, 11 + SEQUENCE_JUMP), None);
            assert!(!state.has_abandoned_source());
        }
    }

    #[test]
    fn salvage_makes_every_kind_of_replica_copy_all_the_writes_that_it_covers() {
        for (delta_start, is_backfilled, expected) in
            [(None, false, 0), (Some(5), false, 5), (Some(5), true, 0)]
        {
            let mut state = ReplicaState::default();
            state.skip_to(build_position(9), delta_start.map(build_position));
            state.raise_gaps(&Gap { blocks: 0..4, after: SequenceNumber(9) });
            state.raise_gaps(&Gap { blocks: ALL_BLOCKS, after: SequenceNumber(7) });
            if is_backfilled {
                state.apply(&Record::ConvertDelta { is_backfilled }, drop);
            }
            state.skip_to(build_position(9 + SEQUENCE_JUMP), None);
            assert_eq!(state.gaps, [Gap { blocks: ALL_BLOCKS, after: SequenceNumber(expected) }]);
        }
    }
}
