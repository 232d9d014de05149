//! Decides which thread runs each shard.
//!
//! A thread that serves more events sleeps less often and keeps its caches warm, so the shards share as few threads as
//! can carry their load. journal/shard-threads.md has the measurements.

use std::time::Duration;

use voldrain_types::Timestamp;

/// A thread passes half of its load to an unused one if it is busy for more than this fraction of the time, and two
/// threads are merged if their sum is below it. A busier thread raises the 99th percentile of the latency.
const MAX_LOAD: f64 = 0.85;
/// Replaces `MAX_LOAD` while the threads stall for more than `MAX_STALL_FRACTION` of the time. A busier thread needs
/// longer than a stall lasted to clear its backlog.
const MAX_LOAD_WITH_STALLS: f64 = 0.55;
const MAX_STALL_FRACTION: f64 = 0.01;
/// A busier thread has an unused one send its large outputs.
const MAX_LOAD_WITH_SENDS: f64 = 0.55;
/// The time constants of the averages that are compared with those limits.
const LOAD_TIME_CONSTANT: Duration = Duration::from_millis(10);
const STALL_TIME_CONSTANT: Duration = Duration::from_secs(2);
/// The time between two attempts to merge. It doubles when a split undoes a merge.
const MIN_MERGE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_MERGE_INTERVAL: Duration = Duration::from_secs(16);

/// What a thread has measured since its last report.
pub(super) struct LoadReport<BusyTimes> {
    pub duration: Duration,
    /// The part of the busy times in which the thread did not run: it was preempted or blocked, or its CPU was stolen.
    pub stall_time: Duration,
    /// The index and the busy time of each of the thread's shards, which includes the time in which it was preempted.
    pub busy_times: BusyTimes,
}

#[derive(Clone, Default)]
struct ShardLoad {
    thread_index: usize,
    /// An exponential moving average, as a fraction of the time.
    recent_load: f64,
    /// Since `Balancer::interval_start`.
    busy_time: Duration,
}

/// There are as many threads as shards, and all shards start on the first.
pub(super) struct Balancer {
    shards: Vec<ShardLoad>,
    /// An exponential moving average of the stall time of a used thread, as a fraction of the time.
    stall_fraction: f64,
    interval_start: Timestamp,
    merge_interval: Duration,
    merged_at: Option<Timestamp>,
    is_stopped: bool,
}

impl Balancer {
    pub fn new(shard_count: usize) -> Self {
        Self {
            shards: vec![ShardLoad::default(); shard_count],
            stall_fraction: 0.0,
            interval_start: Timestamp::ZERO,
            merge_interval: MIN_MERGE_INTERVAL,
            merged_at: None,
            is_stopped: false,
        }
    }

    pub fn get_thread_index(&self, shard_index: usize) -> usize {
        self.shards[shard_index].thread_index
    }

    pub fn count_used_threads(&self) -> usize {
        self.shards.len() - self.iter_unused_threads().count()
    }

    /// Returns an unused thread that sends the large outputs of `thread_index`, if that is too busy. No two share one.
    pub fn find_sending_thread(&self, thread_index: usize) -> Option<usize> {
        let mut busy_indexes =
            (0..self.shards.len()).filter(|index| self.sum_loads(*index) > MAX_LOAD_WITH_SENDS);
        self.iter_unused_threads().nth(busy_indexes.position(|index| index == thread_index)?)
    }

    /// Assigns each shard to the thread with its index for good, so that the stores close in parallel.
    pub fn stop(&mut self) {
        self.is_stopped = true;
        self.shards.iter_mut().enumerate().for_each(|(index, shard)| shard.thread_index = index);
    }

    /// Returns whether a shard has a new thread.
    pub fn handle_report(
        &mut self,
        now: Timestamp,
        thread_index: usize,
        report: LoadReport<impl Iterator<Item = (usize, Duration)>>,
    ) -> bool {
        let compute_weight = |time_constant| 1.0 - (-report.duration.div_duration_f64(time_constant)).exp();
        self.stall_fraction += compute_weight(STALL_TIME_CONSTANT * self.count_used_threads() as u32)
            * (report.stall_time.div_duration_f64(report.duration) - self.stall_fraction);
        let weight = compute_weight(LOAD_TIME_CONSTANT);
        for (shard_index, busy_time) in report.busy_times {
            let shard = &mut self.shards[shard_index];
            shard.recent_load += weight * (busy_time.div_duration_f64(report.duration) - shard.recent_load);
            shard.busy_time += busy_time;
        }
        !self.is_stopped && (self.split_thread(now, thread_index) || self.merge_threads(now))
    }

