//! Host requests that took at least 100 ms at their target's node, and what they waited for.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

define_string_enum! {
    WaitCause {
        /// The volume's IOPS or bandwidth limit.
        RateLimit = "rate-limit",
        /// The node's memory for host commands.
        Memory = "memory",
        /// The host had yet to send the data of a write, or to answer a path change.
        Host = "host",
        /// The target was starting or stopping, or had fewer than `min_copies` replicas.
        Activation = "activation",
        /// Other requests to the node's disk, or to the link to it.
        Queue = "queue",
        /// The node's disk.
        Disk = "disk",
        /// The link from the target's node to the node.
        Link = "link",
        /// The node's disk or the link to it: the wait was too short to tell them apart.
        Peer = "peer",
        /// The node's process did not run.
        Process = "process",
        Unknown = "unknown",
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LongWaitQuery {
    pub volume: Option<String>,
    /// Only the waits that name this node as their cause.
    pub node: Option<String>,
    /// Only the waits that ended at or after this time.
    pub since_ms: Option<u64>,
    /// Only the waits that began at or before this time.
    pub until_ms: Option<u64>,
    /// Default: 20.
    pub limit: Option<usize>,
}

/// The longest of a volume's requests that mostly waited for one cause and ended within the same 2 s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LongWait {
    pub volume: String,
    pub target_node: String,
    /// By the clock of `target_node`.
    pub ended_at_ms: u64,
    pub duration_us: u64,
    pub is_read: bool,
    /// How many requests of at least 100 ms it stands for.
    pub request_count: u64,
    pub cause: WaitCause,
    /// The node to look at.
    pub node: String,
    /// What it waited for, such as `the disk of node-3`.
    pub message: String,
}
