//! Creates and deletes snapshots. Each change is a log entry between two host writes, so nothing pauses.
//!
//! A request that changes nothing also waits for an entry, because only a commit shows that this target is current.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use voldrain_storage::Operation;
use voldrain_types::{
    MAX_SNAPSHOT_COUNT, Member, SequenceNumber, Snapshot, SnapshotChange, SnapshotKind, SnapshotList,
    SnapshotOutcome, SnapshotStatus, Timestamp,
};

use super::{Admission, Stage, Target, TargetEnv};
use crate::Output;
use crate::flow::Class;
use crate::message::{LogSummary, SessionRequest};

const MAX_PENDING_REQUEST_COUNT: usize = 2 * MAX_SNAPSHOT_COUNT;
/// How often the space of snapshots is measured, and for how long after the last commit or change.
const USAGE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const USAGE_CHECK_DURATION: Duration = Duration::from_secs(30);
/// While the volume is written, a change of that space by less than this part is reported only after `MAX_USAGE_AGE`.
const USAGE_CHANGE_DIVISOR: u64 = 8;
const MAX_USAGE_AGE: Duration = Duration::from_secs(300);

struct PendingRequest {
    sequence: SequenceNumber,
    request_id: u64,
    existed: bool,
}

#[derive(Default)]
pub(super) struct Snapshots {
    requests: VecDeque<PendingRequest>,
    /// What the log must delete: the snapshots that have expired, or whose versions a member has released.
    released: Vec<SequenceNumber>,
    /// See `TargetStatus::snapshots`.
    pub list: Option<Arc<SnapshotList>>,
    listed_at: Timestamp,
    checked_at: Timestamp,
}

impl Snapshots {
    pub fn add_released(&mut self, sequences: &[SequenceNumber]) {
        self.released.extend(sequences);
    }
}

fn sum_used_bytes(list: &SnapshotList) -> u64 {
    list.snapshots.iter().map(|status| status.used_bytes).sum()
}

impl Target {
    /// Returns the outcome if it is known at once. Otherwise `Output::SnapshotsChanged` follows.
    pub fn change_snapshots(
        &mut self,
        env: &mut TargetEnv,
        request_id: u64,
        change: SnapshotChange,
    ) -> Option<SnapshotOutcome> {
        let is_open = match change {
            SnapshotChange::Create { .. } => {
                self.stage == Stage::Running(Admission::Open) && self.record.fill.is_none()
            }
            SnapshotChange::Delete { .. } => self.can_delete_snapshots(),
        };
        if !is_open
            || !self.record.is_initialized()
            || self.record.is_salvaging()
            || self.snapshots.requests.len() >= MAX_PENDING_REQUEST_COUNT
        {
            return Some(SnapshotOutcome::Unavailable);
        }
        let mut snapshots = self.log.snapshots.clone();
        self.log.entries.iter().for_each(|entry| entry.update_snapshots(&mut snapshots));
        let (SnapshotChange::Create { name, .. } | SnapshotChange::Delete { name }) = &change;
        let existing = snapshots.iter().find(|snapshot| snapshot.name == *name);
        let operation = match (change, existing) {
            (SnapshotChange::Create { .. }, None) if snapshots.len() >= MAX_SNAPSHOT_COUNT => {
                return Some(SnapshotOutcome::LimitExceeded);
            }
            (SnapshotChange::Create { uuid, name, created_at_ms, kind }, None) => {
                let (sequence, size_bytes) =
                    (self.log.get_last_position().sequence.next(), self.record.size_bytes);
                Operation::CreateSnapshot(Box::new(Snapshot {
                    sequence,
                    epoch: self.record.epoch,
                    kind,
                    uuid,
                    name,
                    created_at_ms,
                    size_bytes,
                }))
            }
            (SnapshotChange::Delete { .. }, Some(snapshot))
                if self.record.is_snapshot_pinned(snapshot.uuid) =>
            {
                return Some(SnapshotOutcome::Unavailable);
            }
            (SnapshotChange::Delete { .. }, Some(snapshot)) => Operation::DeleteSnapshot(snapshot.sequence),
            (SnapshotChange::Create { .. }, Some(_)) | (SnapshotChange::Delete { .. }, None) => {
                Operation::StartEpoch
            }
        };
        let sequence = self.append(env, operation, Class::Light);
        self.snapshots.requests.push_back(PendingRequest {
            sequence,
            request_id,
            existed: existing.is_some(),
        });
        None
    }

