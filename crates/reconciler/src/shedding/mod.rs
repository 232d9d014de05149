//! A node that cannot carry its share while the fleet can sheds load, whatever the cause. See journal/load-shedding.md.
//!
//! The first step moves its targets by switchovers. Each further step stops requiring its busiest remaining replicas.
//! The others stay in sync, and keep measuring the node. A relieved node looks healthy at once, so the steps are taken
//! back one at a time, after a hold that doubles with each relapse. Verdicts are not stored.

mod saturation;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use voldrain_types::control::NodeStatistics;
use voldrain_types::quorum::has_spare_member;
use voldrain_types::{NodeId, Timestamp};

use self::saturation::{NodeWaits, WaitRound};
use crate::moves::destinations::list_destinations;
use crate::state::{ClusterState, Evidence, Shedding, SheddingCause, Volume};

/// Longer than the heartbeat interval, so that each round has samples of every node that runs.
const ROUND_DURATION: Duration = Duration::from_millis(250);
/// A step needs this much time of saturation. A round without it takes back half of its duration.
const MIN_SATURATED_TIME: Duration = Duration::from_secs(1);
/// How long a step has to take effect before saturation below `CRITICAL_SEVERITY` counts again.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// One node in this many, rounded up, may shed load. As many again may if they reach `CRITICAL_SEVERITY`.
const NODES_PER_VERDICT: usize = 10;
const CRITICAL_SEVERITY: f64 = 3.0;
/// A step leaves the node this share of its replicas' requests.
const REMAINING_LOAD_DIVISOR: u64 = 3;
/// The last of them takes all replicas.
const MAX_REPLICA_STEP_COUNT: u8 = 4;
/// The time without saturation after which a step is taken back. That of the targets takes `STALL_WINDOW` at least.
const MIN_HOLD: Duration = Duration::from_secs(20);
const MAX_HOLD: Duration = Duration::from_secs(320);
/// A node's history is forgotten after this time without a verdict.
const RELAPSE_PERIOD: Duration = Duration::from_secs(600);
/// Demotion masks the stalls of a follower, and not those of a target. They count for this long.
const STALL_WINDOW: Duration = Duration::from_secs(60);
const MIN_STALL_COUNT: usize = 6;
/// A node must also have this many times the stalls of the median node.
const MEDIAN_STALL_FACTOR: usize = 4;

#[derive(Default)]
struct NodeHistory {
    saturated_time: Duration,
    /// When a step was last taken or taken back.
    changed_at: Timestamp,
    /// When half of the evidence for a step last existed, or the node was out of service.
    saturated_at: Timestamp,
    /// Until then its own load explains its saturation. The work of single rounds varies.
    overloaded_until: Timestamp,
    /// How often it has needed a step again that had been taken back.
    relapse_count: u32,
    /// The last change has taken a step back.
    is_recovering: bool,
    /// When it first shed replicas.
    replicas_shed_at: Option<Timestamp>,
}

impl NodeHistory {
    fn get_hold(&self) -> Duration {
        MIN_HOLD.saturating_mul(2u32.saturating_pow(self.relapse_count)).min(MAX_HOLD)
    }
}

#[derive(Default)]
pub(crate) struct LoadShedder {
    round: WaitRound,
    round_start: Timestamp,
    histories: BTreeMap<NodeId, NodeHistory>,
}

fn get_verdict_cap(cluster: &ClusterState) -> usize {
    cluster.nodes.len().div_ceil(NODES_PER_VERDICT)
}

fn count_verdicts(cluster: &ClusterState) -> usize {
    cluster.nodes.values().filter(|node| node.is_shedding()).count()
}

impl LoadShedder {
    pub fn record_statistics(&mut self, id: NodeId, statistics: &NodeStatistics) {
        statistics.health_samples.iter().for_each(|sample| self.round.record_sample(id, sample));
    }

