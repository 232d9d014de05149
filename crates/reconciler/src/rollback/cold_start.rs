//! After a cold start, a store that was rolled back together with its watermark looks like the current one.
//!
//! Only a node that has seen a lost revision reveals it. A node is no evidence if it is absent or abandoned, or has
//! restarted on a machine of the control plane. Neither is any one node that has restarted elsewhere. A volume is left
//! alone while an absent node may have writes that its other members lack:
//!
//! | The nodes that are no evidence | A lost history may have | A volume waits if its active members include |
//! |---|---|---|
//! | include a quorum of `witnesses` | added members | one that is no evidence |
//! | do not | only dropped members | `min_copies` that are no evidence, one of them absent |
//!
//! No timeout ends the wait, and the next leader continues it.

use std::collections::{BTreeMap, BTreeSet};

use voldrain_api::{ApiError, ErrorKind};
use voldrain_types::{Epoch, NodeId, Role, VolumeId};

use super::witnesses::describe_unwitnessed_names;
use crate::certificates::describe_expired_nodes;
use crate::state::{ClusterState, Node, Volume, get_quorum_size};
use crate::{ColdStart, FleetMeasurements};

pub(super) fn begin_cold_start(cluster: &mut ClusterState) {
    let nodes = cluster.nodes.values().map(|node| &node.record).filter(|record| !record.disks.is_lost());
    let runs = BTreeMap::from_iter(nodes.map(|record| (record.id, record.run)));
    let (witnesses, quorum_size) = match &cluster.record.history.witnesses {
        Some(witnesses) => (witnesses.nodes.clone(), get_quorum_size(witnesses.nodes.len()) as u32),
        // Until every node is upgraded, a lost history may be on any one node.
        None => (runs.keys().copied().collect(), 1),
    };
    let first_epoch = Epoch(cluster.record.history.get_epoch_floor());
    let cold_start =
        cluster.record.history.cold_start.get_or_insert(ColdStart { quorum_size, ..Default::default() });
    cold_start.first_epoch = first_epoch;
    cold_start.quorum_size = cold_start.quorum_size.min(quorum_size);
    cold_start.unreliable_witnesses.extend(witnesses.iter().filter(|id| !runs.contains_key(id)));
    cold_start.pending_witnesses.extend(witnesses.difference(&cold_start.unreliable_witnesses));
    runs.into_iter().for_each(|(id, run)| _ = cold_start.pending_nodes.entry(id).or_insert(run));
}

fn may_reveal_rollback(node: &Node) -> bool {
    !(node.has_reported() || node.observed.has_refused_process && node.observed.has_erased_disks)
}

fn has_active_member(cluster: &ClusterState, node: &Node) -> bool {
    let mut members =
        cluster.iter_node_volumes(node).filter_map(|volume| volume.get_record().find_member(node.record.id));
    members.any(|member| member.role != Role::Stale)
}

/// Counts the nodes that have reported, and ends the wait once no further report can matter.
pub fn advance_cold_start(cluster: &mut ClusterState, measurements: &FleetMeasurements) {
    let Some(previous) = &cluster.record.history.cold_start else { return };
    let (mut next, control_plane) =
        (previous.clone(), measurements.find_control_plane_nodes(cluster, &measurements.registered_hosts));
    for (&id, &run) in &previous.pending_nodes {
        let Some(node) = cluster
            .nodes
            .get(&id)
            .filter(|node| !node.record.disks.is_comparison_waived || node.has_reported())
        else {
            next.abandon_node(id);
            continue;
        };
        let has_restarted = node.record.run != run;
        if !node.has_reported() || has_restarted && measurements.is_control_plane_incomplete {
            continue;
        }
        next.pending_nodes.remove(&id);
        let witness = next.pending_witnesses.take(&id);
        if has_restarted && control_plane.contains(&id) {
            // A snapshot of a machine of the control plane includes the disk of its node.
            next.unreliable_witnesses.extend(witness);
            next.control_plane_nodes.extend(has_active_member(cluster, node).then_some(id));
        } else if has_restarted {
            next.has_restarted_witness |= witness.is_some();
            next.restarted_nodes.extend(has_active_member(cluster, node).then_some(id));
        }
    }
    let mut pending_nodes = next.pending_nodes.keys().map(|id| &cluster.nodes[id]);
    let may_wait = pending_nodes.clone().any(may_reveal_rollback)
        && (pending_nodes.any(|node| has_active_member(cluster, node))
            || next.has_restarted_members() && next.may_hide_quorum(true)
            || cluster.volumes.is_empty() && may_have_name_conflict(cluster, &next));
    if !may_wait {
        end_cold_start(cluster);
    } else if next != *previous {
        let is_rule_changed = [false, true].into_iter().any(|includes_restarted| {
            next.may_hide_quorum(includes_restarted) != previous.may_hide_quorum(includes_restarted)
        });
        let ids = iter_listed_nodes(previous).filter(|id| {
            is_rule_changed || previous.pending_nodes.contains_key(id) && !next.pending_nodes.contains_key(id)
        });
        let ids = BTreeSet::from_iter(ids);
        cluster.record.history.cold_start = Some(next);
        cluster.request_held_volume_updates();
        resume_nodes(cluster, ids);
    }
}

