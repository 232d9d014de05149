//! A volume's record.

use voldrain_schema::define_schema;
use voldrain_types::{MembershipVersion, ReplicaId};

use super::host::DetachedHosts;
use super::protection::Protection;

define_schema! {
    message StoredVolume for crate::StoredVolume {
        1 => record: VolumeRecord,
        320 => owner: Option<String>,
        321 => claim: Option<String>,
        2 => previous_targets: Vec<u32>,
        3 => stale_since: Vec<MemberVersion>,
        20 => replica_move: Option<ReplicaMove>,
        21 => pending_redundancy: Option<Redundancy>,
        22 => pending_size_bytes: Option<u64>,
        200 => is_demotion_pending: bool,
        201 => has_demotion_setting: bool,
        23 => verified_at_ms: u64,
        220 => has_strong_checksums: bool,
        221 => source: Option<VolumeSource>,
        222 => is_kept_for_snapshots: bool,
        24 => mismatched_block_count: u64,
        4 => unfinished_replicas: Vec<u64>,
        35 => required_since: Vec<MemberVersion>,
        36 => required_until: Vec<MemberVersion>,
        5 => needs_all_nodes: bool,
        37 => presumed_revision: Option<u64>,
        120 => unused_epoch: Option<u64>,
        70 => detached_hosts: DetachedHosts,
        260 => outage_before_epoch: Option<u64>,
    }

    oneof VolumeSource for voldrain_api::VolumeSource {
        1 => Snapshot(String),
        2 => Volume(String),
        300 => Backup(String),
    }

    message ReplicaMove for crate::ReplicaMove {
        1 => source: u64,
        2 => destination: u64,
    }

    message Redundancy for crate::Redundancy {
        1 => replica_count: u32,
        2 => min_copies: u32,
    }

    entry MemberVersion for (ReplicaId, MembershipVersion) {
        1 => replica: u64,
        2 => since: u64,
    }

    message VolumeRecord for voldrain_types::VolumeRecord {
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

    message Fill for voldrain_types::Fill {
        1 => id: u64,
        2 => source: FillSource,
    }

    oneof FillSource for voldrain_types::FillSource {
        1 => Revert { 1 => snapshot: Bytes, },
        2 => Clone(CloneSource),
        3 => External(String),
        4 => Cancelled,
    }

    message CloneSource for voldrain_types::CloneSource {
        1 => volume: u64,
        2 => volume_uuid: Bytes,
        3 => snapshot: Bytes,
        4 => position: Option<Position>,
        5 => size_bytes: u64,
        6 => members: Vec<Member>,
    }

    message SnapshotUse for voldrain_types::SnapshotUse {
        1 => pinned_snapshots: Vec<Bytes>,
        2 => clone_nodes: Vec<u32>,
        3 => space_bytes: Option<u64>,
        4 => reserved_bytes: u64,
    }

    message RateLimits for voldrain_types::RateLimits {
        1 => max_iops: Option<u64>,
        2 => max_bytes_per_second: Option<u64>,
    }

    message Member for voldrain_types::Member {
        1 => replica: u64,
        2 => node: u32,
        3 => role: enum Role,
        4 => kind: MemberKind,
        5 => disk: Bytes,
    }

    enum Role for voldrain_types::Role {
        1 => InSync,
        2 => Syncing,
        3 => Stale,
        4 => Delta,
    }

    oneof MemberKind for voldrain_types::MemberKind {
        1 => Full,
        2 => Delta { 1 => start: Option<Position>, },
        3 => BackfillingDelta { 1 => start: Position, },
    }

    message Position for voldrain_types::Position {
        1 => epoch: u64,
        2 => sequence: u64,
    }

    message Attachment for voldrain_types::Attachment {
        1 => host: u32,
        2 => nsid: u32,
    }
}
