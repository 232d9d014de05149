//! Sizes the egress window as the delivery rate times a target delay.
//!
//! The window is unlimited until a barrier is late. A delay that the window does not cause, as behind another
//! program's traffic or on a long path, becomes part of the target. Otherwise the window would shrink without end.

use std::time::Duration;

use voldrain_types::{PeakDelay, Timestamp};

/// The time for which the node's own bytes may fill its queue.
const TARGET_DELAY: Duration = Duration::from_millis(80);
/// Each signal of a queue that drops packets lowers that time by this factor, down to `MIN_TARGET_DELAY`.
const TARGET_REDUCTION_FACTOR: f64 = 0.75;
pub(super) const MIN_TARGET_DELAY: Duration = Duration::from_millis(30);
/// An unlimited window gets a size at this delay, because a queue that starts to fill overshoots it several times.
const ONSET_DELAY: Duration = Duration::from_millis(50);
pub(super) const UNLIMITED_BYTES: usize = 256 << 20;
/// One sample raises the size to at most this multiple of the part that was in use.
const MAX_GROWTH_FACTOR: usize = 2;
/// The limit ends once the window has had room for `QUIET_DURATION`, with no delay above this. So a stall of a few
/// threads, which looks like the onset of congestion, costs no more than that.
const MAX_QUIET_DELAY: Duration = Duration::from_millis(25);
const QUIET_DURATION: Duration = Duration::from_millis(30);
/// Otherwise the size doubles in this time once no sample has been late for as long.
const DOUBLING_TIME: Duration = Duration::from_millis(400);
/// A delay is not the window's if it outlasts a low rate for this long, and for `TRIAL_ROUND_TRIP_COUNT` round trips.
/// Until then it may come from data that waited in a socket, where barriers overtook it.
const MIN_TRIAL_DURATION: Duration = Duration::from_millis(1500);
const TRIAL_ROUND_TRIP_COUNT: u32 = 4;
/// Divide the smallest size for the least and the most that each waiting volume may have in flight.
const WAITER_DIVISORS: [usize; 2] = [64, 8];
/// A longer delay lowers that amount in proportion.
const MAX_WAITER_DELAY: Duration = Duration::from_millis(500);

/// What the reply to one barrier shows.
#[derive(Clone, Copy, Debug)]
pub(super) struct DeliverySample {
    /// The barrier's round trip.
    pub delay: Duration,
    /// What the node had in flight before the barrier.
    pub flight_bytes: usize,
    /// The window's size at that time.
    pub size_bytes: usize,
    /// The time in which `flight_bytes` were delivered.
    pub delivery_time: Duration,
}

/// Consecutive late samples.
#[derive(Clone, Copy, Debug)]
struct Reduction {
    /// This and the next are those of the first sample.
    bytes_per_second: f64,
    flight_bytes: usize,
    /// Since when the rate has been low, and the shortest delay in that time.
    trial: Option<(Timestamp, Duration)>,
}

#[derive(Debug)]
pub(super) struct WindowSizer {
    size_bytes: usize,
    /// The part of the delay that a smaller window would not remove.
    base_delay: PeakDelay<30>,
    /// What `lower_target` has subtracted from `TARGET_DELAY`.
    target_deficit: PeakDelay<5>,
    reduction: Option<Reduction>,
    /// When the present run of quiet samples began.
    quiet_since: Option<Timestamp>,
    /// When `grow_with_time` continues from.
    growth_start: Timestamp,
}

impl Default for WindowSizer {
    fn default() -> Self {
        Self {
            size_bytes: UNLIMITED_BYTES,
            base_delay: PeakDelay::default(),
            target_deficit: PeakDelay::default(),
            reduction: None,
            quiet_since: None,
            growth_start: Timestamp::ZERO,
        }
    }
}

impl WindowSizer {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    fn get_queue_target(&self, now: Timestamp) -> Duration {
        TARGET_DELAY.saturating_sub(self.target_deficit.get_delay(now))
    }

