//! The messages of a session.

use voldrain_schema::{DecodeError, Scalar, define_schema};

use super::log::{Entry, FillProgress, Lineage, Position, Snapshot};
use crate::message::{self, SessionId};

define_schema! {
    oneof SessionRequest for message::SessionRequest {
        1 => Open(OpenMode),
        2 => Resume {
            1 => keep_through: u64,
            2 => complete_at: u64,
        },
        3 => Skip {
            1 => to: Position,
            2 => delta_start: Option<Position>,
            3 => known_committed: Vec<Position>,
            4 => complete_at: u64,
            5 => lineage: Lineage,
            220 => snapshots: Vec<Snapshot>,
            221 => fill_progress: OrDefault<FillProgress>,
        },
        4 => Append {
            1 => entry: Entry,
            2 => committed: u64,
        },
        5 => Commit(u64),
        6 => Close,
        // 7 is reserved.
        8 => MarkDiverged,
        220 => ReleaseSnapshot(u64),
    }

    oneof OpenMode for message::OpenMode {
        1 => Describe,
        2 => ReturnTail,
        3 => ResumeAt(Position),
    }

    oneof SessionReply for message::SessionReply {
        1 => Opened(LogSummary),
        2 => Durable(u64),
        3 => Complete { 1 => delta_start: Option<Position>, },
        4 => Revoked(enum Revocation),
        5 => Contended,
        6 => Failed(LogSummary),
        7 => Working { 1 => is_busy: bool, },
        8 => Busy,
        90 => WaitingForSpace,
        250 => Copying { 1 => is_active: bool, },
        220 => SnapshotReleased(u64),
    }

    enum Revocation for message::Revocation {
        1 => Fenced,
        2 => UnknownReplica,
        3 => StorageFailed,
        4 => Superseded,
    }

    message LogSummary for message::LogSummary {
        1 => committed: Position,
        2 => tail_positions: Vec<Position>,
        3 => tail_entries: Vec<Entry>,
        4 => has_gaps: bool,
        5 => is_trusted: bool,
        90 => is_supported_release: bool,
        6 => is_resumed: bool,
        7 => lineage: Lineage,
        80 => needs_comparison: bool,
        91 => salvage_bounds: Option<SalvageBounds>,
        92 => damaged_positions: Vec<Position>,
        220 => snapshots: OrDefault<SnapshotSummary>,
    }

    message SnapshotSummary for message::SnapshotSummary {
        1 => committed: Vec<Snapshot>,
        2 => released: Vec<u64>,
        3 => deleted_in_tail: Vec<u64>,
        4 => covered_through: u64,
        5 => fill_progress: OrDefault<FillProgress>,
    }

    message SalvageBounds for voldrain_storage::SalvageBounds {
        1 => covered_through: u64,
        2 => max_stamp: u64,
    }
}

impl Scalar for SessionId {
    type Wire = u64;

    fn to_scalar(&self) -> u64 {
        self.0
    }

    fn from_scalar(wire: u64) -> Result<Self, DecodeError> {
        Ok(Self(wire))
    }
}
