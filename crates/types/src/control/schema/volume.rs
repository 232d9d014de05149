//! A volume as nodes receive it, and as the store holds it.

use voldrain_schema::define_schema;

use super::protection::Protection;

define_schema! {
    message VolumeRecord for crate::VolumeRecord {
        1 => id: u64,
        2 => name: String,
        3 => uuid: Bytes,
        4 => size_bytes: u64,
        130 => is_size_withheld: bool,
        131 => is_size_withheld_by_standbys: bool,
        5 => logical_block_size: u32,
        6 => replica_count: u32,
        7 => min_copies: u32,
        8 => epoch: u64,
        9 => target_node: u32,
        10 => target_run: u64,
        11 => handoff_node: Option<u32>,
        12 => membership_version: u64,
        13 => members: Vec<Member>,
        14 => attachments: Vec<Attachment>,
        17 => is_shared: bool,
        20 => revision: u64,
        21 => rate_limits: RateLimits,
        300 => protection: Option<Protection>,
        30 => history_epoch: u64,
        40 => deferrable_replica: Option<u64>,
        200 => allows_demotion: bool,
        201 => lagging_nodes: Vec<u32>,
        220 => fill: Option<Fill>,
        221 => snapshot_use: OrDefault<SnapshotUse>,
        81 => min_position: Position,
        flatten lifecycle {
            15 => is_initialized: bool,
            16 => requires_full_comparison: bool,
            18 => is_salvaging: bool,
            19 => uncompared_replicas: Vec<u64>,
            80 => abandoned_members: Vec<Member>,
            70 => has_unfenced_target: bool,
            82 => accepts_unproven_replicas: bool,
        }
    }

    message Fill for crate::Fill {
        1 => id: u64,
        2 => source: FillSource,
    }

    oneof FillSource for crate::FillSource {
        1 => Revert { 1 => snapshot: Bytes, },
        2 => Clone(CloneSource),
        3 => External(String),
        4 => Cancelled,
    }

    message CloneSource for crate::CloneSource {
        1 => volume: u64,
        2 => volume_uuid: Bytes,
        3 => snapshot: Bytes,
        4 => position: Option<Position>,
        5 => size_bytes: u64,
        6 => members: Vec<Member>,
        7 => is_view: bool,
    }

    message SnapshotUse for crate::SnapshotUse {
        1 => pinned_snapshots: Vec<Bytes>,
        2 => clone_nodes: Vec<u32>,
        3 => space_bytes: Option<u64>,
        4 => reserved_bytes: u64,
    }

    message RateLimits for crate::RateLimits {
        1 => max_iops: Option<u64>,
        2 => max_bytes_per_second: Option<u64>,
    }

    message Member for crate::Member {
        1 => replica: u64,
        2 => node: u32,
        3 => role: enum Role,
        4 => kind: MemberKind,
        5 => disk: Bytes,
    }

    enum Role for crate::Role {
        1 => InSync,
        2 => Syncing,
        3 => Stale,
        4 => Delta,
    }

    oneof MemberKind for crate::MemberKind {
        1 => Full,
        2 => Delta { 1 => start: Option<Position>, },
        3 => BackfillingDelta { 1 => start: Position, },
    }

    message Position for crate::Position {
        1 => epoch: u64,
        2 => sequence: u64,
    }

    message Attachment for crate::Attachment {
        1 => host: u32,
        2 => nsid: u32,
    }
}
