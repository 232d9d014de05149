//! Tracks which revisions a quorum of witnesses has saved. `rollback::witnesses` chooses them, and states the rule.

use std::collections::BTreeSet;
use std::sync::Arc;

use voldrain_types::{Member, NodeId, Role, StoreRevision, VolumeId, VolumeRecord};

use super::{ClusterState, Node, Priority, Volume};
use crate::{RecordKey, StoredVolume, Witnesses};

#[derive(Default)]
pub(crate) struct WitnessProgress {
    /// A quorum has saved every announcement up to this revision.
    saved_revision: StoreRevision,
    /// The volumes with a change that waits for a later `saved_revision`.
    pub waiting_volumes: BTreeSet<VolumeId>,
}

/// Returns half of `witness_count`. A cluster of three needs only one, because its last node continues by a lower
/// `min_copies` or with a new node.
pub(crate) fn get_quorum_size(witness_count: usize) -> usize {
    if witness_count == 3 { 1 } else { witness_count.div_ceil(2) }
}

/// Whether `stored` prepares a promotion, a lower `min_copies` or demotion, starts a salvage, or takes a name or a namespace
/// identifier.
pub(super) fn needs_announcement(stored: &StoredVolume, previous: Option<&Arc<VolumeRecord>>) -> bool {
    let starts_syncing = |member: &Member| {
        member.role == Role::Syncing && previous.is_none_or(|previous| !previous.members.contains(member))
    };
    let takes_identifier = previous.map_or(!stored.record.is_initialized(), |previous| {
        stored.record.attachments.iter().any(|attachment| !previous.attachments.contains(attachment))
    });
    takes_identifier
        || stored.record.members.iter().any(starts_syncing)
        || stored.get_lowest_min_copies() < stored.record.min_copies
        || stored.is_demotion_pending
        || stored.record.is_salvaging()
            && previous.is_none_or(|previous| previous.epoch != stored.record.epoch)
}

impl ClusterState {
    pub fn replace_witnesses(&mut self, nodes: BTreeSet<NodeId>, previous_nodes: BTreeSet<NodeId>) {
        let revision = self.record.revision.next();
        self.record.history.witnesses = Some(Witnesses { nodes, previous_nodes, revision });
        self.writes.enqueue(RecordKey::Cluster, Priority::Command);
    }

    /// Omits the nodes whose disks an operator has given up.
    pub fn iter_witnesses<'a>(&'a self, ids: &'a BTreeSet<NodeId>) -> impl Iterator<Item = &'a Node> {
        ids.iter().filter_map(|id| self.nodes.get(id)).filter(|node| !node.record.disks.is_lost())
    }

    /// Returns the highest revision that a quorum of `ids` has applied. A node that was given up still counts towards
    /// the size of the quorum, because it may only be cut off, and return to a store from before that.
    fn get_quorum_revision(&self, ids: &BTreeSet<NodeId>) -> StoreRevision {
        let Some(index) = get_quorum_size(ids.len()).checked_sub(1) else {
            return self.publisher.get_revision();
        };
        let mut revisions =
            Vec::from_iter(self.iter_witnesses(ids).map(|node| node.observed.applied_revision));
        revisions.sort_unstable_by_key(|revision| std::cmp::Reverse(*revision));
        revisions.get(index).copied().unwrap_or_default()
    }

    /// Whether a quorum has saved a revision that is at least as new as each syncing member and as the pending
    /// `min_copies` of the committed record.
    pub fn is_witnessed(&self, volume: &Volume) -> bool {
        let revision = volume.get_record().revision.min(self.publisher.min_saved_revision);
        self.record.history.witnesses.is_none()
            || !self.publisher.has_announcement && self.witness_progress.saved_revision >= revision
    }

    /// Counts the nodes' reports, and reconsiders the waiting volumes if a quorum has saved a further revision.
    pub fn advance_witness_progress(&mut self) {
        let Some(witnesses) = &self.record.history.witnesses else { return };
        let saved_revision = self.witness_progress.saved_revision;
        if saved_revision >= self.publisher.min_saved_revision {
            return;
        }
        let [current, previous] =
            [&witnesses.nodes, &witnesses.previous_nodes].map(|ids| self.get_quorum_revision(ids));
        let revision = current.min(previous).min(self.publisher.min_saved_revision);
        if revision <= saved_revision {
            return;
        }
        self.witness_progress.saved_revision = revision;
        for id in std::mem::take(&mut self.witness_progress.waiting_volumes) {
            self.work.mark_dirty(id);
        }
        if let Some(witnesses) = &mut self.record.history.witnesses
            && !witnesses.previous_nodes.is_empty()
            && !witnesses.has_pending_change_after(revision)
        {
            witnesses.previous_nodes.clear();
            self.writes.request_confirmation();
        }
    }
}
