//! Judges each disk of this shard: whether it works, whether load explains its latency, and whether it hangs.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_storage::{DiskActivity, ReplicaStore};
use voldrain_types::{DiskKey, Timestamp};

use crate::ReplicationConfig;

/// The period over which the disk's throughput is measured.
const WINDOW_DURATION: Duration = Duration::from_millis(200);
/// How long an observation counts as the cause of a late reply.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct DiskMonitors(BTreeMap<DiskKey, DiskMonitor>);

impl DiskMonitors {
    pub fn update(
        &mut self,
        config: &ReplicationConfig,
        now: Timestamp,
        running_time: Duration,
        store: &dyn ReplicaStore,
    ) {
        for disk in store.list_disks() {
            self.0.entry(disk).or_default().update(config, now, running_time, store.get_disk_activity(disk));
        }
    }

    pub fn remove_disk(&mut self, disk: DiskKey) {
        self.0.remove(&disk);
    }

    pub fn is_hung(&self, disk: DiskKey) -> bool {
        self.0.get(&disk).is_some_and(DiskMonitor::is_hung)
    }

    pub fn has_hung_disk(&self) -> bool {
        self.0.values().any(DiskMonitor::is_hung)
    }

    pub fn is_busy(&self, disk: DiskKey, was_delayed: bool) -> bool {
        self.0.get(&disk).is_some_and(|monitor| monitor.is_busy(was_delayed))
    }
}

#[derive(Default)]
struct DiskMonitor {
    window_start: Timestamp,
    /// `DiskActivity::transferred_bytes` at `window_start`.
    transferred_bytes: u64,
    fast_write_count: u64,
    high_throughput_at: Option<Timestamp>,
    fast_write_at: Option<Timestamp>,
    is_hung: bool,
}

impl DiskMonitor {
    /// `running_time` is the time since the process was last paused, during which it could see no completion.
    pub fn update(
        &mut self,
        config: &ReplicationConfig,
        now: Timestamp,
        running_time: Duration,
        activity: DiskActivity,
    ) {
        let request_age = activity.oldest_request_age.unwrap_or_default();
        self.is_hung =
            request_age > config.hung_disk_timeout && (self.is_hung || running_time > config.member_timeout);
        if std::mem::replace(&mut self.fast_write_count, activity.fast_write_count)
            < activity.fast_write_count
        {
            self.fast_write_at = Some(now);
        }
        let elapsed = now.saturating_sub(self.window_start);
        if elapsed >= WINDOW_DURATION {
            let window_bytes = activity.transferred_bytes - self.transferred_bytes;
            if window_bytes as f64 >= config.busy_bytes_per_second as f64 * elapsed.as_secs_f64() {
                self.high_throughput_at = Some(now);
            }
            (self.window_start, self.transferred_bytes) = (now, activity.transferred_bytes);
        }
        for time in [&mut self.high_throughput_at, &mut self.fast_write_at] {
            time.take_if(|time| now > *time + EVIDENCE_LIFETIME);
        }
    }

    pub fn is_hung(&self) -> bool {
        self.is_hung
    }

    /// Whether load explains why replies are late. The queue is ahead of this shard if the disk moves much
    /// data, and inside the store if a record `was_delayed` here although the disk's own writes are fast.
    pub fn is_busy(&self, was_delayed: bool) -> bool {
        self.high_throughput_at.is_some() || (was_delayed && self.fast_write_at.is_some())
    }
}
