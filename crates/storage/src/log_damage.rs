//! Replays a log that has holes.
//!
//! A hole may have held records of any replica. A replica is unaffected if its next entry continues its
//! log. Every other one gets `has_lost_records`, and keeps its later writes behind a gap, so that
//! replication copies only what the hole held. If the hole's last entries are not known to be committed, placeholders take
//! their positions in the tail instead, where a salvage finds the later entries. `RecentSnapshots` supplies the snapshots that the hole created or deleted.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use voldrain_types::{Epoch, Position, ReplicaId, SequenceNumber};

use crate::{Entry, Lineage, Operation, RecentSnapshots, Record, ReplicaState};

/// Limits the placeholders before an epoch's start. It exceeds a frame's entries, so a longer hole held a skip.
const MAX_PLACEHOLDER_COUNT: u64 = 1 << 14;

enum Progress {
    /// No entry has followed the hole. `had_lost_records` is the replica's state before the hole.
    Unknown {
        had_lost_records: bool,
    },
    Disconnected(DisconnectedEntries),
    /// The log continues behind a gap.
    Reconnected,
}

/// The entries that follow a hole, while the position before them is not known to be committed.
#[derive(Default)]
struct DisconnectedEntries {
    /// Each run is consecutive and follows a hole. The holes between two runs lie within one epoch.
    runs: VecDeque<Vec<Entry>>,
    committed: SequenceNumber,
    /// A further hole follows the last run. It may have truncated that run, so a commit proves nothing about it.
    is_before_hole: bool,
}

/// The records for one replica, with the state that they lead to.
struct Translation<'a> {
    state: Cow<'a, ReplicaState>,
    recent_snapshots: Option<&'a RecentSnapshots>,
    records: Vec<Record>,
}

#[derive(Default)]
pub struct LogDamage {
    /// The cause of the first hole.
    pub reason: Option<String>,
    replicas: BTreeMap<ReplicaId, Progress>,
    /// The latest value after a hole, until the replica's log continues.
    recent_snapshots: BTreeMap<ReplicaId, RecentSnapshots>,
}

impl LogDamage {
    pub fn add_hole<'a>(
        &mut self,
        reason: String,
        states: impl Iterator<Item = (ReplicaId, &'a mut ReplicaState)>,
    ) {
        self.reason.get_or_insert(reason);
        states.for_each(|(replica, state)| self.mark_replica(replica, state));
    }

    /// Notes that the last hole may have held records of `replica`.
    pub fn mark_replica(&mut self, replica: ReplicaId, state: &mut ReplicaState) {
        let had_lost_records = std::mem::replace(&mut state.has_lost_records, true);
        match self.replicas.get_mut(&replica) {
            Some(Progress::Unknown { .. }) => {}
            Some(Progress::Disconnected(entries)) => entries.is_before_hole = true,
            _ => _ = self.replicas.insert(replica, Progress::Unknown { had_lost_records }),
        }
    }

    /// Forgets a replica that is deleted.
    pub fn remove_replica(&mut self, replica: ReplicaId) {
        self.replicas.remove(&replica);
        self.recent_snapshots.remove(&replica);
    }

    /// Takes the snapshots that `replica` had before its next record.
    pub fn set_recent_snapshots(&mut self, replica: ReplicaId, snapshots: RecentSnapshots) {
        if self.replicas.get(&replica).is_some_and(|progress| !matches!(progress, Progress::Reconnected)) {
            self.recent_snapshots.insert(replica, snapshots);
        }
    }

