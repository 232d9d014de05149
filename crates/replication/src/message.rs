//! Messages between nodes.
//!
//! A *session* is one target's use of one replica, in one epoch, on one connection. A replica has at
//! most one session. It ends with a `Revoked` reply, a `Close` request or the connection.

use std::ops::Range;

use voldrain_storage::{Entry, Lineage, SalvageBounds, ScanMode, ScanResult};
use voldrain_types::{
    Epoch, FillProgress, Position, ReplicaId, SequenceNumber, Snapshot, StorePosition, StoreRevision,
    Timestamp, VolumeId,
};

/// Increases with each session that a replicator opens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId(pub u64);

/// The replica that a request is for, and the sender's epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub volume: VolumeId,
    pub replica: ReplicaId,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Answered at once, behind every revocation that the receiver has made.
    Barrier(u64),
    Session {
        address: Address,
        session: SessionId,
        body: SessionRequest,
    },
    /// Asks a target older than `epoch` to finish its writes and admit no more.
    Handoff {
        volume: VolumeId,
        epoch: Epoch,
    },
    Scan {
        address: Address,
        tag: u64,
        scan: ScanRequest,
    },
    /// Asks for a vote to renew the sender's lease from `sent_at` on its clock. Releases before 0.4.0 ignore it.
    Lease {
        sent_at: Timestamp,
        applied_revision: StoreRevision,
    },
    /// The position of a store of the sender, to pass on to the leader. Releases before 0.4.0 ignore it.
    StorePosition(StorePosition),
}

impl Request {
    /// Returns the reply of a node that does not have the replica, if the sender waits for one.
    pub(crate) fn build_refusal(&self) -> Option<Reply> {
        match *self {
            Self::Session { address, session, body: SessionRequest::Open(_) } => {
                let body = SessionReply::Revoked(Revocation::UnknownReplica);
                Some(Reply::Session { volume: address.volume, session, body })
            }
            Self::Handoff { volume, epoch } => {
                Some(Reply::HandoffFinished { volume, epoch, backlog: RateLimitBacklog::default() })
            }
            Self::Scan { tag, .. } => Some(Reply::Scan { tag, result: None }),
            Self::Session { .. } | Self::Barrier(_) | Self::Lease { .. } | Self::StorePosition(_) => None,
        }
    }
}

