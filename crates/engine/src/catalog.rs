//! The catalog: the durable root of a store, as frames of changes, in two copies.
//!
//! Each copy has two files, which the sweeps use in turn. The frames of a finished sweep describe the
//! whole store, so the next sweep may overwrite the one before it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use smallvec::smallvec;
use voldrain_disk_io::{Buffer, BufferPool, FileHandle, Operation};
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use crate::StoreError;
use crate::allocator::Allocator;
use crate::format::frame::{Frame, FrameHeader, FrameKind, FrameReader};
use crate::format::messages::{
    CatalogChange, CatalogEntry, Empty, Span, Summary, append_message, decode_messages,
};
use crate::format::pages::ADDRESS_LIMIT;
use crate::format::{BLOCK_BYTES, EXTENT_BLOCKS, GROUP_BLOCKS};
use crate::io::{Io, Lane, Purpose, is_disk_full};
use crate::log::LogPosition;
use crate::map::{BlockMap, MapId, Owner};

/// By the parity of the sweep, and then by copy.
pub const FILE_NAMES: [[&str; 2]; 2] = [["catalog-a-0", "catalog-b-0"], ["catalog-a-1", "catalog-b-1"]];
pub const INITIAL_FILE_BYTES: u64 = 64 << 10;

pub struct Catalog {
    store_id: u64,
    files: [[FileHandle; 2]; 2],
    /// The position of the next frame. Its generation is the number of the sweep.
    head: LogPosition,
    /// The space that each file has been asked to hold.
    file_bytes: u64,
    max_used_bytes: u64,
    unreadable_end: Option<UnreadableEnd>,
}

/// The block after the last frame of a sweep, in a copy that cannot read it. The other copy has no frame there, so
/// a frame in this one belongs to a checkpoint that never finished, and the log still covers it.
struct UnreadableEnd {
    file: FileHandle,
    offset: u64,
    error: std::io::Error,
}

/// The state at the last checkpoint.
#[derive(Default)]
pub struct Contents {
    pub maps: BTreeMap<MapId, BlockMap>,
    pub allocator: Allocator,
    pub summary: Summary,
    pub damage: Vec<String>,
    /// False until a release after 0.2.0 has written to the store.
    pub requires_xxh3: bool,
    /// Why a frame could not be rewritten. The store must then write nothing.
    pub write_error: Option<std::io::Error>,
}

fn check_ranges(change: &CatalogChange) -> Result<(), String> {
    use CatalogChange::*;
    let (extent_limit, group_limit) = (ADDRESS_LIMIT / EXTENT_BLOCKS, u64::MAX.div_ceil(GROUP_BLOCKS));
    let check_index = |start: u64, limit| Span { start, end: start.wrapping_add(1) }.check_bounds(limit);
    match change {
        AbsentExtents(span) | FreeExtents(span) | FullExtents(span) => span.check_bounds(extent_limit),
        PartialExtent(extent) => check_index(extent.index.into(), extent_limit),
        UsedExtents(used) => {
            Span { start: used.start.into(), end: used.end.into() }.check_bounds(extent_limit)
        }
        ZeroGroups(zeros) => zeros.groups.check_bounds(group_limit),
        PutGroup(group) => check_index(group.index, group_limit),
        Summary(summary) => summary.unreferenced.iter().try_for_each(|run| run.check_bounds(ADDRESS_LIMIT)),
        _ => Ok(()),
    }
}

impl Contents {
    fn apply_frame(&mut self, descriptor: Bytes) -> Result<(), String> {
        for entry in decode_messages::<CatalogEntry>(descriptor) {
            let CatalogEntry { map, change } = entry?;
            let id = MapId(map);
            let change = change.ok_or("an entry has a kind that this build does not know")?;
            check_ranges(&change)?;
            match change {
                CatalogChange::PutMap(put)
                | CatalogChange::PutDeferredMap(put)
                | CatalogChange::PutMapWithSnapshots(put) => {
                    let map = self.maps.entry(id).or_default();
                    map.replace_owner(put.replica.map_or(Owner::Garbage, Owner::Replica));
                    map.containers = put.containers.into_iter().collect();
                }
                CatalogChange::PutSnapshotMap(put) => {
                    self.maps.entry(id).or_default().owner = Owner::Snapshot {
                        live_map: MapId(put.live_map),
                        sequence: SequenceNumber(put.sequence),
                    };
                }
                CatalogChange::RemoveMap(_) => drop(self.maps.remove(&id)),
                CatalogChange::ZeroGroups(zeros) => {
                    self.maps
                        .entry(id)
                        .or_default()
                        .zero_groups((&zeros.groups).into(), SequenceNumber(zeros.stamp));
                }
                CatalogChange::PutGroup(group) => self.maps.entry(id).or_default().load_group(&group),
                CatalogChange::DurableFrameEnd(_) => {}
                CatalogChange::RequireXxh3(_) => self.requires_xxh3 = true,
                CatalogChange::Summary(summary) => self.summary = summary,
                change => self.allocator.load_change(&change),
            }
        }
        Ok(())
    }
}

