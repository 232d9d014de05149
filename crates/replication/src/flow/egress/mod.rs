//! One window for all that a node sends: entries, read data for hosts, and copies.
//!
//! Heartbeats, barriers and acknowledgements share the node's network queue with that data. The window keeps this
//! queue short, so that a backlog waits in its volume's own queue, where it delays no evidence of liveness.
//!
//! Hosts acknowledge nothing, so barriers are the clock: the reply to a barrier, from any peer, shows that the queue
//! has passed on what was sent before it. A stalled peer therefore holds no part of the window. A queue that a barrier
//! overtakes is not shared, and is left to the window of its link. journal/egress-window.md has the measurements.

mod sizing;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{NodeId, Timestamp};

use self::sizing::{DeliverySample, MIN_TARGET_DELAY, UNLIMITED_BYTES, WindowSizer};
use crate::ReplicationConfig;

/// Bytes that are sent within this time share one `Transmission`.
const CLOCK_RESOLUTION: Duration = Duration::from_millis(1);
/// Without any reply, bytes leave the window after this time, so that volumes with one replica outlast the other
/// volumes' peers.
const EXPIRY_TIME: Duration = Duration::from_secs(1);
/// Bounds the memory of transmissions.
const MAX_SAMPLE_DELAY: Duration = Duration::from_secs(4);
/// While volumes wait, this many probes are sent in one delay, at intervals within `PROBE_INTERVALS`.
const PROBES_PER_DELAY: u32 = 6;
const PROBE_INTERVALS: [Duration; 2] = [Duration::from_micros(250), Duration::from_millis(25)];
/// See `EgressWindow::is_saturated`.
const SATURATION_DURATION: Duration = Duration::from_secs(1);
const SATURATION_GAP: Duration = Duration::from_millis(500);
const GROWTH_INTERVAL: Duration = Duration::from_millis(100);
/// Divides `ReplicationConfig::min_window_bytes` for the smallest size of this window.
const MIN_SIZE_DIVISOR: usize = 4;
/// A volume's turn ends after this fraction of the size, so that a round of all busy volumes is short.
const TURN_DIVISOR: usize = 32;
/// All links may have this many times the size in flight, because entries also wait for the peers' queues and disks.
const LINK_LIMIT_FACTOR: usize = 3;
/// One link may have this many times the smallest size in any case, or a large write would send one part at a time.
const MIN_LINK_LIMIT_FACTOR: usize = 2;

/// Losses on the links to one peer in this many, and at least two, within `LOSS_PERIOD` may be in the node's own queue.
const PEERS_PER_LOSSY_PEER: usize = 10;
const LOSS_PERIOD: Duration = Duration::from_millis(500);

/// Aligned so that shards share no cache line.
#[derive(Debug, Default)]
#[repr(align(128))]
struct ShardFlight(AtomicUsize);

/// The part of the window that all shards of a node share.
#[derive(Debug)]
pub struct NodeEgress {
    /// A copy of the size in `sizer`.
    size_bytes: AtomicUsize,
    /// The bytes that each shard has in flight.
    flights: Box<[ShardFlight]>,
    sizer: Mutex<WindowSizer>,
}

impl NodeEgress {
    pub fn new(shard_count: u16) -> Arc<Self> {
        Arc::new(Self {
            size_bytes: AtomicUsize::new(UNLIMITED_BYTES),
            flights: (0..shard_count).map(|_| ShardFlight::default()).collect(),
            sizer: Mutex::default(),
        })
    }

    fn sum_flights(&self) -> usize {
        self.flights.iter().map(|flight| flight.0.load(Relaxed)).sum()
    }

    /// Skips `update` while another shard changes the size, so that no shard waits for one that is preempted.
    fn update_size(&self, update: impl FnOnce(&mut WindowSizer)) {
        if let Ok(mut sizer) = self.sizer.try_lock() {
            update(&mut sizer);
            self.size_bytes.store(sizer.get_size_bytes(), Relaxed);
        }
    }
}

struct Transmission {
    sent_at: Timestamp,
    /// `EgressWindow::sent_bytes` after it.
    end_bytes: u64,
    /// What the node had in flight after it, including this shard's expired bytes.
    flight_bytes: usize,
    size_bytes: usize,
}

