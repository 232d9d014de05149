//! A consistent view of all nodes' reports, in the API's types.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use voldrain_api::{ActivityOrder, NodeActivity, ReplicaLatency, RequestActivity, SlowCause, VolumeActivity};
use voldrain_reconciler::{FleetMeasurements, SlowVolume};
use voldrain_types::{DiskLatency, LatencySummary, NodeId, TargetActivity};

use super::NodeReports;
use super::diagnosis::diagnose_volume;

/// The mean of fewer requests is one wait, which the limit on pauses judges.
const MIN_MEAN_REQUEST_COUNT: u64 = 5;
/// Half of them by their longest wait, and half by their mean latency.
const MAX_MEASURED_VOLUME_COUNT: usize = 2000;

/// The latency of a node as a replica, for one volume or as the median over many.
#[derive(Clone, Copy, Default)]
pub(super) struct Latency {
    pub mean: Option<Duration>,
    pub longest: Duration,
}

impl From<&LatencySummary> for Latency {
    fn from(summary: &LatencySummary) -> Self {
        Self { mean: summary.get_mean(), longest: summary.longest }
    }
}

/// Takes the lower of two middle values, so that one slow observer of two does not decide.
fn find_median(values: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut values: Vec<_> = values.collect();
    let index = values.len().saturating_sub(1) / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable(index).1)
}

fn find_median_latency(latencies: impl Iterator<Item = Latency> + Clone) -> Option<Latency> {
    let longest = find_median(latencies.clone().map(|latency| latency.longest))?;
    Some(Latency { mean: find_median(latencies.filter_map(|latency| latency.mean)), longest })
}

pub(super) struct NodeSummary {
    name: String,
    has_recent_heartbeat: bool,
    shards: Vec<Arc<[TargetActivity]>>,
    /// The medians of its means, and the newest `oldest_request_age`.
    pub disk: DiskLatency,
    /// For each other node whose targets write to this one, the median over their volumes.
    observations: Vec<(NodeId, Latency)>,
    /// The median of all `observations`.
    pub observed_latency: Option<Latency>,
}

impl NodeSummary {
    fn iter_targets(&self) -> impl Iterator<Item = &TargetActivity> {
        self.shards.iter().flat_map(|targets| targets.iter())
    }

    /// Returns the median latency that other nodes measure, so that no single slow observer decides it.
    pub fn find_observed_latency(&self, excluded_observer: Option<NodeId>) -> Option<Latency> {
        let others = self.observations.iter().filter(|(observer, _)| Some(*observer) != excluded_observer);
        find_median_latency(others.map(|(_, latency)| *latency))
    }
}

#[derive(Debug, Default)]
pub struct SlowVolumeCounts {
    pub by_cause: BTreeMap<SlowCause, u64>,
    /// By the node that is the cause. A volume at its rate limit counts for none.
    pub by_node: BTreeMap<String, u64>,
}

pub struct FleetActivity {
    nodes: BTreeMap<NodeId, NodeSummary>,
}

fn convert_to_microseconds(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

fn summarize_requests<'a>(targets: impl IntoIterator<Item = &'a TargetActivity>) -> RequestActivity {
    let (mut reads, mut writes) = (LatencySummary::default(), LatencySummary::default());
    let (mut read_iops, mut write_iops, mut bytes_per_second) = (0.0, 0.0, 0.0);
    for target in targets {
        reads.merge(&target.reads);
        writes.merge(&target.writes);
        read_iops += target.get_rate(target.reads.count);
        write_iops += target.get_rate(target.writes.count);
        bytes_per_second += target.get_rate(target.transferred_bytes);
    }
    let round_rate = |rate: f64| (rate * 100.0).round() / 100.0;
    RequestActivity {
        read_iops: round_rate(read_iops),
        write_iops: round_rate(write_iops),
        bytes_per_second: bytes_per_second as u64,
        read_latency_us: reads.get_mean().map(convert_to_microseconds),
        write_latency_us: writes.get_mean().map(convert_to_microseconds),
        longest_wait_us: convert_to_microseconds(reads.longest.max(writes.longest)),
    }
}

fn get_rank(requests: &RequestActivity, order: ActivityOrder) -> u64 {
    match order {
        ActivityOrder::Iops => ((requests.read_iops + requests.write_iops) * 100.0) as u64,
        ActivityOrder::Bandwidth => requests.bytes_per_second,
        ActivityOrder::Latency => requests.read_latency_us.max(requests.write_latency_us).unwrap_or(0),
        ActivityOrder::Wait => requests.longest_wait_us,
    }
}

