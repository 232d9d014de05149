//! What the oldest requests of each target have recently waited for.
//!
//! Targets are sampled at each tick, so a request that finishes in time costs nothing. A volume's requests of one
//! direction finish almost in order, so the source that its oldest one waits for also delays the others.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{NodeId, Timestamp, VolumeId, WaitCause, WaitSource};

use crate::flow::Direction;

/// Exceeds `ReplicationConfig::request_timeout`.
const RETENTION: Duration = Duration::from_secs(12);
/// How long a shard takes after a pause to read what has arrived during it.
const RESUME_DURATION: Duration = Duration::from_millis(10);
const MAX_INTERVAL_COUNT: usize = 64;

type Intervals = VecDeque<(Range<Timestamp>, WaitSource)>;

#[derive(Default)]
pub(crate) struct WaitLog {
    volumes: FxHashMap<(VolumeId, Direction), Intervals>,
    /// The times in which this shard did not run.
    pauses: Intervals,
}

fn push_interval(intervals: &mut Intervals, mut time: Range<Timestamp>, source: WaitSource) {
    if let Some((last_time, last_source)) = intervals.back_mut().filter(|(last, _)| last.end >= time.start) {
        // A barrier has told the link from the disk.
        let is_resolved = *last_source == WaitSource { cause: WaitCause::Peer, ..source }
            && matches!(source.cause, WaitCause::Disk | WaitCause::Link);
        if *last_source == source || is_resolved {
            (last_time.end, *last_source) = (time.end, source);
            return;
        }
        time.start = last_time.end;
    }
    if intervals.len() == MAX_INTERVAL_COUNT {
        intervals.pop_front();
    }
    intervals.push_back((time, source));
}

fn get_overlap(first: &Range<Timestamp>, second: &Range<Timestamp>) -> Duration {
    first.end.min(second.end).saturating_sub(first.start.max(second.start))
}

impl WaitLog {
    /// Attributes the part of `time` that no earlier sample covers to `source`.
    pub fn add_sample(&mut self, key: (VolumeId, Direction), time: Range<Timestamp>, source: WaitSource) {
        push_interval(self.volumes.entry(key).or_default(), time, source);
    }

    pub fn add_pause(&mut self, node: NodeId, time: Range<Timestamp>) {
        push_interval(&mut self.pauses, time, WaitSource { cause: WaitCause::Process, node });
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.volumes
            .retain(|_, intervals| intervals.back().is_some_and(|(time, _)| now < time.end + RETENTION));
    }

    /// Returns the start of the pause that `time` is in, or else `time`. A request that was read from its socket
    /// at the end of a pause may have been there since then.
    pub fn find_pause_start(&self, time: Timestamp) -> Timestamp {
        let pause = self.pauses.iter().rev().find(|(pause, _)| pause.start <= time);
        pause.filter(|(pause, _)| time <= pause.end + RESUME_DURATION).map_or(time, |(pause, _)| pause.start)
    }

    /// Returns the source that covers most of `time`, with its share. A pause overrides every other source.
    pub fn find_source(
        &self,
        key: (VolumeId, Direction),
        time: Range<Timestamp>,
    ) -> Option<(WaitSource, Duration)> {
        let get_paused_time =
            |time: &Range<Timestamp>| self.pauses.iter().map(|(pause, _)| get_overlap(pause, time)).sum();
        let mut shares =
            BTreeMap::from_iter(self.pauses.back().map(|(_, source)| (*source, get_paused_time(&time))));
        for (interval, source) in self.volumes.get(&key).into_iter().flatten() {
            let part = interval.start.max(time.start)..interval.end.min(time.end);
            *shares.entry(*source).or_default() +=
                get_overlap(&part, &time).saturating_sub(get_paused_time(&part));
        }
        shares.into_iter().filter(|(_, share)| !share.is_zero()).max_by_key(|(_, share)| *share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: (VolumeId, Direction) = (VolumeId(1), Direction::Write);

    fn build_range(start_ms: u64, end_ms: u64) -> Range<Timestamp> {
        Duration::from_millis(start_ms)..Duration::from_millis(end_ms)
    }

    #[test]
    fn longest_source_wins_and_a_pause_overrides_it() {
        let [peer, link, disk] = [WaitCause::Peer, WaitCause::Link, WaitCause::Disk]
            .map(|cause| WaitSource { cause, node: NodeId(2) });
        let mut log = WaitLog::default();
        for (end_ms, source) in [(100, peer), (150, link), (250, disk)] {
            log.add_sample(KEY, build_range(0, end_ms), source);
        }
        assert_eq!(log.find_source(KEY, build_range(0, 260)), Some((link, Duration::from_millis(150))));
        assert_eq!(log.find_source(KEY, build_range(120, 260)).unwrap().0, disk);
        assert_eq!(log.find_source(KEY, build_range(300, 500)), None);

        let pause = build_range(250, 600);
        log.add_pause(NodeId(0), pause.clone());
        log.add_sample(KEY, build_range(0, 600), disk);
        assert_eq!(log.find_source(KEY, build_range(0, 600)).unwrap().0.cause, WaitCause::Process);
        assert_eq!(log.find_pause_start(pause.end), pause.start);
        log.remove_expired(pause.end + RETENTION);
        assert!(log.volumes.is_empty());
    }
}
