//! Moves targets off a node that stalls again and again. Demotion masks the stalls of a follower, and not of a target.
//!
//! Its replicas stay, so this costs one switchover for each target and copies nothing. See journal/demotion.md.

use std::time::Duration;

use smallvec::SmallVec;
use voldrain_types::NodeId;
use voldrain_types::quorum::has_spare_member;

use super::destinations::list_destinations;
use crate::state::{ClusterState, Volume};

/// Stalls count for this long, and the verdict ends when none is left.
const STALL_WINDOW: Duration = Duration::from_secs(60);
const MIN_STALL_COUNT: usize = 6;
/// A node must also have this many times the stalls of the median node.
const MEDIAN_FACTOR: usize = 4;
/// At most one node in this many, rounded up, has the verdict, because the others take its targets.
const NODES_PER_VERDICT: usize = 10;

pub fn is_stalling(cluster: &ClusterState, id: NodeId) -> bool {
    cluster.nodes[&id].observed.stalls.is_repeated
}

pub fn update_verdicts(cluster: &mut ClusterState) {
    let now = cluster.now;
    let has_history = |id: &NodeId| !cluster.nodes[id].observed.stalls.times.is_empty();
    let mut counts = Vec::new();
    for id in Vec::from_iter(cluster.index.node_ids.iter().copied().filter(has_history)) {
        let stalls = &mut cluster.observe_node(id).stalls;
        stalls.times.retain(|time| now < *time + STALL_WINDOW);
        stalls.is_repeated &= !stalls.times.is_empty();
        counts.push((stalls.times.len(), id));
    }
    counts.sort_unstable_by_key(|&(count, id)| (std::cmp::Reverse(count), id));
    let node_count = cluster.nodes.len();
    let median_count = counts.get(node_count / 2).map_or(0, |(count, _)| *count);
    let verdict_count = counts.iter().filter(|(_, id)| is_stalling(cluster, *id)).count();
    // The heartbeats of a congested node wait behind its data.
    counts.retain(|&(count, id)| {
        count >= MIN_STALL_COUNT.max(median_count * MEDIAN_FACTOR)
            && !is_stalling(cluster, id)
            && !cluster.network.is_node_congested(now, id)
    });
    counts.truncate(node_count.div_ceil(NODES_PER_VERDICT).saturating_sub(verdict_count));
    for (count, id) in counts {
        cluster.observe_node(id).stalls.is_repeated = true;
        cluster.mark_node_dirty(id);
        let message =
            format!("it has stalled {count} times in {STALL_WINDOW:?}, so its targets move to other nodes");
        cluster.log_node_event("node-stalling", id, message);
    }
}

/// Whether the volume's target stalls repeatedly, and demotion would mask that node as a follower.
pub fn should_leave_target(cluster: &ClusterState, volume: &Volume) -> bool {
    let record = volume.get_record();
    is_stalling(cluster, record.target_node) && record.allows_demotion && has_spare_member(record)
}

/// Returns the destinations that do not stall repeatedly.
pub fn list_steady_destinations(cluster: &ClusterState, volume: &Volume) -> SmallVec<[NodeId; 4]> {
    let mut nodes = list_destinations(cluster, volume);
    nodes.retain(|node| !is_stalling(cluster, *node));
    nodes
}

pub fn describe_stalling_nodes(cluster: &ClusterState) -> Option<String> {
    let ids = cluster.index.node_ids.iter().copied().filter(|id| is_stalling(cluster, *id));
    let names = cluster.abbreviate_node_names(ids);
    (!names.is_empty()).then(|| format!("targets are kept off {names} after repeated stalls"))
}
