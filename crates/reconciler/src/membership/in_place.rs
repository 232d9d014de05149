//! Rebuilds a damaged replica on its own node, when no other node is eligible.
//!
//! The damaged replica is deleted only while a full replica elsewhere is ready, and so holds every
//! acknowledged write. A replica that is intact but unwritable, as on a full disk, is never replaced here.

use voldrain_types::{Member, MemberKind, Role, VolumeId};

use crate::Reconciler;

impl Reconciler {
    /// Replaces one damaged member that `is_eligible` by an empty one. Returns whether it did.
    pub(super) fn rebuild_in_place(
        &mut self,
        id: VolumeId,
        members: &mut [Member],
        is_eligible: impl Fn(&Member) -> bool,
    ) -> bool {
        let volume = &self.volumes[&id];
        let record = volume.get_record();
        let is_source = |member: &Member| {
            member.role == Role::InSync
                && volume.is_member_ready(member)
                && !volume.has_storage_failed(member)
                && self.nodes[&member.node].is_reachable()
        };
        if !members.iter().any(is_source) {
            return false;
        }
        let can_replace = |member: &&mut Member| {
            let node = &self.nodes[&member.node];
            is_eligible(member)
                && volume.is_damaged(member)
                && member.node != record.target_node
                && (member.role.is_required() || volume.is_drop_observed(member))
                && node.is_healthy()
                && !node.is_retiring()
                && !node.record.is_evacuating
        };
        let Some(member) = members.iter_mut().find(can_replace) else { return false };
        let (now, retry_time) = (self.now, volume.get_backoff(member.node).get_retry_time(None));
        if now < retry_time {
            self.set_timer(id, retry_time);
            return false;
        }
        member.replica = self.allocate_replica_id();
        let volume = self.get_volume_mut(id);
        if member.role.is_required() {
            // Too few members are ready to drop it. It stays required, like a disk that has returned empty.
            volume.record_member_failure(member.node, now);
        } else if member.is_full() {
            member.role = Role::Syncing;
            volume.stored.unfinished_replicas.push(member.replica);
        } else {
            (member.role, member.kind) = (Role::Syncing, MemberKind::Delta { start: None });
        }
        self.counters.rebuild_count += 1;
        let message = "replaced a damaged replica on the same node".to_owned();
        self.log_event("rebuild", None, Some(member.node), Some(id), message);
        true
    }
}