/// One shard's view of the window.
pub(crate) struct EgressWindow {
    node: Arc<NodeEgress>,
    shard_index: usize,
    min_bytes: usize,
    /// The unconfirmed ones. The first `expired_count` are no longer in flight, and still give a sample.
    transmissions: VecDeque<Transmission>,
    expired_count: usize,
    /// The parts of `sent_bytes` that are confirmed, and that are confirmed or expired.
    confirmed_bytes: u64,
    released_bytes: u64,
    /// When the newest barrier that has a reply was sent.
    confirmed_through: Timestamp,
    latest_delay: Duration,
    /// The latest time at which this shard ran late, and by how much.
    latest_pause: (Timestamp, Duration),
    /// When the link to each peer last lost a segment, within `LOSS_PERIOD`.
    lossy_peers: FxHashMap<NodeId, Timestamp>,
    /// The latest period with waiters, apart from gaps up to `SATURATION_GAP`.
    refusal_period: Range<Timestamp>,
    next_probe_at: Timestamp,
    next_growth_at: Timestamp,
    /// A volume or a copy has been refused, and the scheduler has not reopened the window since.
    pub has_waiters: bool,
    /// The reads and the writes of a volume count separately.
    pub(super) waiting_count: usize,
    /// What the shard may have in flight for each of them, whatever the size.
    bytes_per_waiter: usize,
    /// Since the last health sample.
    pub has_refused: bool,
    /// Since the shard started.
    pub sent_bytes: u64,
}

impl EgressWindow {
    pub fn new(config: &ReplicationConfig) -> Self {
        Self {
            node: config.node_egress.clone(),
            shard_index: config.shard_index.into(),
            min_bytes: config.min_window_bytes / MIN_SIZE_DIVISOR,
            transmissions: VecDeque::new(),
            expired_count: 0,
            confirmed_bytes: 0,
            released_bytes: 0,
            confirmed_through: Timestamp::ZERO,
            latest_delay: Duration::ZERO,
            latest_pause: Default::default(),
            lossy_peers: FxHashMap::default(),
            refusal_period: Range::default(),
            next_probe_at: Timestamp::ZERO,
            next_growth_at: Timestamp::ZERO,
            has_waiters: false,
            waiting_count: 0,
            bytes_per_waiter: 0,
            has_refused: false,
            sent_bytes: 0,
        }
    }

    fn get_size_bytes(&self) -> usize {
        self.node.size_bytes.load(Relaxed)
    }

    /// Each shard has an equal share, and may use what the others leave. The last request may exceed the size.
    pub fn has_room(&self) -> bool {
        let size_bytes = self.get_size_bytes();
        size_bytes == UNLIMITED_BYTES
            || self.get_flight_bytes() < size_bytes / self.node.flights.len()
            || self.get_flight_bytes() < self.waiting_count * self.bytes_per_waiter
            || self.node.sum_flights() < size_bytes
    }

    /// Returns whether a request may be sent now. After a refusal none may, until the scheduler reopens the window.
    pub fn admit_request(&mut self) -> bool {
        let is_admitted = !self.has_waiters && self.has_room();
        self.has_waiters |= !is_admitted;
        self.has_refused |= !is_admitted;
        is_admitted
    }

    /// Whether requests have waited for the window throughout the last `SATURATION_DURATION`, apart from gaps
    /// up to `SATURATION_GAP`.
    pub fn is_saturated(&self, now: Timestamp) -> bool {
        now < self.refusal_period.end + SATURATION_GAP
            && self.refusal_period.end >= self.refusal_period.start + SATURATION_DURATION
    }

    /// Returns the limit on the entries of one of `busy_link_count` links. Linux puts only a few packets of a socket in
    /// the shared queue, so barriers on other links overtake the rest, and this window alone would not bound them.
    pub fn get_link_limit(&self, busy_link_count: usize) -> usize {
        match self.get_size_bytes() {
            UNLIMITED_BYTES => usize::MAX,
            size_bytes => (size_bytes * LINK_LIMIT_FACTOR / busy_link_count.max(1))
                .max(self.min_bytes * MIN_LINK_LIMIT_FACTOR),
        }
    }

    /// Returns the limit on what a volume sends in one turn.
    pub fn get_turn_limit(&self) -> usize {
        self.get_size_bytes().div_ceil(TURN_DIVISOR)
    }

    fn get_flight_bytes(&self) -> usize {
        (self.sent_bytes - self.released_bytes) as usize
    }

    fn publish_flight(&self) {
        self.node.flights[self.shard_index].0.store(self.get_flight_bytes(), Relaxed);
    }

    pub fn add_bytes(&mut self, now: Timestamp, byte_count: usize) {
        if self.transmissions.back().is_none_or(|last| now >= last.sent_at + CLOCK_RESOLUTION) {
            let flight_bytes =
                self.node.sum_flights() + (self.released_bytes - self.confirmed_bytes) as usize;
            self.transmissions.push_back(Transmission {
                sent_at: now,
                end_bytes: self.sent_bytes,
                flight_bytes,
                size_bytes: self.get_size_bytes(),
            });
        }
        self.sent_bytes += byte_count as u64;
        let last = self.transmissions.back_mut().expect("a transmission was just added");
        (last.end_bytes, last.flight_bytes) = (self.sent_bytes, last.flight_bytes + byte_count);
        self.publish_flight();
    }

