//! The snapshots of volumes, their creation and deletion, and fills.

use voldrain_schema::define_schema;

define_schema! {
    message Snapshot for crate::Snapshot {
        1 => sequence: u64,
        2 => uuid: Bytes,
        3 => name: String,
        4 => created_at_ms: u64,
        5 => size_bytes: u64,
        6 => epoch: u64,
        7 => kind: enum SnapshotKind,
    }

    enum SnapshotKind for crate::SnapshotKind {
        0 => Manual,
        1 => Scheduled,
        2 => Temporary,
        3 => CloneSource,
    }

    message SnapshotStatus for crate::SnapshotStatus {
        1 => snapshot: Snapshot,
        2 => used_bytes: u64,
    }

    message SnapshotList for crate::SnapshotList {
        1 => snapshots: Vec<SnapshotStatus>,
    }

    message FillProgress for crate::FillProgress {
        1 => id: u64,
        2 => next_block: u64,
    }

    message FillError for crate::FillError {
        1 => message: String,
        2 => is_final: bool,
    }

    message FillStatus for crate::FillStatus {
        1 => progress: FillProgress,
        2 => error: Option<FillError>,
    }

    oneof SnapshotChange for crate::SnapshotChange {
        1 => Create {
            1 => uuid: Bytes,
            2 => name: String,
            3 => created_at_ms: u64,
            4 => kind: enum SnapshotKind,
        },
        2 => Delete { 1 => name: String, },
    }

    oneof SnapshotOutcome for crate::SnapshotOutcome {
        1 => Committed { 1 => existed: bool, },
        2 => LimitExceeded,
        3 => Unavailable,
    }
}
