//! The durable record of a volume, as the controller commits it and nodes receive it.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{
    CloneSource, Epoch, Fill, FillSource, HostId, Lifecycle, MembershipVersion, NodeId, Position, ReplicaId,
    RunId, SnapshotUse, StoreRevision, VolumeId,
};

const DEFAULT_SNAPSHOT_SPACE_DIVISOR: u64 = 5;

pub fn get_default_snapshot_space(size_bytes: u64) -> u64 {
    size_bytes / DEFAULT_SNAPSHOT_SPACE_DIVISOR
}

/// What the target may assume about a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// A full replica that holds every acknowledged write, unless it lags after a demotion.
    InSync,
    /// Receives writes and catches up. Never read, and never waited for.
    Syncing,
    /// Absent. The target does not contact it.
    Stale,
    /// A delta replica that holds every acknowledged write after its start position.
    Delta,
}

impl Role {
    /// Whether an acknowledgement needs a member with this role.
    pub fn is_required(self) -> bool {
        matches!(self, Self::InSync | Self::Delta)
    }
}

/// Which writes a member is meant to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberKind {
    Full,
    /// Only the writes after `start`. `start` is `None` until the member first becomes required,
    /// and never changes afterwards.
    Delta {
        start: Option<Position>,
    },
    /// A delta that also copies the writes up to `start`, and then becomes `Full`.
    BackfillingDelta {
        start: Position,
    },
}

/// One replica of a volume. A node holds at most one member of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub replica: ReplicaId,
    pub node: NodeId,
    /// The disk never changes: a replica on another disk has another identifier.
    pub disk: crate::DiskKey,
    pub role: Role,
    pub kind: MemberKind,
}

impl Member {
    pub fn is_full(&self) -> bool {
        self.kind == MemberKind::Full
    }

    pub fn get_delta_start(&self) -> Option<Position> {
        match self.kind {
            MemberKind::Full => None,
            MemberKind::Delta { start } => start,
            MemberKind::BackfillingDelta { start } => Some(start),
        }
    }

    pub fn is_backfilling(&self) -> bool {
        self.role == Role::Delta && matches!(self.kind, MemberKind::BackfillingDelta { .. })
    }
}

/// Grants one host access to a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attachment {
    pub host: HostId,
    /// The namespace identifier in the host's subsystem, which is also its ANA group identifier.
    pub nsid: u32,
}

/// The rates to which a volume's target slows its hosts down. Each counts reads and writes together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RateLimits {
    pub max_iops: Option<NonZeroU64>,
    pub max_bytes_per_second: Option<NonZeroU64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeRecord {
    pub id: VolumeId,
    pub name: String,
    /// The namespace UUID on every path.
    pub uuid: Uuid,
    /// A multiple of `BLOCK_SIZE`. It only grows.
    pub size_bytes: u64,
    /// The volume is about to grow, or has grown and its target may lack that. No host may learn its size.
    pub is_size_withheld: bool,
    /// The volume has grown, and its hosts must learn that from the target first.
    pub is_size_withheld_by_standbys: bool,
    /// 512 or 4096.
    pub logical_block_size: u32,
    /// The desired number of full replicas.
    pub replica_count: u8,
    /// The smallest number of required members with which a write is acknowledged.
    pub min_copies: u8,
    pub epoch: Epoch,
    /// The node of a full member. That member is in-sync, except during a restore.
    pub target_node: NodeId,
    /// The only run of `target_node` that may serve `epoch`.
    pub target_run: RunId,
    /// Set when `epoch` is a switchover: the node that the new target asks for a handoff.
    pub handoff_node: Option<NodeId>,
    pub membership_version: MembershipVersion,
    pub members: Vec<Member>,
    pub attachments: Vec<Attachment>,
    /// Several hosts may be attached. Otherwise at most one is, and no other has had access in `epoch`.
    pub is_shared: bool,
    pub rate_limits: RateLimits,
    /// `None` if it is the default.
    pub protection: Option<std::sync::Arc<crate::Protection>>,
    /// The destination of a background replica move for which nothing waits.
    pub deferrable_replica: Option<ReplicaId>,
    /// The leader may let the target acknowledge writes without one late member.
    pub allows_demotion: bool,
    /// The required members that may have lacked an acknowledged write when the epoch, the members, `min_copies` or
    /// `allows_demotion` last changed. A new target starts with them.
    pub lagging_nodes: Vec<NodeId>,
    pub fill: Option<Box<Fill>>,
    pub snapshot_use: SnapshotUse,
    pub lifecycle: Lifecycle,
    /// The epoch in which the current history began, after the latest decision that may have lost acknowledged
    /// writes. It is 0 for the first history.
    pub history_epoch: Epoch,
    /// A position that the target of a single-replica volume has reported committed. A log that ends before it is old.
    pub min_position: Position,
    /// The store's revision when this version of the record was committed.
    pub revision: StoreRevision,
}

