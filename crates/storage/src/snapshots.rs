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

/// The retained versions of some blocks, apart from the latest ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OlderVersions {
    /// Sorted by their first block. They may overlap.
    pub extents: Vec<Extent>,
    /// The blocks of which `extents` may lack a version.
    pub lost_blocks: Vec<Range<u64>>,
    /// No such version has a higher stamp. It is 0 without `lost_blocks`.
    pub max_lost_stamp: SequenceNumber,
}

impl OlderVersions {
    pub fn is_empty(&self) -> bool {
        self.extents.is_empty() && self.lost_blocks.is_empty()
    }

    /// Removes the blocks from `end` on.
    pub fn truncate_blocks(&mut self, end: u64) {
        self.extents.retain(|extent| extent.blocks.start < end);
        self.extents.iter_mut().for_each(|extent| extent.truncate_blocks(end));
        self.lost_blocks.retain(|blocks| blocks.start < end);
        self.lost_blocks.iter_mut().for_each(|blocks| blocks.end = blocks.end.min(end));
    }
}

/// A replica's snapshots at the end of its tail. After a change of them, log frames repeat this until a checkpoint covers
/// it, so that a replay past a lost frame does not free the versions of a snapshot that it has missed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecentSnapshots {
    /// Those that are neither deleted nor released.
    pub retained: Vec<SequenceNumber>,
    /// Those that the last checkpoint may lack.
    pub created: Vec<Snapshot>,
}
