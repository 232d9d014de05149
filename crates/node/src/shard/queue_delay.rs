//! Measures how long barriers wait in queues, from which the send intervals of the shard's connections follow.

use std::time::Duration;

use voldrain_types::Timestamp;

/// An estimate without a newer sample is discarded after this time.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
/// The shard's estimate changes by `STEP_FACTOR` once in this time.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
const STEP_FACTOR: f64 = 1.25;
/// The estimate is the delay that all but this fraction of the samples exceed, so jitter alone does not raise it.
const QUANTILE_DIVISOR: u32 = 4;
/// With larger sends on average the queue is one of bytes, which fewer packets would not shorten.
const MAX_MEAN_SEND_BYTES: usize = 32 << 10;
const MIN_ESTIMATE: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Default)]
enum TimedBarrier {
    #[default]
    None,
    Queued(u64),
    Sent(u64, Timestamp),
}

/// Times one barrier of an outbound link at a time. It starts when the socket takes the barrier, so that pacing does
/// not measure itself.
#[derive(Default)]
pub(super) struct LinkDelayMeter {
    barrier: TimedBarrier,
    min_round_trip: Option<Duration>,
    last_delays: [Duration; 2],
    measured_at: Timestamp,
}

impl LinkDelayMeter {
    pub fn record_barrier(&mut self, number: u64) {
        if matches!(self.barrier, TimedBarrier::None) {
            self.barrier = TimedBarrier::Queued(number);
        }
    }

    pub fn record_send(&mut self, now: Timestamp) {
        if let TimedBarrier::Queued(number) = self.barrier {
            self.barrier = TimedBarrier::Sent(number, now);
        }
    }

    /// Returns the queueing delay if barrier `number` was timed, and an earlier one shows the delay without a queue.
    pub fn record_reply(&mut self, now: Timestamp, number: u64) -> Option<Duration> {
        let TimedBarrier::Sent(timed_number, sent_at) = self.barrier else { return None };
        if number < timed_number {
            return None;
        }
        let round_trip = now - sent_at;
        let is_first = self.min_round_trip.is_none();
        let min_round_trip = self.min_round_trip.map_or(round_trip, |minimum| minimum.min(round_trip));
        let delay = round_trip - min_round_trip;
        *self = Self {
            barrier: TimedBarrier::None,
            min_round_trip: Some(min_round_trip),
            last_delays: [self.last_delays[1], delay],
            measured_at: now,
        };
        (!is_first).then_some(delay)
    }
}

/// Follows a low quantile of the delays of all links. A slow peer gives few samples, and a stall few steps.
#[derive(Default)]
pub(super) struct ShardDelayMeter {
    estimate: Duration,
    has_small_sends: bool,
    /// The least delays of the last steps.
    min_delays: [Duration; 3],
    stepped_at: Timestamp,
    /// This and the following count since `stepped_at`.
    sample_count: u32,
    lower_sample_count: u32,
    min_delay: Option<Duration>,
    max_delay: Duration,
    send_count: usize,
    sent_bytes: usize,
}

impl ShardDelayMeter {
    pub fn record_send(&mut self, byte_count: usize) {
        self.send_count += 1;
        self.sent_bytes += byte_count;
    }

    pub fn record_delay(&mut self, now: Timestamp, delay: Duration) {
        self.sample_count += 1;
        self.lower_sample_count += u32::from(delay < self.estimate);
        let min_delay = *self.min_delay.insert(self.min_delay.map_or(delay, |minimum| minimum.min(delay)));
        self.max_delay = self.max_delay.max(delay);
        if now < self.stepped_at + STEP_INTERVAL {
            return;
        }
        let has_small_sends = self.sent_bytes <= self.send_count * MAX_MEAN_SEND_BYTES;
        let min_delays = [self.min_delays[1], self.min_delays[2], min_delay];
        // A queue that fills can grow by a second in each second, which steps alone would not catch up with.
        let standing_delay = min_delays.into_iter().fold(min_delay, Duration::min);
        let estimate = match has_small_sends && self.lower_sample_count * QUANTILE_DIVISOR < self.sample_count
        {
            true => self.get_delay(now).max(MIN_ESTIMATE).mul_f64(STEP_FACTOR).max(standing_delay),
            false => self.get_delay(now).div_f64(STEP_FACTOR),
        };
        *self = Self {
            estimate: estimate.min(self.max_delay),
            has_small_sends,
            min_delays,
            stepped_at: now,
            ..Self::default()
        };
    }

