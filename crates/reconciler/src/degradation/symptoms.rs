//! Finds the nodes whose measurements neither load nor the state of the whole fleet explains.
//!
//! Samples are summed in rounds. A symptom counts if it occurs in enough close rounds, fewer if it is severe. One
//! pause of a process is never enough. Load slows many nodes or makes one do more, whereas a
//! faulty node is slow at a rate of work that it, or the median node, has sustained without a symptom.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::control::NodeStatistics;
use voldrain_types::{DiskKey, NodeId, Timestamp};

use super::Finding;
use super::backlog::BacklogDetector;
use super::light_load::LightLoadDetector;
use super::noise::{DisturbedRound, FleetNoise};
use super::starvation::{DiskRound, StarvationDetector, get_median};
use crate::state::{CRITICAL_BACKLOG_MS, Evidence};

/// All but the first, which the fault may cover only in part, must be severe.
const SEVERE_ROUND_COUNT: u32 = 3;
/// A mild symptom builds no backlog, so its verdict can wait until a passing disturbance would have ended.
const MILD_ROUND_COUNT: u32 = 12;
/// A slow disk finishes nothing in some rounds, and a lossy node loses nothing.
const MAX_GAP_ROUND_COUNT: u32 = 2;
/// The rounds in which a link must lose segments. A verdict on one of its ends must come first.
const LINK_ROUND_COUNT: u32 = 8;
/// The fewest lost segments in a round.
const MIN_EVENT_COUNT: u64 = 3;
pub(super) const MIN_LATE_DISK_SHARE: f64 = 0.3;
/// In rounds. A shorter stall of a disk may touch enough rounds, and is over by then.
const MIN_LATE_DISK_TIME: f64 = 2.0;
/// With this share of late round trips a node waits for a CPU, and so sees its disk's completions late.
const MIN_LATE_ROUND_TRIP_SHARE: f64 = 0.25;
/// With this share, its losses are those of a full queue. `shedding/` relieves such a node.
const QUEUED_ROUND_TRIP_SHARE: f64 = 0.6;
const MIN_LOST_SEGMENT_SHARE: f64 = 0.03;
/// A share must also be this many times that of the other nodes.
const OUTLIER_FACTOR: f64 = 8.0;
/// A node has a backlog of its own if that is this many times as old as `Round::reference_backlog_ms`.
const BACKLOG_OUTLIER_FACTOR: u32 = 3;
/// It replaces `OUTLIER_FACTOR` for the disk of such a node.
const BACKLOG_DISK_FACTOR: f64 = 2.0;
/// The fewest other nodes with work that make a comparison meaningful.
const MIN_REFERENCE_COUNT: usize = 2;
/// A node that does over this many times the median node's work is overloaded.
pub(crate) const OVERLOAD_FACTOR: f64 = 1.5;
/// It is not if it has fallen below this share of its own usual work.
const SUSTAINED_WORK_SHARE: f64 = 0.8;
/// A shard that runs for this share of the time is late in collecting its disk's completions.
const SATURATED_CPU_SHARE: f64 = 0.9;
/// The weight of one round in the usual rate of work.
const USUAL_RATE_WEIGHT: f64 = 0.07;
/// A growing backlog is judged at once only this soon after a normal round. Later it may be that of an overload.
const MAX_ONSET_DURATION: Duration = Duration::from_millis(700);
/// A congested node's losses count if it does less than this share of the median node's work.
const COLLAPSED_WORK_SHARE: f64 = 0.5;
/// Queues take this long to empty after an overload, a catch-up or a fleet-wide symptom.
const EXEMPTION_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default)]
struct Ratio {
    part: u64,
    total: u64,
}

impl Ratio {
    fn add(&mut self, part: impl Into<u64>, total: impl Into<u64>) {
        *self = Self {
            part: self.part.saturating_add(part.into()),
            total: self.total.saturating_add(total.into()),
        };
    }

    fn subtract(self, other: Self) -> Self {
        Self { part: self.part.saturating_sub(other.part), total: self.total.saturating_sub(other.total) }
    }

