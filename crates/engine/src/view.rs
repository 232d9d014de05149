//! Finds the current version of blocks, from the changes in memory and the block map.

use std::ops::Range;

use bytes::Bytes;
use voldrain_storage::WeakBlock;
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use crate::cache::PageKind;
use crate::changes::{Change, ChangeMap, Content, get_checksum};
use crate::devices::{Devices, PageKey, Pins};
use crate::format::checksum::ChecksumMatch;
use crate::format::pages::{BlockContent, BlockEntry, LeafSummary, MAX_STAMP, Region, read_max_lost_stamp};
use crate::format::{Address, GROUP_BLOCKS, REGION_BLOCKS, get_unit_blocks};
use crate::map::{BlockMap, GroupLookup};

#[derive(Clone, Debug)]
pub enum Source {
    Zeros,
    Corrupt,
    Memory(Bytes),
    /// One block in a container.
    Stored {
        address: Address,
        checksum: u32,
    },
}

/// Consecutive blocks with one stamp and one source.
#[derive(Clone, Debug)]
pub struct Piece {
    pub blocks: Range<u64>,
    pub stamp: SequenceNumber,
    pub source: Source,
}

impl Piece {
    /// Returns the first piece of `change` within `blocks`.
    pub fn from_change(change: &Change, blocks: Range<u64>) -> Self {
        let Change { mut blocks, stamp, content, .. } = change.slice_blocks(blocks);
        let source = match content {
            Content::Zeros => Source::Zeros,
            Content::Corrupt => Source::Corrupt,
            Content::Logged(data) => Source::Memory(data),
            Content::Bypassed { address, checksums } => {
                blocks.end = blocks.start + 1;
                Source::Stored { address, checksum: get_checksum(&checksums, 0) }
            }
        };
        Self { blocks, stamp, source }
    }

    /// Returns the piece of `blocks` whose stamps are unknown.
    pub fn new_lost(blocks: Range<u64>) -> Self {
        Self { blocks, stamp: SequenceNumber(0), source: Source::Corrupt }
    }

    pub fn is_lost(&self) -> bool {
        self.stamp.0 == 0 && matches!(self.source, Source::Corrupt)
    }

    /// Keeps only `blocks`, which are part of the piece.
    pub fn narrow_blocks(&mut self, blocks: Range<u64>) {
        if let Source::Memory(data) = &mut self.source
            && blocks != self.blocks
        {
            let get_offset = |block| (block - self.blocks.start) as usize * BLOCK_SIZE;
            *data = data.slice(get_offset(blocks.start)..get_offset(blocks.end));
        }
        self.blocks = blocks;
    }

    /// Describes the piece's only block. Returns `None` if it has matched XXH3.
    pub fn describe_weak_block(&self, checksum_match: ChecksumMatch) -> Option<WeakBlock> {
        (checksum_match != ChecksumMatch::Xxh3)
            .then_some(WeakBlock { block: self.blocks.start, stamp: self.stamp })
    }

    pub fn get_data_length(&self) -> usize {
        match &self.source {
            Source::Memory(data) => data.len(),
            Source::Stored { .. } => BLOCK_SIZE,
            Source::Zeros | Source::Corrupt => 0,
        }
    }
}

pub enum Lookup {
    Found(SequenceNumber, Source),
    /// No block has a stamp above the threshold.
    Skipped,
    /// A page must be loaded first. If it is a leaf, this is its summary.
    Missing(PageKey, Option<LeafSummary>),
}

pub struct View<'a> {
    map: &'a BlockMap,
    devices: &'a Devices,
    pins: &'a Pins,
    changes: ChangeMap,
    pub blocks: Range<u64>,
    /// The leaf that was used last, with its region.
    leaf: Option<(u64, &'a [u8])>,
    /// The number of leaves that have been used.
    pub leaf_count: usize,
}

