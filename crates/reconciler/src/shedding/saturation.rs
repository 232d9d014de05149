//! Finds the nodes for which many volumes wait, while few wait for the others. It does not ask why.
//!
//! A target cannot tell which end of a slow link is at fault. So a wait counts against the end that has more waits in all.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::NodeId;
use voldrain_types::health::{HealthSample, MAX_COUNTED_WAIT};

use crate::state::ClusterState;

/// A saturated node's wait exceeds that of this many volumes at `MAX_COUNTED_WAIT`. Fewer have deep queues of their own.
const MIN_WAITING_VOLUME_COUNT: u32 = 2;
/// A saturated node's wait also exceeds this time for each of the node's members.
const MIN_WAIT_PER_MEMBER: Duration = Duration::from_millis(8);
/// A saturated node's wait is also this many times the wait of the fleet's upper quartile.
const OUTLIER_FACTOR: u32 = 4;
const MIN_NODE_COUNT: usize = 3;
/// In a smaller fleet most volumes wait for its slowest node, so the others have no waits whether or not they have room.
const MIN_INDEPENDENT_NODE_COUNT: usize = 6;
/// There, this share of the round trips to a node must be late too, and `OUTLIER_FACTOR` times that between the others.
const MIN_LATE_ROUND_TRIP_SHARE: f64 = 0.5;
/// A node is no slower than its peers if it does this share of the work of the busiest one that keeps up.
const MIN_BUSIEST_WORK_SHARE: f64 = 0.7;

/// What one round shows of a node that has reported work in it.
#[derive(Clone, Copy, Debug)]
pub(super) struct NodeWaits {
    pub node: NodeId,
    /// The mean sum of the waits that count against it.
    pub wait: Duration,
    /// The same for the fleet's upper quartile.
    pub reference_wait: Duration,
    /// The least `wait` of a saturated node in a quiet fleet.
    pub min_wait: Duration,
    /// The node does far more than the median node, and no node is known to carry much more, or that cannot be ruled out.
    pub is_overloaded: bool,
    /// The other nodes are known to have room.
    pub has_fleet_room: bool,
}

impl NodeWaits {
    /// Returns `wait` as a multiple of the least that counts as saturation, or 0 if the fleet has no room either.
    pub fn get_severity(&self) -> f64 {
        if !self.has_fleet_room {
            return 0.0;
        }
        self.wait.div_duration_f64(self.min_wait.max(self.reference_wait * OUTLIER_FACTOR))
    }
}

/// The sums over one round.
#[derive(Default)]
pub(super) struct WaitRound {
    /// The integral of the waits in milliseconds times microseconds, by the target's node and the awaited one.
    waits: FxHashMap<[NodeId; 2], u64>,
    work_bytes: FxHashMap<NodeId, u64>,
    /// The late round trips and all of them, by the node that has answered and by the one that has measured them.
    round_trips: [FxHashMap<NodeId, [u64; 2]>; 2],
}

impl WaitRound {
    pub fn record_sample(&mut self, id: NodeId, sample: &HealthSample) {
        let work_bytes = self.work_bytes.entry(id).or_default();
        *work_bytes = work_bytes.saturating_add(sample.work_bytes);
        // The first sample after a pause of the process covers all of it, and has measured only its end.
        let duration_us = sample.duration_us.min(super::ROUND_DURATION.as_micros() as u64);
        for link in sample.links.iter().filter(|link| link.round_trip_count > 0) {
            for (counts, node) in self.round_trips.iter_mut().zip([link.peer, id]) {
                let [late_count, count] = counts.entry(node).or_default();
                *late_count += u64::from(link.late_round_trip_count);
                *count += u64::from(link.round_trip_count);
            }
        }
        for link in sample.links.iter().filter(|link| link.total_wait_ms > 0) {
            let wait = self.waits.entry([id, link.peer]).or_default();
            *wait = wait.saturating_add(u64::from(link.total_wait_ms) * duration_us);
        }
    }

    pub fn has_samples(&self, id: NodeId) -> bool {
        self.work_bytes.contains_key(&id)
    }

