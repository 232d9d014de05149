//! Replays a log that has holes.
//!
//! A hole may have held records of any replica. A replica is unaffected if its next entry continues its
//! log. Every other one gets `has_lost_records`, and keeps its later writes behind a gap, so that
//! replication copies only what the hole held. If the hole's last entries are not known to be committed, placeholders take
//! their positions in the tail instead. `RecentSnapshots` supplies the snapshots that the hole created or deleted.

use std::collections::BTreeMap;

use voldrain_types::{Position, ReplicaId, SequenceNumber};

use crate::{Entry, Lineage, Operation, RecentSnapshots, Record, ReplicaState};

enum Progress {
    /// No entry has followed the hole. `had_lost_records` is the replica's state before the hole.
    Unknown { had_lost_records: bool },
    /// These consecutive entries follow the hole. The position before them is not known to be committed yet.
    Disconnected { entries: Vec<Entry>, committed: SequenceNumber },
    /// The log continues behind a gap.
    Reconnected,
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
        if !matches!(self.replicas.get(&replica), Some(Progress::Unknown { .. })) {
            self.replicas.insert(replica, Progress::Unknown { had_lost_records });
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
            (_, Record::InstallOlderVersions { versions, .. }) => {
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
            (Progress::Disconnected { entries, .. }, Record::Append { entry, committed }) => {
                entries.push(entry);
                progress.reconnect(state, committed, recent)
            }
            (Progress::Unknown { .. }, Record::Append { entry, committed }) => {
                *progress = Progress::Disconnected { entries: vec![entry], committed };
                progress.reconnect(state, committed, recent)
            }
            (_, Record::Commit(committed)) => progress.reconnect(state, committed, recent),
            (_, Record::Truncate(_) | Record::Skip { .. }) => {
                *progress = Progress::Unknown { had_lost_records: true };
                Vec::new()
            }
        };
        if self.replicas.get(&replica).is_none_or(|progress| matches!(progress, Progress::Reconnected)) {
            self.recent_snapshots.remove(&replica);
        }
        records
    }

    /// Returns the records that keep the entries which are still disconnected at the end of the log, for a salvage.
    pub fn finish_replica(&mut self, replica: ReplicaId, state: &ReplicaState) -> Vec<Record> {
        let Some(Progress::Disconnected { entries, committed }) = self.replicas.remove(&replica) else {
            return Vec::new();
        };
        let (first, last) = (entries[0].position, state.get_last_position());
        // If the hole held the start of an epoch, neither the positions in it nor the fate of the tail are known.
        if first.epoch != last.epoch || first <= last || state.tail.iter().any(Entry::is_placeholder) {
            return Vec::new();
        }
        let lost_sequences = committed.max(last.sequence).0 + 1..first.sequence.0;
        let positions =
            lost_sequences.map(|sequence| Position { sequence: SequenceNumber(sequence), ..first });
        let entries = positions.map(Entry::new_placeholder).chain(entries);
        if committed <= last.sequence {
            return entries.map(|entry| Record::Append { entry, committed }).collect();
        }
        Progress::Disconnected { entries: entries.collect(), committed }.reconnect(
            state,
            committed,
            self.recent_snapshots.get(&replica),
        )
    }
}

impl Progress {
    /// Continues the log at the first entry after the hole, if `committed` includes the position that it skips to.
    fn reconnect(
        &mut self,
        state: &ReplicaState,
        committed: SequenceNumber,
        recent: Option<&RecentSnapshots>,
    ) -> Vec<Record> {
        let Self::Disconnected { entries, committed: max_committed } = self else { return Vec::new() };
        *max_committed = committed.max(*max_committed);
        let Entry { position, operation } = &entries[0];
        // Only the first entry of an epoch, which changes no block, has a predecessor in another epoch.
        let last = state.get_last_position();
        let is_within_epoch = last.epoch == position.epoch && last < *position;
        let to = match operation {
            Operation::StartEpoch if !is_within_epoch => *position,
            _ => Position { sequence: SequenceNumber(position.sequence.0 - 1), ..*position },
        };
        if to.sequence > committed {
            return Vec::new();
        }
        let later_entries = entries.drain(..).filter(|entry| entry.position > to);
        let appends = later_entries.map(|entry| Record::Append { entry, committed });
        let proven = state.find_proven_sequence(to);
        let mut snapshots = state.snapshots.clone();
        let proven_entries = state.tail.iter().filter(|entry| Some(entry.position.sequence) <= proven);
        proven_entries.for_each(|entry| entry.update_snapshots(&mut snapshots));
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
        let skip = Record::Skip { to, delta_start: None, lineage, snapshots };
        let records =
            proven.map(Record::Commit).into_iter().chain([skip]).chain(releases).chain(appends).collect();
        *self = Self::Reconnected;
        records
    }
}

/// Whether `entry` shows that the hole held nothing that `state` needs. Copies into a gap or a delta
/// leave no trace in the entries.
fn is_continuation(state: &ReplicaState, entry: &Entry) -> bool {
    let last = state.get_last_position();
    entry.position == Position { sequence: last.sequence.next(), ..last }
        && state.gaps.is_empty()
        && state.delta_start.is_none()
}
