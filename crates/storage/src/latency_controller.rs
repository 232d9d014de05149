//! Sizes a limit on queued work by the latency that the work causes, as in delay-based congestion control.

use std::time::Duration;

pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub struct LatencyPolicy {
    pub min_bytes: usize,
    pub max_bytes: usize,
    /// The growth in one round while the latency is near its target.
    pub step_bytes: usize,
    /// The target is the unloaded latency and a queueing delay of this multiple of it, and at least `min_target`.
    pub queue_delay_factor: f64,
    pub min_target: Duration,
}

/// The measurements since the last adjustment.
#[derive(Clone, Copy, Debug)]
pub struct LatencyRound {
    pub latency: Duration,
    /// Whether `latency` includes no queue of limited work, not even another sender's.
    pub is_unloaded: bool,
    pub has_limited_work: bool,
    pub has_reached_limit: bool,
}

#[derive(Debug)]
pub struct LatencyController {
    size_bytes: usize,
    /// The moving average over the unloaded rounds. A loaded round only lowers it, or senders that share a disk
    /// would each take the others' queue for the disk's own latency.
    unloaded_latency: Option<Duration>,
}

impl LatencyController {
    pub fn new(size_bytes: usize) -> Self {
        Self { size_bytes, unloaded_latency: None }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn adjust_size(&mut self, policy: &LatencyPolicy, round: LatencyRound) {
        let latency = round.latency;
        let unloaded_latency = self.unloaded_latency.get_or_insert(latency);
        if latency < *unloaded_latency || round.is_unloaded {
            *unloaded_latency = (*unloaded_latency * 15 + latency) / 16;
        }
        let queue_delay = unloaded_latency.mul_f64(policy.queue_delay_factor).min(MAX_QUEUE_DELAY);
        let target = (*unloaded_latency + queue_delay).max(policy.min_target);
        let size_bytes = match round.has_reached_limit {
            _ if latency > target && round.has_limited_work => {
                (self.size_bytes as f64 * target.div_duration_f64(latency).max(0.5)) as usize
            }
            // The latency is that of the previous size, so a larger step would overshoot the target.
            true if latency < target / 2 => self.size_bytes + self.size_bytes / 2,
            true => self.size_bytes + policy.step_bytes,
            false => self.size_bytes,
        };
        self.size_bytes = size_bytes.max(policy.min_bytes).min(policy.max_bytes);
    }
}
