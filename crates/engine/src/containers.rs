//! The container files, and how they take space from the file system and give it back.
//!
//! Invariants:
//! - An extent becomes usable only after its allocation, and any earlier hole in its place, are durable.
//! - A partly used extent gets a hole only after `HOLES_FILE_NAME` is durable, so the next start looks for them.
//! - A damaged container is never written, so that its file can be put back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use smallvec::smallvec;
use voldrain_disk_io::{Buffer, DirectoryHandle, FileHandle, OpenMode, Operation, Output};
use voldrain_types::{BLOCK_SIZE, Timestamp};

use crate::StoreError;
use crate::allocator::{Allocator, ExtentState};
use crate::block_punching::BlockPunching;
use crate::format::checksum::{Integrity, check_metadata, compute_metadata_checksum};
use crate::format::pages::ADDRESS_LIMIT;
use crate::format::{Address, BLOCK_BYTES, EXTENT_BLOCKS, EXTENT_BYTES, FORMAT_VERSION, messages};
use crate::io::{Io, Lane, Purpose, RETRY_DELAY, is_disk_full};
use crate::punch_pacer::PunchPacer;
use crate::read_retry::retry_read;

pub const FILE_PREFIX: &str = "container-";
/// An empty file, which exists while a partly used extent may have a hole.
const HOLES_FILE_NAME: &str = "has-holes";
/// The header is in the first block. The extents keep their alignment in the file.
const FIRST_EXTENT_OFFSET: u64 = EXTENT_BYTES;
/// File systems lock a file while they change its extents, so each change is small.
const MAX_GROWTH_EXTENTS: u64 = 32;
/// Free extents are given back once they have been surplus for this long.
const SURPLUS_PERIOD: Duration = Duration::from_secs(10);

pub fn get_file_name(index: u32) -> String {
    format!("{FILE_PREFIX}{index}")
}

/// The blocks then keep their space.
fn is_punch_refused(error: &io::Error) -> bool {
    is_disk_full(error) || matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::ResourceBusy)
}

fn punch_if_possible(file: &FileHandle, range: Range<u64>) -> io::Result<()> {
    file.punch_hole(range).or_else(|error| if is_punch_refused(&error) { Ok(()) } else { Err(error) })
}

struct Container {
    file: FileHandle,
    /// The generation in the header.
    generation: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ResizeStep {
    Open,
    Truncate,
    WriteHeader,
    SyncDirectory,
    Allocate,
    PunchHole,
    Flush,
    CreateHolesFile,
    SyncHolesFile,
    /// A run of blocks within the extent.
    PunchBlocks {
        start: Address,
        end: Address,
    },
}

/// A change of the space of one container. Its first step is in flight.
struct Resize {
    extents: Range<u32>,
    is_growth: bool,
    file: Option<FileHandle>,
    steps: VecDeque<ResizeStep>,
}

/// How many extents the store needs beyond those it has, or else how many it could give back.
#[derive(Clone, Copy)]
pub enum SpaceBalance {
    Deficit {
        extent_count: u64,
    },
    /// `block_count` includes the free blocks of partly used extents.
    Surplus {
        extent_count: u64,
        block_count: u64,
    },
}

pub struct Containers {
    directory: DirectoryHandle,
    store_id: u64,
    pub extent_count: u32,
    intact: BTreeMap<u32, Container>,
    /// The generation that each damaged container should have.
    damaged: BTreeMap<u32, u64>,
    /// The containers with writes that the next checkpoint must flush.
    written: BTreeSet<u32>,
    resize: Option<Resize>,
    max_growth_extents: u64,
    /// Set from a refusal of the smallest growth until a growth succeeds or is no longer needed.
    growth_retry_time: Option<Timestamp>,
    /// The end of the current period, and the lowest surplus within it.
    surplus_period: Option<(Timestamp, u64)>,
    /// The extents that were surplus throughout the last period.
    punchable_extent_count: u64,
    block_punching: BlockPunching,
    has_holes_file: bool,
    punch_retry_time: Timestamp,
    punch_pacer: PunchPacer,
}

impl Containers {
    pub fn new(directory: DirectoryHandle, store_id: u64, extent_count: u32) -> Self {
        Self {
            directory,
            store_id,
            extent_count,
            intact: BTreeMap::new(),
            damaged: BTreeMap::new(),
            written: BTreeSet::new(),
            resize: None,
            max_growth_extents: MAX_GROWTH_EXTENTS,
            growth_retry_time: None,
            punch_pacer: PunchPacer::default(),
            surplus_period: None,
            punchable_extent_count: 0,
            block_punching: BlockPunching::Off,
            has_holes_file: false,
            punch_retry_time: Timestamp::ZERO,
        }
    }