    /// Returns `None` until this epoch has committed an entry.
    pub fn get_committed_snapshots(&self) -> Option<&[Snapshot]> {
        self.get_committed().map(|_| &self.log.snapshots[..])
    }

    /// A full disk stalls the target, and a deletion is the way out.
    fn can_delete_snapshots(&self) -> bool {
        matches!(self.stage, Stage::Running(Admission::Open | Admission::Stalled))
    }

    /// Lets the deletions in the log take effect on the member `index`, where they may wait behind a write that needs
    /// their space.
    pub(super) fn release_deleted_snapshots(&self, env: &mut TargetEnv, index: usize) {
        for entry in &self.log.entries {
            if let Operation::DeleteSnapshot(sequence) = entry.operation
                && sequence <= self.log.committed.sequence
            {
                self.members[index].send(env, SessionRequest::ReleaseSnapshot(sequence));
            }
        }
    }

    /// Follows a commit. It must precede the status report, and `answer_snapshot_requests` must follow that.
    pub(super) fn advance_snapshots(&mut self, env: &mut TargetEnv) {
        while self.can_delete_snapshots()
            && let Some(sequence) = self.snapshots.released.pop()
        {
            let operation = Operation::DeleteSnapshot(sequence);
            if self.log.entries.iter().all(|entry| entry.operation != operation) {
                self.append(env, operation, Class::Light);
            }
        }
        let has_change = std::mem::take(&mut self.log.has_snapshot_change);
        if has_change {
            // A salvage keeps only a snapshot that some member knows to be committed.
            let committed = self.log.committed.sequence;
            self.members.iter_mut().for_each(|member| member.send_commit(env, committed));
        }
        if (has_change || self.snapshots.list.is_none()) && self.get_committed().is_some() {
            self.set_snapshot_list(env, self.build_snapshot_list(env));
        }
    }

    /// Answers the requests whose entries are committed, or all of them once the target has stopped.
    pub(super) fn answer_snapshot_requests(&mut self, env: &mut TargetEnv) {
        let (committed, is_stopped) = (self.log.committed.sequence, self.is_stopped());
        while let Some(request) =
            self.snapshots.requests.pop_front_if(|request| is_stopped || request.sequence <= committed)
        {
            let outcome = if is_stopped {
                SnapshotOutcome::Unavailable
            } else {
                SnapshotOutcome::Committed { existed: request.existed }
            };
            env.context
                .outputs
                .push_back(Output::SnapshotsChanged { request_id: request.request_id, outcome });
        }
    }

    fn build_snapshot_list(&self, env: &TargetEnv) -> SnapshotList {
        let build_status = |snapshot: &Snapshot| SnapshotStatus {
            snapshot: snapshot.clone(),
            used_bytes: env.context.store.get_snapshot_bytes(env.replica.id, snapshot.sequence),
        };
        SnapshotList { snapshots: self.log.snapshots.iter().map(build_status).collect() }
    }

    fn set_snapshot_list(&mut self, env: &TargetEnv, list: SnapshotList) {
        (self.snapshots.list, self.snapshots.listed_at) = (Some(Arc::new(list)), env.context.now);
        self.has_status_change = true;
    }

