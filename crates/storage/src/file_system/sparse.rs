//! The contents of a sparse file in memory. Clones share their pages until they are written.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::PAGE_SIZE;

const PAGE_BYTES: u64 = PAGE_SIZE as u64;

#[derive(Clone, Default)]
pub(super) struct SparseContent {
    pub pages: BTreeMap<u64, Arc<[u8; PAGE_SIZE]>>,
    pub length: u64,
}

/// Splits `length` bytes at `offset` into (page index, range in the page, range in the buffer).
pub(super) fn split_into_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + length as u64;
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |index| {
        let base = index * PAGE_BYTES;
        let (start, end) = (offset.max(base), end.min(base + PAGE_BYTES));
        let get_relative_range = |origin| (start - origin) as usize..(end - origin) as usize;
        (index, get_relative_range(base), get_relative_range(offset))
    })
}

impl SparseContent {
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) {
        for (index, page_range, buffer_range) in split_into_pages(offset, buffer.len()) {
            match self.pages.get(&index) {
                Some(page) => buffer[buffer_range].copy_from_slice(&page[page_range]),
                None => buffer[buffer_range].fill(0),
            }
        }
    }

    pub fn write_at(&mut self, data: &[u8], offset: u64) {
        for (index, page_range, data_range) in split_into_pages(offset, data.len()) {
            let page = self.pages.entry(index).or_insert_with(|| Arc::new([0; PAGE_SIZE]));
            Arc::make_mut(page)[page_range].copy_from_slice(&data[data_range]);
        }
        self.length = self.length.max(offset + data.len() as u64);
    }

    /// Removes the pages that intersect `range` and for which `should_remove` returns true.
    pub fn remove_pages(&mut self, range: &Range<u64>, mut should_remove: impl FnMut() -> bool) {
        let indexes = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
        self.pages.extract_if(indexes, |_, _| should_remove()).for_each(drop);
    }
}
