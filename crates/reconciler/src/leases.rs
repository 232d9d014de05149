//! The leases of targets (I10): when the leader requires none, and how a salvage revokes one.
//!
//! An offline node gets no heartbeat, so only its peers renew its lease. They refuse once they have its
//! `min_lease_revision`. Nothing waits for the expiry, which only limits the loss after a wrong `--powered-off`.

use voldrain_types::{Member, NodeId, Timestamp};

use crate::state::ClusterState;

/// Waives the leases while the nodes could not renew them in an outage of the control plane.
#[derive(Default)]
pub(crate) struct LeaseWaiver {
    /// The transaction that must commit first, because most nodes are also absent for a leader that is cut off.
    confirmation_index: Option<u64>,
    pub is_waived: bool,
}

impl LeaseWaiver {
    /// Whether a waiver waits for its transaction.
    pub fn is_pending(&self) -> bool {
        self.confirmation_index.is_some() && !self.is_waived
    }

    pub fn advance(&mut self, cluster: &mut ClusterState) {
        let absent_count =
            cluster.nodes.values().filter(|node| node.is_offline() || node.is_retiring()).count();
        let lacks_majority = absent_count > 0 && 2 * absent_count >= cluster.nodes.len();
        self.confirmation_index = lacks_majority
            .then(|| self.confirmation_index.unwrap_or_else(|| cluster.writes.request_confirmation()));
        self.is_waived = self.confirmation_index.is_some_and(|index| index <= cluster.writes.committed_count);
    }
}

/// Returns the `lease_start` of the next heartbeat for the node `id`. A node that is out of contact gets no new waiver.
pub(crate) fn grant_lease(cluster: &mut ClusterState, id: NodeId, is_waived: bool) -> Option<Timestamp> {
    let node = &cluster.nodes[&id];
    let is_waived = is_waived && (node.is_reachable() || node.observed.is_lease_waived);
    let observed = cluster.observe_node(id);
    observed.is_lease_waived = is_waived;
    (!is_waived).then_some(observed.lease_start)
}

/// Makes the peers refuse to renew the leases of the nodes of `members`, until those have applied the next commit.
pub(crate) fn revoke_leases(cluster: &mut ClusterState, members: &[Member]) {
    let revision = cluster.record.revision.next();
    for member in members {
        cluster.update_node(member.node, |record| record.min_lease_revision = revision);
    }
}
