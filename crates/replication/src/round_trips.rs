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

#[derive(Default)]
struct PeerRoundTrips {
    peak: RecentDelay,
    measured_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct RoundTrips {
    peers: FxHashMap<NodeId, PeerRoundTrips>,
    common_peak: RecentDelay,
}

impl RoundTrips {
    pub fn record_round_trip(&mut self, now: Timestamp, node: NodeId, duration: Duration) {
        let peer = self.peers.entry(node).or_default();
        peer.peak.record_delay(now, duration.min(MAX_PEAK));
        peer.measured_at = now;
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
                round_trips.record_round_trip(now, NodeId(id), duration);
            }
            round_trips.update_common_peak(now);
            let get_extension_ms = |now, id| round_trips.get_timeout_extension(now, NodeId(id)).as_millis();
            assert_eq!([1, 299].map(|id| get_extension_ms(now, id)), [2000, expected_ms]);
            assert_eq!(get_extension_ms(now + Duration::from_secs(10), 1), 500);
        }
    }
}
