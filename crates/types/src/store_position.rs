//! The position of a store's log. Other machines keep it, because an image of a disk cannot tell that it is one.

use crate::{DiskGeneration, DiskId, NodeId};

/// Bounds a list of positions. The positions that have been unchanged for longest are dropped.
const MAX_POSITION_COUNT: usize = 4096;

/// The store of one shard on one disk has made every log frame below `frame_end` durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StorePosition {
    pub node: NodeId,
    pub disk: DiskId,
    pub shard_index: u16,
    /// The generation of the disk at the time. A later generation has been checked against this position, and supersedes it.
    pub generation: DiskGeneration,
    pub frame_end: u64,
}

impl StorePosition {
    pub fn is_of_store(&self, disk: DiskId, shard_index: u16) -> bool {
        (self.disk, self.shard_index) == (disk, shard_index)
    }
}

/// Keeps the latest position of each store in `positions`. Returns whether that is now `position`, and was not before.
pub fn merge_store_position(positions: &mut Vec<StorePosition>, position: StorePosition) -> bool {
    let is_same_store = |known: &StorePosition| {
        known.node == position.node && known.is_of_store(position.disk, position.shard_index)
    };
    if let Some(index) = positions.iter().rposition(is_same_store) {
        let known = positions[index];
        if (known.generation, known.frame_end) >= (position.generation, position.frame_end) {
            return false;
        }
        positions.remove(index);
    }
    positions.push(position);
    positions.drain(..positions.len().saturating_sub(MAX_POSITION_COUNT));
    true
}
