//! The delays of lost packets and of limited bandwidth.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use voldrain_types::Timestamp;
use voldrain_types::health::LinkSample;

use super::{Machine, Socket};

pub(crate) const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(10);
pub(crate) const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RETRANSMISSION_COUNT: u32 = 8;

/// The loss probability and the segment counts of each pair of source and destination.
#[derive(Default)]
pub(crate) struct PacketLoss {
    pub probabilities: BTreeMap<(Machine, Machine), f64>,
    pub counts: BTreeMap<(Machine, Machine), LinkSample>,
}

impl PacketLoss {
    /// Counts one segment, and returns the delay of its retransmissions.
    pub fn transmit(&mut self, pair: (Machine, Machine), random: &mut SmallRng) -> Duration {
        let lost_count = self.probabilities.get(&pair).map_or(0, |probability| {
            (0..MAX_RETRANSMISSION_COUNT).take_while(|_| random.random_bool(*probability)).count() as u32
        });
        let counts = self.counts.entry(pair).or_default();
        counts.segment_count = counts.segment_count.saturating_add(1 + lost_count);
        counts.lost_segment_count += lost_count;
        RETRANSMISSION_TIMEOUT * ((1 << lost_count) - 1)
    }
}

pub(crate) fn get_transfer_time(size_bytes: usize, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / bytes_per_second as f64)
}

/// One direction of a network interface, which its busy connections share equally.
pub(crate) struct InterfaceBandwidth {
    pub bytes_per_second: u64,
    /// When everything that is queued has been transferred.
    pub idle_at: Timestamp,
    pub busy_until: BTreeMap<Socket, Timestamp>,
}

impl InterfaceBandwidth {
    /// Returns when a message of `size_bytes` that is queued on `socket` at `now` has been transferred.
    pub fn reserve(&mut self, now: Timestamp, socket: Socket, size_bytes: usize) -> Timestamp {
        self.busy_until.retain(|_, end| *end > now);
        let start = self.busy_until.remove(&socket).unwrap_or(now);
        let connection_count = self.busy_until.len() + 1;
        let transfer_time = get_transfer_time(size_bytes, self.bytes_per_second);
        self.idle_at = self.idle_at.max(now) + transfer_time;
        let end = self.idle_at.min(start + transfer_time * connection_count as u32);
        self.busy_until.insert(socket, end);
        end
    }
}

/// The outbound or the inbound queue of a machine. All its connections share it in the order of their packets.
pub(crate) struct InterfaceQueue {
    pub bytes_per_second: u64,
    /// What each packet takes in addition to its bytes.
    pub packet_time: Duration,
    /// When everything that is queued has been sent.
    pub idle_at: Timestamp,
    pub max_delay: Duration,
    /// A packet that would wait for longer is dropped.
    pub capacity: Duration,
    /// This and the next include retransmissions.
    pub offered_bytes: usize,
    pub dropped_bytes: usize,
    pub has_refused: bool,
}

/// The packets of one direction of a connection that a queue has dropped.
pub(crate) struct Retransmission {
    pub sizes_bytes: Vec<usize>,
    /// The packets that would arrive earlier precede the first loss.
    pub first_due_at: Timestamp,
    pub due_at: Timestamp,
    /// The timeout doubles with each attempt that delivers nothing.
    pub timeout: Duration,
}

impl InterfaceQueue {
    pub fn new(bytes_per_second: u64, capacity: Duration) -> Self {
        Self {
            bytes_per_second,
            packet_time: Duration::ZERO,
            idle_at: Timestamp::ZERO,
            max_delay: Duration::ZERO,
            capacity,
            offered_bytes: 0,
            dropped_bytes: 0,
            has_refused: false,
        }
    }

    /// Returns when a packet of `size_bytes` that is queued at `now` has been sent, or `None` if it is dropped.
    pub fn reserve(&mut self, now: Timestamp, size_bytes: usize) -> Option<Timestamp> {
        self.offered_bytes += size_bytes;
        if self.idle_at.saturating_sub(now) > self.capacity {
            self.dropped_bytes += size_bytes;
            self.has_refused = true;
            return None;
        }
        self.idle_at =
            self.idle_at.max(now) + self.packet_time + get_transfer_time(size_bytes, self.bytes_per_second);
        self.max_delay = self.max_delay.max(self.idle_at - now);
        Some(self.idle_at)
    }
}
