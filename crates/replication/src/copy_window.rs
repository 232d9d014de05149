//! Limits the bytes of the copies that a shard has requested and not installed.
//!
//! Sources limit what they send, and nothing else limits their sum in the receiver's inbound queue. That queue delays
//! every reply, whereas a slow source or a pause of this process delays only some. So the window follows the fastest
//! reply of each round.

use std::time::Duration;

use voldrain_storage::{LatencyController, LatencyPolicy, LatencyRound};
use voldrain_types::{BLOCK_SIZE, Timestamp};

use crate::ReplicationConfig;

const ROUND_DURATION: Duration = Duration::from_millis(100);
const MIN_TARGET_LATENCY: Duration = Duration::from_millis(50);
const QUEUE_DELAY_FACTOR: f64 = 1.5;
/// After this long without a reply, the measurements say nothing about the next catch-up.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// The smallest copy is this fraction of `ReplicationConfig::copy_bytes`.
const MIN_COPY_DIVISOR: usize = 32;
/// The smallest window holds this many of them. With fewer, one late source would delay all other volumes.
const MIN_COPY_COUNT: usize = 8;
/// Copies shrink with the window, so that it holds this many.
const COPIES_PER_WINDOW: usize = 16;

pub(crate) struct CopyWindow {
    policy: LatencyPolicy,
    controller: LatencyController,
    /// The time of the round's first reply, and its lowest latency.
    round: Option<(Timestamp, Duration)>,
    last_reply_at: Timestamp,
    /// The latency of an earlier request is that of a larger window.
    reduced_at: Timestamp,
    /// A request has waited for the window in this round.
    pub has_reached_limit: bool,
}

impl CopyWindow {
    pub fn new(config: &ReplicationConfig) -> Self {
        let min_bytes = MIN_COPY_COUNT * (config.copy_bytes / MIN_COPY_DIVISOR).max(BLOCK_SIZE);
        let max_bytes = min_bytes.max(2 * config.copy_count * config.copy_bytes);
        Self {
            policy: LatencyPolicy {
                min_bytes,
                max_bytes,
                step_bytes: min_bytes,
                queue_delay_factor: QUEUE_DELAY_FACTOR,
                min_target: MIN_TARGET_LATENCY,
            },
            controller: LatencyController::new(min_bytes.max(max_bytes / 4)),
            round: None,
            last_reply_at: Timestamp::ZERO,
            reduced_at: Timestamp::ZERO,
            has_reached_limit: false,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.controller.get_size_bytes()
    }

    pub fn get_min_copy_bytes(&self) -> usize {
        self.policy.min_bytes / MIN_COPY_COUNT
    }

    pub fn get_max_copy_bytes(&self) -> usize {
        let size_bytes = self.get_size_bytes() / COPIES_PER_WINDOW;
        (1 << size_bytes.max(1).ilog2()).max(self.get_min_copy_bytes())
    }

    /// Records the reply to a request that was sent at `sent_at`, on a link that was open then.
    pub fn record_reply(&mut self, config: &ReplicationConfig, now: Timestamp, sent_at: Timestamp) {
        if sent_at > self.last_reply_at + SAMPLE_LIFETIME {
            *self = Self::new(config);
        }
        self.last_reply_at = now;
        if sent_at < self.reduced_at {
            return;
        }
        let (start, latency) = self.round.get_or_insert((now, Duration::MAX));
        *latency = now.saturating_sub(sent_at).min(*latency);
        if now < *start + ROUND_DURATION {
            return;
        }
        let previous_bytes = self.controller.get_size_bytes();
        let round = LatencyRound {
            latency: *latency,
            is_unloaded: previous_bytes == self.policy.min_bytes,
            has_limited_work: true,
            has_reached_limit: std::mem::take(&mut self.has_reached_limit),
        };
        self.controller.adjust_size(&self.policy, round);
        self.round = None;
        if self.get_size_bytes() < previous_bytes {
            self.reduced_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use voldrain_types::RunId;

    use super::*;

    /// Copies for 20 s through an inbound queue of `bytes_per_second`. `get_delay` adds to the latency of a request by
    /// its time. Returns the share of the bandwidth and the longest wait in the queue, both in the second half.
    fn run_copies(bytes_per_second: f64, get_delay: impl Fn(Timestamp) -> Duration) -> (f64, Duration) {
        let config = ReplicationConfig::new(RunId(1), 0, 1);
        let (mut window, mut requests) =
            (CopyWindow::new(&config), VecDeque::<(Timestamp, Timestamp, usize)>::new());
        let (mut busy_until, mut copied_bytes, mut max_wait) = (Duration::ZERO, 0, Duration::ZERO);
        for now in (0..20_000).map(Duration::from_millis) {
            if now == Duration::from_secs(10) {
                (copied_bytes, max_wait) = (0, Duration::ZERO);
            }
            while let Some((_, sent_at, size_bytes)) = requests.pop_front_if(|(end, ..)| *end <= now) {
                window.record_reply(&config, now, sent_at);
                copied_bytes += size_bytes;
            }
            while requests.iter().map(|(.., size_bytes)| size_bytes).sum::<usize>() < window.get_size_bytes()
            {
                let size_bytes = window.get_max_copy_bytes();
                max_wait = max_wait.max(busy_until.saturating_sub(now));
                busy_until =
                    busy_until.max(now) + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second);
                requests.push_back((busy_until + get_delay(now), now, size_bytes));
            }
            window.has_reached_limit = true;
        }
        (copied_bytes as f64 / 10.0 / bytes_per_second, max_wait)
    }

    #[test]
    fn window_fills_the_link_and_keeps_its_queue_short() {
        for (bytes_per_second, delay_ms) in [(3e7, 1), (3e7, 20), (3e8, 20), (3e7, 100)] {
            let (share, wait) = run_copies(bytes_per_second, |_| Duration::from_millis(delay_ms));
            let max_wait = Duration::from_millis(80 + 2 * delay_ms);
            assert!(share > 0.9 && wait < max_wait, "{share} of {bytes_per_second}, and a wait of {wait:?}");
        }
    }

    #[test]
    fn window_recovers_from_a_delay_that_it_does_not_cause() {
        let get_delay = |now: Timestamp| Duration::from_millis(if now.as_secs() < 2 { 5 } else { 200 });
        let (share, _) = run_copies(3e6, get_delay);
        assert!(share > 0.9, "{share} of the bandwidth");
    }
}
