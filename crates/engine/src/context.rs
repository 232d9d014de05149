//! The state that the parts of a store share.

use std::collections::VecDeque;
use std::ops::Range;

use voldrain_storage::{LostVersions, StoreEvent};
use voldrain_types::{ReplicaId, SequenceNumber};

use crate::StoreConfig;
use crate::containers::SpaceBalance;
use crate::devices::{Devices, MAX_BATCHED_BLOCKS};
use crate::disk::DiskLoad;
use crate::format::{BLOCK_BYTES, EXTENT_BLOCKS};
use crate::log::Log;
use crate::replica::Replicas;
use crate::snapshot_changes::SnapshotChanges;
use crate::tree::Tree;

/// The free extents that are kept ready while writes bypass the log.
const MAX_SPARE_BYPASS_EXTENTS: u64 = 64;

/// The blocks that waiting records and writeback need.
#[derive(Clone, Copy, Default)]
pub struct SpaceDemand {
    pub block_count: u64,
    /// The part of `block_count` that must be in free extents.
    pub bypass_block_count: u64,
}

pub struct Context {
    pub config: StoreConfig,
    pub devices: Devices,
    pub tree: Tree,
    pub log: Log,
    pub replicas: Replicas,
    pub events: VecDeque<StoreEvent>,
    /// As of the store's last report to its disk.
    pub disk_load: DiskLoad,
    /// The blocks that the running checkpoint may still need.
    pub checkpoint_reserved_block_count: u64,
    /// Makes the next checkpoint start without waiting for its interval.
    pub needs_checkpoint: bool,
    /// Set by a part that has stopped only to let the event loop run.
    pub has_more_work: bool,
}

impl Context {
    /// Notes that an older version of `blocks` is corrupt or unreadable.
    pub fn add_damaged_snapshot_blocks(&mut self, id: ReplicaId, blocks: Range<u64>) {
        self.add_snapshot_damage(id, |snapshots| {
            let is_new = snapshots.unreadable_blocks.gaps(&blocks).next().is_some();
            snapshots.unreadable_blocks.insert(blocks);
            is_new
        });
    }

    pub fn add_lost_versions(&mut self, id: ReplicaId, lost: &LostVersions) {
        self.add_snapshot_damage(id, |snapshots| snapshots.lost_versions.add_loss(lost));
    }

    /// `add_damage` returns whether the damage is new.
    fn add_snapshot_damage(&mut self, id: ReplicaId, add_damage: impl FnOnce(&mut SnapshotChanges) -> bool) {
        let Some(replica) = self.replicas.get_replica_mut(id) else { return };
        if !replica.snapshots.get_retained().is_empty() && add_damage(&mut replica.snapshots) {
            self.events.push_back(StoreEvent::SnapshotsDamaged { replica: id, volume: replica.state.volume });
        }
    }

    /// Makes the next checkpoint replace the corrupt pages that the map of `snapshot` has for `blocks`.
    pub fn request_snapshot_page_rewrite(
        &mut self,
        id: ReplicaId,
        snapshot: SequenceNumber,
        blocks: Range<u64>,
    ) {
        self.replicas
            .update_replica(id, |replica, _| replica.snapshots.request_page_rewrite(snapshot, blocks));
        self.replicas.mark_changed(self.devices.io.now, id, 0);
    }

    /// Returns the size of the current generation, as a measure of the work of its checkpoint.
    pub fn get_generation_bytes(&self) -> u64 {
        self.log.get_generation_bytes() + self.replicas.generation.unlogged_bytes
    }

    /// Returns the number of free blocks that no admitted record may need. It can be negative.
    pub fn get_available_block_count(&self) -> i64 {
        let reserved_count = self.replicas.get_reserved_block_count() + self.checkpoint_reserved_block_count;
        self.devices.allocator.get_free_block_count() as i64 - (reserved_count + MAX_BATCHED_BLOCKS) as i64
    }

    fn get_headroom_block_count(&self) -> i64 {
        let container_bytes = self.devices.allocator.get_backed_block_count() * BLOCK_BYTES;
        (self.config.get_headroom_bytes(container_bytes) / BLOCK_BYTES) as i64
    }

    /// Whether `block_count` blocks can be used for new data. Half of the headroom is kept for overwrites
    /// and discards, so that they go on when the disk is full.
    pub fn has_space_for_new_data(&self, block_count: u64) -> bool {
        self.get_available_block_count() - block_count as i64 >= self.get_headroom_block_count() / 2
    }

    /// Whether `block_count` blocks can be used for a discard that frees nothing. A quarter of the headroom is kept for
    /// overwrites and for other discards.
    pub fn has_space_for_stamps(&self, block_count: u64) -> bool {
        self.get_available_block_count() - block_count as i64 >= self.get_headroom_block_count() / 4
    }

    pub fn get_space_balance(&self, demand: SpaceDemand) -> SpaceBalance {
        let free_extent_count = self.devices.allocator.get_free_extent_count();
        if self.tree.maps.is_empty() {
            let block_count = self.devices.allocator.get_free_block_count();
            return SpaceBalance::Surplus { extent_count: free_extent_count, block_count };
        }
        let headroom = self.get_headroom_block_count();
        let spare_count = self.get_available_block_count() - demand.block_count as i64;
        let mut bypass_extent_count = demand.bypass_block_count.div_ceil(EXTENT_BLOCKS);
        if !self.replicas.generation.bypassed.is_empty() {
            bypass_extent_count += (headroom as u64 / 2 / EXTENT_BLOCKS).min(MAX_SPARE_BYPASS_EXTENTS);
        }
        if spare_count < headroom * 3 / 4 || free_extent_count < bypass_extent_count {
            let extent_count = ((headroom * 5 / 4 - spare_count).max(0) as u64).div_ceil(EXTENT_BLOCKS);
            return SpaceBalance::Deficit {
                extent_count: extent_count.max((2 * bypass_extent_count).saturating_sub(free_extent_count)),
            };
        }
        // In a small store the headroom is most of the space, and allocating it again costs little.
        let is_small = headroom as u64 * BLOCK_BYTES <= self.config.min_headroom_bytes;
        let kept_count = if is_small { headroom * 7 / 8 } else { headroom * 3 / 2 };
        let block_count = (spare_count - kept_count).max(0) as u64;
        SpaceBalance::Surplus {
            extent_count: (block_count / EXTENT_BLOCKS)
                .min(free_extent_count.saturating_sub(2 * bypass_extent_count + 1)),
            block_count,
        }
    }
}
