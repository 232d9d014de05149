//! The format of a replica file: a header page, then groups of summaries, leaves and blocks.

use std::ops::Range;

use voldrain_types::{BLOCK_SIZE, SequenceNumber};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::disk::compute_bound_checksum;

pub const REGION_BLOCKS: u64 = 256;
pub const GROUP_REGIONS: u64 = 128;
pub const GROUP_BLOCKS: u64 = REGION_BLOCKS * GROUP_REGIONS;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
const HEADER_BYTES: u64 = BLOCK_BYTES;
const SUMMARY_BYTES: u64 = size_of::<Summary>() as u64;
const LEAF_BYTES: u64 = size_of::<Leaf>() as u64;
const LEAVES_OFFSET: u64 = GROUP_REGIONS * SUMMARY_BYTES;
const DATA_OFFSET: u64 = LEAVES_OFFSET + GROUP_BLOCKS * LEAF_BYTES;
const GROUP_BYTES: u64 = DATA_OFFSET + GROUP_BLOCKS * BLOCK_BYTES;
/// Beyond any file system's limit, and low enough that sums of offsets do not overflow.
const MAX_GROUP: u64 = (1 << 62) / GROUP_BYTES;

pub fn get_group_offset(group: u64) -> u64 {
    HEADER_BYTES + group.min(MAX_GROUP) * GROUP_BYTES
}

pub fn get_summary_offset(region: u64) -> u64 {
    get_group_offset(region / GROUP_REGIONS) + region % GROUP_REGIONS * SUMMARY_BYTES
}

pub fn get_leaf_offset(block: u64) -> u64 {
    get_group_offset(block / GROUP_BLOCKS) + LEAVES_OFFSET + block % GROUP_BLOCKS * LEAF_BYTES
}

pub fn get_data_offset(block: u64) -> u64 {
    get_group_offset(block / GROUP_BLOCKS) + DATA_OFFSET + block % GROUP_BLOCKS * BLOCK_BYTES
}

/// Returns the byte range of the data of `blocks`, which lie in one group.
pub fn get_data_range(blocks: &Range<u64>) -> Range<u64> {
    get_data_offset(blocks.start)..get_data_offset(blocks.end - 1) + BLOCK_BYTES
}

/// Returns the byte range of the leaves of `blocks`, which lie in one group.
pub fn get_leaf_range(blocks: &Range<u64>) -> Range<u64> {
    get_leaf_offset(blocks.start)..get_leaf_offset(blocks.end - 1) + LEAF_BYTES
}

/// Returns the first multiple of `unit` above `position`, or `u64::MAX`.
pub fn get_next_boundary(position: u64, unit: u64) -> u64 {
    (position / unit + 1).saturating_mul(unit)
}

/// Splits `range` at the multiples of `unit`.
pub fn split_range(mut range: Range<u64>, unit: u64) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let part = range.start..range.end.min(get_next_boundary(range.start, unit));
        range.start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct FileHeader {
    pub magic: [u8; 8],
    pub version: U32,
    pub key: U64,
}

pub const FILE_MAGIC: [u8; 8] = *b"VOLDREPL";

/// The metadata of one block.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Leaf {
    stamp: U64,
    data_checksum: U32,
    /// Inverted if the block is zeros and has no data in the file.
    checksum: U32,
}

impl Leaf {
    /// `data_checksum` is `None` for a zeroed block.
    pub fn new(key: u64, block: u64, stamp: SequenceNumber, data_checksum: Option<u32>) -> Self {
        let mut leaf = Self {
            stamp: stamp.0.into(),
            data_checksum: data_checksum.unwrap_or(0).into(),
            checksum: 0.into(),
        };
        let checksum = leaf.compute_checksum(key, block);
        leaf.checksum.set(if data_checksum.is_some() { checksum } else { !checksum });
        leaf
    }

    /// Returns the arguments of `new`, or `None` if the leaf is absent or corrupt.
    pub fn decode_fields(&self, key: u64, block: u64) -> Option<(SequenceNumber, Option<u32>)> {
        let stamp = SequenceNumber(self.stamp.get());
        match self.checksum.get() ^ self.compute_checksum(key, block) {
            0 => Some((stamp, Some(self.data_checksum.get()))),
            u32::MAX => Some((stamp, None)),
            _ => None,
        }
    }

    fn compute_checksum(&self, key: u64, block: u64) -> u32 {
        // Neither form of the checksum is ever 0, so a hole never decodes.
        compute_bound_checksum(key, block, &self.as_bytes()[..12]).clamp(1, u32::MAX - 1)
    }
}

/// The metadata of one region.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Summary {
    /// The stamp of the blocks without a leaf, which are zeros.
    base_stamp: U64,
    /// At least the stamp of every block.
    max_stamp: U64,
    leaf_bitmap: [u8; 32],
    checksum: U32,
    reserved: [u8; 12],
}

impl Summary {
    /// Returns the summary of a region of zeros.
    pub fn new(stamp: SequenceNumber) -> Self {
        Self { base_stamp: stamp.0.into(), max_stamp: stamp.0.into(), ..Self::new_zeroed() }
    }

    /// Returns this summary if it is valid, otherwise one that requires a leaf of every block.
    pub fn validate_or_replace(self, key: u64, region: u64, group_max_stamp: SequenceNumber) -> Self {
        if self.checksum.get() == self.compute_checksum(key, region) {
            return self;
        }
        Self { leaf_bitmap: [u8::MAX; 32], ..Self::new(group_max_stamp) }
    }

    pub fn update_checksum(&mut self, key: u64, region: u64) {
        self.checksum.set(self.compute_checksum(key, region));
    }

    fn compute_checksum(&self, key: u64, region: u64) -> u32 {
        compute_bound_checksum(key, region, &self.as_bytes()[..48]).max(1)
    }

    pub fn get_base_stamp(&self) -> SequenceNumber {
        SequenceNumber(self.base_stamp.get())
    }

    pub fn get_max_stamp(&self) -> SequenceNumber {
        SequenceNumber(self.max_stamp.get())
    }

    pub fn has_leaf(&self, block: u64) -> bool {
        self.leaf_bitmap[(block % REGION_BLOCKS / 8) as usize] & (1 << (block % 8)) != 0
    }

    pub fn add_leaves(&mut self, blocks: Range<u64>, stamp: SequenceNumber) {
        self.max_stamp.set(self.max_stamp.get().max(stamp.0));
        for block in blocks {
            self.leaf_bitmap[(block % REGION_BLOCKS / 8) as usize] |= 1 << (block % 8);
        }
    }
}
