//! Pages that writeback needs and cannot read.
//!
//! Writeback replaces such a page only once all its blocks have been copied from another replica, or have later changes.
//! A read error alone proves nothing, and may hit every replica of a volume at once. While copies arrive, its changes are
//! deferred, because they could not enter the log behind a checkpoint that waits.

use std::ops::Range;

use rustc_hash::FxHashMap;
use voldrain_storage::Extent;
use voldrain_types::ReplicaId;

use crate::format::pages::PagePointer;

/// What writeback does about a page that it cannot read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PageDecision {
    /// Reads it again, and gives up after `MAX_READ_ATTEMPTS`.
    Retry,
    /// Leaves its changes to the next checkpoint, because its repair goes on.
    Defer,
    /// Defers its changes, and fails the replica.
    GiveUp,
    Replace,
}

struct PageRepair {
    replica: ReplicaId,
    page_blocks: Range<u64>,
    /// The blocks of the page that have not been copied yet.
    missing_blocks: Range<u64>,
    has_progress: bool,
}

#[derive(Default)]
pub struct PageRepairs(FxHashMap<PagePointer, PageRepair>);

impl PageRepairs {
    /// Returns the blocks that are still missing, and whether the replica's repairs have advanced since the last call.
    pub fn poll_repair(
        &mut self,
        pointer: PagePointer,
        replica: ReplicaId,
        blocks: Range<u64>,
    ) -> (Range<u64>, bool) {
        let repair = self.0.entry(pointer).or_insert(PageRepair {
            replica,
            page_blocks: blocks.clone(),
            missing_blocks: blocks,
            has_progress: false,
        });
        (repair.missing_blocks.clone(), std::mem::take(&mut repair.has_progress))
    }

    pub fn end_repair(&mut self, pointer: PagePointer) {
        self.0.remove(&pointer);
    }

    pub fn remove_replica(&mut self, replica: ReplicaId) {
        self.0.retain(|_, repair| repair.replica != replica);
    }

    pub fn note_copy(&mut self, replica: ReplicaId, extents: &[Extent]) {
        for repair in self.0.values_mut().filter(|repair| repair.replica == replica) {
            for extent in extents {
                // The repair of other pages may be ahead in the queue.
                repair.has_progress |= extent.blocks.end <= repair.page_blocks.start
                    || repair.page_blocks.end <= extent.blocks.start;
                if extent.blocks.contains(&repair.missing_blocks.start) {
                    (repair.missing_blocks.start, repair.has_progress) = (extent.blocks.end, true);
                }
            }
        }
    }
}
