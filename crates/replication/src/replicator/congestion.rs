//! Turns late barriers and lost segments into the signals of the congestion windows and of the egress window.

use std::time::Duration;

use voldrain_storage::ReplicaStore;
use voldrain_types::Timestamp;
use voldrain_types::health::LinkSample;

use super::Replicator;
use crate::LinkKey;
use crate::flow::CongestionSignal;

/// A barrier is late if it takes this much longer than the shortest to its peer. It exceeds the delay that the peer's
/// egress window allows.
const MAX_EXCESS_DELAY: Duration = Duration::from_millis(150);
/// Linux puts only a few packets of a socket in this node's queue, so a barrier behind one part of a write waits for
/// that queue this often.
const OWN_DELAY_FACTOR: u32 = 5;

impl<S: ReplicaStore + 'static> Replicator<S> {
    fn get_max_excess_delay(&self) -> Duration {
        (self.context.credits.egress.get_latest_delay() * OWN_DELAY_FACTOR).max(MAX_EXCESS_DELAY)
    }

    /// Records the reply to a barrier that was sent on `key` at `sent_at`, and has waited for `duration`.
    pub(super) fn record_round_trip(&mut self, key: LinkKey, sent_at: Timestamp, duration: Duration) {
        let (now, max_excess) = (self.context.now, self.get_max_excess_delay());
        self.context.credits.egress.confirm_delivery(sent_at);
        if self.context.links.round_trips.record_round_trip(now, key.node, duration, max_excess) {
            self.context.credits.record_congestion(now, key, CongestionSignal { sent_at, is_loss: false });
        }
    }

    /// Takes the segment counts that the driver has added to `Output::HealthSample`, and checks the unanswered barriers.
    pub fn handle_link_samples(&mut self, samples: &[LinkSample]) {
        let (now, max_excess) = (self.context.now, self.get_max_excess_delay());
        let (links, credits) = (&self.context.links, &mut self.context.credits);
        for sample in samples.iter().filter(|sample| sample.lost_segment_count > 0) {
            // A loss is known about two round trips after its segment was sent.
            let sent_at = now.saturating_sub(2 * credits.egress.get_latest_delay());
            let signal = CongestionSignal { sent_at, is_loss: true };
            links.iter_live_links(sample.peer).for_each(|key| credits.record_congestion(now, key, signal));
            credits.egress.record_loss(now, sample.peer);
        }
        for (key, silent_since) in links.iter_wait_starts() {
            let is_late = |start: Timestamp, end: Timestamp| {
                let duration = end.saturating_sub(start.max(self.context.resumed_at));
                links.round_trips.has_standing_delay(now, key.node, duration, max_excess)
            };
            // TCP counts no segment that a queue of this machine has dropped, but its link falls silent.
            if is_late(silent_since, now) {
                credits.egress.record_loss(now, key.node);
            }
            // A barrier behind a backlog is late before its reply. A link without any reply may have a stalled peer.
            if links.get_oldest_barrier_time(key).is_some_and(|sent_at| is_late(sent_at, silent_since)) {
                let sent_at = now.saturating_sub(2 * max_excess);
                credits.record_congestion(now, key, CongestionSignal { sent_at, is_loss: false });
            }
        }
        credits.egress.adjust_target(now, || links.round_trips.count_active_peers(now));
    }
}
