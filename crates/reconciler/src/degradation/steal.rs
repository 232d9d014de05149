//! Finds a node whose hypervisor withholds so much CPU time that its own targets fall behind.
//!
//! Such a node's egress window is full, so it counts as congested, and its late replies lead to no verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::control::NodeStatistics;
use voldrain_types::{NodeId, Timestamp};

use super::starvation::get_median;
use crate::state::{CRITICAL_BACKLOG_MS, ClusterState, Evidence};

const MIN_STEAL_PERCENT: u32 = 45;
/// The steal must also be this multiple of the median node's.
const OUTLIER_FACTOR: f64 = 1.5;
const MIN_BACKLOG_DURATION: Duration = Duration::from_secs(1);
/// A backlog has ended if no sample has shown it for this long.
const MAX_GAP: Duration = Duration::from_secs(1);
/// If more than one node in this many has a backlog, the fleet is overloaded, and no other node has room.
const NODES_PER_BACKLOG: usize = 10;

/// The first and the last report of each node's critical backlog, in which its targets wait for the node itself.
#[derive(Default)]
pub(super) struct StealDetector(BTreeMap<NodeId, (Timestamp, Timestamp)>);

impl StealDetector {
    pub fn record_statistics(&mut self, now: Timestamp, id: NodeId, statistics: &NodeStatistics) {
        let mut links = statistics.health_samples.iter().flat_map(|sample| &sample.links);
        if links.any(|link| link.peer == id && link.backlog_age_ms >= CRITICAL_BACKLOG_MS) {
            self.0.entry(id).or_insert((now, now)).1 = now;
        }
    }

    /// Returns the nodes that are found in this round and have no verdict.
    pub fn finish_round(&mut self, cluster: &ClusterState) -> Vec<(NodeId, Evidence)> {
        let nodes = &cluster.nodes;
        self.0.retain(|id, (_, end)| {
            cluster.now < *end + MAX_GAP && nodes.get(id).is_some_and(|node| node.is_reachable())
        });
        if self.0.is_empty() || self.0.len() > nodes.len().div_ceil(NODES_PER_BACKLOG) {
            return Vec::new();
        }
        let median = get_median(nodes.values().map(|node| node.observed.statistics.steal_percent.into()));
        let lasting = self.0.iter().filter(|(_, (start, end))| *end >= *start + MIN_BACKLOG_DURATION);
        Vec::from_iter(lasting.filter_map(|(id, _)| {
            let percent = nodes[id].observed.statistics.steal_percent;
            let is_outlier = percent >= MIN_STEAL_PERCENT && f64::from(percent) >= median * OUTLIER_FACTOR;
            (is_outlier && nodes[id].degradation.is_none()).then_some((*id, Evidence::CpuSteal { percent }))
        }))
    }
}
