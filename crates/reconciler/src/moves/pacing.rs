//! Bounds the switchovers in flight, for each source, destination and host, and for the cluster.
//!
//! The cluster's window grows by one with each short pause, and shrinks by a quarter when a pause
//! or a transaction is slow. A move takes a slot only once it is prepared, so a frozen host holds none.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use voldrain_types::{HostId, NodeId, Timestamp, VolumeId, VolumeRecord};

use crate::{Config, PacingConfig};

/// The pauses of one batch arrive together, and count as one signal.
const DECREASE_INTERVAL: Duration = Duration::from_millis(50);
/// See journal/patch-cycle-at-scale.md.
const NODES_PER_MIN_SLOT: usize = 2;
/// On slow disks every pause is long, and fewer moves would not shorten it. So a pause signals
/// congestion only if it also exceeds the shortest recent one by this factor.
const CONGESTION_FACTOR: u32 = 3;
const PREPARATION_INTERVAL: Duration = Duration::from_millis(1);
const PREPARATION_GROUP_SIZE: usize = 8;
const SHORTEST_PAUSE_LIFETIME: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Resource {
    Source(NodeId),
    Destination(NodeId),
    Host(HostId),
}

pub(crate) struct Pacer {
    config: PacingConfig,
    window: usize,
    min_window: usize,
    next_change_at: Timestamp,
    shortest_pause: Duration,
    shortest_pause_expires_at: Timestamp,
    slots: FxHashMap<VolumeId, SmallVec<[Resource; 3]>>,
    usage: FxHashMap<Resource, usize>,
}

impl Pacer {
    pub fn new(config: &Config) -> Self {
        Self {
            window: config.pacing.initial_window,
            min_window: config.pacing.min_window,
            config: config.pacing.clone(),
            next_change_at: Timestamp::ZERO,
            shortest_pause: Duration::ZERO,
            shortest_pause_expires_at: Timestamp::ZERO,
            slots: FxHashMap::default(),
            usage: FxHashMap::default(),
        }
    }

    /// Raises the smallest window with the fleet. Moves between different nodes do not slow each other,
    /// so in a large fleet a long pause is more often a slow network than too many moves.
    pub fn set_node_count(&mut self, node_count: usize) {
        let min_window = (node_count / NODES_PER_MIN_SLOT).min(self.config.max_window);
        self.min_window = min_window.max(self.config.min_window);
        self.window = self.window.max(self.min_window);
    }

    /// Returns how long move `index` of the `move_count` in one plan waits before it is prepared. Each
    /// preparation wakes several nodes and hosts, and a whole wave at once delays their I/O.
    pub fn get_preparation_delay(&self, index: usize, move_count: usize) -> Duration {
        let spread = (PREPARATION_INTERVAL * move_count as u32).min(self.config.max_preparation_spread);
        let first_of_group = index - index % PREPARATION_GROUP_SIZE;
        spread * first_of_group as u32 / move_count as u32
    }

    pub fn is_full(&self) -> bool {
        self.slots.len() >= self.window
    }

    /// Takes a slot for moving `record` to `destination`, if every limit allows it.
    pub fn try_acquire(&mut self, record: &VolumeRecord, destination: NodeId) -> bool {
        let resources: SmallVec<[Resource; 3]> =
            [Resource::Source(record.target_node), Resource::Destination(destination)]
                .into_iter()
                .chain(record.attachments.iter().map(|attachment| Resource::Host(attachment.host)))
                .collect();
        let is_exhausted = |resource: &Resource| {
            let limit = match resource {
                Resource::Source(_) => self.config.max_per_source,
                Resource::Destination(_) => self.config.max_per_destination,
                Resource::Host(_) => self.config.max_per_host,
            };
            self.usage.get(resource).is_some_and(|&count| count >= limit)
        };
        if self.is_full() || resources.iter().any(is_exhausted) {
            return false;
        }
        for &resource in &resources {
            *self.usage.entry(resource).or_default() += 1;
        }
        self.slots.insert(record.id, resources);
        true
    }

    /// Frees the slot of each volume that is no longer `is_switching`. Returns whether there was one.
    pub fn release_slots(&mut self, is_switching: impl Fn(VolumeId) -> bool) -> bool {
        let slot_count = self.slots.len();
        for resource in self.slots.extract_if(|&id, _| !is_switching(id)).flat_map(|(_, resources)| resources)
        {
            let count = self.usage.get_mut(&resource).expect("the slot is counted");
            *count -= 1;
            if *count == 0 {
                self.usage.remove(&resource);
            }
        }
        self.slots.len() < slot_count
    }

    pub fn record_pause(&mut self, now: Timestamp, pause: Duration) {
        if pause <= self.shortest_pause || now >= self.shortest_pause_expires_at {
            self.shortest_pause = pause;
            self.shortest_pause_expires_at = now + SHORTEST_PAUSE_LIFETIME;
        }
        if pause > self.config.pause_threshold.max(CONGESTION_FACTOR * self.shortest_pause) {
            self.shrink_window(now);
        } else if now >= self.next_change_at {
            self.window = (self.window + 1).min(self.config.max_window);
        }
    }

    pub fn record_store_latency(&mut self, now: Timestamp, latency: Duration) {
        if latency > self.config.store_latency_threshold {
            self.shrink_window(now);
        }
    }

    fn shrink_window(&mut self, now: Timestamp) {
        if now >= self.next_change_at {
            self.window = (self.window * 3 / 4).max(self.min_window);
            self.next_change_at = now + DECREASE_INTERVAL;
        }
    }
}