    pub fn get_index(&self, address: Address) -> u32 {
        (address / EXTENT_BLOCKS / u64::from(self.extent_count)) as u32
    }

    pub fn get_extents(&self, index: u32) -> Range<u32> {
        index * self.extent_count..(index + 1) * self.extent_count
    }

    fn get_offset(&self, address: Address) -> u64 {
        FIRST_EXTENT_OFFSET + address % (u64::from(self.extent_count) * EXTENT_BLOCKS) * BLOCK_BYTES
    }

    /// Whether one request can cover a range that ends at `end` and the block at `address`.
    pub fn is_continuation(&self, end: Address, address: Address) -> bool {
        end == address && self.get_offset(address) != FIRST_EXTENT_OFFSET
    }

    /// Returns the file and the offset of a block, unless its container is damaged.
    pub fn locate_block(&self, address: Address) -> Option<(FileHandle, u64)> {
        Some((self.intact.get(&self.get_index(address))?.file.clone(), self.get_offset(address)))
    }

    pub fn locate_for_write(&mut self, address: Address) -> (FileHandle, u64) {
        self.written.insert(self.get_index(address));
        self.locate_block(address).expect("no block of a damaged container is written")
    }

    pub fn is_damaged(&self, index: u32) -> bool {
        self.damaged.contains_key(&index)
    }

    pub fn has_damage(&self) -> bool {
        !self.damaged.is_empty()
    }

    pub fn is_block_lost(&self, address: Address) -> bool {
        self.has_damage() && self.is_damaged(self.get_index(address))
    }

    /// Returns the parts of `addresses` that lie in intact containers.
    pub fn list_intact_parts(&self, addresses: Range<Address>) -> impl Iterator<Item = Range<Address>> {
        let get_address = |extent: u32| u64::from(extent) * EXTENT_BLOCKS;
        let indexes = self.get_index(addresses.start)..=self.get_index(addresses.end - 1);
        indexes.filter(|index| !self.is_damaged(*index)).map(move |index| {
            let extents = self.get_extents(index);
            addresses.start.max(get_address(extents.start))..addresses.end.min(get_address(extents.end))
        })
    }

    pub fn list_damaged(&self) -> Vec<u32> {
        self.damaged.keys().copied().collect()
    }

    /// Lets a damaged container be created anew, once the catalog no longer refers to it.
    pub fn forget_damaged(&mut self, index: u32) {
        self.damaged.remove(&index);
    }

    fn list_header_words(&self, index: u32, generation: u64) -> [u64; 5] {
        [u64::from_le_bytes(*b"VOLDRCNT"), FORMAT_VERSION.into(), self.store_id, index.into(), generation]
    }

    /// The header lies within one sector, so that no write tears it.
    fn encode_header(&self, index: u32, generation: u64) -> Bytes {
        let mut header = self.list_header_words(index, generation).map(u64::to_le_bytes).concat();
        header.extend(compute_metadata_checksum(&header).to_le_bytes());
        Buffer::copy_from(&header).freeze()
    }

