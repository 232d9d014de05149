//! Which replicas count as copies. Every command and automatic step that gives up a disk or a replica asks this module.
//!
//! A copy counts only on evidence that this leader has, so a change of leader can only turn a success into a refusal.

use voldrain_types::{Member, NodeId, Role};

use super::{ClusterState, Node, Volume};
use crate::coverage::count_write_copies;

/// Why a member is not proven to hold the writes that its role promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CopyDefect {
    DiskLost,
    DiskRefused,
    DiskMissing,
    /// No comparison of logs waits for it.
    Uncompared,
    Unreported,
    Failed,
    Incomplete,
    LostBlocks,
    /// The copy is on a disk that has replaced the recorded one, and has not been made identical to the others.
    Unverified,
    /// A reboot may have erased it, or may at any moment.
    Ephemeral,
}

impl CopyDefect {
    /// Returns a predicate whose subject is the member's node.
    pub fn describe(self) -> &'static str {
        match self {
            Self::DiskLost => "has a disk that is declared lost",
            Self::DiskRefused => "has connected with a disk that is refused",
            Self::DiskMissing => "has a missing disk",
            Self::Uncompared => "is offline and evacuated",
            Self::Unreported => "has not reported its replica to this leader",
            Self::Failed => "has a failed replica",
            Self::LostBlocks => "has corrupt blocks that wait for a repair",
            Self::Incomplete => "has an incomplete replica",
            Self::Unverified => "has a replaced disk that has not caught up",
            Self::Ephemeral => "has an ephemeral disk, and is offline or retired",
        }
    }
}

impl ClusterState {
    pub fn find_copy_defect(&self, volume: &Volume, member: &Member) -> Option<CopyDefect> {
        let node = &self.nodes[&member.node];
        let is_retired = node.is_retiring() && !member.role.is_required();
        self.find_data_defect(volume, member).or_else(|| {
            (node.record.has_ephemeral_disks && (is_retired || !node.is_reachable()))
                .then_some(CopyDefect::Ephemeral)
        })
    }

    fn find_data_defect(&self, volume: &Volume, member: &Member) -> Option<CopyDefect> {
        let node = &self.nodes[&member.node];
        Some(match volume.find_replica_status(member) {
            _ if self.is_disk_lost(member) => CopyDefect::DiskLost,
            _ if node.observed.has_refused_process && !node.is_reachable() => CopyDefect::DiskRefused,
            _ if node.record.disks.is_comparison_waived => CopyDefect::Uncompared,
            None => CopyDefect::Unreported,
            Some(_) if node.get_disk_health(member.disk).is_none() => CopyDefect::DiskMissing,
            Some(status) if status.is_failed() => CopyDefect::Failed,
            Some(_) if volume.is_incomplete(member) || volume.is_unfinished(member) => CopyDefect::Incomplete,
            Some(status) if status.has_lost_blocks => CopyDefect::LostBlocks,
            Some(_) if self.is_unverified_successor(volume, member) => CopyDefect::Unverified,
            Some(_) => return None,
        })
    }

    /// Whether `member` is on a successor disk and has not been made identical to the others yet.
    pub fn is_unverified_successor(&self, volume: &Volume, member: &Member) -> bool {
        self.nodes[&member.node].record.has_unverified_disk
            && !volume.find_replica_status(member).is_some_and(|status| status.is_trusted())
    }

    /// Like `count_proven_copies`, as if no member lagged.
    pub fn count_proven_members(&self, volume: &Volume, is_kept: impl Fn(&Member) -> bool) -> usize {
        count_write_copies(&volume.stored, |member| {
            is_kept(member) && self.find_copy_defect(volume, member).is_none()
        })
    }

    /// Returns the smallest number of proven copies that any acknowledged write has on the members that `is_kept`.
    pub fn count_proven_copies(&self, volume: &Volume, is_kept: impl Fn(&Member) -> bool) -> usize {
        let is_proven = |member: &Member| is_kept(member) && self.find_copy_defect(volume, member).is_none();
        let (count, quorum) = (self.count_proven_members(volume, &is_kept), volume.get_quorum());
        if !quorum.iter_lagging_members().any(is_proven) {
            return count;
        }
        // The latest writes are on the required members, of which at most one lacks them.
        count.min(quorum.record.iter_required_members().filter(|member| is_proven(member)).count() - 1)
    }

