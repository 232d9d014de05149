//! Pauses and latencies.
//!
//! A pause is a span in which a request was due and none of its kind completed. A request's clock
//! starts when it was due. A pause counts in full in every phase that it overlaps. A request that is
//! dropped from a backlog stays due until the next completion of its kind, so dropping shortens no pause.

use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::machine_usage::MachineCounters;

/// Latency is recorded separately for this many groups of volumes.
pub const GROUP_COUNT: usize = 4;

pub const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

pub const TIMELINE_INTERVAL: Duration = Duration::from_millis(100);

pub fn convert_to_microseconds(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

/// Measures the pauses of one kind of request on one volume.
#[derive(Debug, Default)]
pub struct PauseMeter {
    outstanding_count: u32,
    has_dropped_request: bool,
    /// The start of the current pause, or the last completion if nothing is outstanding.
    pause_start: Option<Instant>,
}

impl PauseMeter {
    /// Returns the start of the pause that has not ended, if a request is due.
    pub fn get_open_pause_start(&self) -> Option<Instant> {
        self.pause_start.filter(|_| self.outstanding_count > 0 || self.has_dropped_request)
    }

    fn open_pause(&mut self, due: Instant) {
        self.pause_start = self.get_open_pause_start().or(self.pause_start.max(Some(due)));
    }

    pub fn begin_request(&mut self, due: Instant) {
        self.open_pause(due);
        self.outstanding_count += 1;
    }

    pub fn drop_request(&mut self, due: Instant) {
        self.open_pause(due);
        self.has_dropped_request = true;
    }

    /// Forgets the dropped requests of a workload that has ended.
    pub fn clear_backlog(&mut self) {
        self.has_dropped_request = false;
    }

    /// Returns the start of the pause that ends at `now`.
    pub fn complete_request(&mut self, now: Instant) -> Instant {
        self.outstanding_count -= 1;
        self.has_dropped_request = false;
        self.pause_start.replace(now).unwrap_or(now)
    }
}

/// Microseconds, to 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are supported"))
    }
}

impl From<Vec<(u64, u64)>> for LatencyHistogram {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        counts.into_iter().for_each(|(value_us, count)| histogram.record_many(value_us, count));
        histogram
    }
}

