//! The part of the cluster's record that tells this store's history from one that a restore has lost.
//!
//! Every leader starts by skipping the store's revision forward to the current time in microseconds, and
//! records the range that it skipped. A lost history continued from the same point at an earlier time, so
//! all its revisions lie in that range. Hence:
//! - A node that has seen a skipped revision proves a rollback, however late it connects.
//! - Of two records of a volume, from any histories, the one with the higher revision was written later.

use std::collections::{BTreeMap, BTreeSet};

use voldrain_types::{Epoch, HostId, NodeId, RunId, StoreRevision};

use super::{ClusterRecord, RecordTagKey};

/// Bounds the size of the cluster's record, which is part of every transaction.
const MAX_SKIPPED_RANGES: usize = 512;
/// The ranges that remain once every node has reported, for old disks that return.
const RETAINED_SKIPPED_RANGES: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreHistory {
    /// The store needs a recovery, and no leader has started it yet.
    pub is_restored: bool,
    /// Nothing shows a restore, but a leader could not rule one out. The recovery waits for the nodes as any other does,
    /// and pauses no rollout unless one of them proves the restore.
    pub is_suspected: bool,
    /// What the last leader knew of the database that held the store. `None` in a store of format 1.
    pub origin: Option<StoreOrigin>,
    /// In ascending order.
    pub skipped_ranges: Vec<SkippedRange>,
    pub recovery: Option<StoreRecovery>,
    /// Was committed so long ago that every controller which was running has seen it.
    pub settled_revision: StoreRevision,
    pub cold_start: Option<ColdStart>,
    /// `None` until all nodes can serve as witnesses.
    pub witnesses: Option<Witnesses>,
    /// Authenticates the records that nodes save.
    pub record_tag_key: RecordTagKey,
}

/// The nodes of which a quorum saves a revision before a volume gains a required member or a lower `min_copies`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Witnesses {
    pub nodes: BTreeSet<NodeId>,
    /// The former `nodes`. Their quorum is needed too, until it has saved `revision`.
    pub previous_nodes: BTreeSet<NodeId>,
    /// The revision at which `nodes` changed.
    pub revision: StoreRevision,
}

impl Witnesses {
    pub(crate) fn has_pending_change_after(&self, revision: StoreRevision) -> bool {
        !self.previous_nodes.is_empty() && self.revision > revision
    }
}

/// The nodes that have not shown yet that the store is current, since a leader started that had followed no other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ColdStart {
    /// The nodes that have not reported, each with its recorded run at that time.
    pub pending_nodes: BTreeMap<NodeId, RunId>,
    /// Former `pending_nodes` whose disks or logs an operator has given up.
    pub abandoned_nodes: BTreeSet<NodeId>,
    /// Former `pending_nodes` with active members that have restarted on a machine of the control plane. All of them
    /// may have been rolled back with the store.
    pub control_plane_nodes: BTreeSet<NodeId>,
    /// The same on other machines. One of them may have been rolled back.
    pub restarted_nodes: BTreeSet<NodeId>,
    /// The `Witnesses::nodes` of that time that are among `pending_nodes`.
    pub pending_witnesses: BTreeSet<NodeId>,
    /// The witnesses that were abandoned, or have restarted on a machine of the control plane.
    pub unreliable_witnesses: BTreeSet<NodeId>,
    /// One has restarted on another machine.
    pub has_restarted_witness: bool,
    /// How many of them have saved a revision of any lost history that has promoted a member or lowered `min_copies`.
    pub quorum_size: u32,
    /// Only the leaders since the start of the wait have used this epoch or a later one.
    pub first_epoch: Epoch,
}

impl ColdStart {
    /// Whether a whole quorum of witnesses may be absent or rolled back. A restarted one outside the control plane
    /// counts only with `includes_restarted`.
    pub(crate) fn may_hide_quorum(&self, includes_restarted: bool) -> bool {
        let missing_count = self.pending_witnesses.len() + self.unreliable_witnesses.len();
        missing_count + usize::from(includes_restarted && self.has_restarted_witness)
            >= self.quorum_size as usize
    }

    pub(crate) fn has_restarted_members(&self) -> bool {
        !self.control_plane_nodes.is_empty() || !self.restarted_nodes.is_empty()
    }

    /// Ends the wait for `id`, which no longer counts as evidence.
    pub(crate) fn abandon_node(&mut self, id: NodeId) {
        self.abandoned_nodes.extend(self.pending_nodes.remove(&id).map(|_| id));
        self.unreliable_witnesses.extend(self.pending_witnesses.take(&id));
    }
}

