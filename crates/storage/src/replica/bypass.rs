//! Copied blocks that bypass the log.
//!
//! Their data is synced to the replica file first, and the log then records only checksums. That is safe
//! for *unused* blocks: no metadata refers to their data, and no earlier record that a restart replays
//! changes them. A later record may, and then also replaces what replay finds there.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use voldrain_types::BLOCK_SIZE;

use super::ReplicaFile;
use super::layout::{GROUP_BLOCKS, get_data_offset, split_range};
use crate::disk::{Disk, compute_checksum};
use crate::error::add_context;
use crate::file_system::get_aligned_slice;
use crate::{ALL_BLOCKS, Extent, ExtentContent, OpenOptions};

/// Beyond this many ranges, every block counts as used.
const MAX_USED_RANGES: usize = 4096;

/// A superset of the blocks that a replica's changes have reached.
#[derive(Default)]
pub struct UsedBlocks {
    /// The start of each range by its end. Ranges are neither adjacent nor overlapping.
    ranges: BTreeMap<u64, u64>,
}

impl UsedBlocks {
    pub fn insert_range(&mut self, mut blocks: Range<u64>) {
        while let Some((&end, &start)) = self.ranges.range(blocks.start..).next()
            && start <= blocks.end
        {
            if start <= blocks.start && blocks.end <= end {
                return;
            }
            self.ranges.remove(&end);
            blocks = start.min(blocks.start)..end.max(blocks.end);
        }
        self.ranges.insert(blocks.end, blocks.start);
        if self.ranges.len() > MAX_USED_RANGES {
            self.insert_range(ALL_BLOCKS);
        }
    }

    fn intersects(&self, blocks: &Range<u64>) -> bool {
        self.ranges.range(blocks.start + 1..).next().is_some_and(|(_, start)| *start < blocks.end)
    }

    /// Whether the data of `extents` is for unused blocks, in runs of `min_run_bytes` on average.
    pub fn can_bypass_log(&self, extents: &[Extent], min_run_bytes: u64) -> bool {
        let (mut run_count, mut total_bytes) = (0, 0);
        for (blocks, _) in list_runs(extents) {
            if self.intersects(&blocks) {
                return false;
            }
            run_count += 1;
            total_bytes += get_length(&blocks) as u64;
        }
        run_count > 0
            && total_bytes / run_count >= min_run_bytes
            && extents.iter().all(|extent| {
                !extent.blocks.is_empty() && !matches!(extent.content, ExtentContent::Checksums(_))
            })
            && extents.is_sorted_by(|first, second| first.blocks.end <= second.blocks.start)
    }
}

fn get_length(blocks: &Range<u64>) -> usize {
    (blocks.end - blocks.start) as usize * BLOCK_SIZE
}

fn get_data(extent: &Extent) -> Option<&Bytes> {
    match &extent.content {
        ExtentContent::Data(data) if !data.is_empty() => Some(data),
        _ => None,
    }
}

/// Returns the blocks and the extents of each run of adjacent `Data` extents.
fn list_runs(extents: &[Extent]) -> impl Iterator<Item = (Range<u64>, &[Extent])> {
    extents
        .chunk_by(|first, second| {
            first.blocks.end == second.blocks.start && get_data(first).is_some() && get_data(second).is_some()
        })
        .filter(|run| get_data(&run[0]).is_some())
        .map(|run| (run[0].blocks.start..run[run.len() - 1].blocks.end, run))
}

/// Returns the file offset and the range within the data for each group that `blocks` reach.
fn list_file_parts(blocks: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let first_block = blocks.start;
    split_range(blocks, GROUP_BLOCKS).map(move |part| {
        (
            get_data_offset(part.start),
            get_length(&(first_block..part.start))..get_length(&(first_block..part.end)),
        )
    })
}

/// Syncs the data of `extents` to `file` and replaces it with checksums. If the file has no space,
/// returns `false` and leaves `extents` for the log.
pub fn write_extents(disk: &Disk, file: &Arc<ReplicaFile>, extents: &mut [Extent]) -> io::Result<bool> {
    match write_data(disk, file, extents) {
        Ok(()) => {}
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::StorageFull
                    | ErrorKind::QuotaExceeded
                    | ErrorKind::FileTooLarge
                    | ErrorKind::InvalidInput
            ) =>
        {
            file.set_bypass_failed();
            return Ok(false);
        }
        Err(error) => return Err(add_context("write", &file.name)(error)),
    }
    for extent in extents {
        if let Some(data) = get_data(extent) {
            extent.content =
                ExtentContent::Checksums(data.chunks(BLOCK_SIZE).map(compute_checksum).collect());
        }
    }
    Ok(true)
}

fn write_data(disk: &Disk, file: &Arc<ReplicaFile>, extents: &[Extent]) -> io::Result<()> {
    let shared_descriptor = file.open_durable_descriptor(disk)?;
    let options = OpenOptions { should_create: false, is_direct: disk.config.is_log_direct };
    let descriptor = disk.file_system.open_file(&file.name, options)?;
    let mut storage = Vec::new();
    let result = list_runs(extents).try_for_each(|(blocks, run)| {
        let buffer = get_aligned_slice(&mut storage, get_length(&blocks));
        let mut offset = 0;
        for data in run.iter().filter_map(get_data) {
            buffer[offset..][..data.len()].copy_from_slice(data);
            offset += data.len();
        }
        list_file_parts(blocks)
            .try_for_each(|(offset, range)| descriptor.write_durably_at(&buffer[range], offset))
    });
    // The error may be that of an earlier writeback, which a checkpoint would no longer be told.
    result.inspect_err(|_| disk.record_descriptor_error(&*shared_descriptor, &file.name))
}

/// Reverses `write_extents` for a replay. Blocks that do not match their checksums become `Corrupt`.
pub fn read_extents(disk: &Disk, file: &Arc<ReplicaFile>, extents: Vec<Extent>) -> Vec<Extent> {
    let mut loaded_extents = Vec::new();
    for extent in extents {
        let ExtentContent::Checksums(checksums) = &extent.content else {
            loaded_extents.push(extent);
            continue;
        };
        let blocks = extent.blocks.start..extent.blocks.start.saturating_add(checksums.len() as u64);
        let mut data = vec![0; get_length(&blocks)];
        let read_result = file.open_descriptor(disk, false).and_then(|descriptor| {
            list_file_parts(blocks.clone())
                .try_for_each(|(offset, range)| descriptor.read_at(&mut data[range], offset))
        });
        let mut data = Bytes::from(data);
        for (block, checksum) in blocks.zip(checksums) {
            let block_data = data.split_to(BLOCK_SIZE);
            let is_intact = read_result.is_ok() && compute_checksum(&block_data) == *checksum;
            let content = if is_intact { ExtentContent::Data(block_data) } else { ExtentContent::Corrupt };
            loaded_extents.push(Extent { blocks: block..block + 1, stamp: extent.stamp, content });
        }
    }
    loaded_extents
}
