//! The replication links that targets have recently reported as failed, and the nodes that explain them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{NodeId, Timestamp};

use crate::state::{ClusterState, Evidence, Liveness, Node};

/// Link failures within this time of a node's return are effects of its absence.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(2);
const FAILED_LINK_LIFETIME: Duration = Duration::from_secs(5);
/// The time that a link has to reconnect once both of its nodes are known to run.
const RECONNECTION_TIME: Duration = Duration::from_millis(90);
/// The same for the link of a new volume. Many of those may connect at once.
pub(crate) const FIRST_CONNECTION_TIME: Duration = Duration::from_secs(3);
const CUT_CONFIRMATION_TIME: Duration = Duration::from_secs(1);

struct FailedLink {
    since: Timestamp,
    last_reported_at: Timestamp,
    is_closed: bool,
    /// Only volumes that have never served have reported it.
    is_new: bool,
    /// When both nodes had sent a later heartbeat. Until then one may simply have crashed or stalled.
    confirmed_at: Option<Timestamp>,
}

/// By the member's node, and then the target's.
#[derive(Default)]
pub(crate) struct FailedLinks(BTreeMap<(NodeId, NodeId), FailedLink>);

impl FailedLinks {
    pub fn record_failure(
        &mut self,
        now: Timestamp,
        (target, member): (NodeId, NodeId),
        is_closed: bool,
        is_new: bool,
    ) {
        let link = FailedLink { since: now, last_reported_at: now, is_closed, is_new, confirmed_at: None };
        let link = self.0.entry((member, target)).or_insert(link);
        link.is_closed |= is_closed;
        link.is_new &= is_new;
    }

    pub fn record_repetition(&mut self, now: Timestamp, (target, member): (NodeId, NodeId)) {
        self.0.entry((member, target)).and_modify(|link| link.last_reported_at = now);
    }

    /// Returns the links that still failed well after both of their nodes were known to run.
    pub fn list_cut_links(&self) -> Vec<[NodeId; 2]> {
        let is_cut = |link: &FailedLink| {
            link.confirmed_at.is_some_and(|time| link.last_reported_at >= time + CUT_CONFIRMATION_TIME)
        };
        self.0.iter().filter(|(_, link)| is_cut(link)).map(|(&ends, _)| ends.into()).collect()
    }

    pub fn record_recovery(&mut self, (target, member): (NodeId, NodeId)) {
        self.0.remove(&(member, target));
    }

    pub fn list_destinations(&self) -> BTreeSet<NodeId> {
        self.0.keys().map(|(member, _)| *member).collect()
    }

    /// Counts the nodes whose link to `member` was first reported closed after `start`.
    pub fn count_closed_links(&self, member: NodeId, start: Timestamp) -> usize {
        let links = self.0.range((member, NodeId::default())..).take_while(|((id, _), _)| *id == member);
        links.filter(|(_, link)| link.is_closed && !link.is_new && link.since > start).count()
    }

    /// Blames each confirmed failure on one of its ends, starting with the node that explains the most.
    pub fn find_faulty_nodes(
        &mut self,
        cluster: &ClusterState,
        last_heartbeats: &FxHashMap<NodeId, Timestamp>,
    ) -> Vec<(NodeId, Evidence)> {
        let (now, nodes) = (cluster.now, &cluster.nodes);
        self.0.retain(|(first, second), link| {
            now < link.since + FAILED_LINK_LIFETIME
                && [first, second].iter().all(|id| nodes.get(id).is_some_and(|node| is_settled(node, now)))
        });
        let mut neighbors: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for (&(first, second), link) in &mut self.0 {
            let grace = if link.is_new { FIRST_CONNECTION_TIME } else { RECONNECTION_TIME };
            if [first, second].iter().all(|id| last_heartbeats.get(id).is_some_and(|time| *time > link.since))
                && now >= *link.confirmed_at.get_or_insert(now) + grace
            {
                neighbors.entry(first).or_default().insert(second);
                neighbors.entry(second).or_default().insert(first);
            }
        }
        let degraded_count = nodes.values().filter(|node| node.is_degraded() && !node.is_probing()).count();
        let mut verdicts = Vec::new();
        while degraded_count + verdicts.len() < nodes.len().div_ceil(3)
            && let Some((&id, peers)) = neighbors.iter().max_by_key(|(_, peers)| peers.len())
            && peers.len() >= 2
        {
            verdicts.push((id, Evidence::FailedLinks { peer_count: peers.len() }));
            neighbors.remove(&id);
            neighbors.values_mut().for_each(|peers| _ = peers.remove(&id));
        }
        verdicts
    }
}

/// Whether a failure of one of its links is news.
pub(crate) fn is_settled(node: &Node, now: Timestamp) -> bool {
    (node.is_healthy() || node.is_probing() && node.liveness == Liveness::Online)
        && now >= node.liveness_since + SETTLING_TIME
}