    /// Returns why `file` is not container `index` at `generation` or later, with `min_length` bytes.
    fn check_file(
        &self,
        file: &FileHandle,
        index: u32,
        generation: u64,
        min_length: u64,
    ) -> io::Result<Result<(), String>> {
        let length = file.get_length()?;
        if length < min_length {
            return Ok(Err(format!("it has {length} bytes instead of at least {min_length}")));
        }
        Ok(self.check_header(file.read_bytes(0, BLOCK_SIZE)?.to_vec(), index, generation))
    }

    fn check_header(&self, mut header: Vec<u8>, index: u32, generation: u64) -> Result<(), String> {
        let get_word = |header: &[u8], index: usize| u64::from_le_bytes(header.as_chunks().0[index]);
        let checksum = get_word(&header, 5);
        if check_metadata(&mut header[..40], checksum) == Integrity::Corrupt {
            return Err("its header is corrupt".to_owned());
        }
        let words: [u64; 5] = std::array::from_fn(|index| get_word(&header, index));
        if words != self.list_header_words(index, words[4]) {
            return Err("it is another container or belongs to another store".to_owned());
        }
        if words[4] < generation {
            return Err(format!("it is an older copy, of generation {} instead of {generation}", words[4]));
        }
        Ok(())
    }

    /// Opens a container at start-up, unless that has been done. Returns a description of its damage.
    pub fn open_container(
        &mut self,
        index: u32,
        generation: u64,
        allocator: &mut Allocator,
    ) -> Result<Option<String>, StoreError> {
        if self.intact.contains_key(&index) || self.is_damaged(index) {
            return Ok(None);
        }
        let (name, extents) = (get_file_name(index), self.get_extents(index));
        let used_extent_count = allocator.find_used_end(&extents).map(|end| u64::from(end - extents.start));
        let min_length = used_extent_count.map_or(0, |count| FIRST_EXTENT_OFFSET + count * EXTENT_BYTES);
        let result = match self.directory.open_file(&name, OpenMode::Existing) {
            Ok(file) => match retry_read(|| self.check_file(&file, index, generation, min_length)) {
                Ok(result) => result.map(|()| file),
                // The checksums of its pages and blocks still expose another or an older file.
                Err(error) => {
                    self.intact.insert(index, Container { file, generation });
                    self.written.insert(index);
                    return Ok(Some(format!("the next checkpoint rewrites the header of {name}: {error}")));
                }
            },
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err("it is missing".to_owned()),
            Err(error) => return Err(error.into()),
        };
        match result {
            Ok(file) => {
                self.intact.insert(index, Container { file, generation });
                Ok(None)
            }
            Err(reason) => {
                self.damaged.insert(index, generation);
                allocator.withdraw_extents(extents);
                Ok(Some(format!("{name} is damaged: {reason}")))
            }
        }
    }

    /// Makes the allocator agree with the files at start-up, which may have grown or shrunk since the last
    /// checkpoint. The log may need all the space that they hold.
    pub fn recover_free_space(&self, allocator: &mut Allocator) -> io::Result<()> {
        let held_bytes = self.measure_allocated_bytes()?;
        // A full XFS refuses to allocate a range that has its space, so no growth could take it over.
        if held_bytes >= allocator.get_backed_block_count() * BLOCK_BYTES + EXTENT_BYTES {
            self.punch_absent_extents(allocator)?;
        }
        self.reallocate_free_extents(allocator)?;
        // Another store of a full disk would take what this one has just returned.
        let mut extent_count = held_bytes.saturating_sub(self.measure_allocated_bytes()?) / EXTENT_BYTES;
        for (index, Container { file, .. }) in &self.intact {
            let (all_extents, mut step) = (self.get_extents(*index), MAX_GROWTH_EXTENTS);
            let previous_count = extent_count;
            while step.min(extent_count) > 0 {
                let Some(Range { start, end }) = allocator.list_absent_extents(&all_extents).next() else {
                    break;
                };
                let extents = start..end.min(start + step.min(extent_count) as u32);
                match file.allocate(self.get_byte_range(&extents)) {
                    Err(error) if is_disk_full(&error) => step = extents.len() as u64 / 2,
                    Err(error) => return Err(error),
                    Ok(()) => {
                        extent_count -= extents.len() as u64;
                        allocator.set_extents(extents, ExtentState::Free);
                    }
                }
            }
            if extent_count < previous_count {
                file.flush()?;
            }
        }
        Ok(())
    }

