//! Which blocks of the containers are free.
//!
//! Only partly used extents have a bitmap, so memory follows fragmentation, not size.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use crate::format::messages::{CatalogChange, PartialExtent, Span};
use crate::format::{Address, EXTENT_BLOCKS, get_length};

/// Shorter runs of free blocks are used only once much space is in them, so that writes stay sequential.
const MIN_PREFERRED_RUN: u64 = 16;
const SIZE_CLASS_COUNT: usize = EXTENT_BLOCKS.ilog2() as usize;

/// The free blocks of one extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct FreeBlocks([u64; 4]);

impl FreeBlocks {
    const NONE: Self = Self([0; 4]);
    const ALL: Self = Self([u64::MAX; 4]);

    fn from_indexes(indexes: Range<u64>) -> Self {
        let get_low_bits = |count: u64| if count >= 64 { u64::MAX } else { (1 << count) - 1 };
        Self([0, 64, 128, 192].map(|first_index| {
            get_low_bits(indexes.end.saturating_sub(first_index))
                & !get_low_bits(indexes.start.saturating_sub(first_index))
        }))
    }

    fn combine(self, other: Self, operator: impl Fn(u64, u64) -> u64) -> Self {
        Self(std::array::from_fn(|index| operator(self.0[index], other.0[index])))
    }

    fn count_blocks(self) -> u64 {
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

    fn list_runs(self) -> impl Iterator<Item = Range<u64>> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = self.find_index(end, true);
            end = self.find_index(start, false);
            (start < end).then_some(start..end)
        })
    }

    fn get_longest_run(self) -> u64 {
        self.list_runs().map(|run| get_length(&run)).max().unwrap_or(0)
    }

    fn encode(self) -> Vec<u8> {
        let runs: Vec<u8> =
            self.list_runs().take(16).flat_map(|run| [run.start as u8, (run.end - 1) as u8]).collect();
        if runs.len() < size_of::<Self>() { runs } else { self.0.map(u64::to_le_bytes).concat() }
    }

    fn decode(bytes: &[u8]) -> Self {
        if bytes.len() == size_of::<Self>() {
            return Self(std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index])));
        }
        bytes.as_chunks().0.iter().fold(Self::NONE, |blocks, &[first, last]| {
            blocks.combine(Self::from_indexes(first.into()..u64::from(last) + 1), |a, b| a | b)
        })
    }
}

#[derive(Default)]
pub struct Allocator {
    /// The extents that have space in the file system.
    backed: RangeSet<u32>,
    /// The backed extents without a used block.
    free: RangeSet<u32>,
    /// The backed extents with both used and free blocks.
    partial: BTreeMap<u32, FreeBlocks>,
    /// The partial extents, by the base-2 logarithm of their longest free run.
    size_classes: [BTreeSet<u32>; SIZE_CLASS_COUNT],
    /// The free blocks of backed extents whose space has returned to the file system. They are never allocated,
    /// and the catalog lists them as free.
    holes: BTreeMap<u32, FreeBlocks>,
    hole_block_count: u64,
    backed_extent_count: u64,
    free_extent_count: u64,
    fragmented_block_count: u64,
    /// The extents whose state the catalog lacks.
    changed: RangeSet<u32>,
}

fn count_overlap(set: &RangeSet<u32>, extents: &Range<u32>) -> u64 {
    set.overlapping(extents)
        .map(|range| u64::from(range.end.min(extents.end) - range.start.max(extents.start)))
        .sum()
}

fn get_extents(span: &Span) -> Range<u32> {
    span.start as u32..span.end as u32
}