    #[cfg(test)]
    pub fn assign_shard(&mut self, shard_index: usize, thread_index: usize) {
        self.shards[shard_index].thread_index = thread_index;
    }

    fn iter_shards(&self, thread_index: usize) -> impl Iterator<Item = &ShardLoad> {
        self.shards.iter().filter(move |shard| shard.thread_index == thread_index)
    }

    fn iter_unused_threads(&self) -> impl Iterator<Item = usize> {
        (0..self.shards.len()).filter(|index| self.iter_shards(*index).next().is_none())
    }

    fn sum_loads(&self, thread_index: usize) -> f64 {
        self.iter_shards(thread_index).map(|shard| shard.recent_load).sum()
    }

    fn get_max_load(&self) -> f64 {
        if self.stall_fraction > MAX_STALL_FRACTION { MAX_LOAD_WITH_STALLS } else { MAX_LOAD }
    }

    fn split_thread(&mut self, now: Timestamp, thread_index: usize) -> bool {
        if self.sum_loads(thread_index) <= self.get_max_load() || self.iter_shards(thread_index).count() < 2 {
            return false;
        }
        let unused_index = self.iter_unused_threads().next();
        let thread_indexes = [thread_index, unused_index.expect("there is a thread for each shard")];
        let mut shards =
            Vec::from_iter(self.shards.iter_mut().filter(|shard| shard.thread_index == thread_index));
        shards.sort_by(|left, right| right.recent_load.total_cmp(&left.recent_load));
        let mut loads = [0.0; 2];
        for shard in shards {
            let side = usize::from(loads[1] < loads[0]);
            loads[side] += shard.recent_load;
            shard.thread_index = thread_indexes[side];
        }
        if let Some(merged_at) = self.merged_at.take() {
            let is_merge_undone = now < merged_at + MAX_MERGE_INTERVAL;
            self.merge_interval = if is_merge_undone {
                MAX_MERGE_INTERVAL.min(self.merge_interval * 2)
            } else {
                MIN_MERGE_INTERVAL
            };
        }
        self.start_interval(now);
        true
    }

    /// Merges the two used threads with the least load.
    fn merge_threads(&mut self, now: Timestamp) -> bool {
        let duration = now.saturating_sub(self.interval_start);
        if duration < self.merge_interval {
            return false;
        }
        let mut busy_times = Vec::from_iter((0..self.shards.len()).filter_map(|index| {
            Some((
                self.iter_shards(index).map(|shard| shard.busy_time).reduce(|sum, time| sum + time)?,
                index,
            ))
        }));
        busy_times.sort_unstable();
        self.start_interval(now);
        let [(source_time, source_index), (destination_time, destination_index), ..] = busy_times[..] else {
            return false;
        };
        if (source_time + destination_time).div_duration_f64(duration) >= self.get_max_load() {
            return false;
        }
        for shard in self
            .shards
            .iter_mut()
            .filter(|shard| [source_index, destination_index].contains(&shard.thread_index))
        {
            // The loads on two threads overestimate the load on one.
            (shard.thread_index, shard.recent_load) = (destination_index, 0.0);
        }
        self.merged_at = Some(now);
        true
    }

