//! A volume's working record and observed state.

use std::time::Duration;

use smallvec::SmallVec;
use voldrain_api::VolumeHealth;
use voldrain_types::{
    Epoch, Member, MemberHealth, MemberStatus, MembershipVersion, NodeId, ReplicaId, ReplicaStatus, Role,
    StoreRevision, TargetStatus, Timestamp, VolumeRecord,
};

use crate::StoredVolume;
use crate::moves::Move;

const INITIAL_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(16);
const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(60);

/// Exponential backoff that resets after an interval without failures.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    failure_count: u32,
    last_failure_at: Timestamp,
}

impl Backoff {
    pub fn get_failure_count(&self, now: Timestamp) -> u32 {
        if now > self.last_failure_at + BACKOFF_RESET_INTERVAL { 0 } else { self.failure_count }
    }

    pub fn record_failure(&mut self, now: Timestamp) {
        *self = Self { failure_count: self.get_failure_count(now) + 1, last_failure_at: now };
    }

    /// Returns the time of the next attempt: at once after one failure, and at most `limit` later.
    pub fn get_retry_time(&self, limit: Option<Duration>) -> Timestamp {
        let Some(exponent) = self.failure_count.checked_sub(2) else {
            return Timestamp::ZERO;
        };
        self.last_failure_at + (INITIAL_BACKOFF * (1 << exponent.min(8))).min(limit.unwrap_or(MAX_BACKOFF))
    }
}

pub(crate) struct Volume {
    pub stored: StoredVolume,
    /// The store has some version of it.
    pub is_in_store: bool,
    /// The working epoch is in no transaction yet, so another decision can reuse it.
    pub is_epoch_unwritten: bool,
    /// The revision with its latest size and attachments. `None` until it is in a transaction.
    pub definition_revision: Option<StoreRevision>,

    /// The latest report of a target, possibly of an earlier epoch or membership version.
    pub status: Option<TargetStatus>,
    pub replicas: SmallVec<[ReplicaStatus; 3]>,
    /// The latest epoch that was observed serving.
    pub served_epoch: Epoch,
    pub load_iops: u64,
    pub health: VolumeHealth,
    pub planned_move: Option<Move>,
    /// Since when its hosts reach another replica and not the target.
    pub unserved_since: Option<Timestamp>,
    pub failed_preparation_count: u32,
    /// The destination of the last preparation that missed its deadline.
    pub unprepared_destination: Option<NodeId>,
    /// When each currently failed member was first reported so.
    pub failed_since: Vec<(ReplicaId, Timestamp)>,
    /// By node, so that it also outlives a replica that was removed.
    pub member_backoffs: Vec<(NodeId, Backoff)>,
    pub epoch_backoff: Backoff,
    pub lacks_node_for_replica: bool,
    pub lacks_node_for_delta: bool,
    pub is_dirty: bool,
    pub timer: Option<Timestamp>,
}

impl Volume {
    pub fn new(stored: StoredVolume) -> Self {
        Self {
            stored,
            is_in_store: false,
            is_epoch_unwritten: true,
            definition_revision: None,
            status: None,
            replicas: SmallVec::new(),
            served_epoch: Epoch(0),
            load_iops: 0,
            health: VolumeHealth::Creating,
            planned_move: None,
            unserved_since: None,
            failed_preparation_count: 0,
            unprepared_destination: None,
            failed_since: Vec::new(),
            member_backoffs: Vec::new(),
            epoch_backoff: Backoff::default(),
            lacks_node_for_replica: false,
            lacks_node_for_delta: false,
            is_dirty: false,
            timer: None,
        }
    }

    pub fn from_store(stored: StoredVolume, revision: StoreRevision) -> Self {
        Self {
            is_in_store: true,
            is_epoch_unwritten: false,
            definition_revision: Some(revision),
            ..Self::new(stored)
        }
    }

    pub fn get_record(&self) -> &VolumeRecord {
        &self.stored.record
    }

    pub fn has_served(&self) -> bool {
        self.served_epoch == self.get_record().epoch
    }

    /// Returns the report of the current target, whatever its membership version.
    pub fn get_epoch_status(&self) -> Option<&TargetStatus> {
        self.status.as_ref().filter(|status| status.epoch == self.get_record().epoch)
    }

    /// Returns the report on which a change of roles may be based.
    pub fn get_current_status(&self) -> Option<&TargetStatus> {
        self.get_epoch_status()
            .filter(|status| status.membership_version == self.get_record().membership_version)
    }

    pub fn find_member_status(&self, replica: ReplicaId) -> Option<&MemberStatus> {
        self.status.as_ref()?.members.iter().find(|member| member.replica == replica)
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
        self.replicas.iter().find(|status| status.replica == member.replica)
    }

    pub fn has_storage_failed(&self, member: &Member) -> bool {
        self.find_replica_status(member).is_some_and(|status| status.is_failed())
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

    pub fn count_members(&self, role: Role) -> usize {
        self.get_record().members.iter().filter(|member| member.role == role).count()
    }

    pub fn get_stale_version(&self, member: &Member) -> Option<MembershipVersion> {
        let mut entries = self.stored.stale_since.iter();
        entries.find(|(replica, _)| *replica == member.replica).map(|&(_, version)| version)
    }

    /// Whether a target has reported a membership in which `member` is stale.
    pub fn is_drop_observed(&self, member: &Member) -> bool {
        let versions = self.get_stale_version(member).zip(self.status.as_ref());
        versions.is_some_and(|(version, status)| status.membership_version >= version)
    }

    /// Whether the target lacks blocks, which it may copy from any member, stale ones included.
    pub fn is_restoring(&self) -> bool {
        let target = self.get_target_member();
        target.role != Role::InSync || self.get_member_health(target) == MemberHealth::Behind
    }

    pub fn get_backoff(&self, node: NodeId) -> Backoff {
        let mut entries = self.member_backoffs.iter();
        entries.find(|(other, _)| *other == node).map(|&(_, backoff)| backoff).unwrap_or_default()
    }

    pub fn record_member_failure(&mut self, node: NodeId, now: Timestamp) {
        let mut backoff = self.get_backoff(node);
        backoff.record_failure(now);
        self.member_backoffs.retain(|(other, entry)| *other != node && entry.get_failure_count(now) > 0);
        self.member_backoffs.push((node, backoff));
    }
}
