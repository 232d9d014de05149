//! Recognizes the commit logs among the writes of a busy volume.
//!
//! A log's next write waits for its previous one, and continues it or rewrites its last page. Random writes rarely
//! continue each other, and the writes of a bulk stream do not wait for each other.

use std::ops::Range;

use crate::SequenceNumber;

/// The logs of one volume, such as those of a database and of its file system.
const MAX_LOG_COUNT: usize = 4;
/// As many as a target's log has entries, so that most writes are still known when their successor arrives.
const CANDIDATE_COUNT: usize = 512;
/// The longest page that a log rewrites.
const MAX_PAGE_BLOCK_COUNT: u64 = 2;
/// A log is established by this many consecutive commits. Of thousands of random writes a second, some continue one.
const MIN_ESTABLISHED_COMMIT_COUNT: u8 = 8;

#[derive(Clone, Copy, Default)]
struct RecordedWrite {
    /// 0 in an unused element.
    end_block: u64,
    sequence: SequenceNumber,
    /// The consecutive commits up to this one.
    commit_count: u8,
    /// The write has continued a log and is not recorded yet, so `sequence` is that of its predecessor.
    is_pending: bool,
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
        let write = RecordedWrite { end_block, sequence, commit_count: is_commit.into(), is_pending: false };
        if let Some(index) = self.find_pending_log(end_block).filter(|_| is_commit) {
            self.logs[index] = RecordedWrite { commit_count: self.logs[index].commit_count, ..write };
        } else if is_commit {
            *self.logs.iter_mut().min_by_key(|log| log.sequence).expect("MAX_LOG_COUNT is positive") = write;
        } else {
            self.candidates.resize(CANDIDATE_COUNT, RecordedWrite::default());
            self.candidates[get_candidate_index(end_block)] = write;
        }
    }

    /// Returns whether a write of `blocks` continues one up to the number `acknowledged`, and forgets that one.
    pub fn take_predecessor(&mut self, blocks: &Range<u64>, acknowledged: SequenceNumber) -> bool {
        (blocks.start.max(1)..=blocks.end.min(blocks.start + MAX_PAGE_BLOCK_COUNT)).any(|end_block| {
            let is_predecessor = |write: &&mut RecordedWrite| {
                write.end_block == end_block && write.sequence <= acknowledged && !write.is_pending
            };
            if let Some(log) = self.logs.iter_mut().find(is_predecessor) {
                let commit_count = log.commit_count.saturating_add(1);
                *log = RecordedWrite { end_block: blocks.end, commit_count, is_pending: true, ..*log };
                return true;
            }
            let candidate = self.candidates.get_mut(get_candidate_index(end_block));
            candidate.filter(is_predecessor).map(std::mem::take).is_some()
        })
    }

    /// Whether the commit up to `end_block`, which is not recorded yet, belongs to an established log.
    pub fn is_log_established(&self, end_block: u64) -> bool {
        (self.find_pending_log(end_block))
            .is_some_and(|index| self.logs[index].commit_count >= MIN_ESTABLISHED_COMMIT_COUNT)
    }

    fn find_pending_log(&self, end_block: u64) -> Option<usize> {
        self.logs.iter().position(|log| log.is_pending && log.end_block == end_block)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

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

    /// Writes each of `blocks` with `depth` writes in flight. Returns the commits, and those of established logs.
    fn count_commits(blocks: impl Iterator<Item = u64>, depth: u64) -> [usize; 2] {
        let (mut detector, mut counts) = (CommitLogDetector::default(), [0; 2]);
        for (sequence, block) in (depth..).zip(blocks) {
            let is_commit = detector.take_predecessor(&(block..block + 1), SequenceNumber(sequence - depth));
            counts[0] += usize::from(is_commit);
            counts[1] += usize::from(is_commit && detector.is_log_established(block + 1));
            detector.record_write(block + 1, SequenceNumber(sequence), is_commit);
        }
        counts
    }

    #[test]
    fn appends_establish_a_log_and_random_writes_do_not() {
        assert_eq!(count_commits(0..300, 1), [299, 292]);
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for exponent in [1, 4] {
            let blocks = (0..100_000).map(|_| (random.random::<f64>().powi(exponent) * 65_536.0) as u64);
            let [commit_count, established_count] = count_commits(blocks, 128);
            assert!(commit_count > 500, "{commit_count} commits with the exponent {exponent}");
            assert_eq!(established_count, 0, "with the exponent {exponent}");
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
