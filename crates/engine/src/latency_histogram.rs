//! The distribution of recent latencies, in which older samples fade.

use std::time::Duration;

/// The upper bound of the first bucket. The last one has everything above 3 s.
const MIN_LATENCY: Duration = Duration::from_micros(50);
const BUCKETS_PER_DOUBLING: f64 = 8.0;
const BUCKET_COUNT: usize = 128;
/// A merge halves all counts if their sum exceeds this.
const MAX_SAMPLE_COUNT: u32 = 8192;

pub struct LatencyHistogram {
    counts: [u32; BUCKET_COUNT],
    sample_count: u32,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self { counts: [0; BUCKET_COUNT], sample_count: 0 }
    }
}

fn get_bucket_index(latency: Duration) -> usize {
    let index = (latency.div_duration_f64(MIN_LATENCY).log2() * BUCKETS_PER_DOUBLING).ceil() as usize;
    index.min(BUCKET_COUNT - 1)
}

impl LatencyHistogram {
    pub fn add_samples(&mut self, latency: Duration, sample_count: u32) {
        self.counts[get_bucket_index(latency)] += sample_count;
        self.sample_count += sample_count;
    }

    /// Adds the samples of `newer`, and lets the older ones fade.
    pub fn merge_samples(&mut self, newer: &Self) {
        let divisor = if self.sample_count > MAX_SAMPLE_COUNT { 2 } else { 1 };
        self.counts.iter_mut().zip(newer.counts).for_each(|(count, added)| *count = *count / divisor + added);
        self.sample_count = self.counts.iter().sum();
    }

    /// Returns the share of the samples in the bucket of `latency` or a higher one.
    pub fn get_share_above(&self, latency: Duration) -> f64 {
        f64::from(self.counts[get_bucket_index(latency)..].iter().sum::<u32>())
            / f64::from(self.sample_count.max(1))
    }

    /// Returns the latency that at most `share` of the samples exceed, or zero without samples.
    pub fn find_tail_latency(&self, share: f64) -> Duration {
        let mut remaining_count = f64::from(self.sample_count) * share;
        let index = self.counts.iter().rposition(|count| {
            remaining_count -= f64::from(*count);
            remaining_count < 0.0
        });
        index
            .map_or(Duration::ZERO, |index| MIN_LATENCY.mul_f64((index as f64 / BUCKETS_PER_DOUBLING).exp2()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tail_latency_follows_the_recent_samples() {
        let mut histogram = LatencyHistogram::default();
        assert_eq!(histogram.find_tail_latency(0.01), Duration::ZERO);
        for (slow_count, expected_micros) in [(5, 1000..1100), (20, 8000..8800), (0, 1000..1100)] {
            let mut newer = LatencyHistogram::default();
            newer.add_samples(Duration::from_millis(1), 1000 - slow_count);
            newer.add_samples(Duration::from_millis(8), slow_count);
            assert_eq!(newer.get_share_above(Duration::from_millis(2)), f64::from(slow_count) / 1000.0);
            (0..40).for_each(|_| histogram.merge_samples(&newer));
            let tail = histogram.find_tail_latency(0.01);
            assert!(expected_micros.contains(&tail.as_micros()), "{tail:?} with {slow_count} slow samples");
        }
    }
}
