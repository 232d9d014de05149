//! What would happen if nodes were drained or stopped. It applies the rules of the real drain.

use std::collections::BTreeSet;

use voldrain_api::VolumeHealth;
use voldrain_types::{Member, MemberKind, NodeId, Role, VolumeId};

use crate::membership::can_backfill;
use crate::moves::blockers::{BlockerCause, find_move_blocker};
use crate::moves::destinations::{list_destinations, select_prompt_destinations};
use crate::moves::planning::plan_destinations;
use crate::placement::{Reservations, build_placement, find_best_node};
use crate::redundancy::{
    Shortfall, count_missing_deltas, find_stop_shortfall, is_ephemeral_disk_needed, is_exposed_by_wave,
    is_member_leaving,
};
use crate::state::{ClusterState, Volume};

#[derive(Default)]
pub(crate) struct DrainForecast {
    pub moves: Vec<(VolumeId, NodeId)>,
    /// Volumes that need a new replica before their target can move.
    pub copies: Vec<VolumeId>,
    pub deltas: Vec<VolumeId>,
    pub blockers: Vec<(VolumeId, BlockerCause)>,
}

/// What stopping some nodes would do to a volume.
pub(crate) enum StopEffect {
    /// The volume would pause while a required member is dropped.
    Pause,
    AlreadyUnavailable,
    /// The volume serves during its restore, and may fetch blocks from any member, also on a retired node.
    InterruptedRestore,
    Outage(Shortfall),
}

pub fn collect_volumes(cluster: &ClusterState, nodes: &[NodeId]) -> BTreeSet<VolumeId> {
    nodes.iter().flat_map(|id| cluster.nodes[id].index.volumes.iter().copied()).collect()
}

pub fn list_exposed_volumes(cluster: &ClusterState, wave: &[NodeId]) -> Vec<VolumeId> {
    let volumes = collect_volumes(cluster, wave).into_iter();
    volumes.filter(|id| is_exposed_by_wave(cluster, &cluster.volumes[id], wave)).collect()
}

/// The nodes for copies are estimates, because the real placement takes a random sample. The rest is exact.
pub fn forecast_drain(cluster: &ClusterState, wave: &[NodeId], should_retire: bool) -> DrainForecast {
    let (mut forecast, mut candidates, mut reservations) =
        (DrainForecast::default(), Vec::new(), Reservations::default());
    let other_nodes = Vec::from_iter(cluster.index.node_ids.iter().copied().filter(|id| !wave.contains(id)));
    for id in collect_volumes(cluster, wave) {
        let volume = &*cluster.volumes[&id];
        let record = volume.get_record();
        let mut members = record.members.clone();
        let mut add_member = |members: &mut Vec<Member>, role, kind| {
            let placement = build_placement(cluster, volume, members, kind);
            let (location, _) =
                find_best_node(cluster, &placement, &reservations, other_nodes.iter().copied())?;
            reservations.reserve_bytes(location, placement.size_bytes);
            members.push(location.build_member(cluster.record.last_replica.next(), role, kind));
            Some(location.node)
        };
        let mut cause = None;
        if volume.health == VolumeHealth::Unavailable {
            cause = Some(BlockerCause::VolumeUnavailable);
        } else if wave.contains(&record.target_node) {
            let mut destinations = list_destinations(cluster, volume);
            destinations.retain(|node| !wave.contains(node));
            if !destinations.is_empty() {
                candidates.push((id, select_prompt_destinations(cluster, volume, destinations)));
            } else if let Some(found) = find_move_blocker(cluster, volume, |node| wave.contains(&node)) {
                cause = Some(found);
            } else if let Some(node) = add_member(&mut members, Role::InSync, MemberKind::Full) {
                candidates.push((id, [node].into_iter().collect()));
                forecast.copies.push(id);
            } else if let Some(delta) = members.iter_mut().find(|member| {
                !wave.contains(&member.node) && can_backfill(cluster, member, record.size_bytes)
            }) {
                (delta.role, delta.kind) = (Role::InSync, MemberKind::Full);
                candidates.push((id, [delta.node].into_iter().collect()));
                forecast.copies.push(id);
            } else {
                let mut members = record.members.iter().filter(|member| !wave.contains(&member.node));
                let shed_member = members.find(|member| cluster.is_member_shed(volume, member));
                cause = Some(shed_member.map_or(BlockerCause::NoDestination, |member| {
                    BlockerCause::WaitingForResync(member.node)
                }));
            }
        }
        let is_leaving =
            |member: &Member| wave.contains(&member.node) || is_member_leaving(cluster, volume, member);
        let delta_count = count_missing_deltas(volume, &members, is_leaving);
        // Every drain is followed by a stop sooner or later, so deltas are listed in any case.
        if delta_count > 0 && cause.is_none() {
            // A stale delta rejoins if no node is free for a new one.
            let mut stale_deltas = record.members.iter().filter(|member| {
                member.role == Role::Stale
                    && member.get_delta_start().is_some()
                    && !is_leaving(member)
                    && cluster.nodes[&member.node].is_schedulable()
            });
            if (0..delta_count).all(|_| {
                add_member(&mut members, Role::Syncing, MemberKind::Delta { start: None }).is_some()
                    || stale_deltas.next().is_some()
            }) {
                forecast.deltas.push(id);
            } else if should_retire {
                cause = Some(BlockerCause::NoDeltaNode);
            }
        }
        // A new full replica, or one that catches up, is a further copy of every write.
        let is_syncing =
            |member: &&Member| member.role == Role::Syncing && member.is_full() && !is_leaving(member);
        let added_count = members[record.members.len()..].iter().filter(|member| member.is_full()).count()
            + record.members.iter().filter(is_syncing).count();
        if should_retire && cause.is_none() && is_ephemeral_disk_needed(cluster, volume, wave, added_count) {
            let is_erased = |node: &&NodeId| {
                cluster.nodes[*node].record.has_ephemeral_disks && record.find_member(**node).is_some()
            };
            cause = wave.iter().rfind(is_erased).map(|&node| BlockerCause::EphemeralDisk(node));
        }
        forecast.blockers.extend(cause.map(|cause| (id, cause)));
    }
    DrainForecast { moves: plan_destinations(cluster, candidates), ..forecast }
}

pub fn is_serving_restore(volume: &Volume) -> bool {
    volume.health != VolumeHealth::Unavailable && volume.can_fetch_blocks()
}

/// A delta that would be added after the stop does not count, because the volume would be unavailable until then.
pub fn find_stop_effect(cluster: &ClusterState, volume: &Volume, nodes: &[NodeId]) -> Option<StopEffect> {
    let members = &volume.get_record().members;
    let stopping = || members.iter().filter(|member| nodes.contains(&member.node));
    let is_leaving =
        |member: &Member| nodes.contains(&member.node) || !cluster.nodes[&member.node].is_reachable();
    if is_serving_restore(volume) && stopping().next().is_some() {
        Some(StopEffect::InterruptedRestore)
    } else if !stopping().any(|member| cluster.nodes[&member.node].is_needed_by(volume, member)) {
        None
    } else if volume.health == VolumeHealth::Unavailable || volume.is_restoring() {
        Some(StopEffect::AlreadyUnavailable)
    } else if let Some(shortfall) = find_stop_shortfall(cluster, volume, is_leaving) {
        Some(StopEffect::Outage(shortfall))
    } else {
        stopping().any(|member| member.role.is_required()).then_some(StopEffect::Pause)
    }
}
