//! Keeps a disk suspected for as long as it is late in most rounds, so that a rollout does not go on beside it.
//!
//! The other detectors need a disk to stand out by far in consecutive rounds, so on a noisy fleet their findings come
//! and go. The absence of a finding is no evidence of health. This one uses quantiles over seconds, which noise and
//! stalls hardly move. It leads to no verdict.
//!
//! Noise raises a disk's median round and leaves it quiet rounds, which a slow disk lacks. So a disk's lower quartile is
//! also compared with the fleet's quiet reference: the lowest that the median disk's lower quartile has recently been.

use std::collections::{BTreeMap, VecDeque};

use voldrain_types::health::LATE_DISK_LATENCY;
use voldrain_types::{DiskKey, NodeId};

use super::light_load::MIN_LATE_TIME_PER_REQUEST_US;
use super::starvation::{DiskRound, get_median};
use super::symptoms::{MIN_LATE_DISK_SHARE, OVERLOAD_FACTOR};
use crate::state::{ClusterState, Evidence};

/// The rounds with requests that are judged together, which take 5 s under load.
const WINDOW_ROUND_COUNT: usize = 25;
/// A disk in service is forgotten after this many rounds without a request, because it cannot be measured.
const MAX_IDLE_ROUND_COUNT: u32 = 50;
/// A suspected disk is cleared once its median round is at most this many times as late as that of the median disk,
/// and its lower quartile at most this many times the quiet reference.
const CLEARING_FACTOR: f64 = 2.0;
/// Any other disk is suspected if three in four of its rounds exceed the quiet reference by this factor.
const SUSPICION_FACTOR: f64 = 3.0;
/// The rounds above `SUSPICION_FACTOR` must also exceed the median disk's median round by this factor, because all
/// disks may have slowed down.
const CURRENT_REFERENCE_FACTOR: f64 = 1.5;
/// The quiet reference is the lowest of this many rounds, which take 30 s. A shorter stall of the fleet clears no disk.
const QUIET_REFERENCE_ROUND_COUNT: usize = 150;

#[derive(Clone, Copy)]
struct Sample {
    late_share: f64,
    late_time_per_request_us: f64,
    work_rate: f64,
}

impl Sample {
    /// Applies `summarize` to each field of `samples`.
    fn summarize<'a>(
        samples: impl Iterator<Item = &'a Self> + Clone,
        summarize: impl Fn(Vec<f64>) -> f64,
    ) -> Self {
        let summarize_field =
            |get_field: fn(&Self) -> f64| summarize(samples.clone().map(get_field).collect());
        Self {
            late_share: summarize_field(|sample| sample.late_share),
            late_time_per_request_us: summarize_field(|sample| sample.late_time_per_request_us),
            work_rate: summarize_field(|sample| sample.work_rate),
        }
    }

    fn find_median<'a>(samples: impl Iterator<Item = &'a Self> + Clone) -> Self {
        Self::summarize(samples, |values| get_median(values.into_iter()))
    }

    fn find_lower_quartile(samples: &VecDeque<Self>) -> Self {
        Self::summarize(samples.iter(), |mut values| {
            *values.select_nth_unstable_by(samples.len() / 4, f64::total_cmp).1
        })
    }

    /// Returns the evidence, if each request takes `LATE_DISK_LATENCY` longer than on `reference`. Contention adds the
    /// same time to every disk, which lowers their ratio and keeps their difference.
    fn find_excess(self, reference: Self, disk: DiskKey) -> Option<Evidence> {
        let excess_us = self.late_time_per_request_us - reference.late_time_per_request_us;
        self.find_evidence(reference, 1.0, disk).filter(|_| excess_us >= LATE_DISK_LATENCY.as_micros() as f64)
    }

    /// Returns the evidence, if it is late in absolute terms and over `factor` times as late as `reference`.
    fn find_evidence(self, reference: Self, factor: f64, disk: DiskKey) -> Option<Evidence> {
        let Self { late_share, late_time_per_request_us: late_time_us, .. } = self;
        if late_time_us >= MIN_LATE_TIME_PER_REQUEST_US
            && late_time_us > reference.late_time_per_request_us * factor
        {
            let mean_ms = LATE_DISK_LATENCY.as_millis() as u32 + (late_time_us / 1000.0) as u32;
            return Some(Evidence::DiskLatency { mean_ms, disk });
        }
        let percent = (late_share * 100.0).min(100.0) as u8;
        (late_share >= MIN_LATE_DISK_SHARE && late_share > reference.late_share * factor)
            .then_some(Evidence::SlowDisk { percent, disk, backlog_ms: None })
    }
}

