//! Reads and scans.
//!
//! They take no lock, so a concurrent flush can make a block fail its checksum. Only a second attempt
//! under the flush lock reports corruption.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use super::cursor::{Access, BlockState, Cursor, FileReader};
use super::layout::{GROUP_BLOCKS, get_data_offset, get_data_range, split_range};
use super::{ChangeMap, FileIndex, ReplicaFile};
use crate::disk::{Disk, compute_checksum};
use crate::{Extent, ExtentContent, ScanMode, ScanResult};

/// Limits of one scan result, beside its `max_bytes`.
const MAX_SCAN_METADATA_READS: usize = 512;
const MAX_SCAN_PIECES: usize = 4096;

/// A range of a replica's blocks at one time.
pub struct Snapshot {
    pub file: Arc<ReplicaFile>,
    pub index: Arc<FileIndex>,
    /// The changes within `blocks` that `index` does not cover.
    pub changes: ChangeMap,
    pub blocks: Range<u64>,
    /// `file.has_write_failed()` when the snapshot was taken.
    pub had_write_failed: bool,
}

enum Source {
    Zeros,
    Memory(Bytes),
    /// One block in the file.
    File {
        checksum: u32,
    },
    Unreadable,
}

struct Piece {
    blocks: Range<u64>,
    stamp: SequenceNumber,
    source: Source,
    is_corrupt: bool,
}

impl Piece {
    fn get_data_length(&self) -> usize {
        match &self.source {
            Source::Memory(data) => data.len(),
            Source::File { .. } => BLOCK_SIZE,
            Source::Zeros | Source::Unreadable => 0,
        }
    }
}

impl Snapshot {
    /// Whether a result must be discarded, because the file was removed or a later flush left it
    /// partly written.
    pub fn is_invalidated(&self) -> bool {
        self.file.is_removed() || self.file.has_write_failed() != self.had_write_failed
    }

    /// Returns the data if that needs no wait for the device.
    pub fn read_cached_blocks(&self) -> Option<Bytes> {
        let descriptor = self.file.get_open_descriptor();
        let reader =
            FileReader { descriptor: descriptor.as_deref(), key: self.file.key, access: Access::CachedOnly };
        self.read_once(reader, &self.index).ok()
    }

    /// Returns the data, or the corrupt blocks.
    pub fn read_blocks(&self, disk: &Disk) -> Result<Bytes, Vec<u64>> {
        // The address of the data does not depend on its leaves, so both are read at once.
        if let Some(descriptor) = self.file.get_open_descriptor() {
            split_range(self.blocks.clone(), GROUP_BLOCKS)
                .for_each(|blocks| descriptor.prefetch(get_data_range(&blocks)));
        }
        self.run_with_retry(disk, |reader, index| self.read_once(reader, index), Result::is_ok)
    }

    pub fn scan_blocks(&self, disk: &Disk, mode: ScanMode, max_bytes: usize) -> ScanResult {
        let is_valid = |result: &ScanResult| {
            result.extents.iter().all(|extent| extent.content != ExtentContent::Corrupt)
        };
        self.run_with_retry(disk, |reader, index| self.scan_once(reader, index, mode, max_bytes), is_valid)
    }

    fn run_with_retry<T>(
        &self,
        disk: &Disk,
        attempt: impl Fn(FileReader, &FileIndex) -> T,
        is_valid: impl Fn(&T) -> bool,
    ) -> T {
        let run_attempt = |index: &FileIndex, access| {
            let descriptor =
                (index.file_length > 0).then(|| self.file.open_descriptor(disk, false).ok()).flatten();
            attempt(FileReader { descriptor: descriptor.as_deref(), key: self.file.key, access }, index)
        };
        let result = run_attempt(&self.index, Access::Concurrent);
        let result = if is_valid(&result) {
            result
        } else {
            run_attempt(&self.file.latest_index.lock(), Access::Exclusive)
        };
        disk.record_writeback_error(&self.file);
        result
    }

