//! The bytes that one shard may have in flight to one link or disk.
//!
//! The size follows the measured latency, as in delay-based congestion control, so that any number of senders
//! keep a shared disk's queue short without knowing of each other. journal/flow-control.md has the measurements.

use std::ops::Range;
use std::time::Duration;

use voldrain_storage::{LatencyController, LatencyPolicy, LatencyRound, MAX_QUEUE_DELAY};
use voldrain_types::{BLOCK_SIZE, Timestamp};

use super::grants::DEFAULT_GRANT_BYTES;
use super::link_congestion::{CongestionSignal, CongestionWindow};
use super::{CONTENTION_DURATION, Usage};

const MAX_WINDOW_BYTES: usize = 32 << 20;
/// The first size, as a multiple of the smallest.
const INITIAL_FACTOR: usize = 4;
const QUEUE_DELAY_FACTOR: f64 = 1.5;
/// The lowest target beside light requests, and otherwise.
const MIN_CONTENDED_TARGET: Duration = Duration::from_millis(1);
const MIN_TARGET: Duration = Duration::from_millis(50);
/// Heavy requests that are in flight for this long are a sustained load, and not a burst.
const SUSTAINED_DURATION: Duration = Duration::from_millis(100);
const MAX_HEAVY_GAP: Duration = Duration::from_millis(2);
/// Divides the smallest size for a sustained load beside light requests, down to `MIN_LOCAL_BYTES_PER_SECOND`.
const SUSTAINED_DIVISOR: usize = 4;
/// Divides a link's share of a congested network for the length of a part, which is sent on several links at once.
const EGRESS_PART_DIVISOR: usize = 8;
/// Up to this latency, that smaller window would cost more throughput than it gains.
const MIN_SUSTAINED_LATENCY: Duration = Duration::from_micros(2500);
/// The window of this shard's own disk, which all its targets share, allows this rate at any latency up to
/// `MAX_QUEUE_DELAY`. A disk that is slow at a lower rate is kept busy by others, and a smaller window would not help.
const MIN_LOCAL_BYTES_PER_SECOND: f64 = 12e6;
/// The window holds what a stream of bulk writes sends in this time, up to `BULK_FACTOR` times the smallest size. With
/// less its parts would not bypass the log, and the disk would be idle between them. journal/bulk-writes.md has the gain.
const MAX_BULK_DELAY: Duration = Duration::from_millis(20);
const BULK_FACTOR: usize = 8;
/// That time is also at most this multiple of the local disk's latency. A link that is slower than the disks is full
/// with less, and a longer queue would only delay light requests.
const BULK_LATENCY_FACTOR: u32 = 3;
/// A gap in the progress of this many usual latencies leaves a backlog, which gets a fraction of that time to clear.
const LONG_STALL_FACTOR: u32 = 8;
const RECOVERY_DIVISOR: u32 = 2;

/// The part of a window that a request counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// Has room of its own, so that it does not wait for heavy requests to finish.
    Light,
    Heavy,
    /// An entry for a member that the target does not wait for, if it is light or the member has stalled. It
    /// needs no credit.
    Unawaited,
    /// The only write of a volume that has waited long for credit. It has room of its own, which congestion does not
    /// lower, because on a slow disk or link the backlogs of busy volumes hold the rest for seconds.
    Starved,
}

/// With which priority a volume asks for credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    /// Other volumes wait and the scheduler has not ordered this one, so only light requests may pass.
    Unscheduled,
    First,
    /// A volume with less usage is blocked. Half of each window is left to it, because it may need
    /// room in several at once.
    Overtaking,
}

/// The credit that one request holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Charge {
    pub class: Class,
    pub cost_bytes: usize,
    pub sent_at: Timestamp,
}

impl Charge {
    pub(super) fn new(now: Timestamp, class: Class, length_bytes: usize) -> Self {
        Self { class, cost_bytes: length_bytes.max(BLOCK_SIZE), sent_at: now }
    }
}

/// The measurements of one round, which ends when a request that was sent in it finishes.
#[derive(Default)]
struct Round {
    start: Timestamp,
    latency_sum: Duration,
    sample_count: u32,
    max_heavy_bytes: usize,
    has_refused: bool,
}

