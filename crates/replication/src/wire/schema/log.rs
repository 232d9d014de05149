//! Log entries as they travel between nodes, which is independent of how a replica stores them.

use voldrain_schema::define_schema;

define_schema! {
    message Position for voldrain_types::Position {
        1 => epoch: u64,
        2 => sequence: u64,
    }

    message Lineage for voldrain_storage::Lineage {
        1 => epoch_ends: Vec<Position>,
    }

    message Entry for voldrain_storage::Entry {
        1 => position: Position,
        2 => operation: Operation,
    }

    oneof Operation for voldrain_storage::Operation {
        1 => StartEpoch,
        2 => Write {
            1 => first_block: u64,
            2 => data: Bytes,
        },
        3 => Zero {
            1 => first_block: u64,
            2 => block_count: u64,
        },
        220 => CreateSnapshot(Snapshot),
        221 => DeleteSnapshot(u64),
        222 => FillProgress(FillProgress),
    }

    message FillProgress for voldrain_types::FillProgress {
        1 => id: u64,
        2 => next_block: u64,
    }

    message Snapshot for voldrain_types::Snapshot {
        1 => sequence: u64,
        2 => uuid: Bytes,
        3 => name: String,
        4 => created_at_ms: u64,
        5 => size_bytes: u64,
        6 => epoch: u64,
        7 => kind: enum SnapshotKind,
    }

    enum SnapshotKind for voldrain_types::SnapshotKind {
        0 => Manual,
        1 => Scheduled,
        2 => Temporary,
        3 => CloneSource,
    }
}
