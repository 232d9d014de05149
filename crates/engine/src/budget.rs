//! The budget of one disk for background work.
//!
//! Optional work may start one window of bytes in each mean latency of host requests. So a host request finds about
//! that much ahead of it on any disk, and the rate falls as soon as latency rises.
//!
//! The window follows the tail of that latency. A request is *late* if it exceeds the p99 of the unloaded disk by more
//! than an allowance. The window grows while less than 1% of the requests are late, and shrinks while more are.

use std::time::Duration;

use voldrain_storage::Urgency;
use voldrain_types::Timestamp;

use crate::latency_histogram::LatencyHistogram;

/// A request costs its size and this much, for the device's work on each request.
const REQUEST_COST_BYTES: u64 = 16 << 10;
/// Rates are in cost bytes a second.
const MIN_RATE: f64 = 16e6;
const INITIAL_RATE: f64 = 128e6;
const MAX_RATE: f64 = 8e9;
const MIN_WINDOW_BYTES: f64 = 64.0 * 1024.0;
const INITIAL_WINDOW_BYTES: f64 = 256.0 * 1024.0;
const MAX_WINDOW_BYTES: f64 = 16.0 * 1024.0 * 1024.0;
/// The growth of the window in a round without a late request.
const WINDOW_GROWTH_RATIO: f64 = 1.1;
/// The lowest ratio of one round. A rare stall, which has another cause, makes most of its round late.
const MIN_WINDOW_RATIO: f64 = 0.7;
/// The weight of one request in the latency that sets the rate. A queue would build up faster than a round ends.
const RECENT_LATENCY_WEIGHT: f64 = 0.25;
/// A lower mean latency does not raise the rate.
const MIN_MEAN_LATENCY: Duration = Duration::from_micros(100);
/// The share of requests above the unloaded tail.
const TAIL_SHARE: f64 = 0.01;
/// The share of requests that may be late, by `HostRequestKind`. The bound is on writes, and the few reads of a round
/// would otherwise hold the window down on a disk whose latency has a long tail of its own.
const MAX_LATE_SHARES: [f64; 2] = [0.04, 0.01];
/// Hosts' write p99 may rise by 2 ms or by a half. They wait for the slowest of three disks, and for event loops before
/// a write reaches a store, so each disk's allowance is a part of that.
const MIN_ALLOWANCE: Duration = Duration::from_micros(1200);
const ALLOWANCE_FRACTION: f64 = 0.4;
/// Writeback outlasts the copies that cause it, so these first rounds without optional work do not count as unloaded.
const SETTLING_ROUND_COUNT: u32 = 2;
/// After this many loaded rounds, a probe measures the unloaded latency again at `MIN_RATE`.
const PROBE_INTERVAL_ROUND_COUNT: u32 = 120;
/// A round at the smallest window counts as this many, because its late requests may have another cause.
const MIN_WINDOW_ROUND_WEIGHT: u32 = 6;
const PROBE_ROUND_COUNT: u32 = SETTLING_ROUND_COUNT + 4;
/// Deferrable work gets this fraction of the rate, less what other optional work uses.
const DEFERRABLE_SHARE: f64 = 0.75;
/// The unused budget of this time, and at most one window, may be spent at once.
const MAX_BURST_DURATION: Duration = Duration::from_millis(1);
/// How far writeback may delay other background work.
const MAX_DEBT: Duration = Duration::from_millis(20);
/// How far other optional work may delay deferrable work.
const MAX_DEFERRAL: Duration = Duration::from_millis(500);
const ROUND_DURATION: Duration = Duration::from_millis(50);
const MIN_ROUND_SAMPLES: u32 = 4;
/// The weight of one round in a moving average.
const SMOOTHING_WEIGHT: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostRequestKind {
    Read,
    LogWrite,
}

/// The latency of one kind of host request.
#[derive(Default)]
struct LatencyMeter {
    /// The device's latencies as logarithms of seconds, on which a few outliers have little effect.
    logarithm_sum: f64,
    sample_count: u32,
    smoothed_logarithm: Option<f64>,
    /// The waits of hosts on the unloaded disk, and in this round.
    unloaded_waits: LatencyHistogram,
    round_waits: LatencyHistogram,
}