    /// Returns the records to apply to `state` in place of `record`.
    pub fn translate_record(
        &mut self,
        replica: ReplicaId,
        state: &ReplicaState,
        record: Record,
    ) -> Vec<Record> {
        let Some(progress) = self.replicas.get_mut(&replica) else { return vec![record] };
        let recent = self.recent_snapshots.get(&replica);
        let records = match (&mut *progress, record) {
            (
                _,
                record
                @ (Record::Fence(_) | Record::SetComparisonEpoch(Some(_)) | Record::ReleaseSnapshot(_)),
            ) => vec![record],
            // A copy would free the version that it replaces, which a snapshot of the hole may need.
            (_, Record::Install { .. } | Record::InstallOlderVersions { .. }) if recent.is_some() => {
                Vec::new()
            }
            (_, Record::InstallOlderVersions { mut versions, repaired_blocks }) => {
                // The losses of a repair's source are not those of this replica.
                versions.losses.retain(|_| repaired_blocks.is_empty());
                vec![Record::InstallOlderVersions { versions, repaired_blocks: 0..0 }]
            }
            // The copy's progress assumes earlier copies, which the hole may have held.
            (_, Record::Install { extents, source, .. }) => {
                vec![Record::Install { extents, progress: None, source }]
            }
            (
                _,
                Record::ConvertDelta { .. } | Record::ClearLostRecords | Record::SetComparisonEpoch(None),
            ) => Vec::new(),
            (Progress::Reconnected, record) => vec![record],
            (Progress::Unknown { had_lost_records: false }, Record::Append { entry, committed })
                if is_continuation(state, &entry) =>
            {
                self.replicas.remove(&replica);
                vec![Record::ClearLostRecords, Record::Append { entry, committed }]
            }
            // Only the first skip of a replica makes it a delta, and its gaps cover whatever the hole held.
            (_, record @ Record::Skip { delta_start: Some(_), .. })
                if state.get_last_position().sequence.0 == 0 =>
            {
                *progress = Progress::Reconnected;
                vec![record]
            }
            (
                _,
                record @ (Record::Append { .. }
                | Record::Commit(_)
                | Record::Truncate(_)
                | Record::Skip { .. }),
            ) => {
                let mut entries = match std::mem::replace(progress, Progress::Reconnected) {
                    Progress::Disconnected(entries) => entries,
                    unknown if matches!(record, Record::Commit(_)) => {
                        *progress = unknown;
                        return Vec::new();
                    }
                    _ => DisconnectedEntries::default(),
                };
                let mut translation = Translation::new(state, recent);
                entries.add_record(record, &mut translation);
                if entries.runs.is_empty() {
                    *progress = Progress::Unknown { had_lost_records: true };
                } else if !entries.reconnect_runs(&mut translation) {
                    *progress = Progress::Disconnected(entries);
                }
                translation.records
            }
        };
        if self.replicas.get(&replica).is_none_or(|progress| matches!(progress, Progress::Reconnected)) {
            self.recent_snapshots.remove(&replica);
        }
        records
    }

    /// Returns the records that keep the entries which are still disconnected at the end of the log, for a salvage.
    pub fn finish_replica(&mut self, replica: ReplicaId, state: &ReplicaState) -> Vec<Record> {
        let mut translation = Translation::new(state, self.recent_snapshots.get(&replica));
        if let Some(Progress::Disconnected(mut entries)) = self.replicas.remove(&replica) {
            entries.append_to_tail(&mut translation);
        }
        translation.records
    }
}

impl DisconnectedEntries {
    /// Takes an append, a commit, a truncation or a skip.
    fn add_record(&mut self, record: Record, translation: &mut Translation) {
        match record {
            Record::Append { entry, committed } => {
                let last = self.runs.back().and_then(|run| run.last()).map(|entry| entry.position);
                let is_within_epoch =
                    last.is_some_and(|last| last.epoch == entry.position.epoch && last < entry.position);
                // A truncation may have removed the run that followed a hole.
                self.is_before_hole |=
                    last.is_some_and(|last| last.sequence.next() != entry.position.sequence);
                if self.is_before_hole && !is_within_epoch {
                    self.append_to_tail(translation);
                }
                match self.runs.back_mut().filter(|_| !self.is_before_hole) {
                    Some(run) => run.push(entry),
                    None => self.runs.push_back(vec![entry]),
                }
                (self.committed, self.is_before_hole) = (self.committed.max(committed), false);
            }
            Record::Commit(_) if self.is_before_hole => {}
            Record::Commit(committed) => self.committed = self.committed.max(committed),
            Record::Truncate(sequence) => {
                self.runs.iter_mut().for_each(|run| run.retain(|entry| entry.position.sequence <= sequence));
                self.runs.retain(|run| !run.is_empty());
            }
            _ => self.runs.clear(),
        }
    }

    /// Continues the log at each run whose preceding position is committed. Returns whether no run remains.
    fn reconnect_runs(&mut self, translation: &mut Translation) -> bool {
        let committed = self.committed;
        while let Some(run) =
            self.runs.pop_front_if(|run| translation.get_hole_end(&run[0]).sequence <= committed)
        {
            translation.skip_to_run(run, committed);
        }
        self.runs.is_empty()
    }

    /// Moves all runs into the tail, each behind placeholders.
    fn append_to_tail(&mut self, translation: &mut Translation) {
        let Self { runs, committed, .. } = std::mem::take(self);
        for run in runs {
            let (hole_end, last) = (translation.get_hole_end(&run[0]), translation.state.get_last_position());
            if hole_end.epoch > last.epoch {
                translation.append_run_of_later_epoch(run, hole_end);
            } else if run[0].position > last {
                translation.append_run_of_same_epoch(run, committed);
            }
        }
    }
}

impl<'a> Translation<'a> {
    fn new(state: &'a ReplicaState, recent_snapshots: Option<&'a RecentSnapshots>) -> Self {
        Self { state: Cow::Borrowed(state), recent_snapshots, records: Vec::new() }
    }

    fn add_records(&mut self, records: impl IntoIterator<Item = Record>) {
        for record in records {
            self.state.to_mut().apply(&record, drop);
            self.records.push(record);
        }
    }