pub(crate) struct Window {
    min_bytes: usize,
    /// The limit on heavy requests, as `min_bytes` is on light ones. The last one admitted may exceed it.
    controller: LatencyController,
    /// The receiver's limit on light and heavy requests together. `None` for this shard's own disk.
    pub granted_bytes: Option<usize>,
    /// Lowers `granted_bytes` while the node's network is congested.
    pub(super) egress_limit_bytes: usize,
    pub(super) congestion: CongestionWindow,
    /// By `Class`.
    in_flight_bytes: [usize; 4],
    round: Round,
    /// The mean latencies of the last two rounds, oldest first.
    pub(super) round_latencies: [Duration; 2],
    last_progress_at: Timestamp,
    /// Until then the receiver may be working off what has queued up during a stall.
    pub(super) recovery_end: Timestamp,
    /// The latest period with heavy requests in flight, apart from gaps up to `MAX_HEAVY_GAP`.
    heavy_period: Range<Timestamp>,
    bulk_usage: Usage,
    /// The moving average of the time for which the window holds bulk writes.
    bulk_delay: Duration,
    contended_until: Timestamp,
    /// Until when the window counts as the bottleneck of some volume's writes.
    saturated_until: Timestamp,
    /// When a request last finished after more than `MAX_QUEUE_DELAY`.
    late_at: Timestamp,
    /// Members that are not awaited have fallen too far behind. Cleared when they have nothing in flight.
    pub is_overflowing: bool,
}

impl Window {
    pub(super) fn new(min_bytes: usize, is_remote: bool) -> Self {
        Self {
            min_bytes,
            controller: LatencyController::new(min_bytes * INITIAL_FACTOR),
            granted_bytes: is_remote.then_some(DEFAULT_GRANT_BYTES),
            egress_limit_bytes: usize::MAX,
            congestion: CongestionWindow::new(min_bytes),
            in_flight_bytes: [0; 4],
            round: Round::default(),
            round_latencies: Default::default(),
            last_progress_at: Timestamp::ZERO,
            recovery_end: Timestamp::ZERO,
            heavy_period: Range::default(),
            bulk_usage: Usage::default(),
            bulk_delay: Duration::ZERO,
            contended_until: Timestamp::ZERO,
            saturated_until: Timestamp::ZERO,
            late_at: Timestamp::ZERO,
            is_overflowing: false,
        }
    }

    /// Lowers the latency target for a while, because light requests queue behind this window's.
    pub fn mark_contended(&mut self, now: Timestamp) {
        self.contended_until = now + CONTENTION_DURATION;
    }

    /// Records that a part of a bulk write is sent, which is a write of at least the smallest size.
    pub fn record_bulk_part(&mut self, now: Timestamp, length_bytes: usize, local_latency: Duration) {
        self.bulk_usage.add_request(now, length_bytes);
        let delay = (local_latency * BULK_LATENCY_FACTOR).min(MAX_BULK_DELAY);
        self.bulk_delay = (self.bulk_delay * 15 + delay) / 16;
    }

    /// Records that a write waits for this window.
    pub fn mark_saturated(&mut self, now: Timestamp) {
        self.saturated_until = now + CONTENTION_DURATION;
    }

    /// Returns the latency that the window itself maintains while writes wait for it, and otherwise zero.
    pub fn get_standing_latency(&self, now: Timestamp) -> Duration {
        if now < self.saturated_until { MIN_TARGET } else { Duration::ZERO }
    }

    /// Returns the length of the parts in which a longer write is sent. Two fit in the window, so that one is
    /// transferred while the other is logged. Each part waits for a turn of the disk and a round trip, so a starved
    /// volume's are limited only by the grant, and under congestion by the smallest window.
    pub fn get_part_bytes(&self, class: Class) -> usize {
        let small_grant = self.granted_bytes.filter(|granted_bytes| *granted_bytes < DEFAULT_GRANT_BYTES);
        let limit_bytes = match class {
            Class::Starved => self.granted_bytes.unwrap_or(usize::MAX),
            _ => small_grant.unwrap_or(usize::MAX).min(self.controller.get_size_bytes()),
        };
        let is_reduced = self.controller.get_size_bytes() < self.min_bytes;
        let unit_bytes = (self.min_bytes / if is_reduced { SUSTAINED_DIVISOR } else { 1 })
            .next_multiple_of(2 * BLOCK_SIZE);
        let egress_bytes =
            self.granted_bytes.map_or(usize::MAX, |_| self.egress_limit_bytes) / EGRESS_PART_DIVISOR;
        let min_egress_bytes = self.min_bytes / (2 * SUSTAINED_DIVISOR);
        let min_congested_bytes = if class == Class::Starved { self.min_bytes } else { 0 };
        let congested_bytes = egress_bytes.max(min_egress_bytes).min(self.congestion.get_part_bytes());
        ((limit_bytes / unit_bytes).max(1) * (unit_bytes / 2))
            .min(congested_bytes.max(min_congested_bytes).next_multiple_of(BLOCK_SIZE))
    }

