//! The latencies that a node reports with its heartbeats.

use voldrain_schema::define_schema;

use crate::NodeId;

define_schema! {
    message LatencySummary for crate::LatencySummary {
        1 => count: u64,
        2 => total: u64,
        3 => longest: u64,
    }

    entry MemberLatency for (NodeId, crate::LatencySummary) {
        1 => node: u32,
        2 => writes: LatencySummary,
    }

    message TargetActivity for crate::TargetActivity {
        1 => volume_name: String,
        2 => window: u64,
        3 => reads: LatencySummary,
        4 => writes: LatencySummary,
        5 => transferred_bytes: u64,
        6 => is_rate_limited: bool,
        7 => members: Vec<MemberLatency>,
        20 => latest_wait: u64,
    }

    message ShardActivity for crate::ShardActivity {
        1 => shard_index: u32,
        2 => targets: Vec<TargetActivity>,
    }

    enum WaitCause for crate::WaitCause {
        1 => Unknown,
        2 => RateLimit,
        3 => Memory,
        4 => Host,
        5 => Activation,
        6 => Queue,
        7 => Disk,
        8 => Link,
        9 => Peer,
        10 => Process,
    } => Unknown

    message WaitSource for crate::WaitSource {
        1 => cause: enum WaitCause,
        2 => node: u32,
    }

    message LongWait for crate::LongWait {
        1 => volume_name: Option<String>,
        2 => ended_at_ms: u64,
        3 => duration: u64,
        4 => is_read: bool,
        5 => source: WaitSource,
        6 => request_count: u64,
    }

    message DiskLatency for crate::DiskLatency {
        1 => mean_read: Option<u64>,
        2 => mean_write: Option<u64>,
        3 => oldest_request_age: Option<u64>,
    }
}
