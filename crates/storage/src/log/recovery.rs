//! Finds the frames to replay, and tells a torn end of the log from corruption.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use super::frame::{FrameHeader, decode_records};
use super::segment::CHUNK_BYTES;
use super::{LogRecord, LogStart, LogWriter, SEGMENT_PREFIX, Segment, get_segment_name};
use crate::disk::{Disk, FORMAT_VERSION};
use crate::error::add_context;
use crate::file_system::{PAGE_SIZE, get_aligned_slice};
use crate::{FileSystem, OpenOptions, StoreError};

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

/// Whether a segment among `names` starts with a frame of the store that has `salt`.
pub fn has_frames_with_salt(file_system: &dyn FileSystem, names: &[String], salt: u64) -> bool {
    names.iter().filter(|name| name.starts_with(SEGMENT_PREFIX)).any(|name| {
        let mut page = [0; PAGE_SIZE];
        let file = file_system.open_file(name, OpenOptions::default());
        file.and_then(|file| file.read_at(&mut page, 0)).is_ok()
            && FrameHeader::parse_page(&page, salt, 0).is_some()
    })
}

pub enum ReplayItem {
    Record(LogRecord),
    /// Durable frames are missing or corrupt at this point of the log, for this reason.
    Hole(String),
}

pub struct RecoveredLog {
    pub(super) segments: Vec<Segment>,
    pub(super) start: LogStart,
    /// The frames after `start`, in order. Only a frame up to `durable_number` can be missing.
    pub(super) frames: Vec<FrameLocation>,
    pub(super) last_frame: u64,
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
            last_frame: start.last_frame,
            last_run: start.run,
            durable_number: start.last_frame,
        };
        let mut reader = FrameReader::default();
        let candidates = log.find_headers(disk, &mut reader.storage)?;
        let mut run = start.run;
        loop {
            let number = log.last_frame + 1;
            let is_durable = number <= log.durable_number;
            match candidates.range((number, run)..=(number, u64::MAX)).next_back() {
                // Only a frame that may be torn is read here. Replay checks the others.
                Some((&(_, frame_run), location))
                    if is_durable
                        || location
                            .header
                            .extract_payload(reader.read_frame(&log.segments, location)?)
                            .is_some() =>
                {
                    log.frames.push(*location);
                    run = frame_run;
                }
                _ if is_durable => {}
                _ => break,
            }
            log.last_frame = number;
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
        let tail = &self.frames[self.frames.len() - (self.last_frame - self.durable_number) as usize..];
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

    /// Passes each record and hole to `apply_item`, which returns the reason if a record is invalid.
    pub fn replay_records(
        &self,
        mut apply_item: impl FnMut(ReplayItem) -> Result<(), String>,
    ) -> Result<(), StoreError> {
        let mut reader = FrameReader::default();
        let mut locations = self.frames.iter().peekable();
        for number in self.start.last_frame + 1..=self.last_frame {
            let location = locations.next_if(|location| location.header.get_identity().number == number);
            let name = get_segment_name(location.map_or(0, |location| location.segment_index));
            let result = match location {
                None => apply_item(ReplayItem::Hole(format!("log frame {number} is missing"))),
                Some(location) => {
                    match location.header.extract_payload(reader.read_frame(&self.segments, location)?) {
                        None => apply_item(ReplayItem::Hole(format!(
                            "frame {number} in {name} fails its checksum"
                        ))),
                        Some(payload) => {
                            decode_records(payload).map_err(|error| error.to_string()).and_then(|records| {
                                records.into_iter().map(ReplayItem::Record).try_for_each(&mut apply_item)
                            })
                        }
                    }
                }
            };
            result.map_err(|reason| {
                StoreError::new_corrupt(&name, format!("frame {number} is invalid: {reason}"))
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