    pub fn run_periodic_checks(&mut self, cluster: &mut ClusterState) {
        let (now, duration) = (cluster.now, cluster.now.saturating_sub(self.round_start));
        if duration < ROUND_DURATION {
            return;
        }
        self.round_start = now;
        let round = std::mem::take(&mut self.round);
        let nodes = round.compare_nodes(cluster, duration, 2 * get_verdict_cap(cluster));
        for waits in &nodes {
            // A pause of the leader is no evidence.
            self.judge_waits(cluster, waits, duration.min(2 * ROUND_DURATION));
        }
        self.judge_stalls(cluster);
        self.histories.retain(|id, history| {
            let is_recent = now < history.changed_at.max(history.saturated_at) + RELAPSE_PERIOD;
            cluster
                .nodes
                .get(id)
                .is_some_and(|node| node.is_shedding() || is_recent || !history.saturated_time.is_zero())
        });
        for (&id, history) in &mut self.histories {
            let waits = nodes.iter().find(|waits| waits.node == id);
            if waits.is_none() && round.has_samples(id) {
                history.saturated_time = Duration::ZERO;
                cluster.observe_node(id).load.is_saturated = false;
            }
            start_due_rebuild(cluster, id, history);
            // In an overloaded fleet no node stands out, and none has room for a catch-up.
            if waits.is_none_or(|waits| waits.wait < waits.min_wait) {
                take_back_step(cluster, id, history);
            }
        }
    }

    fn judge_waits(&mut self, cluster: &mut ClusterState, waits: &NodeWaits, duration: Duration) {
        let (id, now, severity) = (waits.node, cluster.now, waits.get_severity());
        // The verdict on a degraded node or disk goes further, unless it keeps the replicas that targets still reach.
        let is_excluded = (cluster.nodes[&id].degradation)
            .is_some_and(|verdict| !matches!(verdict.evidence, Evidence::FailedLinks { .. }));
        let is_saturated = severity >= 1.0 && !is_excluded;
        cluster.observe_node(id).load.is_saturated = is_saturated;
        if waits.wait >= waits.min_wait / 2 {
            tracing::debug!(?now, node = cluster.get_node_name(id), ?waits, "volumes wait for a node");
        }
        if !is_saturated {
            let history = self.histories.get_mut(&id).into_iter();
            return history.for_each(|history| {
                history.saturated_time = history.saturated_time.saturating_sub(duration / 2)
            });
        }
        let (history, node) = (self.histories.entry(id).or_default(), &cluster.nodes[&id]);
        let is_settling = !history.is_recovering && now < history.changed_at + SETTLING_TIME;
        if waits.is_overloaded {
            history.overloaded_until = now + 2 * MIN_SATURATED_TIME;
        }
        if node.is_shedding() && is_settling && severity < CRITICAL_SEVERITY {
            return;
        }
        history.saturated_time = (history.saturated_time + duration).min(MIN_SATURATED_TIME);
        if history.saturated_time > MIN_SATURATED_TIME / 2 {
            history.saturated_at = now;
        }
        if history.saturated_time < MIN_SATURATED_TIME {
            return;
        }
        let cause = SheddingCause::Saturation { wait: waits.wait, reference_wait: waits.reference_wait };
        let max_count = get_verdict_cap(cluster) * if severity >= CRITICAL_SEVERITY { 2 } else { 1 };
        let mut shedding = match node.get_shedding() {
            None if count_verdicts(cluster) >= max_count => return,
            None => build_verdict(cluster, id, cause),
            Some(shedding) => Shedding { cause, ..shedding.clone() },
        };
        let are_targets_leaving = node
            .get_shedding()
            .is_some_and(|previous| matches!(previous.cause, SheddingCause::Saturation { .. }));
        // A load that any node would fail to carry changes no membership.
        let may_shed_replicas =
            now >= history.overloaded_until && shedding.replica_step_count < MAX_REPLICA_STEP_COUNT;
        if may_shed_replicas && (are_targets_leaving || node.index.target_count == 0) {
            history.replicas_shed_at.get_or_insert(now);
            shedding = add_replica_step(cluster, id, shedding);
        } else if are_targets_leaving {
            return;
        }
        take_step(cluster, id, history, shedding);
    }

