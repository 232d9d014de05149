//! The write-ahead log: two files, which the generations use in turn.
//!
//! Invariants:
//! - A frame is written only after its predecessor is durable. So a frame proves that all earlier ones
//!   were complete.
//! - A file is reused only after a durable checkpoint covers its generation.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use voldrain_disk_io::{Buffer, FileHandle, Operation, Output, WriteData};
use voldrain_storage::{LogIndex, StoreEvent};
use voldrain_types::{ReplicaId, Timestamp, VolumeId};

use crate::StoreConfig;
use crate::depth::{DepthFactor, MAX_DEPTH_FACTOR};
use crate::format::BLOCK_BYTES;
use crate::format::frame::{FrameHeader, FrameKind, get_prefix_bytes};
use crate::format::messages::{Action, LogRecord, append_message};
use crate::io::{Io, Lane, Purpose, RETRY_DELAY, is_disk_full};

pub const FILE_NAMES: [&str; 2] = ["journal-0", "journal-1"];
/// A file grows by written zeros, so that a frame changes no file system metadata.
const GROWTH_BYTES: u64 = 256 << 10;
/// Holds any write that does not bypass the log, so that overwrites go on when the disk is full.
pub const MIN_FILE_BYTES: u64 = 2 * GROWTH_BYTES;
const MAX_BACKLOG_FRAMES: u64 = 3;
const URGENT_GROWTH_BYTES: u64 = 2 << 20;
/// Room for the padding of a record's frame, and for the frame that ends the generation.
const SLACK_BYTES: u64 = 4 * BLOCK_BYTES;

/// A change whose submitter waits for it to be durable.
#[derive(Clone, Copy, Debug)]
pub struct Acknowledgement {
    pub replica: ReplicaId,
    pub volume: VolumeId,
    pub index: LogIndex,
}

/// The position of a frame in the log.
#[derive(Clone, Copy, Debug)]
pub struct LogPosition {
    pub generation: u64,
    pub number: u64,
    pub offset: u64,
}

impl LogPosition {
    pub fn get_file_index(self) -> usize {
        (self.generation % 2) as usize
    }

    /// Returns the position after a frame of `size_bytes` at this one.
    pub fn get_successor(self, size_bytes: u64, is_last: bool) -> Self {
        match is_last {
            true => Self { generation: self.generation + 1, number: self.number + 1, offset: 0 },
            false => Self { number: self.number + 1, offset: self.offset + size_bytes, ..self },
        }
    }
}

#[derive(Default)]
struct FrameContent {
    descriptor: Vec<u8>,
    data: Vec<Bytes>,
    data_bytes: u64,
    acknowledgements: Vec<Acknowledgement>,
    /// When the first write of a host was added, and the number of those writes.
    host_writes: Option<(Timestamp, u32)>,
    advances_position: bool,
}

impl FrameContent {
    /// Returns an empty frame with the same allocations.
    fn into_empty(mut self) -> Self {
        self.descriptor.clear();
        self.acknowledgements.clear();
        let Self { descriptor, data, acknowledgements, .. } = self;
        debug_assert!(data.is_empty(), "the write has taken the data");
        Self { descriptor, data, acknowledgements, ..Self::default() }
    }

    fn get_size_bytes(&self) -> u64 {
        get_prefix_bytes(self.descriptor.len()) + self.data_bytes
    }
}

struct ClosedFrame {
    position: LogPosition,
    is_last: bool,
    content: FrameContent,
}

struct LogFile {
    handle: FileHandle,
    /// Frames may be written below this offset.
    length: u64,
    /// The length after the resize in flight.
    resized_length: Option<u64>,
}

