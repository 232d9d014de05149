//! Reads the blocks of one replica in ascending order, with many reads in flight.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use voldrain_disk_io::{Buffer, FileHandle, IoQueue, Operation, Priority, Request};
use voldrain_storage::{Extent, ExtentContent};
use voldrain_types::{BLOCK_SIZE, SequenceNumber};
use zerocopy::FromBytes;

use super::Replica;
use super::layout::*;
use crate::read_retry::retry_read;

/// The groups whose metadata is read at once.
const WINDOW_GROUP_COUNT: usize = 16;

enum Piece {
    Ready(Extent),
    /// One block whose data has not been read yet.
    Stored {
        block: u64,
        stamp: SequenceNumber,
        checksum: u32,
    },
}

impl Piece {
    fn get_data_length(&self) -> usize {
        match self {
            Self::Ready(extent) => extent.get_data_length(),
            Self::Stored { .. } => BLOCK_SIZE,
        }
    }
}

pub struct ReplicaReader<'a> {
    replica: &'a Replica,
    file: Option<FileHandle>,
    /// The pieces cover the blocks up to `next_unlisted_block`, without gaps.
    pieces: VecDeque<Piece>,
    next_unlisted_block: u64,
}

impl<'a> ReplicaReader<'a> {
    pub fn new(replica: &'a Replica, file: Option<FileHandle>, first_block: u64) -> Self {
        Self { replica, file, pieces: VecDeque::new(), next_unlisted_block: first_block }
    }

    /// Returns the next blocks, with about `max_bytes` of data. Blocks never written are zeros with stamp
    /// 0. The result is empty after the last block.
    pub fn read_extents(&mut self, queue: &mut dyn IoQueue, max_bytes: usize) -> io::Result<Vec<Extent>> {
        if self.pieces.is_empty() && self.next_unlisted_block < u64::MAX {
            self.list_pieces(queue)?;
        }
        let (mut pieces, mut data_bytes) = (Vec::new(), 0);
        while data_bytes < max_bytes
            && let Some(piece) = self.pieces.pop_front()
        {
            data_bytes += piece.get_data_length();
            pieces.push(piece);
        }
        let offsets = pieces.iter().filter_map(|piece| match piece {
            Piece::Stored { block, .. } => Some(get_data_offset(*block)),
            Piece::Ready(_) => None,
        });
        let mut pages = self.read_pages(queue, offsets.collect())?.into_iter();
        let load_piece = |piece| match piece {
            Piece::Ready(extent) => extent,
            Piece::Stored { block, stamp, checksum } => {
                check_block(block, stamp, checksum, pages.next().flatten())
            }
        };
        Ok(pieces.into_iter().map(load_piece).collect())
    }

