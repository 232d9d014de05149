//! Replica moves, background work and capacity.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `POST /v1/volumes/{name}/move-replica`. Answered with the volume once the move has started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveReplicaRequest {
    pub from: String,
    /// Default: the best node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaMove {
    pub volume: String,
    pub from: String,
    pub to: String,
    /// The volume's size. Blocks that were never written are not copied.
    pub size_bytes: u64,
}

/// The answer to `POST /v1/rebalance-replicas`: an estimate, because the controller plans again as moves finish.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaPlan {
    pub moves: Vec<ReplicaMove>,
    pub total_bytes: u64,
    /// Overcommitted nodes that were passed over for some replica, because their free space may not hold it.
    #[serde(default)]
    pub nodes_without_space: Vec<String>,
}

/// `POST /v1/background`: pause or resume repair, replica balancing and scheduled verification.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackgroundRequest {
    pub paused: bool,
}

/// `GET /v1/background`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Background {
    /// By an operator.
    pub paused: bool,
    /// Nothing starts, because it is paused, a rollout has a wave in progress or a node's state is unknown.
    pub suspended: bool,
    pub balancing: bool,
    pub replica_move_count: u64,
    /// Volumes with two replicas in one failure domain, although another domain has none.
    pub shared_domain_volume_count: u64,
    /// Volumes with two replicas in different failure domains of one upgrade group.
    #[serde(default)]
    pub shared_group_volume_count: u64,
    pub verification_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Capacity {
    /// `cluster`, `failure-domain`, `node` or `disk`. A disk is named `NODE:PATH`, and listed if its node has several.
    pub scope: String,
    pub name: String,
    pub capacity_bytes: u64,
    /// What the files of the online nodes take.
    pub used_bytes: u64,
    /// What their file systems have left.
    pub free_bytes: u64,
    /// The sum of the sizes of the full replicas.
    pub allocated_bytes: u64,
    /// What new replicas can still be given. Zero on a node that is not schedulable.
    pub placeable_bytes: u64,
}
