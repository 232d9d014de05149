//! Finds nodes for the new members that a decision asks for.

use voldrain_types::{FailureReason, Member, MemberHealth, MemberKind, Role, VolumeId};

use super::decision::Change;
use super::standing_deltas::{add_standing_delta, release_standing_deltas};
use crate::disks::evacuation::{find_other_disk, is_relocating};
use crate::placement::{Reservations, place_member};
use crate::redundancy::is_member_down_or_stuck;
use crate::state::{ClusterState, PlacementFailure, Priority};

/// Bounds the chain of replaced deltas.
const MAX_MEMBER_COUNT: usize = 24;

pub fn add_new_members(cluster: &mut ClusterState, id: VolumeId, change: &mut Change) {
    let members = &mut change.members;
    let for_replica = change.rebuild_reason.is_some_and(|reason| {
        !add_member(cluster, id, members, MemberKind::Full, reason)
            && !rebuild_in_place(cluster, id, members, Member::is_full)
            && !backfill_delta(cluster, id, members, reason)
    });
    let reason = "fewer than min_copies replicas would remain";
    let for_delta = !(0..change.missing_delta_count).all(|_| {
        add_member(cluster, id, members, MemberKind::Delta { start: None }, reason)
            || rebuild_in_place(cluster, id, members, |member| !member.is_full())
    });
    if for_replica || for_delta {
        let kind = if for_delta { MemberKind::Delta { start: None } } else { MemberKind::Full };
        release_standing_deltas(cluster, id, members, kind);
    }
    if change.standing_delta.should_add && members.len() < MAX_MEMBER_COUNT {
        add_standing_delta(cluster, id, members);
    }
    let now = cluster.now;
    let missing_since = &mut cluster.observe_volume(id).standing_delta_missing_since;
    *missing_since = change.standing_delta.is_missing.then(|| missing_since.unwrap_or(now));
    // A target on a hung disk still reports, which must not clear the failure of `add_restore_member`.
    let volume = &cluster.volumes[&id];
    let for_replica = for_replica
        || (volume.placement_failure.for_replica
            && is_member_down_or_stuck(cluster, volume, volume.get_target_member()));
    cluster.set_placement_failure(id, PlacementFailure { for_replica, for_delta });
}

/// Whether `member` is a required delta whose node can hold a full replica of `size_bytes`.
pub fn can_backfill(cluster: &ClusterState, member: &Member, size_bytes: u64) -> bool {
    let needed_bytes = if member.is_backfilling() { 0 } else { size_bytes };
    member.role == Role::Delta
        && Reservations::default().is_eligible(&cluster.nodes[&member.node], member.disk, needed_bytes)
}

/// Turns a required delta into the new full replica, because a node holds only one member of a
/// volume. Returns false if no delta is on an eligible node.
fn backfill_delta(cluster: &mut ClusterState, id: VolumeId, members: &mut [Member], reason: &str) -> bool {
    let size_bytes = cluster.volumes[&id].get_record().size_bytes;
    let Some(member) = members.iter_mut().find(|member| can_backfill(cluster, member, size_bytes)) else {
        return false;
    };
    if let MemberKind::Delta { start: Some(start) } = member.kind {
        member.kind = MemberKind::BackfillingDelta { start };
        cluster.counters.rebuild_count += 1;
        let message = format!("the delta becomes a full replica: {reason}");
        cluster.log_event("rebuild", None, Some(member.node), Some(id), message);
    }
    member.is_backfilling()
}

/// Adds an empty replica on which to restore a volume whose other full replicas are lost or retired.
pub fn add_restore_member(cluster: &mut ClusterState, id: VolumeId) -> Option<Member> {
    let mut members = cluster.volumes[&id].get_record().members.clone();
    let is_added =
        add_member(cluster, id, &mut members, MemberKind::Full, "the other replicas are lost or retired");
    cluster.set_placement_failure(
        id,
        PlacementFailure { for_replica: !is_added, ..cluster.volumes[&id].placement_failure },
    );
    if !is_added {
        return None;
    }
    let member = members.last().copied();
    cluster.update_volume(id, Priority::Urgent, |record| record.members = members);
    member
}

