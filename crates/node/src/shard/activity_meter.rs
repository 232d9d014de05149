//! Measures the requests of each target over a sliding window.
//!
//! A request costs one hash lookup and a few additions, with the time that the event loop has read anyway.

use std::collections::VecDeque;
use std::mem::take;
use std::num::NonZeroU64;
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_replication::FinishedRequest;
use voldrain_types::{
    ACTIVITY_INTERVAL, ACTIVITY_WINDOW, LatencySummary, NodeId, RateLimits, TargetActivity, Timestamp,
    VolumeId,
};

use crate::latency_histogram::LatencyBuckets;

const SAMPLES_PER_WINDOW: usize = (ACTIVITY_WINDOW.as_secs() / ACTIVITY_INTERVAL.as_secs()) as usize;
/// Keeps the first few requests of a new target from counting as a high rate.
const MIN_WINDOW: Duration = Duration::from_secs(1);
/// A volume that uses this fraction of a rate limit counts as limited by it.
const RATE_LIMIT_FRACTION: f64 = 0.9;

/// A target at the end of a sample.
pub(super) struct SampledTarget<'a> {
    pub volume: VolumeId,
    pub name: &'a str,
    pub limits: RateLimits,
    pub members: Vec<(NodeId, LatencySummary)>,
}

#[derive(Default)]
struct Sample {
    duration: Duration,
    reads: LatencySummary,
    writes: LatencySummary,
    transferred_bytes: u64,
    members: Vec<(NodeId, LatencySummary)>,
}

impl Sample {
    fn get_latencies(&mut self, request: &FinishedRequest) -> &mut LatencySummary {
        if request.is_read { &mut self.reads } else { &mut self.writes }
    }
}

#[derive(Default)]
struct TargetMeter {
    started_at: Timestamp,
    current: Sample,
    /// Oldest first, with the empty ones, without which a light load would be overestimated.
    finished: VecDeque<Sample>,
}

impl TargetMeter {
    fn summarize(&self, target: &SampledTarget) -> TargetActivity {
        let mut activity = TargetActivity { volume_name: target.name.to_owned(), ..Default::default() };
        activity.members =
            target.members.iter().map(|(node, _)| (*node, LatencySummary::default())).collect();
        for sample in &self.finished {
            activity.window += sample.duration;
            activity.latest_wait = sample.reads.longest.max(sample.writes.longest);
            activity.reads.merge(&sample.reads);
            activity.writes.merge(&sample.writes);
            activity.transferred_bytes += sample.transferred_bytes;
            for (node, latencies) in &sample.members {
                // A member that has been dropped since may be why the volume was slow.
                match activity.members.iter_mut().find(|(other, _)| other == node) {
                    Some((_, sum)) => sum.merge(latencies),
                    None => activity.members.push((*node, *latencies)),
                }
            }
        }
        activity.window = activity.window.max(MIN_WINDOW);
        let is_near = |limit: Option<NonZeroU64>, amount: u64| {
            limit.is_some_and(|limit| activity.get_rate(amount) >= limit.get() as f64 * RATE_LIMIT_FRACTION)
        };
        activity.is_rate_limited = is_near(target.limits.max_iops, activity.get_request_count())
            || is_near(target.limits.max_bytes_per_second, activity.transferred_bytes);
        activity
    }
}

#[derive(Default)]
pub(super) struct ActivityMeter {
    targets: FxHashMap<VolumeId, TargetMeter>,
    /// `None` while the shard is idle, so that it needs no timer.
    sample_start: Option<Timestamp>,
    /// This and the following cover all targets, until the shard takes them for the node's metrics.
    pub read_buckets: LatencyBuckets,
    pub write_buckets: LatencyBuckets,
}

impl ActivityMeter {
    pub fn start_sampling(&mut self, now: Timestamp) {
        self.sample_start.get_or_insert(now);
    }

    pub fn handle_target_start(&mut self, now: Timestamp, volume: VolumeId) {
        self.start_sampling(now);
        self.targets.entry(volume).or_insert_with(|| TargetMeter { started_at: now, ..Default::default() });
    }

    pub fn record_completion(&mut self, now: Timestamp, request: &FinishedRequest) {
        let latency = now.saturating_sub(request.received_at);
        if request.is_read { &mut self.read_buckets } else { &mut self.write_buckets }.record(latency);
        let sample = &mut self.targets.entry(request.volume).or_default().current;
        sample.get_latencies(request).record_completion(latency);
        sample.transferred_bytes += u64::from(request.transferred_bytes);
    }