impl VolumeRecord {
    pub fn is_initialized(&self) -> bool {
        self.lifecycle.is_initialized()
    }

    pub fn requires_full_comparison(&self) -> bool {
        self.lifecycle.get_uncompared_replicas().is_some()
    }

    pub fn is_salvaging(&self) -> bool {
        self.lifecycle.is_salvaging()
    }

    /// Whether both have the same attachments, and full replicas and deltas on the same nodes.
    pub fn has_same_placement(&self, other: &Self) -> bool {
        let get_placement = |member: &Member| (member.node, member.is_full());
        self.attachments == other.attachments
            && self.members.iter().map(get_placement).eq(other.members.iter().map(get_placement))
    }

    /// Whether a full comparison waits for the log of `member`, whatever its role.
    pub fn is_compared(&self, member: &Member) -> bool {
        self.lifecycle.get_uncompared_replicas().is_some_and(|replicas| !replicas.contains(&member.replica))
    }

    /// Whether a replica whose last log entry has `last_epoch` is in the current history. An empty one, with
    /// epoch 0, is in every history. Stamps of different histories cannot be compared.
    pub fn is_in_history(&self, last_epoch: Epoch) -> bool {
        last_epoch == Epoch::default() || last_epoch >= self.history_epoch
    }

    /// Whether an orphan whose last log entry has `last_epoch` can be a member of a later record than this one.
    /// With an older entry it was removed earlier, or belongs to an abandoned history.
    pub fn may_adopt(&self, last_epoch: Option<Epoch>) -> bool {
        // Release 0.1.0 raised the epoch of a quarantined record above those of all later records.
        let is_quarantined =
            self.requires_full_comparison() && self.target_run == RunId::VERSION_1_QUARANTINE;
        last_epoch.is_none_or(|last_epoch| last_epoch >= self.epoch || is_quarantined)
    }

    pub fn count_in_sync_members(&self) -> usize {
        self.members.iter().filter(|member| member.role == Role::InSync).count()
    }

    pub fn count_full_members(&self) -> usize {
        self.members.iter().filter(|member| member.is_full()).count()
    }

    pub fn find_member(&self, node: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.node == node)
    }

    pub fn iter_required_members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(|member| member.role.is_required())
    }

    /// Returns the start positions of all deltas. Each is known to be committed.
    pub fn iter_delta_starts(&self) -> impl Iterator<Item = Position> {
        self.members.iter().filter_map(Member::get_delta_start)
    }

    pub fn get_clone_source(&self) -> Option<&CloneSource> {
        match &self.fill.as_ref()?.source {
            FillSource::Clone(source) => Some(source),
            _ => None,
        }
    }

    /// See `CloneSource::is_view`.
    pub fn is_view(&self) -> bool {
        self.get_clone_source().is_some_and(|source| source.is_view)
    }

    /// Whether hosts must wait for the end of a fill.
    pub fn bars_hosts(&self) -> bool {
        self.fill.is_some() && !self.is_view()
    }

    /// Whether an unfinished clone or revert reads the snapshot.
    pub fn is_snapshot_pinned(&self, snapshot: Uuid) -> bool {
        self.snapshot_use.pinned_snapshots.contains(&snapshot)
            || self.fill.as_ref().is_some_and(|fill| fill.source == FillSource::Revert { snapshot })
    }

    /// Returns what the first snapshot reserves on each replica, and what scheduled snapshots may take together.
    pub fn get_snapshot_space(&self) -> u64 {
        self.snapshot_use.space_bytes.unwrap_or(get_default_snapshot_space(self.size_bytes))
    }

    pub fn has_snapshot_schedule(&self) -> bool {
        self.protection.as_ref().is_some_and(|protection| protection.snapshot_schedule.is_some())
    }

    /// Returns the capacity that a full replica takes.
    pub fn get_allocated_bytes(&self) -> u64 {
        self.size_bytes + self.snapshot_use.reserved_bytes
    }

    pub fn is_attached(&self, host: HostId) -> bool {
        self.attachments.iter().any(|attachment| attachment.host == host)
    }
}
