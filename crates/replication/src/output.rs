//! What the replicator asks of the daemon that drives it.

use voldrain_types::control::{DeletionOrder, UnassignedReplica};
use voldrain_types::health::HealthSample;
use voldrain_types::{
    HostResponse, NodeId, PathState, ReplicaStatus, StorePosition, TargetStatus, VerifyReport, VolumeId,
};

use crate::{Reply, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LinkClass {
    /// Writes, barriers and handoffs. Kept open to every node that shares a volume with this shard.
    Live,
    /// Copies. Opened on demand.
    Bulk,
}

/// An outbound connection to one shard of a peer: requests go out and replies come in, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkKey {
    pub node: NodeId,
    pub shard: u16,
    pub class: LinkClass,
}

/// An inbound connection. Chosen by the daemon, below `u64::MAX`, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// The in-process connection between a target and the replica on its own node.
    pub(crate) const LOCAL: Self = Self(u64::MAX);
}

/// Outputs must be carried out in order. The daemon drains them before it passes in the next link
/// event, so that no request is sent on a later connection than the one it was meant for.
#[derive(Debug)]
pub enum Output {
    /// Open the link, then call `handle_link_up` or, within a bounded time, `handle_link_down`.
    Connect(LinkKey),
    /// Close the link or abandon the attempt, and report nothing more about that connection.
    Disconnect(LinkKey),
    /// Discarded if the link has just closed.
    SendRequest(LinkKey, Request),
    /// Discarded if the connection has just closed.
    SendReply(ConnectionId, Reply),
    HostResponse(HostResponse),
    /// A change of path state. Every path starts as inaccessible. `NonOptimized` also means that the
    /// links of a requested preparation are confirmed.
    PathState {
        volume: VolumeId,
        state: PathState,
    },
    /// Pass the state of the link's socket to `Replicator::handle_link_silence`.
    InspectLink(LinkKey),
    /// The daemon adds its CPU time and the segment counts of its sockets.
    HealthSample(HealthSample),
    TargetStatus(TargetStatus),
    /// A request in it is answered through `Replicator::handle_demotion_verdict`.
    LagReport(voldrain_types::LagReport),
    ReplicaStatus(ReplicaStatus),
    UnassignedReplica(UnassignedReplica),
    /// A store of this shard, or of another node, has reached this position.
    StorePosition(StorePosition),
    /// A store of this shard was opened, and `missed` is the position that it had reached and lacks.
    StoreChecked {
        disk: voldrain_types::DiskId,
        missed: Option<StorePosition>,
    },
    /// The order is carried out, and that survives a power loss.
    ReplicaDeleted(DeletionOrder),
    /// A switchover to this node held I/O for at most `hold_time`.
    SwitchoverFinished {
        volume: VolumeId,
        hold_time: std::time::Duration,
    },
    /// This shard of `node` did not run for the last `duration`.
    Paused {
        node: NodeId,
        duration: std::time::Duration,
    },
    SnapshotsChanged {
        request_id: u64,
        outcome: voldrain_types::SnapshotOutcome,
    },
    /// Answers `Replicator::list_allocation`.
    AllocationListed {
        request_id: u64,
        allocation: Option<voldrain_types::Allocation>,
    },
    /// Answers `Replicator::read_snapshot`.
    SnapshotRead {
        tag: u64,
        result: Result<voldrain_storage::SnapshotData, voldrain_storage::SnapshotReadError>,
    },
    /// Asks for the data of `FillSource::External`. `Replicator::handle_fill_data` must follow. A fill has one such read
    /// at a time, which starts where the previous one has ended, or earlier after a failure.
    FillRead {
        tag: u64,
        volume: VolumeId,
        source: String,
        blocks: std::ops::Range<u64>,
    },
    VerifyFinished {
        request_id: u64,
        result: Result<VerifyReport, String>,
    },
}

/// Counters since the replicator was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplicationStatistics {
    /// Resync and rebuild bytes received.
    pub catch_up_bytes: u64,
    /// Blocks received to replace ones that failed their checksum.
    pub repaired_block_count: u64,
    /// Writes acknowledged on one copy for volumes with more than one replica.
    pub single_copy_write_count: u64,
    /// How often a target began to complete requests without a late member.
    pub demotion_count: u64,
    /// The requests for that which the leader or the node's budget refused.
    pub refused_demotion_count: u64,
    /// Writes acknowledged while a required member lacked them.
    pub early_write_count: u64,
    /// Late reads that were also sent to another replica.
    pub repeated_read_count: u64,
    /// How often a volume began to wait for credit.
    pub credit_wait_count: u64,
    /// Host requests that a rate limit delayed.
    pub rate_limited_count: u64,
    /// The delayed requests that reached `ReplicationConfig::max_rate_limit_delay`, and so exceeded the limit.
    pub rate_limit_overrun_count: u64,
}
