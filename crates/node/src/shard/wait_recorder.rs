//! Collects a shard's long waits until its next activity report.

use std::time::{Duration, SystemTime};

use rustc_hash::FxHashMap;
use voldrain_types::{LongWait, Timestamp, VolumeId, WaitCause, WaitSource, retain_longest_waits};

/// The most waits in one report.
const MAX_WAIT_COUNT: usize = 256;
/// A pause is measured from a missed check, so it may have been longer by this much.
const CHECK_INTERVAL: Duration = Duration::from_millis(25);
const MIN_PAUSE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct WaitRecorder {
    waits: FxHashMap<(VolumeId, WaitSource), LongWait>,
    pauses: Vec<LongWait>,
    /// When the shard must run next, while it has active targets.
    check_due_at: Option<Timestamp>,
    /// When the thread last polled. Events from after a pause name the sockets that became readable during it.
    polled_at: Timestamp,
    /// The start of a pause that an earlier iteration noticed without such events.
    unpolled_pause_start: Option<Timestamp>,
}

fn build_wait(
    volume_name: Option<String>,
    duration: Duration,
    is_read: bool,
    source: WaitSource,
) -> LongWait {
    let ended_at_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    LongWait { volume_name, ended_at_ms, duration, is_read, source, request_count: 0 }
}

impl WaitRecorder {
    /// Records a request that has just ended.
    pub fn record_request(
        &mut self,
        (volume, name): (VolumeId, &str),
        duration: Duration,
        is_read: bool,
        source: WaitSource,
    ) {
        let wait = self.waits.entry((volume, source)).or_default();
        if duration > wait.duration {
            let request_count = wait.request_count;
            *wait =
                LongWait { request_count, ..build_wait(Some(name.to_owned()), duration, is_read, source) };
        }
        wait.request_count += 1;
    }

    /// Records that the shard did not run for the last `duration`.
    pub fn record_pause(&mut self, duration: Duration, source: WaitSource) {
        let pause = build_wait(None, duration, false, source);
        // The replicator and `check_for_pause` may both notice it.
        let is_same =
            |last: &&mut LongWait| pause.ended_at_ms < last.ended_at_ms + MIN_PAUSE.as_millis() as u64;
        match self.pauses.last_mut().filter(is_same) {
            Some(last) => last.duration = last.duration.max(duration),
            None => self.pauses.push(pause),
        }
    }

    fn find_missed_check(&self, now: Timestamp) -> Option<Timestamp> {
        self.check_due_at.filter(|due_at| now > *due_at + MIN_PAUSE)
    }

    pub fn start_iteration(&mut self, polled_at: Timestamp) {
        self.polled_at = polled_at;
    }

    /// Returns the start of the pause during which the data that is read `now` may have arrived.
    pub fn find_pause_start(&self, now: Timestamp) -> Option<Timestamp> {
        self.unpolled_pause_start.or_else(|| self.find_missed_check(now))
    }

    /// Notices the pauses that the replicator does not, because it has no request in progress and so no short timer.
    /// Requests that arrive meanwhile wait in their sockets. Call it at the end of each iteration.
    pub fn check_for_pause(&mut self, now: Timestamp, has_active_targets: bool) {
        let pause_start = self.find_missed_check(now);
        if let Some(start) = pause_start {
            self.record_pause(now - start, WaitSource { cause: WaitCause::Process, ..Default::default() });
        }
        self.unpolled_pause_start =
            self.find_pause_start(now).filter(|start| self.polled_at <= *start + MIN_PAUSE);
        let due_at = self.check_due_at.filter(|due_at| *due_at > now);
        self.check_due_at = has_active_targets.then(|| due_at.unwrap_or(now + CHECK_INTERVAL));
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.unpolled_pause_start.or(self.check_due_at)
    }

    pub fn take_waits(&mut self) -> Vec<LongWait> {
        let mut waits = Vec::from_iter(self.waits.drain().map(|(_, wait)| wait));
        retain_longest_waits(&mut waits, MAX_WAIT_COUNT);
        waits.append(&mut self.pauses);
        waits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_count_from_a_pause_until_the_first_events_after_it_are_handled() {
        let resumed_at = Duration::from_millis(300);
        for (event_flags, expected_flags) in
            [([true, true, true], [true, false, false]), ([false, true, true], [true, true, false])]
        {
            let mut recorder = WaitRecorder::default();
            recorder.check_for_pause(Timestamp::ZERO, true);
            let pause_starts = event_flags.map(|has_events| {
                recorder.start_iteration(if has_events { resumed_at } else { Timestamp::ZERO });
                let pause_start = recorder.find_pause_start(resumed_at);
                recorder.check_for_pause(resumed_at, true);
                pause_start
            });
            assert_eq!(pause_starts, expected_flags.map(|is_counted| is_counted.then_some(CHECK_INTERVAL)));
        }
    }
}