    /// Removes the transmissions up to `time`, and returns the last of them.
    fn remove_transmissions(&mut self, time: Timestamp) -> Option<Transmission> {
        let last = std::iter::from_fn(|| {
            let first = self.transmissions.pop_front_if(|first| first.sent_at <= time)?;
            self.expired_count = self.expired_count.saturating_sub(1);
            Some(first)
        });
        let last = last.last()?;
        self.confirmed_bytes = last.end_bytes;
        self.release_bytes(last.end_bytes);
        Some(last)
    }

    fn release_bytes(&mut self, end_bytes: u64) {
        self.released_bytes = self.released_bytes.max(end_bytes);
        self.publish_flight();
    }

    /// Records the reply to a barrier that was sent at `sent_at`. It takes effect in `advance`.
    pub fn confirm_delivery(&mut self, sent_at: Timestamp) {
        self.confirmed_through = self.confirmed_through.max(sent_at);
    }

    /// Returns the round trip of the last barrier that overtook all others.
    pub fn get_latest_delay(&self) -> Duration {
        self.latest_delay
    }

    pub fn record_loss(&mut self, now: Timestamp, peer: NodeId) {
        self.lossy_peers.insert(peer, now);
    }

    /// Lowers the target delay if the links to many peers lose segments. The node's queue then drops packets before
    /// it reaches that delay.
    pub fn adjust_target(&mut self, now: Timestamp, count_active_peers: impl FnOnce() -> usize) {
        self.lossy_peers.retain(|_, time| now < *time + LOSS_PERIOD);
        let lossy_count = self.lossy_peers.len();
        if lossy_count >= 2 && lossy_count >= count_active_peers() / PEERS_PER_LOSSY_PEER {
            self.lossy_peers.clear();
            self.node.update_size(|sizer| sizer.lower_target(now));
        }
    }

    /// Records that the shard ran `duration` late. That part of a round trip was in no network queue.
    pub fn record_pause(&mut self, now: Timestamp, duration: Duration) {
        if duration > CLOCK_RESOLUTION {
            self.latest_pause = (now, duration);
        }
    }

    /// Releases the bytes that are confirmed or have expired, and adjusts the size.
    pub fn advance(&mut self, now: Timestamp) {
        if self.has_waiters {
            let is_continued = now < self.refusal_period.end + SATURATION_GAP;
            self.refusal_period = if is_continued { self.refusal_period.start } else { now }..now;
        }
        let sent_at = std::mem::take(&mut self.confirmed_through);
        if let Some(last) = self.remove_transmissions(sent_at) {
            let (paused_at, pause) = self.latest_pause;
            let pause = if paused_at > sent_at { pause } else { Duration::ZERO };
            self.latest_delay = now.saturating_sub(sent_at + pause);
            let sample = DeliverySample {
                delay: self.latest_delay,
                flight_bytes: last.flight_bytes,
                size_bytes: last.size_bytes,
                delivery_time: now.saturating_sub(last.sent_at + pause),
            };
            if sample.delay > MIN_TARGET_DELAY || self.get_size_bytes() < UNLIMITED_BYTES {
                self.node.update_size(|sizer| sizer.record_sample(now, sample, self.min_bytes));
            }
        }
        while let Some(next) = self.transmissions.get(self.expired_count)
            && now >= next.sent_at + EXPIRY_TIME
        {
            self.release_bytes(next.end_bytes);
            self.expired_count += 1;
        }
        if let Some(time) = now.checked_sub(MAX_SAMPLE_DELAY) {
            self.remove_transmissions(time);
        }
        if self.get_size_bytes() < UNLIMITED_BYTES && now >= self.next_growth_at {
            self.next_growth_at = now + GROWTH_INTERVAL;
            self.node.update_size(|sizer| {
                sizer.grow_with_time(now);
                self.bytes_per_waiter = sizer.get_bytes_per_waiter(now, self.latest_delay, self.min_bytes);
            });
        }
    }

    /// Returns whether the caller should send a barrier, whose reply will make room.
    pub fn take_due_probe(&mut self, now: Timestamp) -> bool {
        let is_due = self.has_waiters && now >= self.next_probe_at;
        if is_due {
            let [min_interval, max_interval] = PROBE_INTERVALS;
            self.next_probe_at =
                now + (self.latest_delay / PROBES_PER_DELAY).clamp(min_interval, max_interval);
        }
        is_due
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        self.has_waiters.then_some(self.next_probe_at)
    }
}

#[cfg(test)]
mod tests {
    use voldrain_types::RunId;

    use super::*;

    #[test]
    fn smallest_size_grows_with_the_number_of_waiting_volumes() {
        let mut window = EgressWindow::new(&ReplicationConfig::new(RunId(1), 0, 1));
        window.node.size_bytes.store(window.min_bytes, Relaxed);
        window.bytes_per_waiter = window.min_bytes / 8;
        window.add_bytes(Timestamp::ZERO, 4 * window.min_bytes);
        for (waiting_count, has_room) in [(30, false), (35, true)] {
            window.waiting_count = waiting_count;
            assert_eq!(window.has_room(), has_room);
        }
    }
}
