//! Fills a replica's gaps: in a resync, a rebuild or a restore.
//!
//! Copies run concurrently, on disjoint ranges. After a failure they run one at a time until one succeeds, so that every
//! source is asked for the same block.

use voldrain_storage::LogIndex;
use voldrain_types::BLOCK_SIZE;

use super::stride::{Stride, find_unrequested_range};
use super::{CopyJob, CopyStart};
use crate::block_source::{BlockSource, CopyEnv, CopyOptions, Task};
use crate::message::ScanReply;

#[derive(Default)]
pub(super) struct GapFill {
    pub source: BlockSource,
    /// Set while copies may run concurrently.
    stride: Option<Stride>,
    /// Gaps are filled from this block on, so that a corrupt block does not delay the later ones.
    first_block: u64,
}

impl GapFill {
    pub fn has_stride(&self) -> bool {
        self.stride.is_some()
    }

    /// Whether its next copy must wait for a reply.
    pub fn is_blocked(&self) -> bool {
        self.stride.is_none() && self.source.get_request_count() > 0
    }
}

impl CopyJob for GapFill {
    fn start_copy(&mut self, env: &mut CopyEnv, options: CopyOptions) -> CopyStart {
        let Some(state) = env.replica.get_state(env.context) else { return CopyStart::Idle };
        if state.gaps.last().is_none_or(|gap| gap.blocks.end <= self.first_block) {
            self.first_block = 0;
        }
        let unrequested = state.gaps.iter().find_map(|gap| {
            let blocks = gap.blocks.start.max(self.first_block)..gap.blocks.end;
            Some((gap.after, find_unrequested_range(blocks, self.source.iter_requested_ranges())?))
        });
        let Some((after, blocks)) = unrequested else { return CopyStart::Idle };
        let blocks = match self.stride {
            Some(stride) => stride.limit_blocks(
                blocks,
                options.max_bytes,
                env.record.size_bytes.div_ceil(BLOCK_SIZE as u64),
            ),
            None => blocks,
        };
        match self.source.request_blocks(env, Task::FillGap { after, end: state.gap_end }, blocks, options) {
            Ok(tag) => CopyStart::Requested { tag },
            Err(round) => {
                self.first_block = round.corrupt_block.map_or(0, |block| block + 1);
                CopyStart::Failed
            }
        }
    }

    fn handle_reply(&mut self, env: &mut CopyEnv, tag: u64, reply: Option<ScanReply>) -> Option<LogIndex> {
        let stride = self.stride.take();
        let copied = self.source.accept_reply(env, tag, reply)?;
        self.stride = Stride::adapt(stride, &copied.requested_blocks, copied.max_bytes, &copied.result);
        let index = copied.install(env);
        // The density of the next gap is unknown.
        self.stride.take_if(|_| env.replica.get_state(env.context).is_none_or(|state| state.gaps.is_empty()));
        Some(index)
    }
}
