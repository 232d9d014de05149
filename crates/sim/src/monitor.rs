//! Checks the promises and invariants as the simulation runs, with a view that no process has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use uuid::Uuid;
use voldrain_history::{Checker, ViolationKind};
use voldrain_storage::ReplicaState;
use voldrain_types::{
    Epoch, Member, MembershipVersion, NodeId, Position, ReplicaId, Role, RunId, SequenceNumber,
    StoreRevision, VolumeId, VolumeRecord,
};

use crate::allowed_losses::AllowedLosses;
use crate::host::get_history_key;

/// What a run exercised, so that a test can require its faults to have had an effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    pub fault_count: u64,
    pub request_count: u64,
    pub switchover_count: u64,
    pub failover_count: u64,
    pub dropped_replica_count: u64,
    pub delta_count: u64,
    pub restore_count: u64,
    /// Reports of a target that serves during its restore.
    pub serving_restore_count: u64,
    pub catch_up_bytes: u64,
    pub repaired_block_count: u64,
    pub store_rollback_count: u64,
    pub unassigned_replica_count: u64,
    pub created_volume_count: u64,
    pub deleted_volume_count: u64,
    pub forced_detach_count: u64,
    pub displaced_write_count: u64,
    pub damaged_file_count: u64,
    pub disk_fault_count: u64,
    pub replaced_disk_count: u64,
    pub salvage_count: u64,
    /// Volumes that waited until a disk was declared lost.
    pub awaited_declaration_count: u64,
    pub converted_delta_count: u64,
    pub compared_replica_count: u64,
    pub diverged_replica_count: u64,
    pub returned_write_count: u64,
    /// Writes that were acknowledged while a required member had not logged them.
    pub early_write_count: u64,
    pub snapshot_change_count: u64,
    pub failed_snapshot_change_count: u64,
    pub compared_snapshot_block_count: u64,
    pub corrupt_snapshot_block_count: u64,
    pub compared_fill_block_count: u64,
    /// Epochs that began while their volume had a fill.
    pub interrupted_fill_count: u64,
}

impl std::ops::AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        self.fault_count += other.fault_count;
        self.request_count += other.request_count;
        self.switchover_count += other.switchover_count;
        self.failover_count += other.failover_count;
        self.dropped_replica_count += other.dropped_replica_count;
        self.delta_count += other.delta_count;
        self.restore_count += other.restore_count;
        self.serving_restore_count += other.serving_restore_count;
        self.catch_up_bytes += other.catch_up_bytes;
        self.repaired_block_count += other.repaired_block_count;
        self.store_rollback_count += other.store_rollback_count;
        self.unassigned_replica_count += other.unassigned_replica_count;
        self.created_volume_count += other.created_volume_count;
        self.deleted_volume_count += other.deleted_volume_count;
        self.forced_detach_count += other.forced_detach_count;
        self.displaced_write_count += other.displaced_write_count;
        self.damaged_file_count += other.damaged_file_count;
        self.disk_fault_count += other.disk_fault_count;
        self.replaced_disk_count += other.replaced_disk_count;
        self.salvage_count += other.salvage_count;
        self.awaited_declaration_count += other.awaited_declaration_count;
        self.converted_delta_count += other.converted_delta_count;
        self.compared_replica_count += other.compared_replica_count;
        self.diverged_replica_count += other.diverged_replica_count;
        self.snapshot_change_count += other.snapshot_change_count;
        self.failed_snapshot_change_count += other.failed_snapshot_change_count;
        self.compared_snapshot_block_count += other.compared_snapshot_block_count;
        self.corrupt_snapshot_block_count += other.corrupt_snapshot_block_count;
        self.compared_fill_block_count += other.compared_fill_block_count;
        self.interrupted_fill_count += other.interrupted_fill_count;
        self.returned_write_count += other.returned_write_count;
        self.early_write_count += other.early_write_count;
    }
}