    fn get_value(self) -> f64 {
        self.part as f64 / self.total.max(1) as f64
    }

    /// Returns it in percent, if it reaches `min_share` and stands out from the rest of `fleet`.
    fn find_outlier(self, fleet: Self, min_share: f64) -> Option<u8> {
        self.find_multiple(fleet, min_share, OUTLIER_FACTOR)
    }

    fn find_multiple(self, fleet: Self, min_share: f64, factor: f64) -> Option<u8> {
        // The added item keeps a few samples of the others from passing for a quiet fleet.
        let mut others = fleet.subtract(self);
        others.add(1u64, 1u64);
        (self.get_value() >= min_share.max(others.get_value() * factor))
            .then(|| (self.get_value() * 100.0).min(100.0) as u8)
    }
}

/// The lost part of one direction of a node's traffic.
#[derive(Debug, Default)]
struct Traffic {
    ratio: Ratio,
    first_affected_peer: Option<NodeId>,
    /// The fault of a single link cannot be attributed to either end.
    affects_several_peers: bool,
}

impl Traffic {
    fn add(&mut self, peer: NodeId, affected_count: u32, total_count: u32) {
        self.ratio.add(affected_count, total_count);
        if affected_count > 0 {
            self.affects_several_peers |= *self.first_affected_peer.get_or_insert(peer) != peer;
        }
    }

    fn find_outlier(&self, fleet: Ratio, min_share: f64) -> Option<u8> {
        (self.ratio.find_outlier(fleet, min_share))
            .filter(|_| self.affects_several_peers && self.ratio.part >= MIN_EVENT_COUNT)
    }
}

#[derive(Debug, Default)]
struct NodeRound {
    /// Bytes per microsecond.
    work: Ratio,
    /// Of its busiest shard.
    cpu_share: f64,
    late_disk_time: Ratio,
    /// The most late time in one sample, and its disk.
    slowest_disk: (u64, DiskKey),
    /// The requests of one shard to one disk, per microsecond.
    disk_requests: Ratio,
    /// The oldest backlog that waited for it.
    backlog_ms: u32,
    /// The same, with those that waited for a link to it.
    wait_ms: u32,
    answered_round_trips: Ratio,
    sent_segments: Traffic,
    received_segments: Traffic,
}

/// Noise explains only symptoms of its own kind.
fn get_noise_index(evidence: Evidence) -> usize {
    usize::from(evidence.is_loss())
}

fn is_cpu_bound(cpu_share: f64, evidence: Evidence) -> bool {
    matches!(evidence, Evidence::SlowDisk { .. }) && cpu_share >= SATURATED_CPU_SHARE
}

impl NodeRound {
    /// A saturated node may finish too few requests for a symptom. Its rate of work is not the usual one.
    fn has_late_work(&self) -> bool {
        self.late_disk_time.get_value() >= MIN_LATE_DISK_SHARE
            || self.answered_round_trips.get_value() >= MIN_LATE_ROUND_TRIP_SHARE
    }
}

#[derive(Default)]
struct Round {
    nodes: FxHashMap<NodeId, NodeRound>,
    late_disk_time: Ratio,
    round_trips: Ratio,
    segments: Ratio,
    /// The two nodes with the most late time, in a fleet that can spare one from a comparison.
    slowest_disks: Vec<(NodeId, Ratio)>,
    /// The third oldest of the nodes' backlogs, so that one faulty node does not hide a second.
    reference_backlog_ms: u32,
}

impl Round {
    fn list_disks(&self) -> Vec<DiskRound> {
        let working_nodes = self.nodes.iter().filter(|(_, node)| node.late_disk_time.total > 0);
        Vec::from_iter(working_nodes.map(|(&id, node)| DiskRound {
            node: id,
            disk: node.slowest_disk.1,
            late_share: node.late_disk_time.get_value(),
            work_rate: node.work.get_value(),
            late_time_us: node.late_disk_time.part,
            request_count: node.disk_requests.part,
        }))
    }

