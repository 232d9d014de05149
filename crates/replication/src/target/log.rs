//! The target's uncommitted entries.

use std::collections::VecDeque;

use voldrain_storage::{Entry, Lineage, Operation};
use voldrain_types::{Epoch, FillProgress, Position, SequenceNumber, Snapshot};

use crate::ReplicationConfig;

#[derive(Default)]
pub(super) struct Log {
    /// The last entry known to be on all required members.
    pub committed: Position,
    /// The last entry whose write may be acknowledged. It is above `committed` only after a demotion.
    pub acknowledged: SequenceNumber,
    /// The data of the entries between the two.
    pub acknowledged_bytes: usize,
    pub lineage: Lineage,
    /// The snapshots at `committed`, and whether a commit has changed them since the target last looked.
    pub snapshots: Vec<Snapshot>,
    pub has_snapshot_change: bool,
    /// The latest one up to `committed`.
    pub fill_progress: FillProgress,
    pub entries: VecDeque<Entry>,
    data_bytes: usize,
}

impl Log {
    pub fn new(
        committed: Position,
        lineage: Lineage,
        snapshots: Vec<Snapshot>,
        fill_progress: FillProgress,
        entries: VecDeque<Entry>,
    ) -> Self {
        let sequences = entries.iter().map(|entry| entry.position.sequence.0);
        assert!(
            sequences.zip(committed.sequence.0 + 1..).all(|(actual, expected)| actual == expected),
            "I7: the chosen log has a hole after {committed:?}"
        );
        let data_bytes = entries.iter().map(|entry| entry.operation.get_data_length()).sum();
        Self {
            committed,
            acknowledged: committed.sequence,
            acknowledged_bytes: 0,
            lineage,
            snapshots,
            has_snapshot_change: false,
            fill_progress,
            entries,
            data_bytes,
        }
    }

    pub fn get_last_position(&self) -> Position {
        self.entries.back().map_or(self.committed, |entry| entry.position)
    }

    pub fn contains(&self, position: Position) -> bool {
        position == self.committed
            || self.entries.binary_search_by_key(&position, |entry| entry.position).is_ok()
    }

    pub fn is_full(&self, config: &ReplicationConfig) -> bool {
        self.entries.len() >= config.window_entry_count || self.data_bytes >= config.window_bytes
    }

    /// Returns the entry after `sequence`, which is not below the committed number.
    pub fn get_successor(&self, sequence: SequenceNumber) -> Option<&Entry> {
        self.entries.get((sequence.0 - self.committed.sequence.0) as usize)
    }

    pub fn append(&mut self, epoch: Epoch, operation: Operation) -> Position {
        let entry = Entry {
            position: Position { epoch, sequence: self.get_last_position().sequence.next() },
            operation,
        };
        self.data_bytes += entry.operation.get_data_length();
        self.entries.push_back(entry);
        self.get_last_position()
    }

    fn count_acknowledged(&self) -> usize {
        (self.acknowledged.0 - self.committed.sequence.0) as usize
    }

    pub fn count_unacknowledged(&self) -> usize {
        self.entries.len() - self.count_acknowledged()
    }

    /// Returns the entries that are acknowledged and not committed.
    pub fn iter_acknowledged(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range(..self.count_acknowledged())
    }

    pub fn iter_unacknowledged(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.count_acknowledged()..)
    }

    pub fn acknowledge_through(&mut self, sequence: SequenceNumber) {
        let entries = self.iter_unacknowledged().take_while(|entry| entry.position.sequence <= sequence);
        self.acknowledged_bytes += entries.map(|entry| entry.operation.get_data_length()).sum::<usize>();
        self.acknowledged = sequence;
    }

    /// Returns the data bytes that became committed.
    pub fn commit_through(&mut self, sequence: SequenceNumber) -> usize {
        assert!(sequence <= self.acknowledged, "I6: entry {sequence} is committed before it is acknowledged");
        let previous_bytes = self.data_bytes;
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.position.sequence <= sequence) {
            self.data_bytes -= entry.operation.get_data_length();
            self.acknowledged_bytes -= entry.operation.get_data_length();
            self.lineage.advance_position(&mut self.committed, entry.position);
            entry.update_fill_progress(&mut self.fill_progress);
            let snapshot_count = self.snapshots.len();
            entry.update_snapshots(&mut self.snapshots);
            self.has_snapshot_change |= self.snapshots.len() != snapshot_count;
        }
        previous_bytes - self.data_bytes
    }
}
