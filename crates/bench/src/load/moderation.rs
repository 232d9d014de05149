//! Batches the wake-ups of a busy worker, as a network card's interrupt moderation does.
//!
//! Without it a worker wakes up for each timer and each response, which takes processor time from the nodes on the
//! same machine. See journal/fleet-benchmark.md.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// The least time between two waits for events. The delay counts in each latency and pause.
const WAKE_UP_INTERVAL: Duration = Duration::from_micros(200);
/// A worker with a lower open-loop rate would batch too little to gain from the delay.
const MIN_MODERATED_IOPS: f64 = 8000.0;

thread_local! {
    /// The end of the latest delay. `None` while this thread's wake-ups are not moderated.
    static WAKE_UP_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Sets the open-loop rate of this thread's worker.
pub fn set_thread_rate(iops: f64) {
    WAKE_UP_TIME.set((iops >= MIN_MODERATED_IOPS).then(Instant::now));
}

/// Call it before this thread waits for events.
pub fn delay_wake_up() {
    if let Some(time) = WAKE_UP_TIME.get() {
        std::thread::sleep(WAKE_UP_INTERVAL.saturating_sub(time.elapsed()));
        WAKE_UP_TIME.set(Some(Instant::now()));
    }
}
