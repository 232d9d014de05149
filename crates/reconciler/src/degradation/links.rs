//! The verdict on a link that is cut or lossy between two healthy nodes.
//!
//! Targets at either end switch over to a third replica, which keeps every copy. Nothing moves back when the verdict
//! expires, so it needs no probe.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use voldrain_types::{NodeId, Timestamp};

use crate::state::{ClusterState, Volume};

/// A verdict ends this long after its last evidence.
const VERDICT_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkEvidence {
    Cut,
    Loss { percent: u8 },
}

impl fmt::Display for LinkEvidence {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Cut => write!(formatter, "it delivered nothing"),
            Self::Loss { percent } => write!(formatter, "{percent}% of its packets were lost"),
        }
    }
}

/// The evidence and the expiry time, by the ends of each link in ascending order.
#[derive(Default)]
pub(crate) struct DegradedLinks(BTreeMap<[NodeId; 2], (LinkEvidence, Timestamp)>);

fn sort_ends([first, second]: [NodeId; 2]) -> [NodeId; 2] {
    [first.min(second), first.max(second)]
}

impl DegradedLinks {
    /// Whether a target of `volume` on `node` would use a degraded link.
    pub fn affects_target(&self, volume: &Volume, node: NodeId) -> bool {
        !self.0.is_empty()
            && volume
                .get_record()
                .members
                .iter()
                .any(|member| self.0.contains_key(&sort_ends([node, member.node])))
    }
}

fn describe_link(cluster: &ClusterState, ends: [NodeId; 2], evidence: LinkEvidence) -> String {
    let [first, second] = ends.map(|id| cluster.get_node_name(id));
    format!("the link between {first} and {second} is degraded, so targets leave its ends: {evidence}")
}

pub fn describe_degraded_links(cluster: &ClusterState) -> impl Iterator<Item = String> {
    cluster.degraded_links.0.iter().map(|(&ends, &(evidence, _))| describe_link(cluster, ends, evidence))
}

/// Lossy links have the same cap as degraded nodes.
pub fn degrade_link(cluster: &mut ClusterState, ends: [NodeId; 2], evidence: LinkEvidence) {
    let (ends, links) = (sort_ends(ends), &cluster.degraded_links.0);
    let is_over_cap = evidence != LinkEvidence::Cut
        && !links.contains_key(&ends)
        && links.len() >= super::get_verdict_cap(cluster);
    if is_over_cap || !are_ends_healthy(cluster, ends) {
        return;
    }
    if cluster.degraded_links.0.insert(ends, (evidence, cluster.now + VERDICT_LIFETIME)).is_none() {
        cluster.mark_node_dirty(ends[0]);
        cluster.log_node_event("link-degraded", ends[0], describe_link(cluster, ends, evidence));
    }
}

/// The verdict on a node replaces those on its links.
pub fn expire_link_verdicts(cluster: &mut ClusterState) {
    let mut links = std::mem::take(&mut cluster.degraded_links.0);
    let previous_count = links.len();
    links.retain(|&ends, (_, until)| cluster.now < *until && are_ends_healthy(cluster, ends));
    cluster.change_count += u64::from(links.len() < previous_count);
    cluster.degraded_links.0 = links;
}

fn are_ends_healthy(cluster: &ClusterState, ends: [NodeId; 2]) -> bool {
    ends.iter().all(|id| cluster.nodes.get(id).is_some_and(|node| node.is_reachable() && !node.is_degraded()))
}
