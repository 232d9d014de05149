//! Which versions of a block a replica keeps for its snapshots.
//!
//! A version is *retained* if it is the latest one, or if a snapshot lies between its stamp and that of the next version.

use std::ops::Range;

use voldrain_types::{FillProgress, SequenceNumber, Snapshot};

use crate::{Entry, Extent, Operation};

/// Returns the newest of the ascending `snapshots` that includes the version with `stamp`, if the next version has
/// `next_stamp`. Stamp 0 is no version.
pub fn find_retaining_snapshot(
    snapshots: &[SequenceNumber],
    stamp: SequenceNumber,
    next_stamp: SequenceNumber,
) -> Option<SequenceNumber> {
    let earlier = &snapshots[..snapshots.partition_point(|snapshot| *snapshot < next_stamp)];
    earlier.last().copied().filter(|snapshot| stamp.0 > 0 && stamp <= *snapshot)
}

impl Entry {
    /// Adds the snapshot that this entry creates to `snapshots`, or removes the one that it deletes.
    pub fn update_snapshots(&self, snapshots: &mut Vec<Snapshot>) {
        match &self.operation {
            Operation::CreateSnapshot(snapshot) => snapshots.push((**snapshot).clone()),
            Operation::DeleteSnapshot(sequence) => {
                snapshots.retain(|snapshot| snapshot.sequence != *sequence)
            }
            Operation::StartEpoch
            | Operation::Write { .. }
            | Operation::Zero { .. }
            | Operation::FillProgress(_) => {}
        }
    }

    pub fn update_fill_progress(&self, progress: &mut FillProgress) {
        if let Operation::FillProgress(logged) = self.operation {
            *progress = logged;
        }
    }
}

/// The stamps above `after`, up to and including `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StampRange {
    pub after: SequenceNumber,
    pub through: SequenceNumber,
}

impl StampRange {
    pub const ALL: Self = Self::new_through(SequenceNumber(u64::MAX));

    pub const fn new_through(through: SequenceNumber) -> Self {
        Self { after: SequenceNumber(0), through }
    }

    pub fn new_single(stamp: SequenceNumber) -> Self {
        Self { after: SequenceNumber(stamp.0.saturating_sub(1)), through: stamp }
    }

    pub fn is_empty(self) -> bool {
        self.through <= self.after
    }

    pub fn intersect(self, other: Self) -> Self {
        Self { after: self.after.max(other.after), through: self.through.min(other.through) }
    }

    /// Returns the smallest range that contains both. Neither may be empty.
    pub fn join(self, other: Self) -> Self {
        Self { after: self.after.min(other.after), through: self.through.max(other.through) }
    }
}

/// Says that versions of `blocks` with `stamps` may be missing. A snapshot is intact there if it precedes those stamps, or
/// includes a version that follows them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostVersions {
    pub blocks: Range<u64>,
    pub stamps: StampRange,
}

/// The retained versions of some blocks, apart from the latest ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OlderVersions {
    /// Sorted by their first block. They may overlap.
    pub extents: Vec<Extent>,
    /// The versions that `extents` may lack.
    pub losses: Vec<LostVersions>,
}

impl OlderVersions {
    pub fn is_empty(&self) -> bool {
        self.extents.is_empty() && self.losses.is_empty()
    }

    /// Removes the blocks from `end` on.
    pub fn truncate_blocks(&mut self, end: u64) {
        self.extents.retain(|extent| extent.blocks.start < end);
        self.extents.iter_mut().for_each(|extent| extent.truncate_blocks(end));
        self.losses.retain(|lost| lost.blocks.start < end);
        self.losses.iter_mut().for_each(|lost| lost.blocks.end = lost.blocks.end.min(end));
    }
}

/// A replica's snapshots at the end of its tail. After a change of them, log frames repeat this until a checkpoint covers
/// it, so that a replay past a lost frame does not free the versions of a snapshot that it has missed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecentSnapshots {
    /// The snapshots that are neither deleted nor released.
    pub retained: Vec<SequenceNumber>,
    /// The snapshots that the last checkpoint may lack.
    pub created: Vec<Snapshot>,
}