    /// Records a request that is still in flight, or that its host must retry.
    pub fn record_wait(&mut self, now: Timestamp, request: &FinishedRequest) {
        let sample = &mut self.targets.entry(request.volume).or_default().current;
        sample.get_latencies(request).record_wait(now.saturating_sub(request.received_at));
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.sample_start.map(|start| start + ACTIVITY_INTERVAL)
    }

    /// Ends the sample, forgets the volumes that are not in `targets`, and returns the window of each that is.
    pub fn finish_sample<'a>(
        &mut self,
        now: Timestamp,
        targets: impl Iterator<Item = SampledTarget<'a>>,
    ) -> Vec<(VolumeId, TargetActivity)> {
        let Some(sample_start) = self.sample_start.take() else { return Vec::new() };
        let mut previous_meters = take(&mut self.targets);
        let activities = Vec::from_iter(targets.map(|target| {
            let mut meter = previous_meters.remove(&target.volume).unwrap_or_default();
            if meter.finished.len() == SAMPLES_PER_WINDOW {
                meter.finished.pop_front();
            }
            let duration = now.saturating_sub(sample_start.max(meter.started_at));
            let members =
                target.members.iter().filter(|(_, latencies)| !latencies.is_empty()).copied().collect();
            meter.finished.push_back(Sample { duration, members, ..take(&mut meter.current) });
            let activity = meter.summarize(&target);
            self.targets.insert(target.volume, meter);
            (target.volume, activity)
        }));
        if activities.iter().any(|(_, activity)| !activity.is_idle()) {
            self.start_sampling(now);
        }
        activities
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME: VolumeId = VolumeId(1);
    const MILLISECOND: Duration = Duration::from_millis(1);

    fn build_write(received_at: Timestamp) -> FinishedRequest {
        FinishedRequest {
            volume: VOLUME,
            received_at,
            is_read: false,
            transferred_bytes: 4096,
            submitted_at: received_at,
            delay_cause: voldrain_types::WaitCause::Process,
        }
    }

    fn finish_sample(meter: &mut ActivityMeter, limits: RateLimits) -> TargetActivity {
        let target = SampledTarget { volume: VOLUME, name: "volume", limits, members: Vec::new() };
        meter.finish_sample(meter.get_next_deadline().unwrap(), [target].into_iter()).remove(0).1
    }

    #[test]
    fn wait_is_reported_for_one_window_and_then_the_timer_stops() {
        let mut meter = ActivityMeter::default();
        meter.handle_target_start(Timestamp::ZERO, VOLUME);
        meter.record_completion(MILLISECOND * 2, &build_write(Timestamp::ZERO));
        meter.record_completion(MILLISECOND * 5, &build_write(MILLISECOND));
        meter.record_wait(MILLISECOND * 900, &build_write(Timestamp::ZERO));
        for _ in 0..SAMPLES_PER_WINDOW {
            let TargetActivity { reads, writes, transferred_bytes, .. } =
                finish_sample(&mut meter, RateLimits::default());
            assert_eq!(
                writes,
                LatencySummary { count: 2, total: MILLISECOND * 6, longest: MILLISECOND * 900 }
            );
            assert!(reads.is_empty() && transferred_bytes == 8192);
        }
        assert!(finish_sample(&mut meter, RateLimits::default()).is_idle());
        assert_eq!(meter.get_next_deadline(), None);

        meter.start_sampling(Duration::from_secs(100));
        meter.record_completion(Duration::from_secs(101), &build_write(Duration::from_secs(100)));
        assert_eq!(finish_sample(&mut meter, RateLimits::default()).window, ACTIVITY_WINDOW);
    }

    #[test]
    fn rate_of_a_new_target_covers_only_its_own_lifetime() {
        for (max_iops, is_rate_limited) in [(100, true), (200, false)] {
            let mut meter = ActivityMeter::default();
            meter.start_sampling(Timestamp::ZERO);
            let started_at = Duration::from_secs(1);
            meter.handle_target_start(started_at, VOLUME);
            (0..100)
                .for_each(|_| meter.record_completion(started_at + MILLISECOND, &build_write(started_at)));
            let limits = RateLimits { max_iops: NonZeroU64::new(max_iops), ..Default::default() };
            let activity = finish_sample(&mut meter, limits);
            assert_eq!((activity.get_iops(), activity.is_rate_limited), (100.0, is_rate_limited));
        }
    }
}