/// The frames of one sweep, each from whichever copy has it.
#[derive(Default)]
struct SweepFrames {
    frames: Vec<Frame>,
    /// The indexes in `frames` that each copy lacks.
    missing: [Vec<usize>; 2],
    /// The partial frames after `frames`.
    unfinished_frames: Vec<Frame>,
    unreadable_end: Option<UnreadableEnd>,
}

fn create_readers(files: &[FileHandle; 2]) -> std::io::Result<[FrameReader; 2]> {
    let [first, second] = files.clone().map(|file| FrameReader::new(file, FrameKind::Catalog));
    Ok([first?, second?])
}

/// Returns each copy's frame at `offset`, or the index of an unreadable copy and its error. A read error counts
/// as a missing frame only if the other copy has the frame.
fn read_copies(
    readers: &mut [FrameReader; 2],
    offset: u64,
    is_expected: impl Fn(&FrameHeader) -> bool,
) -> Result<[Option<Frame>; 2], (usize, std::io::Error)> {
    Ok(match readers.each_mut().map(|reader| reader.read_frame(offset, &is_expected)) {
        [Ok(Some(frame)), Err(_)] => [Some(frame), None],
        [Err(_), Ok(Some(frame))] => [None, Some(frame)],
        [first, second] => [first.map_err(|error| (0, error))?, second.map_err(|error| (1, error))?],
    })
}

/// Whether the rest of the file is readable, and has no frame that is later than `frame`.
fn is_newest_frame(reader: &mut FrameReader, frame: &Frame) -> bool {
    let is_later = |header: &FrameHeader| {
        header.store_id == frame.header.store_id && header.number > frame.header.number
    };
    let mut offsets = (frame.offsets.end..reader.length).step_by(BLOCK_BYTES as usize);
    offsets.all(|offset| matches!(reader.read_frame(offset, is_later), Ok(None)))
}

/// Reads the sweep that starts with the frame `first_number`. After a crash, one copy may still hold an older
/// sweep, which must not replace a copy that has become unreadable.
fn read_sweep(
    store_id: u64,
    files: &[FileHandle; 2],
    first_number: Option<u64>,
) -> Result<SweepFrames, StoreError> {
    let mut readers = create_readers(files)?;
    let mut sweep = SweepFrames::default();
    while sweep.frames.last().is_none_or(|frame| !frame.header.is_last) {
        let previous = sweep.frames.last();
        let is_expected = |header: &FrameHeader| {
            header.store_id == store_id
                && previous.map_or(Some(header.number) == first_number, |frame| {
                    (header.generation, header.number) == (frame.header.generation, frame.header.number + 1)
                })
        };
        let offset = previous.map_or(0, |frame| frame.offsets.end);
        let copies = match read_copies(&mut readers, offset, is_expected) {
            Ok(copies) => copies,
            // Only a copy without any sign of damage proves where the sweep ends.
            Err((index, error))
                if sweep.missing[1 - index].is_empty()
                    && previous.is_some_and(|frame| is_newest_frame(&mut readers[1 - index], frame)) =>
            {
                sweep.unreadable_end = Some(UnreadableEnd { file: files[index].clone(), offset, error });
                break;
            }
            Err((_, error)) => return Err(StoreError::Unreadable(error)),
        };
        // The first frame after a start replaces a partial frame of the same number.
        let get_rank = |frame: &Frame| (frame.header.number, !frame.header.is_partial);
        let Some(rank) = copies.iter().flatten().map(get_rank).max() else { break };
        for (copy, missing) in copies.iter().zip(&mut sweep.missing) {
            if copy.as_ref().is_none_or(|frame| get_rank(frame) != rank || frame.is_corrected) {
                missing.push(sweep.frames.len());
            }
        }
        sweep.frames.extend(copies.into_iter().flatten().find(|frame| get_rank(frame) == rank));
    }
    let finished_count =
        sweep.frames.iter().rposition(|frame| !frame.header.is_partial).map_or(0, |index| index + 1);
    sweep.unfinished_frames = sweep.frames.split_off(finished_count);
    sweep.missing.iter_mut().for_each(|missing| missing.retain(|index| *index < sweep.frames.len()));
    Ok(sweep)
}