impl LatencyMeter {
    /// Starts the next round once this one has `MIN_ROUND_SAMPLES` samples, and returns its share of late waits.
    fn finish_round(&mut self, is_unloaded: bool) -> Option<f64> {
        if self.sample_count < MIN_ROUND_SAMPLES {
            return None;
        }
        let mean =
            std::mem::take(&mut self.logarithm_sum) / f64::from(std::mem::take(&mut self.sample_count));
        let smoothed = self.smoothed_logarithm.get_or_insert(mean);
        *smoothed += (mean - *smoothed) * SMOOTHING_WEIGHT;
        let waits = std::mem::take(&mut self.round_waits);
        if is_unloaded {
            self.unloaded_waits.merge_samples(&waits);
        }
        let tail = self.unloaded_waits.find_tail_latency(TAIL_SHARE);
        Some(waits.get_share_above(tail + tail.mul_f64(ALLOWANCE_FRACTION).max(MIN_ALLOWANCE)))
    }
}

/// The cost of the requests that have started since `start`.
#[derive(Default)]
struct Round {
    start: Timestamp,
    optional_bytes: u64,
    writeback_bytes: u64,
    /// The part of the budget that they have used. A copy of scattered blocks causes ten times its cost in writeback.
    paced_duration: Duration,
}

pub struct Budget {
    window_bytes: f64,
    /// A moving average over the last few host requests, as the logarithm of seconds.
    recent_logarithm: Option<f64>,
    /// The budget is the sum of these two. So writeback above its recent average displaces optional work.
    optional_rate: f64,
    writeback_rate: f64,
    /// The time by which the work that has started is paid for.
    paid_until: Timestamp,
    /// The same for the optional work alone, at `DEFERRABLE_SHARE` of `optional_rate`.
    deferred_until: Timestamp,
    /// The time from which one request may start whatever the debt, so that `MIN_RATE` is guaranteed.
    guaranteed_at: Timestamp,
    pub last_host_request: Option<Timestamp>,
    round: Round,
    /// The consecutive rounds in which optional work had at most `MIN_RATE`.
    unloaded_round_count: u32,
    /// The other rounds since the unloaded latency was last measured.
    loaded_round_count: u32,
    meters: [LatencyMeter; 2],
}

