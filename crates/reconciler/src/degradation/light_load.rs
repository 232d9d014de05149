//! Finds a slow disk that has too few requests to be late for much of the time.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::health::LATE_DISK_LATENCY;
use voldrain_types::{NodeId, Timestamp};

use super::Finding;
use super::starvation::{DiskRound, get_median};
use crate::state::Evidence;

/// Shorter than a rollout's settle time, so that a restarted node is judged before the next wave.
const MIN_DURATION: Duration = Duration::from_secs(4);
/// On a quiet disk, a few unrelated latency spikes can be consecutive rounds.
const MIN_ROUND_COUNT: u32 = 8;
pub(super) const MIN_LATE_TIME_PER_REQUEST_US: f64 = 2000.0;
/// In bytes per microsecond. Above it, load may explain the latency.
const MAX_WORK_RATE: f64 = 1.0;
const OUTLIER_FACTOR: f64 = 8.0;
/// Most requests of a disk with a long latency tail are not late, so the last few say nothing about its mean.
const REFERENCE_REQUEST_COUNT: f64 = 64.0;
/// A slow disk may have rounds with only background requests, which are never late.
const MAX_GAP_ROUND_COUNT: u32 = 2;
/// A longer time without requests ends a period. An excluded disk would otherwise fail its probe on old evidence.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);

/// The sums over a node's recent rounds with late requests.
#[derive(Default)]
struct LatePeriod {
    start: Timestamp,
    end: Timestamp,
    round_count: u32,
    gap_round_count: u32,
    late_time_us: f64,
    request_count: f64,
    /// What the same requests would have added on the median disk.
    reference_late_time_us: f64,
}

impl LatePeriod {
    fn is_outlier(&self) -> bool {
        let floor_us = self.request_count * MIN_LATE_TIME_PER_REQUEST_US;
        self.late_time_us >= floor_us.max(self.reference_late_time_us * OUTLIER_FACTOR)
    }
}

#[derive(Default)]
pub(super) struct LightLoadDetector {
    periods: BTreeMap<NodeId, LatePeriod>,
    /// The mean late time of each node's latest requests, and their number. Quiet disks work in different rounds.
    recent_late_times_us: BTreeMap<NodeId, (f64, f64)>,
}

impl LightLoadDetector {
    pub fn retain_nodes(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.periods.retain(|id, _| is_kept(*id));
        self.recent_late_times_us.retain(|id, _| is_kept(*id));
    }

    /// Returns the nodes whose disks are slow in this round.
    pub fn finish_round(
        &mut self,
        now: Timestamp,
        disks: &[DiskRound],
        is_exempt: impl Fn(NodeId) -> bool,
    ) -> Vec<(NodeId, Finding)> {
        let disks = disks.iter().filter(|disk| disk.request_count > 0 || disk.late_time_us > 0);
        for disk in disks.clone() {
            let (mean_us, count) = self.recent_late_times_us.entry(disk.node).or_default();
            let total_count = *count + disk.request_count.max(1) as f64;
            *mean_us = (*mean_us * *count + disk.late_time_us as f64) / total_count;
            *count = total_count.min(REFERENCE_REQUEST_COUNT);
        }
        let median_us = get_median(self.recent_late_times_us.values().map(|(mean_us, _)| *mean_us));
        self.periods.retain(|_, period| now <= period.end + MAX_IDLE_DURATION);
        let mut slow_disks = Vec::new();
        for disk in disks {
            let mut period =
                self.periods.remove(&disk.node).unwrap_or(LatePeriod { start: now, ..LatePeriod::default() });
            period.end = now;
            let is_late = disk.late_time_us > 0;
            period.gap_round_count = if is_late { 0 } else { period.gap_round_count + 1 };
            period.round_count += u32::from(is_late);
            period.late_time_us += disk.late_time_us as f64;
            period.request_count += disk.request_count.max(1) as f64;
            period.reference_late_time_us += median_us * disk.request_count.max(1) as f64;
            if !period.is_outlier()
                || period.gap_round_count > MAX_GAP_ROUND_COUNT
                || disk.work_rate > MAX_WORK_RATE
            {
                continue;
            }
            let is_confirmed = is_late
                && !is_exempt(disk.node)
                && period.round_count >= MIN_ROUND_COUNT
                && now >= period.start + MIN_DURATION;
            let mean_ms = LATE_DISK_LATENCY.as_millis() as u32
                + (period.late_time_us / period.request_count / 1000.0) as u32;
            let evidence = Evidence::DiskLatency { mean_ms, disk: disk.disk };
            let finding =
                if is_confirmed { Finding::Confirmed(evidence) } else { Finding::Suspected(evidence) };
            slow_disks.extend(
                (is_late && period.round_count > MAX_GAP_ROUND_COUNT).then_some((disk.node, finding)),
            );
            if !is_confirmed {
                self.periods.insert(disk.node, period);
            }
        }
        slow_disks
    }
}
