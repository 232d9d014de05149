//! Distributions of durations, for the summary and the metrics.

use std::time::Duration;

use hdrhistogram::Histogram;
use voldrain_api::{Distribution, HistogramBucket};

const UPPER_BOUNDS_US: [u64; 16] = [
    250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000,
    5_000_000, 10_000_000, 30_000_000,
];
const MAX_QUANTILE_US: u64 = 3_600_000_000;
const SIGNIFICANT_DIGIT_COUNT: u8 = 2;

pub struct DurationRecorder {
    quantiles: Histogram<u64>,
    bucket_counts: [u64; UPPER_BOUNDS_US.len() + 1],
    sum_us: u64,
    max_us: u64,
}

impl Default for DurationRecorder {
    fn default() -> Self {
        let quantiles =
            Histogram::new_with_max(MAX_QUANTILE_US, SIGNIFICANT_DIGIT_COUNT).expect("the bounds are valid");
        Self { quantiles, bucket_counts: Default::default(), sum_us: 0, max_us: 0 }
    }
}

impl DurationRecorder {
    pub fn record(&mut self, duration: Duration) {
        let value_us = u64::try_from(duration.as_micros()).unwrap_or(u64::MAX);
        self.quantiles.saturating_record(value_us);
        self.bucket_counts[UPPER_BOUNDS_US.partition_point(|bound| *bound < value_us)] += 1;
        self.sum_us = self.sum_us.saturating_add(value_us);
        self.max_us = self.max_us.max(value_us);
    }

    pub fn build_distribution(&self) -> Distribution {
        let buckets = self.bucket_counts.iter().enumerate().map(|(index, &count)| HistogramBucket {
            upper_bound_us: UPPER_BOUNDS_US.get(index).copied(),
            count,
        });
        Distribution {
            count: self.quantiles.len(),
            sum_us: self.sum_us,
            p50_us: self.quantiles.value_at_quantile(0.5).min(self.max_us),
            p99_us: self.quantiles.value_at_quantile(0.99).min(self.max_us),
            max_us: self.max_us,
            buckets: buckets.collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_bounds_are_inclusive_and_the_last_bucket_is_unbounded() {
        let mut recorder = DurationRecorder::default();
        for value_us in [250, 251, 40_000_000] {
            recorder.record(Duration::from_micros(value_us));
        }
        let distribution = recorder.build_distribution();
        let used_buckets = distribution.buckets.iter().filter(|bucket| bucket.count == 1);
        let bounds: Vec<_> = used_buckets.map(|bucket| bucket.upper_bound_us).collect();
        assert_eq!(bounds, [Some(250), Some(500), None]);
        assert_eq!((distribution.count, distribution.p50_us, distribution.max_us), (3, 251, 40_000_000));
    }
}
