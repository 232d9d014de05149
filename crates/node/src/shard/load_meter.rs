//! Turns the targets' request counts into rates, and reports the rates that changed materially.

use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{Timestamp, VolumeId};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A change is material if it exceeds both this many requests a second and a quarter of the last rate.
const MIN_RATE_CHANGE: u32 = 5;

#[derive(Default)]
pub(super) struct LoadMeter {
    /// The rates above 0 that the controller knows.
    reported_rates: FxHashMap<VolumeId, u32>,
    /// `None` while the shard is idle, so that it needs no timer.
    sample_start: Option<Timestamp>,
}

impl LoadMeter {
    pub fn note_request(&mut self, now: Timestamp) {
        self.sample_start.get_or_insert(now);
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.sample_start.map(|start| start + SAMPLE_INTERVAL)
    }

    /// Makes the next sample report every rate, for a controller that knows none.
    pub fn forget_reported_rates(&mut self) {
        self.reported_rates.clear();
    }

    /// Ends the sample, in which each target had the given number of requests, and returns the changes.
    pub fn finish_sample(
        &mut self,
        now: Timestamp,
        request_counts: impl Iterator<Item = (VolumeId, u64)>,
    ) -> Vec<(VolumeId, u32)> {
        let Some(start) = self.sample_start.take() else { return Vec::new() };
        let previous_rates = std::mem::take(&mut self.reported_rates);
        let mut changes = Vec::new();
        for (volume, request_count) in request_counts {
            let rate = (request_count as f64 / (now - start).as_secs_f64()) as u32;
            let mut reported_rate = previous_rates.get(&volume).copied().unwrap_or(0);
            let change = rate.abs_diff(reported_rate);
            if change > MIN_RATE_CHANGE.max(reported_rate / 4) || (rate == 0 && change > 0) {
                reported_rate = rate;
                changes.push((volume, rate));
            }
            if reported_rate > 0 {
                self.reported_rates.insert(volume, reported_rate);
                self.sample_start = Some(now);
            }
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_material_changes_are_reported_and_an_idle_shard_has_no_timer() {
        let (mut meter, mut changes) = (LoadMeter::default(), Vec::new());
        meter.note_request(Timestamp::ZERO);
        for request_count in [200, 210, 400, 0] {
            let now = meter.get_next_deadline().unwrap();
            changes.extend(meter.finish_sample(now, [(VolumeId(1), request_count)].into_iter()));
        }
        assert_eq!(changes, [(VolumeId(1), 100), (VolumeId(1), 200), (VolumeId(1), 0)]);
        assert_eq!(meter.get_next_deadline(), None);
    }
}