    fn measure_allocated_bytes(&self) -> io::Result<u64> {
        self.intact.values().map(|container| container.file.get_allocated_bytes()).sum()
    }

    fn punch_absent_extents(&self, allocator: &Allocator) -> io::Result<()> {
        for (index, Container { file, .. }) in &self.intact {
            let length = file.get_length()?;
            for extents in allocator.list_absent_extents(&self.get_extents(*index)) {
                let Range { start, end } = self.get_byte_range(&extents);
                if start < length {
                    punch_if_possible(file, start..end.min(length.next_multiple_of(BLOCK_BYTES)))?;
                }
            }
        }
        Ok(())
    }

    /// Allocates the free blocks again, because holes may have been punched in them. Those for which the disk has
    /// no space are given up.
    fn reallocate_free_extents(&self, allocator: &mut Allocator) -> io::Result<()> {
        let has_holes = self.directory.list_files()?.iter().any(|name| name == HOLES_FILE_NAME);
        for (index, Container { file, .. }) in &self.intact {
            let mut ranges = if has_holes {
                allocator.list_partial_extents(&self.get_extents(*index))
            } else {
                Vec::new()
            };
            ranges.extend(allocator.list_free_extents(&self.get_extents(*index)));
            if ranges.is_empty() {
                continue;
            }
            while let Some(extents) = ranges.pop() {
                match file.allocate(self.get_byte_range(&extents)) {
                    Ok(()) => {}
                    Err(error) if !is_disk_full(&error) => return Err(error),
                    Err(_) if extents.len() == 1 => self.punch_free_blocks(file, allocator, extents)?,
                    Err(_) => {
                        let middle = extents.start.midpoint(extents.end);
                        ranges.extend([middle..extents.end, extents.start..middle]);
                    }
                }
            }
            file.flush()?;
        }
        if has_holes && self.damaged.is_empty() && allocator.count_extents_with_holes() == 0 {
            // If the file stays, the next start only repeats this work.
            _ = self.directory.remove_file(HOLES_FILE_NAME);
        }
        Ok(())
    }

    /// Punches the free blocks of one extent. A full XFS also refuses to allocate a range that has its space.
    fn punch_free_blocks(
        &self,
        file: &FileHandle,
        allocator: &mut Allocator,
        extents: Range<u32>,
    ) -> io::Result<()> {
        let mut ranges = Vec::from_iter(
            allocator.take_holes(extents.start).into_iter().map(|run| self.get_run_range(run)),
        );
        if ranges.is_empty() {
            ranges.push(self.get_byte_range(&extents));
            allocator.set_extents(extents, ExtentState::Absent);
        }
        ranges.into_iter().try_for_each(|range| punch_if_possible(file, range))
    }

    fn get_run_range(&self, run: Range<Address>) -> Range<u64> {
        let offset = self.get_offset(run.start);
        offset..offset + (run.end - run.start) * BLOCK_BYTES
    }

    fn get_byte_range(&self, extents: &Range<u32>) -> Range<u64> {
        let offset = self.get_offset(u64::from(extents.start) * EXTENT_BLOCKS);
        offset..offset + extents.len() as u64 * EXTENT_BYTES
    }

    /// Returns the containers for the catalog, without those in `omitted`.
    pub fn describe_containers(&self, omitted: &[u32]) -> Vec<messages::Container> {
        let intact = self.intact.iter().map(|(index, container)| (*index, container.generation));
        let all = intact.chain(self.damaged.clone()).filter(|(index, _)| !omitted.contains(index));
        all.map(|(index, generation)| messages::Container { index, generation }).collect()
    }