    /// Frees the space of the blocks below `end_block`, after which only later blocks can be read.
    pub fn free_blocks(&self, end_block: u64) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let length = file.get_length()?.next_multiple_of(PAGE_BYTES);
        let group_data = get_data_offset(end_block - end_block % GROUP_BLOCKS)..get_data_offset(end_block);
        for range in [get_group_offset(0)..get_group_offset(end_block), group_data] {
            if range.start < range.end.min(length) {
                file.punch_hole(range.start..range.end.min(length))?;
            }
        }
        Ok(())
    }

    /// Reads the metadata of the next groups.
    fn list_pieces(&mut self, queue: &mut dyn IoQueue) -> io::Result<()> {
        let (first_block, key) = (self.next_unlisted_block, self.replica.key);
        let mut groups = Vec::new();
        while groups.len() < WINDOW_GROUP_COUNT && self.next_unlisted_block < u64::MAX {
            let start = self.next_unlisted_block;
            let (state, run_end) = self.replica.index.find_run(start);
            self.next_unlisted_block = match state {
                GroupState::Zeros(_) => run_end,
                GroupState::Summarized { .. } => (start / GROUP_BLOCKS + 1).saturating_mul(GROUP_BLOCKS),
            };
            groups.push((start..self.next_unlisted_block, state));
        }

        let summarized_starts = groups.iter().filter_map(|(blocks, state)| {
            matches!(state, GroupState::Summarized { .. })
                .then_some(blocks.start - blocks.start % GROUP_BLOCKS)
        });
        let offsets =
            summarized_starts.clone().map(get_group_offset).flat_map(|offset| [offset, offset + PAGE_BYTES]);
        let summary_pages = self.read_metadata_pages(queue, offsets.collect())?;
        let summaries = summary_pages.iter().flat_map(|page| parse_entries::<Summary>(page));
        let region_starts =
            summarized_starts.flat_map(|start| (start..start + GROUP_BLOCKS).step_by(REGION_BLOCKS as usize));
        let regions: Vec<(u64, Summary)> = region_starts
            .zip(summaries)
            .filter(|(start, _)| start + REGION_BLOCKS > first_block)
            .map(|(start, summary)| (start, summary.validate_or_replace(key, start / REGION_BLOCKS)))
            .collect();

        let regions_with_leaves = regions.iter().filter(|(_, summary)| summary.has_leaves());
        let offsets = regions_with_leaves.map(|(start, _)| get_leaf_page_offset(*start)).collect();
        let mut leaf_pages = self.read_metadata_pages(queue, offsets)?.into_iter();
        let mut regions = regions.into_iter().peekable();
        for (blocks, state) in groups {
            if let GroupState::Zeros(stamp) = state {
                self.add_without_data(blocks.clone(), stamp, ExtentContent::Zeros);
            }
            while let Some((start, summary)) = regions.next_if(|(start, _)| *start < blocks.end) {
                let leaves = summary.has_leaves().then(|| leaf_pages.next().expect("the page was read"));
                self.add_region(start.max(first_block)..start + REGION_BLOCKS, &summary, leaves);
            }
        }
        Ok(())
    }

    fn add_region(&mut self, blocks: Range<u64>, summary: &Summary, leaves: Option<Bytes>) {
        let base_stamp = SequenceNumber(summary.base_stamp.get());
        let Some(leaves) = leaves else {
            return self.add_without_data(blocks, base_stamp, ExtentContent::Zeros);
        };
        let leaves = parse_entries::<Leaf>(&leaves);
        // The blocks from here to the current one have no leaf.
        let mut run_start = blocks.start;
        for block in blocks.clone() {
            let fields = leaves[(block % REGION_BLOCKS) as usize].decode_fields(self.replica.key, block);
            if fields.is_none() && !summary.has_leaf(block) {
                continue;
            }
            self.add_without_data(run_start..block, base_stamp, ExtentContent::Zeros);
            run_start = block + 1;
            match fields {
                Some((stamp, Some(checksum))) => {
                    let change = self.replica.changes.find_changes(block..block + 1).next();
                    self.pieces.push_back(match change.filter(|change| change.replaces(stamp)) {
                        Some(change) => Piece::Ready(change.build_extent(block..block + 1)),
                        None => Piece::Stored { block, stamp, checksum },
                    });
                }
                Some((stamp, None)) => self.add_without_data(block..block + 1, stamp, ExtentContent::Zeros),
                None => self.add_without_data(block..block + 1, SequenceNumber(0), ExtentContent::Corrupt),
            }
        }
        self.add_without_data(run_start..blocks.end, base_stamp, ExtentContent::Zeros);
    }

    /// Adds `blocks`, which have `stamp` and `content` wherever no change replaces them.
    fn add_without_data(&mut self, blocks: Range<u64>, stamp: SequenceNumber, content: ExtentContent) {
        if blocks.is_empty() {
            return;
        }
        let mut next_block = blocks.start;
        for change in
            self.replica.changes.find_changes(blocks.clone()).filter(|change| change.replaces(stamp))
        {
            let extent = change.build_extent(blocks.clone());
            self.add_extent(Extent {
                blocks: next_block..extent.blocks.start,
                stamp,
                content: content.clone(),
            });
            next_block = extent.blocks.end;
            self.add_extent(extent);
        }
        self.add_extent(Extent { blocks: next_block..blocks.end, stamp, content });
    }

    fn add_extent(&mut self, extent: Extent) {
        match self.pieces.back_mut() {
            _ if extent.blocks.is_empty() => {}
            Some(Piece::Ready(last))
                if extent.content == ExtentContent::Zeros
                    && (last.stamp, &last.content) == (extent.stamp, &extent.content) =>
            {
                last.blocks.end = extent.blocks.end;
            }
            _ => self.pieces.push_back(Piece::Ready(extent)),
        }
    }

    /// Returns the pages of a missing file as zeros, which never validate.
    fn read_metadata_pages(&self, queue: &mut dyn IoQueue, offsets: Vec<u64>) -> io::Result<Vec<Bytes>> {
        let pages = self.read_pages(queue, offsets)?.into_iter();
        Ok(pages.map(|page| page.unwrap_or(Bytes::from_static(&[0; BLOCK_SIZE]))).collect())
    }

    /// Returns the page at each of the ascending `offsets`, or `None` if the file is missing. An unreadable page is an
    /// error, because it may be intact and the conversion would free it.
    fn read_pages(&self, queue: &mut dyn IoQueue, offsets: Vec<u64>) -> io::Result<Vec<Option<Bytes>>> {
        let mut pages = vec![None; offsets.len()];
        let Some(file) = &self.file else { return Ok(pages) };
        let mut index = 0;
        let runs = offsets.chunk_by(|first, second| first + PAGE_BYTES == *second);
        for run in runs.flat_map(|run| run.chunks(REGION_BLOCKS as usize)) {
            let buffer = Buffer::new_zeroed(run.len() * BLOCK_SIZE);
            let operation = Operation::Read { file: file.clone(), offset: run[0], buffer };
            queue.push(Request { tag: index, priority: Priority::Foreground, operation });
            index += run.len() as u64;
        }
        while let Some(completion) = queue.wait_for_completion() {
            let Ok(output) = completion.result else { continue };
            let data = output.into_data().freeze();
            for (page, slice) in pages[completion.tag as usize..].iter_mut().zip(data.chunks(BLOCK_SIZE)) {
                *page = Some(data.slice_ref(slice));
            }
        }
        // One bad sector fails a whole read, so its pages are retried one by one.
        for (page, offset) in pages.iter_mut().zip(offsets).filter(|(page, _)| page.is_none()) {
            let explain_error = |error: io::Error| {
                let remedy = "start the node again once the disk works, or overwrite those bytes with zeros to give up \
                              the blocks that they hold or map";
                io::Error::new(
                    error.kind(),
                    format!("{error}, in the {BLOCK_SIZE} bytes at offset {offset}; {remedy}"),
                )
            };
            *page = Some(retry_read(|| file.read_bytes(offset, BLOCK_SIZE)).map_err(explain_error)?);
        }
        Ok(pages)
    }
}