    /// Returns what a shard may have in flight for each waiting volume, whatever the size, after a round trip of `delay`.
    ///
    /// A delay that the window does not cause and that varies, as under CPU steal, holds the size at `min_bytes`, and one
    /// turn of hundreds of volumes would then take many seconds. Losses show that the node's own bytes are too many.
    pub fn get_bytes_per_waiter(&self, now: Timestamp, delay: Duration, min_bytes: usize) -> usize {
        let loss_share = self.target_deficit.get_delay(now).div_duration_f64(TARGET_DELAY - MIN_TARGET_DELAY);
        let share = MAX_WAITER_DELAY.div_duration_f64(delay).min(1.0) * (1.0 - loss_share).powi(2);
        let [min_bytes, max_bytes] = WAITER_DIVISORS.map(|divisor| min_bytes / divisor);
        ((max_bytes as f64 * share) as usize).max(min_bytes)
    }

    pub fn lower_target(&mut self, now: Timestamp) {
        let target = self.get_queue_target(now).mul_f64(TARGET_REDUCTION_FACTOR).max(MIN_TARGET_DELAY);
        self.target_deficit = PeakDelay::new(now, TARGET_DELAY - target);
    }

    pub fn record_sample(&mut self, now: Timestamp, sample: DeliverySample, min_bytes: usize) {
        let DeliverySample { delay, flight_bytes, delivery_time, .. } = sample;
        let base_delay = self.base_delay.get_delay(now).min(delay);
        self.base_delay = PeakDelay::new(now, base_delay);
        let queue_target = self.get_queue_target(now);
        let target = base_delay + queue_target;
        let bytes_per_second =
            flight_bytes as f64 / delivery_time.max(Duration::from_micros(1)).as_secs_f64();
        let target_bytes = (bytes_per_second * target.as_secs_f64()) as usize;
        tracing::trace!(?sample, ?base_delay, self.size_bytes, "an egress sample");
        let is_quiet = delay <= MAX_QUIET_DELAY.min(queue_target / 2) && flight_bytes < sample.size_bytes;
        self.quiet_since = is_quiet.then(|| self.quiet_since.unwrap_or(now));
        if self.quiet_since.is_some_and(|start| now >= start + QUIET_DURATION) {
            self.size_bytes = UNLIMITED_BYTES;
        }
        let is_onset = self.size_bytes == UNLIMITED_BYTES && delay > base_delay + ONSET_DELAY;
        if delay <= target && !is_onset {
            self.reduction = None;
            let max_bytes = (flight_bytes.min(sample.size_bytes) * MAX_GROWTH_FACTOR).min(UNLIMITED_BYTES);
            self.size_bytes = self.size_bytes.max(target_bytes.min(max_bytes));
            return;
        }
        self.size_bytes = self.size_bytes.min(target_bytes).max(min_bytes);
        self.growth_start = now + DOUBLING_TIME;
        // In the node's own queue a smaller window lowers the delay. In any other it lowers the rate.
        let reduction =
            self.reduction.get_or_insert(Reduction { bytes_per_second, flight_bytes, trial: None });
        if flight_bytes > 2 * min_bytes && bytes_per_second >= reduction.bytes_per_second / 2.0 {
            reduction.trial = None;
            return;
        }
        let (start, min_delay) = reduction.trial.get_or_insert((now, delay));
        *min_delay = delay.min(*min_delay);
        if now > *start + (delay * TRIAL_ROUND_TRIP_COUNT).max(MIN_TRIAL_DURATION) {
            self.base_delay = PeakDelay::new(now, *min_delay);
            self.size_bytes = self.size_bytes.max(reduction.flight_bytes).min(UNLIMITED_BYTES);
            self.reduction = None;
        }
    }

