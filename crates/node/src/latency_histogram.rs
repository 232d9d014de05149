//! A Prometheus histogram to which shards add in batches, so that a request takes no lock.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// The upper bound of the first bucket. Each further one doubles it, up to 16 s.
const FIRST_BOUND_MICROSECONDS: u64 = 125;
const BOUNDED_BUCKET_COUNT: usize = 18;

#[derive(Debug, Default)]
pub(crate) struct LatencyBuckets {
    /// The last bucket has no bound.
    counts: [u64; BOUNDED_BUCKET_COUNT + 1],
    total: Duration,
}

impl LatencyBuckets {
    pub fn record(&mut self, latency: Duration) {
        let multiple = (latency.as_micros() as u64).div_ceil(FIRST_BOUND_MICROSECONDS);
        self.counts[(multiple.next_power_of_two().ilog2() as usize).min(BOUNDED_BUCKET_COUNT)] += 1;
        self.total += latency;
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct LatencyHistogram(Arc<Mutex<LatencyBuckets>>);

impl LatencyHistogram {
    pub fn add_batch(&self, batch: LatencyBuckets) {
        let mut buckets = self.0.lock().expect("no holder of the lock panics");
        buckets.counts.iter_mut().zip(batch.counts).for_each(|(count, added_count)| *count += added_count);
        buckets.total += batch.total;
    }
}

impl EncodeMetric for LatencyHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let LatencyBuckets { counts, total } = *self.0.lock().expect("no holder of the lock panics");
        let bounds = (0..BOUNDED_BUCKET_COUNT).map(|index| (FIRST_BOUND_MICROSECONDS << index) as f64 / 1e6);
        let buckets: Vec<_> = bounds.chain([f64::MAX]).zip(counts).collect();
        encoder.encode_histogram::<NoLabelSet>(total.as_secs_f64(), counts.iter().sum(), &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_counts_in_the_first_bucket_whose_bound_it_does_not_exceed() {
        for (microseconds, index) in
            [(0, 0), (125, 0), (126, 1), (1000, 3), (16_384_000, 17), (99_000_000, 18)]
        {
            let mut buckets = LatencyBuckets::default();
            buckets.record(Duration::from_micros(microseconds));
            assert_eq!(buckets.counts[index], 1, "{microseconds}");
        }
    }
}