    pub(super) fn record_congestion(&mut self, now: Timestamp, signal: CongestionSignal) {
        self.congestion.record_congestion(now, signal, self.in_flight_bytes.iter().sum());
    }

    /// Returns the class in which there is room for a request of `class`, if there is one.
    pub fn find_room(&mut self, class: Class, turn: Turn) -> Option<Class> {
        let [light_bytes, heavy_bytes, _, starved_bytes] = self.in_flight_bytes;
        let divisor = if turn == Turn::Overtaking { 2 } else { 1 };
        let granted_bytes = self.granted_bytes.map_or(usize::MAX, |grant| grant.min(self.egress_limit_bytes));
        // Light requests get at most a quarter of the grant and heavy ones the rest, so neither starves the other.
        if class == Class::Light
            && light_bytes < self.min_bytes.min(granted_bytes / 4)
            && self.congestion.has_room(light_bytes + heavy_bytes, 1)
        {
            return Some(Class::Light);
        }
        if turn == Turn::Unscheduled {
            return None;
        }
        let max_starved_bytes =
            self.granted_bytes.map_or(usize::MAX, |grant| grant.min(self.min_bytes * INITIAL_FACTOR));
        if class == Class::Starved && starved_bytes < max_starved_bytes {
            return Some(Class::Starved);
        }
        if heavy_bytes + starved_bytes >= (granted_bytes - granted_bytes / 4) / divisor
            || !self.congestion.has_room(heavy_bytes + starved_bytes + light_bytes, divisor)
        {
            return None;
        }
        let has_room = heavy_bytes < self.controller.get_size_bytes() / divisor;
        self.round.has_refused |= !has_room;
        has_room.then_some(Class::Heavy)
    }

    /// Records that the receiver works on what is in flight.
    pub fn record_progress(&mut self, now: Timestamp) {
        self.last_progress_at = now;
    }

    /// Returns whether a request has finished late after `start`, or `None` if none has finished since.
    pub fn was_late_since(&self, start: Timestamp) -> Option<bool> {
        (self.last_progress_at > start).then_some(self.late_at > start)
    }

    pub(super) fn get_stall_start(&self) -> Option<Timestamp> {
        (self.in_flight_bytes != [0; 4]).then_some(self.last_progress_at)
    }

    pub(super) fn add_charge(&mut self, charge: Charge, is_unawaited_over_limit: bool) {
        self.last_progress_at = self.get_stall_start().unwrap_or(charge.sent_at);
        if self.in_flight_bytes[Class::Heavy as usize] == 0
            && charge.sent_at > self.heavy_period.end + MAX_HEAVY_GAP
        {
            self.heavy_period = charge.sent_at..charge.sent_at;
        }
        self.in_flight_bytes[charge.class as usize] += charge.cost_bytes;
        let [_, heavy_bytes, unawaited_bytes, _] = self.in_flight_bytes;
        self.round.max_heavy_bytes = self.round.max_heavy_bytes.max(heavy_bytes);
        self.is_overflowing |= is_unawaited_over_limit
            && unawaited_bytes > self.granted_bytes.unwrap_or(self.controller.get_size_bytes());
    }

