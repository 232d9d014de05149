//! How long a node must be silent before the host reports it.

use std::time::Duration;

use voldrain_types::Timestamp;

const MIN_THRESHOLD: Duration = Duration::from_millis(400);
const MAX_THRESHOLD: Duration = Duration::from_secs(2);
const ROUND_TRIP_MULTIPLE: u32 = 3;
const HALF_LIFE: Duration = Duration::from_secs(30);

/// Follows the slowest recent answer of one node, so that a noisy link gets slower detection.
#[derive(Clone, Copy, Debug, Default)]
pub struct SilenceThreshold {
    peak_round_trip: Duration,
    measured_at: Timestamp,
}

impl SilenceThreshold {
    fn get_decayed_peak(&self, now: Timestamp) -> Duration {
        let half_life_count = (now - self.measured_at).as_secs() / HALF_LIFE.as_secs();
        self.peak_round_trip / (1 << half_life_count.min(31))
    }

    /// Records that a Keep Alive was answered after `round_trip`.
    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: Duration) {
        let round_trip = round_trip.min(MAX_THRESHOLD);
        if round_trip >= self.get_decayed_peak(now) {
            *self = Self { peak_round_trip: round_trip, measured_at: now };
        }
    }

    /// Returns the time after which an unanswered Keep Alive means that the node is silent.
    pub fn get_duration(&self, now: Timestamp) -> Duration {
        (self.get_decayed_peak(now) * ROUND_TRIP_MULTIPLE).clamp(MIN_THRESHOLD, MAX_THRESHOLD)
    }

    /// Whether recent answers were so prompt that the threshold is at its minimum.
    pub(super) fn is_minimal(&self, now: Timestamp) -> bool {
        self.get_duration(now) == MIN_THRESHOLD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threshold_follows_a_slow_answer_within_its_bounds_and_decays() {
        let get_time = |time_s| Timestamp::ZERO + Duration::from_secs(time_s);
        let mut threshold = SilenceThreshold::default();
        threshold.record_round_trip(get_time(1), Duration::from_millis(1));
        assert_eq!(threshold.get_duration(get_time(1)), MIN_THRESHOLD);
        threshold.record_round_trip(get_time(2), Duration::from_millis(400));
        threshold.record_round_trip(get_time(3), Duration::from_millis(1));
        let durations_ms =
            [3, 32, 62, 9999].map(|time_s| threshold.get_duration(get_time(time_s)).as_millis());
        assert_eq!(durations_ms, [1200, 600, 400, 400]);
        threshold.record_round_trip(get_time(9999), Duration::from_secs(60));
        assert_eq!(threshold.get_duration(get_time(9999)), MAX_THRESHOLD);
    }
}
