//! The shape of a simulated cluster.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use voldrain_replication::Safeguard;

use crate::RollbackSafeguard;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub seed: u64,
    pub node_count: usize,
    pub failure_domain_count: usize,
    pub shard_count: u16,
    /// The disks of each node beside its data directory.
    pub additional_disk_count: usize,
    pub controller_count: usize,
    pub host_count: usize,
    pub volume_count: usize,
    pub max_network_delay: Duration,
    pub max_disk_delay: Duration,
    pub max_store_delay: Duration,
    /// The mean interval between a host's requests is a seventh of this.
    pub max_request_interval: Duration,
    pub window_entry_count: usize,
    /// Replaces the smallest flow control window that follows from `window_entry_count`.
    pub min_window_bytes: Option<usize>,
    pub rebuild_after: Duration,
    /// A store that would be restored from a backup is deleted and rebuilt instead.
    pub rebuilds_store: bool,
    pub allows_demotion: bool,
    /// The mean interval between random creations and deletions of snapshots.
    pub snapshot_interval: Option<Duration>,
    pub removed_safeguard: Option<Safeguard>,
    pub removed_rollback_safeguard: Option<RollbackSafeguard>,
}

impl Settings {
    /// Returns a small cluster whose shape and speeds vary with `seed`.
    pub fn from_seed(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(!seed);
        let mut choose_milliseconds =
            |values: &[u64]| Duration::from_millis(*values.choose(random).expect("not empty"));
        Self {
            seed,
            max_network_delay: choose_milliseconds(&[1, 1, 5, 30]),
            max_disk_delay: choose_milliseconds(&[1, 5, 30]),
            max_store_delay: choose_milliseconds(&[5, 30, 300]),
            max_request_interval: choose_milliseconds(&[50, 200, 1000]),
            rebuild_after: choose_milliseconds(&[3000, 1_800_000, 1_800_000]),
            node_count: random.random_range(4..=7),
            failure_domain_count: random.random_range(3..=7),
            controller_count: random.random_range(1..=2),
            shard_count: 1,
            additional_disk_count: 0,
            host_count: 2,
            volume_count: random.random_range(1..=4),
            min_window_bytes: None,
            window_entry_count: if random.random_bool(0.3) { 4 } else { 512 },
            allows_demotion: random.random_ratio(4, 5),
            rebuilds_store: false,
            snapshot_interval: None,
            removed_safeguard: None,
            removed_rollback_safeguard: None,
        }
    }
}