impl SweepFrames {
    /// Gives both copies every frame. The last frame is rewritten in any case, because the write that
    /// made it visible may not have been durable.
    fn repair_copies(
        &self,
        files: &[FileHandle; 2],
        pool: &BufferPool,
        damage: &mut Vec<String>,
    ) -> std::io::Result<()> {
        let Some(last_index) = self.frames.len().checked_sub(1) else { return Ok(()) };
        for (file, missing) in files.iter().zip(&self.missing) {
            // A crash can leave the last frame in one copy.
            if missing.iter().any(|index| *index != last_index) {
                damage.push(format!("{} was damaged, and has been rewritten from its copy", file.get_name()));
            }
            for index in missing.iter().copied().filter(|index| *index != last_index).chain([last_index]) {
                let frame = &self.frames[index];
                match file.write_durably_at(
                    &[frame.header.encode_prefix(&frame.descriptor, pool)],
                    frame.offsets.start,
                ) {
                    Err(error) if is_disk_full(&error) => damage.push(error.to_string()),
                    result => result?,
                }
            }
        }
        Ok(())
    }
}

impl Catalog {
    pub fn new(store_id: u64, files: [[FileHandle; 2]; 2]) -> Self {
        Self {
            store_id,
            files,
            head: LogPosition { generation: 0, number: 0, offset: 0 },
            file_bytes: INITIAL_FILE_BYTES,
            max_used_bytes: 0,
            unreadable_end: None,
        }
    }

    /// Reads and repairs the catalog. Returns `None` if it has no frame.
    pub fn load_contents(&mut self, pool: &BufferPool) -> Result<Option<Contents>, StoreError> {
        let mut newest_numbers = [None; 2];
        for (parity, files) in self.files.iter().enumerate() {
            let is_expected = |header: &FrameHeader| {
                (header.store_id, header.generation % 2) == (self.store_id, parity as u64)
            };
            let copies = read_copies(&mut create_readers(files)?, 0, is_expected)
                .map_err(|(_, error)| StoreError::Unreadable(error))?;
            newest_numbers[parity] = copies.iter().flatten().map(|frame| frame.header.number).max();
        }
        let newer_index = usize::from(newest_numbers[1] > newest_numbers[0]);
        let read_sweep_at = |index: usize| {
            read_sweep(self.store_id, &self.files[index], newest_numbers[index]).map(|sweep| (index, sweep))
        };
        let mut sweeps = vec![read_sweep_at(newer_index)?];
        if sweeps[0].1.frames.last().is_none_or(|frame| !frame.header.is_last) {
            sweeps.insert(0, read_sweep_at(1 - newer_index)?);
        }
        self.unreadable_end = sweeps.iter_mut().find_map(|(_, sweep)| sweep.unreadable_end.take());
        let frames: Vec<&Frame> = sweeps.iter().flat_map(|(_, sweep)| &sweep.frames).collect();
        let Some(last_frame) = frames.last() else { return Ok(None) };
        let file_name = FILE_NAMES[newer_index][0];
        if !frames.iter().any(|frame| frame.header.is_last)
            || frames.windows(2).any(|pair| pair[0].header.number + 1 != pair[1].header.number)
        {
            return Err(StoreError::new_corrupt(file_name, "a frame is lost in both copies of the catalog"));
        }
        let mut contents = Contents::default();
        for frame in &frames {
            contents
                .apply_frame(frame.descriptor.clone())
                .map_err(|reason| StoreError::new_corrupt(file_name, reason))?;
        }
        let repair_sweep = |(index, sweep): &(usize, SweepFrames)| {
            sweep.repair_copies(&self.files[*index], pool, &mut contents.damage)
        };
        contents.write_error = sweeps.iter().try_for_each(repair_sweep).err();
        for frame in sweeps.iter().filter_map(|(_, sweep)| sweep.unfinished_frames.first()) {
            for entry in decode_messages::<CatalogEntry>(frame.descriptor.clone()).map_while(Result::ok) {
                if let Some(CatalogChange::DurableFrameEnd(end)) = entry.change {
                    contents.summary.durable_frame_end = contents.summary.durable_frame_end.max(end);
                }
            }
        }
        let Frame { header, offsets: Range { start, end }, .. } = last_frame;
        let position = LogPosition { generation: header.generation, number: header.number, offset: *start };
        self.head = position.get_successor(end - start, header.is_last);
        self.file_bytes = u64::MAX;
        for file in self.files.as_flattened() {
            self.file_bytes = self.file_bytes.min(file.get_length()?);
        }
        Ok(Some(contents))
    }

