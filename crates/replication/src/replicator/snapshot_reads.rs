//! Reads of snapshots for a caller on this node, and the data that such a caller supplies to a fill.

use voldrain_storage::{ReplicaStore, ScanMode, SnapshotData, SnapshotRead, SnapshotReadError};
use voldrain_types::{FillError, Position, Timestamp, VolumeId};

use super::Replicator;
use crate::Output;
use crate::context::Context;
use crate::snapshot_reader::{SnapshotScan, list_sources};
use crate::volume::Volume;

fn plan_scan(
    volume: &Volume,
    context: &Context,
    read: SnapshotRead,
) -> Result<SnapshotScan, SnapshotReadError> {
    let state = volume.replica.get_state(context).ok_or(SnapshotReadError::Unavailable)?;
    let Some(snapshot) = state.snapshots.iter().find(|snapshot| snapshot.uuid == read.snapshot) else {
        // Any other replica may be behind.
        let listed = volume.get_target().and_then(|target| target.get_committed_snapshots());
        return Err(
            match listed.is_some_and(|listed| listed.iter().all(|snapshot| snapshot.uuid != read.snapshot)) {
                true => SnapshotReadError::NotFound,
                false => SnapshotReadError::Unavailable,
            },
        );
    };
    let (position, base) = (snapshot.get_position(), read.base);
    let is_ancestor = base.epoch >= volume.record.history_epoch
        && base.epoch <= position.epoch
        && base.sequence <= position.sequence
        && !state.lineage.excludes_position(state.committed, base)
        && !state.lineage.starts_after_position(state.committed, base);
    if base != Position::default() && !is_ancestor {
        return Err(SnapshotReadError::UnknownBase);
    }
    let (sequence, after) = (position.sequence, base.sequence);
    Ok(SnapshotScan {
        volume: volume.record.id,
        epoch: volume.record.epoch,
        sources: list_sources(&volume.record.members),
        mode: match read.omits_data {
            true => ScanMode::SnapshotRanges { sequence, after },
            false => ScanMode::Snapshot { sequence, after },
        },
        position,
        blocks: read.blocks,
        max_bytes: read.max_bytes,
    })
}

impl<S: ReplicaStore + 'static> Replicator<S> {
    /// Answers `Output::FillRead` with a prefix of its blocks. Absent blocks are zeros.
    pub fn handle_fill_data(
        &mut self,
        now: Timestamp,
        tag: u64,
        id: VolumeId,
        result: Result<SnapshotData, FillError>,
    ) {
        self.context.now = now;
        self.with_target(id, |target, env| target.handle_fill_data(env, tag, result));
    }

    /// Reads a prefix of `read.blocks`, which are not empty, from a snapshot of a volume that has a member here.
    /// Exactly one `Output::SnapshotRead` with `tag` follows.
    pub fn read_snapshot(&mut self, now: Timestamp, tag: u64, id: VolumeId, read: SnapshotRead) {
        self.context.now = now;
        let result = self.with_volume(id, |volume, context| {
            let scan = plan_scan(volume, context, read)?;
            volume
                .snapshot_reader
                .start_read(context, id, tag, scan)
                .then_some(())
                .ok_or(SnapshotReadError::Unavailable)
        });
        if let Err(error) = result.unwrap_or(Err(SnapshotReadError::Unavailable)) {
            self.context.outputs.push_back(Output::SnapshotRead { tag, result: Err(error) });
        }
    }
}
