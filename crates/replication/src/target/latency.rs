//! The write latency of one member, measured on one entry at a time.

use std::time::Duration;

use voldrain_types::{SequenceNumber, Timestamp};

/// The time after which a sample halves the peak.
const PEAK_DECAY_TIME: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct Sample {
    sequence: SequenceNumber,
    sent_at: Timestamp,
}

#[derive(Default)]
pub(super) struct LatencyMeter {
    sample: Option<Sample>,
    pub latest: Duration,
    /// The highest latency, which decays from one sample to the next.
    pub peak: Duration,
    pub measured_at: Timestamp,
}

impl LatencyMeter {
    /// Measures the entry `sequence`, unless an earlier one is being measured.
    pub fn start_sample(&mut self, now: Timestamp, sequence: SequenceNumber) {
        self.sample.get_or_insert(Sample { sequence, sent_at: now });
    }

    pub fn get_sample_start(&self) -> Option<Timestamp> {
        self.sample.map(|sample| sample.sent_at)
    }

    /// Returns whether `durable` completes the sample.
    pub fn finish_sample(&mut self, now: Timestamp, durable: SequenceNumber) -> bool {
        let Some(sample) = self.sample.take_if(|sample| sample.sequence <= durable) else { return false };
        let decay = now.saturating_sub(self.measured_at).div_duration_f64(PEAK_DECAY_TIME);
        self.latest = now.saturating_sub(sample.sent_at);
        self.peak = self.latest.max(self.peak.div_f64(1.0 + decay));
        self.measured_at = now;
        true
    }
}