    fn find_slowest_disks(&mut self) {
        let mut disks = Vec::from_iter(self.nodes.iter().map(|(id, node)| (*id, node.late_disk_time)));
        disks.retain(|(_, time)| time.total > 0);
        disks.sort_by_key(|(id, time)| (Reverse(time.part), *id));
        disks.truncate(if disks.len() > 2 * MIN_REFERENCE_COUNT + 1 { 2 } else { 0 });
        self.slowest_disks = disks;
    }

    /// Leaves out the worst disk other than that of `id`, so that one faulty disk does not hide a second.
    fn get_disk_reference(&self, id: NodeId) -> Ratio {
        let worst = self.slowest_disks.iter().find(|(other, _)| *other != id);
        worst.map_or(self.late_disk_time, |(_, time)| self.late_disk_time.subtract(*time))
    }

    fn find_backlog(&self, node: &NodeRound) -> Option<u32> {
        Some(node.backlog_ms).filter(|age_ms| age_ms / BACKLOG_OUTLIER_FACTOR > self.reference_backlog_ms)
    }

    fn find_symptom(&self, id: NodeId, node: &NodeRound) -> Option<Evidence> {
        // A loss in both directions must not raise its own reference.
        let find_loss = |traffic: &Traffic, opposite: &Traffic| {
            traffic.find_outlier(self.segments.subtract(opposite.ratio), MIN_LOST_SEGMENT_SHARE)
        };
        let late_share = node.answered_round_trips.get_value();
        if late_share >= QUEUED_ROUND_TRIP_SHARE {
            None
        } else if let Some(percent) = find_loss(&node.sent_segments, &node.received_segments) {
            Some(Evidence::OutboundLoss { percent })
        } else if let Some(percent) = find_loss(&node.received_segments, &node.sent_segments) {
            Some(Evidence::InboundLoss { percent })
        } else if late_share.max(self.round_trips.get_value()) >= MIN_LATE_ROUND_TRIP_SHARE {
            None
        } else {
            let (reference, backlog_ms) = (self.get_disk_reference(id), self.find_backlog(node));
            let factor = if backlog_ms.is_some() { BACKLOG_DISK_FACTOR } else { OUTLIER_FACTOR };
            let percent = node.late_disk_time.find_multiple(reference, MIN_LATE_DISK_SHARE, factor)?;
            Some(Evidence::SlowDisk { percent, disk: node.slowest_disk.1, backlog_ms })
        }
    }
}

/// The sums over the recent rounds with a symptom.
#[derive(Default)]
struct SymptomPeriod {
    round_count: u32,
    /// How many of the latest ones were severe.
    severe_round_count: u32,
    work: Ratio,
    /// In rounds.
    late_disk_time: f64,
    latest_evidence: Option<Evidence>,
}

impl SymptomPeriod {
    /// Returns whether the period is now long enough to compare its work.
    fn add_round(&mut self, node: &NodeRound, evidence: Evidence) -> bool {
        self.round_count += 1;
        self.latest_evidence = Some(evidence);
        self.work.add(node.work.part, node.work.total);
        self.late_disk_time += node.late_disk_time.get_value();
        self.severe_round_count = if evidence.is_severe() { self.severe_round_count + 1 } else { 0 };
        self.round_count >= SEVERE_ROUND_COUNT
            && (!matches!(evidence, Evidence::SlowDisk { .. }) || self.late_disk_time >= MIN_LATE_DISK_TIME)
    }

    fn is_conclusive(&self) -> bool {
        self.severe_round_count + 1 >= SEVERE_ROUND_COUNT || self.round_count >= MILD_ROUND_COUNT
    }
}

#[derive(Default)]
struct NodeHistory {
    /// The rounds without a symptom that may still pass before the count starts again.
    remaining_gap_count: u32,
    symptoms: SymptomPeriod,
    /// A moving average over the rounds without a symptom.
    usual_work_rate: f64,
    /// That of the latest round, with or without a symptom.
    latest_work_rate: f64,
    /// Likewise, without the time under a verdict.
    usual_disk_iops: f64,
    /// Of its busiest shard, in its latest heartbeat with samples.
    latest_cpu_share: f64,
    is_degraded: bool,
    /// From `NetworkConditions::is_node_congested`.
    is_congested: bool,
    /// The end of its last round without late work or a backlog.
    last_normal_at: Timestamp,
    catching_up_until: Timestamp,
    overloaded_until: Timestamp,
    catch_up_bytes: u64,
}

