//! Changes where a volume's replicas are, and how many it has.
//!
//! A replica move adds its destination as a syncing member. Once that is in sync the target leaves the source,
//! and `membership` removes the source as surplus, so redundancy never falls. The intent is stored with the
//! volume, and ends when either replica stops being a member.

pub(crate) mod background;
pub(crate) mod balance;
mod repair_queue;

use voldrain_api::VolumeHealth;
use voldrain_types::{Member, MemberKind, NodeId, Role, TargetPhase, TargetStatus, VolumeId};

use crate::disks::additional::is_disk_opening;
use crate::moves::destinations::{choose_stable_destination, is_movable};
use crate::moves::start_move;
use crate::placement::{Location, Placement, Reservations, build_placement, choose_node};
use crate::redundancy::is_member_usable;
use crate::state::{ClusterState, MoveReason, Priority, Volume};
use crate::{RecordKey, ReplicaMove};

/// Whether the volume has exactly its replicas, all but that on `source` in sync, and no change of them in progress.
pub fn can_move_replica_from(volume: &Volume, source: NodeId) -> bool {
    let record = volume.get_record();
    matches!(volume.health, VolumeHealth::Healthy | VolumeHealth::Degraded)
        && volume.stored.mismatched_block_count == 0
        && volume.stored.replica_move.is_none()
        && volume.stored.pending_redundancy.is_none()
        && volume.get_current_status().is_some()
        && record.members.len() == usize::from(record.replica_count)
        && record
            .members
            .iter()
            .all(|member| member.role == Role::InSync || (member.node == source && member.is_full()))
}

/// Whether any replica of the volume can move.
pub fn can_move_replica(volume: &Volume) -> bool {
    volume.health == VolumeHealth::Healthy && can_move_replica_from(volume, volume.get_record().target_node)
}

/// Returns the constraints on the replica that replaces the one on `source`.
pub fn build_move_placement(cluster: &ClusterState, volume: &Volume, source: NodeId) -> Placement {
    let mut placement = build_placement(cluster, volume, &volume.get_record().members, MemberKind::Full);
    placement.peer_nodes.retain(|node| *node != source);
    // The replica holds at most as much data as its whole disk.
    let member = volume.get_record().find_member(source).filter(|member| member.role == Role::InSync);
    let space = member.and_then(|member| cluster.nodes[&source].get_disk_space(member.disk));
    placement.unwritten_bytes =
        space.map_or(0, |space| placement.size_bytes.saturating_sub(space.used_bytes));
    placement
}

/// Moves the replica on `source` to the best node outside `excluded_nodes`, and returns that node.
pub fn start_replica_move(
    cluster: &mut ClusterState,
    id: VolumeId,
    source: NodeId,
    excluded_nodes: &[NodeId],
    reason: &str,
) -> Option<NodeId> {
    let volume = Some(&*cluster.volumes[&id]).filter(|volume| can_move_replica_from(volume, source))?;
    let mut placement = build_move_placement(cluster, volume, source);
    placement.excluded_nodes.extend_from_slice(excluded_nodes);
    let destination = choose_node(cluster, &placement, &Reservations::default())?;
    move_replica(cluster, id, source, destination, None, reason);
    Some(destination.node)
}

pub fn move_replica(
    cluster: &mut ClusterState,
    id: VolumeId,
    source: NodeId,
    destination: Location,
    actor: Option<&str>,
    reason: &str,
) {
    let source_member =
        *cluster.volumes[&id].get_record().find_member(source).expect("the source is a member");
    let replica = cluster.allocate_replica_id();
    let priority = if actor.is_some() { Priority::Command } else { Priority::Planned };
    cluster.mark_unfinished(id, replica);
    cluster.update_volume(id, priority, |record| {
        record.members.push(destination.build_member(replica, Role::Syncing, MemberKind::Full));
    });
    cluster.update_volume_intent(id, priority, |stored| {
        stored.replica_move = Some(ReplicaMove { source: source_member.replica, destination: replica });
    });
    cluster.counters.replica_move_count += 1;
    let [from, to] = [source, destination.node].map(|node| cluster.get_node_name(node));
    let message = format!("moving a replica from {from} to {to}: {reason}");
    cluster.log_event("replica-move", actor, Some(destination.node), Some(id), message);
}

/// Returns the nodes of `volume` whose disks lack the capacity for `size_bytes`.
pub fn list_nodes_without_space(
    cluster: &ClusterState,
    volume: &Volume,
    size_bytes: u64,
    reservations: &Reservations,
) -> Vec<NodeId> {
    let record = volume.get_record();
    let growth_bytes = size_bytes.saturating_sub(record.size_bytes);
    let members = record.members.iter().filter(|member| member.is_full() || member.role != Role::Stale);
    members
        .filter(|member| {
            let is_delta = !member.is_full() && !member.is_backfilling();
            !reservations.has_capacity(&cluster.nodes[&member.node], member.disk, growth_bytes, is_delta)
        })
        .map(|member| member.node)
        .collect()
}