    /// Whether the round trips to `id` are late, and those between the other nodes are not.
    fn has_late_round_trips(&self, id: NodeId) -> bool {
        let [answered, measured] =
            self.round_trips.each_ref().map(|counts| counts.get(&id).copied().unwrap_or_default());
        let others = [0, 1].map(|index| {
            let total_count: u64 = self.round_trips[0].values().map(|counts| counts[index]).sum();
            total_count.saturating_sub(answered[index] + measured[index])
        });
        let get_share = |[late_count, count]: [u64; 2]| late_count as f64 / count.max(1) as f64;
        get_share(answered) >= MIN_LATE_ROUND_TRIP_SHARE.max(get_share(others) * f64::from(OUTLIER_FACTOR))
    }

    /// Sums the waits for each of the nodes that `select_ends` returns for their two ends.
    fn sum_waits<I: IntoIterator<Item = NodeId>>(
        &self,
        select_ends: impl Fn([NodeId; 2]) -> I,
    ) -> impl Fn(NodeId) -> u64 {
        let mut sums = FxHashMap::<NodeId, u64>::default();
        for (&ends, &wait) in &self.waits {
            for id in select_ends(ends) {
                sums.entry(id).and_modify(|sum| *sum = sum.saturating_add(wait)).or_insert(wait);
            }
        }
        move |id| sums.get(&id).copied().unwrap_or_default()
    }

    /// Compares the nodes over a round of `duration`, and returns them from the most awaited. The `outlier_count` worst
    /// ones do not raise the reference.
    pub fn compare_nodes(
        &self,
        cluster: &ClusterState,
        duration: Duration,
        outlier_count: usize,
    ) -> Vec<NodeWaits> {
        let list_ends =
            |[first, second]: [NodeId; 2]| std::iter::once(first).chain((second != first).then_some(second));
        let get_total = self.sum_waits(list_ends);
        let get_blamed = self.sum_waits(|ends| ends.into_iter().max_by_key(|id| get_total(*id)));
        let is_working =
            |id: &NodeId| self.work_bytes.get(id).is_some_and(|bytes| *bytes > 0 || get_total(*id) > 0);
        let mut ids = Vec::from_iter(cluster.index.node_ids.iter().copied().filter(is_working));
        if ids.len() < MIN_NODE_COUNT {
            return Vec::new();
        }
        ids.sort_by_key(|id| Reverse(get_blamed(*id)));
        let (outliers, others) = ids.split_at(outlier_count.min(ids.len() / 2));
        // A frozen node reports nothing, and the waits for it say nothing about its peers either.
        let is_outlier = |id: &NodeId| outliers.contains(id) || !is_working(id);
        let get_residual = self
            .sum_waits(|ends| (!ends.iter().any(is_outlier)).then(|| list_ends(ends)).into_iter().flatten());
        let mut residuals = Vec::from_iter(others.iter().map(|id| Reverse(get_residual(*id))));
        let Reverse(reference) =
            *residuals.select_nth_unstable((ids.len() / 4).saturating_sub(outliers.len())).1;
        let get_mean = |sum: u64| Duration::from_millis(sum / (duration.as_micros() as u64).max(1));
        let mut nodes = Vec::from_iter(ids.iter().map(|&node| {
            NodeWaits {
                node,
                wait: get_mean(get_blamed(node)),
                reference_wait: get_mean(reference),
                min_wait: (MAX_COUNTED_WAIT * MIN_WAITING_VOLUME_COUNT + MAX_COUNTED_WAIT / 2)
                    .max(MIN_WAIT_PER_MEMBER * cluster.nodes[&node].index.volumes.len() as u32),
                is_overloaded: false,
                has_fleet_room: false,
            }
        }));
        let get_work = |waits: &NodeWaits| self.work_bytes[&waits.node] as f64;
        let median_work = crate::degradation::get_median(nodes.iter().map(get_work));
        let busiest_work =
            nodes.iter().filter(|waits| waits.wait < waits.min_wait).map(get_work).fold(0.0, f64::max);
        let max_work =
            (median_work * crate::degradation::OVERLOAD_FACTOR).max(busiest_work * MIN_BUSIEST_WORK_SHARE);
        let is_short_of_cpu = cluster.network.is_fleet_short_of_cpu(cluster.now);
        for waits in &mut nodes {
            // Three nodes store the same writes, so their work shows nothing about their capacity.
            waits.is_overloaded = ids.len() == MIN_NODE_COUNT || get_work(waits) > max_work;
            waits.has_fleet_room = waits.reference_wait < waits.min_wait
                && (ids.len() >= MIN_INDEPENDENT_NODE_COUNT
                    || (!is_short_of_cpu && self.has_late_round_trips(waits.node)));
        }
        nodes
    }
}
