//! A node's record.

use voldrain_schema::define_schema;
use voldrain_types::control::stored_schemas::{Endpoint, NodeDisks, StorePosition};

define_schema! {
    message NodeRecord for crate::NodeRecord {
        1 => id: u32,
        2 => name: String,
        3 => run: u64,
        4 => failure_domain: String,
        270 => upgrade_group: Option<u32>,
        5 => capacity_bytes: u64,
        6 => shard_count: u32,
        7 => replication_endpoint: Endpoint,
        8 => nvme_endpoint: Endpoint,
        9 => software_version: String,
        260 => kernel_release: String,
        50 => feature_level: u32,
        10 => cordon_labels: Vec<String>,
        11 => drain_labels: Vec<DrainLabelEntry>,
        13 => is_shutdown_requested: bool,
        104 => has_previous_run_crashed: bool,
        14 => is_evacuating: bool,
        15 => disks: NodeDisks,
        60 => evacuating_disks: Vec<Bytes>,
        16 => has_unverified_disk: bool,
        17 => label_details: Vec<LabelDetailsEntry>,
        35 => has_ephemeral_disks: bool,
        51 => revision: u64,
        52 => label_revisions: Vec<LabelRevision>,
        53 => evacuation_revision: u64,
        54 => label_floor: u64,
        70 => min_lease_revision: u64,
        120 => store_positions: Vec<StorePosition>,
        121 => missed_store_positions: Vec<StorePosition>,
        71 => identity_key_hash: Option<Bytes>,
    }

    entry LabelRevision for (String, voldrain_types::StoreRevision) {
        1 => name: String,
        2 => revision: u64,
    }

    entry DrainLabelEntry for (String, crate::DrainLabel) {
        1 => name: String,
        2 => label: DrainLabel,
    }

    message DrainLabel for crate::DrainLabel {
        1 => is_retiring: bool,
    }

    entry LabelDetailsEntry for (String, crate::LabelDetails) {
        1 => name: String,
        2 => details: LabelDetails,
    }

    message LabelDetails for crate::LabelDetails {
        1 => owner: String,
        2 => reason: Option<String>,
        3 => created_at_ms: u64,
        320 => crashed_run: Option<u64>,
    }
}
