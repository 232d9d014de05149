//! Divides a gap among concurrent copies.
//!
//! A source returns only the prefix of a range that fits in one reply, and the receiver does not know where
//! the changed blocks lie. So each copy gets a range that is expected to fill one reply, at the density of the
//! latest one. What a reply leaves of its range is still a gap, and is requested again.

use std::ops::Range;

use voldrain_storage::ScanResult;
use voldrain_types::BLOCK_SIZE;

/// The most by which one reply lengthens the ranges. Above the volume's last block they soon cover the rest.
const MAX_GROWTH_FACTOR: u64 = 4;

/// The length of a range that is expected to have `data_block_count` blocks to copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stride {
    block_count: u64,
    data_block_count: u64,
}

fn count_reply_blocks(max_bytes: usize) -> u64 {
    (max_bytes / BLOCK_SIZE).max(1) as u64
}

impl Stride {
    /// Returns the stride after `result`, which answers a request for at most `max_bytes` of `blocks`. There is
    /// none as long as each gap fits in one reply.
    pub fn adapt(
        previous: Option<Self>,
        blocks: &Range<u64>,
        max_bytes: usize,
        result: &ScanResult,
    ) -> Option<Self> {
        let covered_count = result.next_block - blocks.start;
        let data_block_count = count_reply_blocks(max_bytes);
        if result.next_block < blocks.end {
            return Some(Self { block_count: covered_count, data_block_count });
        }
        let block_count = previous?.get_block_count(max_bytes);
        // The remainder of a range is too short to say anything about the density.
        if covered_count < block_count / 2 {
            return previous;
        }
        let data_bytes = result.get_data_length().max(1);
        let filling_count =
            covered_count.saturating_mul(max_bytes.max(BLOCK_SIZE) as u64) / data_bytes as u64;
        let block_count = filling_count.clamp(1, block_count.saturating_mul(MAX_GROWTH_FACTOR));
        Some(Self { block_count, data_block_count })
    }

    /// Returns the length of a range that is expected to fill a reply of `max_bytes`.
    fn get_block_count(self, max_bytes: usize) -> u64 {
        self.block_count.saturating_mul(count_reply_blocks(max_bytes)).div_ceil(self.data_block_count)
    }

    /// Returns the part of `blocks` that one copy of `max_bytes` requests, in a volume of `volume_block_count` blocks.
    pub fn limit_blocks(self, blocks: Range<u64>, max_bytes: usize, volume_block_count: u64) -> Range<u64> {
        match blocks.start.saturating_add(self.get_block_count(max_bytes)) {
            end if end < volume_block_count => blocks.start..end.min(blocks.end),
            _ => blocks,
        }
    }
}

/// Returns the first part of `blocks` that lies in none of `requested_ranges`, which are sorted by their start.
pub(super) fn find_unrequested_range(
    mut blocks: Range<u64>,
    requested_ranges: impl Iterator<Item = Range<u64>>,
) -> Option<Range<u64>> {
    for requested in requested_ranges {
        if requested.start > blocks.start {
            blocks.end = blocks.end.min(requested.start);
            break;
        }
        blocks.start = blocks.start.max(requested.end);
    }
    (blocks.start < blocks.end).then_some(blocks)
}

#[cfg(test)]
mod tests {
    use voldrain_storage::{ALL_BLOCKS, Extent, ExtentContent};
    use voldrain_types::SequenceNumber;

    use super::*;

    const MAX_BYTES: usize = 64 * BLOCK_SIZE;

    fn build_result(data_block_count: usize, next_block: u64) -> ScanResult {
        let content = ExtentContent::Data(vec![0; data_block_count * BLOCK_SIZE].into());
        let extent = Extent { blocks: 0..data_block_count as u64, stamp: SequenceNumber(1), content };
        ScanResult { extents: vec![extent], next_block, ..ScanResult::default() }
    }

    #[test]
    fn stride_follows_the_density_of_the_changes() {
        let adapt = |previous, blocks, result| Stride::adapt(previous, &blocks, MAX_BYTES, &result);
        assert_eq!(adapt(None, ALL_BLOCKS, build_result(3, ALL_BLOCKS.end)), None);
        let dense = adapt(None, ALL_BLOCKS, build_result(64, 64));
        assert_eq!(dense, Some(Stride { block_count: 64, data_block_count: 64 }));
        assert_eq!(adapt(dense, 64..128, build_result(64, 128)), dense);
        assert_eq!(
            adapt(dense, 64..128, build_result(32, 128)),
            Some(Stride { block_count: 128, data_block_count: 64 })
        );
        assert_eq!(
            adapt(dense, 64..128, build_result(0, 128)),
            Some(Stride { block_count: 256, data_block_count: 64 })
        );
        assert_eq!(adapt(dense, 64..66, build_result(0, 66)), dense);
        assert_eq!(dense.unwrap().limit_blocks(64..1000, 4 * MAX_BYTES, 1000), 64..320);
    }

    #[test]
    fn unrequested_range_ends_at_the_next_requested_one() {
        let find = |blocks| find_unrequested_range(blocks, [0..4, 4..8, 12..16].into_iter());
        assert_eq!(find(2..100), Some(8..12));
        assert_eq!(find(12..100), Some(16..100));
        assert_eq!(find(2..8), None);
    }
}
