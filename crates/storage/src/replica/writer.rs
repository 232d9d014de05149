//! Writes changes to a replica file, without a sync.
//!
//! Nothing is skipped because the file appears to have it already: after a crash or a failed sync,
//! what can be read need not be what the device holds.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use voldrain_types::{BLOCK_SIZE, SequenceNumber};
use zerocopy::{FromZeros, IntoBytes};

use super::cursor::{Access, BlockState, Cursor, FileReader};
use super::index::GroupState;
use super::layout::*;
use super::{Change, FileIndex, ReplicaFile};
use crate::File;
use crate::disk::{Disk, compute_checksum};
use crate::error::add_context;

/// Linux sizes a page cache folio by the write that creates it, and on ext4 every later write to the
/// folio visits all its blocks. See journal/storage-write-path.md.
const MAX_WRITE_BYTES: u64 = 64 << 10;

/// The byte ranges of a file that were written since its last sync, in any order.
pub type DirtyRanges = Vec<Range<u64>>;

/// Starts reading the summaries and leaves that `write_changes` updates, so that their reads overlap.
pub fn prefetch_metadata<'a>(
    disk: &Disk,
    file: &Arc<ReplicaFile>,
    changes: impl Iterator<Item = &'a Change>,
) {
    let Ok(descriptor) = file.open_descriptor(disk, false) else { return };
    let mut previous_pages = [None; 2];
    for block in changes.map(|change| change.blocks.start) {
        let offsets = [get_summary_offset(block / REGION_BLOCKS), get_leaf_offset(block)];
        for (offset, previous_page) in offsets.into_iter().zip(&mut previous_pages) {
            let page = offset / BLOCK_SIZE as u64;
            if previous_page.replace(page) != Some(page) {
                descriptor.prefetch(offset..offset + 1);
            }
        }
    }
}

/// Applies `changes`, which are ascending and disjoint, and returns the new index.
/// After an error the old index remains valid for every block outside `changes`.
pub fn write_changes<'a>(
    disk: &Disk,
    file: &Arc<ReplicaFile>,
    changes: impl Iterator<Item = &'a Change>,
    dirty_ranges: &mut DirtyRanges,
) -> io::Result<Arc<FileIndex>> {
    let mut latest_index = file.latest_index.lock();
    if !file.is_removed() {
        let index = FileIndex::clone(&latest_index);
        let result = file.open_descriptor(disk, index.file_length == 0).and_then(|descriptor| {
            let mut writer = Writer {
                descriptor: &*descriptor,
                key: file.key,
                has_bypass_failed: file.has_bypass_failed(),
                index,
                dirty_ranges,
            };
            if writer.index.file_length == 0 {
                writer.write_at(file.build_header().as_bytes(), 0)?;
            }
            writer.write_all_changes(changes)?;
            // Otherwise the next checkpoint would write all of it in a burst.
            descriptor.start_writeback(0..writer.index.file_length)?;
            Ok(writer.index)
        });
        let result = result.inspect_err(|_| file.set_write_failed());
        *latest_index = Arc::new(result.map_err(add_context("write", &file.name))?);
    }
    Ok(latest_index.clone())
}

/// Whether the changes are adjacent, and so small that a copy costs less than a system call.
fn can_share_write(first: &Change, second: &Change) -> bool {
    let is_small = |change: &Change| change.data.as_ref().is_some_and(|data| data.len() <= 16 << 10);
    first.blocks.end == second.blocks.start && is_small(first) && is_small(second)
}

struct Writer<'a> {
    descriptor: &'a dyn File,
    key: u64,
    has_bypass_failed: bool,
    index: FileIndex,
    dirty_ranges: &'a mut DirtyRanges,
}

