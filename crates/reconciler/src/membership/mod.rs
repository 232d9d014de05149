//! Keeps each volume's members and their roles right. `decision` returns a `Change`, and this file applies it.

mod additions;
mod decision;
mod resyncs;
mod standing_deltas;

use std::collections::BTreeSet;

use voldrain_types::{Attachment, FailureReason, Member, MemberHealth, Role, TargetPhase, VolumeId};

use self::additions::add_new_members;
pub(crate) use self::additions::add_restore_member;
pub(crate) use self::additions::can_backfill;
pub(crate) use self::decision::iter_path_holders;
use self::decision::{Change, decide_change};
use self::resyncs::ResyncScheduler;
use crate::RecordKey;
use crate::redundancy::{can_continue_on_deltas, find_shortfall};
use crate::state::{ClusterState, Priority, Volume};

#[derive(Default)]
pub(crate) struct Membership {
    pub resyncs: ResyncScheduler,
    /// Volumes with a planned change that waits for the write queue, or for the wave to be complete.
    deferred_volumes: BTreeSet<VolumeId>,
}

impl Membership {
    pub fn pop_deferred_volume(&mut self, cluster: &ClusterState) -> Option<VolumeId> {
        cluster.can_write_planned_change().then(|| self.deferred_volumes.pop_first())?
    }

    pub fn reconcile_volume(&mut self, cluster: &mut ClusterState, id: VolumeId) {
        record_known_paths(cluster, id);
        let volume = &cluster.volumes[&id];
        let record = volume.get_record();
        record.iter_required_members().for_each(|member| self.resyncs.release_slot(member.node, id));
        let Some(phase) = volume.get_current_status().map(|status| status.phase) else {
            // A failed member can be dropped only on a report for the queued record, so I/O waits for that record.
            let has_failed = |member: &Member| {
                volume.is_member_faulty(member) || !cluster.nodes[&member.node].is_reachable()
            };
            if record.iter_required_members().any(has_failed) {
                cluster.writes.raise_priority(RecordKey::Volume(id), Priority::Urgent);
            }
            return;
        };
        if phase != TargetPhase::Stopped
            && cluster.is_target_running(volume)
            && cluster.nodes[&record.target_node].is_reachable()
        {
            let change = decide_change(cluster, &self.resyncs, volume, phase);
            self.apply_change(cluster, id, change);
        }
    }

