//! Limits the rate of the host's commands while a queue of its own machine refuses their packets.
//!
//! TCP sends at least one segment in each round trip, so hundreds of connections keep a short queue full. A connection
//! that has timed out then loses every attempt, for as long as the others are busy. A rate holds nothing that a stalled
//! node could keep. A segment that is lost elsewhere is no signal, because random loss would then throttle the host.
//! journal/dropping-queues.md has the measurements.

use std::time::Duration;

use voldrain_types::{BLOCK_SIZE, Timestamp};

const PERIOD: Duration = Duration::from_millis(500);
/// TCP copes with a queue that is shorter than this round trip, because its timeouts are short too.
const MIN_QUEUE_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A refusal within this time after a reduction may be of data that a socket already held.
const MIN_REDUCTION_INTERVAL: Duration = Duration::from_millis(900);
const REDUCTION_FACTOR: f64 = 0.7;
const MIN_BYTES_PER_SECOND: f64 = 128e3;
/// Each period adds this much, so that the hosts of one machine converge on equal rates.
const STEP_BYTES_PER_SECOND: f64 = 6e3;
/// It also adds a fraction of the rate. That is the cube of the time since the last reduction divided by this, up to 1.
const DOUBLING_DELAY: Duration = Duration::from_secs(12);
/// The limit ends at this multiple of the rate that the host uses, once `RECOVERY_DELAY` has passed without a reduction.
const MAX_RATE_FACTOR: f64 = 4.0;
const RECOVERY_DELAY: Duration = Duration::from_secs(5);
/// An idle host may send what the rate allows in this time at once.
const MAX_BURST_DURATION: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Period {
    start: Timestamp,
    command_bytes: usize,
    has_refusal: bool,
}

#[derive(Default)]
pub(super) struct HostRateLimit {
    /// Of reads and writes together. `None` while the host has no limit.
    bytes_per_second: Option<f64>,
    next_send_at: Timestamp,
    period: Period,
    /// The moving average of the periods.
    used_bytes_per_second: f64,
    reduced_at: Timestamp,
}

impl HostRateLimit {
    /// Returns when the next command may be sent, or `None` without a limit.
    pub fn get_send_time(&self) -> Option<Timestamp> {
        self.bytes_per_second.map(|_| self.next_send_at)
    }

    pub fn record_command(&mut self, now: Timestamp, transfer_bytes: usize) {
        let cost_bytes = transfer_bytes.max(BLOCK_SIZE);
        self.period.command_bytes += cost_bytes;
        if let Some(rate) = self.bytes_per_second {
            let start = self.next_send_at.max(now.saturating_sub(MAX_BURST_DURATION));
            self.next_send_at = start + Duration::from_secs_f64(cost_bytes as f64 / rate);
        }
    }

    pub fn record_refusal(&mut self) {
        self.period.has_refusal = true;
    }

    /// Adjusts the rate once in each period. `round_trip` is the recent peak that many nodes have in common.
    pub fn adjust_rate(&mut self, now: Timestamp, round_trip: Duration) {
        if now < self.period.start + PERIOD {
            return;
        }
        let period = std::mem::replace(&mut self.period, Period { start: now, ..Period::default() });
        let used_rate = period.command_bytes as f64 / (now - period.start).as_secs_f64();
        self.used_bytes_per_second = (self.used_bytes_per_second + used_rate) / 2.0;
        let (previous_rate, quiet_time) = (self.bytes_per_second, now - self.reduced_at);
        if period.has_refusal && round_trip >= MIN_QUEUE_ROUND_TRIP && quiet_time >= MIN_REDUCTION_INTERVAL {
            let rate = previous_rate.unwrap_or(f64::MAX).min(self.used_bytes_per_second.max(used_rate));
            self.bytes_per_second = Some((rate * REDUCTION_FACTOR).max(MIN_BYTES_PER_SECOND));
            self.reduced_at = now;
        } else if let Some(rate) = previous_rate {
            let growth = quiet_time.div_duration_f64(DOUBLING_DELAY).powi(3).min(1.0);
            let is_unused = now >= self.next_send_at && rate > self.used_bytes_per_second * MAX_RATE_FACTOR;
            self.bytes_per_second = (!is_unused || quiet_time < RECOVERY_DELAY)
                .then_some(rate * (1.0 + growth) + STEP_BYTES_PER_SECOND);
        }
        // A large command at a low rate must not hold the host after the rate has grown.
        let ratio = previous_rate.zip(self.bytes_per_second).map_or(0.0, |(previous, rate)| previous / rate);
        self.next_send_at = now + self.next_send_at.saturating_sub(now).mul_f64(ratio);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 100 MB/s in commands of 100 KB for `period_count` periods, of which the first `refusal_count` have a
    /// refusal. Returns the rate limit after that.
    fn offer_commands(period_count: u32, refusal_count: u32, round_trip: Duration) -> Option<f64> {
        let mut limit = HostRateLimit::default();
        for time_ms in 1..=(PERIOD * period_count).as_millis() as u64 {
            let now = Duration::from_millis(time_ms);
            if limit.get_send_time().is_none_or(|time| time <= now) {
                limit.record_command(now, 100_000);
            }
            if now <= PERIOD * refusal_count {
                limit.record_refusal();
            }
            limit.adjust_rate(now, round_trip);
        }
        limit.bytes_per_second
    }

    #[test]
    fn only_refusals_beside_a_long_round_trip_lower_the_rate() {
        assert_eq!(offer_commands(4, 0, MIN_QUEUE_ROUND_TRIP), None);
        assert_eq!(offer_commands(4, 4, MIN_QUEUE_ROUND_TRIP / 2), None);
        assert_eq!(offer_commands(2, 2, MIN_QUEUE_ROUND_TRIP), Some(100e6 * REDUCTION_FACTOR));
        assert_eq!(offer_commands(60, 60, MIN_QUEUE_ROUND_TRIP), Some(MIN_BYTES_PER_SECOND));
    }

    #[test]
    fn smallest_limit_ends_within_18_s_of_the_last_refusal() {
        assert_eq!(offer_commands(96, 60, MIN_QUEUE_ROUND_TRIP), None);
    }
}
