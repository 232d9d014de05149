//! Reads and changes a volume's snapshots through switchovers and restarts of other nodes.

use std::num::NonZeroU64;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::Instant;
use uuid::Uuid;
use voldrain_storage::{Extent, SnapshotData, SnapshotRead, SnapshotReadError};
use voldrain_types::{
    BLOCK_SIZE, MAX_SNAPSHOT_COUNT, Snapshot, SnapshotChange, SnapshotKind, SnapshotOutcome,
};

use super::{VolumeTask, get_unix_time_ms};
use crate::SnapshotSource;

/// Exceeds the reboot of the nodes that have the snapshot.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct RateLimiter {
    max_bytes_per_second: Option<NonZeroU64>,
    /// When the bytes so far will have been paid for.
    idle_at: Mutex<Instant>,
}

impl RateLimiter {
    pub fn new(max_bytes_per_second: Option<NonZeroU64>) -> Self {
        Self { max_bytes_per_second, idle_at: Mutex::new(Instant::now()) }
    }

    async fn consume_bytes(&self, length: usize) {
        let Some(rate) = self.max_bytes_per_second.filter(|_| length > 0) else { return };
        let deadline = {
            let mut idle_at = self.idle_at.lock().expect("no holder panics");
            *idle_at =
                Instant::now().max(*idle_at) + Duration::from_secs_f64(length as f64 / rate.get() as f64);
            *idle_at
        };
        tokio::time::sleep_until(deadline).await;
    }
}

/// Repeats `call` while its result is `unavailable`, for at most `UNAVAILABLE_TIMEOUT`.
async fn retry_unavailable<'a, T: PartialEq>(unavailable: T, call: impl Fn() -> BoxFuture<'a, T>) -> T {
    let (deadline, mut delay) = (Instant::now() + UNAVAILABLE_TIMEOUT, MIN_RETRY_DELAY);
    loop {
        let result = call().await;
        if result != unavailable || Instant::now() >= deadline {
            return result;
        }
        tokio::time::sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

impl VolumeTask {
    async fn change_snapshots(&self, change: SnapshotChange) -> Result<(), String> {
        let call = || self.shared.node.change_snapshots(self.id, change.clone());
        match retry_unavailable(SnapshotOutcome::Unavailable, call).await {
            SnapshotOutcome::Committed { .. } => Ok(()),
            SnapshotOutcome::LimitExceeded => {
                Err(format!("the volume has {MAX_SNAPSHOT_COUNT} snapshots, which is the limit"))
            }
            SnapshotOutcome::Unavailable => Err("the volume takes no writes".into()),
        }
    }

    /// Returns the existing snapshot if it has that name.
    pub(super) async fn create_snapshot(&self, name: &str, kind: SnapshotKind) -> Result<Snapshot, String> {
        let (uuid, created_at_ms) = (Uuid::new_v4(), get_unix_time_ms());
        self.change_snapshots(SnapshotChange::Create { uuid, name: name.to_owned(), created_at_ms, kind })
            .await?;
        let snapshot = self.get_view().iter_snapshots().find(|snapshot| snapshot.name == name).cloned();
        snapshot.ok_or_else(|| format!("the snapshot {name} was deleted at once"))
    }

    pub(super) async fn delete_snapshot(&self, name: &str) -> Result<(), String> {
        self.change_snapshots(SnapshotChange::Delete { name: name.to_owned() }).await
    }
}

pub(super) struct TargetSource {
    pub task: Arc<VolumeTask>,
    pub next_report_at: Mutex<Instant>,
}

impl SnapshotSource for TargetSource {
    fn read_snapshot(&self, read: SnapshotRead) -> BoxFuture<'_, Result<SnapshotData, SnapshotReadError>> {
        let VolumeTask { shared, id, .. } = &*self.task;
        Box::pin(async move {
            let call = || shared.node.read_snapshot(*id, read.clone());
            let data = retry_unavailable(Err(SnapshotReadError::Unavailable), call).await?;
            shared.rate_limiter.consume_bytes(data.extents.iter().map(Extent::get_data_length).sum()).await;
            Ok(data)
        })
    }

    fn record_progress(&self, end_block: u64) {
        let mut next_report_at = self.next_report_at.lock().expect("no holder panics");
        if Instant::now() >= *next_report_at {
            *next_report_at = Instant::now() + PROGRESS_INTERVAL;
            self.task.update_status(|status| status.finished_bytes = Some(end_block * BLOCK_SIZE as u64));
        }
    }
}
