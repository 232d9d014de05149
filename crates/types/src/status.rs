//! Observed state: what nodes report about their targets and replicas.
//!
//! Reports are level-triggered. Each replaces the previous one for its volume.

use std::time::Duration;

use crate::{Epoch, HostId, MembershipVersion, Position, ReplicaId, VolumeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TargetPhase {
    /// Waiting for the handoff, or for enough members to choose a log.
    Activating,
    /// Every reachable member has answered, but they may all be old or empty. Needs a failed
    /// member to return, or an operator override.
    Unverified,
    /// The log is chosen, but the target's own replica lacks blocks and is copying them. Another
    /// ready in-sync member, if there is one, makes a better target.
    Restoring,
    /// The log is chosen, but its first entry is not yet on all required members.
    Converging,
    /// Has served in this epoch. A required member that is not ready stalls it.
    Serving,
    /// Will never serve in this epoch again. The volume needs a new epoch.
    Stopped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureReason {
    /// The link is down, or the controller reports the node offline.
    Unreachable,
    /// The link has delivered nothing for the member timeout.
    Timeout,
    /// The link works, and the disk has finished nothing for the member timeout.
    Stalled,
    /// Acknowledges persistently later than the other members.
    Slow,
    /// The node reports a storage failure, or does not have the replica.
    Refused,
}

impl FailureReason {
    /// Whether the failure ends as soon as the member shows progress.
    pub fn is_stall(self) -> bool {
        matches!(self, Self::Timeout | Self::Stalled)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberHealth {
    /// No conclusion yet.
    Pending,
    /// Lacks committed writes and is catching up. A required member in this state was found old
    /// or empty, and stalls the volume until it is dropped or has caught up.
    Behind,
    /// Holds every committed write, and the target waits for it at least until it sees a newer
    /// membership version.
    Ready,
    Failed(FailureReason),
}

/// Which writes a delta replica holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeltaCoverage {
    /// The writes after this position, which is recorded when the delta becomes required.
    After(Position),
    /// The delta has been backfilled, or it started before the first write.
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    pub replica: ReplicaId,
    pub health: MemberHealth,
    /// The target waits for this member although the record does not require it. If it is not
    /// ready, only a newer membership version releases it.
    pub is_provisional: bool,
    /// Set for a delta replica that has caught up.
    pub delta_coverage: Option<DeltaCoverage>,
}

/// A target's view of its volume, valid only for this `epoch` and `membership_version`.
///
/// A change of roles is safe if its transaction is conditional on both, and every member that is
/// required afterwards is `Ready` here or was required before; and, if it drops a member, at least
/// `min_copies` of those that remain are `Ready`, one of them a full replica unless `can_fetch_blocks` is set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TargetStatus {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub membership_version: MembershipVersion,
    pub phase: TargetPhase,
    /// Whether the record that the target follows is initialized, so that it takes host I/O.
    pub is_initialized: bool,
    /// The members that the target contacts: all but the stale ones.
    pub members: Vec<MemberStatus>,
    /// From the handoff request, or the start of a failover, until the target served.
    pub activation_time: Option<Duration>,
    /// A recent committed position of a single-replica volume, for `VolumeRecord::min_position`.
    pub committed: Option<Position>,
    /// The target has given up its path, because its writes make no progress.
    pub is_stalled: bool,
    /// The members that a restore or a salvage cannot use, because they may belong to an abandoned history.
    pub unproven_replicas: Vec<ReplicaId>,
    /// `None` until this epoch has committed an entry.
    pub snapshots: Option<std::sync::Arc<crate::SnapshotList>>,
    /// Set while the record has a fill, once this epoch has committed an entry.
    pub fill: Option<Box<crate::FillStatus>>,
    /// In `TargetPhase::Restoring`: the target's replica is not required, and members supply the blocks that it lacks. So
    /// the target serves once `min_copies` other members are ready, even if all of them are deltas.
    pub can_fetch_blocks: bool,
}

impl TargetStatus {
    /// Whether the target has served in this epoch, and does not wait for a restore now.
    pub fn is_serving(&self) -> bool {
        self.phase == TargetPhase::Serving || (self.can_fetch_blocks && self.activation_time.is_some())
    }
}

/// A node's view of one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub volume: VolumeId,
    pub replica: ReplicaId,
    /// The newest epoch that the replica had seen. Updated only together with another field.
    pub fenced_epoch: Epoch,
    pub condition: ReplicaCondition,
    /// The replica knows of corrupt blocks that no repair has replaced yet.
    pub has_lost_blocks: bool,
    /// Some of those are older versions, for which it has yet to ask every member.
    pub is_repairing_snapshots: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaCondition {
    /// The replica has not restarted since it was last made identical to a chosen log.
    Trusted,
    /// The replica shows no loss, but it has restarted, so its disk may be old (I9).
    Untrusted,
    /// The replica has never logged an entry, or its disk was emptied, or damage to the store took its whole log.
    Empty { has_lost_records: bool },
    /// The replica lacks committed blocks and copies them, if another member can supply them.
    Incomplete { has_source: bool },
    /// The replica's storage failed. Until the node restarts it only describes its log.
    Failed,
    /// The replica's additional disk is not open. It answers nothing until that returns.
    DiskClosed,
    /// The replica failed because its blocks are lost, so a restart does not help. Its node can hold a new replica.
    Damaged,
    /// The replica belongs to an abandoned history. It answers nothing, is replaced, and remains as an orphan.
    Diverged,
}

impl ReplicaStatus {
    pub fn is_trusted(&self) -> bool {
        self.condition == ReplicaCondition::Trusted
    }

    pub fn is_empty(&self) -> bool {
        matches!(self.condition, ReplicaCondition::Empty { .. })
    }

    pub fn is_incomplete(&self) -> bool {
        matches!(
            self.condition,
            ReplicaCondition::Incomplete { .. } | ReplicaCondition::Empty { has_lost_records: true }
        )
    }

    pub fn has_no_source(&self) -> bool {
        self.condition == ReplicaCondition::Incomplete { has_source: false }
    }

    pub fn is_failed(&self) -> bool {
        self.condition == ReplicaCondition::Failed || self.is_disk_closed() || self.is_damaged()
    }

    pub fn is_disk_closed(&self) -> bool {
        self.condition == ReplicaCondition::DiskClosed
    }

    /// Whether the volume cannot use its blocks, even after a restart.
    pub fn is_damaged(&self) -> bool {
        self.condition == ReplicaCondition::Damaged || self.is_diverged()
    }

    pub fn is_diverged(&self) -> bool {
        self.condition == ReplicaCondition::Diverged
    }
}

/// The association of a host that has no path on the node any more, and whose entry there is therefore not updated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnassignedAssociation {
    /// The host may have been deleted, and this NQN given a new record.
    pub host_nqn: String,
    /// Each of its queues has proved a secret.
    pub is_authenticated: bool,
    /// Each of its queues comes from a network that needs no secret.
    pub is_trusted: bool,
}

/// A node's view of how a host connects to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostStatus {
    pub host: HostId,
    /// The fingerprints of the secrets that the queues of its association have proved, in ascending order.
    pub used_secrets: Vec<u64>,
    pub unassigned_association: Option<UnassignedAssociation>,
    /// The source addresses of initiators that the host's entry does not tell apart, and of which this node
    /// has refused one. Empty if there is no such conflict.
    pub conflicting_addresses: Vec<String>,
    /// The authenticated initiators that wait to be admitted.
    pub candidates: Vec<crate::Initiator>,
    /// The Host Identifiers of the `candidates` that say that they were admitted before.
    pub returning_candidates: Vec<uuid::Uuid>,
    pub probe_result: Option<crate::HostProbeResult>,
    /// The connected initiator, if it has declared further source addresses.
    pub declared_initiator: Option<crate::Initiator>,
    /// The volumes whose namespace its working association has not identified at its present size, so that it may
    /// have no such path.
    pub unidentified_volumes: Vec<VolumeId>,
    /// The other nodes from which the host has just reported that it gets no answer.
    pub silent_nodes: Vec<crate::NodeId>,
    pub contested_path: Option<crate::ContestedPath>,
    /// The time since this node noticed a conflict, or heard of it. A change of an age alone causes no report.
    pub conflict_age: Option<Duration>,
    /// The time since the latest association began, if `contested_path` is set.
    pub association_age: Option<Duration>,
}

