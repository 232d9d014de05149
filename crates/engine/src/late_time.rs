//! The time during which any store of a disk had a late request.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use voldrain_types::Timestamp;

/// Stores report a period while it lasts, so only recent ones can overlap a new one.
const MAX_PERIOD_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct LateTime {
    /// Disjoint, and in order. A period that begins before the first of a full list counts only from there.
    periods: Mutex<Vec<Range<Timestamp>>>,
    total_nanoseconds: AtomicU64,
}

impl LateTime {
    /// Counts the part of `period` that no earlier call has covered.
    pub fn add_period(&self, mut period: Range<Timestamp>) {
        if period.is_empty() {
            return;
        }
        let mut periods = self.periods.lock();
        if periods.len() >= MAX_PERIOD_COUNT {
            period.start = period.start.max(periods[0].start).min(period.end);
        }
        let (start, end) = (period.start, period.end);
        let mut covered = Duration::ZERO;
        for other in periods.extract_if(.., |other| other.start <= end && start <= other.end) {
            covered += other.end - other.start;
            period = period.start.min(other.start)..period.end.max(other.end);
        }
        self.total_nanoseconds
            .fetch_add((period.end - period.start - covered).as_nanos() as u64, Ordering::Relaxed);
        let index = periods.partition_point(|other| other.start < period.start);
        periods.insert(index, period);
        if periods.len() > MAX_PERIOD_COUNT {
            periods.remove(0);
        }
    }

    pub fn get_total(&self) -> Duration {
        Duration::from_nanos(self.total_nanoseconds.load(Ordering::Relaxed))
    }
}
