//! The replication links that targets have recently reported as failed, and the nodes that explain them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_types::{NodeId, Timestamp};

use crate::state::{ClusterState, Evidence, Liveness, Node};

/// Link failures within this time of a node's return are effects of its absence.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(2);
/// How long a failure is kept beyond the time that confirms a cut.
const FAILED_LINK_LIFETIME: Duration = Duration::from_secs(4);
/// The time that a link has to reconnect once both of its nodes are known to run.
const RECONNECTION_TIME: Duration = Duration::from_millis(90);
/// How long the link of a new volume has to connect before its member is dropped. Many of those may connect at once.
pub(crate) const FIRST_CONNECTION_TIME: Duration = Duration::from_secs(3);
const CUT_CONFIRMATION_TIME: Duration = Duration::from_secs(1);
/// The same for a link that only new volumes need. No host waits for them, and a slow node takes long for its handshakes.
const FIRST_CUT_CONFIRMATION_TIME: Duration = Duration::from_secs(15);
/// How long a required member on a healthy node may be unreachable before it is dropped. Within
/// this time the failure detector finds out whether the fault is the target's own.
pub(crate) const ONLINE_MEMBER_GRACE: Duration = Duration::from_millis(350);
/// The target's own timeouts have followed the same delays, and I/O waits for both.
const MAX_MEMBER_GRACE: Duration = Duration::from_millis(2500);
/// A single failed link cannot be blamed on either end.
const MIN_FAILED_PEER_COUNT: usize = 2;
/// Before its links count as cut, a node is blamed only if one in this many has failed.
const PEERS_PER_FAILED_PEER: usize = 10;
/// They must also be this many times those of the median node.
const OUTLIER_FACTOR: usize = 2;

/// Returns what the delays and stalls at the `ends` of a link add to each time that it has to recover.
pub(crate) fn get_grace_extension(cluster: &ClusterState, ends: [NodeId; 2]) -> Duration {
    let grace = cluster.network.extend_timeout(cluster.now, &ends, ONLINE_MEMBER_GRACE);
    grace.max(cluster.network.get_stall_tolerance(cluster.now, &ends)).min(MAX_MEMBER_GRACE)
        - ONLINE_MEMBER_GRACE
}

struct FailedLink {
    since: Timestamp,
    last_reported_at: Timestamp,
    is_closed: bool,
    /// Only volumes that have never served have reported it.
    is_new: bool,
    /// When both nodes had sent a later heartbeat. Until then one may simply have crashed or stalled.
    confirmed_at: Option<Timestamp>,
}

impl FailedLink {
    /// Whether it still failed well after both of its nodes were known to run.
    fn is_cut(&self, extension: Duration) -> bool {
        self.confirmed_at.is_some_and(|time| self.last_reported_at >= time + self.get_cut_time() + extension)
    }

    fn get_cut_time(&self) -> Duration {
        if self.is_new { FIRST_CUT_CONFIRMATION_TIME } else { CUT_CONFIRMATION_TIME }
    }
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
        if link.is_new && !is_new {
            (link.is_new, link.since, link.confirmed_at) = (false, now, None);
        }
    }

    pub fn record_repetition(&mut self, now: Timestamp, (target, member): (NodeId, NodeId)) {
        self.0.entry((member, target)).and_modify(|link| link.last_reported_at = now);
    }

    pub fn list_cut_links(&self, cluster: &ClusterState) -> Vec<[NodeId; 2]> {
        let links = self.0.iter().map(|(&ends, link)| (ends.into(), link));
        links
            .filter(|(ends, link)| link.is_cut(get_grace_extension(cluster, *ends)))
            .map(|(ends, _)| ends)
            .collect()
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
        self.0.retain(|&(first, second), link| {
            now < link.since
                + link.get_cut_time()
                + FAILED_LINK_LIFETIME
                + get_grace_extension(cluster, [first, second])
                && [first, second].iter().all(|id| nodes.get(id).is_some_and(|node| is_settled(node, now)))
        });
        let mut failures: BTreeMap<NodeId, FailedPeers> = BTreeMap::new();
        for (&(first, second), link) in &mut self.0 {
            let extension = get_grace_extension(cluster, [first, second]);
            let grace = if link.is_new { FIRST_CUT_CONFIRMATION_TIME } else { RECONNECTION_TIME };
            if [first, second].iter().all(|id| last_heartbeats.get(id).is_some_and(|time| *time > link.since))
                && now >= *link.confirmed_at.get_or_insert(now) + grace + extension
            {
                for (id, peer) in [(first, second), (second, first)] {
                    *failures.entry(id).or_default().entry(peer).or_default() |= link.is_cut(extension);
                }
            }
        }
        let mut counts = Vec::from_iter(nodes.keys().map(|id| failures.get(id).map_or(0, BTreeMap::len)));
        counts.sort_unstable();
        let median_count = counts.get(counts.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let degraded_count = nodes.values().filter(|node| node.is_degraded() && !node.is_probing()).count();
        let mut verdicts = Vec::new();
        while degraded_count + verdicts.len() < nodes.len().div_ceil(3)
            && let Some(id) = failures.iter().max_by_key(|(_, peers)| peers.len()).map(|(id, _)| *id)
        {
            let peers = failures.remove(&id).expect("the key was just found");
            if is_node_at_fault(cluster, &nodes[&id], &peers, median_count) {
                verdicts.push((id, Evidence::FailedLinks { peer_count: peers.len() }));
                failures.values_mut().for_each(|peers| _ = peers.remove(&id));
            }
        }
        verdicts
    }
}

/// The peers with which a node has a failed link, and whether that link is cut.
type FailedPeers = BTreeMap<NodeId, bool>;

/// `median_count` is the number of failed peers of the fleet's median node.
fn is_node_at_fault(
    cluster: &ClusterState,
    node: &Node,
    failures: &FailedPeers,
    median_count: usize,
) -> bool {
    let count_peers = || {
        let members = cluster.iter_node_volumes(node).flat_map(|volume| &volume.get_record().members);
        FxHashSet::from_iter(members.map(|member| member.node)).len().saturating_sub(1)
    };
    failures.values().filter(|is_cut| **is_cut).count() >= MIN_FAILED_PEER_COUNT
        || (failures.len() >= MIN_FAILED_PEER_COUNT.max(median_count * OUTLIER_FACTOR)
            && failures.len() * PEERS_PER_FAILED_PEER >= count_peers())
}

/// Whether a failure of one of its links is news.
pub(crate) fn is_settled(node: &Node, now: Timestamp) -> bool {
    (node.is_healthy() || node.is_probing() && node.liveness == Liveness::Online)
        && now >= node.liveness_since + SETTLING_TIME
}
