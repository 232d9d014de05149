//! The log: numbered frames that start on page boundaries, in recycled segment files.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::Deserialize;
use voldrain_disk_io::Directory;
use voldrain_storage::Record;
use voldrain_types::{BLOCK_SIZE, ReplicaId, VolumeId};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::layout::compute_bound_checksum;
use super::{MigrationError, SEGMENT_PREFIX};

#[derive(Deserialize)]
pub struct LogStart {
    /// The number of the last frame that is not replayed.
    last_frame: u64,
    /// No frame of an earlier run is replayed.
    run: u64,
}

#[derive(Deserialize)]
pub enum LogRecord {
    Create {
        replica: ReplicaId,
        volume: VolumeId,
    },
    Delete {
        replica: ReplicaId,
    },
    Apply {
        replica: ReplicaId,
        record: Record,
    },
    /// A `Record::Install` whose data is in the replica file. `Checksums` stands for `Data`.
    ApplyFromFile {
        replica: ReplicaId,
        record: Record,
    },
}

pub enum LogItem {
    Record(LogRecord),
    /// Durable frames are missing or corrupt at this point of the log, for this reason.
    Hole(String),
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct FrameHeader {
    magic: [u8; 8],
    version: U32,
    number: U64,
    /// Increased each time the store was opened.
    run: U64,
    /// The last frame that was durable when this one was written.
    durable_number: U64,
    payload_length: U32,
    payload_checksum: U32,
    checksum: U32,
}

/// The frames after the checkpoint.
struct Frames {
    /// By frame number and run. `None` if the payload fails its checksum.
    payloads: BTreeMap<(u64, u64), Option<Bytes>>,
    /// A missing frame up to this number is damage, and a later one is the torn end of the log.
    durable_number: u64,
}

impl Frames {
    fn add_segment(&mut self, segment: &Bytes, salt: u64, start: &LogStart) {
        for offset in (0..segment.len()).step_by(BLOCK_SIZE) {
            let Ok((header, remainder)) = FrameHeader::read_from_prefix(&segment[offset..]) else { continue };
            let fields = &header.as_bytes()[..size_of::<FrameHeader>() - 4];
            if header.magic != *b"VOLDRLOG"
                || header.checksum.get() != compute_bound_checksum(salt, offset as u64, fields)
            {
                continue;
            }
            self.durable_number = self.durable_number.max(header.durable_number.get());
            if header.number.get() > start.last_frame {
                let payload = remainder.get(..header.payload_length.get() as usize);
                let payload =
                    payload.filter(|payload| crc_fast::crc32_iscsi(payload) == header.payload_checksum.get());
                let key = (header.number.get(), header.run.get());
                self.payloads.insert(key, payload.map(|payload| segment.slice_ref(payload)));
            }
        }
    }
}

/// Passes each record and hole after `start` to `apply_item`.
pub fn replay_log(
    directory: &dyn Directory,
    salt: u64,
    start: LogStart,
    segment_count: usize,
    mut apply_item: impl FnMut(LogItem) -> io::Result<()>,
) -> Result<(), MigrationError> {
    let mut frames = Frames { payloads: BTreeMap::new(), durable_number: start.last_frame };
    let names = directory.list_files()?;
    for name in names.iter().filter(|name| name.starts_with(SEGMENT_PREFIX)) {
        frames.add_segment(&directory.read_file(name)?, salt, &start);
    }
    let mut run = start.run;
    for number in start.last_frame + 1.. {
        let key = frames.payloads.range((number, run)..=(number, u64::MAX)).next_back().map(|(key, _)| *key);
        run = key.map_or(run, |(_, run)| run);
        match key.and_then(|key| frames.payloads.remove(&key)?) {
            Some(payload) => {
                let mut remainder = &payload[..];
                while !remainder.is_empty() {
                    let record;
                    (record, remainder) = postcard::take_from_bytes(remainder).map_err(|error| {
                        MigrationError::new_corrupt(&format!("log frame {number}"), error)
                    })?;
                    apply_item(LogItem::Record(record))?;
                }
            }
            None if number <= frames.durable_number => {
                apply_item(LogItem::Hole(format!("log frame {number} is missing or corrupt")))?;
            }
            None => break,
        }
    }
    let mut expected_names = (0..segment_count).map(|index| format!("{SEGMENT_PREFIX}{index}"));
    if let Some(name) = expected_names.find(|name| !names.contains(name)) {
        // It may have held the end of the log.
        apply_item(LogItem::Hole(format!("{name} is missing")))?;
    }
    Ok(())
}
