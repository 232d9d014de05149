//! The congestion window of one link.
//!
//! The egress window sees only a queue that all of a node's packets pass. The inbound queue of a peer is filled by
//! senders that do not know of each other, and TCP keeps several segments of each in flight whatever it loses. So each
//! sender halves its window when the link is congested, and raises it a little in each round trip. Hundreds of senders
//! can overflow a queue with one part each, so the size can fall below a part, and the link then pauses between parts.
//! journal/link-congestion.md has the measurements.

use std::time::Duration;

use voldrain_types::health::LATE_ROUND_TRIP_TIME;
use voldrain_types::{BLOCK_SIZE, Timestamp};

/// The latency that a new limit assumes, and the longest from which a pause follows.
const INITIAL_LATENCY: Duration = Duration::from_millis(150);
/// One signal may be a stall of the peer, so only a second one within this time sets a limit.
const SIGNAL_LIFETIME: Duration = Duration::from_secs(1);
/// The size doubles in each round trip once there has been no signal for this long, and while entries are not late.
const RECOVERY_DELAY: Duration = Duration::from_secs(2);
/// Divides `ReplicationConfig::min_window_bytes` for the shortest part of a write.
const MIN_PART_DIVISOR: usize = 32;
/// Divides that part for the smallest size.
const MIN_SIZE_DIVISOR: usize = 4;
/// Divides `ReplicationConfig::min_window_bytes` for the size below which only losses lower it. A delay may have another
/// cause, such as the peer's CPU, and would then hold the window at its smallest size.
const MIN_LOSSLESS_SIZE_DIVISOR: usize = 16;
/// A round trip adds at most this fraction of the size, and of two shortest parts.
const GROWTH_DIVISOR: usize = 8;
/// An entry raises the minimum latency by at most this fraction.
const LATENCY_GROWTH_DIVISOR: u32 = 8;
/// The limit ends at this multiple of `ReplicationConfig::min_window_bytes`, unless more is in flight.
const MAX_SIZE_FACTOR: usize = 2;

/// Packets from `sent_at` on were late, or lost.
#[derive(Clone, Copy)]
pub(crate) struct CongestionSignal {
    pub sent_at: Timestamp,
    pub is_loss: bool,
}

pub(super) struct CongestionWindow {
    /// `ReplicationConfig::min_window_bytes`.
    unit_bytes: usize,
    /// `None` while the link is not congested.
    size_bytes: Option<usize>,
    signaled_at: Option<Timestamp>,
    /// The recent minimum of the entries' latencies, which excludes retransmissions.
    latency: Duration,
    /// Until then nothing is sent, because the last entry was longer than the size. `Credits` clears it.
    pub resumes_at: Option<Timestamp>,
}

impl CongestionWindow {
    pub fn new(min_window_bytes: usize) -> Self {
        Self {
            unit_bytes: min_window_bytes,
            size_bytes: None,
            signaled_at: None,
            latency: INITIAL_LATENCY,
            resumes_at: None,
        }
    }

    fn get_min_part_bytes(&self) -> usize {
        (self.unit_bytes / MIN_PART_DIVISOR).next_multiple_of(BLOCK_SIZE)
    }

    /// Returns whether a request may be sent beside `flight_bytes`, if it may use a `divisor`th of the size.
    pub fn has_room(&self, flight_bytes: usize, divisor: usize) -> bool {
        self.size_bytes
            .is_none_or(|size_bytes| self.resumes_at.is_none() && flight_bytes < size_bytes / divisor)
    }

    /// Returns the length of the parts in which a longer write is sent.
    pub fn get_part_bytes(&self) -> usize {
        self.size_bytes.map_or(usize::MAX, |size_bytes| {
            (size_bytes / 2 / BLOCK_SIZE * BLOCK_SIZE).max(self.get_min_part_bytes())
        })
    }

    /// Ignores a signal about packets from before the last signal, which had no chance to show its effect.
    pub fn record_congestion(&mut self, now: Timestamp, signal: CongestionSignal, flight_bytes: usize) {
        let CongestionSignal { sent_at, is_loss } = signal;
        if self.signaled_at.is_some_and(|time| sent_at < time) {
            return;
        }
        let is_repeated = self.signaled_at.replace(now).is_some_and(|time| sent_at < time + SIGNAL_LIFETIME);
        if is_repeated || self.size_bytes.is_some() {
            let min_part_bytes = self.get_min_part_bytes();
            let used_bytes = self.size_bytes.unwrap_or(usize::MAX).min(flight_bytes.max(min_part_bytes));
            let min_bytes = match is_loss {
                true => min_part_bytes / MIN_SIZE_DIVISOR,
                false => {
                    (self.unit_bytes / MIN_LOSSLESS_SIZE_DIVISOR).min(self.size_bytes.unwrap_or(usize::MAX))
                }
            };
            self.size_bytes = Some((used_bytes / 2).max(min_bytes));
        }
    }