/// Only the controller daemon interprets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreOrigin {
    Embedded,
    /// etcd's Raft index was at least `raft_index` at its revision `revision`.
    Etcd {
        raft_index: u64,
        revision: u64,
    },
    /// etcd refused to tell its Raft index.
    RestrictedEtcd,
}

/// Revisions that this history never used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SkippedRange {
    pub first: StoreRevision,
    pub last: StoreRevision,
    /// Later leaders may have changed volumes without knowing of a lost history in this range. The logs of
    /// both histories can then have different entries at one position.
    pub may_diverge: bool,
}

/// The latest recovery from a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreRecovery {
    /// A volume whose record has a lower revision is unconfirmed. No lost history has reached this number
    /// with a revision or an epoch.
    pub first_revision: StoreRevision,
    /// The counters before the first recovery skipped them.
    pub last_node: NodeId,
    pub last_host: HostId,
    /// A node has seen a lost revision, so the store was not merely moved.
    pub is_proven: bool,
    /// No leader has heard from every node since, so a volume that the store lacks may still be adopted.
    pub has_unreported_nodes: bool,
    /// An operator has given up the disk of an unreported node, so any other may hold the last copy of a write.
    pub has_abandoned_node: bool,
    /// The lost history had another `StoreHistory::record_tag_key` or none, so records are adopted without a valid tag.
    pub trusts_nodes: bool,
}

impl ClusterRecord {
    pub(crate) fn lacks_revision(&self, revision: StoreRevision) -> bool {
        revision > self.revision || self.history.find_skipped_range(revision).is_some()
    }

    /// Whether whoever has seen `revision` proves a rollback that no recovery has handled.
    pub fn is_rollback_proven_by(&self, revision: StoreRevision) -> bool {
        self.lacks_revision(revision)
            && (self.history.is_suspected || !self.history.is_before_recovery(revision))
    }
}

impl StoreHistory {
    pub(crate) fn find_skipped_range(&self, revision: StoreRevision) -> Option<SkippedRange> {
        self.skipped_ranges.iter().copied().find(|range| (range.first..=range.last).contains(&revision))
    }

    /// Whether a record with `revision` predates the latest recovery.
    pub(crate) fn is_before_recovery(&self, revision: StoreRevision) -> bool {
        self.recovery.is_some_and(|recovery| revision < recovery.first_revision)
    }

    pub fn mark_restored(&mut self) {
        (self.is_restored, self.is_suspected) = (true, false);
    }

    /// A known restore whose recovery has not ended remains one.
    pub fn mark_suspected(&mut self) {
        self.is_suspected |= !self.is_restored && !self.has_unreported_nodes();
        self.is_restored = true;
    }

    pub(crate) fn describe_rollback(&self) -> &'static str {
        match self.is_suspected {
            true => "the leader cannot tell whether the control store is current",
            false => "the control store was rolled back",
        }
    }

    /// Whether a node that has not reported since a rollback may know a newer version of any record.
    pub(crate) fn has_unreported_nodes(&self) -> bool {
        self.recovery.is_some_and(|recovery| recovery.has_unreported_nodes)
    }

    /// Returns a bound on the epochs, disk generations and replacement numbers of all lost histories.
    pub(crate) fn get_counter_floor(&self) -> u64 {
        self.recovery.map_or(0, |recovery| recovery.first_revision.0)
    }

    /// Returns the lowest new epoch of this leader. It exceeds those of every earlier leader, also of one whose
    /// transactions a rollback has removed without a trace. A cluster's first leader skips no range.
    pub(crate) fn get_epoch_floor(&self) -> u64 {
        self.skipped_ranges.last().map_or(0, |range| range.last.0)
    }

    pub(crate) fn add_skipped_range(&mut self, range: SkippedRange) {
        self.skipped_ranges.push(range);
        if self.skipped_ranges.len() > MAX_SKIPPED_RANGES {
            // The revisions between the two then pass for lost ones, which at worst starts a needless recovery.
            let oldest = self.skipped_ranges.remove(0);
            self.skipped_ranges[0].first = oldest.first;
            self.skipped_ranges[0].may_diverge |= oldest.may_diverge;
        }
    }

    /// Call it once every node has reported. Returns whether it removed a range.
    pub(crate) fn remove_old_skipped_ranges(&mut self) -> bool {
        let excess_count = self.skipped_ranges.len().saturating_sub(RETAINED_SKIPPED_RANGES);
        for _ in 0..excess_count {
            // The ranges of recoveries are rare and known to matter, so those of elections go first.
            let older = &self.skipped_ranges[..self.skipped_ranges.len() - RETAINED_SKIPPED_RANGES / 2];
            self.skipped_ranges.remove(older.iter().position(|range| range.may_diverge).unwrap_or(0));
        }
        excess_count > 0
    }
}