    /// Returns the read error that `load_contents` took for the end of the catalog, which may have caused `error`.
    pub fn explain_error(&mut self, error: StoreError) -> StoreError {
        self.unreadable_end.take().map_or(error, |end| StoreError::Unreadable(end.error))
    }

    /// Overwrites an unreadable block after the last frame, so that no frame in it can follow later ones. Returns
    /// a description of the damage.
    pub fn erase_unreadable_end(&mut self) -> std::io::Result<Option<String>> {
        let Some(UnreadableEnd { file, offset, error }) = self.unreadable_end.take() else { return Ok(None) };
        file.write_durably_at(&[Buffer::new_zeroed(BLOCK_SIZE).freeze()], offset)?;
        Ok(Some(format!("{} was damaged, and has been rewritten: {error}", file.get_name())))
    }

    /// Returns the writes of a frame that ends a checkpoint, one for each copy. The checkpoint's partial
    /// frames must be durable.
    pub fn build_final_writes(
        &mut self,
        mut descriptor: Vec<u8>,
        summary: Summary,
        is_last: bool,
        pool: &BufferPool,
    ) -> [Operation; 2] {
        for change in [CatalogChange::RequireXxh3(Empty {}), CatalogChange::Summary(summary)] {
            append_message(&CatalogEntry { map: 0, change: Some(change) }, &mut descriptor);
        }
        self.build_writes(
            &descriptor,
            FrameHeader { is_last, is_partial: false, ..self.build_partial_header() },
            pool,
        )
    }

    /// Returns the writes of a frame with some of a checkpoint's entries.
    pub fn build_partial_writes(&mut self, descriptor: &[u8], pool: &BufferPool) -> [Operation; 2] {
        self.build_writes(descriptor, self.build_partial_header(), pool)
    }

    fn build_partial_header(&self) -> FrameHeader {
        let LogPosition { generation, number, .. } = self.head;
        FrameHeader {
            kind: FrameKind::Catalog,
            store_id: self.store_id,
            generation,
            number,
            is_last: false,
            is_partial: true,
            data_block_count: 0,
        }
    }

    fn build_writes(&mut self, descriptor: &[u8], header: FrameHeader, pool: &BufferPool) -> [Operation; 2] {
        let (frame, position) = (header.encode_prefix(descriptor, pool), self.head);
        self.head = position.get_successor(frame.len() as u64, header.is_last);
        self.max_used_bytes = self.max_used_bytes.max(position.offset + frame.len() as u64);
        let files = self.files[position.get_file_index()].clone();
        files.map(|file| Operation::WriteDurably {
            file,
            offset: position.offset,
            data: smallvec![frame.clone()],
        })
    }

    /// Allocates the files ahead of need, so that checkpoints go on when another program fills the disk.
    /// A refusal is ignored: a write that then finds no space is repeated.
    pub fn reserve_space(&mut self, io: &mut Io, container_bytes: u64) {
        // One checkpoint may describe every extent three times, in about 50 bytes each.
        let checkpoint_bytes = (container_bytes / 1024).min(4 << 20).max(container_bytes / 4096);
        let required_bytes = 2 * self.max_used_bytes + checkpoint_bytes;
        if self.file_bytes < required_bytes {
            self.file_bytes = (required_bytes + required_bytes / 4).next_multiple_of(INITIAL_FILE_BYTES);
            for file in self.files.as_flattened() {
                let operation = Operation::Allocate { file: file.clone(), range: 0..self.file_bytes };
                io.push_operation(Lane::Writeback, Purpose::CatalogGrowth, operation);
            }
        }
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        4 * self.file_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzzed_entry_is_applied_or_rejected() {
        use prost::Message;
        voldrain_fuzz::fuzz_parser(20_000, vec![Vec::new()], voldrain_fuzz::mutate_message, |input| {
            let entry = CatalogEntry::decode(input).ok()?;
            Contents::default().apply_frame(entry.encode_length_delimited_to_vec().into()).ok()?;
            Some(entry.encode_to_vec())
        });
    }
}