    /// Deletes the snapshots of backups while a write waits for a full disk, and the oldest scheduled ones while those exceed
    /// the volume's snapshot space. The newest scheduled one stays.
    fn expire_snapshots(&mut self, list: &SnapshotList) {
        let list_kind = |kind| list.snapshots.iter().filter(move |status| status.snapshot.kind == kind);
        let is_disk_full = self.members.iter_awaited().any(|member| member.is_waiting_for_space);
        let mut total_bytes = 0;
        let scheduled = list_kind(SnapshotKind::Scheduled).rev().enumerate().filter_map(|(index, status)| {
            total_bytes += status.used_bytes;
            (index > 0 && total_bytes > self.record.get_snapshot_space()).then_some(status)
        });
        let expired = scheduled.chain(list_kind(SnapshotKind::Temporary).filter(|_| is_disk_full));
        for SnapshotStatus { snapshot, .. } in expired {
            if !self.record.is_snapshot_pinned(snapshot.uuid)
                && !self.snapshots.released.contains(&snapshot.sequence)
            {
                tracing::info!(volume = %self.record.name, snapshot = %snapshot.name, "deleting a snapshot for its space");
                self.snapshots.released.push(snapshot.sequence);
                self.has_status_change = true;
            }
        }
    }

    /// Reports the space of the snapshots if it has changed enough. Returns whether it may still change.
    pub(super) fn check_snapshot_usage(&mut self, env: &TargetEnv) -> bool {
        let Some(listed) = self.snapshots.list.clone().filter(|list| !list.snapshots.is_empty()) else {
            return false;
        };
        let now = env.context.now;
        if now >= self.snapshots.checked_at + USAGE_CHECK_INTERVAL {
            self.snapshots.checked_at = now;
            let list = self.build_snapshot_list(env);
            self.expire_snapshots(&list);
            let is_due = sum_used_bytes(&list).abs_diff(sum_used_bytes(&listed))
                > sum_used_bytes(&listed) / USAGE_CHANGE_DIVISOR
                || now >= self.committed_at + USAGE_CHECK_INTERVAL
                || now >= self.snapshots.listed_at + MAX_USAGE_AGE;
            if is_due && list != *listed {
                self.set_snapshot_list(env, list);
            }
        }
        now < self.committed_at.max(self.snapshots.listed_at) + USAGE_CHECK_DURATION
    }
}

/// Returns the snapshots that a salvage from `logs` keeps: no member has deleted them, and unless `ignores_coverage`, the
/// members together have every version up to them.
pub(super) fn list_salvaged_snapshots(
    logs: &[(&Member, &LogSummary)],
    ignores_coverage: bool,
) -> Vec<Snapshot> {
    let mut covered_ranges = Vec::from_iter(logs.iter().filter_map(|(member, summary)| {
        let start = if member.is_full() { SequenceNumber(0) } else { member.get_delta_start()?.sequence };
        Some((start, summary.snapshots.covered_through))
    }));
    covered_ranges.sort_unstable();
    let covered_through =
        (covered_ranges.into_iter()).fold(SequenceNumber(0), |end, (other_start, other_end)| {
            if other_start <= end { end.max(other_end) } else { end }
        });
    let is_deleted = |snapshot: &Snapshot| {
        logs.iter().any(|(_, LogSummary { committed, snapshots, .. })| {
            (committed.sequence >= snapshot.sequence && !snapshots.committed.contains(snapshot))
                || snapshots
                    .released
                    .iter()
                    .chain(&snapshots.deleted_in_tail)
                    .any(|sequence| *sequence == snapshot.sequence)
        })
    };
    let mut snapshots =
        Vec::from_iter(logs.iter().flat_map(|(_, summary)| summary.snapshots.committed.clone()));
    snapshots.retain(|snapshot| {
        !is_deleted(snapshot) && (snapshot.sequence <= covered_through || ignores_coverage)
    });
    snapshots.sort_by_key(|snapshot| snapshot.sequence);
    snapshots.dedup();
    snapshots
}
