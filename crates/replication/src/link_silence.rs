//! Decides when a link is dead although it is open: the peer has lost power, or the network is cut.
//!
//! The evidence is the peer's kernel, which acknowledges segments however busy or frozen its process is. Each silence
//! that ends lengthens the timeout, so a noisy network gets slower detection instead of failovers.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_types::{NodeId, PeakDelay, Timestamp};

use crate::LinkKey;

/// A link is inspected once a barrier has waited for this long.
pub(crate) const INSPECTION_DELAY: Duration = Duration::from_millis(40);
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(200);
/// The timeout is this many times the longest silence that has recently ended, or the longest recent round trip.
const PEAK_FACTOR: u32 = 3;
/// TCP's own timeouts follow the round-trip time, so they protect a link with a long but steady delay.
const MIN_TIMEOUT_COUNT: u8 = 3;
/// A longer silence was an outage, and says nothing about the delay of a working link.
const MAX_NOISE_DURATION: Duration = Duration::from_millis(1500);

/// What the kernel knows about a connection whose oldest segment it has had to retransmit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkSilence {
    /// The time since the last acknowledgement.
    pub duration: Duration,
    /// The consecutive retransmission timeouts.
    pub timeout_count: u8,
}

#[derive(Default)]
pub(crate) struct SilenceMonitor {
    /// When each silence began. It remains after its link has closed, until the next reply.
    starts: BTreeMap<LinkKey, Timestamp>,
    peaks: BTreeMap<NodeId, PeakDelay>,
}

impl SilenceMonitor {
    /// Returns when the link must be closed, unless it delivers something until then.
    pub fn record_silence(
        &mut self,
        now: Timestamp,
        key: LinkKey,
        silence: LinkSilence,
        peak_round_trip: Duration,
    ) -> Option<Timestamp> {
        let start = now.saturating_sub(silence.duration);
        self.starts.insert(key, start);
        (silence.timeout_count >= MIN_TIMEOUT_COUNT)
            .then(|| start + self.get_timeout(now, key.node).max(peak_round_trip * PEAK_FACTOR))
    }

    pub fn end_silence(&mut self, now: Timestamp, key: LinkKey) {
        if let Some(start) = self.starts.remove(&key).filter(|start| now < *start + MAX_NOISE_DURATION) {
            self.peaks.entry(key.node).or_default().record_delay(now, now - start);
        }
    }

    pub fn forget_peer(&mut self, node: NodeId) {
        self.starts.retain(|key, _| key.node != node);
        self.peaks.remove(&node);
    }

    /// Noise on the links to two peers may be anywhere, so it counts for all. That of one peer is its own.
    fn get_timeout(&self, now: Timestamp, node: NodeId) -> Duration {
        let mut delays = Vec::from_iter(self.peaks.values().map(|peak| peak.get_delay(now)));
        delays.sort_unstable();
        let shared_delay = delays.iter().rev().nth(1).copied().unwrap_or_default();
        let own_delay = self.peaks.get(&node).map(|peak| peak.get_delay(now)).unwrap_or_default();
        (own_delay.max(shared_delay) * PEAK_FACTOR).max(MIN_SILENCE_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkClass;

    #[test]
    fn timeout_follows_the_silences_that_have_ended() {
        let (mut monitor, now) = (SilenceMonitor::default(), Duration::from_secs(10));
        let mut observe_silence = |id, duration_ms| {
            let key = LinkKey { node: NodeId(id), shard: 0, class: LinkClass::Live };
            let silence = LinkSilence { duration: Duration::from_millis(duration_ms), timeout_count: 3 };
            monitor.record_silence(now, key, silence, Duration::ZERO);
            monitor.end_silence(now, key);
            [1, 2, 3].map(|id| monitor.get_timeout(now, NodeId(id)).as_millis())
        };
        assert_eq!(observe_silence(1, 5000), [200, 200, 200]);
        assert_eq!(observe_silence(1, 250), [750, 200, 200]);
        assert_eq!(observe_silence(2, 125), [750, 375, 375]);
        assert_eq!(monitor.get_timeout(now + Duration::from_secs(600), NodeId(1)), MIN_SILENCE_TIMEOUT);
    }
}