    /// Writes `generation` to the header of each container that was written. Returns their files, which
    /// the caller flushes once these writes have completed.
    pub fn write_headers(&mut self, io: &mut Io, generation: u64) -> Vec<FileHandle> {
        let written = std::mem::take(&mut self.written);
        let write_header = |index| {
            let data = smallvec![self.encode_header(index, generation)];
            let container = self.intact.get_mut(&index).expect("only intact containers are written");
            container.generation = generation;
            let operation = Operation::Write { file: container.file.clone(), offset: 0, data };
            io.push_operation(Lane::Writeback, Purpose::ContainerSync, operation);
            container.file.clone()
        };
        written.into_iter().map(write_header).collect()
    }

    /// Checks that the written containers are still in the directory: an open file outlives its removal,
    /// but not a restart. Returns the number of requests.
    pub fn probe_files(&self, io: &mut Io) -> usize {
        for &index in &self.written {
            let operation = Operation::Open {
                directory: self.directory.clone(),
                name: get_file_name(index),
                mode: OpenMode::Existing,
            };
            io.push_operation(Lane::Writeback, Purpose::ContainerProbe { index }, operation);
        }
        self.written.len()
    }

    /// Stops using a container whose file was removed. No writeback may be pending.
    pub fn abandon_container(&mut self, io: &mut Io, allocator: &mut Allocator, index: u32) {
        let Some(Container { file, generation }) = self.intact.remove(&index) else { return };
        self.damaged.insert(index, generation);
        self.written.remove(&index);
        allocator.withdraw_extents(self.get_extents(index));
        let extents = self.get_extents(index);
        if let Some(resize) = self.resize.as_mut().filter(|resize| extents.contains(&resize.extents.start)) {
            resize.steps.truncate(1);
            resize.is_growth = false;
        }
        io.push_operation(Lane::Writeback, Purpose::ContainerClose, Operation::Close { file });
    }

    pub fn is_full(&self) -> bool {
        self.growth_retry_time.is_some()
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let is_punching = self.punchable_extent_count > 0 || self.block_punching == BlockPunching::Paced;
        let pause_end = self.punch_pacer.get_pause_end().filter(|_| is_punching);
        let deadlines = [
            self.growth_retry_time,
            self.surplus_period.map(|(end, _)| end),
            pause_end,
            self.block_punching.get_start_time(),
        ];
        deadlines.into_iter().flatten().min().filter(|_| self.resize.is_none())
    }

    /// Starts to grow or shrink the containers. If `is_disk_full`, a surplus is given back at once, and
    /// also the free blocks of partly used extents.
    pub fn balance_space(
        &mut self,
        io: &mut Io,
        allocator: &mut Allocator,
        balance: SpaceBalance,
        is_disk_full: bool,
    ) {
        match balance {
            SpaceBalance::Deficit { extent_count } => {
                (self.surplus_period, self.punchable_extent_count, self.block_punching) =
                    (None, 0, BlockPunching::Off);
                if self.resize.is_none() && self.growth_retry_time.is_none_or(|time| time <= io.now) {
                    self.start_growth(io, allocator, extent_count.min(self.max_growth_extents));
                }
            }
            SpaceBalance::Surplus { extent_count, block_count } => {
                self.growth_retry_time = None;
                if is_disk_full {
                    self.block_punching = BlockPunching::Urgent;
                }
                let (end, lowest_count) =
                    self.surplus_period.unwrap_or((io.now + SURPLUS_PERIOD, extent_count));
                self.surplus_period = (extent_count > 0).then_some((end, lowest_count.min(extent_count)));
                if io.now >= end {
                    self.punchable_extent_count = lowest_count;
                    self.surplus_period =
                        (extent_count > 0).then_some((io.now + SURPLUS_PERIOD, extent_count));
                }
                self.punchable_extent_count =
                    if is_disk_full { extent_count } else { self.punchable_extent_count.min(extent_count) };
                if self.resize.is_none() && self.punchable_extent_count > 0 {
                    self.start_punch(io, allocator, is_disk_full);
                }
                // Holes that return no space would only take their blocks out of use.
                let block_count = if self.directory.can_free_single_blocks() { block_count } else { 0 };
                if self.resize.is_none()
                    && let Some(extent) = self.block_punching.poll_extent(io.now, allocator, block_count)
                {
                    self.start_block_punch(io, allocator, extent);
                }
            }
        }
    }

