//! Exponential backoff for state machines, which keep a deadline instead of sleeping.

use std::time::Duration;

/// A retry delay that starts at zero, and with each failure doubles from `MIN_MS` up to `MAX_MS` milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backoff<const MIN_MS: u64, const MAX_MS: u64>(Duration);

impl<const MIN_MS: u64, const MAX_MS: u64> Backoff<MIN_MS, MAX_MS> {
    /// Returns the delay before the next attempt.
    pub fn record_failure(&mut self) -> Duration {
        self.0 = (self.0 * 2).clamp(Duration::from_millis(MIN_MS), Duration::from_millis(MAX_MS));
        self.0
    }

    pub fn reset(&mut self) {
        self.0 = Duration::ZERO;
    }

    pub fn get_delay(self) -> Duration {
        self.0
    }

    pub fn is_at_maximum(self) -> bool {
        self.0 == Duration::from_millis(MAX_MS)
    }
}
