//! The free blocks of partly used extents, packed: an extent takes 2 bytes, and 2 for each free run up to 32.
//!
//! A few scattered discards leave nearly every extent of a store partly used. The catalog holds the same bytes,
//! so a start copies them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::format::EXTENT_BLOCKS;
use crate::free_blocks::FreeBlocks;

/// A lookup scans the entries of this many extents.
const CHUNK_EXTENTS: u32 = 64;
/// The size class of an extent is the base-2 logarithm of its longest free run.
pub const SIZE_CLASS_COUNT: usize = EXTENT_BLOCKS.ilog2() as usize;

/// The extent's index in its chunk; its size class times 32, plus half the length of the rest; its free blocks.
#[derive(Clone, Copy)]
struct Entry<'a>(&'a [u8]);

impl Entry<'_> {
    fn get_extent(self, chunk_index: u32) -> u32 {
        chunk_index * CHUNK_EXTENTS + u32::from(self.0[0]) % CHUNK_EXTENTS
    }

    fn get_size_class(self) -> usize {
        usize::from(self.0[1] / 32)
    }

    fn get_free_blocks(self) -> FreeBlocks {
        FreeBlocks::decode(&self.0[2..])
    }
}

fn list_entries(mut bytes: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || bytes.split_off(..2 + 2 * usize::from(bytes.get(1)? % 32)).map(Entry))
}

fn count_free_blocks(entries: &[u8]) -> u64 {
    list_entries(entries).map(|entry| FreeBlocks::count_encoded_blocks(&entry.0[2..])).sum()
}

/// Returns the offsets of the entries of `extents` within a chunk.
fn locate_entries(chunk: &[u8], chunk_index: u32, extents: &Range<u32>) -> Range<usize> {
    let skip_entries = |offset: usize, end: u32| {
        let entries = list_entries(&chunk[offset..]).take_while(|entry| entry.get_extent(chunk_index) < end);
        offset + entries.map(|entry| entry.0.len()).sum::<usize>()
    };
    let start = skip_entries(0, extents.start);
    start..skip_entries(start, extents.end)
}

fn get_chunk_indexes(extents: &Range<u32>) -> Range<u32> {
    extents.start / CHUNK_EXTENTS..extents.end.max(extents.start).div_ceil(CHUNK_EXTENTS)
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Chunk {
    /// In the order of their extents.
    entries: Box<[u8]>,
    size_class_mask: u8,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct PartialExtents {
    chunks: BTreeMap<u32, Chunk>,
    /// The chunks that have an extent of each size class.
    size_classes: [BTreeSet<u32>; SIZE_CLASS_COUNT],
    free_block_count: u64,
}

impl PartialExtents {
    pub fn get_free_block_count(&self) -> u64 {
        self.free_block_count
    }

    /// Returns the entries of a prefix of `extents`, and the end of that prefix.
    pub fn get_entries(&self, extents: Range<u32>) -> (&[u8], u32) {
        let index = extents.start / CHUNK_EXTENTS;
        let chunk = self.chunks.get(&index).map_or(&[][..], |chunk| &chunk.entries);
        (&chunk[locate_entries(chunk, index, &extents)], extents.end.min((index + 1) * CHUNK_EXTENTS))
    }

    pub fn find_free_blocks(&self, extent: u32) -> Option<FreeBlocks> {
        list_entries(self.get_entries(extent..extent + 1).0).next().map(Entry::get_free_blocks)
    }

    pub fn list_extents(&self, extents: Range<u32>) -> impl Iterator<Item = u32> {
        (self.chunks.range(get_chunk_indexes(&extents)))
            .flat_map(|(index, chunk)| list_entries(&chunk.entries).map(|entry| entry.get_extent(*index)))
            .filter(move |extent| extents.contains(extent))
    }

    pub fn find_first_extent(&self, size_class: usize) -> Option<(u32, FreeBlocks)> {
        let index = self.size_classes[size_class].first()?;
        let entry =
            list_entries(&self.chunks[index].entries).find(|entry| entry.get_size_class() == size_class)?;
        Some((entry.get_extent(*index), entry.get_free_blocks()))
    }

    /// `blocks` must be neither all nor none.
    pub fn set_free_blocks(&mut self, extent: u32, blocks: FreeBlocks) {
        let (encoded, size_class) = (blocks.encode(), blocks.get_longest_run().ilog2() as u8);
        let header = [(extent % CHUNK_EXTENTS) as u8, size_class * 32 + encoded.len() as u8 / 2];
        self.replace_entries(extent..extent + 1, &[&header, &encoded[..]].concat());
    }

    pub fn remove_extents(&mut self, extents: Range<u32>) {
        for index in Vec::from_iter(self.chunks.range(get_chunk_indexes(&extents)).map(|(index, _)| *index)) {
            let suffix = extents.start.max(index * CHUNK_EXTENTS)..extents.end;
            if !self.get_entries(suffix.clone()).0.is_empty() {
                self.replace_entries(suffix, &[]);
            }
        }
    }

    /// Replaces what `get_entries` returns for `extents`.
    pub fn replace_entries(&mut self, extents: Range<u32>, entries: &[u8]) {
        let index = extents.start / CHUNK_EXTENTS;
        let chunk = self.chunks.entry(index).or_default();
        let Range { start, end } = locate_entries(&chunk.entries, index, &extents);
        self.free_block_count += count_free_blocks(entries);
        self.free_block_count -= count_free_blocks(&chunk.entries[start..end]);
        chunk.entries = [&chunk.entries[..start], entries, &chunk.entries[end..]].concat().into();
        let mask = list_entries(&chunk.entries).fold(0, |mask, entry| mask | 1 << entry.get_size_class());
        let changed_mask = mask ^ std::mem::replace(&mut chunk.size_class_mask, mask);
        for (size_class, chunks) in self.size_classes.iter_mut().enumerate() {
            if changed_mask >> size_class & 1 == 1 && !chunks.remove(&index) {
                chunks.insert(index);
            }
        }
        if mask == 0 {
            self.chunks.remove(&index);
        }
    }
}