    fn read_once(&self, reader: FileReader, index: &FileIndex) -> Result<Bytes, Vec<u64>> {
        let mut cursor = Cursor::new(reader, index, self.blocks.end);
        let mut pieces = Vec::new();
        let mut block = self.blocks.start;
        while block < self.blocks.end {
            let piece;
            (piece, block) = self.find_piece(&mut cursor, block, None);
            pieces.extend(piece);
        }
        if let [Piece { source: Source::Memory(data), .. }] = pieces.as_slice() {
            return Ok(data.clone());
        }
        let get_length = |blocks: &Range<u64>| (blocks.end - blocks.start) as usize * BLOCK_SIZE;
        let mut data = vec![0; get_length(&self.blocks)];
        load_data(reader, &mut pieces, &mut data, |piece| get_length(&piece.blocks));
        let corrupt_pieces = pieces.into_iter().filter(|piece| piece.is_corrupt);
        let corrupt_blocks: Vec<u64> = corrupt_pieces.flat_map(|piece| piece.blocks).collect();
        if corrupt_blocks.is_empty() { Ok(data.into()) } else { Err(corrupt_blocks) }
    }

    fn scan_once(
        &self,
        reader: FileReader,
        index: &FileIndex,
        mode: ScanMode,
        max_bytes: usize,
    ) -> ScanResult {
        let (after, through) = match mode {
            ScanMode::Changes { after, through } => (Some(after), through),
            ScanMode::Contents => (None, SequenceNumber(u64::MAX)),
            ScanMode::Checksums => (Some(SequenceNumber(0)), SequenceNumber(u64::MAX)),
        };
        let max_length = (max_bytes / BLOCK_SIZE).max(1) * BLOCK_SIZE;
        let mut cursor = Cursor::new(reader, index, self.blocks.end);
        let mut pieces = Vec::new();
        let mut length = 0;
        let mut next_block = self.blocks.start;
        while next_block < self.blocks.end
            && cursor.read_count < MAX_SCAN_METADATA_READS
            && pieces.len() < MAX_SCAN_PIECES
        {
            let (piece, mut end) = self.find_piece(&mut cursor, next_block, after);
            let is_selected = |piece: &Piece| {
                (piece.is_corrupt && piece.stamp.0 == 0)
                    || (Some(piece.stamp) > after && piece.stamp <= through)
            };
            if let Some(mut piece) = piece.filter(is_selected) {
                let remaining_length = max_length - length;
                if piece.get_data_length() > remaining_length {
                    let (Source::Memory(data), 1..) = (&mut piece.source, remaining_length) else { break };
                    data.truncate(remaining_length);
                    end = next_block + (remaining_length / BLOCK_SIZE) as u64;
                    piece.blocks.end = end;
                }
                length += piece.get_data_length();
                pieces.push(piece);
            }
            next_block = end;
        }
        let mut data = vec![0; length];
        load_data(reader, &mut pieces, &mut data, Piece::get_data_length);
        ScanResult { extents: build_extents(&pieces, &data.into(), mode), next_block }
    }

    /// Returns the piece that starts at `block`, unless it is skipped, and its end.
    fn find_piece(
        &self,
        cursor: &mut Cursor,
        block: u64,
        skipped_through: Option<SequenceNumber>,
    ) -> (Option<Piece>, u64) {
        let next_change = self.changes.find_changes(block..self.blocks.end).next();
        let (change, limit) = match next_change {
            Some(change) if change.blocks.start <= block => (Some(change), change.blocks.end),
            Some(change) => (None, change.blocks.start),
            None => (None, self.blocks.end),
        };
        let (state, end) = match change {
            Some(change) if !change.is_conditional => (BlockState::Skipped, limit),
            Some(change) => cursor.find_state(block, Some(change.get_max_replaced_stamp())),
            None => cursor.find_state(block, skipped_through),
        };
        let end = end.min(limit);
        let stored = match state {
            BlockState::Zeros(stamp) => Some((stamp, Source::Zeros)),
            BlockState::Stored { stamp, checksum } => Some((stamp, Source::File { checksum })),
            BlockState::Unreadable => Some((SequenceNumber(0), Source::Unreadable)),
            BlockState::Skipped => None,
        };
        let version = match change {
            // A leaf that is unreadable only for now must not let an older copy replace the block.
            Some(_)
                if matches!(state, BlockState::Unreadable) && cursor.reader.access != Access::Exclusive =>
            {
                stored
            }
            Some(change)
                if stored.as_ref().is_none_or(|(stamp, _)| *stamp <= change.get_max_replaced_stamp()) =>
            {
                let source = match change.slice_blocks(block..end).data {
                    _ if change.is_corrupt => Source::Unreadable,
                    Some(data) => Source::Memory(data),
                    None => Source::Zeros,
                };
                Some((change.stamp, source))
            }
            _ => stored,
        };
        let build_piece = |(stamp, source)| Piece {
            blocks: block..end,
            stamp,
            is_corrupt: matches!(source, Source::Unreadable),
            source,
        };
        (version.map(build_piece), end)
    }
}

