//! Grows an attached volume so that no node reports the old size after another has reported the new one.
//!
//! 1. The growth is pending until every present or former member is in contact.
//! 2. The record withholds the old size. If a node does not confirm that in time, the record releases it, and the growth
//!    returns to step 1. No timeout leads to step 3, because a node whose clock is stopped outlasts any.
//! 3. The record gets the new size, and withholds it until the target has applied it and has fenced its predecessors.
//!    A node that misses this step still withholds the old size.
//!
//! The target reports it first. The first path on which Linux finds a new size disables all others until it has scanned
//! them too, and on 6.1 that takes seconds for each rate-limited volume on the same node.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use voldrain_types::control::MAX_SIZE_WITHHOLDING_DURATION;
use voldrain_types::{Member, NodeId, VolumeId};

use crate::moves::silent_paths::is_target_reported;
use crate::placement::Reservations;
use crate::replica_moves::list_nodes_without_space;
use crate::state::{ClusterState, Priority, Volume};

/// A node's applied revision makes no volume dirty, so it is polled, at intervals that grow with the wait.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Standbys offer no new path meanwhile, so they wait no longer for a host that does not scan the target.
const TARGET_SCAN_TIMEOUT: Duration = Duration::from_secs(300);

/// Returns the nodes that may offer the namespace of `volume`. A former member does until it hears of its removal.
fn collect_path_nodes(cluster: &ClusterState, volume: &Volume) -> BTreeSet<NodeId> {
    let record = volume.get_record();
    let members = record.members.iter().filter(|member| member.is_full()).map(|member| member.node);
    members.chain(cluster.iter_former_nodes(record.id)).collect()
}

/// Whether a host could hear the size of `volume` from more than one node.
pub(crate) fn needs_confirmation(cluster: &ClusterState, volume: &Volume) -> bool {
    !volume.get_record().attachments.is_empty() && collect_path_nodes(cluster, volume).len() > 1
}

fn has_applied_definition(cluster: &ClusterState, volume: &Volume, node: NodeId) -> bool {
    let applied_revision = cluster.nodes[&node].observed.applied_revision;
    volume.definition_revision.is_some_and(|revision| applied_revision >= revision)
}

/// Returns the nodes for which the next step of a pending growth waits.
pub(crate) fn list_awaited_nodes(cluster: &ClusterState, volume: &Volume) -> Vec<NodeId> {
    if !needs_confirmation(cluster, volume) {
        return Vec::new();
    }
    let is_awaited = |id: &NodeId| {
        let node = &cluster.nodes[id];
        !node.is_reachable() || node.is_unable_to_save() || !has_applied_definition(cluster, volume, *id)
    };
    collect_path_nodes(cluster, volume).into_iter().filter(is_awaited).collect()
}

/// Whether a host that is connected to the target has yet to identify the present size there. One that has reported
/// the target as silent cannot, and needs the standbys for a switchover.
fn is_target_scan_due(cluster: &ClusterState, volume: &Volume) -> bool {
    let target = volume.get_record().target_node;
    cluster.find_host_without_path(volume, target, target).is_some() && !is_target_reported(cluster, volume)
}

pub(crate) fn reconcile_volume(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let storable_size_bytes = volume.stored.pending_size_bytes.filter(|size_bytes| {
        list_nodes_without_space(cluster, volume, *size_bytes, &Reservations::default()).is_empty()
    });
    if let Some(size_bytes) = storable_size_bytes {
        advance_pending_growth(cluster, id, size_bytes);
    } else if !is_size_withheld_anywhere(volume) {
        return;
    }
    release_size(cluster, id);
    let volume = &cluster.volumes[&id];
    if volume.stored.pending_size_bytes.is_some() || is_size_withheld_anywhere(volume) {
        let observed = cluster.observe_volume(id);
        let interval = (observed.growth_poll_interval * 5 / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        observed.growth_poll_interval = interval;
        cluster.work.set_timer(id, cluster.now + interval);
    }
}

fn is_size_withheld_anywhere(volume: &Volume) -> bool {
    volume.get_record().is_size_withheld || volume.get_record().is_size_withheld_by_standbys
}

fn advance_pending_growth(cluster: &mut ClusterState, id: VolumeId, size_bytes: u64) {
    let volume = &cluster.volumes[&id];
    let awaited_nodes = list_awaited_nodes(cluster, volume);
    if !awaited_nodes.is_empty() {
        // A former member gets no update of the volume, so it would report no later revision.
        let former_nodes = Vec::from_iter(cluster.iter_former_nodes(id));
        for node in awaited_nodes.into_iter().filter(|node| former_nodes.contains(node)) {
            cluster.request_update(node);
        }
    } else if volume.get_record().is_size_withheld || !needs_confirmation(cluster, volume) {
        cluster.update_volume(id, Priority::Command, |record| record.size_bytes = size_bytes);
        cluster.log_event("grow", None, None, Some(id), format!("grown to {}", ByteSize(size_bytes)));
    } else {
        cluster.update_volume(id, Priority::Command, |record| record.is_size_withheld = true);
        let observed = cluster.observe_volume(id);
        (observed.growth_applied_at, observed.growth_poll_interval) = Default::default();
    }
}

/// Lets the nodes report the record's size. That completes a growth, or returns a pending one to its first step.
fn release_size(cluster: &mut ClusterState, id: VolumeId) {
    let (now, volume) = (cluster.now, &cluster.volumes[&id]);
    if !is_size_withheld_anywhere(volume) {
        return;
    }
    let record = volume.get_record();
    let has_applied = |node: NodeId| has_applied_definition(cluster, volume, node);
    // The target's evidence also shows that the record has been sent to the others.
    let applied_at =
        (volume.observed.growth_applied_at.or(Some(now))).filter(|_| has_applied(record.target_node));
    // Hosts use a new range at once, so the replicas that are online get time to apply it.
    let is_awaited = |member: &Member| !has_applied(member.node) && !cluster.nodes[&member.node].is_offline();
    let is_pending = volume.stored.pending_size_bytes.is_some();
    let is_waiting = match is_pending {
        true => list_awaited_nodes(cluster, volume).iter().all(|node| !cluster.nodes[node].is_offline()),
        false => record.members.iter().any(is_awaited),
    };
    let is_announceable = volume.has_served()
        && applied_at.is_some_and(|time| !is_waiting || now >= time + MAX_SIZE_WITHHOLDING_DURATION);
    let is_withheld = record.is_size_withheld && !is_announceable;
    let is_withheld_by_standbys = record.is_size_withheld_by_standbys
        && (is_withheld
            || applied_at
                .is_none_or(|time| now < time + TARGET_SCAN_TIMEOUT && is_target_scan_due(cluster, volume)));
    let has_changed = (is_withheld, is_withheld_by_standbys)
        != (record.is_size_withheld, record.is_size_withheld_by_standbys);
    cluster.observe_volume(id).growth_applied_at = applied_at;
    if has_changed {
        cluster.update_volume(id, Priority::Command, |record| {
            (record.is_size_withheld, record.is_size_withheld_by_standbys) =
                (is_withheld, is_withheld_by_standbys)
        });
    }
}
