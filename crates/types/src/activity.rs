//! What nodes measure of their targets' requests and of their disks. It is for operators and is never stored.

use std::time::Duration;

use crate::NodeId;

/// How often a shard reports the activity of its targets.
pub const ACTIVITY_INTERVAL: Duration = Duration::from_secs(2);
/// The time that each report covers.
pub const ACTIVITY_WINDOW: Duration = Duration::from_secs(10);

/// The latencies of a set of requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LatencySummary {
    /// This and `total` cover the requests that have completed.
    pub count: u64,
    pub total: Duration,
    /// Also covers the requests that still wait, and those that were returned for a retry.
    pub longest: Duration,
}

impl LatencySummary {
    pub fn record_completion(&mut self, latency: Duration) {
        self.merge(&Self { count: 1, total: latency, longest: latency });
    }

    pub fn record_wait(&mut self, wait_time: Duration) {
        self.longest = self.longest.max(wait_time);
    }

    pub fn merge(&mut self, other: &Self) {
        self.count = self.count.saturating_add(other.count);
        self.total = self.total.saturating_add(other.total);
        self.record_wait(other.longest);
    }

    pub fn get_mean(&self) -> Option<Duration> {
        (self.count > 0)
            .then(|| Duration::from_nanos((self.total.as_nanos() / u128::from(self.count)) as u64))
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The host requests of one target, from their arrival at its node until their response.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TargetActivity {
    pub volume_name: String,
    /// Shorter than [`ACTIVITY_WINDOW`] for a new target.
    pub window: Duration,
    pub reads: LatencySummary,
    /// Includes zeroing.
    pub writes: LatencySummary,
    /// The longest latency of the last [`ACTIVITY_INTERVAL`] alone.
    pub latest_wait: Duration,
    pub transferred_bytes: u64,
    /// The volume runs at its IOPS limit or its bandwidth limit.
    pub is_rate_limited: bool,
    /// For each awaited member, a sample of the times from sending a write until it was durable there.
    pub members: Vec<(NodeId, LatencySummary)>,
}

impl TargetActivity {
    pub fn get_request_count(&self) -> u64 {
        self.reads.count.saturating_add(self.writes.count)
    }

    /// Converts an `amount` in the window to one a second.
    pub fn get_rate(&self, amount: u64) -> f64 {
        if self.window.is_zero() { 0.0 } else { amount as f64 / self.window.as_secs_f64() }
    }

    pub fn get_iops(&self) -> f64 {
        self.get_rate(self.get_request_count())
    }

    pub fn is_idle(&self) -> bool {
        self.reads.is_empty() && self.writes.is_empty()
    }
}

/// The targets of one shard that had a request. It replaces the shard's previous report.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardActivity {
    pub shard_index: u16,
    pub targets: Vec<TargetActivity>,
}

/// The current latency of a node's disk, for the I/O that hosts wait for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskLatency {
    pub mean_read: Option<Duration>,
    pub mean_write: Option<Duration>,
    pub oldest_request_age: Option<Duration>,
}