pub struct Log {
    store_id: u64,
    files: [LogFile; 2],
    /// The position of the open frame.
    head: LogPosition,
    open_frame: FrameContent,
    /// The allocations of a small finished frame, for the next open one.
    spare_frame: FrameContent,
    /// When the open frame must be written, if it has a reason to be.
    write_time: Option<Timestamp>,
    /// The first one is in flight since `write_start_time`, if that is set.
    closed_frames: VecDeque<ClosedFrame>,
    write_start_time: Option<Timestamp>,
    depth_factor: DepthFactor,
    closed_bytes: u64,
    /// The largest size of a record that found no room since the last resize.
    required_bytes: u64,
    /// A decaying maximum of the size of recent generations.
    recent_generation_bytes: u64,
    growth_retry_time: Option<Timestamp>,
    zeros: Option<Bytes>,
    max_frame_bytes: u64,
    pub max_generation_bytes: u64,
    commit_write_delay: Duration,
    pub sync_count: u64,
    /// The number of the first frame that was not found by the first recovery after the latest host's write. Each
    /// recovery adds a frame, with which an image would otherwise reach a position that it lacks.
    pub recovered_frame_end: u64,
    /// The store has lacked its position, so its replicas have marks, and later frames may count towards that position.
    pub has_missed_position: bool,
    /// The number after that of the latest durable frame with a host's write, since the log was opened. After a missed
    /// position a catch-up counts too, because an idle store would otherwise miss it at each start.
    pub written_frame_end: u64,
}

impl Log {
    pub fn new(
        store_id: u64,
        files: [(FileHandle, u64); 2],
        head: LogPosition,
        config: &StoreConfig,
    ) -> Self {
        Self {
            store_id,
            recent_generation_bytes: files[0].1.min(files[1].1) / 2,
            files: files.map(|(handle, length)| LogFile { handle, length, resized_length: None }),
            head,
            open_frame: FrameContent::default(),
            spare_frame: FrameContent::default(),
            write_time: None,
            closed_frames: VecDeque::new(),
            write_start_time: None,
            depth_factor: DepthFactor::default(),
            closed_bytes: 0,
            required_bytes: 0,
            growth_retry_time: None,
            zeros: None,
            max_frame_bytes: config.max_frame_bytes,
            max_generation_bytes: config.get_max_generation_bytes(),
            commit_write_delay: config.commit_write_delay,
            sync_count: 0,
            recovered_frame_end: head.number,
            has_missed_position: false,
            written_frame_end: 0,
        }
    }

    /// Returns a file, and the size of a prefix that it keeps when it shrinks.
    pub fn get_permanent_prefix(&self) -> (FileHandle, u64) {
        (self.files[0].handle.clone(), self.files[0].length.min(MIN_FILE_BYTES))
    }

    pub fn get_head(&self) -> LogPosition {
        self.head
    }

    /// Returns the number of the first frame that is not durable.
    pub fn get_durable_frame_end(&self) -> u64 {
        self.closed_frames.front().map_or(self.head.number, |frame| frame.position.number)
    }

    /// Returns the size of the current generation.
    pub fn get_generation_bytes(&self) -> u64 {
        self.head.offset + self.open_frame.descriptor.len() as u64 + self.open_frame.data_bytes
    }

    /// Returns the size of the records that are not durable.
    pub fn get_backlog_bytes(&self) -> u64 {
        self.closed_bytes + self.open_frame.data_bytes
    }

    /// Returns by how much the limits on the work that hosts wait for exceed their nominal values.
    pub fn get_depth_factor(&self, now: Timestamp) -> u64 {
        let write_age = now.saturating_sub(self.write_start_time.unwrap_or(now));
        self.depth_factor.compute_factor(write_age, self.get_backlog_bytes())
    }

    /// Whether the records that are not being written fill a frame, so that busy replicas must wait.
    pub fn has_full_frame(&self, now: Timestamp) -> bool {
        let waiting_frames = self.closed_frames.iter().skip(usize::from(self.write_start_time.is_some()));
        let closed_bytes: u64 = waiting_frames.map(|frame| frame.content.get_size_bytes()).sum();
        !self.is_idle()
            && closed_bytes + self.open_frame.get_size_bytes()
                >= self.max_frame_bytes * self.get_depth_factor(now)
    }