/// A node is as slow as the worst of its targets, its replicas and its disk.
fn get_node_rank(node: &NodeActivity, order: ActivityOrder) -> u64 {
    let replicas = &node.replicas;
    let replica_rank = match order {
        ActivityOrder::Iops | ActivityOrder::Bandwidth => None,
        ActivityOrder::Latency => {
            replicas.write_latency_us.max(replicas.disk_read_latency_us).max(replicas.disk_write_latency_us)
        }
        ActivityOrder::Wait => Some(replicas.longest_wait_us),
    };
    get_rank(&node.requests, order).max(replica_rank.unwrap_or(0))
}

impl FleetActivity {
    pub(super) fn new(reports: BTreeMap<NodeId, NodeReports>) -> Self {
        let summarize_node = |NodeReports { name, shards, disk_samples, .. }| NodeSummary {
            name,
            has_recent_heartbeat: !disk_samples.is_empty(),
            shards: shards.into_values().map(|(_, targets)| targets).collect(),
            disk: DiskLatency {
                mean_read: find_median(disk_samples.iter().filter_map(|(_, disk)| disk.mean_read)),
                mean_write: find_median(disk_samples.iter().filter_map(|(_, disk)| disk.mean_write)),
                oldest_request_age: disk_samples.back().and_then(|(_, disk)| disk.oldest_request_age),
            },
            observations: Vec::new(),
            observed_latency: None,
        };
        let mut nodes: BTreeMap<_, _> =
            reports.into_iter().map(|(id, node)| (id, summarize_node(node))).collect();
        for observer in Vec::from_iter(nodes.keys().copied()) {
            let members = nodes[&observer].iter_targets().flat_map(|target| &target.members);
            let mut members: Vec<(NodeId, Latency)> = members
                .filter(|(node, latencies)| *node != observer && !latencies.is_empty())
                .map(|(node, latencies)| (*node, latencies.into()))
                .collect();
            members.sort_unstable_by_key(|(node, _)| *node);
            for group in members.chunk_by(|left, right| left.0 == right.0) {
                if let Some(node) = nodes.get_mut(&group[0].0) {
                    let median = find_median_latency(group.iter().map(|(_, latency)| *latency));
                    node.observations.extend(median.map(|latency| (observer, latency)));
                }
            }
        }
        nodes.values_mut().for_each(|node| node.observed_latency = node.find_observed_latency(None));
        Self { nodes }
    }

    pub(super) fn get_node(&self, id: NodeId) -> Option<&NodeSummary> {
        self.nodes.get(&id)
    }

    /// A node that has not connected to this leader has only its number.
    pub(super) fn get_node_name(&self, id: NodeId) -> String {
        self.get_node(id).map_or_else(|| format!("#{id}"), |node| node.name.clone())
    }

    fn iter_targets(&self) -> impl Iterator<Item = (NodeId, &TargetActivity)> {
        self.nodes.iter().flat_map(|(id, node)| node.iter_targets().map(|target| (*id, target)))
    }

    fn describe_replica(&self, id: NodeId, latency: Latency) -> ReplicaLatency {
        let disk = self.get_node(id).map(|node| node.disk).unwrap_or_default();
        ReplicaLatency {
            node: self.get_node_name(id),
            write_latency_us: latency.mean.map(convert_to_microseconds),
            longest_wait_us: convert_to_microseconds(latency.longest),
            disk_read_latency_us: disk.mean_read.map(convert_to_microseconds),
            disk_write_latency_us: disk.mean_write.map(convert_to_microseconds),
        }
    }

    fn describe_target(&self, node: NodeId, target: &TargetActivity) -> VolumeActivity {
        VolumeActivity {
            name: target.volume_name.clone(),
            target_node: self.get_node_name(node),
            requests: summarize_requests([target]),
            replicas: target
                .members
                .iter()
                .map(|(id, writes)| self.describe_replica(*id, writes.into()))
                .collect(),
            slowness: diagnose_volume(self, node, target),
            long_waits: Vec::new(),
            used_bytes: None,
        }
    }

    /// Returns zeros for a volume that has had no request on `target_node`.
    pub fn describe_volume(&self, name: String, target_node: String) -> VolumeActivity {
        (self.iter_targets())
            .find(|(node, target)| target.volume_name == name && self.nodes[node].name == target_node)
            .map(|(node, target)| self.describe_target(node, target))
            .unwrap_or(VolumeActivity { name, target_node, ..Default::default() })
    }

