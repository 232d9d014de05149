//! A volume's record.

use voldrain_schema::define_schema;
use voldrain_types::control::stored_schemas::VolumeRecord;
use voldrain_types::{MembershipVersion, ReplicaId};

use super::host::DetachedHosts;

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
        220 => SnapshotView(String),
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
}
