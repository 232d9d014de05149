//! The controller's core: placement, failure detection, drains and rollouts as one deterministic
//! state machine. It owns no clock, socket, thread or source of randomness.
//!
//! The driver passes in a batch of events, calls [`Reconciler::process`], starts the transaction
//! that [`Reconciler::poll_transaction`] returns, and drains [`Reconciler::poll_output`]. It does the
//! same at [`Reconciler::get_next_deadline`]. Every transaction must be conditional on leadership.
//! If one fails, or its outcome is unknown, the driver closes all streams, discards the core and
//! loads a new one from the store.
//!
//! Invariants:
//! - Decisions change a working copy of the records and queue them for writing. Nodes hear only
//!   from the publisher, which sees only committed transactions.
//! - A change of roles follows from a report for the working epoch and membership version.
//! - Work follows changes: only volumes in the dirty queue are reconciled.

mod certificates;
mod commands;
mod commit;
mod config;
mod deletions;
mod disks;
mod failover;
mod host;
mod host_access;
mod host_secrets;
mod index;
mod liveness;
mod load;
mod membership;
mod moves;
mod node;
mod pacing;
mod placement;
pub mod planner;
mod publisher;
mod rebalance;
mod reconcile;
mod records;
mod retirement;
mod rollback;
mod rollout;
mod streams;
mod views;
mod volume;
mod waves;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use voldrain_api::{self as api, ApiError};
use voldrain_types::control::ControllerMessage;
use voldrain_types::{HostId, NodeId, Timestamp, VolumeId};

pub use certificates::LeaderCredentials;
pub use commands::{Command, Reply};
pub use commit::{MAX_TRANSACTION_OPERATIONS, Transaction};
pub use config::{Config, Mechanisms, PacingConfig};
pub use records::*;
pub use rollback::{SkippedRange, StoreHistory, StoreOrigin, StoreRecovery};

/// Identifies a connection from a node. Chosen by the driver and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

/// Pairs a command with its result. Chosen by the driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommandId(pub u64);

#[derive(Debug)]
pub enum Output {
    Send {
        stream: StreamId,
        message: ControllerMessage,
    },
    /// Close the stream after sending its earlier messages.
    CloseStream(StreamId),
    CommandFinished {
        id: CommandId,
        result: Result<Reply, ApiError>,
    },
}

/// The time for which a new target held I/O before it served.
#[derive(Clone, Copy, Debug)]
pub struct Pause {
    pub is_switchover: bool,
    pub duration: Duration,
}

pub struct Reconciler {
    config: Config,
    now: Timestamp,
    rng: StdRng,

    cluster: ClusterRecord,
    nodes: FxHashMap<NodeId, node::Node>,
    /// The keys of `nodes`, for random sampling.
    node_ids: Vec<NodeId>,
    node_names: BTreeMap<String, NodeId>,
    hosts: FxHashMap<HostId, host::Host>,
    host_names: BTreeMap<String, HostId>,
    host_access: host_access::HostAccess,
    volumes: FxHashMap<VolumeId, Box<volume::Volume>>,
    volume_names: BTreeMap<String, VolumeId>,
    rollouts: BTreeMap<u64, RolloutRecord>,
    deletions: deletions::Deletions,
    refusals: disks::Refusals,

    work: reconcile::WorkQueues,
    moves: moves::MoveQueues,
    rebalances: rebalance::RebalanceQueue,
    pacer: pacing::Pacer,
    certificates: certificates::CertificateMonitor,
    detector: liveness::FailureDetector,
    rollout_progress: rollout::RolloutProgress,
    rollback: rollback::RollbackGuard,
    writes: commit::WriteQueue,
    publisher: publisher::Publisher,
    streams: FxHashMap<StreamId, NodeId>,
    /// Nodes whose snapshot waits for a transaction.
    joining_nodes: BTreeSet<NodeId>,
    /// Set while confirmed nodes remain in `joining_nodes`.
    has_waiting_snapshots: bool,
    commands: commands::PendingCommands,
    outputs: VecDeque<Output>,

    volume_counts: api::VolumeCounts,
    counters: api::Counters,
    pauses: Vec<Pause>,
    change_count: u64,
}

impl Reconciler {
    /// Handles expired timers and everything that earlier inputs made dirty.
    pub fn process(&mut self, now: Timestamp) {
        self.advance_time(now);
        self.run_periodic_checks();
        if self.has_waiting_snapshots {
            self.admit_joining_nodes();
        }
        self.advance_rebalance();
        self.reconcile_all();
        self.publisher.flush(&mut self.outputs);
    }

    /// Whether `process` has left snapshots or dirty volumes to its next call, which is due at once.
    /// Until then views may describe those volumes as they were before a node failed or joined.
    pub fn has_unfinished_work(&self) -> bool {
        self.has_waiting_snapshots || self.work.is_stepwise()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let mut output = self.outputs.pop_front()?;
        if let Output::Send { stream, message } = &mut output {
            self.withhold_assignments(*stream, message);
        }
        Some(output)
    }

    /// Returns the latest time at which to call `process` and `poll_transaction` again.
    pub fn get_next_deadline(&self) -> Timestamp {
        [
            self.has_unfinished_work().then(|| self.now + Duration::from_micros(1)),
            self.work.get_next_timer(),
            self.rebalances.get_next_deadline(),
            Some(self.moves.wave_deadline),
            Some(self.writes.next_batch_at),
        ]
        .into_iter()
        .flatten()
        .filter(|&deadline| deadline > self.now)
        .fold(self.detector.next_check_at, Timestamp::min)
    }

    /// Returns a counter that increases whenever a view may have changed, statistics excepted.
    pub fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Returns the pauses reported since the last call.
    pub fn take_pauses(&mut self) -> Vec<Pause> {
        std::mem::take(&mut self.pauses)
    }
}
