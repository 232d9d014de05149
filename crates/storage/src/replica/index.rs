//! The top level of a replica file's metadata.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use voldrain_types::SequenceNumber;

use super::layout::GROUP_BLOCKS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupState {
    /// Every block is zeros with this stamp, and the file has nothing for the group.
    Zeros(SequenceNumber),
    /// The file has the group's summaries, and no block has a higher stamp.
    Summarized { max_stamp: SequenceNumber },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FileIndex {
    /// The first group of each run of groups with one state, ascending. Groups before the first run
    /// were never written.
    runs: Vec<(u64, GroupState)>,
    /// The least length of the file. 0 if it need not exist.
    pub file_length: u64,
}

impl FileIndex {
    /// Returns the state of `group` and the end of its run.
    pub fn find_run(&self, group: u64) -> (GroupState, u64) {
        let next = self.runs.partition_point(|run| run.0 <= group);
        let state =
            next.checked_sub(1).map_or(GroupState::Zeros(SequenceNumber(0)), |index| self.runs[index].1);
        (state, self.runs.get(next).map_or(u64::MAX, |run| run.0))
    }

    /// Returns the blocks of the groups that have been written or zeroed.
    pub fn list_used_blocks(&self) -> impl Iterator<Item = Range<u64>> {
        let used_runs = self.runs.iter().filter(|run| run.1 != GroupState::Zeros(SequenceNumber(0)));
        used_runs.map(|run| {
            run.0.saturating_mul(GROUP_BLOCKS)..self.find_run(run.0).1.saturating_mul(GROUP_BLOCKS)
        })
    }

    pub fn set_state(&mut self, groups: Range<u64>, state: GroupState) {
        let (following_state, _) = self.find_run(groups.end);
        let start = self.runs.partition_point(|run| run.0 < groups.start);
        let end = self.runs.partition_point(|run| run.0 <= groups.end);
        let is_continuation = start > 0 && self.runs[start - 1].1 == state;
        let first = (!is_continuation).then_some((groups.start, state));
        let second = (following_state != state).then_some((groups.end, following_state));
        self.runs.splice(start..end, first.into_iter().chain(second));
    }
}
