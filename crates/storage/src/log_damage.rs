//! Replays a log that has holes.
//!
//! A hole may have held records of any replica. A replica is unaffected if its next entry continues its
//! log. Every other one gets `has_lost_records`, and keeps its later writes behind a gap, so that
//! replication copies only what the hole held.

use std::collections::BTreeMap;

use voldrain_types::{Position, ReplicaId, SequenceNumber};

use crate::{Entry, Lineage, Operation, Record, ReplicaState};

enum Progress {
    /// No entry has followed the hole. `had_lost_records` is the replica's state before the hole.
    Unknown { had_lost_records: bool },
    /// These consecutive entries follow the hole. The position before them is not known to be committed yet.
    Disconnected(Vec<Entry>),
    /// The log continues behind a gap.
    Reconnected,
}

#[derive(Default)]
pub struct LogDamage {
    /// The cause of the first hole.
    pub reason: Option<String>,
    replicas: BTreeMap<ReplicaId, Progress>,
}

impl LogDamage {
    pub fn add_hole<'a>(
        &mut self,
        reason: String,
        states: impl Iterator<Item = (ReplicaId, &'a mut ReplicaState)>,
    ) {
        self.reason.get_or_insert(reason);
        for (replica, state) in states {
            let had_lost_records = std::mem::replace(&mut state.has_lost_records, true);
            if !matches!(self.replicas.get(&replica), Some(Progress::Unknown { .. })) {
                self.replicas.insert(replica, Progress::Unknown { had_lost_records });
            }
        }
    }

    /// Forgets a replica that is deleted.
    pub fn remove_replica(&mut self, replica: ReplicaId) {
        self.replicas.remove(&replica);
    }

    /// Returns the records to apply to `state` in place of `record`.
    pub fn translate_record(
        &mut self,
        replica: ReplicaId,
        state: &ReplicaState,
        record: Record,
    ) -> Vec<Record> {
        let Some(progress) = self.replicas.get_mut(&replica) else { return vec![record] };
        match (&mut *progress, record) {
            (_, record @ (Record::Fence(_) | Record::SetComparisonEpoch(Some(_)))) => vec![record],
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
            (Progress::Disconnected(entries), Record::Append { entry, committed }) => {
                entries.push(entry);
                progress.reconnect(state, committed)
            }
            (Progress::Unknown { .. }, Record::Append { entry, committed }) => {
                *progress = Progress::Disconnected(vec![entry]);
                progress.reconnect(state, committed)
            }
            (_, Record::Commit(committed)) => progress.reconnect(state, committed),
            (_, Record::Truncate(_) | Record::Skip { .. }) => {
                *progress = Progress::Unknown { had_lost_records: true };
                Vec::new()
            }
        }
    }
}

impl Progress {
    /// Continues the log at the first entry after the hole, if `committed` includes the position that it skips to.
    fn reconnect(&mut self, state: &ReplicaState, committed: SequenceNumber) -> Vec<Record> {
        let Self::Disconnected(entries) = self else { return Vec::new() };
        let Entry { position, operation } = &entries[0];
        // Only the first entry of an epoch, which changes no block, has a predecessor in another epoch.
        let to = match operation {
            Operation::StartEpoch => *position,
            _ => Position { sequence: SequenceNumber(position.sequence.0 - 1), ..*position },
        };
        if to.sequence > committed {
            return Vec::new();
        }
        let later_entries = entries.drain(..).filter(|entry| entry.position > to);
        let appends = later_entries.map(|entry| Record::Append { entry, committed });
        let commit = state.find_proven_sequence(to).map(Record::Commit);
        // The hole may have held whole epochs.
        let lineage =
            if to.epoch == state.committed.epoch { state.lineage.clone() } else { Lineage::default() };
        let skip = Record::Skip { to, delta_start: None, lineage };
        let records = commit.into_iter().chain([skip]).chain(appends).collect();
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
