//! Omits from a discard the blocks that are zeros already.
//!
//! Stamping them would take metadata on every replica, and give catch-ups and snapshots something to keep, although
//! nothing has changed. Only the target can tell, because a delta or a replica with a gap does not know such blocks.

use std::ops::Range;

use voldrain_storage::Operation;

use super::{Target, TargetEnv};

impl Target {
    /// Returns the entry that zeroes `blocks` at the end of the log. It may cover no block.
    pub(super) fn build_discard(&self, env: &TargetEnv, blocks: Range<u64>) -> Operation {
        let blocks = self.find_nonzero_blocks(env, &blocks).unwrap_or(blocks);
        Operation::Zero { first_block: blocks.start, block_count: blocks.end - blocks.start }
    }

    /// Returns `None` unless the local replica and the log together have every write.
    pub(super) fn find_nonzero_blocks(&self, env: &TargetEnv, blocks: &Range<u64>) -> Option<Range<u64>> {
        let state = env.replica.get_state(env.context).filter(|state| {
            state.is_complete()
                && state.delta_start.is_none()
                && state.source_positions.is_empty()
                && state.contains(self.log.committed)
        })?;
        let writes =
            state.tail.iter().chain(&self.log.entries).filter(|entry| entry.operation.get_data_length() > 0);
        let written_ranges = writes.map(|entry| entry.operation.get_blocks());
        let ranges =
            written_ranges.map(|written| written.start.max(blocks.start)..written.end.min(blocks.end));
        let ranges = ranges.chain([env.context.store.find_nonzero_blocks(env.replica.id, blocks.clone())]);
        let nonzero_blocks = (ranges.filter(|range| !range.is_empty()))
            .reduce(|first, second| first.start.min(second.start)..first.end.max(second.end));
        env.replica.is_trusted().then(|| nonzero_blocks.unwrap_or(blocks.start..blocks.start))
    }
}