/// Returns the nodes whose volumes may wait.
fn iter_listed_nodes(cold_start: &ColdStart) -> impl Iterator<Item = NodeId> {
    let restarted_nodes = cold_start.control_plane_nodes.iter().chain(&cold_start.restarted_nodes);
    cold_start.pending_nodes.keys().chain(restarted_nodes).copied()
}

/// Returns whether there was a wait.
pub fn end_cold_start(cluster: &mut ClusterState) -> bool {
    let Some(cold_start) = cluster.record.history.cold_start.take() else { return false };
    resume_nodes(cluster, iter_listed_nodes(&cold_start).collect());
    true
}

fn resume_nodes(cluster: &mut ClusterState, mut ids: BTreeSet<NodeId>) {
    ids.retain(|id| cluster.nodes.contains_key(id));
    for id in ids {
        cluster.mark_node_dirty(id);
        // It may release held volumes.
        cluster.request_update(id);
    }
    cluster.writes.request_confirmation();
}

fn iter_silent_nodes(cluster: &ClusterState) -> impl Iterator<Item = NodeId> {
    let cold_start = cluster.record.history.cold_start.as_ref();
    let is_pending =
        move |id| cold_start.is_some_and(|cold_start| cold_start.pending_nodes.contains_key(&id));
    let silent = cluster.iter_nodes().filter(|node| may_reveal_rollback(node));
    silent.map(|node| node.record.id).filter(move |id| is_pending(*id))
}

pub fn describe_missing_witnesses(cluster: &ClusterState, volume: &Volume) -> String {
    if let Some(description) = describe_expired_nodes(cluster) {
        return description;
    }
    let declaration = match Vec::from_iter(iter_silent_nodes(cluster))[..] {
        [id] if !cluster.may_lack_records_of_other_nodes(id)
            && !cluster.may_have_single_copy_writes(volume) =>
        {
            format!("run `voldrain replace node {}` if its disk is lost, ", cluster.get_node_name(id))
        }
        _ => String::new(),
    };
    format!(
        "the control plane has restarted or lost contact with all nodes, and if its store was rolled back, later writes \
         may be on {}; start each, {declaration}or run `voldrain recover store --assume-current` if the store was not rolled back",
        cluster.abbreviate_node_names(iter_silent_nodes(cluster))
    )
}

/// Whether the absent nodes may be the only ones that have saved a new name. If one node is a quorum, that would follow
/// from any dead node, so it then also takes a possible power loss.
fn may_have_name_conflict(cluster: &ClusterState, cold_start: &ColdStart) -> bool {
    // A node without a replica may have joined since the start.
    let is_counted = |node: &Node| {
        node.has_reported()
            && !cold_start.pending_nodes.contains_key(&node.record.id)
            && (cluster.volumes.is_empty() || !node.index.volumes.is_empty())
    };
    let may_have_lost_power = cold_start.has_restarted_members()
        || cold_start.has_restarted_witness
        || !cold_start.unreliable_witnesses.is_empty()
        || !cluster.nodes.values().any(is_counted);
    (may_have_lost_power || cold_start.quorum_size > 1) && cold_start.may_hide_quorum(true)
}

fn describe_hidden_records(cluster: &ClusterState) -> Option<String> {
    let is_refused = may_have_name_conflict(cluster, cluster.record.history.cold_start.as_ref()?)
        && iter_silent_nodes(cluster).next().is_some();
    is_refused.then(|| {
        format!(
            "the control plane has restarted, and if its store was rolled back, later volumes may be on {}; start each, \
             or run `voldrain recover store --assume-current` if the store was not rolled back",
            cluster.abbreviate_node_names(iter_silent_nodes(cluster))
        )
    })
}

