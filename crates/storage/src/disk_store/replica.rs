//! One replica in memory.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use voldrain_types::{BLOCK_SIZE, ReplicaId};

use super::checksum_cache::{CacheOwner, ChecksumCache};
use crate::disk::Disk;
use crate::job::ReplicaFlush;
use crate::replica::{Change, ChangeMap, DirtyRanges, FileIndex, ReplicaFile, Snapshot, UsedBlocks};
use crate::{ALL_BLOCKS, ExtentContent, Operation, Record, ReplicaState};

/// Bounds the time that the event loop spends on the snapshot for a scan.
const MAX_SCAN_CHANGES: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// The data is intact.
    Unwritable,
    Damaged,
}

pub struct Replica {
    pub state: ReplicaState,
    pub file: Arc<ReplicaFile>,
    /// The blocks are those of `index` and the file, then `frozen_changes`, then `changes`.
    pub index: Arc<FileIndex>,
    /// The changes that the current flush writes, or that could not be written.
    pub frozen_changes: Option<Arc<ChangeMap>>,
    /// `frozen_changes` is written up to this block.
    pub flushed_block: u64,
    pub flushed_bytes: u64,
    pub changes: ChangeMap,
    /// `Some` if the file was modified since the last checkpoint.
    pub unsynced_ranges: Option<DirtyRanges>,
    pub used_blocks: UsedBlocks,
    pub cache_owner: CacheOwner,
    /// The generation that the latest checkpoint to sync `file` has written to it.
    pub file_generation: u64,
    pub failure: Option<Failure>,
}

impl Replica {
    pub fn new(
        disk: &Disk,
        id: ReplicaId,
        file_number: u64,
        state: ReplicaState,
        index: Arc<FileIndex>,
    ) -> Self {
        let mut used_blocks = UsedBlocks::default();
        index.list_used_blocks().for_each(|blocks| used_blocks.insert_range(blocks));
        Self {
            used_blocks,
            state,
            file: ReplicaFile::new(disk, id, file_number, index.clone()),
            index,
            frozen_changes: None,
            flushed_block: 0,
            flushed_bytes: 0,
            changes: ChangeMap::default(),
            unsynced_ranges: None,
            cache_owner: CacheOwner::default(),
            file_generation: 0,
            failure: None,
        }
    }

    /// Returns the size of the changes that remain to be flushed.
    pub fn get_dirty_bytes(&self) -> u64 {
        if self.failure.is_some() {
            0
        } else {
            self.list_change_maps().map(ChangeMap::get_size_bytes).sum::<u64>() - self.flushed_bytes
        }
    }

    fn list_change_maps(&self) -> impl Iterator<Item = &ChangeMap> {
        self.frozen_changes.as_deref().into_iter().chain([&self.changes])
    }

    /// Returns the number of blocks that newly committed entries have zeroed. `is_in_file` says that
    /// the data of a `Record::Install` bypasses the log.
    pub fn apply_record(&mut self, record: &Record, is_in_file: bool, checksums: &mut ChecksumCache) -> u64 {
        let mut zeroed_block_count = 0;
        let has_gaps = !self.state.gaps.is_empty();
        self.state.apply(record, |entry| {
            let blocks = entry.operation.get_blocks();
            if matches!(entry.operation, Operation::Zero { .. }) {
                zeroed_block_count = (blocks.end - blocks.start).saturating_add(zeroed_block_count);
            }
            let data = match entry.operation {
                Operation::Write { data, .. } => Some(data),
                Operation::StartEpoch | Operation::Zero { .. } => None,
            };
            if !blocks.is_empty() {
                // A replica without gaps copies little, so its writes are not worth tracking.
                self.used_blocks.insert_range(if has_gaps { blocks.clone() } else { ALL_BLOCKS });
            }
            checksums.invalidate_blocks(&mut self.cache_owner, blocks.clone());
            self.changes.insert_change(Change {
                blocks,
                stamp: entry.position.sequence,
                data,
                is_conditional: false,
                is_corrupt: false,
                is_in_file: false,
            });
        });
        let Record::Install { extents, .. } = record else { return zeroed_block_count };
        for extent in extents {
            let data = match &extent.content {
                ExtentContent::Data(data) => Some(data.clone()),
                ExtentContent::Zeros => None,
                ExtentContent::Corrupt => Some(Bytes::from_static(&[0; BLOCK_SIZE])),
                ExtentContent::Checksums(_) => continue,
            };
            if !extent.blocks.is_empty() {
                self.used_blocks.insert_range(extent.blocks.clone());
            }
            checksums.invalidate_blocks(&mut self.cache_owner, extent.blocks.clone());
            self.changes.insert_change(Change {
                blocks: extent.blocks.clone(),
                stamp: extent.stamp,
                data,
                is_conditional: true,
                is_corrupt: extent.content == ExtentContent::Corrupt,
                is_in_file: is_in_file && matches!(extent.content, ExtentContent::Data(_)),
            });
        }
        zeroed_block_count
    }

