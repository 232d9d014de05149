//! The memory of a path's worst delay, from which its timeouts follow.

use std::time::Duration;

use crate::Timestamp;

/// A value is common if one node in this many has had it, and at least two.
const NODES_PER_COMMON_VALUE: usize = 10;

/// The longest of the recorded delays, each halved for every `HALF_LIFE_S` seconds of its age.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeakDelay<const HALF_LIFE_S: u64 = 120> {
    delay: Duration,
    recorded_at: Timestamp,
}

/// Follows a queue, which is gone seconds after its load. The default half-life is for stalls that recur.
pub type RecentDelay = PeakDelay<5>;

impl<const HALF_LIFE_S: u64> PeakDelay<HALF_LIFE_S> {
    pub fn new(now: Timestamp, delay: Duration) -> Self {
        Self { delay, recorded_at: now }
    }

    pub fn record_delay(&mut self, now: Timestamp, delay: Duration) {
        if delay > self.get_delay(now) {
            *self = Self::new(now, delay);
        }
    }

    pub fn get_delay(&self, now: Timestamp) -> Duration {
        let age = now.saturating_sub(self.recorded_at);
        self.delay.mul_f64((-age.as_secs_f64() / HALF_LIFE_S as f64).exp2())
    }
}

/// Returns the largest of `values`, one for each node, that is common. One faulty node does not raise it.
pub fn find_common_value<T: Copy + Default + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let rank = (values.len() / NODES_PER_COMMON_VALUE).max(2);
    values.len().checked_sub(rank).map_or_else(T::default, |index| *values.select_nth_unstable(index).1)
}
