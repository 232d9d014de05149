//! Applies the decisions about a volume's members: places new ones, and queues the record by urgency.

mod decision;
mod in_place;

use voldrain_types::{Member, MemberKind, Role, TargetPhase, VolumeId};

use crate::commit::Priority;
use crate::{Reconciler, RecordKey};
use decision::{Change, decide_change};

/// Bounds the chain of replaced deltas.
const MAX_MEMBER_COUNT: usize = 24;

impl Reconciler {
    pub(crate) fn reconcile_members(&mut self, id: VolumeId) {
        let volume = &self.volumes[&id];
        let record = volume.stored.record.clone();
        let Some(phase) = volume.get_current_status().map(|status| status.phase) else {
            // The target can report the failure only for the version that is still to be written.
            let mut required = record.iter_required_members();
            if required
                .any(|member| volume.is_member_faulty(member) || !self.nodes[&member.node].is_reachable())
            {
                self.writes.raise_priority(RecordKey::Volume(id), Priority::Urgent);
            }
            return;
        };
        if phase == TargetPhase::Stopped
            || !self.is_target_running(volume)
            || !self.nodes[&record.target_node].is_reachable()
        {
            return;
        }
        let min_copies = usize::from(record.min_copies);
        let mut change = decide_change(self, volume, phase);
        let ready_count = change
            .members
            .iter()
            .filter(|member| member.role.is_required() && volume.is_member_ready(member))
            .count();
        let is_serving = phase == TargetPhase::Serving;
        let initializes = !record.is_initialized && is_serving && ready_count >= min_copies;
        let ends_comparison = record.requires_full_comparison
            && is_serving
            && (!record.is_salvaging || ready_count >= min_copies);

        if let Some(time) = change.timer {
            self.set_timer(id, time);
        }
        let in_sync_count = self.volumes[&id].count_members(Role::InSync);
        for &node in &change.waiting_nodes {
            self.get_node_mut(node).waiting_resyncs.insert((in_sync_count, id));
            self.work.nodes_with_waiting_resyncs.insert(node);
        }
        let changes_record = change.members != record.members
            || change.releases_provisional_member
            || initializes
            || ends_comparison;
        let adds_members = change.missing_delta_count > 0 || change.rebuild_reason.is_some();
        let priority = if change.is_urgent {
            Priority::Urgent
        } else if initializes {
            Priority::Command
        } else {
            Priority::Planned
        };
        if priority == Priority::Planned
            && (changes_record || adds_members)
            && !self.can_write_planned_change()
        {
            self.work.deferred_volumes.insert(id);
            return;
        }
        self.add_new_members(id, &mut change);
        if !changes_record && change.members == record.members {
            return;
        }
        for &node in &change.failed_nodes {
            let now = self.now;
            self.get_volume_mut(id).record_member_failure(node, now);
            // The node's own event covers the replicas of an offline node.
            if self.nodes[&node].is_healthy() {
                self.log_event("replica-dropped", None, Some(node), Some(id), "the replica failed".into());
            }
        }
        self.update_volume(id, priority, |record| {
            record.members = change.members;
            record.membership_version = record.membership_version.next();
            record.is_initialized |= initializes;
            if ends_comparison {
                record.requires_full_comparison = false;
                record.is_salvaging = false;
                record.uncompared_replicas.clear();
            }
        });
        self.delete_former_members(&record);
    }

    fn add_new_members(&mut self, id: VolumeId, change: &mut Change) {
        let before = (self.volumes[&id].lacks_node_for_replica, self.volumes[&id].lacks_node_for_delta);
        let lacks_node_for_replica = change.rebuild_reason.is_some_and(|reason| {
            !self.add_member(id, &mut change.members, MemberKind::Full, reason)
                && !self.rebuild_in_place(id, &mut change.members, Member::is_full)
                && !self.backfill_delta(id, &mut change.members, reason)
        });
        let reason = "fewer than min_copies replicas would remain";
        let lacks_node_for_delta = !(0..change.missing_delta_count).all(|_| {
            self.add_member(id, &mut change.members, MemberKind::Delta { start: None }, reason)
                || self.rebuild_in_place(id, &mut change.members, |member| !member.is_full())
        });
        let volume = self.get_volume_mut(id);
        volume.lacks_node_for_replica = lacks_node_for_replica;
        volume.lacks_node_for_delta = lacks_node_for_delta;
        if lacks_node_for_replica || lacks_node_for_delta {
            self.work.unplaced_volumes.insert(id);
        }
        if before != (lacks_node_for_replica, lacks_node_for_delta) {
            self.mark_dirty(id);
        }
    }

    /// Turns a required delta into the new full replica, because a node holds only one member of a
    /// volume. Returns false if no delta is on an eligible node.
    fn backfill_delta(&mut self, id: VolumeId, members: &mut [Member], reason: &str) -> bool {
        let size_bytes = self.volumes[&id].get_record().size_bytes;
        let is_eligible = |member: &&mut Member| {
            let node = &self.nodes[&member.node];
            member.role == Role::Delta
                && node.is_schedulable()
                && (member.is_backfilling() || node.get_free_bytes() >= size_bytes)
        };
        let Some(member) = members.iter_mut().find(is_eligible) else { return false };
        if let MemberKind::Delta { start: Some(start) } = member.kind {
            member.kind = MemberKind::BackfillingDelta { start };
            self.counters.rebuild_count += 1;
            let message = format!("the delta becomes a full replica: {reason}");
            self.log_event("rebuild", None, Some(member.node), Some(id), message);
        }
        member.is_backfilling()
    }

    /// Adds an empty replica on which to restore a volume whose other full replicas are lost or retired.
    pub(crate) fn add_restore_member(&mut self, id: VolumeId) -> Option<Member> {
        let mut members = self.volumes[&id].get_record().members.clone();
        let is_added =
            self.add_member(id, &mut members, MemberKind::Full, "the other replicas are lost or retired");
        self.get_volume_mut(id).lacks_node_for_replica = !is_added;
        if !is_added {
            self.work.unplaced_volumes.insert(id);
            return None;
        }
        let member = members.last().copied();
        self.update_volume(id, Priority::Urgent, |record| record.members = members);
        member
    }

    /// Adds a syncing member on a new node. Returns false if no node is eligible.
    fn add_member(
        &mut self,
        id: VolumeId,
        members: &mut Vec<Member>,
        kind: MemberKind,
        reason: &str,
    ) -> bool {
        let node = (members.len() < MAX_MEMBER_COUNT).then(|| self.place_member(id, members, kind)).flatten();
        let Some(node) = node else { return false };
        let replica = self.allocate_replica_id();
        members.push(Member { replica, node, role: Role::Syncing, kind });
        let event_kind = if kind == MemberKind::Full {
            self.counters.rebuild_count += 1;
            self.get_volume_mut(id).stored.unfinished_replicas.push(replica);
            "rebuild"
        } else {
            self.counters.delta_count += 1;
            "delta"
        };
        self.log_event(event_kind, None, Some(node), Some(id), format!("added a replica: {reason}"));
        true
    }
}