    /// Returns the requests of each active volume, by its name. After a move, two targets may have had some.
    pub fn summarize_volumes(&self) -> HashMap<&str, RequestActivity> {
        let mut targets = HashMap::<_, Vec<_>>::new();
        for (_, target) in self.iter_targets() {
            targets.entry(target.volume_name.as_str()).or_default().push(target);
        }
        targets.into_iter().map(|(name, targets)| (name, summarize_requests(targets))).collect()
    }

    pub fn rank_volumes(
        &self,
        order: ActivityOrder,
        node_name: Option<&str>,
        limit: usize,
    ) -> Vec<VolumeActivity> {
        let selected_node =
            node_name.map(|name| self.nodes.iter().find(|(_, node)| node.name == name).map(|(id, _)| *id));
        let mut targets: Vec<_> = (self.iter_targets())
            .filter(|(node, target)| {
                selected_node.is_none_or(|id| {
                    Some(*node) == id || target.members.iter().any(|(member, _)| Some(*member) == id)
                })
            })
            .map(|(node, target)| (Reverse(get_rank(&summarize_requests([target]), order)), node, target))
            .collect();
        targets.sort_unstable_by_key(|(rank, _, target)| (*rank, &target.volume_name));
        // After a move, the old and the new target both report the volume for up to one interval.
        let mut listed_names = HashSet::new();
        (targets.into_iter())
            .filter(|(_, _, target)| listed_names.insert(&target.volume_name))
            .take(limit)
            .map(|(_, node, target)| self.describe_target(node, target))
            .collect()
    }

    /// Leaves out the nodes that have sent no heartbeat within the window.
    pub fn rank_nodes(
        &self,
        order: ActivityOrder,
        node_name: Option<&str>,
        limit: usize,
    ) -> Vec<NodeActivity> {
        let slow_counts = self.count_slow_volumes().by_node;
        let mut nodes: Vec<_> = (self.nodes.iter())
            .filter(|(_, node)| node.has_recent_heartbeat && node_name.is_none_or(|name| node.name == name))
            .map(|(id, node)| NodeActivity {
                name: node.name.clone(),
                requests: summarize_requests(node.iter_targets()),
                replicas: self.describe_replica(*id, node.observed_latency.unwrap_or_default()),
                slowed_volume_count: slow_counts.get(&node.name).copied().unwrap_or(0),
            })
            .collect();
        // A slow node raises the latency of its peers' targets to its own, so causes go before their effects.
        let is_by_slowness = matches!(order, ActivityOrder::Latency | ActivityOrder::Wait);
        nodes.sort_by_cached_key(|node| {
            let slowed_volume_count = if is_by_slowness { node.slowed_volume_count } else { 0 };
            (Reverse((slowed_volume_count, get_node_rank(node, order))), node.name.clone())
        });
        nodes.truncate(limit);
        nodes
    }

    /// Completes `measurements` with the latencies that the health gate of rollouts judges.
    pub fn add_measurements(&self, measurements: FleetMeasurements) -> FleetMeasurements {
        let get_mean =
            |summary: &LatencySummary| summary.get_mean().filter(|_| summary.count >= MIN_MEAN_REQUEST_COUNT);
        let mut slow_volumes = Vec::from_iter(self.iter_targets().filter_map(|(node, target)| {
            let slowness =
                diagnose_volume(self, node, target).filter(|slow| slow.cause != SlowCause::RateLimit)?;
            Some(SlowVolume {
                name: target.volume_name.clone(),
                mean_latency: get_mean(&target.reads).max(get_mean(&target.writes)).unwrap_or_default(),
                longest_wait: target.reads.longest.max(target.writes.longest),
                node: slowness.node,
                message: slowness.message,
            })
        }));
        slow_volumes.sort_by_key(|volume| Reverse(volume.longest_wait));
        if let Some(others) = slow_volumes.get_mut(MAX_MEASURED_VOLUME_COUNT / 2..) {
            others.sort_by_key(|volume| Reverse(volume.mean_latency));
        }
        slow_volumes.truncate(MAX_MEASURED_VOLUME_COUNT);
        FleetMeasurements {
            has_load: self.iter_targets().any(|(_, target)| !target.is_idle()),
            slow_volumes,
            ..measurements
        }
    }

    pub fn count_slow_volumes(&self) -> SlowVolumeCounts {
        let mut counts = SlowVolumeCounts::default();
        for slowness in self.iter_targets().filter_map(|(node, target)| diagnose_volume(self, node, target)) {
            *counts.by_cause.entry(slowness.cause).or_default() += 1;
            if slowness.cause != SlowCause::RateLimit {
                *counts.by_node.entry(slowness.node).or_default() += 1;
            }
        }
        counts
    }
}
