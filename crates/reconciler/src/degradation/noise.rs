//! Measures the disturbances that come and go across the fleet, such as CPU steal, which a symptom must outlast.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::{NodeId, PeakDelay, Timestamp, find_common_value};

/// Longer than the heartbeat interval, so that each round has samples of every node.
pub(super) const ROUND_DURATION: Duration = Duration::from_millis(190);
const DURATION_FACTOR: u32 = 4;
const MAX_TOLERATED_DURATION: Duration = Duration::from_secs(20);
const WAIT_FACTOR: u32 = 2;
const MIN_TOLERATED_WAIT: Duration = Duration::from_millis(200);
const MAX_TOLERATED_WAIT: Duration = Duration::from_secs(1);
/// A disturbance has ended after this long without late work.
const MAX_GAP: Duration = Duration::from_millis(500);

struct Disturbance {
    start: Timestamp,
    end: Timestamp,
    max_wait: Duration,
    is_explained: bool,
}

/// A node's late work or loss in one round.
#[derive(Clone, Copy)]
pub(super) struct DisturbedRound {
    /// The oldest backlog that waited for the node.
    pub wait: Duration,
    /// Load, a catch-up or a verdict explains it, so the whole disturbance says nothing about noise.
    pub is_explained: bool,
}

/// The peaks are those of the unexplained disturbances that ended by themselves.
#[derive(Default)]
struct NodeNoise {
    disturbance: Option<Disturbance>,
    peak_duration: PeakDelay,
    peak_wait: PeakDelay,
}

#[derive(Default)]
pub(super) struct FleetNoise {
    nodes: BTreeMap<NodeId, NodeNoise>,
    common_duration: Duration,
    common_wait: Duration,
}

impl FleetNoise {
    /// `nodes` are all reachable nodes.
    pub fn finish_round(
        &mut self,
        now: Timestamp,
        nodes: impl Iterator<Item = (NodeId, Option<DisturbedRound>)>,
    ) {
        let mut previous_nodes = std::mem::take(&mut self.nodes);
        for (id, round) in nodes {
            let mut node = previous_nodes.remove(&id).unwrap_or_default();
            if let Some(DisturbedRound { wait, is_explained }) = round {
                let start = now.saturating_sub(ROUND_DURATION);
                let disturbance = node.disturbance.get_or_insert(Disturbance {
                    start,
                    end: now,
                    max_wait: wait,
                    is_explained,
                });
                disturbance.end = now;
                disturbance.max_wait = disturbance.max_wait.max(wait);
                disturbance.is_explained |= is_explained;
            } else if let Some(ended) =
                node.disturbance.take_if(|disturbance| now > disturbance.end + MAX_GAP)
                && !ended.is_explained
            {
                let duration = (ended.end - ended.start).min(MAX_TOLERATED_DURATION / DURATION_FACTOR);
                node.peak_duration.record_delay(now, duration);
                node.peak_wait.record_delay(now, ended.max_wait.min(MAX_TOLERATED_WAIT / WAIT_FACTOR));
            }
            self.nodes.insert(id, node);
        }
        self.common_duration =
            find_common_value(self.nodes.values().map(|node| node.peak_duration.get_delay(now)));
        self.common_wait = find_common_value(self.nodes.values().map(|node| node.peak_wait.get_delay(now)));
    }

    /// Whether the disturbance of `id`, with a backlog of `wait_ms`, is neither much longer nor much worse than the
    /// common ones. Its own earlier ones extend the duration too. Those that fill a single round explain nothing.
    pub fn explains_symptom(&self, now: Timestamp, id: NodeId, wait_ms: u32) -> bool {
        let Some(node) = self.nodes.get(&id) else { return false };
        let start = node.disturbance.as_ref().map_or(now, |disturbance| disturbance.start);
        let usual_duration = self.common_duration.max(node.peak_duration.get_delay(now));
        now - start < usual_duration.saturating_sub(ROUND_DURATION) * DURATION_FACTOR
            && Duration::from_millis(wait_ms.into())
                < (self.common_wait * WAIT_FACTOR).max(MIN_TOLERATED_WAIT)
    }
}
