//! The orders to delete replicas from disks.

use voldrain_schema::define_schema;
use voldrain_types::{NodeId, ReplicaId};

use super::host::DeletionFence;

define_schema! {
    message DeletionRecord for crate::DeletionRecord {
        1 => volume: u64,
        2 => replicas: Vec<ReplicaNode>,
        70 => pending_fence: Option<DeletionFence>,
    }

    entry ReplicaNode for (ReplicaId, NodeId) {
        1 => replica: u64,
        2 => node: u32,
    }
}
