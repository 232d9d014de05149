//! The delays that running nodes show, against which the evidence of a failure is weighed.
//!
//! Only heartbeats and replies that have arrived count. So a dead node or rack raises no timeout, and congestion or a
//! shortage of CPU raises them before they expire.

use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::control::NodeStatistics;
use voldrain_types::{NodeId, PeakDelay, RecentDelay, Timestamp, find_common_value};

/// A timeout is at least this multiple of the delay.
const TIMEOUT_FACTOR: u32 = 8;
/// A silence is a failure only if it lasts this multiple of the stalls that have ended.
const STALL_FACTOR: u32 = 3;
/// Its multiple is the default `heartbeat_timeout`, so past stalls never delay a verdict for longer than that.
const MAX_STALL: Duration = Duration::from_millis(500);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// A node counts as congested for this long after a volume has waited for its egress window.
const CONGESTION_DURATION: Duration = Duration::from_secs(3);
/// A node whose CPUs are this busy counts as short of CPU for `CONGESTION_DURATION`.
const SATURATED_CPU_PERCENT: u32 = 90;
/// A disk request needs a CPU several times, so a scheduling delay explains this multiple of itself.
const SCHEDULING_DELAY_FACTOR: u32 = 4;

#[derive(Default)]
struct NodeConditions {
    /// Between the node and many of its peers.
    round_trip: RecentDelay,
    heartbeat_lateness: RecentDelay,
    /// The same lateness with a longer memory, because stalls recur after minutes.
    stall: PeakDelay,
    scheduling_delay: PeakDelay<1>,
    disk_request_age: PeakDelay<1>,
    congested_until: Timestamp,
    short_of_cpu_until: Timestamp,
}

#[derive(Default)]
pub(crate) struct NetworkConditions {
    nodes: FxHashMap<NodeId, NodeConditions>,
    common_delay: RecentDelay,
    /// The second longest of the nodes' stalls. In a large fleet, each long stall is on another node, so a tenth of
    /// the nodes never share one. A single faulty node does not raise it.
    fleet_stall: Duration,
    /// Until then congestion is common in the fleet.
    fleet_congested_until: Timestamp,
    /// Until then most nodes are short of CPU.
    fleet_short_of_cpu_until: Timestamp,
}

impl NetworkConditions {
    pub fn record_statistics(&mut self, now: Timestamp, id: NodeId, statistics: &NodeStatistics) {
        let node = self.nodes.entry(id).or_default();
        if statistics.busy_cpu_percent >= SATURATED_CPU_PERCENT {
            node.short_of_cpu_until = now + CONGESTION_DURATION;
        }
        for sample in &statistics.health_samples {
            node.round_trip.record_delay(now, Duration::from_micros(sample.common_round_trip_us.into()));
            node.scheduling_delay.record_delay(now, Duration::from_micros(sample.scheduling_delay_us.into()));
            node.disk_request_age.record_delay(now, Duration::from_micros(sample.disk_request_age_us.into()));
            if sample.is_egress_limited {
                node.congested_until = now + CONGESTION_DURATION;
            }
        }
    }

    pub fn record_heartbeat_lateness(&mut self, now: Timestamp, id: NodeId, lateness: Duration) {
        let node = self.nodes.entry(id).or_default();
        node.heartbeat_lateness.record_delay(now, lateness);
        node.stall.record_delay(now, lateness);
    }

    /// Compares the nodes for which `is_known` holds, and forgets the others. The stalls of a node that `has_verdict`
    /// say nothing about the rest.
    pub fn update_fleet(
        &mut self,
        now: Timestamp,
        is_known: impl Fn(NodeId) -> bool,
        has_verdict: impl Fn(NodeId) -> bool,
    ) {
        self.nodes.retain(|id, _| is_known(*id));
        let typical_nodes = self.nodes.iter().filter(|(id, _)| !has_verdict(**id));
        let mut stalls = Vec::from_iter(typical_nodes.map(|(_, node)| node.stall.get_delay(now)));
        stalls.sort_unstable();
        self.fleet_stall = stalls.iter().rev().nth(1).copied().unwrap_or_default();
        let get_delay = |node: &NodeConditions| {
            node.round_trip.get_delay(now).max(node.heartbeat_lateness.get_delay(now))
        };
        self.common_delay = RecentDelay::new(now, find_common_value(self.nodes.values().map(get_delay)));
        self.fleet_congested_until = find_common_value(self.nodes.values().map(|node| node.congested_until));
        let mut times = Vec::from_iter(self.nodes.values().map(|node| node.short_of_cpu_until));
        times.sort_unstable();
        self.fleet_short_of_cpu_until =
            times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    }

    /// Returns the recent peak of the delay that is common in the fleet, or else on the links of one of `nodes`.
    pub fn get_delay(&self, now: Timestamp, nodes: &[NodeId]) -> Duration {
        let delays = nodes.iter().filter_map(|id| Some(self.nodes.get(id)?.round_trip.get_delay(now)));
        delays.fold(self.common_delay.get_delay(now), Duration::max).min(MAX_DELAY)
    }

    /// Returns `timeout`, or a longer one if messages of `nodes` are that slow.
    pub fn extend_timeout(&self, now: Timestamp, nodes: &[NodeId], timeout: Duration) -> Duration {
        timeout.max(self.get_delay(now, nodes) * TIMEOUT_FACTOR)
    }

    /// Returns how long a stall of one of `nodes` may last, given their own stalls and the fleet's.
    pub fn get_stall_tolerance(&self, now: Timestamp, nodes: &[NodeId]) -> Duration {
        let stalls = nodes.iter().filter_map(|id| Some(self.nodes.get(id)?.stall.get_delay(now)));
        stalls.fold(self.fleet_stall, Duration::max).min(MAX_STALL).max(self.get_delay(now, nodes))
            * STALL_FACTOR
    }

    /// Returns how long a stall may last, given those that are common in the fleet.
    pub fn get_common_stall_tolerance(&self, now: Timestamp) -> Duration {
        find_common_value(self.nodes.values().map(|node| node.stall.get_delay(now))) * STALL_FACTOR
    }

    pub fn is_node_congested(&self, now: Timestamp, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(|node| now < node.congested_until)
    }

    /// Returns the recent peak age of the disk requests of `id`, and the age that its wait for a CPU explains.
    pub fn get_disk_delays(&self, now: Timestamp, id: NodeId) -> (Duration, Duration) {
        self.nodes.get(&id).map_or_else(Default::default, |node| {
            (
                node.disk_request_age.get_delay(now),
                node.scheduling_delay.get_delay(now) * SCHEDULING_DELAY_FACTOR,
            )
        })
    }

    pub fn is_fleet_short_of_cpu(&self, now: Timestamp) -> bool {
        now < self.fleet_short_of_cpu_until
    }

    pub fn is_fleet_congested(&self, now: Timestamp) -> bool {
        now < self.fleet_congested_until
    }
}
