//! The memory of a path's worst delay, from which its timeouts follow.

use std::time::Duration;

use crate::Timestamp;

const HALF_LIFE: Duration = Duration::from_secs(120);

/// The longest of the recorded delays, each halved for every `HALF_LIFE` of its age.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeakDelay {
    delay: Duration,
    recorded_at: Timestamp,
}

impl PeakDelay {
    pub fn record_delay(&mut self, now: Timestamp, delay: Duration) {
        if delay > self.get_delay(now) {
            *self = Self { delay, recorded_at: now };
        }
    }

    pub fn get_delay(&self, now: Timestamp) -> Duration {
        self.delay.mul_f64((-now.saturating_sub(self.recorded_at).div_duration_f64(HALF_LIFE)).exp2())
    }
}
