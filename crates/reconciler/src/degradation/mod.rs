//! The one verdict on a node that is online and has a slow or hung disk, loses packets or is cut off from its peers.
//!
//! A degraded node or disk loses its targets (`moves/`, or `failover.rs` if that is too slow), gets no new work, and is not waited for wherever
//! `min_copies` allows (`membership/decision.rs`). Those are ordinary changes of records, so a wrong verdict costs
//! a catch-up and never data. Verdicts are not stored: a new leader finds the fault again.

mod backlog;
mod late_disks;
mod light_load;
pub(crate) mod links;
pub(crate) mod noise;
mod starvation;
mod symptoms;

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::DiskFault;
use voldrain_types::control::NodeStatistics;
use voldrain_types::{DiskKey, Member, NodeId, Role, RunId, Timestamp};

use self::late_disks::LateDiskDetector;
use self::links::{degrade_link, expire_link_verdicts};
use self::noise::ROUND_DURATION;
pub(crate) use self::starvation::get_median;
pub(crate) use self::symptoms::OVERLOAD_FACTOR;
use self::symptoms::SymptomDetector;
use crate::reactions::is_explained_by_load;
use crate::state::{
    ClusterState, Degradation, Evidence, LinkEvidence, Liveness, Node, Stage, Symptom, Volume, describe_disk,
};

/// Lets the heartbeats of all nodes arrive before a hung disk is judged.
const HANG_CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
/// One node in this many, rounded up, may be degraded on statistical evidence.
const NODES_PER_VERDICT: usize = 50;
/// One degraded node in this many, rounded up, is rebuilt at a time.
const NODES_PER_REBUILD: usize = 100;
/// The exclusion doubles with each failed probe and each relapse.
const MIN_EXCLUSION: Duration = Duration::from_secs(5);
/// Also how long a node that has recovered may leave its volumes with one copy fewer.
const MAX_EXCLUSION: Duration = Duration::from_secs(160);
/// A verdict within this time of the previous exclusion is a relapse.
const RELAPSE_PERIOD: Duration = Duration::from_secs(600);
/// How long a node must be without a symptom to pass its probe.
const PROBE_DURATION: Duration = Duration::from_secs(5);
/// How long the targets of a node that still works have for their switchovers.
const SWITCHOVER_PERIOD: Duration = Duration::from_secs(3);
/// How long a node is named after its last evidence, if the cap allows no verdict.
const SYMPTOM_LIFETIME: Duration = Duration::from_secs(10);
const SUSPICION_LIFETIME: Duration = Duration::from_secs(2);
/// This much CPU steal explains a disk latency under a light load of up to `MAX_STOLEN_LATENCY_MS`.
const MIN_EXPLAINING_STEAL_PERCENT: u32 = 20;
const MAX_STOLEN_LATENCY_MS: u32 = 40;
const MAX_NAMED_VOLUME_COUNT: usize = 5;

struct Exclusion {
    duration: Duration,
    until: Timestamp,
    /// The verdict whose time until `rebuild_after` a relapse continues, unless the node has since been in sync for `duration`.
    verdict: Option<Degradation>,
    run: RunId,
    out_of_sync_at: Timestamp,
}