    fn judge_stalls(&mut self, cluster: &mut ClusterState) {
        let now = cluster.now;
        let has_stalls = |id: &NodeId| !cluster.nodes[id].observed.load.stall_times.is_empty();
        let mut counts = Vec::new();
        for id in Vec::from_iter(cluster.index.node_ids.iter().copied().filter(has_stalls)) {
            let times = &mut cluster.observe_node(id).load.stall_times;
            times.retain(|time| now < *time + STALL_WINDOW);
            counts.push((times.len(), id));
        }
        counts.sort_unstable_by_key(|&(count, id)| (Reverse(count), id));
        let median_count = counts.get(cluster.nodes.len() / 2).map_or(0, |(count, _)| *count);
        // The heartbeats of a congested node wait behind its data.
        counts.retain(|&(count, id)| {
            count >= MIN_STALL_COUNT.max(median_count * MEDIAN_STALL_FACTOR)
                && !cluster.nodes[&id].is_shedding()
                && !cluster.network.is_node_congested(now, id)
        });
        counts.truncate(get_verdict_cap(cluster).saturating_sub(count_verdicts(cluster)));
        for (count, id) in counts {
            let shedding = build_verdict(cluster, id, SheddingCause::Stalls { count, period: STALL_WINDOW });
            take_step(cluster, id, self.histories.entry(id).or_default(), shedding);
        }
    }
}

fn build_verdict(cluster: &ClusterState, id: NodeId, cause: SheddingCause) -> Shedding {
    let node = &cluster.nodes[&id];
    // Many verdicts show a fleet near its capacity, in which each emptied node overloads the next.
    let is_beyond_cap = count_verdicts(cluster) >= get_verdict_cap(cluster);
    let min_target_iops =
        if is_beyond_cap { node.index.load_iops / node.index.target_count.max(1) } else { 0 };
    Shedding {
        cause,
        run: node.record.run,
        min_target_iops,
        replica_step_count: 0,
        shed_volumes: Default::default(),
        is_rebuild_due: false,
    }
}

/// Adds the busiest remaining volumes of node `id` to `shedding`.
fn add_replica_step(cluster: &ClusterState, id: NodeId, mut shedding: Shedding) -> Shedding {
    shedding.replica_step_count += 1;
    // A load of 0 may only be unreported.
    let volumes = cluster
        .iter_node_volumes(&cluster.nodes[&id])
        .map(|volume| (volume.load_iops.max(1), volume.get_record()));
    let mut volumes =
        Vec::from_iter(volumes.filter(|(_, record)| {
            record.replica_count > 1 && !shedding.shed_volumes.contains_key(&record.id)
        }));
    volumes.sort_by_key(|(load_iops, _)| Reverse(*load_iops));
    let mut remaining_iops: u64 = volumes.iter().map(|(load_iops, _)| load_iops).sum();
    let max_iops = remaining_iops / REMAINING_LOAD_DIVISOR;
    for (load_iops, record) in volumes {
        if remaining_iops > max_iops || shedding.replica_step_count == MAX_REPLICA_STEP_COUNT {
            shedding.shed_volumes.insert(record.id, shedding.replica_step_count);
            remaining_iops -= load_iops;
        }
    }
    shedding
}

fn take_step(cluster: &mut ClusterState, id: NodeId, history: &mut NodeHistory, shedding: Shedding) {
    history.relapse_count += u32::from(std::mem::take(&mut history.is_recovering));
    (history.saturated_time, history.changed_at) = (Duration::ZERO, cluster.now);
    apply_verdict(cluster, id, "node-shedding", shedding);
}