#[derive(Default)]
pub struct Monitor {
    /// The hosts' history (P1, P2, I5, I6, I8).
    pub checker: Checker,
    pub coverage: Coverage,
    /// The latest committed record of each volume, also after a store rollback.
    pub records: BTreeMap<VolumeId, Arc<VolumeRecord>>,
    /// The volumes whose deletion was committed, whatever became of the store.
    pub deleted_volumes: BTreeSet<VolumeId>,
    /// The epochs whose target has reported `TargetStatus::can_fetch_blocks`.
    pub fetching_epochs: BTreeSet<(VolumeId, Epoch)>,
    /// The (host index, volume) pairs that a detach or a deletion was submitted for. Their requests may fail.
    pub revoked_attachments: BTreeSet<(usize, Uuid)>,
    /// The operator may accept a loss, and several disks of a volume may be rolled back.
    pub allows_data_loss: bool,
    pub allowed_losses: AllowedLosses,
    /// The first read of each volume that has missed a write, by `get_history_key`.
    pub lost_writes: BTreeMap<u64, String>,
    /// Likewise, the first sign in its replicas of a second history.
    forks: BTreeMap<u64, String>,
    /// The lowest `min_copies` of each epoch.
    min_copy_counts: BTreeMap<(VolumeId, Epoch), u8>,
    /// The blocks, with their volumes, that an accepted loss has left without an intact copy.
    pub destroyed_blocks: BTreeMap<(Uuid, u64), crate::destroyed_blocks::DestroyedBlock>,
    pub log_history: crate::snapshots::LogHistory,
    /// The identifier of each volume's latest clone or revert, and the snapshot that it reads.
    pub fills: BTreeMap<VolumeId, (u64, Uuid)>,
    pub max_latency: Duration,
    /// The longest time in which a volume had reads in flight and completed none, or likewise other requests.
    pub max_pause: Duration,
    pub completed_request_count: u64,
    pub failed_request_count: u64,
    violation: Option<String>,
    /// Every record as it was first committed, whatever became of the store.
    committed_records: BTreeMap<(VolumeId, StoreRevision), Arc<VolumeRecord>>,
    /// Outlives the volume's deletion, which its target sees later.
    latest_epochs: BTreeMap<VolumeId, Epoch>,
    replica_owners: BTreeMap<ReplicaId, (Uuid, NodeId)>,
    /// The target of every epoch that was committed, whatever became of the store.
    epoch_targets: BTreeMap<(VolumeId, Epoch), (NodeId, RunId)>,
    epoch_runs: BTreeMap<(VolumeId, Epoch), RunId>,
    /// The newest epoch that each replica has answered in, whatever became of its disk.
    answered_epochs: BTreeMap<ReplicaId, Epoch>,
    /// The furthest that each replica's log has reached, whatever became of its disk.
    pub(crate) last_sequences: BTreeMap<ReplicaId, SequenceNumber>,
    committed_epochs: BTreeMap<(VolumeId, SequenceNumber), Epoch>,
    pub(crate) lag: crate::lag_monitor::LagMonitor,
}

impl Monitor {
    pub fn require(&mut self, is_true: bool, describe: impl FnOnce() -> String) {
        if !is_true && self.violation.is_none() {
            self.violation = Some(describe());
        }
    }

    pub fn find_violation(&mut self) -> Option<String> {
        use ViolationKind::{GhostWrite, LostWrite, ReadRegression, StaleRead};
        for violation in self.checker.take_violations() {
            let message = format!("history: {violation:?}");
            match violation.kind {
                LostWrite | StaleRead | ReadRegression | GhostWrite => {
                    _ = self.lost_writes.entry(violation.volume).or_insert(message)
                }
                _ => self.require(false, || message),
            }
        }
        let mut losses = self.forks.iter().chain(&self.lost_writes);
        let forbidden_loss = losses.find(|(volume, _)| !self.allowed_losses.includes_volume(**volume));
        self.violation.as_ref().or(forbidden_loss.map(|(_, message)| message)).cloned()
    }

    /// An unconfirmed `record` that repeats the revision of an earlier one grants nothing that the earlier one did not.
    pub fn observe_commit(&mut self, record: Arc<VolumeRecord>, is_confirmed: bool) {
        match self.committed_records.get(&(record.id, record.revision)).filter(|_| !is_confirmed) {
            Some(original) => _ = self.records.entry(record.id).or_insert_with(|| original.clone()),
            None => self.observe_record(record),
        }
    }

    /// Undoes `rewind_records` for a record of the lost history that a node has saved since.
    pub fn observe_saved_record(&mut self, saved: &VolumeRecord) {
        if let Some(known) = self.records.get_mut(&saved.id).filter(|known| known.revision < saved.revision)
            && let Some(original) = self.committed_records.get(&(saved.id, saved.revision))
        {
            *known = original.clone();
        }
    }