fn describe_hidden_names(cluster: &ClusterState) -> Option<String> {
    Some(format!("no volume is created or attached, because {}", describe_hidden_records(cluster)?))
}

/// Refuses a command that relies on the absence of a volume, a host or an attachment.
pub fn check_no_hidden_records(cluster: &ClusterState) -> Result<(), ApiError> {
    let Some(cause) = describe_hidden_records(cluster) else { return Ok(()) };
    Err(ApiError::new(ErrorKind::Unavailable, format!("the command is refused, because {cause}")))
}

/// Refuses a change of a volume that waits. Its record would then outrank the one of a lost history.
pub fn check_volume_witnessed(cluster: &ClusterState, id: VolumeId) -> Result<(), ApiError> {
    let volume = &cluster.volumes[&id];
    if !cluster.is_awaiting_witnesses(volume) {
        return Ok(());
    }
    let (name, cause) = (&volume.get_record().name, describe_missing_witnesses(cluster, volume));
    Err(ApiError::new(ErrorKind::Unavailable, format!("volume {name} cannot change now: {cause}")))
}

/// Refuses a new volume or attachment while a lost history may have used its name or namespace identifier on the absent
/// nodes, or while too few nodes are running to reveal a later rollback of it.
pub fn check_names_unused(cluster: &ClusterState) -> Result<(), ApiError> {
    let cause = describe_hidden_names(cluster).or_else(|| describe_unwitnessed_names(cluster));
    cause.map_or(Ok(()), |message| Err(ApiError::new(ErrorKind::Unavailable, message)))
}

/// Returns why the leader leaves the volume as it is, once no further node is about to report.
pub fn describe_cold_start_wait(cluster: &ClusterState, volume: &Volume) -> Option<String> {
    // A report counts only from the next periodic check.
    let is_waiting = cluster.is_awaiting_witnesses(volume)
        && !cluster.nodes.values().any(|node| is_joining(cluster, node))
        && iter_silent_nodes(cluster).next().is_some();
    is_waiting.then(|| describe_missing_witnesses(cluster, volume))
}

fn is_joining(cluster: &ClusterState, node: &Node) -> bool {
    let may_connect = cluster.now < node.liveness_since + cluster.config.election_grace;
    !node.has_reported()
        && !node.is_offline()
        && !node.is_unable_to_save()
        && (may_connect || node.observed.connection.get_stream().is_some())
}

pub fn describe_cold_start(cluster: &ClusterState) -> Option<String> {
    describe_waiting_volumes(cluster).or_else(|| {
        describe_hidden_names(cluster)
            .filter(|_| !cluster.nodes.values().any(|node| is_joining(cluster, node)))
    })
}

fn describe_waiting_volumes(cluster: &ClusterState) -> Option<String> {
    let ids = iter_listed_nodes(cluster.record.history.cold_start.as_ref()?);
    let mut volumes =
        ids.filter_map(|id| cluster.nodes.get(&id)).flat_map(|node| cluster.iter_node_volumes(node));
    let volume = volumes.find(|volume| cluster.is_awaiting_witnesses(volume))?;
    let cause = describe_cold_start_wait(cluster, volume)?;
    Some(format!(
        "volumes such as {} do not fail over, and use no restarted replica: {cause}",
        volume.get_record().name
    ))
}

/// Returns the volumes whose replicas on the restarted node `id` must open no session. The node may have been rolled back
/// with the store, and a target that the lost history has replaced needs no new record to serve with it.
pub fn list_held_volumes(cluster: &ClusterState, id: NodeId) -> Vec<VolumeId> {
    let Some(cold_start) = &cluster.record.history.cold_start else { return Vec::new() };
    let node = cluster.nodes.get(&id).filter(|node| {
        cold_start.pending_nodes.get(&id).is_some_and(|run| *run != node.record.run)
            || cold_start.control_plane_nodes.contains(&id)
            || cold_start.restarted_nodes.contains(&id)
    });
    let volumes = node.into_iter().flat_map(|node| cluster.iter_node_volumes(node));
    volumes
        .filter(|volume| cluster.is_awaiting_witnesses(volume))
        .map(|volume| volume.get_record().id)
        .collect()
}
