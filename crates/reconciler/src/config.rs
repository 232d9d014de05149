//! Tunable timeouts and limits.

use std::time::Duration;

use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The Unix time, in milliseconds, at which the timestamps passed to the core are zero.
    #[serde(skip)]
    pub unix_time_at_origin_ms: u64,
    /// How long after the election a running node may still be unable to connect. See `set_uptime`.
    #[serde(skip)]
    pub remaining_reconnection_delay: Duration,
    /// This process has neither led nor followed a live leader, so the store may have been rolled back unnoticed.
    #[serde(skip)]
    pub is_cold_start: bool,
    /// A certificate proves the name in each `Hello`. Otherwise any process can claim any node.
    #[serde(skip)]
    pub authenticates_nodes: bool,
    /// A node without a heartbeat for this long is offline.
    #[serde(with = "humantime_serde")]
    pub heartbeat_timeout: Duration,
    /// Replaces `heartbeat_timeout` while much of the fleet is out of contact and no target
    /// confirms the failure.
    #[serde(with = "humantime_serde")]
    pub mass_loss_timeout: Duration,
    /// The time that nodes have to find a new leader.
    #[serde(with = "humantime_serde")]
    pub election_grace: Duration,
    /// The replicas of a node that is offline for this long are rebuilt elsewhere.
    #[serde(skip)]
    pub rebuild_after: Duration,
    /// Each volume's replicas are compared this often. Zero turns that off.
    #[serde(with = "humantime_serde")]
    pub verify_interval: Duration,
    /// Drain commands less than this far apart are planned as one wave.
    #[serde(with = "humantime_serde")]
    pub wave_window: Duration,
    /// The deadline of one attempt to prepare a destination.
    #[serde(with = "humantime_serde")]
    pub prepare_timeout: Duration,
    /// The shortest interval between transactions of planned work that are not full.
    #[serde(with = "humantime_serde")]
    pub batch_interval: Duration,
    /// Resyncs that start on one node at a time.
    pub max_resyncs_per_node: usize,
    /// The most nodes of several failure domains in one upgrade group. 1 turns the groups off.
    pub upgrade_group_size: usize,
    /// A transaction ends with the record that exceeds this. etcd's limit is 1.5 MiB by default.
    #[serde(skip)]
    pub max_transaction_record_bytes: usize,
    pub pacing: PacingConfig,
    #[cfg(removable_safeguards)]
    #[serde(skip)]
    pub removed_safeguard: Option<Safeguard>,
}

/// The reconciler's part of `voldrain_replication::Safeguard`, which describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    SingleGrant,
    ReportCounter,
    InSyncDrop,
    UncertainCopy,
    OutdatedSuccessor,
    DeltaForRepair,
}

impl Config {
    /// The longest interval between a node's attempts to reach a machine that was down: TCP's retransmission
    /// interval of under 5 s before the node gives up a connection, and the node's backoff.
    const MAX_RECONNECTION_DELAY: Duration = Duration::from_secs(6);

    /// `uptime` is how long the controller has been listening for nodes when it wins the election.
    pub fn set_uptime(&mut self, uptime: Duration) {
        self.remaining_reconnection_delay = Self::MAX_RECONNECTION_DELAY.saturating_sub(uptime);
    }

    #[cfg(not(removable_safeguards))]
    pub(crate) const fn has_safeguard(&self, _: Safeguard) -> bool {
        true
    }

    #[cfg(removable_safeguards)]
    pub(crate) fn has_safeguard(&self, safeguard: Safeguard) -> bool {
        self.removed_safeguard != Some(safeguard)
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            unix_time_at_origin_ms: 0,
            remaining_reconnection_delay: Duration::ZERO,
            is_cold_start: false,
            authenticates_nodes: false,
            heartbeat_timeout: Duration::from_millis(1500),
            mass_loss_timeout: Duration::from_secs(30),
            election_grace: Duration::from_secs(3),
            rebuild_after: Duration::from_secs(30 * 60),
            verify_interval: Duration::from_secs(14 * 24 * 60 * 60),
            wave_window: Duration::from_millis(150),
            prepare_timeout: Duration::from_secs(2),
            batch_interval: Duration::from_millis(25),
            max_resyncs_per_node: 512,
            upgrade_group_size: 10,
            max_transaction_record_bytes: 512 << 10,
            pacing: PacingConfig::default(),
            #[cfg(removable_safeguards)]
            removed_safeguard: None,
        }
    }
}

/// Bounds on switchovers between their commit and their first service.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacingConfig {
    pub min_window: usize,
    pub initial_window: usize,
    pub max_window: usize,
    pub max_per_source: usize,
    pub max_per_destination: usize,
    pub max_per_host: usize,
    /// A drain prepares a thousand moves a second, or more if it would take longer than this.
    #[serde(with = "humantime_serde")]
    pub max_preparation_spread: Duration,
    /// A switchover that holds I/O for longer, and three times as long as the fastest, shrinks the window.
    #[serde(with = "humantime_serde")]
    pub pause_threshold: Duration,
    /// A transaction that takes longer shrinks the window.
    #[serde(with = "humantime_serde")]
    pub store_latency_threshold: Duration,
}

impl Default for PacingConfig {
    fn default() -> Self {
        Self {
            min_window: 24,
            initial_window: 64,
            max_window: 238,
            max_per_source: 32,
            max_per_destination: 16,
            max_per_host: 32,
            max_preparation_spread: Duration::from_secs(1),
            pause_threshold: Duration::from_millis(10),
            store_latency_threshold: Duration::from_millis(250),
        }
    }
}