impl NodeHistory {
    fn is_exempt(&self, now: Timestamp) -> bool {
        now < self.catching_up_until.max(self.overloaded_until)
    }

    /// Whether its work `rate` explains `evidence`.
    fn is_overloaded(&self, evidence: Evidence, rate: f64, median_rate: f64) -> bool {
        let usual_rate = self.usual_work_rate;
        // Only a surge explains loss, because a node that is always busy loses nothing.
        let min_usual_share = if evidence.is_loss() { OVERLOAD_FACTOR } else { SUSTAINED_WORK_SHARE };
        // A full network explains its losses, unless it carries far less than those of other nodes.
        (self.is_congested && evidence.is_loss() && rate > median_rate * COLLAPSED_WORK_SHARE)
            || (rate > median_rate * OVERLOAD_FACTOR && rate > usual_rate * min_usual_share)
    }
}

/// A link from its first loss, for as long as its share of lost segments stands out.
#[derive(Default)]
struct WatchedLink {
    segments: Ratio,
    has_recent_loss: bool,
    lossy_round_count: u32,
}

#[derive(Default)]
pub(super) struct SymptomDetector {
    round: Round,
    /// Of the usual rates of the nodes that worked in the last round, if they were enough for a comparison.
    median_work_rate: Option<f64>,
    /// By `get_noise_index`.
    noises: [FleetNoise; 2],
    backlogs: BacklogDetector,
    starvation: StarvationDetector,
    light_load: LightLoadDetector,
    histories: BTreeMap<NodeId, NodeHistory>,
    /// By source and destination.
    watched_links: FxHashMap<[NodeId; 2], WatchedLink>,
}

impl SymptomDetector {
    /// Returns the evidence that cannot wait for the end of the round. The round trips of a degraded or congested node say
    /// nothing about its peers, and the backlogs of a congested one nothing about any disk.
    pub fn record_statistics(
        &mut self,
        now: Timestamp,
        id: NodeId,
        is_degraded: bool,
        is_congested: bool,
        statistics: &NodeStatistics,
    ) -> Vec<(NodeId, Evidence)> {
        let (round, history) = (&mut self.round, self.histories.entry(id).or_default());
        (history.is_degraded, history.is_congested) = (is_degraded, is_congested);
        if std::mem::replace(&mut history.catch_up_bytes, statistics.catch_up_bytes)
            < statistics.catch_up_bytes
        {
            history.catching_up_until = now + EXEMPTION_DURATION;
        }
        let own_share = 1.0 - f64::from(statistics.steal_percent.min(100)) / 100.0;
        let cpu_shares = (statistics.health_samples.iter())
            .map(|sample| own_share * sample.cpu_time_us as f64 / sample.duration_us.max(1) as f64);
        history.latest_cpu_share = cpu_shares.reduce(f64::max).unwrap_or(history.latest_cpu_share);
        for sample in &statistics.health_samples {
            let node = round.nodes.entry(id).or_default();
            node.work.add(sample.work_bytes, sample.duration_us);
            node.disk_requests.add(sample.disk_request_count, sample.duration_us);
            node.slowest_disk = node.slowest_disk.max((sample.late_disk_time_us, sample.slowest_disk));
            node.cpu_share = node.cpu_share.max(history.latest_cpu_share);
            if sample.work_bytes > 0 || sample.late_disk_time_us > 0 {
                node.late_disk_time.add(sample.late_disk_time_us, sample.duration_us);
                round.late_disk_time.add(sample.late_disk_time_us, sample.duration_us);
            }
            for link in &sample.links {
                round.segments.add(link.lost_segment_count, link.segment_count);
                round.nodes.entry(id).or_default().sent_segments.add(
                    link.peer,
                    link.lost_segment_count,
                    link.segment_count,
                );
                if link.lost_segment_count > 0 {
                    self.watched_links.entry([id, link.peer]).or_default().has_recent_loss = true;
                }
                if let Some(watched) = self.watched_links.get_mut(&[id, link.peer]) {
                    watched.segments.add(link.lost_segment_count, link.segment_count);
                }
                let peer = round.nodes.entry(link.peer).or_default();
                if !is_congested {
                    peer.backlog_ms = peer.backlog_ms.max(link.backlog_age_ms);
                }
                peer.received_segments.add(id, link.lost_segment_count, link.segment_count);
                if !is_degraded && !is_congested {
                    peer.wait_ms = peer.wait_ms.max(link.get_wait_ms());
                    round.round_trips.add(link.late_round_trip_count, link.round_trip_count);
                    peer.answered_round_trips.add(link.late_round_trip_count, link.round_trip_count);
                }
            }
        }
        let samples = statistics.health_samples.iter().filter(|_| !is_congested);
        let backlogs = Vec::from_iter(samples.flat_map(|sample| self.backlogs.record_sample(id, sample)));
        Vec::from_iter(
            backlogs.into_iter().filter_map(|(id, age_ms)| Some((id, self.judge_backlog(now, id, age_ms)?))),
        )
    }

