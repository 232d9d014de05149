//! The cluster's record, and tombstones.

use voldrain_schema::define_schema;
use voldrain_types::control::stored_schemas::Revocations;
use voldrain_types::{NodeId, RunId};

define_schema! {
    message ClusterRecord for crate::ClusterRecord {
        1 => id: Bytes,
        2 => revision: u64,
        3 => last_node: u32,
        4 => last_host: u32,
        5 => last_volume: u64,
        6 => last_replica: u64,
        7 => last_rollout: u64,
        20 => is_background_paused: bool,
        40 => is_balancing_replicas: bool,
        110 => unbalanced_nodes: Vec<u32>,
        51 => settings_revision: u64,
        120 => common_feature_level: u32,
        200 => required_feature_level: u32,
        220 => has_had_snapshots: bool,
        8 => history: StoreHistory,
        320 => quotas: Vec<QuotaEntry>,
        321 => revocations: Revocations,
    }

    entry QuotaEntry for (String, crate::Quota) {
        1 => owner: String,
        2 => quota: Quota,
    }

    message Quota for crate::Quota {
        1 => max_volume_count: Option<u64>,
        2 => max_size_bytes: Option<u64>,
    }

    message Tombstone for crate::Tombstone {
        1 => id: DeletedId,
        2 => revision: u64,
        3 => preceding_count: u64,
    }

    oneof DeletedId for crate::DeletedId {
        1 => Node(u32),
        2 => Host(u32),
        3 => Volume(u64),
    }

    message StoreHistory for crate::StoreHistory {
        1 => is_restored: bool,
        2 => origin: Option<StoreOrigin>,
        3 => skipped_ranges: Vec<SkippedRange>,
        4 => recovery: Option<StoreRecovery>,
        5 => settled_revision: u64,
        6 => is_suspected: bool,
        120 => cold_start: Option<ColdStart>,
        121 => witnesses: Option<Witnesses>,
        260 => record_tag_key: Bytes,
    }

    message Witnesses for crate::Witnesses {
        1 => nodes: Vec<u32>,
        2 => previous_nodes: Vec<u32>,
        3 => revision: u64,
    }

    message ColdStart for crate::ColdStart {
        1 => pending_nodes: Vec<NodeRun>,
        5 => abandoned_nodes: Vec<u32>,
        6 => control_plane_nodes: Vec<u32>,
        7 => restarted_nodes: Vec<u32>,
        8 => pending_witnesses: Vec<u32>,
        9 => unreliable_witnesses: Vec<u32>,
        10 => has_restarted_witness: bool,
        11 => quorum_size: u32,
        12 => first_epoch: u64,
    }

    entry NodeRun for (NodeId, RunId) {
        1 => node: u32,
        2 => run: u64,
    }

    oneof StoreOrigin for crate::StoreOrigin {
        1 => Embedded,
        2 => Etcd { 1 => raft_index: u64, 2 => revision: u64, },
        3 => RestrictedEtcd,
    }

    message SkippedRange for crate::SkippedRange {
        1 => first: u64,
        2 => last: u64,
        3 => may_diverge: bool,
    }

    message StoreRecovery for crate::StoreRecovery {
        1 => first_revision: u64,
        2 => last_node: u32,
        3 => last_host: u32,
        4 => is_proven: bool,
        5 => has_unreported_nodes: bool,
        120 => has_abandoned_node: bool,
        260 => trusts_nodes: bool,
    }
}