    /// Gives one free extent back in each `RETRY_DELAY`, and lets no growth take its space again meanwhile.
    pub fn return_spare_extent(&mut self, io: &mut Io, allocator: &mut Allocator) {
        if self.resize.is_none() && io.now >= self.punch_retry_time {
            (self.punch_retry_time, self.growth_retry_time) =
                (io.now + RETRY_DELAY, Some(io.now + 2 * RETRY_DELAY));
            self.punchable_extent_count = self.punchable_extent_count.max(1);
            self.start_punch(io, allocator, true);
        }
    }

    fn start_growth(&mut self, io: &mut Io, allocator: &Allocator, extent_count: u64) {
        let container_limit = (ADDRESS_LIMIT / EXTENT_BLOCKS) as u32 / self.extent_count;
        let absent_extents = (0..container_limit)
            .filter(|index| !self.is_damaged(*index))
            .find_map(|index| allocator.list_absent_extents(&self.get_extents(index)).next());
        let Some(Range { start, end }) = absent_extents else {
            self.growth_retry_time = Some(io.now + SURPLUS_PERIOD);
            return;
        };
        let file = self.intact.get(&(start / self.extent_count)).map(|container| container.file.clone());
        let mut steps = VecDeque::new();
        if file.is_none() {
            use ResizeStep::*;
            steps.extend([Open, Truncate, WriteHeader, SyncDirectory]);
        }
        steps.extend([ResizeStep::Allocate, ResizeStep::Flush]);
        let extents = start..end.min(start + extent_count as u32);
        self.start_step(io, Resize { extents, is_growth: true, file, steps });
    }

    fn start_punch(&mut self, io: &mut Io, allocator: &mut Allocator, is_disk_full: bool) {
        let limit = self.punch_pacer.poll_extent_limit(io.now, !is_disk_full && io.disk.has_host_io(io.now));
        let Some(Range { start, end }) = allocator.get_last_free_extents().filter(|_| limit > 0) else {
            return;
        };
        self.punch_pacer.start_punch(io.now);
        let index = (end - 1) / self.extent_count;
        let extent_count = self.punchable_extent_count.min(limit) as u32;
        let extents = start.max(self.get_extents(index).start).max(end.saturating_sub(extent_count))..end;
        self.punchable_extent_count -= extents.len() as u64;
        allocator.set_extents(extents.clone(), ExtentState::Absent);
        // A later growth flushes the file before these extents are used again.
        let (file, steps) = (Some(self.intact[&index].file.clone()), [ResizeStep::PunchHole].into());
        self.start_step(io, Resize { extents, is_growth: false, file, steps });
    }

    fn start_block_punch(&mut self, io: &mut Io, allocator: &mut Allocator, extent: u32) {
        let is_paced = self.block_punching == BlockPunching::Paced && io.disk.has_host_io(io.now);
        if self.punch_pacer.poll_extent_limit(io.now, is_paced) == 0 || io.now < self.punch_retry_time {
            return;
        }
        self.punch_pacer.start_punch(io.now);
        let steps = match self.has_holes_file {
            true => (allocator.take_holes(extent).into_iter())
                .map(|Range { start, end }| ResizeStep::PunchBlocks { start, end })
                .collect(),
            false => [ResizeStep::CreateHolesFile, ResizeStep::SyncHolesFile].into(),
        };
        let file = Some(self.intact[&(extent / self.extent_count)].file.clone());
        self.start_step(io, Resize { extents: extent..extent + 1, is_growth: false, file, steps });
    }