    fn start_interval(&mut self, now: Timestamp) {
        self.interval_start = now;
        self.shards.iter_mut().for_each(|shard| shard.busy_time = Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_millis(10);

    struct Fixture {
        balancer: Balancer,
        now: Timestamp,
        stall_fraction: f64,
    }

    impl Fixture {
        /// Its threads stall often.
        fn new() -> Self {
            let stall_fraction = 0.05;
            let balancer = Balancer { stall_fraction, ..Balancer::new(4) };
            Self { balancer, now: Timestamp::ZERO, stall_fraction }
        }

        /// Offers `loads` for `duration_ms`, of which a thread carries at most 1, and returns the number of changes.
        fn apply_loads(&mut self, loads: [f64; 4], duration_ms: u32) -> usize {
            let mut change_count = 0;
            for _ in 0..duration_ms / WINDOW.as_millis() as u32 {
                self.now += WINDOW;
                let thread_indexes = self.get_thread_indexes();
                for thread_index in (0..4).filter(|index| thread_indexes.contains(index)) {
                    let shards = (0..4).filter(|index| thread_indexes[*index] == thread_index);
                    let scale = shards.clone().map(|index| loads[index]).sum::<f64>().max(1.0);
                    let busy_times = shards.map(|index| (index, WINDOW.mul_f64(loads[index] / scale)));
                    let report = LoadReport {
                        duration: WINDOW,
                        stall_time: WINDOW.mul_f64(self.stall_fraction),
                        busy_times,
                    };
                    change_count += usize::from(self.balancer.handle_report(self.now, thread_index, report));
                }
            }
            change_count
        }

        fn get_thread_indexes(&self) -> [usize; 4] {
            std::array::from_fn(|index| self.balancer.get_thread_index(index))
        }
    }

    #[test]
    fn thread_count_follows_the_load() {
        let mut fixture = Fixture::new();
        for (load, duration_ms, expected_count) in
            [(0.12, 5000, 1), (0.25, 30, 2), (0.9, 30, 4), (0.25, 1000, 2), (0.0, 1000, 1)]
        {
            fixture.apply_loads([load; 4], duration_ms);
            assert_eq!(fixture.balancer.count_used_threads(), expected_count, "at a load of {load}");
            assert_eq!(fixture.apply_loads([load; 4], 60_000), 0, "at a load of {load}");
        }
    }

    #[test]
    fn threads_carry_more_load_while_they_rarely_stall() {
        let mut fixture = Fixture { balancer: Balancer::new(4), ..Fixture::new() };
        for (load, stall_fraction, duration_ms, expected_count) in [
            (0.2, 0.005, 20_000, 1),
            (0.2, 0.2, 200, 2),
            (0.2, 0.02, 20_000, 2),
            (0.2, 0.0, 5000, 1),
            (0.23, 0.0, 30, 2),
        ] {
            fixture.stall_fraction = stall_fraction;
            fixture.apply_loads([load; 4], duration_ms);
            let thread_count = fixture.balancer.count_used_threads();
            assert_eq!(thread_count, expected_count, "at a load of {load} and stalls of {stall_fraction}");
        }
    }

    #[test]
    fn saturated_shard_gets_its_own_thread() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.apply_loads([0.02, 0.0, 2.0, 0.05], 10_000), 1);
        assert_eq!(fixture.get_thread_indexes(), [1, 1, 0, 1]);
    }

    #[test]
    fn each_saturated_shard_gets_another_unused_thread_for_its_sends() {
        for (loads, expected) in [
            ([0.1; 4], [None; 4]),
            ([0.0, 0.0, 2.0, 0.0], [Some(2), None, None, None]),
            ([2.0, 0.0, 2.0, 0.0], [Some(3), None, None, None]),
        ] {
            let mut fixture = Fixture::new();
            fixture.apply_loads(loads, 100);
            let mut indexes = [0, 1, 2, 3].map(|index| fixture.balancer.find_sending_thread(index));
            indexes.sort_by_key(Option::is_none);
            let used_indexes = fixture.get_thread_indexes();
            assert!(indexes.iter().flatten().all(|index| !used_indexes.contains(index)), "{indexes:?}");
            assert_eq!(indexes, expected, "at {loads:?}");
        }
    }

    #[test]
    fn periodic_bursts_rarely_meet_a_merged_thread() {
        let mut fixture = Fixture::new();
        let mut run_minute = || -> usize {
            (0..60).map(|_| fixture.apply_loads([0.25; 4], 200) + fixture.apply_loads([0.05; 4], 800)).sum()
        };
        run_minute();
        assert!(run_minute() <= 8);
    }

    #[test]
    fn stopped_shards_stay_on_their_own_threads() {
        let mut fixture = Fixture::new();
        fixture.balancer.stop();
        fixture.apply_loads([0.0; 4], 1000);
        assert_eq!(fixture.get_thread_indexes(), [0, 1, 2, 3]);
    }
}
