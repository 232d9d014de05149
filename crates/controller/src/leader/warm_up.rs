//! Holds API requests after an election until the nodes have reported.
//!
//! A new leader knows no node as online. It would list every volume as unavailable and refuse to
//! place a new one, although the cluster is healthy.

use std::time::Duration;

use voldrain_reconciler::Reconciler;
use voldrain_types::Timestamp;

/// Exceeds the nodes' longest delay between connection attempts. A node that is down costs this much.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DURATION: Duration = Duration::from_secs(10);

pub struct WarmUp {
    unreported_count: usize,
    progress_time: Timestamp,
}

impl WarmUp {
    pub fn new() -> Self {
        Self { unreported_count: usize::MAX, progress_time: Timestamp::ZERO }
    }

    /// Call it after each pass, because it also records the progress.
    pub fn should_hold_requests(&mut self, now: Timestamp, reconciler: &Reconciler) -> bool {
        let unreported_count = reconciler.count_awaited_reports();
        if unreported_count < self.unreported_count || reconciler.has_delayed_snapshots() {
            (self.unreported_count, self.progress_time) = (unreported_count, now);
        }
        unreported_count > 0 && now < MAX_DURATION.min(self.progress_time + PROGRESS_TIMEOUT)
    }
}