    fn apply_change(&mut self, cluster: &mut ClusterState, id: VolumeId, mut change: Change) {
        if let Some(time) = change.timer {
            cluster.work.set_timer(id, time);
        }
        cluster.witness_progress.waiting_volumes.extend(change.awaits_witnesses.then_some(id));
        let volume = &cluster.volumes[&id];
        let record = volume.stored.record.clone();
        change.waiting_nodes.iter().for_each(|&node| self.resyncs.request_slot(node, volume));
        let changes_record = change.members != record.members
            || change.releases_provisional_member
            || change.initializes
            || change.ends_comparison;
        if changes_record {
            assert_safe_roles(cluster, volume, &change.members);
        }
        let adds_members = change.missing_delta_count > 0
            || change.rebuild_reason.is_some()
            || change.standing_delta.should_add;
        let priority = if change.is_urgent {
            Priority::Urgent
        } else if change.initializes {
            Priority::Command
        } else {
            Priority::Planned
        };
        if priority == Priority::Planned
            && (changes_record || adds_members)
            && !cluster.can_write_planned_change()
        {
            self.deferred_volumes.insert(id);
            return;
        }
        let member_count = change.members.len();
        add_new_members(cluster, id, &mut change);
        if !changes_record && change.members == record.members {
            return;
        }
        let addition_count = if change.replaces_suspect { change.members.len() - member_count } else { 0 };
        cluster
            .reaction_budget
            .charge_reactions(cluster.now, change.suspect_drop_count + addition_count as u32);
        for &(node, health) in &change.failed_nodes {
            let now = cluster.now;
            cluster.observe_volume(id).record_member_failure(node, now, health);
            // The node's own event covers the replicas of an offline node.
            if cluster.nodes[&node].is_healthy() {
                cluster.log_event(
                    "replica-dropped",
                    None,
                    Some(node),
                    Some(id),
                    describe_failure(health).into(),
                );
            }
        }
        for node in record.members.iter().map(|member| member.node) {
            if change.members.iter().all(|member| member.node != node || member.role.is_required()) {
                self.resyncs.release_slot(node, id);
            }
        }
        if let Some([_, destination]) = cluster.volumes[&id].stored.find_moving_members()
            && change.members.iter().all(|member| member.replica != destination.replica)
        {
            let (node, message) =
                (destination.node, "abandoned the move: its destination failed or is evacuated");
            cluster.log_event("replica-move", None, Some(node), Some(id), message.into());
        }
        // A diverged replica may hold the only copy of abandoned writes, so it remains as an orphan.
        let deleted_members = Vec::from_iter(record.members.iter().filter(|member| {
            change.members.iter().all(|other| other.replica != member.replica)
                && !cluster.volumes[&id].is_diverged(member)
        }));
        cluster.update_volume(id, priority, |record| {
            record.members = change.members;
            record.membership_version = record.membership_version.next();
            if change.initializes {
                record.lifecycle.initialize();
            }
            if change.ends_comparison {
                if record.is_salvaging() {
                    record.history_epoch = record.epoch;
                }
                record.lifecycle.end_comparison();
            }
        });
        deleted_members
            .into_iter()
            .for_each(|member| cluster.order_deletion(id, member.replica, member.node));
    }
}

/// Checks the two rules on which acknowledged writes depend. In a salvage the operator has waived them.
fn assert_safe_roles(cluster: &ClusterState, volume: &Volume, members: &[Member]) {
    let record = volume.get_record();
    if record.is_salvaging() {
        return;
    }
    let is_required_in = |members: &[Member], replica| {
        members.iter().any(|other| other.replica == replica && other.role.is_required())
    };
    for member in members.iter().filter(|member| member.role.is_required()) {
        assert!(
            is_required_in(&record.members, member.replica) || volume.is_member_ready(member),
            "volume {} promotes {member:?}, which is not ready",
            record.id
        );
    }
    if record.iter_required_members().any(|member| !is_required_in(members, member.replica))
        && !can_continue_on_deltas(cluster, volume, members, |_| false)
    {
        assert_eq!(
            find_shortfall(cluster, volume, members, |_| false),
            None,
            "volume {} drops a member",
            record.id
        );
    }
}

fn describe_failure(health: MemberHealth) -> &'static str {
    match health {
        MemberHealth::Failed(FailureReason::Unreachable) => "the replica failed: its link closed",
        MemberHealth::Failed(FailureReason::Timeout) => "the replica failed: its link delivered nothing",
        MemberHealth::Failed(FailureReason::Stalled) => "the replica failed: its disk finished no write",
        MemberHealth::Failed(FailureReason::Slow) => "the replica failed: it is far slower than the others",
        MemberHealth::Failed(FailureReason::Refused) => "the replica failed: its storage failed or lacks it",
        MemberHealth::Pending | MemberHealth::Behind | MemberHealth::Ready => "the replica failed",
    }
}

/// A member that is not in sync may not have its record yet, so its node's report says nothing about the namespace.
fn record_known_paths(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let record = volume.get_record();
    let known_paths = record.attachments.iter().flat_map(|&Attachment { host, .. }| {
        let cluster = &*cluster;
        let is_known = move |member: &&Member| {
            volume.observed.known_paths.contains(&(host, member.replica))
                || (member.role == Role::InSync && cluster.has_path(host, volume, member.node))
        };
        record.members.iter().filter(is_known).map(move |member| (host, member.replica))
    });
    cluster.observe_volume(id).known_paths = known_paths.collect();
}