impl From<LatencyHistogram> for Vec<(u64, u64)> {
    fn from(histogram: LatencyHistogram) -> Self {
        histogram.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl LatencyHistogram {
    pub fn record_many(&mut self, value_us: u64, count: u64) {
        self.0.record_n(value_us.min(u32::MAX.into()), count).expect("the histogram resizes itself");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns the number of values above `limit`.
    pub fn count_above(&self, limit: Duration) -> u64 {
        let steps =
            self.0.iter_recorded().filter(|step| u128::from(step.value_iterated_to()) > limit.as_micros());
        steps.map(|step| step.count_at_value()).sum()
    }

    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl<'a> FromIterator<&'a LatencyHistogram> for LatencyHistogram {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(histograms: I) -> Self {
        let mut total = Self::default();
        histograms.into_iter().for_each(|histogram| total.merge(histogram));
        total
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Quantiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl std::fmt::Display for Quantiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(formatter, "p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, p99.9 {p999_ms:.1} ms, max {max_ms:.1} ms")
    }
}

impl From<&LatencyHistogram> for Quantiles {
    fn from(histogram: &LatencyHistogram) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.get_quantile_ms(quantile));
        Self { count: histogram.get_count(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// The requests that completed in one `TIMELINE_INTERVAL`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TimelineBucket {
    pub request_count: u64,
    pub latency_sum_us: u64,
    pub max_latency_us: u32,
    pub max_scheduling_delay_us: u32,
}

impl TimelineBucket {
    pub fn merge(&mut self, other: &Self) {
        self.request_count += other.request_count;
        self.latency_sum_us += other.latency_sum_us;
        self.max_latency_us = self.max_latency_us.max(other.max_latency_us);
        self.max_scheduling_delay_us = self.max_scheduling_delay_us.max(other.max_scheduling_delay_us);
    }
}

/// Where a request spent the time from when it was due until it completed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SlowRequest {
    /// Until the generator noticed that it was due.
    pub scheduling_us: u32,
    /// Behind the volume's earlier requests, at the generator's limit of requests in flight.
    pub queued_us: u32,
    /// From when it was sent.
    pub service_us: u32,
}

impl SlowRequest {
    pub fn get_latency_us(self) -> u32 {
        self.scheduling_us.saturating_add(self.queued_us).saturating_add(self.service_us)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VolumePhaseResult {
    pub slowest_request: SlowRequest,
    /// From the start of the phase.
    pub slowest_request_end_ms: u32,
    /// The longest pause of reads or writes. 0 if the volume had no request.
    pub pause_us: u32,
    pub pause_end_unix_us: u64,
    /// The time of the last I/O error, or the end of the last pause of at least `OUTAGE_PAUSE`. 0 without either.
    pub outage_end_unix_us: u64,
    /// Distinct blocks written from the last reset until the end of this phase.
    pub distinct_block_count: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhaseResult {
    pub volumes: Vec<VolumePhaseResult>,
    pub read_latencies: [LatencyHistogram; GROUP_COUNT],
    pub write_latencies: [LatencyHistogram; GROUP_COUNT],
    /// Of the requests that were due in this phase, whenever they completed, if the plan asks for them. Indexed by
    /// the group, and by whether the request is a read.
    pub due_latencies: [[LatencyHistogram; 2]; GROUP_COUNT],
    /// The requests that exceeded `PhasePlan::max_backlog`.
    pub dropped_count: u64,
    /// How late the generator noticed that a request was due. It is part of every latency and pause,
    /// and is caused by the generator's machine, not by the cluster.
    pub scheduling_delays: LatencyHistogram,
    pub timeline: Vec<TimelineBucket>,
    /// Of the requests that completed in each second, if the plan asks for them.
    pub latencies_by_second: Vec<LatencyHistogram>,
    pub transferred_bytes: u64,
    /// The generator, the checker and the client library together.
    pub cpu_time: Duration,
    pub machine_counters: MachineCounters,
    /// Every node runs on one of the machines of `machine_counters`. Only the coordinator sets it.
    pub covers_nodes: bool,
}

impl PhaseResult {
    pub fn get_bucket_mut(&mut self, elapsed: Duration) -> &mut TimelineBucket {
        let index = (elapsed.as_millis() / TIMELINE_INTERVAL.as_millis()) as usize;
        self.timeline.resize(self.timeline.len().max(index + 1), TimelineBucket::default());
        &mut self.timeline[index]
    }

    pub fn get_second_mut(&mut self, index: usize) -> &mut LatencyHistogram {
        self.latencies_by_second.resize_with(self.latencies_by_second.len().max(index + 1), Default::default);
        &mut self.latencies_by_second[index]
    }

    pub fn iter_latencies(&self) -> impl Iterator<Item = &LatencyHistogram> {
        self.read_latencies.iter().chain(&self.write_latencies)
    }

    /// Adds a worker's result. `volume_indexes` maps its volumes to those of `self`.
    pub fn merge(&mut self, other: &Self, volume_indexes: &[usize]) {
        for (&index, volume) in volume_indexes.iter().zip(&other.volumes) {
            self.volumes[index] = *volume;
        }
        let histograms = self.read_latencies.iter_mut().chain(&mut self.write_latencies);
        histograms.zip(other.iter_latencies()).for_each(|(histogram, other)| histogram.merge(other));
        let histograms = self.due_latencies.as_flattened_mut().iter_mut();
        histograms
            .zip(other.due_latencies.as_flattened())
            .for_each(|(histogram, other)| histogram.merge(other));
        self.dropped_count += other.dropped_count;
        self.scheduling_delays.merge(&other.scheduling_delays);
        self.timeline.resize(self.timeline.len().max(other.timeline.len()), TimelineBucket::default());
        self.timeline.iter_mut().zip(&other.timeline).for_each(|(bucket, other)| bucket.merge(other));
        for (index, histogram) in other.latencies_by_second.iter().enumerate() {
            self.get_second_mut(index).merge(histogram);
        }
        self.transferred_bytes += other.transferred_bytes;
        self.cpu_time += other.cpu_time;
        self.machine_counters.merge(&other.machine_counters);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replays `(is_completion, time_ms)` pairs and returns the pauses in milliseconds.
    fn measure_pauses(events: &[(bool, u64)]) -> Vec<u128> {
        let (origin, mut meter, mut pauses) = (Instant::now(), PauseMeter::default(), Vec::new());
        for &(is_completion, time_ms) in events {
            let time = origin + Duration::from_millis(time_ms);
            if is_completion {
                pauses.push((time - meter.complete_request(time)).as_millis());
            } else {
                meter.begin_request(time);
            }
        }
        pauses
    }

    #[test]
    fn idle_time_is_no_pause() {
        assert_eq!(measure_pauses(&[(false, 0), (true, 1), (false, 500), (true, 502)]), [1, 2]);
    }

    #[test]
    fn a_pause_runs_from_the_oldest_due_request_to_any_completion() {
        assert_eq!(measure_pauses(&[(false, 0), (false, 30), (true, 40), (true, 45)]), [40, 5]);
    }

    #[test]
    fn a_pause_runs_from_a_dropped_request_to_the_next_completion() {
        let (origin, mut meter) = (Instant::now(), PauseMeter::default());
        let get_time = |time_s| origin + Duration::from_secs(time_s);
        meter.drop_request(get_time(1));
        assert_eq!(meter.get_open_pause_start(), Some(get_time(1)));
        meter.begin_request(get_time(20));
        assert_eq!(meter.complete_request(get_time(25)), get_time(1));
        assert_eq!(meter.get_open_pause_start(), None);
    }

    #[test]
    fn a_request_that_is_sent_late_counts_from_its_due_time_or_the_last_completion() {
        assert_eq!(measure_pauses(&[(false, 0), (true, 10), (false, 5), (true, 100)]), [10, 90]);
    }
}