    /// Returns the nodes whose ephemeral disks hold a dropped replica that some write needs for `min_copies` copies.
    pub(super) fn list_needed_ephemeral_nodes(&self, volume: &Volume) -> Vec<NodeId> {
        let record = volume.get_record();
        let is_needed = |member: &&Member| {
            self.nodes[&member.node].record.has_ephemeral_disks
                && !member.role.is_required()
                && matches!(self.find_data_defect(volume, member), None | Some(CopyDefect::Unreported))
                && self.count_proven_copies(volume, |other| other != *member) < record.min_copies.into()
        };
        record.members.iter().filter(is_needed).map(|member| member.node).collect()
    }

    /// Whether the node's inventory may have records that a rollback has removed from the store.
    fn has_unread_inventory(&self, node: &Node) -> bool {
        self.record.history.has_unreported_nodes() && !node.has_reported() && !node.record.disks.is_lost()
    }

    /// Whether, after a cold start, an absent node may have writes that the volume's other members lack.
    pub fn is_awaiting_witnesses(&self, volume: &Volume) -> bool {
        let Some(cold_start) = &self.record.history.cold_start else { return false };
        let record = volume.get_record();
        // `recover volume` has given up those writes.
        if cold_start.first_epoch <= if record.is_salvaging() { record.epoch } else { record.history_epoch } {
            return false;
        }
        let is_pending = |member: &Member| cold_start.pending_nodes.contains_key(&member.node);
        let members = || record.members.iter().filter(|member| member.role != Role::Stale);
        let suspect_count = members()
            .filter(|member| is_pending(member) || cold_start.control_plane_nodes.contains(&member.node))
            .count();
        let has_restarted_member = members().any(|member| cold_start.restarted_nodes.contains(&member.node));
        // Restarted replicas wait for the log of a required member by themselves.
        let is_trusted =
            |member| volume.find_replica_status(member).is_some_and(|status| status.is_trusted());
        let awaits_comparison =
            record.iter_required_members().any(is_pending) && !record.iter_required_members().any(is_trusted);
        if cold_start.may_hide_quorum(!awaits_comparison) {
            return suspect_count > 0 || has_restarted_member;
        }
        // A deleted node may have been a member.
        let abandoned_count = (cold_start.abandoned_nodes.iter())
            .filter(|id| !self.nodes.contains_key(id) || members().any(|member| member.node == **id))
            .count();
        members().any(is_pending)
            && suspect_count + abandoned_count + usize::from(has_restarted_member && !awaits_comparison)
                >= volume.stored.get_lowest_min_copies().into()
    }

    /// Whether a lost history may have continued `volume` on one node.
    pub fn may_have_single_copy_writes(&self, volume: &Volume) -> bool {
        volume.stored.get_lowest_min_copies() == 1
            || self.record.history.cold_start.as_ref().is_some_and(|cold_start| cold_start.quorum_size <= 1)
    }

    /// Whether a newer record of a volume may be, or may have been, on another node than `id`.
    pub fn may_lack_records_of_other_nodes(&self, id: NodeId) -> bool {
        let history = &self.record.history;
        let is_silent =
            |other: &NodeId| *other != id && self.nodes.get(other).is_some_and(|node| !node.has_reported());
        history.recovery.is_some_and(|recovery| recovery.has_unreported_nodes && recovery.has_abandoned_node)
            || history.cold_start.as_ref().is_some_and(|cold_start| {
                !cold_start.abandoned_nodes.is_empty() || cold_start.pending_nodes.keys().any(is_silent)
            })
            || self.nodes.values().any(|node| node.record.id != id && self.has_unread_inventory(node))
    }

    /// Whether the node may hold the only copy of a volume that the store lacks. If a restore is only suspected, and no
    /// other node has seen a lost revision, this one is merely dead.
    pub fn may_hold_unknown_volumes(&self, id: NodeId) -> bool {
        self.has_unread_inventory(&self.nodes[&id])
            && (!self.record.history.is_suspected || self.may_lack_records_of_other_nodes(id))
    }

    /// Sends an update to each node whose replicas a cold start may hold, or may have held.
    pub fn request_held_volume_updates(&mut self) {
        let Some(cold_start) = &self.record.history.cold_start else { return };
        let restarted = cold_start.control_plane_nodes.iter().chain(&cold_start.restarted_nodes);
        for id in restarted.chain(cold_start.pending_nodes.keys()) {
            self.publisher.0.request_update(*id);
        }
    }

    /// Call it before the node is deleted or its disks are superseded.
    pub fn record_abandoned_inventory(&mut self, id: NodeId) {
        if let Some(cold_start) = &mut self.record.history.cold_start {
            cold_start.abandon_node(id);
            self.request_held_volume_updates();
        }
        if self.has_unread_inventory(&self.nodes[&id])
            && let Some(recovery) = &mut self.record.history.recovery
        {
            recovery.has_abandoned_node = true;
        }
    }
}
