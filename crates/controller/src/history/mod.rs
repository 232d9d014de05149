//! A week of events and long waits, in compressed segments in the control store. It decides nothing.
//!
//! Invariants:
//! - Only `save_changes` writes, in transactions of its own with few segments, so a failover waits for little.
//! - The size is bounded. Events beyond their bound lose the oldest, and waits the shortest of the busiest time.
//! - Segments stay compressed in memory, and nothing here runs on the reconciler's thread, except for loading.

mod events;
mod segment;
mod waits;

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use voldrain_api::{Event, EventQuery, LongWait, LongWaitQuery};
use voldrain_transport::get_unix_time_ms;

pub use self::events::EVENTS_PER_SEGMENT;
use self::segment::Segments;
use self::waits::{MAX_SAVED_WAIT_COUNT, SavedWait};
use crate::activity::ActivityStore;
use crate::report::Reports;
use crate::store::{Leadership, Records, StoreError};

const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// A wait is saved at this age, when a node that did not run has reported that as its cause.
const SETTLING_TIME: Duration = Duration::from_secs(3);

pub struct History {
    events: Mutex<Segments>,
    waits: Mutex<Segments>,
    /// Committed events that the event log still has, oldest first.
    queued_events: Mutex<Vec<Vec<Arc<Event>>>>,
    has_queued_events: Notify,
    /// Locked from a change of the segments until its commit.
    leadership: tokio::sync::Mutex<Arc<Leadership>>,
    activity: Arc<ActivityStore>,
    reports: Arc<Reports>,
}

/// The segments that a leader has found in the store.
pub struct StoredHistory {
    events: Segments,
    waits: Segments,
}

impl StoredHistory {
    /// Removes the history's records from `records`.
    pub fn extract_from(records: &mut Records) -> Self {
        Self {
            events: Segments::extract_from(records, events::KEY_PREFIX),
            waits: Segments::extract_from(records, waits::KEY_PREFIX),
        }
    }

    pub fn get_last_event_sequence(&self) -> u64 {
        self.events.by_key.last_key_value().map_or(0, |(&sequence, _)| sequence)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(function).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

impl History {
    pub fn new(
        stored: StoredHistory,
        leadership: Arc<Leadership>,
        activity: Arc<ActivityStore>,
        reports: Arc<Reports>,
    ) -> Arc<Self> {
        Arc::new(Self {
            events: stored.events.into(),
            waits: stored.waits.into(),
            queued_events: Mutex::default(),
            has_queued_events: Notify::new(),
            leadership: leadership.into(),
            activity,
            reports,
        })
    }

    /// Takes `EVENTS_PER_SEGMENT` committed events that follow the previous ones.
    pub fn queue_events(&self, events: Vec<Arc<Event>>) {
        lock(&self.queued_events).push(events);
        self.has_queued_events.notify_one();
    }

    /// Runs until a write fails.
    pub async fn save_periodically(self: Arc<Self>) -> Result<Infallible, StoreError> {
        loop {
            _ = timeout(SAVE_INTERVAL, self.has_queued_events.notified()).await;
            self.save_changes(SETTLING_TIME).await?;
        }
    }

    /// Saves the queued events and the longest of the waits that are at least `min_age` old, and deletes expired segments.
    pub async fn save_changes(self: &Arc<Self>, min_age: Duration) -> Result<(), StoreError> {
        let leadership = self.leadership.lock().await;
        let batches = std::mem::take(&mut *lock(&self.queued_events));
        for batch in batches {
            let history = self.clone();
            let add_events = move || {
                let mut segments = lock(&history.events);
                events::add_events(&mut segments, batch);
                segments.remove_expired(get_unix_time_ms());
                segments.take_writes()
            };
            leadership.commit_writes(run_blocking(add_events).await).await?;
        }
        let activity = self.activity.clone();
        let take_waits = move || activity.take_unsaved_waits(Instant::now(), min_age, MAX_SAVED_WAIT_COUNT);
        let waits = run_blocking(take_waits).await;
        let waits = if waits.is_empty() { Vec::new() } else { self.identify_volumes(waits).await };
        let history = self.clone();
        let add_waits = move || {
            let (mut event_segments, mut wait_segments) = (lock(&history.events), lock(&history.waits));
            waits::add_waits(&mut wait_segments, waits);
            event_segments.remove_expired(get_unix_time_ms());
            wait_segments.remove_expired(get_unix_time_ms());
            [event_segments.take_writes(), wait_segments.take_writes()].concat()
        };
        let writes = run_blocking(add_waits).await;
        if writes.is_empty() { Ok(()) } else { leadership.commit_writes(writes).await }
    }

    /// Omits the waits of volumes that have been deleted.
    async fn identify_volumes(&self, waits: Vec<LongWait>) -> Vec<SavedWait> {
        let identify = |catalog: &crate::report::Catalog| {
            let find_id = |wait: &LongWait| catalog.volume_ids.get(&wait.volume).copied();
            waits.into_iter().filter_map(|wait| Some(SavedWait::new(find_id(&wait)?, wait))).collect()
        };
        self.reports.read_catalog(identify).await
    }

    /// Returns the first `count` events that match `query`, or with `query.last` the last ones, oldest first.
    /// `recent` are those of the event log, which must have been read before this call.
    pub async fn list_events(
        self: Arc<Self>,
        query: EventQuery,
        recent: Vec<Event>,
        count: usize,
    ) -> Vec<Event> {
        run_blocking(move || {
            let segments = lock(&self.events).by_key.clone();
            events::list_events(&segments, &query, recent, count)
        })
        .await
    }

    /// Returns the `limit` longest waits that match `query`. Those behind a rate limit come last.
    pub async fn list_waits(self: Arc<Self>, query: LongWaitQuery, limit: usize) -> Vec<LongWait> {
        let recent = self.activity.clone().list_long_waits(query.clone(), limit).await;
        let recent = self.identify_volumes(recent).await;
        let select_volumes = |catalog: &crate::report::Catalog| {
            let Some(name) = &query.volume else { return (None, catalog.volumes.clone()) };
            let id = catalog.volume_ids.get(name).copied();
            (id, id.map(|id| (id, catalog.volumes[&id].clone())).into_iter().collect())
        };
        let (volume, volumes) = self.reports.read_catalog(select_volumes).await;
        run_blocking(move || {
            let segments = Vec::from_iter(lock(&self.waits).by_key.values().cloned());
            let waits =
                waits::list_waits(segments, &query, volume, |id| volumes.contains_key(&id), recent, limit);
            let find_name = |wait: &SavedWait| volumes.get(&wait.volume).map(|record| record.name.clone());
            waits.into_iter().filter_map(|wait| Some(wait.describe(find_name(&wait)?))).collect()
        })
        .await
    }
}
