//! A volume: its working record and planned move (intent), and what its nodes have reported (observation).

use std::time::Duration;

use smallvec::SmallVec;
use voldrain_api::VolumeHealth;
use voldrain_types::{
    Backoff, Epoch, FailureReason, HostId, Member, MemberHealth, MemberStatus, MembershipVersion, NodeId,
    ReplicaId, ReplicaStatus, Role, StoreRevision, TargetStatus, Timestamp, VolumeRecord,
};

use super::planned_moves::{Move, MoveStage, MoveState};
use crate::StoredVolume;

/// Failures further apart than this are unrelated.
const FAILURE_HISTORY_LIFETIME: Duration = Duration::from_secs(60);

/// Recent failures of one kind. The first is retried at once, and later ones with exponential backoff.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FailureHistory {
    count: u32,
    first_failure_at: Timestamp,
    last_failure_at: Timestamp,
    backoff: Backoff<250, 16_000>,
}

impl FailureHistory {
    pub fn count_failures(&self, now: Timestamp) -> u32 {
        if now > self.last_failure_at + FAILURE_HISTORY_LIFETIME { 0 } else { self.count }
    }

    pub fn record_failure(&mut self, now: Timestamp) {
        (self.count, self.last_failure_at) = (self.count_failures(now) + 1, now);
        if self.count == 1 {
            self.first_failure_at = now;
            self.backoff.reset();
        } else {
            self.backoff.record_failure();
        }
    }

    /// Returns the time from the first to the last of the related failures.
    pub fn get_duration(&self) -> Duration {
        self.last_failure_at - self.first_failure_at
    }

    /// Delays the next attempt as long as possible, after a failure that only ends when its cause is repaired.
    fn saturate_backoff(&mut self) {
        while !self.backoff.is_at_maximum() {
            self.backoff.record_failure();
        }
    }

    /// Returns the time of the next attempt, at most `max_delay` after the last failure.
    pub fn get_retry_time(&self, max_delay: Option<Duration>) -> Timestamp {
        self.last_failure_at + self.backoff.get_delay().min(max_delay.unwrap_or(Duration::MAX))
    }
}

#[derive(Default)]
pub(crate) struct VolumeObservation {
    /// The latest report of a target, possibly of an earlier epoch or membership version.
    pub status: Option<TargetStatus>,
    /// The latest list that a target has reported.
    pub snapshots: Option<Vec<voldrain_types::SnapshotStatus>>,
    /// When the leader may next ask the target for a change of the snapshots of clones.
    pub next_snapshot_change_at: Timestamp,
    /// The latest that the node of a target has reported.
    pub protection: Option<Box<voldrain_types::ProtectionStatus>>,
    pub replicas: SmallVec<[ReplicaStatus; 3]>,
    /// `None` until a target has reported to this leader. It outlives that target's epoch, run and stream.
    pub lag: Option<super::lagging::ReportedLag>,
    /// The latest epoch that was reported serving.
    pub served_epoch: Option<Epoch>,
    /// When each currently failed member was first reported so.
    pub failed_since: Vec<(ReplicaId, Timestamp)>,
    /// By node, so that an entry outlives a replica that was removed.
    pub member_failures: Vec<(NodeId, FailureHistory)>,
    pub target_failures: FailureHistory,
    /// Preparations that missed their deadline since the last switchover, and the destination of the latest.
    pub missed_preparation_count: u32,
    pub unprepared_destination: Option<NodeId>,
    /// Since when its hosts reach another replica and not the target.
    pub unserved_since: Option<Timestamp>,
    /// A comparison that started during the pending change to one replica has left no block to repair.
    pub is_verified_for_one_replica: bool,
    /// The highest `TargetStatus::committed`, and when it may next become `VolumeRecord::min_position`.
    pub committed: voldrain_types::Position,
    pub next_position_write_at: Timestamp,
    /// While its size is withheld: since when the target has had that size, and the time until the next check.
    pub growth_applied_at: Option<Timestamp>,
    pub growth_poll_interval: Duration,
    /// Since when it has lacked a standing delta, and the time before which it gets none.
    pub standing_delta_missing_since: Option<Timestamp>,
    pub standing_delta_retry_at: Timestamp,
    /// The members to which each attached host has had a path. Linux keeps those paths while it is cut off.
    pub known_paths: SmallVec<[(HostId, ReplicaId); 3]>,
}

