//! Finds a disk that is always late and does little, however noisy or overloaded the fleet is.
//!
//! Load makes a late node do more than the others, so no exemption applies to this evidence.

use std::collections::BTreeMap;

use voldrain_types::NodeId;

const MIN_LATE_SHARE: f64 = 0.9;
/// Of the median node's work in the same rounds.
const MAX_WORK_SHARE: f64 = 0.5;
const ROUND_COUNT: u32 = 5;
const MIN_NODE_COUNT: usize = 4;

/// A node that had work in a round.
pub(super) struct DiskRound {
    pub node: NodeId,
    pub late_share: f64,
    pub work_rate: f64,
}

/// The sums over a node's consecutive late rounds.
#[derive(Default)]
struct LatePeriod {
    round_count: u32,
    work_rate: f64,
    median_work_rate: f64,
}

#[derive(Default)]
pub(super) struct StarvationDetector(BTreeMap<NodeId, LatePeriod>);

pub(super) fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or_default()
}

impl StarvationDetector {
    /// Returns the disks that are found in this round.
    pub fn finish_round<'a>(&mut self, disks: &'a [DiskRound]) -> Vec<&'a DiskRound> {
        let mut periods = std::mem::take(&mut self.0);
        if disks.len() < MIN_NODE_COUNT
            || get_median(disks.iter().map(|disk| disk.late_share)) >= MIN_LATE_SHARE
        {
            return Vec::new();
        }
        let median_work_rate = get_median(disks.iter().map(|disk| disk.work_rate));
        let mut starved_disks = Vec::new();
        for disk in disks.iter().filter(|disk| disk.late_share >= MIN_LATE_SHARE) {
            let mut period = periods.remove(&disk.node).unwrap_or_default();
            period.round_count += 1;
            period.work_rate += disk.work_rate;
            period.median_work_rate += median_work_rate;
            if period.round_count < ROUND_COUNT {
                self.0.insert(disk.node, period);
            } else if period.work_rate < period.median_work_rate * MAX_WORK_SHARE {
                starved_disks.push(disk);
            }
        }
        starved_disks
    }
}
