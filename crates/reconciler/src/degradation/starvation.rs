//! Finds a disk that is always late and does little, however noisy or overloaded the fleet is.
//!
//! Load makes a late node do more than the others, so no exemption applies to this evidence.

use std::collections::BTreeMap;

use voldrain_types::{DiskKey, NodeId};

const MIN_LATE_SHARE: f64 = 0.9;
/// Of the median node's work in the same rounds.
const MAX_WORK_SHARE: f64 = 0.5;
const ROUND_COUNT: u32 = 5;
/// A throttled disk may still move many bytes in few requests. After this many rounds, `LONG_MAX_WORK_SHARE` counts
/// too, if the median disk was late for at most `MAX_MEDIAN_LATE_SHARE` of them.
const LONG_ROUND_COUNT: u32 = 12;
const LONG_MAX_WORK_SHARE: f64 = 1.5;
const MAX_MEDIAN_LATE_SHARE: f64 = 0.6;
const MIN_NODE_COUNT: usize = 4;

/// A node that had work in a round.
pub(super) struct DiskRound {
    pub node: NodeId,
    pub disk: DiskKey,
    pub late_share: f64,
    pub work_rate: f64,
    pub late_time_us: u64,
    pub request_count: u64,
}

/// The sums over a node's consecutive late rounds.
#[derive(Default)]
struct LatePeriod {
    round_count: u32,
    work_rate: f64,
    median_work_rate: f64,
    median_late_share: f64,
}

impl LatePeriod {
    fn is_starved(&self) -> bool {
        let is_fleet_fast = self.median_late_share <= MAX_MEDIAN_LATE_SHARE * f64::from(self.round_count);
        let max_share = if self.round_count >= LONG_ROUND_COUNT && is_fleet_fast {
            LONG_MAX_WORK_SHARE
        } else {
            MAX_WORK_SHARE
        };
        self.round_count >= ROUND_COUNT && self.work_rate < self.median_work_rate * max_share
    }
}

#[derive(Default)]
pub(super) struct StarvationDetector(BTreeMap<NodeId, LatePeriod>);

pub(crate) fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or_default()
}

impl StarvationDetector {
    /// Returns the disks that are found in this round.
    pub fn finish_round<'a>(&mut self, disks: &'a [DiskRound]) -> Vec<&'a DiskRound> {
        let mut periods = std::mem::take(&mut self.0);
        let median_late_share = get_median(disks.iter().map(|disk| disk.late_share));
        if disks.len() < MIN_NODE_COUNT || median_late_share >= MIN_LATE_SHARE {
            return Vec::new();
        }
        let median_work_rate = get_median(disks.iter().map(|disk| disk.work_rate));
        let mut starved_disks = Vec::new();
        for disk in disks.iter().filter(|disk| disk.late_share >= MIN_LATE_SHARE) {
            let mut period = periods.remove(&disk.node).unwrap_or_default();
            period.round_count += 1;
            period.work_rate += disk.work_rate;
            period.median_work_rate += median_work_rate;
            period.median_late_share += median_late_share;
            if period.is_starved() {
                starved_disks.push(disk);
            } else if period.round_count < LONG_ROUND_COUNT {
                self.0.insert(disk.node, period);
            }
        }
        starved_disks
    }
}