    pub fn freeze_changes(&mut self) {
        let changes = std::mem::take(&mut self.changes);
        match &mut self.frozen_changes {
            Some(unwritten) => Arc::make_mut(unwritten).insert_range(&changes, ALL_BLOCKS),
            None => self.frozen_changes = Some(Arc::new(changes)),
        }
    }

    /// Returns the next part of `frozen_changes`, which ends once it has `max_bytes`.
    pub fn start_flush(&self, id: ReplicaId, max_bytes: u64) -> Option<ReplicaFlush> {
        let changes = self.frozen_changes.clone().filter(|_| self.failure.is_none())?;
        let (mut blocks, mut size_bytes) = (self.flushed_block..ALL_BLOCKS.end, 0);
        for change in changes.find_changes(blocks.clone()) {
            if size_bytes >= max_bytes {
                blocks.end = change.blocks.start;
                break;
            }
            size_bytes += change.get_size_bytes();
        }
        Some(ReplicaFlush { replica: id, file: self.file.clone(), changes, blocks, size_bytes })
    }

    pub fn finish_flush(&mut self, flush: &ReplicaFlush, index: Arc<FileIndex>, dirty_ranges: DirtyRanges) {
        self.index = index;
        self.unsynced_ranges.get_or_insert_default().extend(dirty_ranges);
        self.flushed_block = flush.blocks.end;
        // The parts of a split change have more overhead than was counted for it.
        self.flushed_bytes = (self.flushed_bytes + flush.size_bytes).min(flush.changes.get_size_bytes());
        if flush.blocks.end == ALL_BLOCKS.end {
            (self.frozen_changes, self.flushed_block, self.flushed_bytes) = (None, 0, 0);
        }
    }

    pub fn take_snapshot(&self, blocks: Range<u64>) -> Snapshot {
        let mut changes = ChangeMap::default();
        self.list_change_maps().for_each(|map| changes.insert_range(map, blocks.clone()));
        Snapshot {
            file: self.file.clone(),
            index: self.index.clone(),
            changes,
            blocks,
            had_write_failed: self.file.has_write_failed(),
        }
    }

    /// Returns a snapshot of a prefix of `blocks`.
    pub fn take_bounded_snapshot(&self, blocks: Range<u64>) -> Snapshot {
        let excess_changes =
            self.list_change_maps().filter_map(|map| map.find_changes(blocks.clone()).nth(MAX_SCAN_CHANGES));
        let end = excess_changes.map(|change| change.blocks.start).min().unwrap_or(blocks.end);
        self.take_snapshot(blocks.start..end)
    }
}

/// Returns why `record` cannot be applied to `state`.
pub fn validate_record(state: &ReplicaState, record: &Record) -> Result<(), String> {
    let check_blocks = |first_block: u64, block_count: u64, data_length: Option<usize>| {
        if first_block.checked_add(block_count).is_none() {
            return Err(format!(
                "{block_count} blocks from block {first_block} exceed the block index range"
            ));
        }
        match data_length.filter(|length| block_count.checked_mul(BLOCK_SIZE as u64) != Some(*length as u64))
        {
            Some(length) => Err(format!("data of {length} bytes does not fill {block_count} blocks exactly")),
            None => Ok(()),
        }
    };
    match record {
        Record::Append { entry, .. } => {
            let (sequence, last_sequence) = (entry.position.sequence, state.get_last_position().sequence);
            if last_sequence.0.checked_add(1) != Some(sequence.0) {
                return Err(format!("entry {sequence} does not follow entry {last_sequence}"));
            }
            match &entry.operation {
                Operation::Write { first_block, data } => {
                    check_blocks(*first_block, (data.len() / BLOCK_SIZE) as u64, Some(data.len()))
                }
                Operation::Zero { first_block, block_count } => {
                    check_blocks(*first_block, *block_count, None)
                }
                Operation::StartEpoch => Ok(()),
            }
        }
        Record::Install { extents, .. } => extents.iter().try_for_each(|extent| match &extent.content {
            ExtentContent::Data(data) => check_blocks(
                extent.blocks.start,
                extent.blocks.end.saturating_sub(extent.blocks.start),
                Some(data.len()),
            ),
            ExtentContent::Corrupt => check_blocks(
                extent.blocks.start,
                extent.blocks.end.saturating_sub(extent.blocks.start),
                Some(BLOCK_SIZE),
            ),
            ExtentContent::Zeros | ExtentContent::Checksums(_) => Ok(()),
        }),
        Record::Fence(_)
        | Record::Commit(_)
        | Record::Truncate(_)
        | Record::Skip { .. }
        | Record::ConvertDelta { .. }
        | Record::ClearLostRecords => Ok(()),
    }
}