    /// Judges a node whose backlog grows, on the part of the round that has passed.
    fn judge_backlog(&self, now: Timestamp, id: NodeId, age_ms: u32) -> Option<Evidence> {
        let (node, history) = (self.round.nodes.get(&id)?, self.histories.get(&id)?);
        let symptoms = &history.symptoms;
        let evidence = self.round.find_symptom(id, node).or(symptoms.latest_evidence)?;
        let mut work = symptoms.work;
        work.add(node.work.part, node.work.total);
        let is_explained = history.is_exempt(now)
            || work.get_value() > history.usual_work_rate * SUSTAINED_WORK_SHARE
            // A peer's sample may precede the node's own, and a surge has not ended for that.
            || work.total == 0 && history.latest_work_rate > history.usual_work_rate * OVERLOAD_FACTOR
            || history.is_overloaded(evidence, work.get_value(), self.median_work_rate?)
            || is_cpu_bound(history.latest_cpu_share, evidence)
            || self.noises[get_noise_index(evidence)].explains_symptom(now, id, age_ms);
        let is_sudden = now < history.last_normal_at + MAX_ONSET_DURATION;
        tracing::debug!(%id, %evidence, age_ms, is_sudden, is_explained, "a growing backlog");
        (!is_explained && evidence.is_severe() && is_sudden).then_some(evidence)
    }

    /// Returns the rate that one shard of `id` needs from a disk. A node that has just started has no usual rate, so half
    /// the median is the least.
    pub fn get_needed_iops(&self, id: NodeId) -> u32 {
        let get_rate = |history: &NodeHistory| history.usual_disk_iops;
        let median = get_median(self.histories.values().map(get_rate));
        self.histories.get(&id).map_or(0.0, get_rate).max(median / 2.0) as u32
    }

    /// Returns the links that have lost segments for long, with the share in percent. Call it before `finish_round`.
    pub fn find_lossy_links(&mut self, is_reachable: impl Fn(NodeId) -> bool) -> Vec<([NodeId; 2], u8)> {
        let mut lossy_links = Vec::new();
        self.watched_links.retain(|&ends, link| {
            link.lossy_round_count += u32::from(std::mem::take(&mut link.has_recent_loss));
            let percent = link.segments.find_outlier(self.round.segments, MIN_LOST_SEGMENT_SHARE);
            let is_confirmed = link.lossy_round_count == LINK_ROUND_COUNT;
            lossy_links.extend(percent.filter(|_| is_confirmed).map(|percent| (ends, percent)));
            percent.is_some() && !is_confirmed && ends.into_iter().all(&is_reachable)
        });
        lossy_links
    }