/// Adds a syncing member on a new node. Returns false if no node is eligible.
fn add_member(
    cluster: &mut ClusterState,
    id: VolumeId,
    members: &mut Vec<Member>,
    kind: MemberKind,
    reason: &str,
) -> bool {
    let location =
        (members.len() < MAX_MEMBER_COUNT).then(|| place_member(cluster, id, members, kind)).flatten();
    let Some(location) = location else { return false };
    let replica = cluster.allocate_replica_id();
    members.push(location.build_member(replica, Role::Syncing, kind));
    let event_kind = if kind == MemberKind::Full {
        cluster.counters.rebuild_count += 1;
        cluster.mark_unfinished(id, replica);
        "rebuild"
    } else {
        cluster.counters.delta_count += 1;
        "delta"
    };
    cluster.log_event(event_kind, None, Some(location.node), Some(id), format!("added a replica: {reason}"));
    true
}

/// Replaces one member that `is_eligible` by an empty one on the same node, if it is damaged or must leave its
/// disk. Returns whether it did.
///
/// The damaged replica is deleted only while a full replica elsewhere is ready, and so holds every
/// acknowledged write. A replica that is intact but unwritable, as on a full disk, is never replaced here.
fn rebuild_in_place(
    cluster: &mut ClusterState,
    id: VolumeId,
    members: &mut [Member],
    is_eligible: impl Fn(&Member) -> bool,
) -> bool {
    let volume = &cluster.volumes[&id];
    let record = volume.get_record();
    let is_source = |member: &Member| {
        member.role == Role::InSync
            && volume.is_member_ready(member)
            && !volume.has_storage_failed(member)
            && cluster.nodes[&member.node].is_reachable()
    };
    if !members.iter().any(is_source) {
        return false;
    }
    let find_replacement = |member: &Member| {
        let node = &cluster.nodes[&member.node];
        let is_dropped = volume.is_drop_observed(member);
        let can_replace = is_eligible(member)
            && member.node != record.target_node
            && (member.role.is_required() || is_dropped)
            && node.is_healthy()
            && !node.is_retiring()
            && !node.record.is_evacuating;
        // A replica on a lost disk acknowledges writes until its node has closed that disk.
        let is_unusable =
            volume.is_damaged(member) || (cluster.is_disk_lost(member) && volume.has_storage_failed(member));
        // The blocks of such a replica may be intact, so each write must have `min_copies` copies without it.
        let is_spare = || {
            let is_kept = |other: &Member| other.replica != member.replica;
            is_dropped
                && (node.is_disk_abandoned(member.disk) || is_relocating(node, volume, member))
                && cluster.count_proven_copies(volume, is_kept) >= record.min_copies.into()
        };
        if !can_replace || !(is_unusable || is_spare()) {
            None
        } else if node.is_disk_schedulable(member.disk) {
            Some(member.disk)
        } else {
            find_other_disk(node, volume, member).or(node.is_disk_working(member.disk).then_some(member.disk))
        }
    };
    let Some((disk, member)) =
        members.iter_mut().find_map(|member| Some((find_replacement(member)?, member)))
    else {
        return false;
    };
    let (now, retry_time) =
        (cluster.now, volume.observed.get_member_failures(member.node).get_retry_time(None));
    if now < retry_time {
        cluster.work.set_timer(id, retry_time);
        return false;
    }
    let message = match std::mem::replace(&mut member.disk, disk) == disk {
        true => "replaced a damaged replica on the same node",
        false => "replaced a replica on another disk of its node",
    };
    member.replica = cluster.allocate_replica_id();
    if member.role.is_required() {
        // Too few members are ready to drop it. It stays required, like a disk that has returned empty.
        cluster.observe_volume(id).record_member_failure(
            member.node,
            now,
            MemberHealth::Failed(FailureReason::Refused),
        );
    } else if member.is_full() {
        member.role = Role::Syncing;
        cluster.mark_unfinished(id, member.replica);
    } else {
        (member.role, member.kind) = (Role::Syncing, MemberKind::Delta { start: None });
    }
    cluster.counters.rebuild_count += 1;
    cluster.log_event("rebuild", None, Some(member.node), Some(id), message.to_owned());
    true
}
