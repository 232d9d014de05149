//! How copies keep a replica's snapshots whole.
//!
//! The store places every version by its stamp, so the older versions of a copy need no order and no gap of their own.
//! Where a copy may lack one, the stamps that it may have are marked as lost, and `SnapshotRepair` copies them again. So a fault of a
//! snapshot never delays redundancy or a host's read.

use std::ops::Range;

use voldrain_storage::{
    Extent, ExtentContent, LostVersions, OlderVersions, Operation, Record, ReplicaState, ScanMode,
    ScanResult, StampRange,
};
use voldrain_types::{Position, SequenceNumber, Snapshot};

use super::Replica;
use crate::Safeguard;
use crate::context::Context;
use crate::message::{SessionReply, SnapshotSummary, SourceSnapshots};

/// A store refuses a long corrupt extent.
const MAX_CORRUPT_BLOCK_COUNT: u64 = 256;

pub(super) fn summarize_snapshots(state: &ReplicaState, is_resumed: bool) -> SnapshotSummary {
    let deletions = state.tail.iter().filter_map(|entry| match entry.operation {
        Operation::DeleteSnapshot(sequence) => Some(sequence),
        _ => None,
    });
    SnapshotSummary {
        committed: if is_resumed { Vec::new() } else { state.snapshots.clone() },
        released: state.released_snapshots.clone(),
        fill_progress: state.fill_progress,
        deleted_in_tail: deletions.collect(),
        covered_through: match state.salvage_bounds.filter(|_| !state.gaps.is_empty()) {
            Some(bounds) => bounds.covered_through,
            None => state.get_snapshot_coverage(),
        },
    }
}

impl From<&ReplicaState> for SourceSnapshots {
    fn from(state: &ReplicaState) -> Self {
        Self {
            retained: state.list_retained_snapshots().collect(),
            released: state.released_snapshots.clone(),
        }
    }
}

fn split_corrupt_extent(extent: Extent) -> Vec<Extent> {
    if extent.content != ExtentContent::Corrupt {
        return vec![extent];
    }
    let starts = extent.blocks.clone().step_by(MAX_CORRUPT_BLOCK_COUNT as usize);
    let get_blocks = |start: u64| start..extent.blocks.end.min(start + MAX_CORRUPT_BLOCK_COUNT);
    starts.map(|start| Extent { blocks: get_blocks(start), ..extent.clone() }).collect()
}

impl Replica {
    /// Whether a scan in the snapshot's `mode` returns the right versions. `known` is `ScanRequest::known_committed`.
    ///
    /// A snapshot never changes, so neither a newer epoch nor an old disk makes its replica a wrong source.
    pub fn can_serve_snapshot(&self, context: &Context, mode: ScanMode, known: Position) -> bool {
        let Some(state) = self.get_state(context) else { return false };
        let is_requested = |snapshot: &Snapshot| match mode {
            ScanMode::Revert { sequence } => {
                snapshot.sequence == sequence && state.committed >= known && self.is_trusted()
            }
            _ => snapshot.get_position() == known && mode.get_snapshot() == Some(known.sequence),
        };
        let is_whole = state.delta_start.is_none()
            && !state.has_lost_records
            && state.get_snapshot_coverage() >= known.sequence;
        let snapshot = state.snapshots.iter().find(|snapshot| is_requested(snapshot));
        snapshot.is_some_and(|snapshot| !state.released_snapshots.contains(&snapshot.sequence))
            && (is_whole || !context.config.has_safeguard(Safeguard::SnapshotSource))
    }

    /// Returns whether the replica retained the committed snapshot `sequence`, or has yet to commit it.
    pub(super) fn release_snapshot(&mut self, context: &mut Context, sequence: SequenceNumber) -> bool {
        let is_retained = self.get_state(context).is_some_and(|state| {
            !state.released_snapshots.contains(&sequence)
                && (sequence > state.committed.sequence
                    || state.list_retained_snapshots().any(|other| other == sequence))
        });
        if is_retained {
            self.submit(context, Record::ReleaseSnapshot(sequence));
        }
        is_retained
    }

    /// Releases what `source` has released, because its copies lack the versions of those snapshots.
    pub fn release_source_snapshots(&mut self, context: &mut Context, source: &SourceSnapshots) {
        for &sequence in &source.released {
            if context.config.has_safeguard(Safeguard::ReleasePropagation)
                && self.release_snapshot(context, sequence)
            {
                self.send_notice(context, SessionReply::SnapshotReleased(sequence));
            }
        }
    }

    /// Stores what snapshots need of the blocks below `result.next_block`. It must precede the `Record::Install` of
    /// `result.extents`, which ends their gap.
    pub fn install_older_versions(
        &mut self,
        context: &mut Context,
        result: &mut ScanResult,
        source: &SourceSnapshots,
    ) {
        self.release_source_snapshots(context, source);
        let Some(state) = self.get_state(context) else { return };
        result.older_versions.truncate_blocks(result.next_block);
        let OlderVersions { mut extents, mut losses } = std::mem::take(&mut result.older_versions);
        let has_safeguard = |safeguard| context.config.has_safeguard(safeguard);
        extents.retain(|_| has_safeguard(Safeguard::OlderVersions));
        losses.retain(|_| has_safeguard(Safeguard::LostVersions));
        if !has_safeguard(Safeguard::LostStamps) {
            losses.iter_mut().for_each(|lost| lost.stamps = StampRange::ALL);
        }
        // A block from beyond that snapshot replaces its version before the store knows that it must keep it.
        if let Some(next_snapshot) =
            source.retained.iter().find(|sequence| **sequence > state.committed.sequence)
            && has_safeguard(Safeguard::RepairAheadOfSnapshot)
        {
            let later_extents = result.extents.iter().filter(|extent| extent.stamp > *next_snapshot);
            losses.extend(later_extents.map(|extent| LostVersions {
                blocks: extent.blocks.clone(),
                stamps: StampRange::new_through(extent.stamp),
            }));
        }
        let extents = extents.into_iter().flat_map(split_corrupt_extent).collect();
        self.submit_older_versions(context, OlderVersions { extents, losses }, 0..0);
    }

    pub fn submit_older_versions(
        &mut self,
        context: &mut Context,
        versions: OlderVersions,
        repaired_blocks: Range<u64>,
    ) {
        if !versions.is_empty() || !repaired_blocks.is_empty() {
            context.statistics.catch_up_bytes +=
                versions.extents.iter().map(Extent::get_data_length).sum::<usize>() as u64;
            self.submit(context, Record::InstallOlderVersions { versions, repaired_blocks });
        }
    }
}
