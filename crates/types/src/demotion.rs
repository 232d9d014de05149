//! What a target and the leader tell each other about lagging members.

use crate::{Epoch, MembershipVersion, NodeId, VolumeId};

/// A target's lagging set. It replaces the leader's, and ends each grant for a member that it omits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LagReport {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub membership_version: MembershipVersion,
    /// Rises with each report of the epoch.
    pub counter: u64,
    /// The required members that may lack an acknowledged write, and the one whose grant the target holds.
    pub lagging_nodes: Vec<NodeId>,
    /// The member without which the target asks to acknowledge writes.
    pub requested_node: Option<NodeId>,
}

/// Answers the request of the `LagReport` with this `counter`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DemotionVerdict {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub counter: u64,
    pub is_granted: bool,
}

impl LagReport {
    pub fn build_verdict(&self, is_granted: bool) -> DemotionVerdict {
        DemotionVerdict { volume: self.volume, epoch: self.epoch, counter: self.counter, is_granted }
    }
}