impl Budget {
    pub fn new() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            recent_logarithm: None,
            optional_rate: INITIAL_RATE,
            writeback_rate: 0.0,
            paid_until: Timestamp::ZERO,
            deferred_until: Timestamp::ZERO,
            guaranteed_at: Timestamp::ZERO,
            last_host_request: None,
            round: Round::default(),
            unloaded_round_count: 0,
            loaded_round_count: 0,
            meters: Default::default(),
        }
    }

    pub fn get_mean_latency(&self, kind: HostRequestKind) -> Option<Duration> {
        self.meters[kind as usize]
            .smoothed_logarithm
            .map(|logarithm| Duration::from_secs_f64(logarithm.exp()))
    }

    /// Applies while hosts use the disk.
    pub fn get_start_time(&self, now: Timestamp, urgency: Urgency) -> Timestamp {
        let start_time = self.paid_until.min(self.guaranteed_at).max(now);
        match urgency {
            Urgency::Immediate => now,
            Urgency::Normal => start_time,
            Urgency::Deferrable => start_time.max(self.deferred_until),
        }
    }

    /// Records the device's `latency` for one request that hosts wait for.
    pub fn record_host_request(&mut self, now: Timestamp, kind: HostRequestKind, latency: Duration) {
        self.last_host_request = self.last_host_request.max(Some(now));
        let (meter, logarithm) = (&mut self.meters[kind as usize], latency.as_secs_f64().max(1e-6).ln());
        meter.logarithm_sum += logarithm;
        meter.sample_count += 1;
        if now >= self.round.start + ROUND_DURATION {
            self.finish_round(now);
        }
        let recent = self.recent_logarithm.get_or_insert(logarithm);
        *recent += (logarithm - *recent) * RECENT_LATENCY_WEIGHT;
        let rate = self.window_bytes / recent.exp().max(MIN_MEAN_LATENCY.as_secs_f64());
        self.optional_rate = if self.is_probing() { MIN_RATE } else { rate.clamp(MIN_RATE, MAX_RATE) };
    }

    /// Records that `request_count` requests of hosts have waited up to `wait` in the store.
    pub fn record_host_wait(&mut self, kind: HostRequestKind, wait: Duration, request_count: u32) {
        self.meters[kind as usize].round_waits.add_samples(wait, request_count);
    }

    pub fn charge_optional_work(&mut self, now: Timestamp, size_bytes: u64) {
        let cost_bytes = size_bytes + REQUEST_COST_BYTES;
        let get_duration = |rate: f64| Duration::from_secs_f64(cost_bytes as f64 / rate);
        self.round.optional_bytes += cost_bytes;
        self.spend(now, cost_bytes);
        self.guaranteed_at = now + get_duration(MIN_RATE);
        let start = self.deferred_until.max(self.get_burst_start(now));
        self.deferred_until =
            (start + get_duration(self.optional_rate * DEFERRABLE_SHARE)).min(now + MAX_DEFERRAL);
    }

    pub fn charge_writeback(&mut self, now: Timestamp, size_bytes: u64) {
        self.round.writeback_bytes += size_bytes + REQUEST_COST_BYTES;
        self.spend(now, size_bytes + REQUEST_COST_BYTES);
    }

    fn spend(&mut self, now: Timestamp, cost_bytes: u64) {
        let start = self.paid_until.max(self.get_burst_start(now));
        let duration =
            Duration::from_secs_f64(cost_bytes as f64 / (self.optional_rate + self.writeback_rate));
        self.round.paced_duration += duration;
        self.paid_until = (start + duration).min(now + MAX_DEBT.max(duration));
    }

    fn get_burst_start(&self, now: Timestamp) -> Timestamp {
        now.saturating_sub(
            Duration::from_secs_f64(self.window_bytes / self.optional_rate).min(MAX_BURST_DURATION),
        )
    }

    fn is_probing(&self) -> bool {
        self.loaded_round_count >= PROBE_INTERVAL_ROUND_COUNT
    }

    fn finish_round(&mut self, now: Timestamp) {
        let optional_rate = self.round.optional_bytes as f64 / (now - self.round.start).as_secs_f64();
        let is_unloaded = self.is_probing() || optional_rate < MIN_RATE / 2.0;
        let is_settled = is_unloaded && self.unloaded_round_count >= SETTLING_ROUND_COUNT;
        let late_ratios = (self.meters.iter_mut().zip(MAX_LATE_SHARES))
            .filter_map(|(meter, max_share)| Some(meter.finish_round(is_settled)? / max_share));
        let Some(late_ratio) = late_ratios.reduce(f64::max) else { return };
        let round = std::mem::replace(&mut self.round, Round { start: now, ..Round::default() });
        let get_rate = |byte_count: u64| byte_count as f64 / (now - round.start).as_secs_f64();
        self.writeback_rate += (get_rate(round.writeback_bytes) - self.writeback_rate) * SMOOTHING_WEIGHT;
        if is_unloaded {
            self.unloaded_round_count = self.unloaded_round_count.saturating_add(1);
            if self.unloaded_round_count >= PROBE_ROUND_COUNT {
                self.loaded_round_count = 0;
            }
            return;
        }
        // The logarithm of the window integrates the error, so the late share averages its limit.
        let ratio = WINDOW_GROWTH_RATIO.powf(1.0 - late_ratio).max(MIN_WINDOW_RATIO);
        if ratio < 1.0 || round.paced_duration > (now - round.start) / 2 {
            self.window_bytes = (self.window_bytes * ratio).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        }
        self.unloaded_round_count = 0;
        self.loaded_round_count +=
            if self.window_bytes == MIN_WINDOW_BYTES { MIN_WINDOW_ROUND_WEIGHT } else { 1 };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::Disk;

    /// Runs a host request in each millisecond of `milliseconds`, and as much background work as the
    /// budget allows. `get_latency_micros` takes the time and the background bytes of the last
    /// millisecond. Returns the background bytes a second.
    fn run_load(
        disk: &Disk,
        milliseconds: Range<u64>,
        mut get_latency_micros: impl FnMut(u64, u64) -> u64,
    ) -> u64 {
        let (mut total_bytes, mut last_bytes) = (0, 0);
        for millisecond in milliseconds.clone() {
            let (now, latency) =
                (Duration::from_millis(millisecond), get_latency_micros(millisecond, last_bytes));
            disk.record_host_request(now, HostRequestKind::Read, Duration::from_micros(latency));
            last_bytes = 0;
            while disk.get_start_time(now, Urgency::Normal) <= now {
                disk.charge_optional_work(now, 16 << 10);
                last_bytes += 32 << 10;
            }
            total_bytes += last_bytes;
        }
        total_bytes * 1000 / (milliseconds.end - milliseconds.start)
    }

    #[test]
    fn budget_settles_below_the_rate_that_hosts_feel() {
        let disk = Disk::new();
        for (index, limit_bytes) in (0..).zip([400_000, 70_000, 400_000]) {
            let get_latency = |_, bytes| if bytes > limit_bytes { 5000 } else { 500 };
            run_load(&disk, index * 10_000..index * 10_000 + 5000, get_latency);
            let rate = run_load(&disk, index * 10_000 + 5000..(index + 1) * 10_000, get_latency);
            assert!((limit_bytes * 400..limit_bytes * 1100).contains(&rate), "{rate} for {limit_bytes}");
        }
    }

    /// Runs 20 s of random host writes and unlimited background work on a device with one queue, which transfers
    /// `bandwidth` bytes a second. Returns the share of that which the work gets, and the hosts' p99.
    fn run_queueing_device(bandwidth: f64, base_latency: Duration, urgency: Urgency) -> (f64, Duration) {
        const COPY_BYTES: u64 = 128 << 10;
        let (disk, mut random) = (Disk::new(), SmallRng::seed_from_u64(1));
        let (mut busy_until, mut copied_bytes, mut latencies) = (Duration::ZERO, 0, Vec::new());
        let mut pending_writes = VecDeque::new();
        for step in 0..1_000_000 {
            let now = Duration::from_micros(20 * step);
            let mut transfer = |size_bytes: u64| {
                busy_until = busy_until.max(now) + Duration::from_secs_f64(size_bytes as f64 / bandwidth);
                busy_until + base_latency
            };
            if step == 0 || random.random_bool(0.1) {
                pending_writes.push_back((now, transfer(4096)));
            }
            while let Some((start, _)) = pending_writes.pop_front_if(|(_, end)| *end <= now) {
                disk.record_host_writes(now - start, 1);
                disk.record_host_request(now, HostRequestKind::LogWrite, now - start);
                latencies.push(now - start);
            }
            if now > Duration::from_secs(1) && disk.get_start_time(now, urgency) <= now {
                disk.charge_optional_work(now, COPY_BYTES);
                transfer(COPY_BYTES);
                copied_bytes += COPY_BYTES;
            }
        }
        latencies.sort_unstable();
        (copied_bytes as f64 / 19.0 / bandwidth, latencies[latencies.len() * 99 / 100])
    }

    #[test]
    fn copies_use_most_of_the_spare_bandwidth_and_raise_the_p99_within_its_bound() {
        for (bandwidth, base_micros) in [(3e9, 100), (1e9, 1000), (3e8, 500), (1e9, 10_000)] {
            for urgency in [Urgency::Normal, Urgency::Deferrable] {
                let base_latency = Duration::from_micros(base_micros);
                let (share, p99) = run_queueing_device(bandwidth, base_latency, urgency);
                let max_p99 = base_latency + (base_latency / 2).max(Duration::from_millis(2));
                assert!(
                    share > 0.7 && p99 <= max_p99,
                    "{urgency:?}: {share} of {bandwidth} bytes a second, and a p99 of {p99:?} for {base_latency:?}"
                );
            }
        }
    }

    #[test]
    fn latency_that_background_work_does_not_cause_leaves_the_budget_high() {
        let (disk, mut random) = (Disk::new(), SmallRng::seed_from_u64(1));
        run_load(&disk, 0..1000, |_, _| 20);
        // As on a machine whose CPUs are overloaded: episodes of 20 ms with very different latencies.
        let mut latency = 0;
        let mut get_latency = |millisecond: u64, _| {
            if millisecond.is_multiple_of(20) {
                latency = 100 << random.random_range(0..7);
            }
            latency
        };
        run_load(&disk, 1000..10_000, &mut get_latency);
        let rate = run_load(&disk, 10_000..30_000, &mut get_latency);
        assert!(rate > 8 * MIN_RATE as u64, "{rate} bytes a second");
    }

    #[test]
    fn writeback_displaces_other_work_without_starving_it() {
        let disk = Disk::new();
        let rate = run_load(&disk, 0..1000, |millisecond, _| {
            disk.charge_writeback(Duration::from_millis(millisecond), 100 << 20);
            200
        });
        assert!((MIN_RATE / 2.0..MIN_RATE * 1.1).contains(&(rate as f64)), "{rate} bytes a second");
    }
}
