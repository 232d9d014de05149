//! Prometheus metrics, computed at each scrape.
//!
//! No label holds a volume, a host or an operator's text. Only draining nodes and the slowest and fullest
//! few have series of their own, so the series count follows the wave and not the fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::{
    Background, Capacity, Certificate, ClusterSummary, Distribution, Drain, HoldReason, NodeQuery, NodeState,
    RolloutState, SlowCause,
};

use super::ServerState;
use crate::activity::{FleetActivity, SlowVolumeCounts};
use crate::leader::{LeaderState, SOFTWARE_VERSION};
use crate::store::Usage;

const MAX_NODE_SERIES_COUNT: usize = 10;
const MIN_REPORTED_DISK_PERCENT: u64 = 50;
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new().routes(routes!(get_metrics))
}

/// Get the metrics in the OpenMetrics text format. A standby has only those of its role and the store's size
#[utoipa::path(get, path = "/metrics", tag = "health", responses((status = OK, body = String)))]
async fn get_metrics(State(state): State<ServerState>) -> impl IntoResponse {
    let cluster = match state.get_leader() {
        Ok(leader) => {
            let slow_volumes = leader.get_activity().read_fleet(FleetActivity::count_slow_volumes).await;
            leader.read_state(|state| Ok(ClusterMetrics::collect(state, slow_volumes))).await.ok()
        }
        Err(_) => None,
    };
    let is_ready =
        state.check_leadership().err().is_none_or(|error| error.kind == voldrain_api::ErrorKind::NotLeader);
    let store_usage = state.store_health.borrow().usage;
    let certificates = state.certificates.list_certificates();
    encode_metrics(Metrics { is_ready, store_usage, certificates, cluster })
}

pub(super) fn encode_metrics(collector: impl Collector) -> Response {
    let mut registry = Registry::with_prefix("voldrain");
    registry.register_collector(Box::new(collector));
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a string succeeds");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], body).into_response()
}

#[derive(Debug)]
struct Metrics {
    is_ready: bool,
    store_usage: Option<Usage>,
    certificates: Vec<Certificate>,
    cluster: Option<ClusterMetrics>,
}

#[derive(Debug)]
struct ClusterMetrics {
    summary: ClusterSummary,
    node_states: Vec<NodeState>,
    rollout_states: Vec<RolloutState>,
    hold_reasons: Vec<HoldReason>,
    drains: Vec<Drain>,
    node_certificates: Vec<Certificate>,
    pass_times: Distribution,
    slow_volumes: SlowVolumeCounts,
    /// The cluster's comes first.
    capacities: Vec<Capacity>,
    background: Background,
    faulty_disk_count: u64,
    unpatched_node_count: u64,
    /// By node name.
    lagging_replica_counts: BTreeMap<String, u64>,
}

impl ClusterMetrics {
    fn collect(state: &LeaderState, slow_volumes: SlowVolumeCounts) -> Self {
        let rollouts = state.reconciler.list_rollouts();
        Self {
            slow_volumes,
            faulty_disk_count: state.reconciler.count_faulty_disks(),
            unpatched_node_count: state.reconciler.count_unpatched_nodes(),
            lagging_replica_counts: state.reconciler.count_lagging_replicas(),
            capacities: state.reconciler.list_capacities(),
            background: state.reconciler.get_background(),
            summary: state.build_summary(),
            node_states: state.reconciler.iter_nodes(&NodeQuery::default()).map(|node| node.state).collect(),
            rollout_states: rollouts.iter().map(|rollout| rollout.state).collect(),
            hold_reasons: rollouts.iter().filter_map(|rollout| Some(rollout.hold.as_ref()?.reason)).collect(),
            node_certificates: state.reconciler.list_node_certificates(),
            drains: state.reconciler.list_drains(),
            pass_times: state.pass_times.build_distribution(),
        }
    }