    /// Whether all replicas must wait. They then take turns, whereas the log is written in order of arrival.
    pub fn has_full_backlog(&self, now: Timestamp) -> bool {
        self.get_backlog_bytes() > MAX_BACKLOG_FRAMES * self.max_frame_bytes * self.get_depth_factor(now)
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.length).sum()
    }

    pub fn is_idle(&self) -> bool {
        self.closed_frames.is_empty() && self.write_time.is_none()
    }

    pub fn is_growth_refused(&self) -> bool {
        self.growth_retry_time.is_some()
    }

    /// Whether a record of `size_bytes` fits in the current file. If not, the file grows.
    pub fn reserve_room(&mut self, size_bytes: u64) -> bool {
        let has_room = self.get_generation_bytes() + size_bytes + SLACK_BYTES
            <= self.files[self.head.get_file_index()].length;
        if !has_room {
            self.required_bytes = self.required_bytes.max(size_bytes);
        }
        has_room
    }

    /// Without `acknowledgement`, the record waits a while to share a frame with others.
    pub fn append_record<'a>(
        &mut self,
        now: Timestamp,
        record: &LogRecord,
        data: impl Iterator<Item = &'a Bytes>,
        acknowledgement: Option<Acknowledgement>,
        is_host_write: bool,
    ) {
        let frame = &mut self.open_frame;
        append_message(record, &mut frame.descriptor);
        for part in data {
            frame.data_bytes += part.len() as u64;
            frame.data.push(part.clone());
        }
        if is_host_write {
            frame.host_writes.get_or_insert((now, 0)).1 += 1;
        }
        frame.advances_position |= matches!(record.action, Some(Action::Append(_)))
            || self.has_missed_position
                && matches!(record.action, Some(Action::Skip(_) | Action::ClearLostRecords(_)));
        frame.acknowledgements.extend(acknowledgement);
        self.write_time = match acknowledgement {
            Some(_) => Some(Timestamp::ZERO),
            None => self.write_time.or(Some(now + self.commit_write_delay)),
        };
        if frame.get_size_bytes() >= self.max_frame_bytes * MAX_DEPTH_FACTOR {
            self.close_frame(false);
        }
    }

    /// Makes the open frame due, even if it is empty.
    pub fn request_frame(&mut self) {
        self.write_time = Some(Timestamp::ZERO);
    }

    fn close_frame(&mut self, is_last: bool) {
        let content = std::mem::replace(&mut self.open_frame, std::mem::take(&mut self.spare_frame));
        let position = self.head;
        self.head = position.get_successor(content.get_size_bytes(), is_last);
        self.closed_bytes += content.data_bytes;
        self.closed_frames.push_back(ClosedFrame { position, is_last, content });
        self.write_time = None;
    }

    /// Ends the generation. The previous one must be covered by a durable checkpoint.
    pub fn end_generation(&mut self) {
        self.recent_generation_bytes = self.get_generation_bytes().max(self.recent_generation_bytes / 8 * 7);
        self.close_frame(true);
    }

    pub fn start_requests(&mut self, io: &mut Io) {
        if self.closed_frames.is_empty() && self.write_time.is_some_and(|time| time <= io.now) {
            self.close_frame(false);
        }
        self.start_write(io);
        self.start_growth(io);
    }

    fn start_write(&mut self, io: &mut Io) {
        let Some(ClosedFrame { position, is_last, content }) =
            self.closed_frames.front_mut().filter(|_| self.write_start_time.is_none())
        else {
            return;
        };
        // Only records without data may lie beyond the file's length.
        let (file, end) =
            (&mut self.files[position.get_file_index()], position.offset + content.get_size_bytes());
        if end > file.length && file.resized_length.is_some() {
            return;
        }
        file.length = file.length.max(end);
        let header = FrameHeader {
            kind: FrameKind::Log,
            store_id: self.store_id,
            generation: position.generation,
            number: position.number,
            is_last: *is_last,
            is_partial: false,
            data_block_count: (content.data_bytes / BLOCK_BYTES) as u32,
        };
        let prefix = header.encode_prefix(&content.descriptor, &io.pool);
        let data: WriteData = [prefix].into_iter().chain(content.data.drain(..)).collect();
        let operation = Operation::WriteDurably { file: file.handle.clone(), offset: position.offset, data };
        let lane = if content.host_writes.is_some() { Lane::HostWrite } else { Lane::OtherLogWrite };
        io.push_operation(lane, Purpose::LogFrame, operation);
        self.write_start_time = Some(io.now);
    }

    pub fn finish_write(&mut self, io: &Io, events: &mut VecDeque<StoreEvent>) {
        let ClosedFrame { position, mut content, .. } =
            self.closed_frames.pop_front().expect("a frame is in flight");
        if content.advances_position {
            self.written_frame_end = position.number + 1;
        }
        if let Some((added_at, write_count)) = content.host_writes {
            io.disk.record_host_writes(io.now.saturating_sub(added_at), write_count);
        }
        let start_time = self.write_start_time.take().expect("a frame is in flight");
        self.depth_factor.record_frame(io.now.saturating_sub(start_time), content.get_size_bytes());
        self.closed_bytes -= content.data_bytes;
        self.sync_count += 1;
        // One event for each replica is enough.
        content
            .acknowledgements
            .sort_unstable_by_key(|acknowledgement| (acknowledgement.replica, acknowledgement.index));
        for acknowledgements in
            content.acknowledgements.chunk_by(|a, b| (a.replica, a.volume) == (b.replica, b.volume))
        {
            let Acknowledgement { replica, volume, index } = acknowledgements[acknowledgements.len() - 1];
            events.push_back(StoreEvent::ReplicaDurable { replica, volume, index });
        }
        if content.descriptor.capacity() <= BLOCK_BYTES as usize {
            self.spare_frame = content.into_empty();
        }
    }

    /// Keeps both files well ahead of the current generation, the current one first.
    fn start_growth(&mut self, io: &mut Io) {
        if self.files.iter().any(|file| file.resized_length.is_some())
            || self.growth_retry_time.is_some_and(|time| io.now < time)
        {
            return;
        }
        self.growth_retry_time = None;
        let (used_bytes, current_index) = (self.get_generation_bytes(), self.head.get_file_index());
        let expected_bytes = used_bytes + (used_bytes / 2).max(GROWTH_BYTES / 2);
        let expected_length = expected_bytes.min(self.max_generation_bytes) + SLACK_BYTES;
        let required_length = used_bytes + std::mem::take(&mut self.required_bytes) + SLACK_BYTES;
        let factor = self.get_depth_factor(io.now);
        let (file_index, size_bytes) = if self.files[current_index].length < required_length {
            (
                current_index,
                (required_length - self.files[current_index].length)
                    .max(used_bytes)
                    .min(URGENT_GROWTH_BYTES * factor),
            )
        } else if let Some(index) = [current_index, 1 - current_index]
            .into_iter()
            .find(|index| self.files[*index].length < expected_length)
        {
            (index, (expected_length - self.files[index].length).min(self.max_frame_bytes * (factor - 1)))
        } else {
            return;
        };
        let file = &mut self.files[file_index];
        let remaining_bytes =
            (self.max_generation_bytes + SLACK_BYTES).max(required_length).saturating_sub(file.length);
        let size_bytes = size_bytes.max(GROWTH_BYTES).min(remaining_bytes).next_multiple_of(BLOCK_BYTES);
        let zeros = self.zeros.get_or_insert_with(|| Buffer::new_zeroed(GROWTH_BYTES as usize).freeze());
        let data = (0..size_bytes)
            .step_by(GROWTH_BYTES as usize)
            .map(|offset| zeros.slice(..(size_bytes - offset).min(GROWTH_BYTES) as usize));
        let operation =
            Operation::WriteDurably { file: file.handle.clone(), offset: file.length, data: data.collect() };
        file.resized_length = Some(file.length + size_bytes);
        io.push_operation(Lane::Writeback, Purpose::LogResize { file_index }, operation);
    }

    /// Shortens the file that the current generation does not use, if it is far longer than needed. A
    /// durable checkpoint must cover its generation.
    pub fn shrink_unused_file(&mut self, io: &mut Io) {
        let file_index = 1 - self.head.get_file_index();
        let length = (2 * self.recent_generation_bytes.max(self.get_generation_bytes()))
            .max(MIN_FILE_BYTES)
            .next_multiple_of(GROWTH_BYTES);
        let file = &mut self.files[file_index];
        if file.resized_length.is_none() && file.length > 2 * length {
            (file.length, file.resized_length) = (length, Some(length));
            let operation = Operation::SetLength { file: file.handle.clone(), length };
            io.push_operation(Lane::Writeback, Purpose::LogResize { file_index }, operation);
        }
    }

    pub fn finish_resize(
        &mut self,
        now: Timestamp,
        file_index: usize,
        result: io::Result<Output>,
    ) -> io::Result<()> {
        let file = &mut self.files[file_index];
        let length = file.resized_length.take().expect("a resize is in flight");
        match result {
            Ok(_) => file.length = length,
            Err(error) if is_disk_full(&error) => self.growth_retry_time = Some(now + RETRY_DELAY),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let is_resizing = self.files.iter().any(|file| file.resized_length.is_some());
        let write_time = self.write_time.filter(|_| self.closed_frames.is_empty());
        write_time.into_iter().chain(self.growth_retry_time.filter(|_| !is_resizing)).min()
    }
}
