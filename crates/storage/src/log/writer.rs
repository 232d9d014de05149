//! Groups records into frames and assigns the frames to segments. Only `FrameWrite` does I/O.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use super::frame::{FrameIdentity, encode_frame, get_frame_length};
use super::{LogRecord, LogStart, RecoveredLog, Segment, get_segment_name};
use crate::error::add_context;
use crate::{File, LogIndex, StoreConfig};

#[derive(Default)]
struct Batch {
    records: Vec<LogRecord>,
    payload_length: usize,
    last_index: LogIndex,
    needs_sync: bool,
    is_sealed: bool,
    /// Whether the frame waits for `fill_reservation` to append its last record.
    is_reserved: bool,
}

/// The position of a record in a frame that has not started.
pub struct Reservation {
    frame: u64,
    data_bytes: u64,
}

#[derive(Default)]
pub struct LogWriter {
    max_frame_bytes: u64,
    run: u64,
    segments: Vec<Segment>,
    segment_index: usize,
    offset: u64,
    /// The frames after `started_frame`.
    batches: VecDeque<Batch>,
    /// The encoded size of the records that are queued or being written.
    queued_bytes: u64,
    last_index: LogIndex,
    durable_index: LogIndex,
    started_frame: u64,
    durable_frame: u64,
    checkpointed_frame: u64,
    is_writing: bool,
    /// The space of all frames that were replayed or started.
    total_bytes: u64,
    /// The encoding buffer, which each `FrameWrite` borrows.
    storage: Vec<u8>,
}

impl LogWriter {
    pub fn new(config: &StoreConfig, last_frame: u64, run: u64) -> Self {
        Self {
            max_frame_bytes: config.max_frame_bytes,
            run,
            started_frame: last_frame,
            durable_frame: last_frame,
            checkpointed_frame: last_frame,
            ..Self::default()
        }
    }

    pub(super) fn resume_after(&mut self, log: RecoveredLog) {
        self.segments = log.segments;
        for location in log.frames {
            let length = location.header.get_frame_length() as u64;
            self.total_bytes += length;
            self.segments[location.segment_index].last_frame = location.header.get_identity().number;
            (self.segment_index, self.offset) = (location.segment_index, location.offset + length);
        }
        (self.started_frame, self.durable_frame) = (log.last_frame, log.last_frame);
    }

    pub fn get_last_index(&self) -> LogIndex {
        self.last_index
    }

    pub fn get_durable_index(&self) -> LogIndex {
        self.durable_index
    }

    /// Returns the number of the frame that holds the last record.
    pub fn get_last_frame(&self) -> u64 {
        self.started_frame + self.batches.len() as u64
    }

    /// Returns the number of the frame that takes the next record.
    pub fn get_open_frame(&self) -> u64 {
        self.get_last_frame() + u64::from(self.batches.back().is_none_or(|batch| batch.is_sealed))
    }

