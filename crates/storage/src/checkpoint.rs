//! The checkpoint file: the state of every replica at one point of the log.
//!
//! It holds each replica's uncommitted tail and unwritable changes, so no replica pins the log.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use voldrain_types::ReplicaId;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::disk::{Disk, FORMAT_VERSION, compute_checksum};
use crate::error::add_context;
use crate::file_system::PAGE_SIZE;
use crate::log::{LogStart, Segment, get_segment_name};
use crate::replica::{ChangeMap, DirtyRanges, FileIndex, ReplicaFile};
use crate::{File, FileSystem, OpenOptions, ReplicaState, StoreError};

pub const CHECKPOINT_NAME: &str = "checkpoint";
const TEMPORARY_NAME: &str = "checkpoint.new";
const CHECKPOINT_MAGIC: [u8; 8] = *b"VOLDRCKP";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct CheckpointHeader {
    magic: [u8; 8],
    version: U32,
    payload_checksum: U32,
    payload_length: U64,
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaImage {
    pub replica: ReplicaId,
    pub file_number: u64,
    pub state: ReplicaState,
    pub index: Arc<FileIndex>,
    /// Committed changes that could not be written to the file.
    pub changes: Option<Arc<ChangeMap>>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub salt: u64,
    pub log_start: LogStart,
    /// The least number of log segments.
    pub segment_count: usize,
    pub next_file_number: u64,
    pub replicas: Vec<ReplicaImage>,
}

impl Checkpoint {
    pub fn read_file(file_system: &dyn FileSystem) -> Result<Self, StoreError> {
        let read_content = || {
            let file = file_system.open_file(CHECKPOINT_NAME, OpenOptions::default())?;
            let mut content = vec![0; file.get_length()? as usize];
            file.read_at(&mut content, 0).map(|()| content)
        };
        let content = read_content().map_err(add_context("read", CHECKPOINT_NAME))?;
        let (header, remainder) = CheckpointHeader::read_from_prefix(&content)
            .ok()
            .filter(|(header, _)| header.magic == CHECKPOINT_MAGIC)
            .ok_or_else(|| StoreError::new_corrupt(CHECKPOINT_NAME, "its header is invalid"))?;
        if header.version.get() != FORMAT_VERSION {
            return Err(StoreError::UnsupportedVersion {
                file: CHECKPOINT_NAME.to_owned(),
                version: header.version.get(),
            });
        }
        let payload = remainder
            .get(..header.payload_length.get() as usize)
            .filter(|payload| compute_checksum(payload) == header.payload_checksum.get())
            .ok_or_else(|| StoreError::new_corrupt(CHECKPOINT_NAME, "its checksum does not match"))?;
        postcard::from_bytes(payload).map_err(|error| StoreError::new_corrupt(CHECKPOINT_NAME, error))
    }

    /// Replaces the checkpoint file atomically and durably.
    pub fn write_file(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        let payload = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let header = CheckpointHeader {
            magic: CHECKPOINT_MAGIC,
            version: FORMAT_VERSION.into(),
            payload_checksum: compute_checksum(&payload).into(),
            payload_length: (payload.len() as u64).into(),
        };
        let write_content = || {
            let file = file_system
                .open_file(TEMPORARY_NAME, OpenOptions { should_create: true, is_direct: false })?;
            file.write_at(&[header.as_bytes(), &payload].concat(), 0)?;
            file.sync_data()?;
            // New replica files must be durable before the checkpoint that requires them.
            file_system.sync_directory()?;
            file_system.rename_file(TEMPORARY_NAME, CHECKPOINT_NAME)?;
            file_system.sync_directory()
        };
        write_content().map_err(add_context("write", CHECKPOINT_NAME))
    }
}

/// The disk work of one checkpoint.
pub struct CheckpointWrite {
    pub checkpoint: Checkpoint,
    pub unsynced_files: Vec<(Arc<ReplicaFile>, DirtyRanges)>,
    /// The segments from `checkpoint.segment_count` on, which are removed.
    pub surplus_segments: Vec<Segment>,
}

impl CheckpointWrite {
    pub fn write_checkpoint(mut self, disk: &Disk) -> io::Result<()> {
        // All data is written before the first sync, so that one commit of the file system's journal
        // covers the new extents of every file.
        let mut writeback =
            Writeback { max_bytes: disk.config.writeback_bytes, started_bytes: 0, started: Vec::new() };
        for (file, ranges) in &mut self.unsynced_files {
            use_descriptor(disk, file, |descriptor| writeback.write_ranges(descriptor, ranges))?;
        }
        writeback.wait_for_started().map_err(add_context("sync", "a replica file"))?;
        for (file, _) in &self.unsynced_files {
            use_descriptor(disk, file, |descriptor| descriptor.sync_data())?;
        }
        self.checkpoint.write_file(&*disk.file_system)?;
        while self.surplus_segments.pop().is_some() {
            let name = get_segment_name(self.checkpoint.segment_count + self.surplus_segments.len());
            let result = disk.file_system.remove_file(&name).and_then(|()| disk.file_system.sync_directory());
            result.map_err(add_context("remove", &name))?;
        }
        Ok(())
    }
}

/// Runs `operation` unless the replica has been deleted.
fn use_descriptor(
    disk: &Disk,
    file: &Arc<ReplicaFile>,
    operation: impl FnOnce(&Arc<dyn File>) -> io::Result<()>,
) -> io::Result<()> {
    match file.open_descriptor(disk, false) {
        Err(_) if file.is_removed() => Ok(()),
        result => {
            result.and_then(|descriptor| operation(&descriptor)).map_err(add_context("sync", &file.name))
        }
    }
}

/// Writes dirty pages with a bounded amount in flight, so that a log sync never queues behind much.
struct Writeback {
    max_bytes: u64,
    started_bytes: u64,
    started: Vec<(Arc<dyn File>, Range<u64>)>,
}

impl Writeback {
    fn write_ranges(&mut self, file: &Arc<dyn File>, ranges: &mut DirtyRanges) -> io::Result<()> {
        const PAGE_BYTES: u64 = PAGE_SIZE as u64;
        ranges.sort_unstable_by_key(|range| range.start);
        let mut span = 0..0;
        for range in ranges.iter() {
            let start = (range.start / PAGE_BYTES * PAGE_BYTES).max(span.end);
            span.end = span.end.max(range.end.next_multiple_of(PAGE_BYTES));
            self.started_bytes += span.end - start;
            if self.started_bytes >= self.max_bytes {
                self.start_span(file, span.clone())?;
                self.wait_for_started()?;
                span.start = span.end;
            }
        }
        self.start_span(file, span)
    }

    fn start_span(&mut self, file: &Arc<dyn File>, span: Range<u64>) -> io::Result<()> {
        if !span.is_empty() {
            file.start_writeback(span.clone())?;
            self.started.push((file.clone(), span));
        }
        Ok(())
    }

    fn wait_for_started(&mut self) -> io::Result<()> {
        self.started_bytes = 0;
        self.started.drain(..).try_for_each(|(file, span)| file.wait_for_writeback(span))
    }
}
