//! Cuts the shard's measurements into samples for the controller. It judges nothing.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_storage::DiskActivity;
use voldrain_types::health::{BACKLOG_AGE, HealthSample, LATE_ROUND_TRIP_TIME, LinkSample, MAX_COUNTED_WAIT};
use voldrain_types::{DiskKey, HostOperation, NodeId, PeakDelay, Timestamp, VolumeId, WaitCause, WaitSource};

/// Under half of the controller's round, so that every round has a recent sample of a working shard.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(90);
/// A shard that only writes sends no barriers, so it measures one round trip this often.
const ROUND_TRIP_INTERVAL: Duration = Duration::from_millis(10);
/// On a slow network, a round trip is late only at this many times the median.
const LATE_MEDIAN_FACTOR: u32 = 6;
/// Keeps the limit below the pauses of a CPU quota, whose period is 100 ms.
const MAX_MEDIAN_ROUND_TRIP: Duration = Duration::from_millis(10);
const MEDIAN_STEP: Duration = Duration::from_micros(20);
/// A longer pause of the process would hide a slow disk for seconds after it.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct HealthMeter {
    sample_start: Timestamp,
    activities_at_start: BTreeMap<DiskKey, DiskActivity>,
    host_bytes: u64,
    links: BTreeMap<NodeId, LinkSample>,
    /// The age of each volume's oldest backlog in this sample, and the node that it waited for.
    backlogs: FxHashMap<VolumeId, (Duration, NodeId)>,
    next_round_trip_at: Timestamp,
    /// Over all peers. Each round trip moves it one `MEDIAN_STEP` toward itself.
    median_round_trip: Duration,
    scheduling_delay: PeakDelay<1>,
}

impl HealthMeter {
    pub fn record_host_request(&mut self, operation: &HostOperation) {
        self.host_bytes += match operation {
            HostOperation::Read { length_bytes, .. } => u64::from(*length_bytes),
            HostOperation::Write { data, .. } => data.len() as u64,
            HostOperation::Zero { .. } => 0,
        };
    }

    /// Records that a timer fired `duration` late.
    pub fn record_scheduling_delay(&mut self, now: Timestamp, duration: Duration) {
        self.scheduling_delay.record_delay(now, duration.min(MAX_SCHEDULING_DELAY));
    }

    pub fn record_wait(&mut self, volume: VolumeId, source: WaitSource, age: Duration) {
        let age_ms = match source.cause {
            _ if age < BACKLOG_AGE => return,
            WaitCause::Queue | WaitCause::Disk | WaitCause::Peer => {
                &mut self.get_link(source.node).backlog_age_ms
            }
            WaitCause::Link => &mut self.get_link(source.node).link_backlog_age_ms,
            _ => return,
        };
        *age_ms = (*age_ms).max(age.as_millis() as u32);
        let backlog = self.backlogs.entry(volume).or_default();
        *backlog = (age, source.node).max(*backlog);
    }

    fn get_link(&mut self, peer: NodeId) -> &mut LinkSample {
        self.links.entry(peer).or_insert(LinkSample { peer, ..LinkSample::default() })
    }

    pub fn record_round_trip(&mut self, now: Timestamp, peer: NodeId, duration: Duration) {
        let limit = LATE_ROUND_TRIP_TIME.max(self.median_round_trip * LATE_MEDIAN_FACTOR);
        let link = self.get_link(peer);
        link.round_trip_count += 1;
        link.late_round_trip_count += u32::from(duration > limit);
        self.median_round_trip = match duration > self.median_round_trip {
            true => (self.median_round_trip + MEDIAN_STEP).min(MAX_MEDIAN_ROUND_TRIP),
            false => self.median_round_trip.saturating_sub(MEDIAN_STEP),
        };
        self.next_round_trip_at = now + ROUND_TRIP_INTERVAL;
    }

    /// Returns whether the caller should send a barrier to measure a round trip.
    pub fn take_due_round_trip(&mut self, now: Timestamp) -> bool {
        let is_due = now >= self.next_round_trip_at;
        if is_due {
            self.next_round_trip_at = now + ROUND_TRIP_INTERVAL;
        }
        is_due
    }

    pub fn is_sample_due(&self, now: Timestamp) -> bool {
        now >= self.sample_start + SAMPLE_INTERVAL
    }

    pub fn remove_disk(&mut self, disk: DiskKey) {
        self.activities_at_start.remove(&disk);
    }

    pub fn finish_sample(
        &mut self,
        now: Timestamp,
        activities: impl Iterator<Item = (DiskKey, DiskActivity)>,
    ) -> HealthSample {
        let (mut work_bytes, mut late_time) = (take(&mut self.host_bytes), Duration::ZERO);
        let (mut slowest_disk, mut request_count, mut active_disk_count) = (DiskKey::DataDirectory, 0, 0);
        let previous_activities = take(&mut self.activities_at_start);
        for (disk, activity) in activities {
            self.activities_at_start.insert(disk, activity);
            let default = if disk == DiskKey::DataDirectory { DiskActivity::default() } else { activity };
            let previous = previous_activities.get(&disk).unwrap_or(&default);
            work_bytes += activity.transferred_bytes - previous.transferred_bytes;
            (late_time, slowest_disk) =
                (late_time, slowest_disk).max((activity.late_time.saturating_sub(previous.late_time), disk));
            let count = (activity.read_count + activity.write_count)
                .saturating_sub(previous.read_count + previous.write_count);
            request_count += count;
            active_disk_count += u64::from(count > 0);
        }
        for (age, node) in take(&mut self.backlogs).into_values() {
            self.get_link(node).total_wait_ms += age.min(MAX_COUNTED_WAIT).as_millis() as u32;
        }
        let request_age =
            self.activities_at_start.get(&slowest_disk).and_then(|activity| activity.oldest_request_age);
        HealthSample {
            scheduling_delay_us: self.scheduling_delay.get_delay(now).as_micros() as u32,
            disk_request_age_us: request_age.unwrap_or_default().as_micros().try_into().unwrap_or(u32::MAX),
            duration_us: (now - replace(&mut self.sample_start, now)).as_micros() as u64,
            work_bytes,
            late_disk_time_us: late_time.as_micros() as u64,
            slowest_disk,
            disk_request_count: request_count / active_disk_count.max(1),
            links: take(&mut self.links).into_values().collect(),
            ..HealthSample::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_is_late_relative_to_the_median() {
        for (median_ms, duration_ms, expected_count) in [(1, 30, 1), (8, 30, 0), (8, 55, 1)] {
            let (mut meter, now) = (HealthMeter::default(), Timestamp::ZERO);
            (0..1000).for_each(|_| meter.record_round_trip(now, NodeId(1), Duration::from_millis(median_ms)));
            meter.record_round_trip(now, NodeId(2), Duration::from_millis(duration_ms));
            assert_eq!(meter.links[&NodeId(2)].late_round_trip_count, expected_count);
        }
    }
}