impl VolumeObservation {
    pub fn get_member_failures(&self, node: NodeId) -> FailureHistory {
        let mut entries = self.member_failures.iter();
        entries.find(|(other, _)| *other == node).map(|&(_, failures)| failures).unwrap_or_default()
    }

    pub fn record_member_failure(&mut self, node: NodeId, now: Timestamp, health: MemberHealth) {
        let mut failures = self.get_member_failures(node);
        failures.record_failure(now);
        // A resync would only add load to a disk that has been slow for seconds.
        if health == MemberHealth::Failed(FailureReason::Slow) {
            failures.saturate_backoff();
        }
        self.member_failures.retain(|(other, entry)| *other != node && entry.count_failures(now) > 0);
        self.member_failures.push((node, failures));
    }
}

/// The kinds of new member for which the latest placement found no eligible node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PlacementFailure {
    pub for_replica: bool,
    pub for_delta: bool,
}

pub(crate) struct Volume {
    pub stored: StoredVolume,
    pub move_state: MoveState,
    pub observed: VolumeObservation,
    /// Reported like `observed`, but part of its target node's index.
    pub load_iops: u64,
    pub health: VolumeHealth,
    /// Follows from the reports, like `health`. See `list_needed_ephemeral_nodes`.
    pub needed_ephemeral_nodes: Vec<NodeId>,
    pub placement_failure: PlacementFailure,
    /// The store has some version of it.
    pub is_in_store: bool,
    /// The working epoch is in no transaction yet, so another decision can reuse it.
    pub(super) is_epoch_unwritten: bool,
    /// The revision with its latest size, attachments and start or end of a fill. `None` until they are in a transaction.
    pub definition_revision: Option<StoreRevision>,
}

impl Volume {
    pub(super) fn new(stored: StoredVolume) -> Self {
        Self {
            stored,
            move_state: MoveState::Idle,
            observed: VolumeObservation::default(),
            load_iops: 0,
            health: VolumeHealth::Creating,
            needed_ephemeral_nodes: Vec::new(),
            placement_failure: PlacementFailure::default(),
            is_in_store: false,
            is_epoch_unwritten: true,
            definition_revision: None,
        }
    }

    pub(super) fn from_store(stored: StoredVolume, revision: StoreRevision) -> Self {
        Self {
            is_in_store: true,
            is_epoch_unwritten: false,
            definition_revision: Some(revision),
            ..Self::new(stored)
        }
    }

    pub fn is_diverged(&self, member: &Member) -> bool {
        self.find_replica_status(member).is_some_and(|status| status.is_diverged())
    }

    /// Whether the syncing `member` waits for a block that no reachable member supplies.
    pub fn lacks_copy_source(&self, member: &Member) -> bool {
        member.role == Role::Syncing
            && self.find_replica_status(member).is_some_and(|status| status.has_no_source())
    }

    /// Whether it is about to keep only one of several replicas.
    pub fn is_lowering_to_one_replica(&self) -> bool {
        self.get_record().replica_count > 1
            && self.stored.pending_redundancy.is_some_and(|pending| pending.replica_count == 1)
    }

    /// Whether that change waits, because the other replicas may hold the only intact copy of a block.
    pub fn awaits_verification(&self) -> bool {
        self.is_lowering_to_one_replica() && !self.observed.is_verified_for_one_replica
    }

    pub fn get_record(&self) -> &VolumeRecord {
        &self.stored.record
    }

    pub fn get_move(&self) -> Option<&Move> {
        if let MoveState::Active(planned) = &self.move_state { Some(planned) } else { None }
    }

    pub fn is_move_in_progress(&self) -> bool {
        matches!(self.move_state, MoveState::AwaitingPlan | MoveState::Active(_))
    }

