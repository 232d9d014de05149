//! The reports of rollouts. They observe the reconciler's transactions and the nodes' measurements, and decide nothing.
//!
//! Invariants:
//! - A move, a change of redundancy, a phase and an event are stored in the transaction that they describe, so a
//!   change of leader loses none. Measurements are stored every second, and nodes repeat the recent ones.
//! - The recorder is locked from an observation until its commit, so a reader sees only committed changes.
//! - Nothing here runs on the reconciler's thread, except for loading.

mod catalog;
mod open_report;
mod page;
mod recorder;
mod rows;
mod storage;
mod table;
#[cfg(test)]
mod tests;
mod view;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::time::sleep;
use voldrain_api::{ApiError, ErrorKind, LongWaitQuery, ReportQuery, Rollout, limits};
use voldrain_reconciler::{Pause, Record, Transaction};
use voldrain_transport::get_unix_time_ms;

pub use self::catalog::Catalog;
pub use self::page::render_report_page;
use self::recorder::{MAX_FINAL_REPORT_COUNT, MAX_PERIODIC_BYTES, Recorder};
pub use self::storage::StoredReport;
use self::table::Durability;
use crate::activity::ActivityStore;
use crate::store::{Leadership, StoreError, Write, count_value_bytes};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Leaves the store to the reconciler between two periodic writes.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
/// With the reports' writes, such a transaction stays within etcd's default limit of 1.5 MiB.
const MAX_EXTENDED_TRANSACTION_BYTES: usize = 896 << 10;
/// A long wait is read for this long after its end. A node keeps those that it could not send to a leader.
const LONG_WAIT_AGE_MS: u64 = 120_000;

pub struct Reports {
    recorder: tokio::sync::Mutex<Recorder>,
    /// The pauses that the recorder has yet to observe.
    pauses: Mutex<Vec<Pause>>,
    activity: Arc<ActivityStore>,
    leadership: Arc<Leadership>,
}

impl Reports {
    pub fn load(
        reports: BTreeMap<u64, StoredReport>,
        records: &[Record],
        activity: Arc<ActivityStore>,
        leadership: Arc<Leadership>,
    ) -> Arc<Self> {
        let recorder = Recorder::load(get_unix_time_ms(), reports, records).into();
        Arc::new(Self { recorder, pauses: Mutex::default(), activity, leadership })
    }

    pub fn add_pauses(&self, pauses: Vec<Pause>) {
        self.pauses.lock().expect("no holder of the lock panics").extend(pauses);
    }

    async fn lock_recorder(&self) -> tokio::sync::MutexGuard<'_, Recorder> {
        let mut recorder = self.recorder.lock().await;
        let pauses = std::mem::take(&mut *self.pauses.lock().expect("no holder of the lock panics"));
        recorder.observe_pauses(&pauses);
        recorder
    }

    /// Runs `read` on the committed volumes and nodes. It delays the next commit, so it must be short.
    pub async fn read_catalog<T>(&self, read: impl FnOnce(&Catalog) -> T) -> T {
        read(&self.recorder.lock().await.catalog)
    }

    /// Commits `writes`, which encode `transaction`, together with its effect on the reports.
    pub async fn commit_transaction(
        &self,
        transaction: &Transaction,
        mut writes: Vec<Write>,
    ) -> Result<(), StoreError> {
        self.activity.observe_transaction(transaction);
        let mut recorder = self.lock_recorder().await;
        let now_ms = get_unix_time_ms();
        recorder.observe_transaction(now_ms, transaction);
        // Otherwise the next write has the changes.
        if count_value_bytes(&writes) <= MAX_EXTENDED_TRANSACTION_BYTES {
            writes.extend(recorder.take_writes(now_ms, Durability::Immediate));
        }
        self.leadership.commit_writes(writes).await
    }

    /// Records and stores the nodes' measurements until a write fails.
    pub async fn record_measurements(self: Arc<Self>) -> Result<Infallible, StoreError> {
        let mut measured_at = Instant::now();
        loop {
            sleep(MEASUREMENT_INTERVAL).await;
            let previous_time = std::mem::replace(&mut measured_at, Instant::now());
            if self.lock_recorder().await.has_open_report() {
                self.observe_measurements(previous_time).await;
            }
            while self.write_changes().await? {
                sleep(WRITE_INTERVAL).await;
                if measured_at.elapsed() >= MEASUREMENT_INTERVAL / 2 {
                    break;
                }
            }
        }
    }

    async fn observe_measurements(&self, since: Instant) {
        let now_ms = get_unix_time_ms();
        let query =
            LongWaitQuery { since_ms: Some(now_ms.saturating_sub(LONG_WAIT_AGE_MS)), ..Default::default() };
        let mut waits = self.activity.clone().list_long_waits(query, limits::MAX_PAGE_SIZE).await;
        waits.extend(self.activity.list_unmeasured_waits(since));
        // The lock is released between the parts, so that a commit waits for only one.
        for shards in self.activity.list_shard_reports(since).chunks(16) {
            self.lock_recorder().await.observe_activity(
                now_ms,
                shards
                    .iter()
                    .flat_map(|(node, targets)| targets.iter().map(move |target| (node.as_str(), target))),
            );
        }
        self.lock_recorder().await.observe_activity(now_ms, std::iter::empty());
        for waits in waits.chunks(1024) {
            self.lock_recorder().await.observe_long_waits(waits);
        }
    }

    /// Returns whether the write was full, so that more may be left.
    async fn write_changes(&self) -> Result<bool, StoreError> {
        let mut recorder = self.lock_recorder().await;
        let writes = recorder.take_writes(get_unix_time_ms(), Durability::Periodic);
        if writes.is_empty() {
            return Ok(false);
        }
        let size_bytes = count_value_bytes(&writes);
        self.leadership.commit_writes(writes).await.map(|()| size_bytes >= MAX_PERIODIC_BYTES)
    }

    /// Returns a `RolloutReport` as JSON.
    pub async fn encode_report(&self, rollout: Rollout, query: ReportQuery) -> Result<Vec<u8>, ApiError> {
        let label = rollout.label.clone();
        let source = self.lock_recorder().await.find_report(&label, rollout.started_at_ms).ok_or_else(|| {
            let message = format!(
                "rollout {label} has no report: at most the last {MAX_FINAL_REPORT_COUNT} are kept, and release 0.2.0 made none"
            );
            ApiError::new(ErrorKind::NotFound, message)
        })?;
        let task = tokio::task::spawn_blocking(move || {
            anyhow::Ok(serde_json::to_vec(&source.build_report(get_unix_time_ms(), rollout, &query)?)?)
        });
        task.await.expect("building a report does not panic").map_err(|error| {
            ApiError::new(
                ErrorKind::Internal,
                format!("cannot read the report of rollout {label}: {error:#}"),
            )
        })
    }
}
