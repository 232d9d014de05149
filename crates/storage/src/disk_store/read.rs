//! Reads that finish on the event loop.

use std::ops::Range;

use bytes::Bytes;
use voldrain_types::{BLOCK_SIZE, ReplicaId};

use super::DiskStore;
use crate::disk::compute_checksum;

impl DiskStore {
    /// Returns the data if that needs no wait for the device.
    pub(super) fn read_cached_blocks(&mut self, id: ReplicaId, blocks: Range<u64>) -> Option<Bytes> {
        let replica = self.replicas.get_mut(&id)?;
        let (block, is_single_block) = (blocks.start, blocks.end.wrapping_sub(blocks.start) == 1);
        if is_single_block
            && let Some(checksum) = self.checksums.get_checksum(replica.cache_owner, block)
            && let Some(data) = replica.file.read_cached_block(block, checksum)
        {
            self.statistics.checksum_hit_count += 1;
            return Some(data);
        }
        let snapshot = replica.take_snapshot(blocks);
        let data = snapshot.read_cached_blocks()?;
        self.disk.record_writeback_error(&snapshot.file);
        // Zeros are usually a hole, which its metadata reports without a read of the data.
        if is_single_block && snapshot.changes.is_empty() && *data != [0; BLOCK_SIZE] {
            self.checksums.insert_checksum(&mut replica.cache_owner, block, compute_checksum(&data));
        }
        Some(data)
    }
}