    pub fn get_durable_frame(&self) -> u64 {
        self.durable_frame
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn append_record(&mut self, record: LogRecord, needs_sync: bool) -> LogIndex {
        let (size, max_frame_bytes) = (record.get_encoded_size(), self.max_frame_bytes);
        self.queued_bytes += size as u64;
        let batch = self.add_index();
        batch.records.push(record);
        batch.payload_length += size;
        batch.needs_sync |= needs_sync;
        batch.is_sealed = batch.payload_length as u64 >= max_frame_bytes;
        self.last_index
    }

    /// Ends the last frame with a record that `fill_reservation` supplies once its `data_bytes` are in a
    /// replica file.
    pub fn reserve_record(&mut self, data_bytes: u64) -> Reservation {
        let batch = self.add_index();
        (batch.needs_sync, batch.is_sealed, batch.is_reserved) = (true, true, true);
        self.queued_bytes += data_bytes;
        self.count_bypassed_bytes(data_bytes);
        Reservation { frame: self.get_last_frame(), data_bytes }
    }

    /// Counts data in replica files as log, because a restart reads it.
    pub fn count_bypassed_bytes(&mut self, data_bytes: u64) {
        self.total_bytes += data_bytes;
    }

    pub fn fill_reservation(&mut self, reservation: Reservation, record: LogRecord) {
        let size = record.get_encoded_size();
        self.queued_bytes = self.queued_bytes + size as u64 - reservation.data_bytes;
        let batch = &mut self.batches[(reservation.frame - self.started_frame - 1) as usize];
        batch.records.push(record);
        batch.payload_length += size;
        batch.is_reserved = false;
    }

    /// Assigns the next `LogIndex` to the open frame, and returns that frame.
    fn add_index(&mut self) -> &mut Batch {
        if self.get_open_frame() > self.get_last_frame() {
            self.batches.push_back(Batch::default());
        }
        let batch = self.batches.back_mut().expect("a batch was just added");
        self.last_index.0 += 1;
        batch.last_index = self.last_index;
        batch
    }

    /// Queues a synced frame without records.
    pub fn append_empty_frame(&mut self) {
        self.batches.push_back(Batch { last_index: self.last_index, needs_sync: true, ..Batch::default() });
    }

    /// Makes sure that frame `number` becomes durable.
    pub fn request_sync(&mut self, number: u64) {
        if number <= self.durable_frame {
            return;
        }
        match self.batches.back_mut() {
            Some(batch) => batch.needs_sync = true,
            None if !self.is_writing => self.append_empty_frame(),
            // The caller asks again if the frame in flight turns out to be unsynced.
            None => {}
        }
    }

    /// Ends the last frame, and returns the position after it.
    pub fn seal_frame(&mut self) -> LogStart {
        if let Some(batch) = self.batches.back_mut() {
            batch.is_sealed = true;
        }
        LogStart { last_frame: self.get_last_frame(), run: self.run }
    }

    /// Whether the only queued frame needs no sync and has room for more records.
    pub fn can_delay_write(&self) -> bool {
        self.batches.front().is_some_and(|batch| !batch.needs_sync && !batch.is_sealed)
            && self.batches.len() == 1
    }

    pub fn start_write(&mut self) -> Option<FrameWrite> {
        if self.is_writing {
            return None;
        }
        let batch = self.batches.pop_front_if(|batch| !batch.is_reserved)?;
        let length = get_frame_length(batch.payload_length) as u64;
        let mut unsynced_file = None;
        // Without a free segment the current one grows, which makes syncs slower but never stalls them.
        if self.offset > 0
            && self.offset + length > self.segments[self.segment_index].length
            && let Some(free_index) = (0..self.segments.len()).find(|index| self.is_segment_free(*index))
        {
            unsynced_file = (self.durable_frame < self.started_frame)
                .then(|| self.segments[self.segment_index].file.clone());
            (self.segment_index, self.offset) = (free_index, 0);
        }
        let offset = self.offset;
        self.is_writing = true;
        self.started_frame += 1;
        self.offset += length;
        self.total_bytes += length;
        let segment = &mut self.segments[self.segment_index];
        segment.last_frame = self.started_frame;
        segment.length = segment.length.max(self.offset);
        Some(FrameWrite {
            unsynced_file,
            file: segment.file.clone(),
            segment_index: self.segment_index,
            offset,
            identity: FrameIdentity {
                number: self.started_frame,
                run: self.run,
                durable_number: self.durable_frame,
            },
            batch,
            storage: std::mem::take(&mut self.storage),
        })
    }

    /// Returns whether the frame was synced.
    pub fn finish_write(&mut self, write: FrameWrite) -> bool {
        self.is_writing = false;
        self.storage = write.storage;
        self.queued_bytes -= write.batch.payload_length as u64;
        if write.batch.needs_sync {
            self.durable_frame = write.identity.number;
            self.durable_index = write.batch.last_index;
        }
        write.batch.needs_sync
    }

    fn is_segment_free(&self, index: usize) -> bool {
        index != self.segment_index && self.segments[index].last_frame <= self.checkpointed_frame
    }

    pub fn get_segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Whether the current segment is half full and none is free.
    pub fn needs_segment(&self) -> bool {
        self.offset * 2 >= self.segments[self.segment_index].length
            && !(0..self.segments.len()).rev().any(|index| self.is_segment_free(index))
    }

    pub fn add_segment(&mut self, segment: Segment) {
        self.segments.push(segment);
    }

    /// Removes the last segment if it is free and the others have `retained_bytes` of space.
    pub fn remove_surplus_segment(&mut self, retained_bytes: u64) -> Option<Segment> {
        let last_index = self.segments.len() - 1;
        let other_bytes: u64 = self.segments[..last_index].iter().map(|segment| segment.length).sum();
        let is_surplus = self.is_segment_free(last_index) && other_bytes >= retained_bytes;
        self.segments.pop_if(|_| is_surplus)
    }

    pub fn release_frames(&mut self, last_frame: u64) {
        self.checkpointed_frame = last_frame;
    }
}

/// The write of one frame.
pub struct FrameWrite {
    /// The previous segment, if it has unsynced frames.
    unsynced_file: Option<Arc<dyn File>>,
    file: Arc<dyn File>,
    segment_index: usize,
    offset: u64,
    identity: FrameIdentity,
    batch: Batch,
    storage: Vec<u8>,
}

impl FrameWrite {
    pub fn write_frame(&mut self, salt: u64) -> io::Result<()> {
        let records = std::mem::take(&mut self.batch.records);
        let frame = encode_frame(
            &mut self.storage,
            salt,
            self.offset,
            self.identity,
            &records,
            self.batch.payload_length,
        );
        let has_unsynced_predecessor = self.identity.durable_number + 1 < self.identity.number;
        (self.unsynced_file.take().map_or(Ok(()), |file| file.sync_data()))
            .and_then(|()| match (self.batch.needs_sync, has_unsynced_predecessor) {
                (true, false) => self.file.write_durably_at(frame, self.offset),
                (true, true) => self.file.write_at(frame, self.offset).and_then(|()| self.file.sync_data()),
                (false, _) => self.file.write_at(frame, self.offset),
            })
            .map_err(|error| add_context("write", &get_segment_name(self.segment_index))(error))
    }
}
