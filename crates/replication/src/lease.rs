//! The lease without which a target completes no request, if its record has a full member that is not required (I10).
//!
//! `recover volume` can continue from such a member, and the old target does not wait for it, so no fence stops that
//! target if `--powered-off` was wrong. The leader renews the lease, or else a majority of the nodes does. A node refuses
//! that to a peer which has not applied its `Peer::min_lease_revision`.
//! Each renewal counts from the time at which this node requested it.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::control::{TARGET_LEASE_DURATION, Update};
use voldrain_types::{NodeId, StoreRevision, Timestamp};

use crate::{Reply, Request};

/// The age of the lease at which the peers with an open link are asked to renew it.
pub(crate) const RENEWAL_AGE: Duration = Duration::from_secs(2);
/// The age at which links to further peers are opened.
const LINK_OPENING_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
enum State {
    /// The leader requires no lease.
    #[default]
    Waived,
    Held {
        start: Timestamp,
    },
    /// A peer has refused the renewal, so only a leader can grant the next lease.
    Revoked,
}

#[derive(Default)]
struct Voter {
    min_lease_revision: StoreRevision,
    /// The `sent_at` of the latest request that it has granted.
    granted_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct Lease {
    state: State,
    applied_revision: StoreRevision,
    /// All nodes of the cluster, including this one.
    voters: BTreeMap<NodeId, Voter>,
}

impl Lease {
    pub fn is_valid(&self, now: Timestamp) -> bool {
        match self.state {
            State::Waived => true,
            State::Held { start } => now < start + TARGET_LEASE_DURATION || self.voters.len() == 1,
            State::Revoked => false,
        }
    }

    fn is_older_than(&self, now: Timestamp, age: Duration) -> bool {
        matches!(self.state, State::Held { start } if now >= start + age)
    }

    pub fn needs_further_links(&self, now: Timestamp) -> bool {
        self.is_older_than(now, LINK_OPENING_AGE)
    }

    pub fn iter_voters(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.voters.keys().copied()
    }

    /// Precedes a snapshot, which does not list the nodes that were removed.
    pub fn clear_voters(&mut self) {
        self.voters.clear();
    }

    pub fn apply_update(&mut self, update: &Update) {
        self.applied_revision = update.revision;
        for peer in &update.peers {
            self.voters.entry(peer.id).or_default().min_lease_revision = peer.min_lease_revision;
        }
        update.removed_peers.iter().for_each(|node| _ = self.voters.remove(node));
    }

    /// Applies the `lease_start` of the leader's heartbeat.
    pub fn renew(&mut self, now: Timestamp, lease_start: Option<Timestamp>) {
        self.state = match (self.state, lease_start) {
            (_, None) => State::Waived,
            (State::Waived, Some(_)) => State::Held { start: now },
            (State::Held { start }, Some(lease_start)) => State::Held { start: start.max(lease_start) },
            (State::Revoked, Some(start)) => State::Held { start },
        };
    }

    /// Returns the request for the peers, if a renewal is due.
    pub fn build_request(&self, now: Timestamp) -> Option<Request> {
        self.is_older_than(now, RENEWAL_AGE)
            .then_some(Request::Lease { sent_at: now, applied_revision: self.applied_revision })
    }

    pub fn build_reply(&self, source: NodeId, sent_at: Timestamp, applied_revision: StoreRevision) -> Reply {
        let is_granted =
            self.voters.get(&source).is_some_and(|voter| applied_revision >= voter.min_lease_revision);
        Reply::Lease { sent_at, is_granted }
    }

    pub fn handle_reply(&mut self, source: NodeId, sent_at: Timestamp, is_granted: bool) {
        if !matches!(self.state, State::Held { start } if start < sent_at) {
            return;
        } else if !is_granted {
            tracing::warn!(peer = %source, "the lease is revoked: degraded volumes stall until a controller is reached");
            self.state = State::Revoked;
            return;
        }
        self.voters.entry(source).and_modify(|voter| voter.granted_at = sent_at);
        let vote_count = 1 + self.voters.values().filter(|voter| voter.granted_at >= sent_at).count();
        if vote_count > self.voters.len() / 2 {
            self.state = State::Held { start: sent_at };
        }
    }
}

#[cfg(test)]
mod tests {
    use voldrain_types::control::Peer;

    use super::*;

    /// Returns the lease of node 0, which starts at time zero.
    fn create_lease(node_count: u32) -> Lease {
        let peers = (0..node_count).map(|id| Peer { id: NodeId(id), ..Peer::default() }.into()).collect();
        let mut lease = Lease::default();
        lease.apply_update(&Update { peers, ..Update::default() });
        lease.renew(Timestamp::ZERO, Some(Timestamp::ZERO));
        lease
    }

    #[test]
    fn renewal_needs_more_than_half_of_the_nodes_and_counts_from_its_request() {
        let (mut lease, sent_at) = (create_lease(4), RENEWAL_AGE);
        (0..2).for_each(|_| lease.handle_reply(NodeId(1), sent_at, true));
        assert!(!lease.is_valid(TARGET_LEASE_DURATION));
        lease.handle_reply(NodeId(2), sent_at, true);
        assert!(lease.is_valid(TARGET_LEASE_DURATION));
        assert!(!lease.is_valid(sent_at + TARGET_LEASE_DURATION));
    }

    #[test]
    fn delayed_heartbeat_does_not_renew_an_expired_lease() {
        let (mut lease, now) = (create_lease(3), TARGET_LEASE_DURATION * 2);
        lease.renew(now, Some(RENEWAL_AGE));
        assert!(!lease.is_valid(now));
    }

    #[test]
    fn only_a_leader_ends_a_revocation() {
        let (mut lease, now) = (create_lease(3), RENEWAL_AGE);
        lease.handle_reply(NodeId(2), now, false);
        lease.handle_reply(NodeId(1), now, true);
        assert!(!lease.is_valid(now));
        lease.renew(now, Some(now));
        assert!(lease.is_valid(now));
    }
}
