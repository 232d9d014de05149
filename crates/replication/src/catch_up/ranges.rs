//! A queue of block ranges that a job has yet to copy.

use std::collections::VecDeque;
use std::ops::Range;

pub(super) type RangeQueue = VecDeque<Range<u64>>;

pub(super) fn has_overlap(first: &Range<u64>, second: &Range<u64>) -> bool {
    first.start < second.end && second.start < first.end
}

pub(super) fn includes_range(ranges: &RangeQueue, blocks: &Range<u64>) -> bool {
    ranges.iter().any(|range| range.start <= blocks.start && blocks.end <= range.end)
}

/// Adds `blocks` to `ranges`, unless one of them includes it. Returns false if that would exceed `max_count` ranges.
pub(super) fn push_range(ranges: &mut RangeQueue, blocks: &Range<u64>, max_count: usize) -> bool {
    if includes_range(ranges, blocks) {
        return true;
    }
    let is_full = ranges.len() >= max_count;
    match ranges.back_mut() {
        Some(last) if last.end == blocks.start => last.end = blocks.end,
        _ if is_full => return false,
        _ => ranges.push_back(blocks.clone()),
    }
    true
}

/// Removes the blocks below `next_block` from the first of `ranges`.
pub(super) fn advance_first_range(ranges: &mut RangeQueue, next_block: u64) {
    if let Some(range) = ranges.front_mut() {
        range.start = next_block;
    }
    ranges.pop_front_if(|range| range.is_empty());
}
