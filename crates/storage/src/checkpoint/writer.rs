//! The disk work of a checkpoint, in short steps.
//!
//! A step queues a bounded amount on the device, so a log sync never waits behind much. All data is
//! written before the first sync, so that one commit of the file system's journal covers every file.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use super::Checkpoint;
use crate::File;
use crate::disk::Disk;
use crate::error::add_context;
use crate::file_system::PAGE_SIZE;
use crate::log::{Segment, get_segment_name};
use crate::replica::{DirtyRanges, ReplicaFile};

const PAGE_BYTES: u64 = PAGE_SIZE as u64;
/// The writeback that takes about as long as the sync of one clean file.
const SYNC_COST_BYTES: u64 = 128 << 10;

struct UnsyncedFile {
    file: Arc<ReplicaFile>,
    /// After `Phase::Prepare`, the disjoint page ranges that are not written yet, descending.
    ranges: DirtyRanges,
}

#[derive(Clone, Copy)]
enum Phase {
    Prepare,
    WriteBack { file_index: usize },
    Sync,
    Finished,
}

pub struct CheckpointWriter {
    checkpoint: Checkpoint,
    files: Vec<UnsyncedFile>,
    /// The segments from `checkpoint.segment_count` on, which are removed at the end.
    surplus_segments: Vec<Segment>,
    phase: Phase,
    total_cost_bytes: u64,
    finished_cost_bytes: u64,
}

impl CheckpointWriter {
    pub fn new(
        checkpoint: Checkpoint,
        files: Vec<(Arc<ReplicaFile>, DirtyRanges)>,
        surplus_segments: Vec<Segment>,
    ) -> Self {
        let files = files.into_iter().map(|(file, ranges)| UnsyncedFile { file, ranges }).collect();
        Self {
            checkpoint,
            files,
            surplus_segments,
            phase: Phase::Prepare,
            total_cost_bytes: 0,
            finished_cost_bytes: 0,
        }
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.phase, Phase::Finished)
    }

    /// Returns the finished fraction of the work.
    pub fn get_progress(&self) -> f64 {
        self.finished_cost_bytes as f64 / self.total_cost_bytes.max(1) as f64
    }

    pub fn run_step(&mut self, disk: &Disk) -> io::Result<()> {
        let cost_limit =
            self.finished_cost_bytes + disk.config.writeback_bytes.max(1).next_multiple_of(PAGE_BYTES);
        match self.phase {
            Phase::Prepare => {
                for file in &mut self.files {
                    merge_page_ranges(&mut file.ranges);
                    self.total_cost_bytes += SYNC_COST_BYTES
                        + file.ranges.iter().map(|range| range.end - range.start).sum::<u64>();
                }
                self.phase = Phase::WriteBack { file_index: 0 };
                Ok(())
            }
            Phase::WriteBack { file_index } => self.write_back(disk, file_index, cost_limit),
            Phase::Sync if !self.files.is_empty() => self.sync_files(disk, cost_limit),
            Phase::Sync | Phase::Finished => self.commit_checkpoint(disk),
        }
    }

    fn write_back(&mut self, disk: &Disk, mut file_index: usize, cost_limit: u64) -> io::Result<()> {
        let mut spans = Vec::new();
        while self.finished_cost_bytes < cost_limit
            && let Some(UnsyncedFile { file, ranges }) = self.files.get_mut(file_index)
        {
            let mut span = ranges.last().map_or(0..0, |range| range.start..range.start);
            while self.finished_cost_bytes < cost_limit
                && let Some(range) = ranges.pop()
            {
                span.end = range.end.min(range.start + cost_limit - self.finished_cost_bytes);
                self.finished_cost_bytes += span.end - range.start;
                ranges.extend((span.end < range.end).then_some(span.end..range.end));
            }
            file_index += usize::from(ranges.is_empty());
            if !span.is_empty() {
                use_descriptor(disk, file, |descriptor| descriptor.start_writeback(span.clone()))?;
                spans.push((file.clone(), span));
            }
        }
        self.phase =
            if file_index < self.files.len() { Phase::WriteBack { file_index } } else { Phase::Sync };
        spans.into_iter().try_for_each(|(file, span)| {
            use_descriptor(disk, &file, |descriptor| descriptor.wait_for_writeback(span))
        })
    }

    fn sync_files(&mut self, disk: &Disk, cost_limit: u64) -> io::Result<()> {
        while self.finished_cost_bytes < cost_limit
            && let Some(unsynced) = self.files.pop()
        {
            use_descriptor(disk, &unsynced.file, |descriptor| descriptor.sync_data())?;
            self.finished_cost_bytes += SYNC_COST_BYTES;
        }
        Ok(())
    }

    fn commit_checkpoint(&mut self, disk: &Disk) -> io::Result<()> {
        self.checkpoint.write_file(&*disk.file_system)?;
        while self.surplus_segments.pop().is_some() {
            let name = get_segment_name(self.checkpoint.segment_count + self.surplus_segments.len());
            let result = disk.file_system.remove_file(&name).and_then(|()| disk.file_system.sync_directory());
            result.map_err(add_context("remove", &name))?;
        }
        // Freed here rather than on the event loop.
        self.checkpoint = Checkpoint::default();
        self.phase = Phase::Finished;
        Ok(())
    }
}

/// Replaces `ranges` with the disjoint page ranges that cover them, descending.
fn merge_page_ranges(ranges: &mut Vec<Range<u64>>) {
    for range in ranges.iter_mut() {
        *range = range.start / PAGE_BYTES * PAGE_BYTES..range.end.next_multiple_of(PAGE_BYTES);
    }
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_overlapping = next.start <= previous.end;
        if is_overlapping {
            previous.end = previous.end.max(next.end);
        }
        is_overlapping
    });
    ranges.reverse();
}

/// Runs `operation` unless the replica has been deleted.
fn use_descriptor(
    disk: &Disk,
    file: &Arc<ReplicaFile>,
    operation: impl FnOnce(&dyn File) -> io::Result<()>,
) -> io::Result<()> {
    match file.open_descriptor(disk, false) {
        Err(_) if file.is_removed() => Ok(()),
        result => {
            result.and_then(|descriptor| operation(&*descriptor)).map_err(add_context("sync", &file.name))
        }
    }
}