    #[rustfmt::skip]
    fn encode(&self, writer: &mut MetricWriter) -> fmt::Result {
        let ClusterSummary { volumes, counters, .. } = &self.summary;
        let summary = &self.summary;
        for (name, help, value) in [
            ("nodes_offline", "Nodes that are offline.", summary.node_count - summary.online_node_count),
            ("nodes_unpatched", "Nodes that a completed rollout has left behind.", self.unpatched_node_count),
            ("disks_faulty", "Disks of online nodes that are missing, refused, hung or failed.", self.faulty_disk_count),
            ("hosts", "Known hosts.", summary.host_count),
            ("volumes_overdue", "Volumes whose scheduled snapshot or backup is overdue.", summary.overdue_volume_count),
            ("volumes_with_delta", "Volumes that have a delta replica.", volumes.with_delta),
            ("volumes_sharing_failure_domain", "Volumes with two replicas in one failure domain.", self.background.shared_domain_volume_count),
            ("volumes_sharing_upgrade_group", "Volumes with two replicas in different failure domains of one upgrade group.", self.background.shared_group_volume_count),
            ("replicas_out_of_sync", "Replicas that are stale or syncing.", summary.out_of_sync_replica_count),
            ("moves_pending", "Planned moves that are queued or in flight.", summary.pending_move_count),
            ("store_rolled_back", "1 while the store is older than what nodes have seen.", summary.store_rollback.is_some().into()),
            ("cluster_warnings", "Conditions that need an operator's attention.", summary.warnings.len() as u64),
            // A sum over processes falls when one of them restarts, so it is not a counter.
            ("cluster_single_copy_writes", "Single-copy writes to replicated volumes, over running nodes.", counters.single_copy_write_count),
            ("cluster_catch_up_bytes", "Resync and rebuild bytes received, over running nodes.", counters.catch_up_bytes),
        ] {
            writer.write_gauge(name, help, value)?;
        }
        for (name, help, value) in [
            ("switchovers", "Planned moves of a target.", counters.switchover_count),
            ("failovers", "Unplanned changes of epoch.", counters.failover_count),
            ("rebuilds", "Full replicas added to existing volumes.", counters.rebuild_count),
            ("replica_moves", "Replica moves started.", counters.replica_move_count),
            ("delta_replicas_added", "Delta replicas added for min_copies.", counters.delta_count),
            ("standing_deltas_added", "Delta replicas added beyond min_copies.", counters.standing_delta_count),
        ] {
            writer.write_counter(name, help, value)?;
        }
        for (name, help, distribution) in [
            ("switchover_pause_seconds", "How long switchovers held I/O.", &summary.switchover_pauses),
            ("failover_pause_seconds", "How long volumes were unavailable until their failovers served.", &summary.failover_pauses),
            ("store_commit_seconds", "The latency of store transactions.", &summary.store_latency),
            ("controller_event_loop_pass_seconds", "The duration of a pass of the event loop.", &self.pass_times),
        ] {
            writer.write_histogram(name, help, distribution)?;
        }
        writer.write_gauges("volumes", "Volumes by health.", "health", [
            ("creating", volumes.creating),
            ("healthy", volumes.healthy),
            ("degraded", volumes.degraded),
            ("unavailable", volumes.unavailable),
        ])?;
        writer.write_gauges("volumes_by_redundancy", "Volumes by their number of in-sync replicas.", "in_sync",
            ["0", "1", "2", "3+"].into_iter().zip(volumes.by_in_sync_count))?;
        writer.write_gauges("nodes", "Nodes by state.", "state",
            NodeState::ALL.iter().map(|state| (state.as_str(), count_equal(&self.node_states, state))))?;
        writer.write_gauges("degraded_nodes", "1 for each node that is excluded as slow, lossy or hung.", "node",
            summary.degraded_nodes.iter().map(|name| (name.as_str(), 1)))?;
        writer.write_gauges("replicas_lagging", "Replicas that a demotion has taken out of sync, by node.", "node",
            self.lagging_replica_counts.iter().map(|(name, count)| (name.as_str(), *count)))?;
        writer.write_gauges("rollouts", "Rollouts by state.", "state",
            RolloutState::ALL.iter().map(|state| (state.as_str(), count_equal(&self.rollout_states, state))))?;
        writer.write_gauges("rollouts_held", "Running rollouts whose next wave is held, by reason.", "reason",
            HoldReason::ALL.iter().map(|reason| (reason.as_str(), count_equal(&self.hold_reasons, reason))))?;
        writer.write_gauges("slow_volumes", "Volumes that were slow in the last 10 s, by cause.", "cause",
            SlowCause::ALL.iter().map(|cause| (cause.as_str(), self.slow_volumes.by_cause.get(cause).copied().unwrap_or(0))))?;
        writer.write_gauges("slow_volumes_by_node", "Slow volumes of the 10 nodes that cause the most.", "node", self.list_slow_nodes())?;
        let capacity = &self.capacities[0];
        writer.write_gauges("capacity_bytes", "The cluster's space.", "kind", [
            ("total", capacity.capacity_bytes),
            ("allocated", capacity.allocated_bytes),
            ("placeable", capacity.placeable_bytes),
            ("used", capacity.used_bytes),
        ])?;
        writer.write_labelled_gauges("disk_used_percent", "The 10 fullest disks that are at least half full.", self.list_full_disks())?;
        writer.write_gauges("drain_remaining", "Targets and replicas that a drain has yet to move or retire.", "node",
            self.drains.iter().map(|drain| (drain.node.as_str(), drain.remaining_count)))?;
        writer.write_gauges("drain_blockers", "Blockers of drains by reason.", "reason", self.count_blockers())
    }

    fn list_slow_nodes(&self) -> Vec<(&str, u64)> {
        select_highest(self.slow_volumes.by_node.iter().map(|(name, count)| (name.as_str(), *count)))
    }