/// Fills the zeroed `buffer`, in which each piece takes `get_length` bytes, and marks the pieces
/// that fail their checksums.
fn load_data(
    reader: FileReader,
    pieces: &mut [Piece],
    mut buffer: &mut [u8],
    get_length: impl Fn(&Piece) -> usize,
) {
    let is_adjacent_in_file = |first: &Piece, second: &Piece| {
        matches!((&first.source, &second.source), (Source::File { .. }, Source::File { .. }))
            && first.blocks.end == second.blocks.start
            && !second.blocks.start.is_multiple_of(GROUP_BLOCKS)
    };
    for run in pieces.chunk_by_mut(is_adjacent_in_file) {
        let run_buffer;
        (run_buffer, buffer) = buffer.split_at_mut(run.iter().map(&get_length).sum());
        match &run[0].source {
            Source::Memory(data) => run_buffer.copy_from_slice(data),
            Source::File { .. } => load_run(reader, run, run_buffer),
            Source::Zeros | Source::Unreadable => {}
        }
    }
}

fn load_run(reader: FileReader, run: &mut [Piece], buffer: &mut [u8]) {
    let is_loaded = reader.read_at(buffer, get_data_offset(run[0].blocks.start)).is_ok();
    for (piece, data) in run.iter_mut().zip(buffer.chunks_mut(BLOCK_SIZE)) {
        // One bad sector fails the whole read, so the blocks are retried one by one.
        let is_loaded = is_loaded
            || (reader.access != Access::CachedOnly
                && reader.read_at(data, get_data_offset(piece.blocks.start)).is_ok());
        if !matches!(piece.source, Source::File { checksum } if is_loaded && checksum == compute_checksum(data))
        {
            piece.is_corrupt = true;
        }
    }
}

/// Merges `pieces`, whose data is consecutive in `data`, into extents.
fn build_extents(pieces: &[Piece], data: &Bytes, mode: ScanMode) -> Vec<Extent> {
    let is_continuation = |first: &Piece, second: &Piece| {
        first.blocks.end == second.blocks.start
            && first.stamp == second.stamp
            && first.is_corrupt == second.is_corrupt
            && (first.get_data_length() == 0) == (second.get_data_length() == 0)
    };
    let mut remaining_data = data.clone();
    let build_extent = |run: &[Piece]| {
        let data = remaining_data.split_to(run.iter().map(Piece::get_data_length).sum());
        let content = match mode {
            _ if run[0].is_corrupt => ExtentContent::Corrupt,
            _ if data.is_empty() => ExtentContent::Zeros,
            ScanMode::Checksums => {
                ExtentContent::Checksums(data.chunks(BLOCK_SIZE).map(compute_checksum).collect())
            }
            ScanMode::Changes { .. } | ScanMode::Contents => ExtentContent::Data(data),
        };
        Extent { blocks: run[0].blocks.start..run[run.len() - 1].blocks.end, stamp: run[0].stamp, content }
    };
    pieces.chunk_by(is_continuation).map(build_extent).collect()
}
