//! Log segment files. They are numbered from 0 without gaps, so that a lost one is noticed.

use std::io;
use std::sync::Arc;

use crate::disk::Disk;
use crate::error::add_context;
use crate::file_system::{PAGE_SIZE, get_aligned_slice};
use crate::{File, OpenOptions};

pub const SEGMENT_PREFIX: &str = "log-";

/// The size of one read or write when a whole segment is processed.
pub(super) const CHUNK_BYTES: u64 = 1 << 20;

pub fn get_segment_name(index: usize) -> String {
    format!("{SEGMENT_PREFIX}{index}")
}

pub struct Segment {
    pub file: Arc<dyn File>,
    /// The length of the file. An overwrite within it syncs without a file system journal commit.
    pub length: u64,
    /// The last frame that the segment holds. It is free once a checkpoint covers that frame.
    pub last_frame: u64,
}

impl Segment {
    pub fn open_file(disk: &Disk, index: usize, should_create: bool) -> io::Result<Self> {
        let name = get_segment_name(index);
        let options = OpenOptions { should_create, is_direct: disk.config.is_log_direct };
        let file = disk.file_system.open_file(&name, options).map_err(add_context("open", &name))?;
        Ok(Self { length: file.get_length()?, file, last_frame: 0 })
    }

    /// Creates a durable segment of zeros.
    pub fn create_file(disk: &Disk, index: usize) -> io::Result<Self> {
        let segment = Self::open_file(disk, index, true)?;
        let length = disk.config.segment_bytes.next_multiple_of(PAGE_SIZE as u64);
        let mut storage = Vec::new();
        (0..length)
            .step_by(CHUNK_BYTES as usize)
            .try_for_each(|offset| {
                segment.file.write_at(
                    get_aligned_slice(&mut storage, CHUNK_BYTES.min(length - offset) as usize),
                    offset,
                )
            })
            .and_then(|()| segment.file.sync_data())
            .and_then(|()| disk.file_system.sync_directory())
            .map_err(add_context("create", &get_segment_name(index)))?;
        Ok(Self { length, ..segment })
    }
}