/// The requests behind a volume's rate limits that a handoff has returned to their hosts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RateLimitBacklog {
    pub request_count: u32,
    /// How long the oldest has waited.
    pub age: std::time::Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionRequest {
    /// Fences older epochs and starts a session.
    Open(OpenMode),
    /// Starts accepting entries after `keep_through`, discarding any that the replica has.
    /// It holds every acknowledged write once its log reaches `complete_at`.
    Resume {
        keep_through: SequenceNumber,
        complete_at: SequenceNumber,
    },
    /// Starts accepting entries after the committed position `to`, and copies what lies before it. A
    /// replica whose committed position `lineage` excludes becomes diverged instead.
    Skip {
        to: Position,
        delta_start: Option<Position>,
        /// Committed positions that may prove part of the replica's tail committed.
        known_committed: Vec<Position>,
        complete_at: SequenceNumber,
        lineage: Lineage,
        snapshots: Vec<Snapshot>,
        fill_progress: FillProgress,
    },
    Append {
        entry: Entry,
        committed: SequenceNumber,
    },
    Commit(SequenceNumber),
    Close,
    /// The target's lineage rejects the replica's committed position. Releases before 0.4.0 ignore it.
    MarkDiverged,
    /// The log deletes this committed snapshot, and that entry waits for space on the replica's disk.
    ReleaseSnapshot(SequenceNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Reports the positions in the log.
    Describe,
    /// Also returns the entries of the tail, for a target that has yet to choose a log.
    ReturnTail,
    /// If the log ends at this position, accepts entries at once, so that the fence and the first
    /// entries share one sync.
    ResumeAt(Position),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanRequest {
    pub blocks: Range<u64>,
    pub mode: ScanMode,
    /// A committed position. Except for `ScanMode::Changes`, the source must have reached it.
    pub known_committed: Position,
    pub max_bytes: u32,
    /// For a salvage: a source that has reached `known_committed` returns the `ScanMode::Changes` that it
    /// has, although it may lack others.
    pub accepts_holes: bool,
    /// Asks for `ScanMode::Hashes` instead of `mode`. A reply without `committed` has ignored it.
    pub prefers_hashes: bool,
    /// Asks for `Urgency::Deferrable`.
    pub is_deferrable: bool,
    /// Asks for `Urgency::Immediate`.
    pub is_immediate: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Barrier(u64),
    Session {
        volume: VolumeId,
        session: SessionId,
        body: SessionReply,
    },
    HandoffFinished {
        volume: VolumeId,
        epoch: Epoch,
        backlog: RateLimitBacklog,
    },
    /// `None` if the replica cannot serve the scan.
    Scan {
        tag: u64,
        result: Option<ScanReply>,
    },
    /// The bytes of entries that the link may have in flight from now on.
    Grant(u64),
    /// The scans of this connection wait for a disk that works.
    ScansPending,
    Lease {
        sent_at: Timestamp,
        is_granted: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionReply {
    /// The fence is durable.
    Opened(Box<LogSummary>),
    /// The log is durable up to this number.
    Durable(SequenceNumber),
    /// The log is durable up to `complete_at`, and no gap remains.
    Complete {
        delta_start: Option<Position>,
    },
    Revoked(Revocation),
    /// A large entry, or one of many, arrived while another volume of the replica's shard has light requests.
    Contended,
    /// Answers `OpenMode::ReturnTail` for a replica whose storage has failed. No session starts, but the log
    /// still shows whether another member's is old.
    Failed(Box<LogSummary>),
    /// A reply is late, and the disk has finished other writes since the last notice. `is_busy` is as in
    /// `Busy`.
    Working {
        is_busy: bool,
    },
    /// Load explains the latency of this replica, so it is not slow.
    Busy,
    /// While `is_active`, copies into its node run unpaced, so hosts should not wait for the replica yet.
    Copying {
        is_active: bool,
    },
    /// A reply is late, because the disk is full.
    WaitingForSpace,
    /// The replica has released this snapshot, because the source of a copy had.
    SnapshotReleased(SequenceNumber),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Revocation {
    /// The replica has seen a newer epoch.
    Fenced,
    /// The node does not have the replica: not yet, or no longer.
    UnknownReplica,
    StorageFailed,
    /// A newer session of the same epoch exists, or a request did not fit the log.
    Superseded,
}

/// A replica's log at the moment a session opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogSummary {
    pub committed: Position,
    pub tail_positions: Vec<Position>,
    /// The rest of the tail, from `ReplicaState::first_damaged_entry` on. No log is chosen by it.
    pub damaged_positions: Vec<Position>,
    /// Filled only for `OpenMode::ReturnTail`.
    pub tail_entries: Vec<Entry>,
    pub has_gaps: bool,
    pub is_trusted: bool,
    /// False from a release before 0.4.0, whose session the target refuses.
    pub is_supported_release: bool,
    /// The position of `OpenMode::ResumeAt` matched.
    pub is_resumed: bool,
    /// Empty if `is_resumed`.
    pub lineage: Lineage,
    /// See `ReplicaState::needs_comparison`.
    pub needs_comparison: bool,
    /// See `ReplicaState::salvage_bounds`.
    pub salvage_bounds: Option<SalvageBounds>,
    pub snapshots: SnapshotSummary,
}

/// A replica's snapshots and fill at the moment a session opened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotSummary {
    /// The snapshots at `LogSummary::committed`. Empty if `LogSummary::is_resumed`.
    pub committed: Vec<Snapshot>,
    /// See `ReplicaState::released_snapshots`.
    pub released: Vec<SequenceNumber>,
    pub deleted_in_tail: Vec<SequenceNumber>,
    /// Up to this number, the replica has every version after its `delta_start` that a snapshot needs, unless it has
    /// deleted or released that snapshot.
    pub covered_through: SequenceNumber,
    pub fill_progress: FillProgress,
}

impl LogSummary {
    pub fn get_last_position(&self) -> Position {
        self.tail_positions.last().copied().unwrap_or(self.committed)
    }

    /// Whether `position` is committed beyond this log's committed position, and is not in its tail.
    pub(crate) fn lacks_committed(&self, position: Position) -> bool {
        position > self.committed && !self.tail_positions.contains(&position)
    }

    /// Returns the positions of the log with `lineage` and `committed` that prove a part of this tail committed.
    pub(crate) fn list_tail_proofs(&self, lineage: &Lineage, committed: Position) -> Vec<Position> {
        let tail = self.tail_positions.iter().chain(&self.damaged_positions);
        let is_in_tail = |end: &Position| tail.clone().any(|entry| entry.epoch == end.epoch);
        lineage.epoch_ends.iter().copied().chain([committed]).filter(is_in_tail).collect()
    }
}

/// A result that covers no block says that the source lacks the first requested write of the first block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanReply {
    pub result: ScanResult,
    /// The source holds the latest write of every block up to this number.
    pub covered_through: SequenceNumber,
    /// The source's committed position. Release 0.2.0 sends none.
    pub committed: Option<Position>,
    /// The source's own `ReplicaState::source_positions`.
    pub source_positions: Vec<Position>,
    pub snapshots: SourceSnapshots,
}

/// The snapshots of the source of a scan, at its committed position.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceSnapshots {
    /// Ascending.
    pub retained: Vec<SequenceNumber>,
    /// See `ReplicaState::released_snapshots`.
    pub released: Vec<SequenceNumber>,
}

impl ScanReply {
    /// False for a release before 0.4.0, whose replies count as refusals.
    pub(crate) fn is_supported_release(&self) -> bool {
        self.committed.is_some()
            && (self.result.has_weak_checksums.is_some() || self.result.extents.is_empty())
    }
}
