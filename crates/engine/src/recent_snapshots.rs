//! Decides which log records repeat their replica's snapshots, for a replay that has lost an earlier frame.

use voldrain_storage::{RecentSnapshots, ReplicaState};
use voldrain_types::SequenceNumber;

/// The log holds at most this many generations.
const GENERATION_COUNT: usize = 2;

#[derive(Default)]
pub struct SnapshotRepetition {
    /// The generations of the replica, with the current one, in which the log may still hold a change of its snapshots.
    remaining_generation_count: usize,
    /// The replica's committed number at the start of its previous and of its current generation.
    generation_starts: [SequenceNumber; GENERATION_COUNT],
    /// The frame that has the current snapshots.
    frame_number: Option<u64>,
}

impl SnapshotRepetition {
    pub fn new(state: &ReplicaState) -> Self {
        Self { generation_starts: [state.committed.sequence; GENERATION_COUNT], ..Self::default() }
    }

    /// Follows a record that may have changed the snapshots in the replica's state or in its tail.
    pub fn handle_change(&mut self) {
        (self.remaining_generation_count, self.frame_number) = (GENERATION_COUNT, None);
    }

    pub fn end_generation(&mut self, state: &ReplicaState) {
        self.remaining_generation_count = self.remaining_generation_count.saturating_sub(1);
        self.generation_starts = [self.generation_starts[1], state.committed.sequence];
    }

    /// Returns what the next record must repeat. It goes into the frame `frame_number`.
    pub fn poll_snapshots(&mut self, state: &ReplicaState, frame_number: u64) -> Option<RecentSnapshots> {
        if self.remaining_generation_count == 0
            || self.frame_number.replace(frame_number) == Some(frame_number)
        {
            return None;
        }
        let mut created = state.list_tail_snapshots();
        let sequences = created.iter().map(|snapshot| snapshot.sequence);
        let retained = sequences.filter(|sequence| !state.released_snapshots.contains(sequence)).collect();
        created.retain(|snapshot| snapshot.sequence > self.generation_starts[0]);
        Some(RecentSnapshots { retained, created })
    }
}