    fn observe_record(&mut self, record: Arc<VolumeRecord>) {
        self.committed_records.insert((record.id, record.revision), record.clone());
        self.latest_epochs.insert(record.id, record.epoch);
        self.fills.extend(crate::fills::find_fill_snapshot(&record).map(|fill| (record.id, fill)));
        let min_copy_count =
            self.min_copy_counts.entry((record.id, record.epoch)).or_insert(record.min_copies);
        *min_copy_count = record.min_copies.min(*min_copy_count);
        for member in &record.members {
            let owner = *self.replica_owners.entry(member.replica).or_insert((record.uuid, member.node));
            // The disk of a deleted node can be accepted under a new identifier.
            let is_loss_allowed = self.allowed_losses.includes_volume(get_history_key(record.uuid));
            self.require(owner.0 == record.uuid && (owner.1 == member.node || is_loss_allowed), || {
                format!("replica {} was handed out again", member.replica)
            });
        }
        let target = (record.target_node, record.target_run);
        let first_target = *self.epoch_targets.entry((record.id, record.epoch)).or_insert(target);
        self.require(first_target == target, || {
            format!("I1: the epoch of {first_target:?} was handed out again in {record:?}")
        });
        let Some(previous) =
            self.records.insert(record.id, record.clone()).filter(|previous| *previous != record)
        else {
            return;
        };
        tracing::debug!(volume = %record.id, epoch = %record.epoch, target = %record.target_node, version = %record.membership_version,
            members = ?record.members.iter().map(|member| (member.node.0, member.role, member.kind)).collect::<Vec<_>>(), "record");
        let get_version = |record: &VolumeRecord| -> (Epoch, MembershipVersion) {
            (record.epoch, record.membership_version)
        };
        self.require(get_version(&previous) <= get_version(&record), || {
            format!("I1: {previous:?} became {record:?}")
        });
        let required_count = record.iter_required_members().count();
        let has_full_member = record.iter_required_members().any(|member| member.is_full());
        // Only a restore whose own target fetches may drop the last one, and it keeps every member that may hold a write.
        let may_lack_full_member = self.fetching_epochs.contains(&(record.id, previous.epoch))
            || !previous.iter_required_members().any(|member| member.is_full());
        let is_kept = |member: &Member| record.members.iter().any(|other| other.replica == member.replica);
        let is_complete_restore = may_lack_full_member
            && (previous.members.iter())
                .filter(|member| member.is_full() || member.get_delta_start().is_some())
                .all(is_kept);
        // A salvage may start from one member, and acknowledges nothing until enough are required.
        let needs_min_copies = record.is_initialized() && !record.is_salvaging();
        let min_required_count = if needs_min_copies { usize::from(record.min_copies) } else { 1 };
        self.require(
            required_count >= min_required_count && (has_full_member || is_complete_restore),
            || format!("I3: too few required members in {record:?}"),
        );
        self.observe_rebuilds_in_place(&previous, &record);
        self.observe_drops(&previous, &record);
        let is_new_epoch = record.epoch > previous.epoch;
        self.coverage.interrupted_fill_count += u64::from(is_new_epoch && previous.fill.is_some());
        self.coverage.switchover_count += u64::from(is_new_epoch && record.handoff_node.is_some());
        self.coverage.failover_count += u64::from(is_new_epoch && record.handoff_node.is_none());
        let is_stale = |replica| {
            record.members.iter().any(|member| member.replica == replica && member.role == Role::Stale)
        };
        let dropped =
            previous.members.iter().filter(|member| member.role != Role::Stale && is_stale(member.replica));
        self.coverage.dropped_replica_count += dropped.count() as u64;
        self.coverage.salvage_count += u64::from(record.is_salvaging() && !previous.is_salvaging());
        let deltas = previous.members.iter().filter(|member| member.is_backfilling());
        let converted = deltas.filter(|delta| {
            record.members.iter().any(|member| member.replica == delta.replica && member.is_full())
        });
        self.coverage.converted_delta_count += converted.count() as u64;
        self.coverage.delta_count +=
            record.iter_delta_starts().count().saturating_sub(previous.iter_delta_starts().count()) as u64;
    }

