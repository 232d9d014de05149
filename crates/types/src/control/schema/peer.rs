//! A node as the other nodes see it.

use voldrain_schema::define_schema;

use super::disk::NodeDisks;
use crate::control;

define_schema! {
    message Peer for control::Peer {
        1 => id: u32,
        2 => name: String,
        3 => run: u64,
        4 => is_online: bool,
        5 => shard_count: u32,
        6 => replication_endpoint: Endpoint,
        7 => nvme_endpoint: Endpoint,
        8 => disks: NodeDisks,
        31 => degradation: Option<PeerDegradation>,
        70 => min_lease_revision: u64,
        260 => tag: Bytes,
    }

    message PeerDegradation for crate::health::PeerDegradation {
        1 => is_limited_to_disk: bool,
        2 => disk: Bytes,
        3 => probe_iops: u32,
        // Release 0.4.0 uses tag 4.
    }

    message Endpoint for control::Endpoint {
        1 => address: String,
        2 => port: u32,
    }
}
