//! The load and latency of volumes and nodes over the last 10 s. Times are in microseconds.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

define_string_enum! {
    /// The column by which a ranking is sorted, highest first.
    ActivityOrder {
        Iops = "iops",
        Bandwidth = "bandwidth",
        /// The highest of the mean latencies.
        Latency = "latency",
        /// The longest wait.
        Wait = "wait",
    }
}

define_string_enum! {
    SlowCause {
        /// The volume runs at its IOPS limit or its bandwidth limit.
        RateLimit = "rate-limit",
        /// The node's disk is slow.
        Disk = "disk",
        /// The node answers slowly, although its disk does not.
        Node = "node",
        /// The node answers this volume's target slowly, and other targets quickly.
        Link = "link",
        /// No replica is slow: requests queue at the target's node, or a move held them.
        Target = "target",
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TopQuery {
    /// Default: `iops`.
    pub sort: Option<ActivityOrder>,
    /// Only the volumes with their target or an awaited replica on this node, or only this node.
    pub node: Option<String>,
    /// Default: 20.
    pub limit: Option<usize>,
}

/// Host requests, each timed from its arrival at the target's node until its response.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RequestActivity {
    pub read_iops: f64,
    pub write_iops: f64,
    pub bytes_per_second: u64,
    /// The mean, or `null` if no read has completed.
    pub read_latency_us: Option<u64>,
    /// The mean, or `null` if no write has completed.
    pub write_latency_us: Option<u64>,
    /// Includes the requests that still wait.
    pub longest_wait_us: u64,
}

/// The writes to a node's replicas, each timed by its target from sending until it was durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaLatency {
    pub node: String,
    /// The mean, or `null` if no write has completed.
    pub write_latency_us: Option<u64>,
    pub longest_wait_us: u64,
    /// This and the following are the node's own measurements, over all its replicas.
    pub disk_read_latency_us: Option<u64>,
    pub disk_write_latency_us: Option<u64>,
}

/// Why a volume is slow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Slowness {
    pub cause: SlowCause,
    /// The node to look at.
    pub node: String,
    pub message: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VolumeActivity {
    pub name: String,
    pub target_node: String,
    #[serde(flatten)]
    pub requests: RequestActivity,
    /// The replicas that writes wait for. Empty for an idle volume.
    pub replicas: Vec<ReplicaLatency>,
    /// Set if a mean latency is at least 20 ms or the longest wait is at least 100 ms, or if the target's node stalls.
    pub slowness: Option<Slowness>,
    /// Its longest waits of the last week, longest first. Rankings omit them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub long_waits: Vec<crate::LongWait>,
    /// What its target's replica stores, without snapshots. Rankings omit it, as does a node of release 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub used_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeActivity {
    pub name: String,
    /// Of its targets.
    #[serde(flatten)]
    pub requests: RequestActivity,
    /// The medians over the volumes whose targets are on other nodes.
    pub replicas: ReplicaLatency,
    /// The slow volumes, on any node, that name this node as the cause.
    pub slowed_volume_count: u64,
}