    /// Returns the nodes that had work in this round. Call it before `finish_round`.
    pub fn list_disks(&self) -> Vec<DiskRound> {
        self.round.list_disks()
    }

    fn record_noise(&mut self, now: Timestamp, round: &Round, median_rate: f64) {
        let disturbances = Vec::from_iter(self.histories.iter().map(|(&id, history)| {
            let disturbance = round.nodes.get(&id).and_then(|node| {
                let evidence = round.find_symptom(id, node)?;
                let is_explained = history.is_degraded
                    || history.is_exempt(now)
                    || is_cpu_bound(node.cpu_share, evidence)
                    || history.is_overloaded(evidence, node.work.get_value(), median_rate);
                let wait = Duration::from_millis(node.wait_ms.into());
                Some((get_noise_index(evidence), DisturbedRound { wait, is_explained }))
            });
            (id, disturbance)
        }));
        for (index, noise) in self.noises.iter_mut().enumerate() {
            let select_kind = |(kind, round)| (kind == index).then_some(round);
            noise
                .finish_round(now, disturbances.iter().map(|(id, round)| (*id, round.and_then(select_kind))));
        }
    }

    /// Returns the nodes that have a symptom. Forgets those for which `is_reachable` is false.
    pub fn finish_round(
        &mut self,
        now: Timestamp,
        is_reachable: impl Fn(NodeId) -> bool,
    ) -> BTreeMap<NodeId, Finding> {
        let mut round = std::mem::take(&mut self.round);
        round.nodes.retain(|id, _| is_reachable(*id));
        round.find_slowest_disks();
        let mut backlogs_ms = Vec::from_iter(round.nodes.values().map(|node| node.backlog_ms));
        backlogs_ms.sort_unstable_by_key(|age_ms| Reverse(*age_ms));
        round.reference_backlog_ms = backlogs_ms.get(2).copied().unwrap_or_default();
        self.histories.retain(|id, _| is_reachable(*id));
        let working_nodes = round.nodes.iter().filter(|(_, node)| node.work.part > 0);
        let usual_rates =
            Vec::from_iter(working_nodes.filter_map(|(id, _)| Some(self.histories.get(id)?.usual_work_rate)));
        let median_rate = get_median(usual_rates.iter().copied());
        self.median_work_rate = (usual_rates.len() > MIN_REFERENCE_COUNT).then_some(median_rate);
        self.backlogs.retain_nodes(&is_reachable);
        self.record_noise(now, &round, median_rate);
        let mut findings = BTreeMap::new();
        for (&id, node) in &round.nodes {
            let history = self.histories.entry(id).or_default();
            history.latest_work_rate = node.work.get_value();
            tracing::trace!(node = %id, measured = ?node, fleet = ?[round.late_disk_time, round.round_trips, round.segments]);
            let Some(evidence) = round.find_symptom(id, node) else {
                if node.late_disk_time.get_value() >= MIN_LATE_DISK_SHARE
                    && round.late_disk_time.get_value() >= MIN_LATE_DISK_SHARE
                {
                    history.overloaded_until = now + EXEMPTION_DURATION;
                } else if node.work.total > 0 && !node.has_late_work() {
                    history.usual_work_rate +=
                        (node.work.get_value() - history.usual_work_rate) * USUAL_RATE_WEIGHT;
                    if node.wait_ms == 0 {
                        history.last_normal_at = now;
                    }
                    // A catch-up takes all that a disk has to spare, which its probe must not require.
                    if !history.is_degraded && !history.is_exempt(now) {
                        history.usual_disk_iops += (node.disk_requests.get_value() * 1e6
                            - history.usual_disk_iops)
                            * USUAL_RATE_WEIGHT;
                    }
                }
                match history.remaining_gap_count.checked_sub(1) {
                    Some(count) => history.remaining_gap_count = count,
                    None => history.symptoms = SymptomPeriod::default(),
                }
                continue;
            };
            history.remaining_gap_count = MAX_GAP_ROUND_COUNT;
            findings.insert(id, Finding::Inconclusive);
            if history.symptoms.add_round(node, evidence) {
                let (rate, usual_rate) = (history.symptoms.work.get_value(), history.usual_work_rate);
                let is_excessive =
                    now >= history.overloaded_until && round.find_backlog(node) >= Some(CRITICAL_BACKLOG_MS);
                // A probe includes a catch-up, and would otherwise never fail.
                let is_exempt =
                    history.is_exempt(now) && !is_excessive && !(history.is_degraded && evidence.is_severe());
                tracing::debug!(%id, %evidence, rate, usual_rate, median_rate, node.cpu_share, is_exempt, "a symptom");
                if history.is_overloaded(evidence, rate, median_rate)
                    || is_cpu_bound(node.cpu_share, evidence)
                {
                    history.overloaded_until = now + EXEMPTION_DURATION;
                } else if !is_exempt && self.median_work_rate.is_some() {
                    let is_noise = !history.is_degraded
                        && self.noises[get_noise_index(evidence)].explains_symptom(now, id, node.wait_ms);
                    if !history.symptoms.is_conclusive() {
                        continue;
                    } else if is_noise {
                        findings.insert(id, Finding::Suspected(evidence));
                        continue;
                    }
                    findings.insert(id, Finding::Confirmed(evidence));
                }
                history.symptoms = SymptomPeriod::default();
            }
        }
        let disks = round.list_disks();
        self.light_load.retain_nodes(is_reachable);
        let is_exempt = |id| self.histories[&id].is_exempt(now);
        for (id, finding) in self.light_load.finish_round(now, &disks, is_exempt) {
            if !matches!(findings.get(&id), Some(Finding::Confirmed(_))) {
                findings.insert(id, finding);
            }
        }
        for disk in self.starvation.finish_round(&disks) {
            let percent = (disk.late_share * 100.0).min(100.0) as u8;
            let evidence = Evidence::SlowDisk {
                percent,
                disk: disk.disk,
                backlog_ms: round.find_backlog(&round.nodes[&disk.node]),
            };
            findings.insert(disk.node, Finding::Confirmed(evidence));
        }
        findings
    }
}

