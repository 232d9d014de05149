//! What a store reports about itself.

use std::time::Duration;

use voldrain_disk_io::IoCounts;

/// The space of one store, or of all the stores of a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpaceUsage {
    /// What the files take in the file system.
    pub allocated_bytes: u64,
    /// The part of `allocated_bytes` that holds blocks and their metadata.
    pub used_bytes: u64,
    /// The part of `allocated_bytes` that can take new blocks.
    pub free_bytes: u64,
    /// The part of `free_bytes` in partly used extents, which only the same store can use.
    pub fragmented_bytes: u64,
    /// The part of `used_bytes` that was deleted or discarded, and is being freed.
    pub reclaimable_bytes: u64,
}

impl std::ops::Add for SpaceUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            allocated_bytes: self.allocated_bytes + other.allocated_bytes,
            used_bytes: self.used_bytes + other.used_bytes,
            free_bytes: self.free_bytes + other.free_bytes,
            fragmented_bytes: self.fragmented_bytes + other.fragmented_bytes,
            reclaimable_bytes: self.reclaimable_bytes + other.reclaimable_bytes,
        }
    }
}

/// Counters since the store was opened, and current values.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStatistics {
    pub io: IoCounts,
    pub log_sync_count: u64,
    /// The blocks that have returned to their runs after the deletion of a snapshot.
    pub relocated_block_count: u64,
    pub checkpoint_count: u64,
    /// Reads that finished within `start_read`.
    pub cached_read_count: u64,
    pub disk_read_count: u64,
    /// Records that waited for writeback, for the log or for space.
    pub throttled_record_count: u64,
    /// Data that was written to new blocks instead of the log.
    pub bypassed_bytes: u64,
    /// Pages in which one inverted bit was corrected.
    pub corrected_page_count: u64,
    /// Committed data that is only in memory and in the log.
    pub dirty_bytes: u64,
    /// Submitted data that is not durable yet.
    pub backlog_bytes: u64,
    /// The replicas whose records wait.
    pub waiting_replica_count: u64,
    /// Whether the file system refuses more space, so that writes to new blocks wait.
    pub is_full: bool,
    pub in_flight_count: u64,
    /// The time since the oldest request in flight was emitted.
    pub oldest_request_age: Option<Duration>,
    pub space: SpaceUsage,
}
