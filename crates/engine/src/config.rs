//! Sizes and limits of one store.

use std::time::Duration;

use crate::format::{BLOCK_BYTES, GROUP_REGIONS};

const MIB: u64 = 1 << 20;

/// Any value may change between runs on the same directory.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The largest size of the two log files together. It also bounds the written data in memory.
    pub max_log_bytes: u64,
    /// The cache of data blocks and leaves.
    pub cache_bytes: u64,
    /// A replica's writes stop entering the cache after this many blocks without a read. Only a volume's target reads.
    pub max_unread_block_count: u64,
    /// The cache of group pages. It needs 32 MiB for each TiB of written 128 MiB groups.
    pub map_cache_bytes: u64,
    /// The size at which a log frame takes no more records of busy replicas. It rises with a long latency of the disk,
    /// up to the fourfold size at which a frame takes no record at all.
    pub max_frame_bytes: u64,
    /// How long a lone `Record::Commit` waits to share a frame with another record.
    pub commit_write_delay: Duration,
    /// The longest time from a change to the start of its checkpoint.
    pub checkpoint_interval: Duration,
    /// The run of adjacent blocks from which data is written once, to new blocks, instead of to the log.
    pub min_bypass_bytes: u64,
    /// The same for copies. No host waits for their second write, and in the log they would delay the hosts' frames.
    pub min_copy_bypass_bytes: u64,
    /// The most such data in flight.
    pub max_bypass_bytes: u64,
    /// The least free space that the containers keep ahead of need.
    pub min_headroom_bytes: u64,
    /// The most reads of hosts that are in flight on the device.
    pub max_host_read_count: usize,
    /// The most changed regions that the catalog holds for a group before its page is rewritten.
    pub max_pending_regions: usize,
    /// The size at which a checkpoint writes the catalog entries that it has so far.
    pub catalog_frame_bytes: u64,
    /// The least catalog data that each checkpoint rewrites.
    pub min_sweep_bytes: u64,
    /// The size of a container file, in whole MiB. It applies only when a store is created.
    pub container_bytes: u64,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            max_log_bytes: 128 * MIB,
            cache_bytes: 256 * MIB,
            max_unread_block_count: 1024,
            map_cache_bytes: 640 * MIB,
            max_frame_bytes: MIB,
            commit_write_delay: Duration::from_millis(200),
            checkpoint_interval: Duration::from_secs(10),
            min_bypass_bytes: MIB / 4,
            min_copy_bypass_bytes: MIB / 16,
            max_bypass_bytes: 8 * MIB,
            min_headroom_bytes: 5 * MIB,
            max_host_read_count: 128,
            max_pending_regions: 8,
            catalog_frame_bytes: MIB / 16,
            min_sweep_bytes: MIB / 16,
            container_bytes: 64 << 30,
        }
    }
}

impl StoreConfig {
    /// Returns sizes at which a few dozen writes exercise checkpoints, eviction and backpressure.
    pub fn new_small() -> Self {
        Self {
            max_log_bytes: MIB / 2,
            cache_bytes: 64 << 10,
            max_unread_block_count: u64::MAX,
            map_cache_bytes: 8 << 10,
            max_frame_bytes: 32 << 10,
            commit_write_delay: Duration::ZERO,
            min_bypass_bytes: 12 << 10,
            min_copy_bypass_bytes: 12 << 10,
            max_bypass_bytes: 64 << 10,
            min_headroom_bytes: MIB,
            max_host_read_count: 4,
            max_pending_regions: 1,
            catalog_frame_bytes: 512,
            min_sweep_bytes: 0,
            container_bytes: MIB,
            ..Self::default()
        }
    }

    /// Returns the part of a disk of `disk_bytes` that volumes cannot use if `store_count` stores share it.
    /// Volumes whose sizes add up to the rest can be written completely.
    pub fn get_set_aside_bytes(&self, disk_bytes: u64, store_count: u64) -> u64 {
        // Leaves take 1/256 of the data. Their unused predecessors, group pages and the catalog take less
        // than 1/128.
        let metadata_bytes = disk_bytes / 256 + disk_bytes / 128;
        // Reserved and not yet released blocks stay below the log's size, apart from the headroom.
        let store_bytes =
            2 * self.max_log_bytes + 2 * self.get_headroom_bytes(disk_bytes / store_count.max(1));
        (metadata_bytes + store_count * store_bytes).min(disk_bytes)
    }

    /// Returns the free space that containers of `container_bytes` in total keep ahead of need.
    pub(crate) fn get_headroom_bytes(&self, container_bytes: u64) -> u64 {
        (container_bytes / 16).min(256 * MIB).max(self.min_headroom_bytes)
    }

    /// Returns the most log that one generation may have.
    pub(crate) fn get_max_generation_bytes(&self) -> u64 {
        self.max_log_bytes / 2
    }
}

/// Returns an upper bound of the container space that `block_count` written blocks take, if they lie in
/// `region_count` aligned ranges of 1 MiB.
pub fn estimate_disk_bytes(block_count: u64, region_count: u64) -> u64 {
    let group_page_count = region_count.div_ceil(8).max(region_count / GROUP_REGIONS);
    (block_count + region_count + group_page_count) * BLOCK_BYTES
}
