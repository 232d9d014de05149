//! Which blocks of the containers are free.
//!
//! Only partly used extents have an entry, so memory follows fragmentation, not size.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;

use crate::format::messages::{CatalogChange, PartialExtent, Span, UsedExtents};
use crate::format::{Address, EXTENT_BLOCKS, get_length};
use crate::free_blocks::FreeBlocks;
use crate::partial_extents::{PartialExtents, SIZE_CLASS_COUNT};

/// Shorter runs of free blocks are used only once much space is in them, so that writes stay sequential.
const MIN_PREFERRED_RUN: u64 = 16;
/// From this many runs in one extent, its bitmap takes less space in the catalog than their addresses.
const MIN_BITMAP_RUN_COUNT: usize = 5;

#[derive(Default)]
pub struct Allocator {
    /// The extents that have space in the file system.
    backed: RangeSet<u32>,
    /// The backed extents without a used block.
    free: RangeSet<u32>,
    /// The backed extents with both used and free blocks.
    partial: PartialExtents,
    /// The free blocks of backed extents whose space has returned to the file system. They are never allocated,
    /// and the catalog lists them as free.
    holes: BTreeMap<u32, FreeBlocks>,
    hole_block_count: u64,
    /// The extents with holes and without a used block. Only a punch can return their space.
    unused_with_holes: BTreeSet<u32>,
    backed_extent_count: u64,
    free_extent_count: u64,
    /// The extents whose state the catalog lacks.
    changed: RangeSet<u32>,
    /// While the `LeakCollector` runs: the blocks that it has marked, and all that have been allocated.
    marked: Option<BTreeMap<u32, FreeBlocks>>,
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

fn list_addresses(extent: u32, blocks: FreeBlocks) -> impl Iterator<Item = Range<Address>> {
    let first_address = u64::from(extent) * EXTENT_BLOCKS;
    blocks.list_runs().map(move |run| first_address + run.start..first_address + run.end)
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
        self.partial.get_free_block_count()
    }

    pub fn get_free_block_count(&self) -> u64 {
        self.free_extent_count * EXTENT_BLOCKS + self.partial.get_free_block_count()
    }

    pub fn get_used_block_count(&self) -> u64 {
        self.get_backed_block_count() - self.get_free_block_count()
    }

    pub fn get_backed_block_count(&self) -> u64 {
        self.backed_extent_count * EXTENT_BLOCKS - self.hole_block_count
    }

    pub fn count_extents_with_holes(&self) -> usize {
        self.holes.len()
    }

    /// Turns the free blocks of `extent` into holes, and returns their runs. The caller punches them.
    pub fn take_holes(&mut self, extent: u32) -> Vec<Range<Address>> {
        let Some(blocks) = self.partial.find_free_blocks(extent) else { return Vec::new() };
        self.partial.remove_extents(extent..extent + 1);
        let holes = self.holes.entry(extent).or_insert(FreeBlocks::NONE);
        *holes = holes.combine(blocks, |a, b| a | b);
        self.hole_block_count += blocks.count_blocks();
        if *holes == FreeBlocks::ALL {
            self.set_extents(extent..extent + 1, ExtentState::Absent);
        }
        list_addresses(extent, blocks).collect()
    }

    /// Returns the partial extent with the longest free run, roughly, and its number of free blocks.
    pub fn find_emptiest_extent(&self) -> Option<(u32, u64)> {
        self.find_longest_fit(1).map(|(extent, blocks)| (extent, blocks.count_blocks()))
    }

    /// Returns an extent that has only holes and free blocks, and the number of the latter.
    pub fn find_unused_extent_with_holes(&self) -> Option<(u32, u64)> {
        self.unused_with_holes.first().map(|extent| (*extent, self.get_free_blocks(*extent).count_blocks()))
    }

    pub fn list_partial_extents(&self, extents: &Range<u32>) -> Vec<Range<u32>> {
        let partial = self.partial.list_extents(extents.clone()).map(|extent| extent..extent + 1);
        RangeSet::from_iter(partial).into_iter().collect()
    }

    fn remove_holes(&mut self, extents: Range<u32>) {
        self.unused_with_holes.extract_if(extents.clone(), |_| true).for_each(drop);
        let removed = self.holes.extract_if(extents, |_, _| true);
        self.hole_block_count -= removed.map(|(_, holes)| holes.count_blocks()).sum::<u64>();
    }