    /// Returns the last position before the blocks that `first_entry` and its successors change.
    fn get_hole_end(&self, first_entry: &Entry) -> Position {
        let (Entry { position, operation }, last) = (first_entry, self.state.get_last_position());
        // Only the first entry of an epoch, which changes no block, has a predecessor in another epoch.
        let is_within_epoch = last.epoch == position.epoch && last < *position;
        match operation {
            Operation::StartEpoch if !is_within_epoch => *position,
            _ => Position { sequence: SequenceNumber(position.sequence.0 - 1), ..*position },
        }
    }

    fn append_run_of_same_epoch(&mut self, run: Vec<Entry>, committed: SequenceNumber) {
        let (first, last) = (run[0].position, self.state.get_last_position());
        let placeholders = list_placeholders(first.epoch, committed.max(last.sequence), first.sequence);
        let entries = Vec::from_iter(placeholders.chain(run));
        if committed > last.sequence {
            return self.skip_to_run(entries, committed);
        }
        let committed = committed.min(self.state.find_proven_sequence(last).unwrap_or_default());
        self.add_records(entries.into_iter().map(|entry| Record::Append { entry, committed }));
    }

    /// The hole held the start of an epoch, so neither the epochs of its positions nor the fate of the tail are known. Its
    /// last placeholder starts the new epoch, and `ReplicaState::find_proven_sequence` proves nothing across that one.
    fn append_run_of_later_epoch(&mut self, run: Vec<Entry>, hole_end: Position) {
        let (committed, last) = (self.state.committed.sequence, self.state.get_last_position());
        if hole_end.sequence <= committed || hole_end.sequence.0 > last.sequence.0 + MAX_PLACEHOLDER_COUNT {
            return;
        }
        if last.sequence >= hole_end.sequence {
            self.add_records([Record::Truncate(SequenceNumber(hole_end.sequence.0 - 1))]);
        }
        let entries = list_placeholders(last.epoch, last.sequence, hole_end.sequence)
            .chain([Entry::new_placeholder(hole_end)])
            .chain(run.into_iter().filter(|entry| entry.position > hole_end));
        self.add_records(entries.map(|entry| Record::Append { entry, committed }));
    }

    /// Continues the log at `run`. `committed` includes the position before it.
    fn skip_to_run(&mut self, run: Vec<Entry>, committed: SequenceNumber) {
        let (to, state, recent) = (self.get_hole_end(&run[0]), &*self.state, self.recent_snapshots);
        let later_entries = run.into_iter().filter(|entry| entry.position > to);
        let appends = later_entries.map(|entry| Record::Append { entry, committed });
        let proven = state.find_proven_sequence(to);
        let (mut snapshots, mut fill_progress) = (state.snapshots.clone(), state.fill_progress);
        let proven_entries = state.tail.iter().filter(|entry| Some(entry.position.sequence) <= proven);
        for entry in proven_entries {
            entry.update_snapshots(&mut snapshots);
            entry.update_fill_progress(&mut fill_progress);
        }
        let known_sequence = proven.unwrap_or(state.committed.sequence);
        let created = recent.iter().flat_map(|recent| &recent.created);
        snapshots.extend(
            created
                .filter(|snapshot| known_sequence < snapshot.sequence && snapshot.sequence <= to.sequence)
                .cloned(),
        );
        // The deletion may follow `to`, so the snapshot stays in the list until a target has deleted it again.
        let deleted = snapshots.iter().map(|snapshot| snapshot.sequence);
        let deleted =
            deleted.filter(|sequence| recent.is_some_and(|recent| !recent.retained.contains(sequence)));
        let releases = Vec::from_iter(deleted.map(Record::ReleaseSnapshot));
        // The hole may have held whole epochs.
        let lineage =
            if to.epoch == state.committed.epoch { state.lineage.clone() } else { Lineage::default() };
        let skip = Record::Skip { to, delta_start: None, lineage, snapshots, fill_progress };
        self.add_records(proven.map(Record::Commit).into_iter().chain([skip]).chain(releases).chain(appends));
    }
}

/// Returns the placeholders for the numbers between `after` and `end`.
fn list_placeholders(
    epoch: Epoch,
    after: SequenceNumber,
    end: SequenceNumber,
) -> impl Iterator<Item = Entry> {
    (after.0 + 1..end.0)
        .map(move |sequence| Entry::new_placeholder(Position { epoch, sequence: SequenceNumber(sequence) }))
}

/// Whether `entry` shows that the hole held nothing that `state` needs. Copies into a gap or a delta
/// leave no trace in the entries.
fn is_continuation(state: &ReplicaState, entry: &Entry) -> bool {
    let last = state.get_last_position();
    entry.position == Position { sequence: last.sequence.next(), ..last }
        && state.gaps.is_empty()
        && state.delta_start.is_none()
}