#[cfg(test)]
mod tests {
    use voldrain_types::health::HealthSample;

    use super::*;

    /// Node 1 of 8 works at `rates[0]` times the rate of the others, and then has a late disk at `rates[1]`.
    fn is_late_disk_confirmed(rates: [f64; 2], cpu_share: f64, steal_percent: u32) -> bool {
        let mut detector = SymptomDetector::default();
        (0..120).any(|round_index| {
            let (now, is_late) = (Duration::from_millis(200) * round_index, round_index >= 100);
            for id in 1..=8 {
                let sample = HealthSample {
                    duration_us: 200_000,
                    work_bytes: (1e6 * if id == 1 { rates[usize::from(is_late)] } else { 1.0 }) as u64,
                    cpu_time_us: (cpu_share * 200_000.0) as u64,
                    late_disk_time_us: if is_late && id == 1 { 160_000 } else { 0 },
                    ..HealthSample::default()
                };
                let statistics = NodeStatistics {
                    health_samples: vec![sample],
                    steal_percent,
                    ..NodeStatistics::default()
                };
                detector.record_statistics(now, NodeId(id), false, false, &statistics);
            }
            detector.finish_round(now, |_| true).values().any(|finding| *finding != Finding::Inconclusive)
        })
    }

    #[test]
    fn late_disk_is_faulty_only_if_its_load_explains_nothing() {
        assert!(is_late_disk_confirmed([1.0, 1.0], 0.1, 0));
        assert!(is_late_disk_confirmed([4.0, 2.0], 0.1, 0));
        assert!(is_late_disk_confirmed([1.0, 1.0], 0.95, 70));
        assert!(!is_late_disk_confirmed([1.0, 1.0], 0.95, 0));
        assert!(!is_late_disk_confirmed([1.0, 3.0], 0.1, 0));
        assert!(!is_late_disk_confirmed([2.0, 2.0], 0.1, 0));
    }
}