fn apply_verdict(cluster: &mut ClusterState, id: NodeId, event_kind: &'static str, shedding: Shedding) {
    cluster.set_shedding(id, Some(shedding));
    let message = cluster.nodes[&id].describe_shedding().expect("the verdict was just set");
    cluster.log_node_event(event_kind, id, message);
}

fn start_due_rebuild(cluster: &mut ClusterState, id: NodeId, history: &NodeHistory) {
    if let Some(shedding) = cluster.nodes[&id].get_shedding()
        && !shedding.is_rebuild_due
        && shedding.replica_step_count > 0
        && history.replicas_shed_at.is_some_and(|time| cluster.now >= time + cluster.config.rebuild_after)
    {
        apply_verdict(cluster, id, "node-shedding", Shedding { is_rebuild_due: true, ..shedding.clone() });
    }
}

/// Takes back the latest step of node `id`, if its hold has passed.
fn take_back_step(cluster: &mut ClusterState, id: NodeId, history: &mut NodeHistory) {
    let (now, node, hold) = (cluster.now, &cluster.nodes[&id], history.get_hold());
    let Some(shedding) = node.get_shedding() else { return };
    // A node without load proves nothing.
    if !node.is_reachable() || node.is_degraded() {
        history.saturated_at = now;
    }
    let is_last_step = shedding.replica_step_count == 0;
    let is_held = now < history.changed_at.max(history.saturated_at) + hold
        || (is_last_step
            && (now < history.saturated_at + STALL_WINDOW || is_stalling(cluster, id, shedding)));
    if is_held {
        return;
    }
    (history.changed_at, history.is_recovering) = (now, true);
    let mut shedding = shedding.clone();
    shedding.shed_volumes.retain(|_, step| *step < shedding.replica_step_count);
    let message = match shedding.replica_step_count.checked_sub(1) {
        Some(replica_step_count) => {
            let count = cluster.nodes[&id].get_shedding().map_or(0, |previous| previous.shed_volumes.len())
                - shedding.shed_volumes.len();
            cluster.set_shedding(id, Some(Shedding { replica_step_count, ..shedding }));
            format!("it has carried its load for {hold:?}, so {count} of its replicas catch up")
        }
        None => {
            cluster.set_shedding(id, None);
            "it has carried its load without a stall, so it may take targets again".to_owned()
        }
    };
    cluster.log_node_event("node-relieved", id, message);
}

fn is_stalling(cluster: &ClusterState, id: NodeId, shedding: &Shedding) -> bool {
    matches!(shedding.cause, SheddingCause::Stalls { .. })
        && !cluster.nodes[&id].observed.load.stall_times.is_empty()
}

/// Whether the volume's target leaves its node. Without demotion, it would wait for a stalled node as a follower too.
pub fn should_leave_target(cluster: &ClusterState, volume: &Volume) -> bool {
    let record = volume.get_record();
    cluster.nodes[&record.target_node].get_shedding().is_some_and(|shedding| match shedding.cause {
        SheddingCause::Saturation { .. } => {
            volume.load_iops >= shedding.min_target_iops || shedding.shed_volumes.contains_key(&record.id)
        }
        SheddingCause::Stalls { .. } => record.allows_demotion && has_spare_member(record),
    })
}

/// Whether `destination` has more room for the volume's target than its present node, which sheds load.
pub fn has_more_room(cluster: &ClusterState, volume: &Volume, destination: NodeId) -> bool {
    let (source, destination) =
        (&cluster.nodes[&volume.get_record().target_node], &cluster.nodes[&destination]);
    !destination.observed.load.is_saturated && destination.get_shedding_level() < source.get_shedding_level()
}

/// Returns the destinations that shed no load.
pub fn list_steady_destinations(cluster: &ClusterState, volume: &Volume) -> SmallVec<[NodeId; 4]> {
    let mut nodes = list_destinations(cluster, volume);
    nodes.retain(|node| !cluster.nodes[node].is_shedding());
    nodes
}