#[derive(Default)]
struct DiskHistory {
    /// Of the latest rounds with requests since the node's last verdict.
    samples: VecDeque<Sample>,
    slowest_disk: DiskKey,
    idle_round_count: u32,
    suspicion: Option<Evidence>,
}

#[derive(Default)]
pub(super) struct LateDiskDetector {
    histories: BTreeMap<NodeId, DiskHistory>,
    /// The median disk's lower quartile in each of the latest rounds that measured a disk.
    fleet_quartiles: VecDeque<Sample>,
}

impl LateDiskDetector {
    /// Returns the nodes that are suspected.
    pub fn finish_round(&mut self, cluster: &ClusterState, disks: &[DiskRound]) -> Vec<(NodeId, Evidence)> {
        for disk in disks.iter().filter(|disk| disk.request_count > 0 || disk.late_time_us > 0) {
            let history = self.histories.entry(disk.node).or_default();
            history.samples.drain(..(history.samples.len() + 1).saturating_sub(WINDOW_ROUND_COUNT));
            history.samples.push_back(Sample {
                late_share: disk.late_share,
                late_time_per_request_us: disk.late_time_us as f64 / disk.request_count.max(1) as f64,
                work_rate: disk.work_rate,
            });
            history.idle_round_count = 0;
            if disk.late_time_us > 0 {
                history.slowest_disk = disk.disk;
            }
        }
        // No host waits for a node with a verdict, so its rounds prove nothing.
        for node in cluster.nodes.values() {
            if let Some(verdict) = node.degradation.filter(|verdict| verdict.evidence.is_statistical()) {
                self.histories.insert(
                    node.record.id,
                    DiskHistory { suspicion: Some(verdict.evidence), ..Default::default() },
                );
            }
        }
        self.histories.retain(|id, history| {
            history.idle_round_count += 1;
            history.idle_round_count <= MAX_IDLE_ROUND_COUNT && cluster.nodes.contains_key(id)
        });
        let measured =
            self.histories.iter_mut().filter(|(_, history)| history.samples.len() == WINDOW_ROUND_COUNT);
        let measured = Vec::from_iter(measured.map(|(id, history)| {
            let median = Sample::find_median(history.samples.iter());
            let quartile = Sample::find_lower_quartile(&history.samples);
            (id, history, median, quartile)
        }));
        let reference = Sample::find_median(measured.iter().map(|(_, _, median, _)| median));
        let quartiles = &mut self.fleet_quartiles;
        if measured.is_empty() {
            quartiles.clear();
        } else {
            quartiles.drain(..(quartiles.len() + 1).saturating_sub(QUIET_REFERENCE_ROUND_COUNT));
            quartiles.push_back(Sample::find_median(measured.iter().map(|(.., quartile)| quartile)));
        }
        let quiet_reference =
            Sample::summarize(quartiles.iter(), |values| values.into_iter().fold(f64::INFINITY, f64::min));
        for (id, history, median, quartile) in measured {
            let symptom = cluster.nodes[id].observed.symptom;
            let disk = history.slowest_disk;
            history.suspicion = if symptom.is_some_and(|symptom| symptom.evidence.get_slow_disk().is_some())
                || history.suspicion.is_some()
            {
                (median.find_evidence(reference, CLEARING_FACTOR, disk))
                    .or_else(|| median.find_excess(reference, disk))
                    .or_else(|| quartile.find_evidence(quiet_reference, CLEARING_FACTOR, disk))
            } else {
                (quartile.find_evidence(reference, CURRENT_REFERENCE_FACTOR, disk))
                    .and(quartile.find_evidence(quiet_reference, SUSPICION_FACTOR, disk))
                    .filter(|_| median.work_rate <= reference.work_rate * OVERLOAD_FACTOR)
            };
        }
        self.histories.iter().filter_map(|(id, history)| Some((*id, history.suspicion?))).collect()
    }
}