    fn list_full_disks(&self) -> Vec<([(&str, &str); 2], u64)> {
        let disk_rows = self.capacities.iter().filter(|row| row.scope == "disk");
        let mut disks = Vec::from_iter(
            disk_rows.filter_map(|row| Some((voldrain_api::split_disk_name(&row.name)?, row))),
        );
        let nodes_with_disks = BTreeSet::from_iter(disks.iter().map(|((node, _), _)| *node));
        let other_nodes = self
            .capacities
            .iter()
            .filter(|row| row.scope == "node" && !nodes_with_disks.contains(&*row.name));
        disks.extend(other_nodes.map(|row| ((row.name.as_str(), voldrain_api::DATA_DIRECTORY_NAME), row)));
        let series = disks.into_iter().map(|((node, disk), row)| {
            let percent = 100 * row.used_bytes / row.used_bytes.saturating_add(row.free_bytes).max(1);
            ([("node", node), ("disk", disk)], percent)
        });
        select_highest(series.filter(|(_, percent)| *percent >= MIN_REPORTED_DISK_PERCENT))
    }

    fn count_blockers(&self) -> BTreeMap<&str, u64> {
        let mut counts = BTreeMap::new();
        for blocker in self.drains.iter().flat_map(|drain| &drain.blockers) {
            *counts.entry(blocker.reason.as_str()).or_default() += 1;
        }
        counts
    }
}

fn select_highest<Key>(series: impl Iterator<Item = (Key, u64)>) -> Vec<(Key, u64)> {
    let mut series = Vec::from_iter(series);
    series.sort_by_key(|(_, value)| std::cmp::Reverse(*value));
    series.truncate(MAX_NODE_SERIES_COUNT);
    series
}

fn count_equal<T: PartialEq>(values: &[T], expected: &T) -> u64 {
    values.iter().filter(|value| *value == expected).count() as u64
}

impl Metrics {
    /// Returns the Unix time, in seconds, at which the first certificate of each kind expires.
    fn find_first_expiry_times(&self) -> BTreeMap<&str, u64> {
        let mut times = BTreeMap::new();
        for certificate in
            self.certificates.iter().chain(self.cluster.iter().flat_map(|cluster| &cluster.node_certificates))
        {
            let time = times.entry(certificate.kind.as_str()).or_insert(u64::MAX);
            *time = (certificate.expires_at_ms / 1000).min(*time);
        }
        times
    }
}

impl Collector for Metrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut writer = MetricWriter(encoder);
        writer.write_gauges("controller_build", "Always 1.", "version", [(SOFTWARE_VERSION, 1)])?;
        writer.write_gauge("controller_is_leader", "1 on the leader.", self.cluster.is_some().into())?;
        writer.write_gauge("controller_is_ready", "1 while it reaches the store.", self.is_ready.into())?;
        writer.write_gauges(
            "certificate_expiry_timestamp_seconds",
            "When the first certificate of each kind expires.",
            "kind",
            self.find_first_expiry_times(),
        )?;
        let (size_bytes, quota_bytes) =
            self.store_usage.map(|usage| (usage.size_bytes, usage.quota_bytes)).unzip();
        writer.write_optional_gauge("store_size_bytes", "The size of etcd's fullest member.", size_bytes)?;
        writer.write_optional_gauge(
            "store_quota_bytes",
            "The size at which it refuses writes.",
            quota_bytes,
        )?;
        self.cluster.as_ref().map_or(Ok(()), |cluster| cluster.encode(&mut writer))
    }
}

struct MetricWriter<'a>(DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    fn write_gauge(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    /// Without a value, the metric is declared and has no series.
    fn write_optional_gauge(&mut self, name: &str, help: &str, value: Option<u64>) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        value.map_or(Ok(()), |value| encoder.encode_gauge(&value))
    }

    /// The encoder does not escape label values, so they must be validated names or codes.
    fn write_gauges<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        series: impl IntoIterator<Item = (&'a str, u64)>,
    ) -> fmt::Result {
        self.write_labelled_gauges(name, help, series.into_iter().map(|(key, value)| ([(label, key)], value)))
    }

    fn write_labelled_gauges<'a, const LABEL_COUNT: usize>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = ([(&'a str, &'a str); LABEL_COUNT], u64)>,
    ) -> fmt::Result {
        let mut encoder = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        series
            .into_iter()
            .try_for_each(|(labels, value)| encoder.encode_family(&labels)?.encode_gauge(&value))
    }

    fn write_counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.0
            .encode_descriptor(name, help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&value, None)
    }

    fn write_histogram(&mut self, name: &str, help: &str, distribution: &Distribution) -> fmt::Result {
        let convert_to_seconds = |value_us: u64| value_us as f64 / 1e6;
        let buckets: Vec<_> = (distribution.buckets.iter())
            .map(|bucket| (bucket.upper_bound_us.map_or(f64::MAX, convert_to_seconds), bucket.count))
            .collect();
        self.0.encode_descriptor(name, help, None, MetricType::Histogram)?.encode_histogram::<NoLabelSet>(
            convert_to_seconds(distribution.sum_us),
            distribution.count,
            &buckets,
            None,
        )
    }
}
