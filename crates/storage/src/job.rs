//! Blocking disk work. The jobs of a store may run in any order and concurrently.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use voldrain_types::ReplicaId;

use crate::checkpoint::Step;
use crate::disk::Disk;
use crate::log::{FrameWrite, LogRecord, Reservation, Segment};
use crate::replica::{
    ChangeMap, DirtyRanges, FileIndex, ReplicaFile, Snapshot, prefetch_metadata, write_changes, write_extents,
};
use crate::{Extent, Gap, Record, ScanMode, StoreEvent};

pub(crate) struct ReplicaFlush {
    pub replica: ReplicaId,
    pub file: Arc<ReplicaFile>,
    pub changes: Arc<ChangeMap>,
    /// The part of `changes` to write. It splits no change.
    pub blocks: Range<u64>,
    pub size_bytes: u64,
}

pub(crate) struct FlushOutcome {
    pub flush: ReplicaFlush,
    pub dirty_ranges: DirtyRanges,
    pub result: io::Result<Arc<FileIndex>>,
}

/// The data of a `Record::Install` on its way to the replica file.
pub(crate) struct Bypass {
    pub replica: ReplicaId,
    pub file: Arc<ReplicaFile>,
    pub extents: Vec<Extent>,
    pub progress: Option<Gap>,
    pub reservation: Reservation,
}

pub(crate) enum Task {
    Bypass(Bypass),
    WriteFrame(FrameWrite),
    CreateSegment { index: usize },
    Flush(Vec<ReplicaFlush>),
    CheckpointStep(Step),
    RemoveFiles(Vec<Arc<ReplicaFile>>),
    Read { tag: u64, snapshot: Snapshot },
    Scan { tag: u64, snapshot: Snapshot, mode: ScanMode, max_bytes: usize },
}

pub(crate) enum Outcome {
    Bypassed(io::Result<(Reservation, LogRecord)>),
    FrameWritten(io::Result<FrameWrite>),
    SegmentCreated(io::Result<Segment>),
    Flushed(Vec<FlushOutcome>),
    CheckpointStepped(io::Result<VecDeque<Step>>),
    FilesRemoved,
    /// The event is `None` if the replica was deleted or failed meanwhile.
    Read(Option<StoreEvent>),
    Scanned(Option<StoreEvent>),
}

/// Disk work from `DiskStore::poll_job`.
#[must_use = "the store waits for the result of every job"]
pub struct Job {
    pub(crate) disk: Arc<Disk>,
    pub(crate) task: Task,
}

/// The argument of `DiskStore::handle_job_result`.
#[must_use = "the store waits for the result of every job"]
pub struct JobResult(pub(crate) Outcome);

impl Job {
    /// Whether a host request may be waiting for this job.
    pub fn is_foreground(&self) -> bool {
        matches!(self.task, Task::WriteFrame(_) | Task::Bypass(_) | Task::Read { .. })
    }

    /// Does the work, blocking until it is complete.
    pub fn run(self) -> JobResult {
        let disk = &*self.disk;
        JobResult(match self.task {
            Task::WriteFrame(mut write) => {
                Outcome::FrameWritten(write.write_frame(disk.salt).map(|()| write))
            }
            Task::Bypass(bypass) => Outcome::Bypassed(bypass_log(disk, bypass)),
            Task::CreateSegment { index } => Outcome::SegmentCreated(Segment::create_file(disk, index)),
            Task::Flush(flushes) => {
                for flush in &flushes {
                    prefetch_metadata(disk, &flush.file, flush.changes.find_changes(flush.blocks.clone()));
                }
                Outcome::Flushed(flushes.into_iter().map(|flush| flush_replica(disk, flush)).collect())
            }
            Task::CheckpointStep(step) => Outcome::CheckpointStepped(step.run(disk)),
            Task::RemoveFiles(files) => {
                files.iter().for_each(|file| file.remove_file(disk));
                Outcome::FilesRemoved
            }
            Task::Read { tag, snapshot } => {
                let event = StoreEvent::ReadFinished { tag, result: snapshot.read_blocks(disk) };
                Outcome::Read((!snapshot.is_invalidated()).then_some(event))
            }
            Task::Scan { tag, snapshot, mode, max_bytes } => {
                let event =
                    StoreEvent::ScanFinished { tag, result: snapshot.scan_blocks(disk, mode, max_bytes) };
                Outcome::Scanned((!snapshot.is_invalidated()).then_some(event))
            }
        })
    }
}

fn flush_replica(disk: &Disk, flush: ReplicaFlush) -> FlushOutcome {
    let mut dirty_ranges = DirtyRanges::new();
    let result =
        write_changes(disk, &flush.file, flush.changes.find_changes(flush.blocks.clone()), &mut dirty_ranges);
    FlushOutcome { flush, dirty_ranges, result }
}

fn bypass_log(disk: &Disk, bypass: Bypass) -> io::Result<(Reservation, LogRecord)> {
    let Bypass { replica, file, mut extents, progress, reservation } = bypass;
    let is_in_file = write_extents(disk, &file, &mut extents)?;
    let record = Record::Install { extents, progress };
    let record = if is_in_file {
        LogRecord::ApplyFromFile { replica, record }
    } else {
        LogRecord::Apply { replica, record }
    };
    Ok((reservation, record))
}