impl Exclusion {
    /// Returns false once the exclusion is too old for a relapse.
    fn advance(&mut self, cluster: &mut ClusterState, id: NodeId) -> bool {
        let (now, Some(node)) = (cluster.now, cluster.nodes.get(&id)) else { return false };
        // A new replica says nothing about the node's health.
        let is_out_of_sync = |volume: &Volume| {
            let member = volume.get_record().find_member(id);
            member.is_some_and(|member| {
                member.is_full() && member.role != Role::InSync && !volume.is_unfinished(member)
            })
        };
        if node.degradation.is_some()
            || (node.index.out_of_sync_count > 0 && cluster.iter_node_volumes(node).any(is_out_of_sync))
        {
            self.out_of_sync_at = now;
        }
        let is_recent = now < self.until + RELAPSE_PERIOD;
        if !is_recent
            || node.record.run != self.run
            || node.is_retiring()
            || now >= self.out_of_sync_at + self.duration
        {
            self.verdict = None;
        }
        cluster.observe_node(id).is_being_replaced =
            self.verdict.is_some_and(|verdict| now >= verdict.since + cluster.config.rebuild_after);
        is_recent
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Finding {
    /// A symptom that is too recent, or that has another explanation.
    Inconclusive,
    /// A symptom whose confirmation takes seconds, during which no wave should start.
    Suspected(Evidence),
    Confirmed(Evidence),
}

#[derive(Default)]
pub(crate) struct DegradationMonitor {
    symptoms: SymptomDetector,
    late_disks: LateDiskDetector,
    round_end: Timestamp,
    hang_starts: BTreeMap<NodeId, Timestamp>,
    last_exclusions: BTreeMap<NodeId, Exclusion>,
}

impl DegradationMonitor {
    pub fn record_statistics(&mut self, cluster: &mut ClusterState, id: NodeId, statistics: &NodeStatistics) {
        let is_degraded = cluster.nodes[&id].degradation.is_some();
        let is_congested = cluster.network.is_node_congested(cluster.now, id);
        for (id, evidence) in
            self.symptoms.record_statistics(cluster.now, id, is_degraded, is_congested, statistics)
        {
            if cluster.nodes.get(&id).is_some_and(Node::is_reachable) {
                self.apply_evidence(cluster, id, evidence);
            }
        }
    }

    pub fn run_periodic_checks(&mut self, cluster: &mut ClusterState) {
        let now = cluster.now;
        self.check_hung_disks(cluster);
        if now < self.round_end {
            return;
        }
        self.round_end = now + ROUND_DURATION;
        self.last_exclusions.retain(|id, exclusion| exclusion.advance(cluster, *id));
        expire_link_verdicts(cluster);
        let is_reachable = |id| cluster.nodes.get(&id).is_some_and(Node::is_reachable);
        let lossy_links = self.symptoms.find_lossy_links(is_reachable);
        let disks = self.symptoms.list_disks();
        let findings = self.symptoms.finish_round(now, is_reachable);
        for (&id, &finding) in &findings {
            match finding {
                Finding::Confirmed(evidence) => self.apply_evidence(cluster, id, evidence),
                Finding::Suspected(evidence) => suspect_node(cluster, id, evidence),
                Finding::Inconclusive => {}
            }
        }
        for (ends, percent) in lossy_links {
            let is_explained = |id| findings.contains_key(&id) || cluster.network.is_node_congested(now, id);
            if !ends.into_iter().any(is_explained) {
                degrade_link(cluster, ends, LinkEvidence::Loss { percent });
            }
        }
        for id in cluster.index.node_ids.clone() {
            if cluster.nodes[&id].observed.symptom.is_some_and(|symptom| now >= symptom.until) {
                cluster.set_symptom(id, None);
            }
            advance_stage(cluster, id, findings.contains_key(&id));
        }
        for (id, evidence) in self.late_disks.finish_round(cluster, &disks) {
            suspect_node(cluster, id, evidence);
        }
    }

    fn apply_evidence(&mut self, cluster: &mut ClusterState, id: NodeId, evidence: Evidence) {
        if is_explained_by_load(cluster, id, evidence) {
            return;
        }
        let node = &cluster.nodes[&id];
        if is_explained_by_steal(node, evidence) {
            return;
        }
        // Targets do not start waiting for a replica with a high latency, so a verdict would only delay its return.
        // But only a verdict keeps new replicas away from it, and has those rebuilt that never catch up.
        let since = node
            .observed
            .symptom
            .filter(|symptom| symptom.is_confirmed)
            .map_or(cluster.now, |symptom| symptom.since);
        let is_building = |volume: &Volume| {
            volume.get_record().find_member(id).is_some_and(|member| volume.is_unfinished(member))
        };
        let is_harmless = matches!(evidence, Evidence::DiskLatency { .. })
            && node.index.out_of_sync_count == node.index.volumes.len() as u64
            && cluster.now < since + cluster.config.rebuild_after
            && !cluster.iter_node_volumes(node).any(is_building);
        match node.degradation {
            None if !is_harmless && is_below_cap(cluster, evidence) => {
                self.exclude_node(cluster, id, evidence)
            }
            None => cluster.set_symptom(
                id,
                Some(Symptom { evidence, is_confirmed: true, since, until: cluster.now + SYMPTOM_LIFETIME }),
            ),
            Some(verdict)
                if node.is_probing()
                    || verdict.single_disk.is_some_and(|disk| evidence.get_slow_disk() != Some(disk)) =>
            {
                self.exclude_node(cluster, id, evidence)
            }
            Some(verdict) if needs_failover(evidence) => {
                cluster.set_degradation(id, Some(Degradation { switchover_deadline: None, ..verdict }))
            }
            _ => {}
        }
    }

    /// Many disks that hang together have a common cause, which failovers and rebuilds would make worse.
    fn check_hung_disks(&mut self, cluster: &mut ClusterState) {
        let hung_nodes = cluster.nodes.values().filter(|node| node.get_disk_fault() == Some(DiskFault::Hung));
        let get_start = |id| (id, self.hang_starts.get(&id).copied().unwrap_or(cluster.now));
        self.hang_starts = hung_nodes.map(|node| get_start(node.record.id)).collect();
        if self.hang_starts.len() > (cluster.nodes.len() / 3).max(1) {
            return;
        }
        for (id, start) in self.hang_starts.clone() {
            let evidence = cluster.nodes[&id].degradation.map(|degradation| degradation.evidence);
            if cluster.now >= start + HANG_CONFIRMATION_DELAY
                && (evidence != Some(Evidence::HungDisk) || cluster.nodes[&id].is_probing())
            {
                self.exclude_node(cluster, id, Evidence::HungDisk);
            }
        }
    }

    pub fn exclude_node(&mut self, cluster: &mut ClusterState, id: NodeId, evidence: Evidence) {
        let duration = self
            .last_exclusions
            .get(&id)
            .map_or(MIN_EXCLUSION, |last| (last.duration * 2).min(MAX_EXCLUSION));
        let until = cluster.now + duration;
        let previous = cluster.nodes[&id].degradation;
        let single_disk = evidence.get_slow_disk().filter(|disk| {
            *disk != DiskKey::DataDirectory
                && previous.is_none_or(|previous| previous.single_disk == Some(*disk))
        });
        // The time for which one disk was degraded must not start the rebuild of its whole node.
        let has_same_scope = |previous: &Degradation| previous.single_disk == single_disk;
        let last_verdict = previous.or_else(|| self.last_exclusions.get(&id)?.verdict).filter(has_same_scope);
        let previous = previous.filter(has_same_scope);
        let degradation = Degradation {
            evidence,
            stage: Stage::Excluded { until },
            since: last_verdict.map_or(cluster.now, |verdict| verdict.since),
            is_rebuild_due: previous.is_some_and(|previous| previous.is_rebuild_due),
            single_disk,
            switchover_deadline: get_switchover_period(evidence).map(|period| cluster.now + period),
            probe_iops: self.symptoms.get_needed_iops(id),
        };
        let (run, out_of_sync_at) = (cluster.nodes[&id].record.run, cluster.now);
        self.last_exclusions
            .insert(id, Exclusion { duration, until, verdict: Some(degradation), run, out_of_sync_at });
        cluster.set_degradation(id, Some(degradation));
        let scope = single_disk.map(|disk| format!("only {}: ", describe_disk(&cluster.nodes[&id], disk)));
        let message = format!("{}{evidence}; the next probe is in {duration:?}", scope.unwrap_or_default());
        cluster.log_node_event("node-degraded", id, message);
    }
}

fn suspect_node(cluster: &mut ClusterState, id: NodeId, evidence: Evidence) {
    if cluster.nodes[&id].observed.symptom.is_none_or(|symptom| !symptom.is_confirmed) {
        let until = cluster.now + SUSPICION_LIFETIME;
        cluster.set_symptom(id, Some(Symptom { evidence, is_confirmed: false, since: cluster.now, until }));
    }
}

/// A switchover waits for the writes in flight, which takes long behind a backlog.
fn needs_failover(evidence: Evidence) -> bool {
    evidence.is_severe() && !evidence.is_loss()
}

/// Returns `None` if the node's targets fail over at once. A disk that keeps up with its load justifies no failover.
fn get_switchover_period(evidence: Evidence) -> Option<Duration> {
    match evidence {
        Evidence::DiskLatency { .. } => Some(MAX_EXCLUSION),
        _ => (!needs_failover(evidence)).then_some(SWITCHOVER_PERIOD),
    }
}

/// A nearly idle shard has too few timers to measure its scheduling delay, and its hypervisor also runs its disk.
fn is_explained_by_steal(node: &Node, evidence: Evidence) -> bool {
    matches!(evidence, Evidence::DiskLatency { mean_ms: ..=MAX_STOLEN_LATENCY_MS, .. })
        && node.observed.statistics.steal_percent >= MIN_EXPLAINING_STEAL_PERCENT
}

/// Verdicts that are mild or about to end must not keep a far worse node in service, so that one may double the cap.
fn is_below_cap(cluster: &ClusterState, evidence: Evidence) -> bool {
    let nodes = cluster.nodes.values().filter(|node| !node.is_offline() && !node.is_retiring());
    let verdicts =
        nodes.filter_map(|node| node.degradation).filter(|verdict| verdict.evidence.is_statistical());
    let is_severe = |verdict: &Degradation| {
        needs_failover(verdict.evidence) && matches!(verdict.stage, Stage::Excluded { .. })
    };
    let cap = get_verdict_cap(cluster);
    let is_worse = evidence.is_critical()
        || (needs_failover(evidence) && verdicts.clone().filter(is_severe).count() < cap);
    verdicts.count() < if is_worse { 2 * cap } else { cap }
}

fn get_verdict_cap(cluster: &ClusterState) -> usize {
    cluster.nodes.len().div_ceil(NODES_PER_VERDICT)
}

/// A volume that also waits for another degraded node's rebuild does not count, or that one would never start.
fn is_rebuilding(cluster: &ClusterState, node: &Node) -> bool {
    let get_verdict = |member: &Member| cluster.nodes[&member.node].get_disk_degradation(member.disk);
    node.degradation.is_some_and(|verdict| verdict.is_rebuild_due)
        && cluster.iter_node_volumes(node).map(Volume::get_record).any(|record| {
            record.find_member(node.record.id).and_then(get_verdict).is_some()
                && record.members.iter().filter_map(get_verdict).all(|verdict| verdict.is_rebuild_due)
        })
}

fn advance_stage(cluster: &mut ClusterState, id: NodeId, has_symptom: bool) {
    let (now, node) = (cluster.now, &cluster.nodes[&id]);
    let Some(mut degradation) = node.degradation else { return };
    let is_working = node.liveness == Liveness::Online && node.has_working_disk();
    match degradation.stage {
        // Its node reports the end of a hang, and each target requires its replica only once that keeps up.
        _ if is_working && degradation.evidence == Evidence::HungDisk => {
            return cluster.set_degradation(id, None);
        }
        Stage::Excluded { until } if now < until || !is_working => {}
        Stage::Probing { passes_at } if is_working && !has_symptom => {
            if now >= passes_at {
                cluster.set_degradation(id, None);
                return cluster.log_node_event(
                    "node-recovered",
                    id,
                    format!("no symptom during a probe of {PROBE_DURATION:?}"),
                );
            }
        }
        _ => degradation.stage = Stage::Probing { passes_at: now + PROBE_DURATION },
    }
    degradation.switchover_deadline.take_if(|deadline| now >= *deadline);
    let rebuild_after = cluster.config.rebuild_after;
    if !degradation.is_rebuild_due
        && now >= degradation.since + rebuild_after
        && cluster.nodes.values().filter(|node| is_rebuilding(cluster, node)).count()
            < cluster.nodes.len().div_ceil(NODES_PER_REBUILD)
    {
        degradation.is_rebuild_due = true;
        cluster.log_node_event(
            "node-lost",
            id,
            format!("degraded for {rebuild_after:?}: rebuilding its replicas"),
        );
    }
    cluster.set_degradation(id, Some(degradation));
}

/// Names the volumes that `min_copies` or the lack of another full replica keeps on a degraded `node`.
pub fn describe_waiting_volumes(cluster: &ClusterState, node: &Node) -> Option<String> {
    node.degradation?;
    let records = cluster.iter_node_volumes(node).map(Volume::get_record).filter(|record| {
        record
            .iter_required_members()
            .any(|member| member.node == node.record.id && node.is_excluded(member.disk))
    });
    let names = Vec::from_iter(records.map(|record| record.name.as_str()));
    (!names.is_empty()).then(|| {
        let examples = names[..names.len().min(MAX_NAMED_VOLUME_COUNT)].join(", ");
        format!(
            "{} volumes still wait for the degraded node {}, such as {examples}",
            names.len(),
            node.record.name
        )
    })
}

/// Describes the volumes of `nodes` that still wait for a degraded node, which a rollout's next wave must not burden
/// further. It ends once those volumes have left that node behind, or the node has recovered. A node with failed links holds
/// no wave, because the volumes that still reach it never leave it.
pub fn describe_unsafe_wave(cluster: &ClusterState, nodes: &[NodeId]) -> Option<String> {
    let degraded_nodes = cluster.nodes.values().filter(|node| node.degradation.is_some());
    degraded_nodes.filter(|node| !nodes.contains(&node.record.id)).find_map(|node| {
        let id = node.record.id;
        let record = cluster.iter_node_volumes(node).map(Volume::get_record).find(|record| {
            record.iter_required_members().any(|member| member.node == id && node.is_excluded(member.disk))
                && record.iter_required_members().any(|member| nodes.contains(&member.node))
        })?;
        Some(format!("volume {} still waits for the degraded node {}", record.name, node.record.name))
    })
}
