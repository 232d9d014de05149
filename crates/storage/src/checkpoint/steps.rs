//! The disk work of a checkpoint, in short steps that may run concurrently.
//!
//! A step queues a bounded amount on the device, so a log sync never waits behind much. The writeback
//! steps come first, so that one commit of the file system's journal covers the syncs of every file.

use std::collections::VecDeque;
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

pub enum Step {
    /// Returns the `WriteBack` and `Sync` steps for these files.
    Plan {
        files: Vec<(Arc<ReplicaFile>, DirtyRanges)>,
        /// Written to each file first.
        generation: u64,
    },
    WriteBack(Vec<(Arc<ReplicaFile>, Range<u64>)>),
    Sync(Arc<ReplicaFile>),
    /// Runs after all others. `surplus_segment` has the index `checkpoint.segment_count` and is removed.
    Commit {
        checkpoint: Checkpoint,
        surplus_segment: Option<Segment>,
    },
}

impl Step {
    /// Returns further steps.
    pub fn run(self, disk: &Disk) -> io::Result<VecDeque<Step>> {
        match self {
            Self::Plan { files, generation } => {
                files.iter().try_for_each(|(file, _)| file.write_generation(disk, generation))?;
                return Ok(plan_steps(files, disk.config.writeback_bytes));
            }
            Self::WriteBack(spans) => {
                for (file, span) in &spans {
                    use_descriptor(disk, file, |descriptor| descriptor.start_writeback(span.clone()))?;
                }
                for (file, span) in spans {
                    use_descriptor(disk, &file, |descriptor| descriptor.wait_for_writeback(span))?;
                }
            }
            Self::Sync(file) => use_descriptor(disk, &file, |descriptor| descriptor.sync_data())?,
            Self::Commit { checkpoint, surplus_segment } => {
                disk.check_writeback()?;
                checkpoint.write_file(&*disk.file_system)?;
                if surplus_segment.is_some() {
                    let name = get_segment_name(checkpoint.segment_count);
                    let result =
                        disk.file_system.remove_file(&name).and_then(|()| disk.file_system.sync_directory());
                    result.map_err(add_context("remove", &name))?;
                }
            }
        }
        Ok(VecDeque::new())
    }
}

fn plan_steps(mut files: Vec<(Arc<ReplicaFile>, DirtyRanges)>, step_bytes: u64) -> VecDeque<Step> {
    let step_bytes = step_bytes.max(1).next_multiple_of(PAGE_BYTES);
    let mut steps = VecDeque::new();
    let (mut spans, mut remaining_bytes) = (Vec::<(Arc<ReplicaFile>, Range<u64>)>::new(), step_bytes);
    for (file, ranges) in &mut files {
        merge_page_ranges(ranges);
        for range in ranges {
            while range.start < range.end {
                let end = range.end.min(range.start + remaining_bytes);
                match spans.last_mut() {
                    Some((last_file, span)) if Arc::ptr_eq(last_file, file) => span.end = end,
                    _ => spans.push((file.clone(), range.start..end)),
                }
                remaining_bytes -= end - range.start;
                range.start = end;
                if remaining_bytes == 0 {
                    steps.push_back(Step::WriteBack(std::mem::take(&mut spans)));
                    remaining_bytes = step_bytes;
                }
            }
        }
    }
    steps.extend((!spans.is_empty()).then_some(Step::WriteBack(spans)));
    steps.extend(files.into_iter().map(|(file, _)| Step::Sync(file)));
    steps
}

/// Replaces `ranges` with the disjoint page ranges that cover them, ascending.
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
}

/// Runs `operation` unless the replica has been deleted or its file is missing.
fn use_descriptor(
    disk: &Disk,
    file: &Arc<ReplicaFile>,
    operation: impl FnOnce(&dyn File) -> io::Result<()>,
) -> io::Result<()> {
    // Linux reports a writeback error once to each descriptor, and reads need theirs to get it.
    let descriptor = disk.file_system.open_file(&file.name, crate::OpenOptions::default());
    disk.record_writeback_error(file);
    match descriptor {
        Err(_) if file.is_removed() => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            file.set_missing();
            Ok(())
        }
        result => {
            result
                .and_then(|descriptor| operation(&*descriptor))
                .map_err(add_context("sync", &file.name))
                // A descriptor that a read opens from now on does not get this error.
                .inspect_err(|error| _ = disk.writeback_error.get_or_init(|| error.to_string()))
        }
    }
}
