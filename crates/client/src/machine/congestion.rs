//! Notices that the host's own network is congested, and then limits its commands and extends its timeouts.
//!
//! A node answers a Keep Alive at once, and gets one whenever a command is late. So late answers of many nodes show a
//! queue that all of the host's connections share. Only answers that have arrived are a signal, so dead nodes give none.
//!
//! The limit is for each lane. So a stalled node holds nothing that another volume needs, and every lane always has
//! one command in flight. journal/starvation.md has the measurements.

use std::time::Duration;

use voldrain_types::{RecentDelay, Timestamp};

/// A round trip is common if one node in this many, and `MIN_COMMON_COUNT`, have one as long.
const NODES_PER_COMMON_NODE: usize = 4;
const MIN_COMMON_COUNT: usize = 3;
/// The slowest of a lossy host's connections waits for several more retransmissions than the common ones.
const TIMEOUT_MULTIPLE: u32 = 5;
const MAX_TIMEOUT: Duration = Duration::from_secs(15);
/// A shorter common peak extends no timeout, so that noisy machines keep the pause of a failover.
const MAX_NOISE_PEAK: Duration = Duration::from_millis(150);
/// A longer common round trip lowers the limit. Nodes keep their own queues below it.
const TARGET_ROUND_TRIP: Duration = Duration::from_millis(250);
/// A round trip is a sample of the present queue for this long, and for its own duration.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(500);
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
/// Without congestion the limit grows by half in this time, which is long enough for a late answer to show.
const GROWTH_INTERVAL: Duration = Duration::from_millis(500);

/// The answers of one node to Keep Alive commands.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RoundTrips {
    latest: Duration,
    answered_at: Timestamp,
    peak: RecentDelay,
    /// When the unanswered one was sent.
    pub pending_since: Option<Timestamp>,
}

impl RoundTrips {
    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: Duration) {
        (self.latest, self.answered_at, self.pending_since) = (round_trip, now, None);
        self.peak.record_delay(now, round_trip);
    }
}

fn find_common_round_trip(round_trips: impl Iterator<Item = Duration>) -> Duration {
    let mut round_trips = Vec::from_iter(round_trips);
    let rank = (round_trips.len() / NODES_PER_COMMON_NODE).max(MIN_COMMON_COUNT);
    round_trips
        .len()
        .checked_sub(rank)
        .map_or(Duration::ZERO, |index| *round_trips.select_nth_unstable(index).1)
}

#[derive(Default)]
pub(super) struct HostCongestion {
    /// The common one of the nodes' longest recent round trips.
    pub peak_round_trip: Duration,
    /// The most commands that one lane may have in flight. `None` while the host is not congested.
    pub max_lane_depth: Option<usize>,
    /// The last signal, unless the congestion has ended since.
    signaled_at: Option<Timestamp>,
    next_adjustment_at: Timestamp,
    next_growth_at: Timestamp,
}

impl HostCongestion {
    /// Returns `timeout`, or more after many nodes have answered late.
    pub fn extend_timeout(&self, timeout: Duration) -> Duration {
        let peak = self.peak_round_trip;
        if peak > MAX_NOISE_PEAK { timeout.max((peak * TIMEOUT_MULTIPLE).min(MAX_TIMEOUT)) } else { timeout }
    }

