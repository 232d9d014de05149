//! A node's durable record, observed state and indexes.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use voldrain_api::NodeState;
use voldrain_types::control::NodeStatistics;
use voldrain_types::{HostId, StoreRevision, Timestamp, VolumeId};

use crate::{NodeRecord, StreamId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Liveness {
    Online,
    /// Has missed a few heartbeats. Keeps its work and gets no new work.
    Late,
    /// Out of contact, and not yet declared failed.
    #[default]
    Suspect,
    /// Its targets fail over and its replicas are dropped.
    Offline,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Connection {
    #[default]
    Closed,
    /// Sent `Hello`, and gets its snapshot once transaction `transaction_index` has committed.
    Joining {
        stream: StreamId,
        transaction_index: u64,
    },
    Established(StreamId),
}

impl Connection {
    pub fn get_stream(self) -> Option<StreamId> {
        match self {
            Self::Closed => None,
            Self::Joining { stream, .. } | Self::Established(stream) => Some(stream),
        }
    }
}

#[derive(Default)]
pub(crate) struct Node {
    pub record: NodeRecord,

    pub connection: Connection,
    pub liveness: Liveness,
    pub liveness_since: Timestamp,
    pub last_heartbeat_at: Timestamp,
    /// When a target last reported a replica here as unreachable.
    pub reported_unreachable_at: Option<Timestamp>,
    /// Set while heartbeats arrive but its replication links fail.
    pub impaired_until: Option<Timestamp>,
    /// This leader has sent it a snapshot, so it may have seen this leader's revisions.
    pub has_snapshot: bool,
    pub has_reported: bool,
    /// The recovery from a rollback may adopt its records, so it is not retired before its first report.
    pub is_awaited_by_recovery: bool,
    pub is_shutdown_permitted: bool,
    pub is_rebuild_due: bool,
    pub applied_revision: StoreRevision,
    pub statistics: NodeStatistics,
    pub connected_hosts: FxHashSet<HostId>,

    /// The volumes of which it is a member.
    pub volumes: BTreeSet<VolumeId>,
    pub target_count: u64,
    pub delta_count: u64,
    /// Full replicas that are stale or syncing.
    pub out_of_sync_count: u64,
    pub allocated_bytes: u64,
    pub load_iops: u64,
    /// The effect on `target_count` and `load_iops` of the planned moves that have no epoch yet.
    pub planned_target_change: i64,
    pub planned_load_change: i64,
    /// While draining: its targets, and former targets that are not yet active elsewhere.
    pub pending_moves: BTreeSet<VolumeId>,
    /// While retiring: the volumes that may still wait for it.
    pub pending_retirements: BTreeSet<VolumeId>,
    /// Recently started resyncs, with their start times.
    pub active_resyncs: BTreeMap<VolumeId, Timestamp>,
    /// Volumes that wait to resync here, by their number of in-sync replicas.
    pub waiting_resyncs: BTreeSet<(usize, VolumeId)>,
    /// The last state that was recorded in the event log.
    pub logged_state: Option<NodeState>,
    /// If the active rollout has yet to drain it: its wave, as a percentage of the last wave.
    pub pending_rollout_percent: Option<u32>,
}

impl Node {
    pub fn is_reachable(&self) -> bool {
        matches!(self.liveness, Liveness::Online | Liveness::Late)
    }

    pub fn is_offline(&self) -> bool {
        self.liveness == Liveness::Offline
    }

    /// Whether it is about to report or to be declared offline, as every node is after an election.
    pub fn is_undecided(&self) -> bool {
        !(self.is_offline() || self.liveness == Liveness::Online && self.has_reported)
    }

    pub fn is_impaired(&self) -> bool {
        self.impaired_until.is_some()
    }

    pub fn is_healthy(&self) -> bool {
        self.liveness == Liveness::Online && !self.is_impaired() && !self.statistics.is_inventory_stalled
    }

    pub fn is_retiring(&self) -> bool {
        self.record.iter_retire_labels().next().is_some() || self.record.is_shutdown_requested
    }

    pub fn is_draining(&self) -> bool {
        !self.record.drain_labels.is_empty() || self.record.is_shutdown_requested || self.record.is_evacuating
    }

    pub fn is_cordoned(&self) -> bool {
        self.is_draining() || !self.record.cordon_labels.is_empty()
    }

    /// Whether it may receive a new target or replica now.
    pub fn is_schedulable(&self) -> bool {
        self.is_healthy() && !self.is_cordoned()
    }

    /// Whether it is worth waiting for instead of copying a volume elsewhere.
    pub fn may_become_schedulable(&self) -> bool {
        !self.is_offline() && !self.is_cordoned()
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.record.capacity_bytes.saturating_sub(self.allocated_bytes)
    }

    pub fn get_projected_target_count(&self) -> u64 {
        self.target_count.saturating_add_signed(self.planned_target_change)
    }

    pub fn get_projected_load(&self) -> u64 {
        self.load_iops.saturating_add_signed(self.planned_load_change)
    }

    pub fn get_state(&self) -> NodeState {
        if !self.is_draining() {
            if self.is_cordoned() { NodeState::Cordoned } else { NodeState::Schedulable }
        } else if !self.pending_moves.is_empty() {
            NodeState::Draining
        } else if self.is_retiring() && self.pending_retirements.is_empty() && !self.is_awaited_by_recovery {
            NodeState::Retired
        } else {
            NodeState::Drained
        }
    }
}
