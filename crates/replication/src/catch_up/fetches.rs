//! Copies the blocks for which a read waits while the target's replica has gaps.
//!
//! A fetch is a copy into a gap, whose progress stays in memory: each random read would otherwise split the durable
//! gaps. The `GapFill` copies the same blocks again.
//!
//! Invariant: a block that `request_blocks` reports present lacks no write up to the end of the gaps.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeMap;
use voldrain_storage::{Gap, LogIndex, ReplicaState, Urgency};
use voldrain_types::{MAX_TRANSFER_BYTES, Position, SequenceNumber, Timestamp};

use super::ranges::has_overlap;
use super::{CopyJob, CopyStart};
use crate::block_source::{BlockSource, CopyEnv, CopyOptions, Task};
use crate::message::ScanReply;

/// Further reads wait for a free slot.
const MAX_FETCH_COUNT: usize = 128;
/// Beyond this many ranges all progress is forgotten, and blocks are fetched again.
const MAX_FETCHED_RANGE_COUNT: usize = 1 << 16;
/// The delay after a round in which no member has supplied the blocks.
const RETRY_DELAY: Duration = Duration::from_millis(100);
pub(super) const FETCH_OPTIONS: CopyOptions =
    CopyOptions { max_bytes: MAX_TRANSFER_BYTES, urgency: Urgency::Immediate };

struct Fetch {
    gap: Gap,
    source: BlockSource,
    /// Set once every member has failed. The fetch is removed at that time, and a read that still waits adds it again.
    retry_at: Option<Timestamp>,
}

impl Fetch {
    fn needs_request(&self) -> bool {
        self.retry_at.is_none() && self.source.get_request_count() == 0
    }
}

#[derive(Default)]
pub(crate) struct Fetches {
    /// The end of the gaps to which the other fields apply.
    gap_end: Position,
    /// Each block lacks no write up to its value.
    fetched_ranges: RangeMap<u64, SequenceNumber>,
    fetches: Vec<Fetch>,
    /// A fetch has reached `gap_end`, so the members that have answered cover every number of a gap.
    has_covering_sources: bool,
}

impl Fetches {
    /// Returns whether the replica has every committed write of `blocks`. Otherwise it queues a fetch.
    pub fn request_blocks(&mut self, now: Timestamp, state: &ReplicaState, blocks: &Range<u64>) -> bool {
        if self.gap_end != state.gap_end {
            *self = Self { gap_end: state.gap_end, ..Self::default() };
        }
        let Some(gap) = self.find_missing_range(state, blocks) else { return true };
        self.fetches.retain(|fetch| fetch.retry_at.is_none_or(|time| now < time));
        if self.fetches.len() < MAX_FETCH_COUNT
            && !self.fetches.iter().any(|fetch| has_overlap(&fetch.gap.blocks, &gap.blocks))
        {
            self.fetches.push(Fetch { gap, source: BlockSource::default(), retry_at: None });
        }
        false
    }

    /// Returns whether the members are known to cover the gaps. Otherwise it fetches a block to find out, if possible
    /// the one after the `volume_block_count` blocks, which needs no read.
    pub fn probe_sources(&mut self, now: Timestamp, state: &ReplicaState, volume_block_count: u64) -> bool {
        let Some(Gap { blocks, .. }) = state.gaps.last() else { return true };
        let block = volume_block_count.clamp(blocks.start, blocks.end - 1);
        (self.has_covering_sources && self.gap_end == state.gap_end)
            || self.request_blocks(now, state, &(block..block + 1))
    }

    /// Whether a queued fetch has no request in flight.
    pub fn has_work(&self) -> bool {
        self.fetches.iter().any(Fetch::needs_request)
    }

    /// Whether the copy `tag` is a fetch.
    pub fn has_request(&self, tag: u64) -> bool {
        self.fetches.iter().any(|fetch| fetch.source.has_request(tag))
    }

    /// Returns the first part of `blocks` that may lack writes.
    fn find_missing_range(&self, state: &ReplicaState, blocks: &Range<u64>) -> Option<Gap> {
        let first_index = state.gaps.partition_point(|gap| gap.blocks.end <= blocks.start);
        for gap in state.gaps[first_index..].iter().take_while(|gap| gap.blocks.start < blocks.end) {
            let mut rest = gap.blocks.start.max(blocks.start)..gap.blocks.end.min(blocks.end);
            for (fetched, after) in self.fetched_ranges.overlapping(rest.clone()) {
                if fetched.start > rest.start {
                    rest.end = fetched.start;
                    break;
                } else if *after < self.gap_end.sequence {
                    return Some(Gap {
                        blocks: rest.start..fetched.end.min(rest.end),
                        after: gap.after.max(*after),
                    });
                }
                rest.start = fetched.end;
            }
            if !rest.is_empty() {
                return Some(Gap { blocks: rest, after: gap.after });
            }
        }
        None
    }
}

impl CopyJob for Fetches {
    fn start_copy(&mut self, env: &mut CopyEnv, options: CopyOptions) -> CopyStart {
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.needs_request()) {
            let task = Task::FillGap { after: fetch.gap.after, end: self.gap_end };
            match fetch.source.request_blocks(env, task, fetch.gap.blocks.clone(), options) {
                Ok(tag) => return CopyStart::Requested { tag },
                Err(_) => fetch.retry_at = Some(env.context.now + RETRY_DELAY),
            }
        }
        CopyStart::Idle
    }

    fn handle_reply(&mut self, env: &mut CopyEnv, tag: u64, reply: Option<ScanReply>) -> Option<LogIndex> {
        let index = self.fetches.iter().position(|fetch| fetch.source.has_request(tag))?;
        let mut copied = self.fetches[index].source.accept_reply(env, tag, reply)?;
        self.fetches.remove(index);
        // Without any `progress`, the store would take the copy for a repair.
        let progress = copied.progress.replace(Gap { blocks: 0..0, after: SequenceNumber(0) })?;
        if self.fetched_ranges.len() >= MAX_FETCHED_RANGE_COUNT {
            self.fetched_ranges.clear();
        }
        self.has_covering_sources |= progress.after == self.gap_end.sequence;
        self.fetched_ranges.insert(progress.blocks, progress.after);
        Some(copied.install(env))
    }
}
