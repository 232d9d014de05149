//! The free blocks of one extent.

use std::ops::Range;

use crate::format::{EXTENT_BLOCKS, get_length};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreeBlocks([u64; 4]);

impl FreeBlocks {
    pub const NONE: Self = Self([0; 4]);
    pub const ALL: Self = Self([u64::MAX; 4]);

    pub fn from_indexes(indexes: Range<u64>) -> Self {
        let get_low_bits = |count: u64| if count >= 64 { u64::MAX } else { (1 << count) - 1 };
        Self([0, 64, 128, 192].map(|first_index| {
            get_low_bits(indexes.end.saturating_sub(first_index))
                & !get_low_bits(indexes.start.saturating_sub(first_index))
        }))
    }

    pub fn combine(self, other: Self, operator: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|index| operator(self.0[index], other.0[index])))
    }

    pub fn count_blocks(self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// Returns the first index from `index` on whose block is free, or is used, or else the end.
    fn find_index(self, mut index: u64, is_free: bool) -> u64 {
        while index < EXTENT_BLOCKS {
            let word = self.0[(index / 64) as usize];
            let remaining_bits = if is_free { word } else { !word } >> (index % 64);
            if remaining_bits != 0 {
                return index + u64::from(remaining_bits.trailing_zeros());
            }
            index = (index / 64 + 1) * 64;
        }
        EXTENT_BLOCKS
    }

    pub fn list_runs(self) -> impl Iterator<Item = Range<u64>> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = self.find_index(end, true);
            end = self.find_index(start, false);
            (start < end).then_some(start..end)
        })
    }

    pub fn get_longest_run(self) -> u64 {
        self.list_runs().map(|run| get_length(&run)).max().unwrap_or(0)
    }

    pub fn encode(self) -> Vec<u8> {
        let runs: Vec<u8> =
            self.list_runs().take(16).flat_map(|run| [run.start as u8, (run.end - 1) as u8]).collect();
        if runs.len() < size_of::<Self>() { runs } else { self.0.map(u64::to_le_bytes).concat() }
    }

    pub fn decode(bytes: &[u8]) -> Self {
        if bytes.len() == size_of::<Self>() {
            return Self(std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index])));
        }
        bytes.as_chunks().0.iter().fold(Self::NONE, |blocks, &[first, last]| {
            blocks.combine(Self::from_indexes(first.into()..u64::from(last) + 1), |a, b| a | b)
        })
    }

    /// Like `decode` and `count_blocks`, without building the bitmap of runs.
    pub fn count_encoded_blocks(bytes: &[u8]) -> u64 {
        if bytes.len() == size_of::<Self>() {
            return Self::decode(bytes).count_blocks();
        }
        bytes.as_chunks().0.iter().map(|&[first, last]| u64::from(last.wrapping_sub(first)) + 1).sum()
    }
}