    fn start_step(&mut self, io: &mut Io, resize: Resize) {
        let index = resize.extents.start / self.extent_count;
        let range = self.get_byte_range(&resize.extents);
        let directory = self.directory.clone();
        let operation = match (resize.steps[0], resize.file.clone()) {
            (ResizeStep::Open, _) | (_, None) => {
                Operation::Open { directory, name: get_file_name(index), mode: OpenMode::CreateIfMissing }
            }
            (ResizeStep::Truncate, Some(file)) => Operation::SetLength { file, length: 0 },
            (ResizeStep::WriteHeader, Some(file)) => {
                Operation::Write { file, offset: 0, data: smallvec![self.encode_header(index, 0)] }
            }
            (ResizeStep::CreateHolesFile, Some(_)) => Operation::Open {
                directory,
                name: HOLES_FILE_NAME.to_owned(),
                mode: OpenMode::CreateIfMissing,
            },
            (ResizeStep::PunchBlocks { start, end }, Some(file)) => {
                Operation::PunchHole { file, range: self.get_run_range(start..end) }
            }
            (ResizeStep::SyncDirectory | ResizeStep::SyncHolesFile, Some(_)) => {
                Operation::SyncDirectory { directory }
            }
            (ResizeStep::Allocate, Some(file)) => Operation::Allocate { file, range },
            (ResizeStep::PunchHole, Some(file)) => Operation::PunchHole { file, range },
            (ResizeStep::Flush, Some(file)) => Operation::Flush { file },
        };
        // A wait for the budget would count as the duration of the punch.
        io.push_operation(Lane::Writeback, Purpose::ContainerResize, operation);
        self.resize = Some(resize);
    }

    pub fn handle_resize_result(
        &mut self,
        io: &mut Io,
        allocator: &mut Allocator,
        result: io::Result<Output>,
    ) -> io::Result<()> {
        let mut resize = self.resize.take().expect("a resize is in flight");
        let step = resize.steps.pop_front().expect("a step is in flight");
        if !resize.is_growth && resize.steps.is_empty() {
            self.punch_pacer.finish_punch(io.now);
        }
        match result {
            Ok(Output::File(file)) => resize.file = Some(file),
            Ok(_) => self.has_holes_file |= step == ResizeStep::SyncHolesFile,
            // A later growth takes whole extents back, and the next start all blocks.
            Err(error) if !resize.is_growth && is_punch_refused(&error) => {
                if matches!(step, ResizeStep::CreateHolesFile | ResizeStep::SyncHolesFile) {
                    resize.steps.clear();
                    self.punch_retry_time = io.now + RETRY_DELAY;
                }
            }
            Err(error)
                if resize.is_growth
                    && error.kind() == io::ErrorKind::ResourceBusy
                    && step != ResizeStep::Flush =>
            {
                self.growth_retry_time = Some(io.now + RETRY_DELAY);
                return Ok(());
            }
            Err(error) if is_disk_full(&error) && step != ResizeStep::Flush => {
                self.max_growth_extents = (resize.extents.len() as u64 / 2).max(1);
                if resize.extents.len() == 1 {
                    self.growth_retry_time = Some(io.now + RETRY_DELAY);
                }
                return Ok(());
            }
            Err(error) => return Err(error),
        }
        if !resize.steps.is_empty() {
            self.start_step(io, resize);
        } else if let (true, Some(file)) = (resize.is_growth, resize.file) {
            self.intact
                .entry(resize.extents.start / self.extent_count)
                .or_insert(Container { file, generation: 0 });
            allocator.set_extents(resize.extents, ExtentState::Free);
            self.max_growth_extents = (self.max_growth_extents * 2).min(MAX_GROWTH_EXTENTS);
            self.growth_retry_time = None;
        }
        Ok(())
    }
}
