//! Sizes and limits of one store. Any of them may change between runs on the same directory.

use std::time::Duration;

const MIB: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The prewritten size of a log segment.
    pub segment_bytes: u64,
    /// The size at which a log frame takes no more records.
    pub max_frame_bytes: u64,
    /// How long a lone `Record::Commit` waits to share a frame with a record that needs a sync.
    pub commit_write_delay: Duration,
    /// Whether the log, and data that bypasses it, are written with `O_DIRECT`.
    pub is_log_direct: bool,
    /// The average run of adjacent blocks from which a copy into unused blocks bypasses the log.
    pub min_bypass_bytes: u64,
    /// The log size that starts a checkpoint once `checkpoint_interval` has passed since the last.
    pub min_checkpoint_bytes: u64,
    pub checkpoint_interval: Duration,
    /// The largest log. Half of it starts a checkpoint at once, and `Durable` events wait as needed for
    /// the checkpoint to finish within the other half.
    pub max_log_bytes: u64,
    /// The size of a flush job, and the committed data of one replica in memory that starts a flush.
    pub flush_bytes: u64,
    /// The amount of committed data in memory at which `Durable` events wait for a flush.
    pub max_dirty_bytes: u64,
    /// The data that one step of a checkpoint queues on the device, where it delays log syncs.
    pub writeback_bytes: u64,
    /// The most replica files that are open at once.
    pub max_open_files: usize,
    /// The most reads that wait for the disk at once.
    pub max_read_jobs: usize,
    /// The number of recently read blocks whose checksums stay in memory, at 16 bytes each.
    pub cached_checksum_count: usize,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            segment_bytes: 4 * MIB,
            max_frame_bytes: 2 * MIB,
            commit_write_delay: Duration::from_millis(200),
            is_log_direct: true,
            min_bypass_bytes: MIB / 2,
            min_checkpoint_bytes: 16 * MIB,
            checkpoint_interval: Duration::from_secs(20),
            max_log_bytes: 512 * MIB,
            flush_bytes: MIB / 2,
            max_dirty_bytes: 32 * MIB,
            writeback_bytes: MIB / 4,
            max_open_files: 1024,
            max_read_jobs: 16,
            cached_checksum_count: 1 << 18,
        }
    }
}

impl StoreConfig {
    /// Returns sizes at which a few dozen writes exercise rotation, checkpoints and backpressure.
    pub fn new_small() -> Self {
        Self {
            segment_bytes: 64 << 10,
            max_frame_bytes: 32 << 10,
            commit_write_delay: Duration::ZERO,
            is_log_direct: false,
            min_bypass_bytes: 4 << 10,
            min_checkpoint_bytes: 128 << 10,
            checkpoint_interval: Duration::ZERO,
            max_log_bytes: MIB,
            flush_bytes: 16 << 10,
            max_dirty_bytes: 256 << 10,
            writeback_bytes: 16 << 10,
            max_open_files: 2,
            max_read_jobs: 4,
            cached_checksum_count: 64,
        }
    }
}