    pub fn set_extents(&mut self, extents: Range<u32>, state: ExtentState) {
        self.partial.remove_extents(extents.clone());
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

    fn is_unused(&self, extent: u32) -> bool {
        self.free.contains(&extent) || !self.backed.contains(&extent)
    }

    fn get_free_blocks(&self, extent: u32) -> FreeBlocks {
        match self.partial.find_free_blocks(extent) {
            Some(blocks) => blocks,
            None if self.is_unused(extent) => FreeBlocks::ALL,
            None => FreeBlocks::NONE,
        }
    }

    fn set_free_blocks(&mut self, extent: u32, blocks: FreeBlocks) {
        let extents = extent..extent + 1;
        match self.holes.get(&extent).map(|holes| holes.combine(blocks, |a, b| a | b)) {
            Some(FreeBlocks::ALL) => _ = self.unused_with_holes.insert(extent),
            Some(_) => _ = self.unused_with_holes.remove(&extent),
            None => {}
        }
        match blocks {
            FreeBlocks::ALL => return self.set_extents(extents, ExtentState::Free),
            FreeBlocks::NONE => return self.set_extents(extents, ExtentState::Full),
            _ if self.is_unused(extent) => self.set_extents(extents, ExtentState::Full),
            _ => self.changed.insert(extents),
        }
        self.partial.set_free_blocks(extent, blocks);
    }

    /// Returns a partial extent of each size class from that of `min_block_count` on.
    fn list_candidates(&self, min_block_count: u64) -> impl DoubleEndedIterator<Item = (u32, FreeBlocks)> {
        let size_classes = min_block_count.ilog2() as usize..SIZE_CLASS_COUNT;
        size_classes.filter_map(|size_class| self.partial.find_first_extent(size_class))
    }

    /// Returns the partial extent with the shortest run of at least `block_count` free blocks, roughly.
    fn find_best_fit(&self, block_count: u64) -> Option<(u32, FreeBlocks)> {
        self.list_candidates(block_count).find(|(_, blocks)| blocks.get_longest_run() >= block_count)
    }

    fn find_longest_fit(&self, min_block_count: u64) -> Option<(u32, FreeBlocks)> {
        self.list_candidates(min_block_count).next_back()
    }

    /// Allocates a run of at most `block_count` blocks. It is shorter than both that and
    /// `min_block_count` only if no extent is free. Returns `None` if no block is free.
    pub fn allocate_run(&mut self, block_count: u64, min_block_count: u64) -> Option<Range<Address>> {
        let block_count = block_count.min(EXTENT_BLOCKS);
        let used_block_count = self.get_used_block_count();
        let tolerated_block_count = used_block_count / 256 + (used_block_count / 8).min(512 * EXTENT_BLOCKS);
        let partial_extent = if self.partial.get_free_block_count() > tolerated_block_count.max(EXTENT_BLOCKS)
        {
            self.find_best_fit(block_count).or_else(|| self.find_longest_fit(min_block_count))
        } else {
            self.find_best_fit(block_count.max(MIN_PREFERRED_RUN))
        };
        let (extent, blocks) = partial_extent
            .or_else(|| self.free.first().map(|extents| (extents.start, FreeBlocks::ALL)))
            .or_else(|| self.find_longest_fit(1))?;
        let length = block_count.min(blocks.get_longest_run());
        // Successive small allocations continue in the same long run.
        let find_run = |length| blocks.list_runs().find(|run| get_length(run) >= length);
        let start = find_run(length.max(MIN_PREFERRED_RUN)).or_else(|| find_run(length))?.start;
        let allocated = FreeBlocks::from_indexes(start..start + length);
        self.set_free_blocks(extent, blocks.combine(allocated, |a, b| a & !b));
        let address = u64::from(extent) * EXTENT_BLOCKS + start;
        self.mark_reachable(address..address + length);
        Some(address..address + length)
    }

    pub fn is_free(&self, address: Address) -> bool {
        let Ok(extent) = u32::try_from(address / EXTENT_BLOCKS) else { return false };
        let block = FreeBlocks::from_indexes(address % EXTENT_BLOCKS..address % EXTENT_BLOCKS + 1);
        self.backed.contains(&extent) && self.get_free_blocks(extent).combine(block, |a, b| a & b) == block
    }

    /// Returns false unless `address` was free.
    pub fn allocate_block(&mut self, address: Address) -> bool {
        let is_allocated = self.is_free(address) && self.mark_used(address..address + 1);
        if is_allocated {
            self.mark_reachable(address..address + 1);
        }
        is_allocated
    }

    /// Forgets all marks, and sets whether new ones are kept.
    pub fn set_marking(&mut self, is_marking: bool) {
        self.marked = is_marking.then(BTreeMap::new);
    }

    pub fn is_marking(&self) -> bool {
        self.marked.is_some()
    }

    pub fn mark_reachable(&mut self, addresses: Range<Address>) {
        let Some(marked) = &mut self.marked else { return };
        for (extent, blocks) in split_by_extent(addresses) {
            let marks = marked.entry(extent).or_insert(FreeBlocks::NONE);
            *marks = marks.combine(blocks, |a, b| a | b);
        }
    }

    /// Returns the blocks of `extent` that are in use and not marked.
    pub fn list_unmarked_runs(&self, extent: u32) -> impl Iterator<Item = Range<Address>> {
        let marks = self.marked.as_ref().expect("the marks exist").get(&extent).copied();
        let blocks =
            self.get_unused_blocks(extent).combine(marks.unwrap_or(FreeBlocks::NONE), |a, b| !(a | b));
        list_addresses(extent, blocks)
    }

    pub fn get_backed_end(&self) -> u32 {
        self.backed.last().map_or(0, |extents| extents.end)
    }

    /// Marks blocks that a replayed record refers to. Returns false if one of them is in use.
    pub fn mark_used(&mut self, addresses: Range<Address>) -> bool {
        split_by_extent(addresses).all(|(extent, marked)| {
            let blocks = self.get_free_blocks(extent);
            self.set_free_blocks(extent, blocks.combine(marked, |a, b| a & !b));
            blocks.combine(marked, |a, b| a & b) == marked
        })
    }

    /// The time of this call does not depend on the length of `addresses`.
    pub fn free_run(&mut self, addresses: Range<Address>) {
        let (start, end) = (addresses.start.div_ceil(EXTENT_BLOCKS), addresses.end / EXTENT_BLOCKS);
        if start >= end {
            return self.free_blocks(addresses);
        }
        let extents = start as u32..end as u32;
        let is_used = count_overlap(&self.backed, &extents) == end - start
            && !self.free.overlaps(&extents)
            && self.partial.list_extents(extents.clone()).next().is_none();
        assert!(is_used, "{addresses:?} is freed twice");
        self.set_extents(extents, ExtentState::Free);
        self.free_blocks(addresses.start..start * EXTENT_BLOCKS);
        self.free_blocks(end * EXTENT_BLOCKS..addresses.end);
    }

    fn free_blocks(&mut self, addresses: Range<Address>) {
        for (extent, freed) in split_by_extent(addresses.clone()) {
            let blocks = self.get_free_blocks(extent);
            assert!(blocks.combine(freed, |a, b| a & b) == FreeBlocks::NONE, "{addresses:?} is freed twice");
            self.set_free_blocks(extent, blocks.combine(freed, |a, b| a | b));
        }
    }

    /// Stops allocating from `extents`, and keeps their used blocks.
    pub fn withdraw_extents(&mut self, extents: Range<u32>) {
        self.remove_holes(extents.clone());
        let partial: Vec<u32> = self.partial.list_extents(extents.clone()).collect();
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

    fn get_unused_blocks(&self, extent: u32) -> FreeBlocks {
        let holes = self.holes.get(&extent).copied().unwrap_or(FreeBlocks::NONE);
        self.get_free_blocks(extent).combine(holes, |a, b| a | b)
    }

    /// Returns the catalog entry of one extent, as it will be once `freed` are free.
    fn describe_extent(&self, index: u32, freed: FreeBlocks) -> CatalogChange {
        let blocks = self.get_unused_blocks(index).combine(freed, |a, b| a | b);
        CatalogChange::PartialExtent(PartialExtent { index, free_blocks: blocks.encode().into() })
    }

    /// Removes those of `runs` that share an extent with many others, and returns catalog entries that list their
    /// blocks as free. That bounds the size of a checkpoint by the number of extents, however fragmented a discard is.
    /// The entries must be the last of their checkpoint.
    pub fn describe_fragmented_runs(&mut self, runs: &mut Vec<Range<Address>>) -> Vec<CatalogChange> {
        let get_extents =
            |run: &Range<Address>| [run.start, run.end - 1].map(|address| address / EXTENT_BLOCKS);
        runs.sort_unstable_by_key(|run| run.start);
        let mut changes = Vec::new();
        for group in std::mem::take(runs).chunk_by(|first, second| get_extents(first) == get_extents(second))
        {
            if group.len() < MIN_BITMAP_RUN_COUNT {
                runs.extend_from_slice(group);
                continue;
            }
            let extent = (group[0].start / EXTENT_BLOCKS) as u32;
            let parts = group.iter().cloned().flat_map(split_by_extent);
            let freed = parts.fold(FreeBlocks::NONE, |all, (_, blocks)| all.combine(blocks, |a, b| a | b));
            changes.push(self.describe_extent(extent, freed));
            // The next checkpoint may list some of the runs by address, as blocks in use.
            self.changed.insert(extent..extent + 1);
        }
        changes
    }

    /// Returns the catalog entry for a prefix of `extents`, and the end of that prefix.
    fn describe_extents(&self, extents: Range<u32>) -> (CatalogChange, u32) {
        let start = extents.start;
        let get_next_start =
            |set: &RangeSet<u32>| set.overlapping(&extents).next().map_or(extents.end, |range| range.start);
        let next_holes = self.holes.range(extents.clone()).next();
        if next_holes.is_some_and(|(index, _)| *index == start) {
            return (self.describe_extent(start, FreeBlocks::NONE), start + 1);
        }
        let build_span = |end: u32| Span { start: start.into(), end: end.min(extents.end).into() };
        let (change, end) = match (self.free.get(&start), self.backed.get(&start)) {
            (Some(free), _) => (CatalogChange::FreeExtents(build_span(free.end)), free.end),
            (None, Some(backed)) => {
                let end = backed.end.min(get_next_start(&self.free));
                let end = next_holes.map_or(end, |(index, _)| end.min(*index));
                match self.partial.list_extents(start..end).next().unwrap_or(end) {
                    full_end if full_end > start => {
                        (CatalogChange::FullExtents(build_span(full_end)), full_end)
                    }
                    _ => {
                        let (entries, end) = self.partial.get_entries(start..end);
                        (
                            CatalogChange::UsedExtents(UsedExtents {
                                start,
                                end,
                                entries: entries.to_vec().into(),
                            }),
                            end,
                        )
                    }
                }
            }
            (None, None) => {
                let end = get_next_start(&self.backed);
                (CatalogChange::AbsentExtents(build_span(end)), end)
            }
        };
        (change, end.min(extents.end))
    }

    /// Returns the catalog entry for the extents from `start` on, and its end, unless none is backed.
    pub fn describe_next_extents(&self, start: u32) -> Option<(CatalogChange, u32)> {
        let end = self.get_backed_end();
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
            CatalogChange::UsedExtents(UsedExtents { start, end, entries }) => {
                self.set_extents(*start..*end, ExtentState::Full);
                self.partial.replace_entries(*start..*end, entries);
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
    use crate::format::messages::{CatalogEntry, append_message, decode_messages};

    #[test]
    fn runs_are_disjoint_and_the_catalog_entries_restore_the_state() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut allocator, mut incremental) = (Allocator::default(), Allocator::default());
        allocator.set_extents(60..68, ExtentState::Free);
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

    /// Returns the allocator of a full store in which 1% of the blocks were discarded one by one.
    fn build_aged_allocator(extent_count: u32) -> Allocator {
        let (mut random, mut allocator) = (SmallRng::seed_from_u64(1), Allocator::default());
        allocator.set_extents(0..extent_count, ExtentState::Full);
        let mut address = 0;
        while address < u64::from(extent_count) * EXTENT_BLOCKS {
            allocator.free_run(address..address + 1);
            address += random.random_range(1..200);
        }
        allocator
    }

    fn encode_sweep(allocator: &Allocator) -> Vec<u8> {
        let (mut descriptor, mut start) = (Vec::new(), 0);
        while let Some((change, end)) = allocator.describe_next_extents(start) {
            append_message(&CatalogEntry { map: 0, change: Some(change) }, &mut descriptor);
            start = end;
        }
        descriptor
    }

    #[test]
    fn aged_store_takes_under_8_bytes_of_catalog_for_each_extent() {
        let (allocator, mut loaded) = (build_aged_allocator(10_000), Allocator::default());
        let descriptor = encode_sweep(&allocator);
        assert!(descriptor.len() < 80_000, "{} bytes", descriptor.len());
        for entry in decode_messages::<CatalogEntry>(descriptor.into()) {
            loaded.load_change(&entry.unwrap().change.unwrap());
        }
        assert_eq!(loaded.partial, allocator.partial);
    }
}
