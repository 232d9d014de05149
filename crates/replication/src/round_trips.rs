//! The recent peaks of the round trips to each peer, from which the shard's timeouts follow.
//!
//! A queue delays replies more and more before any timeout expires, whereas a dead peer or a cut link delays none. So
//! only replies that have arrived extend a timeout.

use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{NodeId, RecentDelay, Timestamp, find_common_value};

/// A timeout is extended by this multiple of the peak.
const EXTENSION_FACTOR: u32 = 4;
/// Keeps the hold limit near the request timeout.
const MAX_PEAK: Duration = Duration::from_secs(2);
/// A peer without a reply in this time says nothing about the present queues.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
/// A queue delays every reply, whereas a peer that is short of CPU answers some promptly within this time.
const STANDING_DELAY_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
struct PeerRoundTrips {
    peak: RecentDelay,
    measured_at: Timestamp,
    shortest: Option<Duration>,
    /// The last reply that was not late.
    prompt_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct RoundTrips {
    peers: FxHashMap<NodeId, PeerRoundTrips>,
    common_peak: RecentDelay,
}

impl RoundTrips {
    /// Records a round trip, which is late if it exceeds the shortest to this run of `node` by over `max_excess`.
    /// Returns the same as `has_standing_delay`.
    pub fn record_round_trip(
        &mut self,
        now: Timestamp,
        node: NodeId,
        duration: Duration,
        max_excess: Duration,
    ) -> bool {
        let peer = self.peers.entry(node).or_default();
        peer.peak.record_delay(now, duration.min(MAX_PEAK));
        peer.measured_at = now;
        let shortest =
            *peer.shortest.insert(peer.shortest.map_or(duration, |shortest| shortest.min(duration)));
        if duration <= shortest + max_excess {
            peer.prompt_at = now;
        }
        now > peer.prompt_at + STANDING_DELAY_DURATION
    }

    /// Whether a round trip of `duration` to `node` is late, and none has been prompt for `STANDING_DELAY_DURATION`.
    pub fn has_standing_delay(
        &self,
        now: Timestamp,
        node: NodeId,
        duration: Duration,
        max_excess: Duration,
    ) -> bool {
        self.peers.get(&node).is_some_and(|peer| {
            duration > peer.shortest.unwrap_or_default() + max_excess
                && now > peer.prompt_at + STANDING_DELAY_DURATION
        })
    }

    /// Returns the number of peers that have answered recently.
    pub fn count_active_peers(&self, now: Timestamp) -> usize {
        self.peers.values().filter(|peer| now < peer.measured_at + SAMPLE_LIFETIME).count()
    }

    pub fn forget_peer(&mut self, node: NodeId) {
        self.peers.remove(&node);
    }

    /// A delay on the way to many peers is in this node's queue or in the whole network, so it counts for all.
    pub fn update_common_peak(&mut self, now: Timestamp) {
        let peers = self.peers.values().filter(|peer| now < peer.measured_at + SAMPLE_LIFETIME);
        self.common_peak.record_delay(now, find_common_value(peers.map(|peer| peer.peak.get_delay(now))));
    }

    pub fn get_common_peak(&self, now: Timestamp) -> Duration {
        self.common_peak.get_delay(now)
    }

    pub fn get_peak(&self, now: Timestamp, node: NodeId) -> Duration {
        let own_peak = self.peers.get(&node).map(|peer| peer.peak.get_delay(now));
        self.get_common_peak(now).max(own_peak.unwrap_or_default())
    }

    /// Returns what is added to each timeout that waits for `node`.
    pub fn get_timeout_extension(&self, now: Timestamp, node: NodeId) -> Duration {
        self.get_peak(now, node) * EXTENSION_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_extends_the_timeouts_of_all_peers_only_if_a_tenth_of_them_have_it() {
        for (late_count, expected_ms) in [(1, 4), (28, 4), (29, 2000)] {
            let (mut round_trips, now) = (RoundTrips::default(), Duration::from_secs(10));
            for id in 1..300 {
                let duration = Duration::from_millis(if id <= late_count { 500 } else { 1 });
                round_trips.record_round_trip(now, NodeId(id), duration, Duration::ZERO);
            }
            round_trips.update_common_peak(now);
            let get_extension_ms = |now, id| round_trips.get_timeout_extension(now, NodeId(id)).as_millis();
            assert_eq!([1, 299].map(|id| get_extension_ms(now, id)), [2000, expected_ms]);
            assert_eq!(get_extension_ms(now + Duration::from_secs(10), 1), 500);
        }
    }
}
