//! The cluster's record.

use voldrain_schema::{InclusiveRange, define_schema};
use voldrain_types::NodeId;

define_schema! {
    message ClusterRecord for crate::ClusterRecord {
        1 => id: Bytes,
        2 => revision: u64,
        3 => last_node: u32,
        4 => last_host: u32,
        5 => last_volume: u64,
        6 => last_replica: u64,
        7 => last_rollout: u64,
        8 => recovery: Option<StoreRecovery>,
        9 => unheard_nodes: Vec<UnheardNode>,
    }

    message StoreRecovery for crate::StoreRecovery {
        1 => backup_revision: u64,
        2 => preserved_replicas: InclusiveRange,
        3 => is_complete: bool,
    }

    entry UnheardNode for (NodeId, crate::StorePosition) {
        1 => node: u32,
        2 => position: StorePosition,
    }

    message StorePosition for crate::StorePosition {
        1 => revision: u64,
        2 => last_replica: u64,
    }
}
