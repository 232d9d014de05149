//! Rounds the targets' request rates for the planner, and reports those that changed materially.
//!
//! The controller adds the rates up for each node. So each rounding error is carried to the next volume,
//! and the sum stays right even if every volume has less than one request a second.

use rustc_hash::FxHashMap;
use voldrain_types::VolumeId;

/// A rate is reported again if it is off by one request a second and by this fraction.
const VOLUME_TOLERANCE: f64 = 0.125;
/// The sum of the reported rates is off by at most one request a second or this fraction.
const SUM_TOLERANCE: f64 = 0.02;

#[derive(Default)]
pub(super) struct LoadMeter {
    /// The rates that the controller knows.
    reported_rates: FxHashMap<VolumeId, u32>,
}

impl LoadMeter {
    /// Makes the next call report every rate, for a controller that knows none.
    pub fn forget_reported_rates(&mut self) {
        self.reported_rates.clear();
    }

    /// Takes the requests a second of every target, and returns the changes to report.
    pub fn update_rates(&mut self, rates: &[(VolumeId, f64)]) -> Vec<(VolumeId, u32)> {
        let previous_rates = std::mem::take(&mut self.reported_rates);
        let max_sum_error = (rates.iter().map(|(_, rate)| rate).sum::<f64>() * SUM_TOLERANCE).max(1.0);
        let (mut changes, mut sum_error) = (Vec::new(), 0.0);
        for &(volume, rate) in rates {
            let previous_rate = previous_rates.get(&volume).copied();
            let is_accurate = |reported_rate: &u32| {
                let error = f64::from(*reported_rate) - rate;
                error.abs() < (rate * VOLUME_TOLERANCE).max(1.0) && (sum_error + error).abs() <= max_sum_error
            };
            let reported_rate = (previous_rate.filter(is_accurate))
                .unwrap_or_else(|| (rate - sum_error).round().clamp(rate.floor(), rate.ceil()) as u32);
            sum_error += f64::from(reported_rate) - rate;
            self.reported_rates.insert(volume, reported_rate);
            if previous_rate != Some(reported_rate) {
                changes.push((volume, reported_rate));
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_rate_and_material_changes_are_reported() {
        let mut meter = LoadMeter::default();
        let rates = [0.0, 0.0, 100.0, 101.0, 200.0, 0.0];
        let changes: Vec<_> =
            rates.into_iter().flat_map(|rate| meter.update_rates(&[(VolumeId(1), rate)])).collect();
        assert_eq!(changes, [0, 100, 200, 0].map(|rate| (VolumeId(1), rate)));
    }

    #[test]
    fn light_loads_add_up_to_their_true_sum() {
        let (mut meter, mut known_rates) = (LoadMeter::default(), FxHashMap::default());
        for rate in [0.1, 0.4, 0.97, 1.5, 20.0, 21.9, 0.0] {
            known_rates.extend(meter.update_rates(&Vec::from_iter((0..120).map(|id| (VolumeId(id), rate)))));
            let (sum, expected_sum) = (f64::from(known_rates.values().sum::<u32>()), rate * 120.0);
            assert!((sum - expected_sum).abs() <= (expected_sum * SUM_TOLERANCE).max(1.0), "{sum} at {rate}");
        }
    }
}
