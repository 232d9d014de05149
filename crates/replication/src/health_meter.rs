//! Cuts the shard's measurements into samples for the controller. It judges nothing.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use voldrain_storage::DiskActivity;
use voldrain_types::health::{HealthSample, LATE_ROUND_TRIP_TIME, LinkSample};
use voldrain_types::{DiskKey, HostOperation, NodeId, Timestamp};

/// Under half of the controller's round, so that every round has a recent sample of a working shard.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(90);
/// A shard that only writes sends no barriers, so it measures one round trip this often.
const ROUND_TRIP_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct HealthMeter {
    sample_start: Timestamp,
    activities_at_start: BTreeMap<DiskKey, DiskActivity>,
    host_bytes: u64,
    links: BTreeMap<NodeId, LinkSample>,
    next_round_trip_at: Timestamp,
}

impl HealthMeter {
    pub fn record_host_request(&mut self, operation: &HostOperation) {
        self.host_bytes += match operation {
            HostOperation::Read { length_bytes, .. } => u64::from(*length_bytes),
            HostOperation::Write { data, .. } => data.len() as u64,
            HostOperation::Zero { .. } => 0,
        };
    }

    pub fn record_round_trip(&mut self, now: Timestamp, peer: NodeId, duration: Duration) {
        let link = self.links.entry(peer).or_insert(LinkSample { peer, ..LinkSample::default() });
        link.round_trip_count += 1;
        link.late_round_trip_count += u32::from(duration > LATE_ROUND_TRIP_TIME);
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

    /// Of several disks, the sample describes the one whose requests were late the longest.
    pub fn finish_sample(
        &mut self,
        now: Timestamp,
        activities: impl Iterator<Item = (DiskKey, DiskActivity)>,
    ) -> HealthSample {
        let (mut work_bytes, mut late_time) = (take(&mut self.host_bytes), Duration::ZERO);
        let previous_activities = take(&mut self.activities_at_start);
        for (disk, activity) in activities {
            self.activities_at_start.insert(disk, activity);
            let default = if disk == DiskKey::DataDirectory { DiskActivity::default() } else { activity };
            let previous = previous_activities.get(&disk).unwrap_or(&default);
            work_bytes += activity.transferred_bytes - previous.transferred_bytes;
            late_time = late_time.max(activity.late_time.saturating_sub(previous.late_time));
        }
        HealthSample {
            duration_us: (now - replace(&mut self.sample_start, now)).as_micros() as u64,
            work_bytes,
            cpu_time_us: 0,
            late_disk_time_us: late_time.as_micros() as u64,
            links: take(&mut self.links).into_values().collect(),
        }
    }
}