    pub fn get_delay(&self, now: Timestamp) -> Duration {
        if now < self.stepped_at + SAMPLE_LIFETIME { self.estimate } else { Duration::ZERO }
    }

    /// Returns more than `get_delay` if the queue is at the link's peer. One late reply shows a stall, and two show a
    /// queue. Half of their delay counts, because two samples overestimate a low quantile.
    pub fn get_link_delay(&self, now: Timestamp, link: &LinkDelayMeter) -> Duration {
        let is_valid = self.has_small_sends && now < link.measured_at + SAMPLE_LIFETIME;
        let own_delay =
            if is_valid { link.last_delays[0].min(link.last_delays[1]) / 2 } else { Duration::ZERO };
        own_delay.max(self.get_delay(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a sample and a send of `send_bytes` in each millisecond of `times_ms`, and returns the estimate.
    fn record_delays(
        meter: &mut ShardDelayMeter,
        times_ms: std::ops::Range<u64>,
        send_bytes: usize,
        get_delay_ms: impl Fn(u64) -> u64,
    ) -> u128 {
        for time_ms in times_ms.clone() {
            meter.record_send(send_bytes);
            meter.record_delay(Duration::from_millis(time_ms), Duration::from_millis(get_delay_ms(time_ms)));
        }
        meter.get_delay(Duration::from_millis(times_ms.end)).as_millis()
    }

    #[test]
    fn estimate_follows_a_standing_queue_and_ends_with_it() {
        let mut meter = ShardDelayMeter::default();
        assert_eq!(record_delays(&mut meter, 0..80, 100, |_| 20), 20);
        assert_eq!(meter.get_delay(Duration::from_secs(2)), Duration::ZERO);
        assert_eq!(record_delays(&mut meter, 80..130, 100, |_| 0), 0);
    }

    #[test]
    fn jitter_a_short_stall_and_a_queue_of_large_sends_give_no_estimate() {
        let estimate_ms = |end_ms, send_bytes, get_delay_ms: fn(u64) -> u64| {
            record_delays(&mut ShardDelayMeter::default(), 0..end_ms, send_bytes, get_delay_ms)
        };
        assert_eq!(estimate_ms(2000, 100, |time_ms| time_ms % 3 * 20), 0);
        assert_eq!(estimate_ms(50, 100, |_| 500), 0);
        assert_eq!(estimate_ms(2000, 128 << 10, |_| 20), 0);
    }

    #[test]
    fn link_delay_omits_the_path_the_hold_and_a_single_late_reply() {
        let (mut link, mut number) = (LinkDelayMeter::default(), 0);
        let shard = ShardDelayMeter { has_small_sends: true, ..Default::default() };
        let delays_ms = [5, 45, 5, 25, 45].map(|round_trip_ms| {
            number += 2;
            let sent_at = Duration::from_secs(number);
            let now = sent_at + Duration::from_millis(round_trip_ms);
            link.record_barrier(number);
            link.record_barrier(number + 1);
            link.record_send(sent_at);
            assert_eq!(link.record_reply(sent_at, number - 1), None);
            assert_eq!(link.record_reply(now, number).is_some(), number > 2);
            shard.get_link_delay(now, &link).as_millis()
        });
        assert_eq!(delays_ms, [0, 0, 0, 0, 10]);
    }
}