impl HostStatus {
    pub fn is_empty(&self) -> bool {
        *self == Self { host: self.host, ..Self::default() }
    }
}

/// The blocks of a volume that may have data, from a requested block up to `next_block`. All others are zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Allocation {
    /// The first block and the end of each range, ascending.
    pub ranges: Vec<(u64, u64)>,
    pub next_block: u64,
}

/// The outcome of comparing a volume's in-sync replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerifyReport {
    pub compared_replicas: Vec<ReplicaId>,
    pub compared_block_count: u64,
    /// Blocks with valid checksums whose contents differ between replicas.
    pub mismatched_block_count: u64,
    /// Blocks that failed their checksum on some replica. Each is queued for repair.
    pub corrupt_block_count: u64,
    /// The corrupt blocks that failed on every compared replica. Releases before 0.4.0 report 0.
    pub unrepairable_block_count: u64,
    /// The mismatched blocks whose copy on the target may be misplaced, because it has the checksum of release
    /// 0.2.0 and no other replica confirms it. Each is queued for repair.
    pub disputed_block_count: u64,
    /// No compared replica has a block with the checksum of release 0.2.0. Releases before 0.5.0 report false.
    pub has_strong_checksums: bool,
    /// The lowest block index that is mismatched or corrupt.
    pub first_bad_block: Option<u64>,
}