    pub(super) fn remove_charge(&mut self, charge: Charge, finished_at: Option<Timestamp>) {
        self.in_flight_bytes[charge.class as usize] -= charge.cost_bytes;
        self.is_overflowing &= self.in_flight_bytes[Class::Unawaited as usize] > 0;
        let Some(now) = finished_at else { return };
        let flight_bytes = self.in_flight_bytes.iter().sum::<usize>() + charge.cost_bytes;
        self.congestion.record_delivery(
            now,
            now.saturating_sub(charge.sent_at),
            charge.cost_bytes,
            flight_bytes,
        );
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_progress_at, now));
        if gap > self.round_latencies[0].max(self.round_latencies[1]) * LONG_STALL_FACTOR {
            self.recovery_end = self.recovery_end.max(now + gap / RECOVERY_DIVISOR);
        }
        if charge.class == Class::Heavy {
            self.heavy_period.end = now;
        }
        if now > charge.sent_at + MAX_QUEUE_DELAY {
            self.late_at = now;
        }
        self.round.latency_sum += now.saturating_sub(charge.sent_at);
        self.round.sample_count += 1;
        if charge.sent_at > self.round.start {
            self.finish_round(now);
        }
    }

    fn finish_round(&mut self, now: Timestamp) {
        let max_heavy_bytes = self.in_flight_bytes[Class::Heavy as usize];
        let round =
            std::mem::replace(&mut self.round, Round { start: now, max_heavy_bytes, ..Round::default() });
        let latency = round.latency_sum / round.sample_count;
        self.round_latencies = [self.round_latencies[1], latency];
        let is_contended = now < self.contended_until;
        let is_sustained = self.heavy_period.end >= self.heavy_period.start + SUSTAINED_DURATION;
        let min_bytes = match is_contended && is_sustained {
            true if latency > MIN_SUSTAINED_LATENCY => self.min_bytes / SUSTAINED_DIVISOR,
            true => self.min_bytes.min(self.controller.get_size_bytes()),
            false => self.min_bytes,
        };
        let min_rate_bytes =
            (latency.min(MAX_QUEUE_DELAY).as_secs_f64() * MIN_LOCAL_BYTES_PER_SECOND) as usize;
        let min_rate_bytes = min_rate_bytes.min(self.granted_bytes.map_or(usize::MAX, |_| self.min_bytes));
        // Each sender has its own rate, so the queue of all of them together is as long as that of one.
        let bulk_bytes = (self.bulk_usage.get_bytes_per_second(now) * self.bulk_delay.as_secs_f64()) as usize;
        let policy = LatencyPolicy {
            min_bytes: min_bytes.max(min_rate_bytes).max(bulk_bytes.min(self.min_bytes * BULK_FACTOR)),
            max_bytes: MAX_WINDOW_BYTES,
            step_bytes: min_bytes / 4,
            queue_delay_factor: QUEUE_DELAY_FACTOR,
            min_target: if is_contended { MIN_CONTENDED_TARGET } else { MIN_TARGET },
        };
        let has_limited_work = round.max_heavy_bytes > 0;
        let is_unloaded = !has_limited_work && !is_contended;
        let round =
            LatencyRound { latency, is_unloaded, has_limited_work, has_reached_limit: round.has_refused };
        self.controller.adjust_size(&policy, round);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_BYTES: usize = 256 << 10;

    #[test]
    fn starved_volume_has_bounded_room_in_a_full_window() {
        let mut window = Window::new(MIN_BYTES, true);
        for class in [Class::Heavy, Class::Light, Class::Starved] {
            assert_eq!(window.find_room(class, Turn::First), Some(class));
            window.add_charge(Charge::new(Timestamp::ZERO, class, DEFAULT_GRANT_BYTES), false);
            assert_eq!(window.find_room(class, Turn::First), None);
        }
    }

    #[test]
    fn bulk_writes_beside_light_requests_keep_what_they_send_in_the_bulk_delay() {
        for (interval_ms, local_ms, expected_bytes) in
            [(1, 9, MIN_BYTES * BULK_FACTOR), (4, 9, MIN_BYTES * 5), (4, 2, MIN_BYTES * 3 / 2)]
        {
            let (mut window, interval) = (Window::new(MIN_BYTES, true), Duration::from_millis(interval_ms));
            let mut now = Duration::from_millis(1);
            let light_charge = Charge::new(now, Class::Light, BLOCK_SIZE);
            window.add_charge(light_charge, false);
            now += Duration::from_micros(100);
            window.remove_charge(light_charge, Some(now));
            for _ in 0..2000 {
                window.mark_contended(now);
                window.record_bulk_part(now, 2 * MIN_BYTES, Duration::from_millis(local_ms));
                let charge = Charge::new(now + Duration::from_nanos(1), Class::Heavy, MIN_BYTES);
                window.add_charge(charge, false);
                now += interval * 2;
                window.remove_charge(charge, Some(now));
            }
            let size_bytes = window.controller.get_size_bytes();
            assert!(size_bytes.abs_diff(expected_bytes) < expected_bytes / 50, "{size_bytes} bytes");
        }
    }

    #[test]
    fn only_a_sustained_load_beside_light_requests_gets_less_than_the_smallest_size() {
        for (is_contended, gap_ms, expected_bytes) in [
            (true, 1, MIN_BYTES / SUSTAINED_DIVISOR),
            (true, 10, MIN_BYTES),
            (false, 1, MIN_BYTES * INITIAL_FACTOR),
        ] {
            let (mut window, mut now) = (Window::new(MIN_BYTES, true), Timestamp::ZERO);
            for index in 0..100 {
                now += Duration::from_millis(gap_ms);
                if is_contended {
                    window.mark_contended(now);
                }
                let charge = Charge::new(now, Class::Heavy, BLOCK_SIZE);
                window.add_charge(charge, false);
                now += Duration::from_millis(if index == 0 { 1 } else { 5 });
                window.remove_charge(charge, Some(now));
            }
            assert_eq!(window.controller.get_size_bytes(), expected_bytes);
        }
    }
}
