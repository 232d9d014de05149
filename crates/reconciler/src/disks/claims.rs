//! Compares what a disk claims with what the store has recorded. Pure functions.

use uuid::Uuid;
use voldrain_api::RefusalReason;
use voldrain_types::{DiskClaim, DiskOrigin, DiskRecord, NodeDisks};

use crate::NodeRecord;

/// Why a disk is refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Mismatch {
    Empty,
    /// Another copy has been admitted since this one's generation, or this one was copied while in use.
    Cloned,
    Superseded,
    OtherCluster(Uuid),
    /// The disk was last admitted under this other name.
    OtherNode(String),
    /// The process claims the disk of the node with this name, and lacks the recorded identity key.
    UnprovenRename(String),
    /// The disk holds data, and the store has no record of it.
    Unknown,
    /// A recorded disk is absent, or the shard count differs.
    OtherLayout,
}

impl Mismatch {
    pub fn get_reason(&self) -> RefusalReason {
        match self {
            Self::Empty => RefusalReason::Empty,
            Self::Cloned => RefusalReason::Cloned,
            Self::Superseded => RefusalReason::Superseded,
            Self::OtherCluster(_)
            | Self::OtherNode(_)
            | Self::UnprovenRename(_)
            | Self::Unknown
            | Self::OtherLayout => RefusalReason::Foreign,
        }
    }
}

impl std::fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Empty => write!(formatter, "is empty"),
            Self::Cloned => write!(formatter, "is a clone or an outdated copy of the recorded disk"),
            Self::Superseded => write!(formatter, "was superseded"),
            Self::OtherCluster(cluster) => write!(formatter, "is foreign: it belongs to cluster {cluster}"),
            Self::OtherNode(name) => write!(formatter, "is foreign: it belongs to node {name}"),
            Self::UnprovenRename(name) => {
                write!(
                    formatter,
                    "is recorded for node {name}, and the process does not have its recorded identity key"
                )
            }
            Self::Unknown => write!(formatter, "is foreign or has lost its identity"),
            Self::OtherLayout => {
                write!(formatter, "differs from the record in its number of disks or shards")
            }
        }
    }
}

/// Whether `claim` is the recorded disk, and no copy of it has been admitted since.
pub(super) fn has_recorded_token(disks: &NodeDisks, claim: &DiskClaim) -> bool {
    disks.find_current(claim.id).is_some_and(|disk| claim.tokens.contains(&disk.token))
}

fn check_claim(node: &NodeRecord, claim: &DiskClaim) -> Result<(), Mismatch> {
    if let Some(disk) = node.disks.find_current(claim.id) {
        // Only the store confirms generations, so a higher one shows that the store was restored.
        let is_current = claim.tokens.contains(&disk.token) || claim.get_generation() > Some(disk.generation);
        return if is_current { Ok(()) } else { Err(Mismatch::Cloned) };
    }
    match claim.origin {
        DiskOrigin::Empty if node.disks.is_lost() => Ok(()),
        DiskOrigin::Empty => Err(Mismatch::Empty),
        _ if node.disks.superseded.contains(&claim.id) => Err(Mismatch::Superseded),
        DiskOrigin::Joined { .. } if claim.node_name != node.name => {
            Err(Mismatch::OtherNode(claim.node_name.clone()))
        }
        DiskOrigin::Joined { .. } if node.disks.is_unrecorded() => Ok(()),
        DiskOrigin::Joined { .. } | DiskOrigin::Unidentified => Err(Mismatch::Unknown),
    }
}

/// Checks the disks of a process that connects as `node`. They belong to this cluster or to none.
pub(super) fn check_claims(
    node: &NodeRecord,
    claims: &[DiskClaim],
    shard_count: u16,
) -> Result<(), Mismatch> {
    claims.iter().try_for_each(|claim| check_claim(node, claim))?;
    let is_claimed = |disk: &DiskRecord| claims.iter().any(|claim| claim.id == disk.id);
    let has_same_layout = node.disks.current.iter().all(is_claimed) && shard_count == node.shard_count;
    if has_same_layout || node.disks.is_lost() { Ok(()) } else { Err(Mismatch::OtherLayout) }
}