    /// Lifts the limit once the congestion has ended, also if the load is too light to reach it.
    pub fn grow_with_time(&mut self, now: Timestamp) {
        if let Some(duration) = now.checked_sub(self.growth_start) {
            let factor = duration.div_duration_f64(DOUBLING_TIME).exp2();
            self.size_bytes = ((self.size_bytes as f64 * factor) as usize).min(UNLIMITED_BYTES);
            self.growth_start = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_BYTES: usize = 64 << 10;
    const BYTES_PER_SECOND: f64 = 100e6;

    /// Keeps the window full for 30 s, on a path with a queue of its own and `foreign_delay`. Returns the mean share
    /// of `BYTES_PER_SECOND` that it used, and the last delay in that queue.
    fn run_full_window(foreign_delay: Duration) -> (f64, Duration) {
        let (mut sizer, mut now, mut delivered_bytes) = (WindowSizer::default(), Timestamp::ZERO, 0);
        let mut delay = Duration::ZERO;
        while now < Duration::from_secs(30) {
            let size_bytes = sizer.get_size_bytes();
            let flight_bytes = size_bytes.min(64 << 20);
            delay = Duration::from_secs_f64(flight_bytes as f64 / BYTES_PER_SECOND).max(foreign_delay);
            (now, delivered_bytes) = (now + delay, delivered_bytes + flight_bytes);
            sizer.record_sample(
                now,
                DeliverySample { delay, flight_bytes, size_bytes, delivery_time: delay },
                MIN_BYTES,
            );
            sizer.grow_with_time(now);
        }
        (delivered_bytes as f64 / now.as_secs_f64() / BYTES_PER_SECOND, delay - foreign_delay)
    }

    #[test]
    fn own_queue_stays_near_the_target_and_the_path_full() {
        let (share, queue_delay) = run_full_window(Duration::ZERO);
        assert!(share > 0.99 && queue_delay < 2 * TARGET_DELAY, "{share} at {queue_delay:?}");
    }

    #[test]
    fn delay_that_the_window_does_not_cause_leaves_most_of_the_rate() {
        for delay_ms in [60, 120, 200] {
            let (share, _) = run_full_window(Duration::from_millis(delay_ms));
            assert!(share > 0.6, "{share} of the rate at {delay_ms} ms");
        }
    }

    #[test]
    fn one_late_barrier_on_a_fast_network_limits_the_window_for_under_50_ms() {
        let mut sizer = WindowSizer::default();
        for (time_ms, delay_ms) in [(100, 70), (105, 5), (120, 5), (140, 5)] {
            let (delay, size_bytes) = (Duration::from_millis(delay_ms), sizer.get_size_bytes());
            let sample = DeliverySample { delay, flight_bytes: 32 << 10, size_bytes, delivery_time: delay };
            sizer.record_sample(Duration::from_millis(time_ms), sample, MIN_BYTES);
            assert_eq!(sizer.get_size_bytes() == UNLIMITED_BYTES, time_ms == 140);
        }
    }

    #[test]
    fn losses_and_long_delays_lower_the_bytes_of_a_waiting_volume() {
        for (delay_ms, loss_count, expected_bytes) in [(400, 0, 8192), (1000, 0, 4096), (400, 4, 1024)] {
            let mut sizer = WindowSizer::default();
            (0..loss_count).for_each(|_| sizer.lower_target(Timestamp::ZERO));
            let delay = Duration::from_millis(delay_ms);
            assert_eq!(sizer.get_bytes_per_waiter(Timestamp::ZERO, delay, MIN_BYTES), expected_bytes);
        }
    }

    #[test]
    fn limit_ends_within_six_seconds_of_the_last_late_sample() {
        let (mut sizer, delay) = (WindowSizer::default(), Duration::from_secs(1));
        let sample =
            DeliverySample { delay, flight_bytes: 1, size_bytes: UNLIMITED_BYTES, delivery_time: delay };
        sizer.record_sample(delay, sample, MIN_BYTES);
        assert_eq!(sizer.get_size_bytes(), MIN_BYTES);
        sizer.grow_with_time(delay + Duration::from_secs(6));
        assert_eq!(sizer.get_size_bytes(), UNLIMITED_BYTES);
    }
}