impl<'a> View<'a> {
    /// `later_changes` follow the frozen changes of `map`, in order.
    pub fn new<'b>(
        map: &'a BlockMap,
        later_changes: impl Iterator<Item = &'b Change>,
        blocks: Range<u64>,
        devices: &'a Devices,
        pins: &'a Pins,
    ) -> Self {
        let mut view = Self::new_stored(map, blocks, devices, pins);
        view.changes.copy_changes(map.frozen_changes.find_changes(view.blocks.clone()), &view.blocks);
        view.changes.copy_changes(later_changes, &view.blocks);
        view
    }

    /// Returns a view of the pages of `map`, without any change in memory.
    pub fn new_stored(map: &'a BlockMap, blocks: Range<u64>, devices: &'a Devices, pins: &'a Pins) -> Self {
        Self { map, devices, pins, changes: ChangeMap::default(), blocks, leaf: None, leaf_count: 0 }
    }

    /// Returns what the blocks from `block` on hold, and where that ends. Blocks in the map whose stamps
    /// are at most `skipped_through` may be skipped, unless their stamps are lost.
    pub fn find_blocks(&mut self, block: u64, skipped_through: Option<SequenceNumber>) -> (Lookup, u64) {
        let next_change = self.changes.find_changes(block..self.blocks.end).next();
        let Some(change) = next_change.filter(|change| change.blocks.start <= block).cloned() else {
            let limit = next_change.map_or(self.blocks.end, |change| change.blocks.start);
            return self.find_in_map(block..limit, skipped_through);
        };
        let (lookup, end) = if change.is_conditional {
            self.find_in_map(block..change.blocks.end, Some(change.get_max_replaced_stamp()))
        } else {
            (Lookup::Skipped, change.blocks.end)
        };
        match lookup {
            Lookup::Missing(..) => return (lookup, end),
            // The page that could not be read, or is corrupt, may hold a newer version. A salvage's copy has no source
            // that rules this out, so it replaces only a corrupt page.
            Lookup::Found(SequenceNumber(0), Source::Corrupt)
                if (self.pins.has_read_error && change.covered_through >= MAX_STAMP)
                    || !change.replaces_lost_stamp(self.get_max_lost_stamp(block)) =>
            {
                return (lookup, end);
            }
            Lookup::Found(stamp, _) if !change.replaces_stamp(stamp) => return (lookup, end),
            Lookup::Found(..) | Lookup::Skipped => {}
        }
        let piece = Piece::from_change(&change, block..end);
        (Lookup::Found(piece.stamp, piece.source), piece.blocks.end)
    }

    /// Returns a bound for the last committed write of `block` in the map.
    fn get_max_lost_stamp(&self, block: u64) -> SequenceNumber {
        // A page that becomes readable again may show a later write, which a copy has stored ahead of the log.
        let committed = match self.pins.has_read_error {
            true => MAX_STAMP,
            false => self.map.get_checkpointed_sequence().max(self.map.frozen_committed),
        };
        self.get_max_region_stamp(block).min(committed)
    }

    /// Returns a bound for the lost stamps of `blocks`, which the last call of `find_blocks` has found.
    pub fn get_max_stamp_of_lost_blocks(&self, blocks: Range<u64>) -> SequenceNumber {
        let leaf = self.leaf.filter(|(region, _)| *region == blocks.start / REGION_BLOCKS);
        let max_stamp = leaf.and_then(|(_, leaf)| {
            let mut stamps =
                blocks.clone().map(|block| read_max_lost_stamp(leaf, (block % REGION_BLOCKS) as usize));
            stamps.try_fold(SequenceNumber(0), |max_stamp, stamp| Some(max_stamp.max(stamp?)))
        });
        max_stamp.unwrap_or_else(|| self.get_max_region_stamp(blocks.start))
    }

    /// Returns a bound for the stamps that the pages have in the region of `block`.
    fn get_max_region_stamp(&self, block: u64) -> SequenceNumber {
        let group = self.map.get_group(block / GROUP_BLOCKS);
        let region =
            group.and_then(|group| group.find_region(block / REGION_BLOCKS, self.devices, self.pins).ok());
        region.map_or(MAX_STAMP, |region| region.get_max_stamp())
    }

    fn find_in_map(&mut self, blocks: Range<u64>, skipped_through: Option<SequenceNumber>) -> (Lookup, u64) {
        let region = blocks.start / REGION_BLOCKS;
        let region_end = get_unit_blocks(region, REGION_BLOCKS).end.min(blocks.end);
        if let Some((_, leaf)) = self.leaf.filter(|(leaf_region, _)| *leaf_region == region) {
            return find_in_leaf(leaf, blocks.start..region_end, skipped_through);
        }
        let is_skipped = |max_stamp| Some(max_stamp) <= skipped_through;
        let group_end = get_unit_blocks(blocks.start / GROUP_BLOCKS, GROUP_BLOCKS).end.min(blocks.end);
        let group = match self.map.find_group(blocks.start / GROUP_BLOCKS) {
            GroupLookup::Zeros { stamp, end } => {
                return (
                    Lookup::Found(stamp, Source::Zeros),
                    end.saturating_mul(GROUP_BLOCKS).min(blocks.end),
                );
            }
            GroupLookup::Mapped(group) if is_skipped(group.max_stamp) => return (Lookup::Skipped, group_end),
            GroupLookup::Mapped(group) => group,
        };
        let unreadable = (Lookup::Found(SequenceNumber(0), Source::Corrupt), region_end);
        match group.find_region(region, self.devices, self.pins) {
            Err(key) => (Lookup::Missing(key, None), group_end),
            Ok(entry) if is_skipped(entry.get_max_stamp()) => {
                let end = group.find_unskipped_region(region, is_skipped, self.devices, self.pins);
                (Lookup::Skipped, end.saturating_mul(REGION_BLOCKS).min(blocks.end))
            }
            Ok(Region::Zeros { stamp }) => (Lookup::Found(stamp, Source::Zeros), region_end),
            Ok(Region::SplitZeros { stamp, range_stamp, first_index, last_index }) => {
                let (stamp, end_index) = match (blocks.start % REGION_BLOCKS) as u8 {
                    index if index < first_index => (stamp, first_index.into()),
                    index if index <= last_index => (range_stamp, u64::from(last_index) + 1),
                    _ => (stamp, REGION_BLOCKS),
                };
                (
                    Lookup::Found(stamp, Source::Zeros),
                    region_end.min((region * REGION_BLOCKS).saturating_add(end_index)),
                )
            }
            Ok(Region::Unreadable { .. }) => unreadable,
            Ok(Region::Leaf(summary)) => {
                match self.devices.find_page(self.pins, PageKind::Leaf, summary.page) {
                    Err(key) => (Lookup::Missing(key, Some(summary)), region_end),
                    Ok(None) => unreadable,
                    Ok(Some(leaf)) => {
                        self.leaf = Some((region, leaf));
                        self.leaf_count += 1;
                        find_in_leaf(leaf, blocks.start..region_end, skipped_through)
                    }
                }
            }
        }
    }
}

fn find_in_leaf(leaf: &[u8], blocks: Range<u64>, skipped_through: Option<SequenceNumber>) -> (Lookup, u64) {
    let get_entry = |block: u64| BlockEntry::read_from(leaf, (block % REGION_BLOCKS) as usize);
    let is_skipped =
        |entry: BlockEntry| Some(entry.stamp) <= skipped_through && entry != BlockEntry::UNREADABLE;
    let entry = get_entry(blocks.start);
    let find_end = |is_same: &dyn Fn(BlockEntry) -> bool| {
        (blocks.start + 1..blocks.end).find(|block| !is_same(get_entry(*block))).unwrap_or(blocks.end)
    };
    let (source, end) = match entry.content {
        _ if is_skipped(entry) => return (Lookup::Skipped, find_end(&is_skipped)),
        BlockContent::Stored { address, checksum } => {
            (Source::Stored { address, checksum }, blocks.start + 1)
        }
        BlockContent::Zeros => (Source::Zeros, find_end(&|next| next == entry)),
        BlockContent::Corrupt => (Source::Corrupt, find_end(&|next| next == entry)),
    };
    (Lookup::Found(entry.stamp, source), end)
}