    /// Whether a switchover has its epoch, and has neither ended nor timed out.
    pub fn is_switching(&self) -> bool {
        self.get_move().is_some_and(|planned| planned.stage == MoveStage::Switching)
    }

    pub fn has_served(&self) -> bool {
        self.observed.served_epoch == Some(self.get_record().epoch)
    }

    /// Whether `member` is a full replica that has never been in sync.
    pub fn is_unfinished(&self, member: &Member) -> bool {
        self.stored.unfinished_replicas.contains(&member.replica)
    }

    /// Returns the report of the current target, whatever its membership version.
    pub fn get_epoch_status(&self) -> Option<&TargetStatus> {
        self.observed.status.as_ref().filter(|status| status.epoch == self.get_record().epoch)
    }

    /// Returns the report on which a change of roles may be based.
    pub fn get_current_status(&self) -> Option<&TargetStatus> {
        self.get_epoch_status()
            .filter(|status| status.membership_version == self.get_record().membership_version)
    }

    pub fn find_member_status(&self, replica: ReplicaId) -> Option<&MemberStatus> {
        self.observed.status.as_ref()?.members.iter().find(|member| member.replica == replica)
    }

    /// Returns the member's health in the latest report.
    pub fn get_member_health(&self, member: &Member) -> MemberHealth {
        self.find_member_status(member.replica).map_or(MemberHealth::Pending, |status| status.health)
    }

    pub fn is_member_ready(&self, member: &Member) -> bool {
        self.get_member_health(member) == MemberHealth::Ready
    }

    pub fn is_member_faulty(&self, member: &Member) -> bool {
        matches!(self.get_member_health(member), MemberHealth::Failed(_) | MemberHealth::Behind)
    }

    pub fn find_replica_status(&self, member: &Member) -> Option<&ReplicaStatus> {
        self.observed.replicas.iter().find(|status| status.replica == member.replica)
    }

    pub fn has_storage_failed(&self, member: &Member) -> bool {
        self.find_replica_status(member).is_some_and(|status| status.is_failed())
    }

    /// Whether neither the target nor the node of a required `member` vouches for it. With demotion an epoch serves
    /// without one member, whose replica may be damaged, or the empty replacement of a damaged one.
    pub fn is_member_unverified(&self, member: &Member) -> bool {
        member.role.is_required()
            && !self.is_member_ready(member)
            && self.find_replica_status(member).is_none_or(|status| !status.is_trusted())
    }

    pub fn is_damaged(&self, member: &Member) -> bool {
        self.find_replica_status(member).is_some_and(|status| status.is_damaged())
    }

    /// Whether the member's node reports that it is empty, has gaps or has lost a part of its log.
    pub fn is_incomplete(&self, member: &Member) -> bool {
        self.find_replica_status(member).is_some_and(|status| status.is_empty() || status.is_incomplete())
    }

    pub fn get_target_member(&self) -> &Member {
        let record = self.get_record();
        record.find_member(record.target_node).expect("the target node is a member")
    }

    pub fn get_stale_version(&self, member: &Member) -> Option<MembershipVersion> {
        let mut entries = self.stored.stale_since.iter();
        entries.find(|(replica, _)| *replica == member.replica).map(|&(_, version)| version)
    }

    /// Whether a target has reported a membership in which `member` is stale.
    pub fn is_drop_observed(&self, member: &Member) -> bool {
        let versions = self.get_stale_version(member).zip(self.observed.status.as_ref());
        versions.is_some_and(|(version, status)| status.membership_version >= version)
    }

    /// Whether the target of this epoch reports `TargetStatus::can_fetch_blocks`.
    pub fn can_fetch_blocks(&self) -> bool {
        self.get_epoch_status().is_some_and(|status| status.can_fetch_blocks)
    }

    /// Whether the target is missing blocks, which it may copy from any member, stale ones included.
    pub fn is_restoring(&self) -> bool {
        let target = self.get_target_member();
        target.role != Role::InSync || self.get_member_health(target) == MemberHealth::Behind
    }
}