    /// Records that an entry of `cost_bytes` has become durable after `latency`, with `flight_bytes` before that.
    pub fn record_delivery(
        &mut self,
        now: Timestamp,
        latency: Duration,
        cost_bytes: usize,
        flight_bytes: usize,
    ) {
        let min_part_bytes = self.get_min_part_bytes();
        let Some(size_bytes) = &mut self.size_bytes else { return };
        self.latency =
            latency.min(self.latency + self.latency / LATENCY_GROWTH_DIVISOR + Duration::from_millis(1));
        let is_expired = self.signaled_at.is_none_or(|time| now > time + RECOVERY_DELAY);
        if is_expired || latency < LATE_ROUND_TRIP_TIME {
            *size_bytes += cost_bytes;
        } else if flight_bytes >= *size_bytes {
            let step_bytes = (*size_bytes).min(2 * min_part_bytes) / GROWTH_DIVISOR;
            *size_bytes += step_bytes * cost_bytes.min(*size_bytes) / *size_bytes;
        }
        if cost_bytes.min(min_part_bytes) > *size_bytes {
            let idle_ratio = cost_bytes.min(min_part_bytes) as f64 / *size_bytes as f64 - 1.0;
            self.resumes_at = Some(now + self.latency.min(INITIAL_LATENCY).mul_f64(idle_ratio));
        }
        if *size_bytes > self.unit_bytes * MAX_SIZE_FACTOR && *size_bytes > 2 * flight_bytes {
            self.size_bytes = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIT_BYTES: usize = 256 << 10;
    const ROUND_TRIP: Duration = Duration::from_millis(100);

    /// Returns a window after `count` signals, one in each round trip, and the time of the last.
    fn signal_congestion(count: u32) -> (CongestionWindow, Timestamp) {
        let mut window = CongestionWindow::new(UNIT_BYTES);
        (0..count).for_each(|index| {
            window.record_congestion(
                ROUND_TRIP * (index + 1),
                CongestionSignal { sent_at: ROUND_TRIP * index, is_loss: true },
                UNIT_BYTES,
            )
        });
        (window, ROUND_TRIP * count)
    }

    #[test]
    fn size_halves_once_in_each_round_trip_from_the_second_signal_on() {
        for (count, expected_bytes) in
            [(1, None), (2, Some(UNIT_BYTES / 2)), (3, Some(UNIT_BYTES / 4)), (20, Some(2048))]
        {
            let (mut window, now) = signal_congestion(count);
            window.record_congestion(
                now,
                CongestionSignal { sent_at: now - ROUND_TRIP / 2, is_loss: true },
                UNIT_BYTES,
            );
            assert_eq!(window.size_bytes, expected_bytes);
        }
    }

    #[test]
    fn delay_without_loss_leaves_two_parts_in_flight() {
        let mut window = CongestionWindow::new(UNIT_BYTES);
        for index in 0..20 {
            let signal = CongestionSignal { sent_at: ROUND_TRIP * index, is_loss: false };
            window.record_congestion(ROUND_TRIP * (index + 1), signal, UNIT_BYTES);
        }
        assert_eq!((window.size_bytes, window.get_part_bytes()), (Some(16 << 10), 8 << 10));
    }

    #[test]
    fn size_below_one_part_pauses_the_link() {
        let (mut window, now) = signal_congestion(20);
        window.record_delivery(now, ROUND_TRIP, window.get_part_bytes(), window.get_part_bytes());
        assert!(window.resumes_at > Some(now + ROUND_TRIP * 2) && !window.has_room(0, 1));
    }

    #[test]
    fn limit_ends_after_prompt_entries_or_without_signals() {
        for (delay, latency, is_limit_expected) in [
            (Duration::ZERO, Duration::from_millis(2), false),
            (Duration::ZERO, ROUND_TRIP, true),
            (RECOVERY_DELAY * 2, ROUND_TRIP, false),
        ] {
            let (mut window, now) = signal_congestion(20);
            (0..17).for_each(|_| window.record_delivery(now + delay, latency, 32 << 10, 32 << 10));
            assert_eq!(window.size_bytes.is_some(), is_limit_expected);
        }
    }
}
