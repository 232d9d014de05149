//! Adds reads to a disk's requests up to a given rate, so that a disk without that capacity shows late requests.
//!
//! Writes alone prove nothing: the log batches them into one request at a time. The reads go to a log file, whose
//! blocks are all written, and their results are ignored.

use std::time::Duration;

use voldrain_disk_io::{BufferPool, FileHandle, Operation};
use voldrain_types::Timestamp;

use crate::format::BLOCK_BYTES;

/// Bounds the delay of the store's other requests: 160 ms at 200 IOPS.
const MAX_DEPTH: usize = 32;
/// How far the requests may fall behind the rate, or run ahead of it.
const MAX_DEVIATION: Duration = Duration::from_millis(10);
/// A prime, so that the reads are not sequential and cannot be merged.
const STRIDE_BLOCKS: u64 = 37;

pub struct DiskProbe {
    file: FileHandle,
    block_count: u64,
    block_index: u64,
    interval: Duration,
    next_start_time: Timestamp,
}

impl DiskProbe {
    /// Returns `None` if `iops` is zero, or if `size_bytes` of `file` hold no block.
    pub fn new(file: FileHandle, size_bytes: u64, iops: u32) -> Option<Self> {
        Some(Self {
            file,
            block_count: Some(size_bytes / BLOCK_BYTES).filter(|count| *count > 0)?,
            block_index: 0,
            interval: Duration::from_secs(1).checked_div(iops)?,
            next_start_time: Timestamp::ZERO,
        })
    }

    /// Counts any request of the store toward the rate.
    pub fn record_request(&mut self, now: Timestamp) {
        self.next_start_time =
            self.next_start_time.clamp(now.saturating_sub(MAX_DEVIATION), now + MAX_DEVIATION)
                + self.interval;
    }

    /// Returns when the next read may start, while `depth` are in flight.
    pub fn get_start_time(&self, depth: usize) -> Option<Timestamp> {
        (depth < MAX_DEPTH).then_some(self.next_start_time)
    }

    pub fn build_read(&mut self, pool: &mut BufferPool) -> Operation {
        self.block_index = (self.block_index + STRIDE_BLOCKS) % self.block_count;
        let buffer = pool.allocate(BLOCK_BYTES as usize);
        Operation::Read { file: self.file.clone(), offset: self.block_index * BLOCK_BYTES, buffer }
    }
}
