//! The repairs for which a host's read waits. They go ahead of the others, which wait for the disk.

use std::ops::Range;

use super::{CatchUp, MAX_REPAIR_COUNT, push_range};

impl CatchUp {
    pub fn note_awaited_blocks(&mut self, blocks: &Range<u64>) {
        push_range(&mut self.awaited_ranges, blocks, MAX_REPAIR_COUNT);
    }

    /// Whether the next copy is a repair that nothing waits for.
    pub fn has_only_unawaited_repairs(&self) -> bool {
        !self.repairs.is_empty() && self.awaited_ranges.is_empty()
    }

    /// Moves each awaited range in turn to the front of the queue, on which no copy may be working.
    pub(super) fn promote_awaited_repair(&mut self) {
        while let Some(awaited) = self.awaited_ranges.pop_front() {
            let is_awaited = |repair: &Range<u64>| repair.start < awaited.end && awaited.start < repair.end;
            let Some(index) = self.repairs.iter().position(is_awaited) else { continue };
            let Range { start, end } = self.repairs.remove(index).expect("the index was just found");
            let remainders = [awaited.end..end, start..awaited.start];
            remainders
                .into_iter()
                .filter(|part| !part.is_empty())
                .for_each(|part| self.repairs.insert(index, part));
            self.repairs.push_front(start.max(awaited.start)..end.min(awaited.end));
            return self.awaited_ranges.push_back(awaited);
        }
    }
}
