//! Keeps a disk suspected for as long as it is late in most rounds, so that a rollout does not go on beside it.
//!
//! The other detectors need a disk to stand out by far in consecutive rounds, so on a noisy fleet their findings come
//! and go. The absence of a finding is no evidence of health. This one uses quantiles over seconds, which noise and
//! stalls hardly move. It leads to no verdict.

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
/// A suspected disk is cleared once its median round is at most this many times as late as that of the median disk.
const CLEARING_FACTOR: f64 = 2.0;
/// Any other disk is suspected if three in four of its rounds exceed this factor.
const SUSPICION_FACTOR: f64 = 3.0;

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
pub(super) struct LateDiskDetector(BTreeMap<NodeId, DiskHistory>);

impl LateDiskDetector {
    /// Returns the nodes that are suspected.
    pub fn finish_round(&mut self, cluster: &ClusterState, disks: &[DiskRound]) -> Vec<(NodeId, Evidence)> {
        for disk in disks.iter().filter(|disk| disk.request_count > 0 || disk.late_time_us > 0) {
            let history = self.0.entry(disk.node).or_default();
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
                self.0.insert(
                    node.record.id,
                    DiskHistory { suspicion: Some(verdict.evidence), ..Default::default() },
                );
            }
        }
        self.0.retain(|id, history| {
            history.idle_round_count += 1;
            history.idle_round_count <= MAX_IDLE_ROUND_COUNT && cluster.nodes.contains_key(id)
        });
        let measured = self.0.iter_mut().filter(|(_, history)| history.samples.len() == WINDOW_ROUND_COUNT);
        let (measured, medians): (Vec<_>, Vec<_>) = measured
            .map(|(id, history)| {
                let median = Sample::find_median(history.samples.iter());
                ((id, history), median)
            })
            .unzip();
        let reference = Sample::find_median(medians.iter());
        for ((id, history), median) in measured.into_iter().zip(medians) {
            let symptom = cluster.nodes[id].observed.symptom;
            let disk = history.slowest_disk;
            history.suspicion = if symptom.is_some_and(|symptom| symptom.evidence.get_slow_disk().is_some())
                || history.suspicion.is_some()
            {
                median.find_evidence(reference, CLEARING_FACTOR, disk)
            } else {
                (Sample::find_lower_quartile(&history.samples).find_evidence(
                    reference,
                    SUSPICION_FACTOR,
                    disk,
                ))
                .filter(|_| median.work_rate <= reference.work_rate * OVERLOAD_FACTOR)
            };
        }
        self.0.iter().filter_map(|(id, history)| Some((*id, history.suspicion?))).collect()
    }
}
