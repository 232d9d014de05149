//! The checksums of recently read blocks, which save a later read its metadata.
//!
//! Invariant: an entry is the checksum of its block's current data. Data that matches it is therefore
//! current whatever has happened to the file, and needs no check for a failed writeback either.

use std::ops::Range;

/// A longer change discards all of a replica's entries instead of visiting each block.
const MAX_INVALIDATED_BLOCKS: u64 = 256;

/// Names one replica's entries. Replacing it discards them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct CacheOwner(u32);

impl CacheOwner {
    const NONE: Self = Self(0);
}

/// A direct-mapped table.
#[derive(Default)]
pub struct ChecksumCache {
    /// The block (64 bits), the owner (32) and the checksum (32). Unused entries take no memory.
    entries: Vec<u128>,
    owner_count: u32,
}

impl ChecksumCache {
    pub fn new(entry_count: usize) -> Self {
        Self { entries: vec![0; entry_count.next_power_of_two()], owner_count: 0 }
    }

    /// Returns the index and the key of an entry. Adjacent blocks have adjacent entries.
    fn locate_entry(&self, owner: CacheOwner, block: u64) -> (usize, u128) {
        let start = u64::from(owner.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let index = start.wrapping_add(block) as usize & (self.entries.len() - 1);
        (index, u128::from(block) << 32 | u128::from(owner.0))
    }

    pub fn get_checksum(&self, owner: CacheOwner, block: u64) -> Option<u32> {
        let (index, key) = self.locate_entry(owner, block);
        (owner != CacheOwner::NONE && self.entries[index] >> 32 == key).then(|| self.entries[index] as u32)
    }

    pub fn insert_checksum(&mut self, owner: &mut CacheOwner, block: u64, checksum: u32) {
        if *owner == CacheOwner::NONE {
            // An owner is never reused. Without one, reads are merely slower.
            let Some(owner_count) = self.owner_count.checked_add(1) else { return };
            (self.owner_count, *owner) = (owner_count, CacheOwner(owner_count));
        }
        let (index, key) = self.locate_entry(*owner, block);
        self.entries[index] = key << 32 | u128::from(checksum);
    }

    pub fn invalidate_blocks(&mut self, owner: &mut CacheOwner, blocks: Range<u64>) {
        if *owner == CacheOwner::NONE || blocks.end.saturating_sub(blocks.start) > MAX_INVALIDATED_BLOCKS {
            *owner = CacheOwner::NONE;
            return;
        }
        for block in blocks {
            let (index, key) = self.locate_entry(*owner, block);
            if self.entries[index] >> 32 == key {
                self.entries[index] = 0;
            }
        }
    }
}
