//! The verdict on a link that is cut or lossy between two healthy nodes.
//!
//! Targets at either end switch over to a third replica, which keeps every copy. Nothing moves back when the verdict
//! expires, so it needs no probe.

use std::time::Duration;

use voldrain_types::NodeId;

use crate::state::{ClusterState, LinkEvidence, sort_ends};

/// A verdict ends this long after its last evidence.
const VERDICT_LIFETIME: Duration = Duration::from_secs(60);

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