impl Writer<'_> {
    fn write_all_changes<'a>(&mut self, changes: impl Iterator<Item = &'a Change>) -> io::Result<()> {
        let mut parts = Vec::new();
        for change in self.resolve_conditions(changes) {
            let first_group = change.blocks.start.div_ceil(GROUP_BLOCKS);
            let end_group = if change.blocks.end == u64::MAX {
                u64::MAX.div_ceil(GROUP_BLOCKS)
            } else {
                change.blocks.end / GROUP_BLOCKS
            };
            let mut remainders = [change.blocks.clone(), 0..0];
            if change.data.is_none() && first_group < end_group {
                self.punch_hole(get_group_offset(first_group)..get_group_offset(end_group))?;
                self.index.set_state(first_group..end_group, GroupState::Zeros(change.stamp));
                remainders = [
                    change.blocks.start..first_group * GROUP_BLOCKS,
                    end_group.saturating_mul(GROUP_BLOCKS)..change.blocks.end,
                ];
            }
            let ranges = remainders.into_iter().flat_map(|blocks| split_range(blocks, GROUP_BLOCKS));
            parts.extend(ranges.map(|blocks| change.slice_blocks(blocks)));
        }
        parts
            .chunk_by(|first, second| first.blocks.start / GROUP_BLOCKS == second.blocks.start / GROUP_BLOCKS)
            .try_for_each(|changes| self.write_group(changes))
    }

    /// Returns `changes` without the blocks that a conditional change must skip.
    fn resolve_conditions<'a>(&self, changes: impl Iterator<Item = &'a Change>) -> Vec<Change> {
        let reader =
            FileReader { descriptor: Some(self.descriptor), key: self.key, access: Access::Exclusive };
        let mut cursor = Cursor::new(reader, &self.index, u64::MAX);
        let mut accepted = Vec::new();
        for change in changes {
            let (mut run_start, mut block) = (change.blocks.start, change.blocks.start);
            while change.is_conditional && block < change.blocks.end {
                let (state, end) = cursor.find_state(block, Some(change.get_max_replaced_stamp()));
                let is_rejected = match state {
                    BlockState::Zeros(stamp) | BlockState::Stored { stamp, .. } => {
                        stamp > change.get_max_replaced_stamp()
                    }
                    BlockState::Skipped | BlockState::Unreadable => false,
                };
                if is_rejected {
                    accepted.extend((run_start < block).then(|| change.slice_blocks(run_start..block)));
                    run_start = end;
                }
                block = end;
            }
            accepted.extend(
                (run_start < change.blocks.end).then(|| change.slice_blocks(run_start..change.blocks.end)),
            );
        }
        accepted
    }

    /// Writes `changes`, which are ascending and lie in one group.
    fn write_group(&mut self, changes: &[Change]) -> io::Result<()> {
        let blocks = changes[0].blocks.start..changes[changes.len() - 1].blocks.end;
        let group = blocks.start / GROUP_BLOCKS;
        let (first_region, mut summaries, mut max_stamp) = self.load_summaries(&blocks)?;
        changes.chunk_by(can_share_write).try_for_each(|run| self.write_data(run))?;
        let mut leaves = Vec::new();
        let mut last_region = None;
        for change in changes {
            for blocks in split_range(change.blocks.clone(), REGION_BLOCKS) {
                let region = blocks.start / REGION_BLOCKS;
                let summary = &mut summaries[(region - first_region) as usize];
                if last_region.replace(region) != Some(region) {
                    self.write_leaves(&mut leaves)?;
                    *summary = summary.validate_or_replace(self.key, region, max_stamp);
                }
                if change.data.is_none() && blocks.end - blocks.start == REGION_BLOCKS {
                    *summary = Summary::new(change.stamp);
                } else {
                    summary.add_leaves(blocks.clone(), change.stamp);
                    leaves.extend(blocks.map(|block| (block, self.build_leaf(change, block))));
                }
                summary.update_checksum(self.key, region);
            }
            max_stamp = max_stamp.max(change.stamp);
        }
        self.write_leaves(&mut leaves)?;
        self.write_at(summaries.as_bytes(), get_summary_offset(first_region))?;
        self.index.set_state(group..group + 1, GroupState::Summarized { max_stamp });
        Ok(())
    }

    /// Returns the first region and the summaries that a change of `blocks` must write, and the
    /// group's highest stamp.
    fn load_summaries(&self, blocks: &Range<u64>) -> io::Result<(u64, Vec<Summary>, SequenceNumber)> {
        let group = blocks.start / GROUP_BLOCKS;
        match self.index.find_run(group).0 {
            GroupState::Zeros(stamp) => {
                let first_region = group * GROUP_REGIONS;
                let mut summaries = vec![Summary::new(stamp); GROUP_REGIONS as usize];
                for (summary, region) in summaries.iter_mut().zip(first_region..) {
                    summary.update_checksum(self.key, region);
                }
                Ok((first_region, summaries, stamp))
            }
            GroupState::Summarized { max_stamp } => {
                let first_region = blocks.start / REGION_BLOCKS;
                let region_count = blocks.end.div_ceil(REGION_BLOCKS) - first_region;
                let mut summaries = vec![Summary::new_zeroed(); region_count as usize];
                self.descriptor.read_at(summaries.as_mut_bytes(), get_summary_offset(first_region))?;
                Ok((first_region, summaries, max_stamp))
            }
        }
    }

    /// Writes or frees the data of `run`, whose changes satisfy `can_share_write`.
    fn write_data(&mut self, run: &[Change]) -> io::Result<()> {
        let change = &run[0];
        if change.data.is_some() && !self.has_bypass_failed && run.iter().all(|change| change.is_in_file) {
            let end = get_data_range(&run[run.len() - 1].blocks).end;
            self.index.file_length = self.index.file_length.max(end);
            return Ok(());
        }
        if run.len() > 1 {
            let parts: Vec<&[u8]> = run.iter().filter_map(|change| change.data.as_deref()).collect();
            return self.write_at(&parts.concat(), get_data_offset(change.blocks.start));
        }
        if let Some(data) = &change.data {
            return self.write_at(data, get_data_offset(change.blocks.start));
        }
        let whole_regions = change.blocks.start.div_ceil(REGION_BLOCKS)..change.blocks.end / REGION_BLOCKS;
        if !whole_regions.is_empty() {
            self.punch_hole(get_leaf_range(
                &(whole_regions.start * REGION_BLOCKS..whole_regions.end * REGION_BLOCKS),
            ))?;
        }
        self.punch_hole(get_data_range(&change.blocks))
    }

    fn build_leaf(&self, change: &Change, block: u64) -> Leaf {
        let data_checksum = change.data.as_ref().map(|data| {
            compute_checksum(&data[(block - change.blocks.start) as usize * BLOCK_SIZE..][..BLOCK_SIZE])
        });
        let data_checksum =
            data_checksum.map(|checksum| if change.is_corrupt { !checksum } else { checksum });
        Leaf::new(self.key, block, change.stamp, data_checksum)
    }

    /// Writes and removes `leaves`, which are ascending and lie in one region.
    fn write_leaves(&mut self, leaves: &mut Vec<(u64, Leaf)>) -> io::Result<()> {
        let (Some(&(first_block, _)), Some(&(last_block, _))) = (leaves.first(), leaves.last()) else {
            return Ok(());
        };
        let offset = get_leaf_offset(first_block);
        let mut span = vec![Leaf::new_zeroed(); (last_block - first_block + 1) as usize];
        if span.len() > leaves.len() {
            self.descriptor.read_at(span.as_mut_bytes(), offset)?;
        }
        for (block, leaf) in leaves.drain(..) {
            span[(block - first_block) as usize] = leaf;
        }
        self.write_at(span.as_bytes(), offset)
    }

    fn write_at(&mut self, data: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + data.len() as u64;
        for range in split_range(offset..end, MAX_WRITE_BYTES) {
            self.descriptor.write_at(
                &data[(range.start - offset) as usize..(range.end - offset) as usize],
                range.start,
            )?;
        }
        self.dirty_ranges.push(offset..end);
        self.index.file_length = self.index.file_length.max(end);
        Ok(())
    }

    fn punch_hole(&mut self, range: Range<u64>) -> io::Result<()> {
        // A range beyond the file system's limit is an error even if the file is shorter.
        let end = range.end.min(self.descriptor.get_length()?.next_multiple_of(BLOCK_SIZE as u64));
        if range.start < end { self.descriptor.punch_hole(range.start..end) } else { Ok(()) }
    }
}
