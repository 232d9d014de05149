//! Copies the writes up to a delta's start, so that it becomes a full replica.
//!
//! They are no gap, because the delta stays complete and required meanwhile.

use voldrain_storage::{ALL_BLOCKS, Gap, LogIndex, ReplicaState};

use super::ranges::{RangeQueue, advance_first_range};
use super::{CopyJob, CopyStart};
use crate::block_source::{BlockSource, CopyEnv, CopyOptions, Task};
use crate::message::ScanReply;

#[derive(Default)]
pub(crate) struct Backfill {
    pub(super) source: BlockSource,
    is_enabled: bool,
    /// The blocks that remain. A restart continues at `ReplicaState::backfilled_block_count`.
    ranges: RangeQueue,
}

impl Backfill {
    pub fn set_enabled(&mut self, is_enabled: bool, state: Option<&ReplicaState>) {
        self.is_enabled = is_enabled;
        if is_enabled && self.ranges.is_empty() {
            self.ranges.push_back(state.map_or(0, |state| state.backfilled_block_count)..ALL_BLOCKS.end);
        }
    }

    pub(super) fn has_work(&self, state: &ReplicaState) -> bool {
        self.is_enabled && state.delta_start.is_some()
    }

    pub(super) fn discard_progress(&mut self) {
        if self.is_enabled {
            self.ranges = RangeQueue::from([ALL_BLOCKS]);
        }
    }
}

impl CopyJob for Backfill {
    fn start_copy(&mut self, env: &mut CopyEnv, options: CopyOptions) -> CopyStart {
        let start = env.replica.get_state(env.context).and_then(|state| state.delta_start);
        let Some((end, blocks)) = start.zip(self.ranges.front()).filter(|_| self.is_enabled) else {
            return CopyStart::Idle;
        };
        match self.source.request_blocks(env, Task::Backfill { end }, blocks.clone(), options) {
            Ok(tag) => CopyStart::Requested { tag },
            Err(round) => {
                if let Some(block) = round.corrupt_block {
                    advance_first_range(&mut self.ranges, block + 1);
                    self.ranges.push_back(block..block + 1);
                }
                CopyStart::Failed
            }
        }
    }

    fn handle_reply(&mut self, env: &mut CopyEnv, tag: u64, reply: Option<ScanReply>) -> Option<LogIndex> {
        let mut copied = self.source.accept_reply(env, tag, reply)?;
        let Task::Backfill { end } = copied.task else {
            unreachable!("the copy {tag} belongs to a backfill")
        };
        advance_first_range(&mut self.ranges, copied.result.next_block);
        let next_block = self.ranges.iter().map(|blocks| blocks.start).min();
        copied.progress = next_block.map(|next_block| Gap { blocks: 0..next_block, after: end.sequence });
        let index = copied.install(env);
        if self.ranges.is_empty() {
            env.replica.finish_backfill(env.context);
        }
        Some(index)
    }
}
