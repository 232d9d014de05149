//! Snapshots of a volume.

use uuid::Uuid;

use crate::{Epoch, NodeId, Position, SequenceNumber};

pub const MAX_SNAPSHOT_COUNT: usize = 64;

/// Who has taken a snapshot, and so deletes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SnapshotKind {
    /// A user. Nothing deletes it automatically.
    #[default]
    Manual,
    /// The volume's schedule.
    Scheduled,
    /// A backup, for its own duration.
    Temporary,
    /// The leader, for the duration of a clone of the volume.
    CloneSource,
}

impl SnapshotKind {
    /// Whether users see it.
    pub fn is_listed(self) -> bool {
        matches!(self, Self::Manual | Self::Scheduled)
    }
}

/// A snapshot holds, of each block, the version with the highest stamp up to `sequence`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    /// The number of the log entry that created it.
    pub sequence: SequenceNumber,
    /// The epoch of that entry.
    pub epoch: Epoch,
    pub uuid: Uuid,
    pub kind: SnapshotKind,
    /// Unique within the volume.
    pub name: String,
    /// By the controller's clock, in milliseconds since the Unix epoch.
    pub created_at_ms: u64,
    /// The size of the volume at that time.
    pub size_bytes: u64,
}

impl Snapshot {
    /// Returns the position of the entry that created it, which no other snapshot of the volume has in any history.
    pub fn get_position(&self) -> Position {
        Position { epoch: self.epoch, sequence: self.sequence }
    }
}

/// What the leader asks of a volume's target. Repeating it changes nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SnapshotChange {
    Create { uuid: Uuid, name: String, created_at_ms: u64, kind: SnapshotKind },
    Delete { name: String },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SnapshotOutcome {
    /// The change is committed, and the target's latest `TargetStatus` shows it.
    Committed { existed: bool },
    /// The volume has `MAX_SNAPSHOT_COUNT` other snapshots.
    LimitExceeded,
    /// The target cannot log the change now, or has stopped before its commit. The change may still take effect.
    Unavailable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotStatus {
    pub snapshot: Snapshot,
    /// A recent value of `ReplicaStore::get_snapshot_bytes` on the target's node.
    pub used_bytes: u64,
}

/// A volume's committed snapshots, ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotList {
    pub snapshots: Vec<SnapshotStatus>,
}

/// The part of a volume's record that concerns its snapshots. Their list is in the volume's log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotUse {
    /// The snapshots that unfinished clones read. The target does not delete them.
    pub pinned_snapshots: Vec<Uuid>,
    /// The nodes of those clones, which may read snapshots from the members.
    pub clone_nodes: Vec<NodeId>,
    /// See `VolumeRecord::get_snapshot_space`.
    pub space_bytes: Option<u64>,
    /// The capacity that each replica takes beyond the volume's size.
    pub reserved_bytes: u64,
}