pub fn reconcile_volume(cluster: &mut ClusterState, id: VolumeId) {
    end_deferral(cluster, id);
    move_target_from_source(cluster, id);
    apply_pending_redundancy(cluster, id);
    move_replica_for_growth(cluster, id);
}

/// Lets a background move copy at the pace of a catch-up once a drain, an evacuation or a command may wait for it.
fn end_deferral(cluster: &mut ClusterState, id: VolumeId) {
    let stored = &cluster.volumes[&id].stored;
    let is_leaving = |member: &Member| {
        let node = &cluster.nodes[&member.node];
        node.is_draining() || node.record.evacuating_disks.contains(&member.disk)
    };
    if stored.record.deferrable_replica.is_some()
        && (stored.pending_redundancy.is_some()
            || stored.pending_size_bytes.is_some()
            || stored.record.members.iter().any(is_leaving))
    {
        cluster.update_volume(id, Priority::Planned, |record| record.deferrable_replica = None);
    }
}

fn move_target_from_source(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let Some([source, destination]) = volume.stored.find_moving_members() else { return };
    if source.node == volume.get_record().target_node
        && destination.role == Role::InSync
        && !volume.is_move_in_progress()
    {
        match choose_stable_destination(cluster, volume) {
            Some(node) => start_move(cluster, id, node, MoveReason::Rebalance),
            // Nothing marks the volume dirty when a host's report of a silent destination expires.
            None => cluster.work.set_timer(id, cluster.now + background::RETRY_INTERVAL),
        }
    }
}

/// The record gets a higher replica count only when the replicas exist, so the volume never waits for them.
fn apply_pending_redundancy(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    if volume.observed.is_verified_for_one_replica && !volume.is_lowering_to_one_replica() {
        cluster.observe_volume(id).is_verified_for_one_replica = false;
    }
    let volume = &cluster.volumes[&id];
    let Some(mut pending) = volume.stored.pending_redundancy else { return };
    if pending.min_copies < volume.get_record().min_copies
        && cluster.record.history.witnesses.is_some()
        && (cluster.writes.is_uncommitted(RecordKey::Volume(id)) || !cluster.is_witnessed(volume))
    {
        cluster.witness_progress.waiting_volumes.insert(id);
        return;
    }
    let awaits_verification = volume.awaits_verification();
    if awaits_verification {
        // Only a volume that serves is compared, and this one may need the lower `min_copies` for that.
        if volume.health != voldrain_api::VolumeHealth::Unavailable
            || pending.min_copies == volume.get_record().min_copies
        {
            return;
        }
        pending.replica_count = volume.get_record().replica_count;
    }
    let is_in_sync =
        |member: &&Member| member.role == Role::InSync && is_member_usable(cluster, volume, member);
    let in_sync_count = volume.get_record().members.iter().filter(is_in_sync).count();
    let record = volume.get_record();
    let is_count_kept = pending.replica_count == record.replica_count;
    let needed_count = if is_count_kept { pending.min_copies } else { pending.replica_count };
    // A new target does not serve before it has `min_copies`, so lowering that must not wait for it to serve.
    let is_waiting_for_copies = |status: &TargetStatus| {
        is_count_kept
            && status.phase == TargetPhase::Converging
            && status.is_initialized
            && !record.requires_full_comparison()
            && cluster.is_target_running(volume)
    };
    if volume
        .get_current_status()
        .is_some_and(|status| is_movable(cluster, volume) || is_waiting_for_copies(status))
        && in_sync_count >= needed_count.into()
    {
        cluster.update_volume(id, Priority::Command, |record| {
            (record.replica_count, record.min_copies) = (pending.replica_count, pending.min_copies);
            // No member is dropped before the target has reported the new `min_copies`.
            record.membership_version = record.membership_version.next();
        });
        if !awaits_verification {
            cluster.update_volume_intent(id, Priority::Command, |stored| stored.pending_redundancy = None);
        }
    }
}

fn move_replica_for_growth(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let Some(size_bytes) = volume.stored.pending_size_bytes else { return };
    let sources = list_nodes_without_space(cluster, volume, size_bytes, &Reservations::default());
    let Some(&source) = sources.first() else { return };
    let disk = volume.get_record().find_member(source).expect("a source is a member").disk;
    if !is_disk_opening(&cluster.nodes[&source], disk)
        && build_move_placement(cluster, volume, source).size_bytes
            == size_bytes + volume.get_record().snapshot_use.reserved_bytes
    {
        start_replica_move(cluster, id, source, &[], "the volume grows beyond the node's free capacity");
    }
    cluster.work.set_timer(id, cluster.now + background::RETRY_INTERVAL);
}