fn parse_entries<T: FromBytes + zerocopy::Immutable>(page: &[u8]) -> &[T] {
    <[T]>::ref_from_bytes(page).expect("entries have no alignment, and fill a page")
}

fn check_block(block: u64, stamp: SequenceNumber, checksum: u32, data: Option<Bytes>) -> Extent {
    let data = data.filter(|data| crc_fast::crc32_iscsi(data) == checksum);
    Extent {
        blocks: block..block + 1,
        stamp,
        content: data.map_or(ExtentContent::Corrupt, ExtentContent::Data),
    }
}

/// Replaces the `Checksums` of a copy that bypassed the log with the data in `file`.
pub fn load_bypassed_data(file: Option<&FileHandle>, extents: Vec<Extent>) -> io::Result<Vec<Extent>> {
    let mut loaded_extents = Vec::new();
    for extent in extents {
        let ExtentContent::Checksums(checksums) = &extent.content else {
            loaded_extents.push(extent);
            continue;
        };
        let blocks: Vec<(u64, &u32)> = (extent.blocks.start..).zip(checksums).collect();
        for run in blocks.chunk_by(|first, second| first.0 / GROUP_BLOCKS == second.0 / GROUP_BLOCKS) {
            let mut data = file
                .map(|file| file.read_bytes(get_data_offset(run[0].0), run.len() * BLOCK_SIZE))
                .transpose()?;
            for (block, checksum) in run {
                let page = data.as_mut().map(|data| data.split_to(BLOCK_SIZE));
                loaded_extents.push(check_block(*block, extent.stamp, **checksum, page));
            }
        }
    }
    Ok(loaded_extents)
}
