//! Lists the ranges of a volume that may have data, from memory, so that an export skips the others.

use voldrain_types::{Allocation, Epoch};

use super::host_io::BLOCK_BYTES;
use super::{Target, TargetEnv};

/// A listed range may have zeros for up to this many blocks, which are 4 MiB.
const WINDOW_BLOCK_COUNT: u64 = 1024;
/// Bounds the time for which one listing holds the shard.
const MAX_STEP_COUNT: usize = 64;

impl Target {
    /// Returns `None` unless it has served in `epoch`, and knows every acknowledged write without another member.
    pub fn list_allocation(&self, env: &TargetEnv, epoch: Epoch, first_block: u64) -> Option<Allocation> {
        self.get_committed().filter(|committed| committed.epoch == epoch)?;
        // Their blocks still change.
        if self.record.fill.is_some() || self.record.is_salvaging() {
            return None;
        }
        let end_block = self.record.size_bytes / BLOCK_BYTES;
        let (mut allocation, mut stride) =
            (Allocation { ranges: Vec::new(), next_block: first_block }, WINDOW_BLOCK_COUNT);
        for _ in 0..MAX_STEP_COUNT {
            let window = allocation.next_block..end_block.min(allocation.next_block.saturating_add(stride));
            if window.is_empty() {
                break;
            }
            let nonzero = self.find_nonzero_blocks(env, &window)?;
            if nonzero.is_empty() {
                (allocation.next_block, stride) = (window.end, stride.saturating_mul(16));
            } else if stride > WINDOW_BLOCK_COUNT {
                (allocation.next_block, stride) = (nonzero.start, WINDOW_BLOCK_COUNT);
            } else {
                allocation.ranges.push((nonzero.start, nonzero.end));
                allocation.next_block = window.end;
            }
        }
        Some(allocation)
    }
}
