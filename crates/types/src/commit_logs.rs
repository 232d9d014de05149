//! Recognizes the commit logs among the writes of a busy volume.
//!
//! A log's next write waits for its previous one, and continues it or rewrites its last page. Random writes do not
//! continue each other, and the writes of a bulk stream do not wait for each other.

use std::ops::Range;

use crate::SequenceNumber;

/// The logs of one volume, such as those of a database and of its file system.
const MAX_LOG_COUNT: usize = 4;
/// As many as a target's log has entries, so that most writes are still known when their successor arrives.
const CANDIDATE_COUNT: usize = 512;
/// The longest page that a log rewrites.
const MAX_PAGE_BLOCK_COUNT: u64 = 2;

#[derive(Clone, Copy, Default)]
struct RecordedWrite {
    /// 0 in an unused element.
    end_block: u64,
    sequence: SequenceNumber,
}

#[derive(Default)]
pub struct CommitLogDetector {
    /// The last write of each commit log.
    logs: [RecordedWrite; MAX_LOG_COUNT],
    /// The other recent writes, by `get_candidate_index`. Empty until the volume has been busy.
    candidates: Vec<RecordedWrite>,
}

fn get_candidate_index(end_block: u64) -> usize {
    // The divisor is odd, so that writes of any size use all elements.
    (end_block % (CANDIDATE_COUNT as u64 - 1)) as usize
}

impl CommitLogDetector {
    /// Records that a write up to `end_block` has the number `sequence`. The numbers ascend.
    pub fn record_write(&mut self, end_block: u64, sequence: SequenceNumber, is_commit: bool) {
        let write = RecordedWrite { end_block, sequence };
        if is_commit {
            *self.logs.iter_mut().min_by_key(|log| log.sequence).expect("MAX_LOG_COUNT is positive") = write;
        } else {
            self.candidates.resize(CANDIDATE_COUNT, RecordedWrite::default());
            self.candidates[get_candidate_index(end_block)] = write;
        }
    }

    /// Returns whether a write of `blocks` continues one up to the number `acknowledged`, and forgets that one.
    pub fn take_predecessor(&mut self, blocks: &Range<u64>, acknowledged: SequenceNumber) -> bool {
        (blocks.start.max(1)..=blocks.end.min(blocks.start + MAX_PAGE_BLOCK_COUNT)).any(|end_block| {
            let mut writes =
                self.logs.iter_mut().chain(self.candidates.get_mut(get_candidate_index(end_block)));
            let predecessor =
                writes.find(|write| write.end_block == end_block && write.sequence <= acknowledged);
            predecessor.map(std::mem::take).is_some()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_is_a_commit_only_if_it_continues_an_acknowledged_one() {
        for (blocks, acknowledged, is_expected) in [
            (12..13, 5, true),
            (10..12, 5, true),
            (10..14, 5, true),
            (12..13, 4, false),
            (13..14, 5, false),
            (8..10, 5, false),
        ] {
            let mut detector = CommitLogDetector::default();
            detector.record_write(12, SequenceNumber(5), false);
            assert_eq!(
                detector.take_predecessor(&blocks, SequenceNumber(acknowledged)),
                is_expected,
                "{blocks:?}"
            );
            assert!(!detector.take_predecessor(&blocks, SequenceNumber(acknowledged)));
        }
    }

    #[test]
    fn known_log_outlasts_any_number_of_other_writes() {
        let mut detector = CommitLogDetector::default();
        detector.record_write(12, SequenceNumber(1), true);
        (2..5000).for_each(|index| detector.record_write(1000 + index, SequenceNumber(index), false));
        assert!(detector.take_predecessor(&(12..13), SequenceNumber(1)));
    }
}
