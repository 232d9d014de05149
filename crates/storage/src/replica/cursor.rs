//! Ascending lookup of block metadata in a replica file.

use std::io;
use std::ops::Range;

use voldrain_types::SequenceNumber;
use zerocopy::{FromZeros, IntoBytes};

use super::index::{FileIndex, GroupState};
use super::layout::*;
use crate::File;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Like `Concurrent`, but reads fail rather than wait for the device.
    CachedOnly,
    /// A flush may be writing the file.
    Concurrent,
    /// The flush lock is held.
    Exclusive,
}

/// Reads a replica file that may be missing.
#[derive(Clone, Copy)]
pub struct FileReader<'a> {
    pub descriptor: Option<&'a dyn File>,
    pub key: u64,
    pub access: Access,
}

impl FileReader<'_> {
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self.descriptor {
            None => Err(io::ErrorKind::NotFound.into()),
            Some(file) if self.access == Access::CachedOnly => file.read_cached_at(buffer, offset),
            Some(file) => file.read_at(buffer, offset),
        }
    }
}

#[derive(Clone, Copy)]
pub enum BlockState {
    Zeros(SequenceNumber),
    /// One block with data in the file.
    Stored {
        stamp: SequenceNumber,
        checksum: u32,
    },
    /// No stamp is above the `skipped_through` of the lookup.
    Skipped,
    Unreadable,
}

/// Consecutive metadata entries. Those that could not be read are zeros, which never validate.
struct EntryCache<T> {
    indexes: Range<u64>,
    entries: Vec<T>,
}

impl<T: Copy + zerocopy::FromBytes + IntoBytes> EntryCache<T> {
    /// Returns the first entry of `indexes`, and on a miss loads all of them from `offset`.
    fn get_entry(
        &mut self,
        reader: FileReader,
        indexes: Range<u64>,
        offset: u64,
        read_count: &mut usize,
    ) -> T {
        if !self.indexes.contains(&indexes.start) {
            *read_count += 1;
            self.entries.resize((indexes.end - indexes.start) as usize, T::new_zeroed());
            if reader.read_at(self.entries.as_mut_bytes(), offset).is_err() {
                self.entries.as_mut_slice().zero();
            }
            self.indexes = indexes.clone();
        }
        self.entries[(indexes.start - self.indexes.start) as usize]
    }
}

pub struct Cursor<'a> {
    pub reader: FileReader<'a>,
    index: &'a FileIndex,
    /// No block at or above this one is looked up.
    end_block: u64,
    summaries: EntryCache<Summary>,
    validated_summary: Option<(u64, Summary)>,
    leaves: EntryCache<Leaf>,
    /// The number of metadata reads so far.
    pub read_count: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(reader: FileReader<'a>, index: &'a FileIndex, end_block: u64) -> Self {
        Self {
            reader,
            index,
            end_block,
            summaries: EntryCache { indexes: 0..0, entries: Vec::new() },
            validated_summary: None,
            leaves: EntryCache { indexes: 0..0, entries: Vec::new() },
            read_count: 0,
        }
    }

    /// Returns the state of `block` and the end of the run of blocks known to share it.
    ///
    /// With `skipped_through`, the lookup descends from the summary and may skip whole regions.
    /// Without it the leaf is tried first, which saves a read for a written block.
    pub fn find_state(&mut self, block: u64, skipped_through: Option<SequenceNumber>) -> (BlockState, u64) {
        let (group_state, end_group) = self.index.find_run(block / GROUP_BLOCKS);
        let run_end = end_group.saturating_mul(GROUP_BLOCKS);
        let group_max_stamp = match group_state {
            GroupState::Zeros(stamp) => return (BlockState::Zeros(stamp), run_end),
            GroupState::Summarized { max_stamp } => max_stamp,
        };
        if Some(group_max_stamp) <= skipped_through {
            return (BlockState::Skipped, run_end);
        }
        if skipped_through.is_none()
            && let Some(state) = self.read_leaf(block)
        {
            return (state, block + 1);
        }
        let summary = self.read_summary(block / REGION_BLOCKS, group_max_stamp);
        let region_end = get_next_boundary(block, REGION_BLOCKS);
        if Some(summary.get_max_stamp()) <= skipped_through {
            return (BlockState::Skipped, region_end);
        }
        if summary.has_leaf(block) {
            return (self.read_leaf(block).unwrap_or(BlockState::Unreadable), block + 1);
        }
        let end = (block..region_end.min(self.end_block)).find(|block| summary.has_leaf(*block));
        (BlockState::Zeros(summary.get_base_stamp()), end.unwrap_or(region_end.min(self.end_block)))
    }

    fn read_summary(&mut self, region: u64, group_max_stamp: SequenceNumber) -> Summary {
        if let Some((_, summary)) = self.validated_summary.filter(|cached| cached.0 == region) {
            return summary;
        }
        let end = get_next_boundary(region, GROUP_REGIONS).min(self.end_block.div_ceil(REGION_BLOCKS));
        let entry = self.summaries.get_entry(
            self.reader,
            region..end,
            get_summary_offset(region),
            &mut self.read_count,
        );
        let summary = entry.validate_or_replace(self.reader.key, region, group_max_stamp);
        self.validated_summary = Some((region, summary));
        summary
    }

    fn read_leaf(&mut self, block: u64) -> Option<BlockState> {
        let end = get_next_boundary(block, REGION_BLOCKS).min(self.end_block);
        let leaf =
            self.leaves.get_entry(self.reader, block..end, get_leaf_offset(block), &mut self.read_count);
        Some(match leaf.decode_fields(self.reader.key, block)? {
            (stamp, Some(checksum)) => BlockState::Stored { stamp, checksum },
            (stamp, None) => BlockState::Zeros(stamp),
        })
    }
}