/// Splits `addresses` into extents and the block indexes within each.
fn split_by_extent(addresses: Range<Address>) -> impl Iterator<Item = (u32, FreeBlocks)> {
    (addresses.start / EXTENT_BLOCKS..addresses.end.div_ceil(EXTENT_BLOCKS)).map(move |extent| {
        let first_address = extent * EXTENT_BLOCKS;
        let indexes = addresses.start.saturating_sub(first_address)..addresses.end - first_address;
        (extent as u32, FreeBlocks::from_indexes(indexes))
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExtentState {
    Absent,
    Free,
    Full,
}

impl Allocator {
    pub fn get_backed_extent_count(&self) -> u64 {
        self.backed_extent_count
    }

    pub fn get_free_extent_count(&self) -> u64 {
        self.free_extent_count
    }

    /// Returns the number of free blocks in partly used extents.
    pub fn get_fragmented_block_count(&self) -> u64 {
        self.fragmented_block_count
    }

    pub fn get_free_block_count(&self) -> u64 {
        self.free_extent_count * EXTENT_BLOCKS + self.fragmented_block_count
    }

    pub fn get_used_block_count(&self) -> u64 {
        self.get_backed_block_count() - self.get_free_block_count()
    }

    pub fn get_backed_block_count(&self) -> u64 {
        self.backed_extent_count * EXTENT_BLOCKS - self.hole_block_count
    }

    /// Turns the free blocks of `extent` into holes, and returns their runs. The caller punches them.
    pub fn take_holes(&mut self, extent: u32) -> Vec<Range<Address>> {
        let Some(blocks) = self.remove_partial_extent(extent) else { return Vec::new() };
        let holes = self.holes.entry(extent).or_insert(FreeBlocks::NONE);
        *holes = holes.combine(blocks, |a, b| a | b);
        self.hole_block_count += blocks.count_blocks();
        if *holes == FreeBlocks::ALL {
            self.set_extents(extent..extent + 1, ExtentState::Absent);
        }
        let first_address = u64::from(extent) * EXTENT_BLOCKS;
        blocks.list_runs().map(|run| first_address + run.start..first_address + run.end).collect()
    }

    /// Returns the partial extent with the longest free run, roughly, and its number of free blocks.
    pub fn find_emptiest_extent(&self) -> Option<(u32, u64)> {
        self.find_longest_fit(1).map(|extent| (extent, self.partial[&extent].count_blocks()))
    }

    pub fn list_partial_extents(&self, extents: &Range<u32>) -> Vec<Range<u32>> {
        let partial = self.partial.range(extents.clone()).map(|(extent, _)| *extent..extent + 1);
        RangeSet::from_iter(partial).into_iter().collect()
    }

    fn remove_holes(&mut self, extents: Range<u32>) {
        let removed = self.holes.extract_if(extents, |_, _| true);
        self.hole_block_count -= removed.map(|(_, holes)| holes.count_blocks()).sum::<u64>();
    }

    fn remove_partial_extent(&mut self, extent: u32) -> Option<FreeBlocks> {
        let blocks = self.partial.remove(&extent)?;
        self.size_classes[blocks.get_longest_run().ilog2() as usize].remove(&extent);
        self.fragmented_block_count -= blocks.count_blocks();
        Some(blocks)
    }

    pub fn set_extents(&mut self, extents: Range<u32>, state: ExtentState) {
        while let Some((&extent, _)) = self.partial.range(extents.clone()).next() {
            self.remove_partial_extent(extent);
        }
        if state == ExtentState::Absent {
            self.remove_holes(extents.clone());
        }
        for (set, count, is_member) in [
            (&mut self.backed, &mut self.backed_extent_count, state != ExtentState::Absent),
            (&mut self.free, &mut self.free_extent_count, state == ExtentState::Free),
        ] {
            let overlap = count_overlap(set, &extents);
            if is_member && overlap < extents.len() as u64 {
                *count += extents.len() as u64 - overlap;
                set.insert(extents.clone());
            } else if !is_member && overlap > 0 {
                *count -= overlap;
                set.remove(extents.clone());
            }
        }
        self.changed.insert(extents);
    }

    fn get_free_blocks(&self, extent: u32) -> FreeBlocks {
        match self.partial.get(&extent) {
            Some(blocks) => *blocks,
            None if self.free.contains(&extent) || !self.backed.contains(&extent) => FreeBlocks::ALL,
            None => FreeBlocks::NONE,
        }
    }

    fn set_free_blocks(&mut self, extent: u32, blocks: FreeBlocks) {
        if blocks == FreeBlocks::ALL {
            return self.set_extents(extent..extent + 1, ExtentState::Free);
        }
        if self.remove_partial_extent(extent).is_some() {
            self.changed.insert(extent..extent + 1);
        } else {
            self.set_extents(extent..extent + 1, ExtentState::Full);
        }
        if blocks != FreeBlocks::NONE {
            self.partial.insert(extent, blocks);
            self.size_classes[blocks.get_longest_run().ilog2() as usize].insert(extent);
            self.fragmented_block_count += blocks.count_blocks();
        }
    }

    /// Returns the partial extent with the shortest run of at least `block_count` free blocks, roughly.
    fn find_best_fit(&self, block_count: u64) -> Option<u32> {
        let classes = self.size_classes.iter().skip(block_count.ilog2() as usize);
        classes
            .filter_map(BTreeSet::first)
            .find(|extent| self.partial[extent].get_longest_run() >= block_count)
            .copied()
    }

    fn find_longest_fit(&self, min_block_count: u64) -> Option<u32> {
        self.size_classes
            .iter()
            .skip(min_block_count.ilog2() as usize)
            .rev()
            .find_map(BTreeSet::first)
            .copied()
    }

    /// Allocates a run of at most `block_count` blocks. It is shorter than both that and
    /// `min_block_count` only if no extent is free. Returns `None` if no block is free.
    pub fn allocate_run(&mut self, block_count: u64, min_block_count: u64) -> Option<Range<Address>> {
        let block_count = block_count.min(EXTENT_BLOCKS);
        let used_block_count = self.get_used_block_count();
        let tolerated_block_count = used_block_count / 256 + (used_block_count / 8).min(512 * EXTENT_BLOCKS);
        let partial_extent = if self.fragmented_block_count > tolerated_block_count.max(EXTENT_BLOCKS) {
            self.find_best_fit(block_count).or_else(|| self.find_longest_fit(min_block_count))
        } else {
            self.find_best_fit(block_count.max(MIN_PREFERRED_RUN))
        };
        let extent = partial_extent
            .or_else(|| self.free.first().map(|extents| extents.start))
            .or_else(|| self.find_longest_fit(1))?;
        let blocks = self.get_free_blocks(extent);
        let length = block_count.min(blocks.get_longest_run());
        // Successive small allocations continue in the same long run.
        let find_run = |length| blocks.list_runs().find(|run| get_length(run) >= length);
        let start = find_run(length.max(MIN_PREFERRED_RUN)).or_else(|| find_run(length))?.start;
        let allocated = FreeBlocks::from_indexes(start..start + length);
        self.set_free_blocks(extent, blocks.combine(allocated, |a, b| a & !b));
        let address = u64::from(extent) * EXTENT_BLOCKS + start;
        Some(address..address + length)
    }

    /// Marks blocks that a replayed record refers to. Returns false if one of them is in use.
    pub fn mark_used(&mut self, addresses: Range<Address>) -> bool {
        split_by_extent(addresses).all(|(extent, marked)| {
            let blocks = self.get_free_blocks(extent);
            self.set_free_blocks(extent, blocks.combine(marked, |a, b| a & !b));
            blocks.combine(marked, |a, b| a & b) == marked
        })
    }

    pub fn free_run(&mut self, addresses: Range<Address>) {
        for (extent, freed) in split_by_extent(addresses.clone()) {
            let blocks = self.get_free_blocks(extent);
            assert!(blocks.combine(freed, |a, b| a & b) == FreeBlocks::NONE, "{addresses:?} is freed twice");
            self.set_free_blocks(extent, blocks.combine(freed, |a, b| a | b));
        }
    }

    /// Stops allocating from `extents`, and keeps their used blocks.
    pub fn withdraw_extents(&mut self, extents: Range<u32>) {
        self.remove_holes(extents.clone());
        let partial: Vec<u32> = self.partial.range(extents.clone()).map(|(extent, _)| *extent).collect();
        partial.into_iter().for_each(|extent| self.set_free_blocks(extent, FreeBlocks::NONE));
        for free in self.list_free_extents(&extents) {
            self.set_extents(free, ExtentState::Absent);
        }
    }

    pub fn list_absent_extents<'a>(
        &'a self,
        extents: &'a Range<u32>,
    ) -> impl Iterator<Item = Range<u32>> + 'a {
        self.backed.gaps(extents)
    }

    pub fn list_free_extents(&self, extents: &Range<u32>) -> Vec<Range<u32>> {
        self.free
            .overlapping(extents)
            .map(|free| free.start.max(extents.start)..free.end.min(extents.end))
            .collect()
    }

    pub fn get_last_free_extents(&self) -> Option<Range<u32>> {
        self.free.last().cloned()
    }

    /// Returns the end of the last extent within `extents` that has a used block.
    pub fn find_used_end(&self, extents: &Range<u32>) -> Option<u32> {
        let backed = self
            .backed
            .overlapping(extents)
            .map(|range| range.start.max(extents.start)..range.end.min(extents.end));
        backed.filter_map(|range| self.free.gaps(&range).last().map(|used| used.end)).max()
    }

    /// Returns the catalog entry for a prefix of `extents`, and the end of that prefix.
    fn describe_extents(&self, extents: Range<u32>) -> (CatalogChange, u32) {
        let start = extents.start;
        let get_next_start =
            |set: &RangeSet<u32>| set.overlapping(&extents).next().map_or(extents.end, |range| range.start);
        let find_next =
            |map: &BTreeMap<u32, FreeBlocks>| map.range(extents.clone()).next().map(|(index, _)| *index);
        let (build_change, end): (fn(Span) -> CatalogChange, u32) =
            match find_next(&self.partial).into_iter().chain(find_next(&self.holes)).min() {
                Some(index) if index == start => {
                    let holes = self.holes.get(&index).copied().unwrap_or(FreeBlocks::NONE);
                    let blocks = self.get_free_blocks(index).combine(holes, |a, b| a | b);
                    let extent = PartialExtent { index, free_blocks: blocks.encode().into() };
                    return (CatalogChange::PartialExtent(extent), start + 1);
                }
                next_partial => match (self.free.get(&start), self.backed.get(&start)) {
                    (Some(free), _) => (CatalogChange::FreeExtents, free.end),
                    (None, Some(backed)) => {
                        let end = next_partial.map_or(backed.end, |index| backed.end.min(index));
                        (CatalogChange::FullExtents, end.min(get_next_start(&self.free)))
                    }
                    (None, None) => (CatalogChange::AbsentExtents, get_next_start(&self.backed)),
                },
            };
        let end = end.min(extents.end);
        (build_change(Span { start: start.into(), end: end.into() }), end)
    }

    /// Returns the catalog entry for the extents from `start` on, and its end, unless none is backed.
    pub fn describe_next_extents(&self, start: u32) -> Option<(CatalogChange, u32)> {
        let end = self.backed.last()?.end;
        (start < end).then(|| self.describe_extents(start..end))
    }

    /// Returns a catalog entry for extents that have changed since their last entry.
    pub fn pop_change(&mut self) -> Option<CatalogChange> {
        let extents = self.changed.first()?.clone();
        let (change, end) = self.describe_extents(extents.clone());
        self.changed.remove(extents.start..end);
        Some(change)
    }

    /// Applies an entry of the catalog, if it concerns extents.
    pub fn load_change(&mut self, change: &CatalogChange) {
        match change {
            CatalogChange::AbsentExtents(span) => self.set_extents(get_extents(span), ExtentState::Absent),
            CatalogChange::FreeExtents(span) => self.set_extents(get_extents(span), ExtentState::Free),
            CatalogChange::FullExtents(span) => self.set_extents(get_extents(span), ExtentState::Full),
            CatalogChange::PartialExtent(extent) => {
                self.set_free_blocks(extent.index, FreeBlocks::decode(&extent.free_blocks));
            }
            _ => {}
        }
        self.changed.clear();
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn runs_are_disjoint_and_the_catalog_entries_restore_the_state() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut allocator, mut incremental) = (Allocator::default(), Allocator::default());
        allocator.set_extents(2..10, ExtentState::Free);
        let (mut runs, mut used) = (Vec::new(), BTreeSet::new());
        for _ in 0..20_000 {
            if random.random_ratio(11, 20) {
                let block_count = 1 << random.random_range(0..9) >> random.random_range(0..9) | 1;
                match allocator.allocate_run(block_count, 1) {
                    Some(run) => {
                        assert!(
                            get_length(&run) <= block_count
                                && run.clone().all(|address| used.insert(address))
                        );
                        runs.push(run);
                    }
                    None => assert_eq!(used.len() as u64, 8 * EXTENT_BLOCKS),
                }
            } else if !runs.is_empty() {
                let run = runs.swap_remove(random.random_range(0..runs.len()));
                run.clone().for_each(|address| assert!(used.remove(&address)));
                allocator.free_run(run);
            }
            assert_eq!(allocator.get_used_block_count(), used.len() as u64);
            std::iter::from_fn(|| allocator.pop_change()).for_each(|change| incremental.load_change(&change));
        }
        let (mut swept, mut start) = (Allocator::default(), 0);
        while let Some((change, end)) = allocator.describe_next_extents(start) {
            swept.load_change(&change);
            start = end;
        }
        for copy in [incremental, swept] {
            assert_eq!((copy.backed, copy.free), (allocator.backed.clone(), allocator.free.clone()));
            assert_eq!(copy.partial, allocator.partial);
        }
    }
}
