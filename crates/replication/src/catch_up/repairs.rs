//! Replaces blocks that have failed a checksum, one copy at a time.
//!
//! A new repair asks each source once. If that fails, it waits for the replica's gaps and for a backoff. The repairs for
//! which a host's read waits go ahead of the others.

use std::ops::Range;
use std::time::Duration;

use voldrain_storage::LogIndex;
use voldrain_types::Timestamp;

use super::ranges::{RangeQueue, advance_first_range, has_overlap, includes_range, push_range};
use super::{CopyJob, CopyStart};
use crate::block_source::{BlockSource, CopyEnv, CopyOptions, Task};
use crate::message::ScanReply;

/// Further corrupt ranges are found again by the next read or verification.
const MAX_REPAIR_COUNT: usize = 1024;
/// Exceeds the time in which the other members give up the same blocks.
const SUPPRESSION_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Repairs {
    pub(super) source: BlockSource,
    /// Until then another member's repair starts none here. Otherwise the repairs of a block that is corrupt
    /// on every replica would start each other without end.
    pub suppressed_until: Timestamp,
    /// The blocks that repairs have found on no member, since the volume last advanced.
    pub lost_blocks: Vec<u64>,
    ready_ranges: RangeQueue,
    /// The repairs that every source has failed. They return to `ready_ranges` one at a time.
    failed_ranges: RangeQueue,
    /// The blocks of `ready_ranges` that reads wait for.
    awaited_ranges: RangeQueue,
}

impl Repairs {
    /// Returns false if the queue has no room for `blocks`.
    pub fn request_repair(&mut self, blocks: Range<u64>) -> bool {
        let max_count = MAX_REPAIR_COUNT.saturating_sub(self.failed_ranges.len());
        includes_range(&self.failed_ranges, &blocks) || push_range(&mut self.ready_ranges, &blocks, max_count)
    }

    pub fn note_awaited_blocks(&mut self, blocks: &Range<u64>) {
        push_range(&mut self.awaited_ranges, blocks, MAX_REPAIR_COUNT);
    }

    /// Whether the queue has room for the corrupt blocks of any one read.
    pub fn has_capacity(&self) -> bool {
        self.ready_ranges.len() + self.failed_ranges.len() <= MAX_REPAIR_COUNT / 2
    }

    pub fn is_repairing(&self, blocks: &Range<u64>) -> bool {
        self.ready_ranges.iter().chain(&self.failed_ranges).any(|range| has_overlap(range, blocks))
    }

    pub fn has_work(&self) -> bool {
        self.has_ready_work() || !self.failed_ranges.is_empty()
    }

    /// Whether a repair is queued that has not failed yet.
    pub(super) fn has_ready_work(&self) -> bool {
        !self.ready_ranges.is_empty()
    }

    /// Whether the next copy is a repair that no read waits for.
    pub fn has_only_unawaited_work(&self) -> bool {
        self.has_ready_work() && self.awaited_ranges.is_empty()
    }

    /// Whether the copy `tag` is a repair.
    pub fn has_request(&self, tag: u64) -> bool {
        self.source.has_request(tag)
    }

    /// Makes at most `max_block_count` blocks of the first failed repair ready again, unless another repair is ready.
    pub(super) fn retry_failed_range(&mut self, max_block_count: u64) {
        if let Some(blocks) = self.failed_ranges.front().filter(|_| self.ready_ranges.is_empty()) {
            let end = blocks.end.min(blocks.start.saturating_add(max_block_count));
            self.ready_ranges.push_back(blocks.start..end);
            advance_first_range(&mut self.failed_ranges, end);
        }
    }

    /// Moves each awaited range in turn to the front of the queue, unless a round is working on the first range.
    pub(super) fn promote_awaited_range(&mut self) {
        while !self.source.is_in_round()
            && let Some(awaited) = self.awaited_ranges.pop_front()
        {
            let ranges = &mut self.ready_ranges;
            let Some(index) = ranges.iter().position(|range| has_overlap(range, &awaited)) else { continue };
            let Range { start, end } = ranges.remove(index).expect("the index was just found");
            let remainders = [awaited.end..end, start..awaited.start];
            remainders
                .into_iter()
                .filter(|part| !part.is_empty())
                .for_each(|part| ranges.insert(index, part));
            ranges.push_front(start.max(awaited.start)..end.min(awaited.end));
            return self.awaited_ranges.push_back(awaited);
        }
    }
}

impl CopyJob for Repairs {
    fn start_copy(&mut self, env: &mut CopyEnv, options: CopyOptions) -> CopyStart {
        let Some((state, blocks)) =
            env.replica.get_state(env.context).zip(self.ready_ranges.front().cloned())
        else {
            return CopyStart::Idle;
        };
        let (task, has_gaps) = (Task::Repair { committed: state.committed }, !state.gaps.is_empty());
        if self.source.conclude_block_lost(env, blocks.start) {
            tracing::error!(volume = %env.record.name, block = blocks.start, "block is corrupt on every replica");
            self.lost_blocks.push(blocks.start);
            self.suppressed_until = env.context.now + SUPPRESSION_DURATION;
            advance_first_range(&mut self.ready_ranges, blocks.start + 1);
            return CopyStart::Idle;
        }
        match self.source.request_blocks(env, task, blocks.clone(), options) {
            Ok(tag) => CopyStart::Requested { tag },
            Err(round) => {
                let blocks = round.corrupt_block.map_or(blocks, |block| block..block + 1);
                advance_first_range(&mut self.ready_ranges, blocks.end);
                // `request_repair` has accepted these blocks, so they must stay queued.
                push_range(&mut self.failed_ranges, &blocks, usize::MAX);
                // A repair that goes ahead of the gaps does not delay them.
                if has_gaps { CopyStart::Idle } else { CopyStart::Failed }
            }
        }
    }

    fn handle_reply(&mut self, env: &mut CopyEnv, tag: u64, reply: Option<ScanReply>) -> Option<LogIndex> {
        let copied = self.source.accept_reply(env, tag, reply)?;
        advance_first_range(&mut self.ready_ranges, copied.result.next_block);
        Some(copied.install(env))
    }
}