    /// Follows the round trips of all `nodes`. The limit ends at `queue_depth`.
    pub fn update(
        &mut self,
        now: Timestamp,
        nodes: impl Iterator<Item = RoundTrips> + Clone,
        queue_depth: usize,
    ) {
        if now < self.next_adjustment_at {
            return;
        }
        self.next_adjustment_at = now + ADJUSTMENT_INTERVAL;
        self.peak_round_trip = find_common_round_trip(nodes.clone().map(|node| node.peak.get_delay(now)));
        // The common one of the present round trips that began at `start` or later.
        let find_round_trip = |start: Timestamp| {
            find_common_round_trip(nodes.clone().map(|node| {
                let is_present = now < node.answered_at + node.latest + SAMPLE_LIFETIME;
                if is_present && node.answered_at >= start + node.latest {
                    node.latest
                } else {
                    Duration::ZERO
                }
            }))
        };
        // A round trip from before the last signal had no chance to show its effect.
        let round_trip = find_round_trip(self.signaled_at.unwrap_or_default());
        if round_trip > TARGET_ROUND_TRIP {
            // One signal may be a stall of this process.
            if self.signaled_at.replace(now).is_some() || self.max_lane_depth.is_some() {
                let factor = TARGET_ROUND_TRIP.div_duration_f64(round_trip) / 2.0;
                let depth = self.max_lane_depth.unwrap_or(queue_depth / 4);
                self.max_lane_depth = Some(((depth as f64 * factor) as usize).max(1));
            }
        }
        // An answer that is overdue starts no limit, but it may show that the last growth was too much.
        let waits = nodes.clone().map(|node| now - node.pending_since.unwrap_or(now));
        if find_round_trip(Timestamp::ZERO).max(find_common_round_trip(waits)) > TARGET_ROUND_TRIP {
            self.next_growth_at = now + GROWTH_INTERVAL;
        } else if now >= self.next_growth_at {
            (self.signaled_at, self.next_growth_at) = (None, now + GROWTH_INTERVAL);
            let grown_depth = self.max_lane_depth.map(|depth| depth + depth.div_ceil(2));
            self.max_lane_depth = grown_depth.filter(|depth| *depth < queue_depth);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_secs(1);
    const QUEUE_DEPTH: usize = 128;

    /// Returns the state after `late_count` of `node_count` nodes have answered late in `round_count` round trips in a row.
    fn observe_late_answers(node_count: usize, late_count: usize, round_count: u32) -> HostCongestion {
        let (mut congestion, mut nodes) =
            (HostCongestion::default(), vec![RoundTrips::default(); node_count]);
        for now in (1..=round_count).map(|round| ROUND_TRIP * round) {
            nodes[..late_count].iter_mut().for_each(|node| node.record_round_trip(now, ROUND_TRIP));
            congestion.update(now, nodes.iter().copied(), QUEUE_DEPTH);
        }
        congestion
    }

    #[test]
    fn only_late_answers_of_a_quarter_of_the_nodes_extend_timeouts() {
        for (node_count, late_count, expected_s) in [(3, 2, 0), (3, 3, 5), (60, 14, 0), (60, 15, 5)] {
            let congestion = observe_late_answers(node_count, late_count, 1);
            assert_eq!(congestion.extend_timeout(Duration::ZERO).as_secs(), expected_s);
        }
    }

    #[test]
    fn noise_on_all_nodes_extends_no_timeout() {
        let (mut congestion, mut node) = (HostCongestion::default(), RoundTrips::default());
        node.record_round_trip(ROUND_TRIP, Duration::from_millis(100));
        congestion.update(ROUND_TRIP, [node; 3].into_iter(), QUEUE_DEPTH);
        assert_eq!(congestion.extend_timeout(Duration::ZERO), Duration::ZERO);
    }

    #[test]
    fn limit_falls_from_the_second_late_round_trip_on_and_leaves_one_command() {
        let depths = [1, 2, 3, 9].map(|round_count| observe_late_answers(3, 3, round_count).max_lane_depth);
        assert_eq!(depths, [None, Some(4), Some(1), Some(1)]);
    }

    #[test]
    fn limit_ends_within_6_s_of_prompt_answers() {
        let mut congestion = observe_late_answers(3, 3, 9);
        for step in 1..=60 {
            let now = ROUND_TRIP * 9 + ADJUSTMENT_INTERVAL * step;
            congestion.update(now, [RoundTrips::default(); 3].into_iter(), QUEUE_DEPTH);
        }
        assert_eq!(congestion.max_lane_depth, None);
    }
}
