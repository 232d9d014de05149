//! A replica file: a header page, then groups of 128 regions of 256 blocks.
//!
//! A group holds a summary for each region, a leaf for each block, and then the blocks. The index says
//! which groups have summaries, and a summary says which blocks have leaves.

use serde::Deserialize;
use voldrain_types::{BLOCK_SIZE, SequenceNumber};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub const REGION_BLOCKS: u64 = 256;
pub const GROUP_BLOCKS: u64 = 128 * REGION_BLOCKS;
pub const PAGE_BYTES: u64 = BLOCK_SIZE as u64;
/// The summaries of one group.
const SUMMARIES_BYTES: u64 = 2 * PAGE_BYTES;
/// The leaves of one region fill one page.
const DATA_OFFSET: u64 = SUMMARIES_BYTES + 128 * PAGE_BYTES;
const GROUP_BYTES: u64 = DATA_OFFSET + GROUP_BLOCKS * PAGE_BYTES;
/// Beyond any file system's limit, and low enough that sums of offsets do not overflow.
const MAX_GROUP: u64 = (1 << 62) / GROUP_BYTES;

pub fn build_file_header(key: u64) -> Vec<u8> {
    [&b"VOLDREPL"[..], &1u32.to_le_bytes(), &key.to_le_bytes()].concat()
}

/// Returns the offset of the group that holds `block`.
pub fn get_group_offset(block: u64) -> u64 {
    PAGE_BYTES + (block / GROUP_BLOCKS).min(MAX_GROUP) * GROUP_BYTES
}

/// Returns the offset of the page that holds the leaf of `block`.
pub fn get_leaf_page_offset(block: u64) -> u64 {
    get_group_offset(block) + SUMMARIES_BYTES + block % GROUP_BLOCKS / REGION_BLOCKS * PAGE_BYTES
}

pub fn get_data_offset(block: u64) -> u64 {
    get_group_offset(block) + DATA_OFFSET + block % GROUP_BLOCKS * PAGE_BYTES
}

/// Returns the checksum of at most 56 bytes of metadata, bound to `key` and to its `address`.
pub fn compute_bound_checksum(key: u64, address: u64, metadata: &[u8]) -> u32 {
    let mut buffer = [0; 72];
    buffer[..8].copy_from_slice(&key.to_le_bytes());
    buffer[8..16].copy_from_slice(&address.to_le_bytes());
    buffer[16..][..metadata.len()].copy_from_slice(metadata);
    crc_fast::crc32_iscsi(&buffer[..16 + metadata.len()])
}

#[derive(Clone, Copy, Deserialize)]
pub enum GroupState {
    /// Every block is zeros with this stamp, and the file has nothing for the group.
    Zeros(SequenceNumber),
    Summarized {
        _max_stamp: SequenceNumber,
    },
}

#[derive(Default, Deserialize)]
pub struct FileIndex {
    /// The first group of each run of groups with one state, ascending.
    runs: Vec<(u64, GroupState)>,
    /// The least length of the file. 0 if it need not exist.
    pub file_length: u64,
}

impl FileIndex {
    /// Returns the state of the group that holds `block`, and the block at which its run ends.
    pub fn find_run(&self, block: u64) -> (GroupState, u64) {
        let next = self.runs.partition_point(|run| run.0 <= block / GROUP_BLOCKS);
        let state =
            next.checked_sub(1).map_or(GroupState::Zeros(SequenceNumber(0)), |index| self.runs[index].1);
        (state, self.runs.get(next).map_or(u64::MAX, |run| run.0.saturating_mul(GROUP_BLOCKS)))
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Summary {
    /// The stamp of the blocks without a leaf, which are zeros.
    pub base_stamp: U64,
    max_stamp: U64,
    leaf_bitmap: [u8; 32],
    checksum: U32,
    reserved: [u8; 12],
}

impl Summary {
    /// Returns this summary if it is valid, and otherwise one that requires a leaf of every block.
    pub fn validate_or_replace(self, key: u64, region: u64) -> Self {
        let is_valid =
            self.checksum.get() == compute_bound_checksum(key, region, &self.as_bytes()[..48]).max(1);
        if is_valid { self } else { Self { leaf_bitmap: [u8::MAX; 32], ..self } }
    }

    pub fn has_leaves(&self) -> bool {
        self.leaf_bitmap != [0; 32]
    }

    pub fn has_leaf(&self, block: u64) -> bool {
        self.leaf_bitmap[(block % REGION_BLOCKS / 8) as usize] & (1 << (block % 8)) != 0
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Leaf {
    stamp: U64,
    data_checksum: U32,
    /// Never 0. Inverted if the block is zeros and has no data in the file.
    checksum: U32,
}

impl Leaf {
    /// Returns the stamp, and the checksum of the data unless the block is zeros. Returns `None` if the
    /// leaf is absent or corrupt.
    pub fn decode_fields(&self, key: u64, block: u64) -> Option<(SequenceNumber, Option<u32>)> {
        let (stamp, stored_checksum) = (SequenceNumber(self.stamp.get()), self.checksum.get());
        if stored_checksum == 0 {
            return None;
        }
        match stored_checksum
            ^ compute_bound_checksum(key, block, &self.as_bytes()[..12]).clamp(1, u32::MAX - 1)
        {
            0 => Some((stamp, Some(self.data_checksum.get()))),
            u32::MAX => Some((stamp, None)),
            _ => None,
        }
    }
}
