//! What the files hold. The crate's README.md describes the layout.

pub mod checksum;
pub mod frame;
pub mod messages;
pub mod pages;

use std::ops::Range;

use voldrain_types::BLOCK_SIZE;

pub const FORMAT_VERSION: u32 = 2;

pub const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// A region is the range of a replica that one leaf describes.
pub const REGION_BLOCKS: u64 = 256;
/// A group is the range of a replica that one group page describes.
pub const GROUP_REGIONS: u64 = 128;
pub const GROUP_BLOCKS: u64 = GROUP_REGIONS * REGION_BLOCKS;
/// An extent is the unit in which containers take space from the file system.
pub const EXTENT_BLOCKS: u64 = 256;
pub const EXTENT_BYTES: u64 = EXTENT_BLOCKS * BLOCK_BYTES;

/// The index of a block in the concatenation of a store's containers.
pub type Address = u64;

/// Returns the blocks of the region or group `index`, which has `unit_blocks` blocks. The last one ends
/// at `u64::MAX`, as every range of blocks does.
pub fn get_unit_blocks(index: u64, unit_blocks: u64) -> Range<u64> {
    index.saturating_mul(unit_blocks)..(index + 1).saturating_mul(unit_blocks)
}

/// Returns the number of whole regions or groups before the block index `end`.
pub fn count_whole_units(end: u64, unit_blocks: u64) -> u64 {
    end / unit_blocks + u64::from(end == u64::MAX)
}

/// Returns the number of regions that `blocks` intersects.
pub fn count_regions(blocks: &Range<u64>) -> u64 {
    if blocks.is_empty() { 0 } else { (blocks.end - 1) / REGION_BLOCKS - blocks.start / REGION_BLOCKS + 1 }
}

pub fn get_length(range: &Range<u64>) -> u64 {
    range.end - range.start
}

/// Appends `range` to `ranges`, and merges it with the last one if they are adjacent.
pub fn push_range(ranges: &mut Vec<Range<u64>>, range: Range<u64>) {
    match ranges.last_mut() {
        Some(last) if last.end == range.start => last.end = range.end,
        _ if range.is_empty() => {}
        _ => ranges.push(range),
    }
}