    /// A required member that is rebuilt in place is like one whose disk has returned empty: what it had logged until
    /// then may still be acknowledged, and nothing that its former replica logs later.
    fn observe_rebuilds_in_place(&mut self, previous: &VolumeRecord, record: &VolumeRecord) {
        for former in previous.iter_required_members() {
            if let Some(member) = record.find_member(former.node).filter(|member| member.role == former.role)
                && let Some(&last) = self.last_sequences.get(&former.replica)
            {
                self.last_sequences.entry(member.replica).or_insert(last);
            }
        }
    }

    pub fn observe_serving(&mut self, volume: VolumeId, epoch: Epoch, run: RunId) {
        let first_run = *self.epoch_runs.entry((volume, epoch)).or_insert(run);
        self.require(first_run == run, || format!("I1: two runs served epoch {epoch} of volume {volume}"));
        let is_committed = self.latest_epochs.get(&volume).is_some_and(|latest| *latest >= epoch);
        self.require(is_committed, || {
            format!("I1: epoch {epoch} of volume {volume} was used before its commit")
        });
    }

    /// Returns each volume to its newest record in `surviving_records`, after a rollback that only they can reveal.
    /// The next record is checked against that one.
    pub fn rewind_records(&mut self, surviving_records: &[Arc<VolumeRecord>]) {
        for (id, record) in &mut self.records {
            let versions = surviving_records.iter().filter(|version| version.id == *id);
            *record = versions.max_by_key(|version| version.revision).unwrap_or(record).clone();
        }
    }

    pub fn observe_answer(&mut self, replica: ReplicaId, epoch: Epoch) {
        let answered = self.answered_epochs.entry(replica).or_default();
        *answered = epoch.max(*answered);
    }

    pub fn observe_accepted_entry(&mut self, replica: ReplicaId, epoch: Epoch) {
        let answered = self.answered_epochs.get(&replica).copied().unwrap_or_default();
        self.require(epoch >= answered, || {
            format!("P3: replica {replica} accepted epoch {epoch} after epoch {answered}")
        });
    }

    pub fn observe_replica(&mut self, replica: ReplicaId, state: &ReplicaState) {
        let last = self.last_sequences.entry(replica).or_default();
        *last = state.get_last_position().sequence.max(*last);
        let Position { epoch, sequence } = state.committed;
        let first_epoch = *self.committed_epochs.entry((state.volume, sequence)).or_insert(epoch);
        if first_epoch != epoch {
            let uuid = self.replica_owners.get(&replica).map(|(uuid, _)| *uuid).unwrap_or_default();
            self.forks.entry(get_history_key(uuid)).or_insert_with(|| {
                format!(
                    "I7: entry {sequence} of volume {} was committed from epochs {first_epoch} and {epoch}",
                    state.volume
                )
            });
        }
    }

    /// Checks that `min_copies` replicas of the volume of `replica` have logged the acknowledged entry `committed`.
    pub fn check_copy_count(&mut self, volume: VolumeId, replica: ReplicaId, committed: Position) {
        let (Some(&min_count), Some(&(uuid, _))) =
            (self.min_copy_counts.get(&(volume, committed.epoch)), self.replica_owners.get(&replica))
        else {
            return;
        };
        let has_entry =
            |replica| self.last_sequences.get(replica).is_some_and(|last| *last >= committed.sequence);
        let copies =
            self.replica_owners.iter().filter(|(replica, owner)| owner.0 == uuid && has_entry(*replica));
        let count = copies.count();
        self.require(count >= min_count.into(), || {
            format!("I3: volume {volume} acknowledged {committed:?} on {count} of {min_count} copies")
        });
    }

    /// Checks that every member that the store requires has logged the entry `committed`, unless it is demoted.
    pub fn observe_acknowledgement(&mut self, volume: VolumeId, committed: Position) {
        let Some(record) =
            self.records.get(&volume).filter(|record| record.epoch == committed.epoch).cloned()
        else {
            return;
        };
        if self.lag.is_enabled {
            return self.observe_early_write(&record, committed.sequence);
        }
        for member in record.iter_required_members() {
            let last = self.last_sequences.get(&member.replica).copied().unwrap_or_default();
            self.require(last >= committed.sequence, || {
                format!("P1: volume {volume} acknowledged {committed:?} while {member:?} was at {last}")
            });
        }
    }
}
