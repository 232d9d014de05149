//! What the targets of a shard share to mask a late member: the delay, its timers, and the limits on memory and reads.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use voldrain_types::{Timestamp, VolumeId};

use crate::ReplicationConfig;

/// Each sample moves the estimate of the median by this fraction of itself.
const MEDIAN_STEP_DIVISOR: u32 = 64;
const MIN_MEDIAN_STEP: Duration = Duration::from_micros(10);
/// While the disk makes progress, at most one read in this many is repeated, after the first `FREE_REPEAT_COUNT`.
const READS_PER_REPEAT: u64 = 20;
const FREE_REPEAT_COUNT: u64 = 32;
/// Both counts are halved this often, so they cover about a minute.
const COUNT_HALF_LIFE: Duration = Duration::from_secs(30);
/// The share of `ReplicationConfig::buffer_bytes` for entries that are acknowledged and not committed.
const LAG_BUFFER_DIVISOR: usize = 2;

#[derive(Default)]
pub(crate) struct Masking {
    /// When to wake a target. Nearly all are obsolete before they expire, so they do not use the shard's tick.
    pub timers: BinaryHeap<Reverse<(Timestamp, VolumeId)>>,
    /// The data of the entries that the targets have acknowledged and not committed.
    pub lag_bytes: usize,
    median_write_latency: Duration,
    read_count: u64,
    repeated_read_count: u64,
    halved_at: Timestamp,
}

impl Masking {
    pub fn get_delay(&self, config: &ReplicationConfig) -> Duration {
        config.demotion_delay.max(2 * self.median_write_latency)
    }

    pub fn record_write_latency(&mut self, latency: Duration) {
        let median = &mut self.median_write_latency;
        let step = (*median / MEDIAN_STEP_DIVISOR).max(MIN_MEDIAN_STEP);
        *median = if latency > *median { *median + step } else { median.saturating_sub(step) };
    }

    pub fn has_lag_capacity(&self, config: &ReplicationConfig) -> bool {
        self.lag_bytes < config.buffer_bytes / LAG_BUFFER_DIVISOR
    }

    /// Stops at half of the capacity, so that the limits which are granted already rarely reach all of it.
    pub fn may_raise_lag(&self, config: &ReplicationConfig) -> bool {
        self.lag_bytes < config.buffer_bytes / LAG_BUFFER_DIVISOR / 2
    }

    pub fn record_read(&mut self, now: Timestamp) {
        if now >= self.halved_at + COUNT_HALF_LIFE {
            (self.read_count, self.repeated_read_count, self.halved_at) =
                (self.read_count / 2, self.repeated_read_count / 2, now);
        }
        self.read_count += 1;
    }

    /// Returns whether one more read may be repeated, and counts it if so.
    pub fn admit_repeated_read(&mut self) -> bool {
        let is_admitted = self.repeated_read_count < FREE_REPEAT_COUNT + self.read_count / READS_PER_REPEAT;
        self.repeated_read_count += u64::from(is_admitted);
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use voldrain_types::RunId;

    use super::*;

    #[test]
    fn delay_follows_the_median_latency_and_not_the_stalls() {
        let (config, mut masking) = (ReplicationConfig::new(RunId(1), 0, 1), Masking::default());
        for (usual_ms, expected_ms) in [(1, 5..6), (20, 36..44), (1, 5..6)] {
            for latency_ms in [usual_ms, usual_ms, 300].into_iter().cycle().take(3000) {
                masking.record_write_latency(Duration::from_millis(latency_ms));
            }
            assert!(expected_ms.contains(&masking.get_delay(&config).as_millis()), "at {usual_ms} ms");
        }
    }

    #[test]
    fn one_read_in_twenty_is_repeated() {
        let mut masking = Masking::default();
        (0..2000).for_each(|_| masking.record_read(Timestamp::ZERO));
        let admitted_count = (0..2000).filter(|_| masking.admit_repeated_read()).count() as u64;
        assert_eq!(admitted_count, FREE_REPEAT_COUNT + 100);
    }
}
