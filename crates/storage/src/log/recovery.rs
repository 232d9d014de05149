//! Finds the frames to replay, and tells a torn end of the log from corruption.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use super::frame::{FrameHeader, decode_records};
use super::segment::CHUNK_BYTES;
use super::{LogRecord, LogStart, LogWriter, Segment, get_segment_name};
use crate::StoreError;
use crate::disk::{Disk, FORMAT_VERSION};
use crate::error::add_context;
use crate::file_system::{PAGE_SIZE, get_aligned_slice};

#[derive(Clone, Copy)]
pub struct FrameLocation {
    pub(super) header: FrameHeader,
    pub(super) segment_index: usize,
    pub(super) offset: u64,
}

/// Reads frames through a window, because a direct read of each small frame would wait for the device.
#[derive(Default)]
struct FrameReader {
    storage: Vec<u8>,
    segment_index: usize,
    window: Range<u64>,
}

impl FrameReader {
    fn read_frame(&mut self, segments: &[Segment], location: &FrameLocation) -> io::Result<&[u8]> {
        let (start, length) = (location.offset, location.header.get_frame_length());
        let segment = &segments[location.segment_index];
        if self.segment_index != location.segment_index
            || start < self.window.start
            || start + length as u64 > self.window.end
        {
            let window_length =
                length.max(CHUNK_BYTES.min(segment.length - start) as usize / PAGE_SIZE * PAGE_SIZE);
            let result = segment.file.read_at(get_aligned_slice(&mut self.storage, window_length), start);
            result.map_err(add_context("read", &get_segment_name(location.segment_index)))?;
            (self.segment_index, self.window) = (location.segment_index, start..start + window_length as u64);
        }
        let offset = (start - self.window.start) as usize;
        Ok(&get_aligned_slice(&mut self.storage, offset + length)[offset..])
    }
}

pub struct RecoveredLog {
    pub(super) segments: Vec<Segment>,
    pub(super) start: LogStart,
    /// The frames after `start`, in order.
    pub(super) frames: Vec<FrameLocation>,
    /// The highest run and durable frame number in any header.
    pub(super) last_run: u64,
    durable_number: u64,
}

impl RecoveredLog {
    pub fn read_segments(disk: &Disk, segments: Vec<Segment>, start: LogStart) -> Result<Self, StoreError> {
        let mut log = Self {
            segments,
            start,
            frames: Vec::new(),
            last_run: start.run,
            durable_number: start.last_frame,
        };
        let mut reader = FrameReader::default();
        let candidates = log.find_headers(disk, &mut reader.storage)?;
        let mut run = start.run;
        let mut number = start.last_frame + 1;
        // Only a frame that may be torn is read here. Replay checks the others.
        while let Some((&(_, frame_run), location)) =
            candidates.range((number, run)..=(number, u64::MAX)).next_back()
            && (number <= log.durable_number
                || location.header.extract_payload(reader.read_frame(&log.segments, location)?).is_some())
        {
            log.frames.push(*location);
            (number, run) = (number + 1, frame_run);
        }
        if number <= log.durable_number {
            let reason =
                format!("frame {number} is missing or invalid, but frame {} was durable", log.durable_number);
            let location = candidates.range((number, 0)..).next().map(|(_, location)| location);
            return Err(StoreError::new_corrupt(
                &get_segment_name(location.map_or(0, |location| location.segment_index)),
                reason,
            ));
        }
        Ok(log)
    }

    /// Returns the headers after `self.start` by frame number and run.
    fn find_headers(
        &mut self,
        disk: &Disk,
        storage: &mut Vec<u8>,
    ) -> Result<BTreeMap<(u64, u64), FrameLocation>, StoreError> {
        let mut candidates = BTreeMap::new();
        for (segment_index, segment) in self.segments.iter().enumerate() {
            let name = get_segment_name(segment_index);
            for chunk_offset in (0..segment.length).step_by(CHUNK_BYTES as usize) {
                let length = CHUNK_BYTES.min(segment.length - chunk_offset) as usize;
                let chunk = get_aligned_slice(storage, length.next_multiple_of(PAGE_SIZE));
                segment.file.read_at(chunk, chunk_offset).map_err(add_context("read", &name))?;
                for (page, offset) in chunk.chunks(PAGE_SIZE).zip((chunk_offset..).step_by(PAGE_SIZE)) {
                    let Some(header) = FrameHeader::parse_page(page, disk.salt, offset) else { continue };
                    if header.get_version() != FORMAT_VERSION {
                        return Err(StoreError::UnsupportedVersion {
                            file: name,
                            version: header.get_version(),
                        });
                    }
                    let identity = header.get_identity();
                    self.last_run = self.last_run.max(identity.run);
                    self.durable_number = self.durable_number.max(identity.durable_number);
                    if identity.number > self.start.last_frame {
                        candidates.insert(
                            (identity.number, identity.run),
                            FrameLocation { header, segment_index, offset },
                        );
                    }
                }
            }
        }
        Ok(candidates)
    }

    /// Writes and syncs the frames that are not known to be durable. A sync alone is not enough:
    /// after a failed sync their pages are clean although the device lacks them.
    pub fn rewrite_tail(&self) -> io::Result<()> {
        let mut reader = FrameReader::default();
        let tail = &self.frames[(self.durable_number - self.start.last_frame) as usize..];
        for locations in tail.chunk_by(|first, second| first.segment_index == second.segment_index) {
            let file = &self.segments[locations[0].segment_index].file;
            locations
                .iter()
                .try_for_each(|location| {
                    file.write_at(reader.read_frame(&self.segments, location)?, location.offset)
                })
                .and_then(|()| file.sync_data())
                .map_err(add_context("write", &get_segment_name(locations[0].segment_index)))?;
        }
        Ok(())
    }

    /// Passes each record to `apply_record`, which returns the reason if the record is invalid.
    pub fn replay_records(
        &self,
        mut apply_record: impl FnMut(LogRecord) -> Result<(), String>,
    ) -> Result<(), StoreError> {
        let mut reader = FrameReader::default();
        for location in &self.frames {
            let payload = location.header.extract_payload(reader.read_frame(&self.segments, location)?);
            payload
                .ok_or_else(|| "its checksum does not match".to_owned())
                .and_then(|payload| decode_records(payload).map_err(|error| error.to_string()))
                .and_then(|records| records.into_iter().try_for_each(&mut apply_record))
                .map_err(|reason| {
                    let reason = format!("the frame at offset {} is invalid: {reason}", location.offset);
                    StoreError::new_corrupt(&get_segment_name(location.segment_index), reason)
                })?;
        }
        Ok(())
    }

    pub fn into_writer(self, disk: &Disk) -> LogWriter {
        let mut writer = LogWriter::new(&disk.config, self.start.last_frame, self.last_run + 1);
        writer.resume_after(self);
        writer
    }
}
