//! Commands on nodes: labels, evacuation, removal and orphans.

use voldrain_api::{self as api, ApiError, ErrorKind, VolumeHealth};
use voldrain_types::control::UnassignedReplica;
use voldrain_types::{NodeId, ReplicaId, Role};

use super::{Accepted, PendingReply, Reply, accept_deletion};
use crate::disks::loss::DiskLoss;
use crate::disks::replacement::check_not_reconnecting;
use crate::drain::{LabelKind, add_label, remove_label};
use crate::rollback::cold_start::check_volume_witnessed;
use crate::rollback::witnesses::describe_deletion_risk;
use crate::state::{ClusterState, Priority, Volume};
use crate::validation::{find_node, find_nodes, find_nodes_to_label, validate_label, validate_reason};
use crate::{DeletedId, FleetMeasurements, LabelDetails, RecordKey};

fn accept_nodes(
    ids: Vec<NodeId>,
    build_reply: fn(Vec<NodeId>) -> PendingReply,
) -> Result<Accepted, ApiError> {
    Ok(Accepted { keys: ids.iter().copied().map(RecordKey::Node).collect(), reply: build_reply(ids) })
}

fn label_nodes(
    cluster: &mut ClusterState,
    actor: &str,
    names: &[String],
    label: &str,
    kind: LabelKind,
    reason: Option<String>,
) -> Result<Vec<NodeId>, ApiError> {
    validate_reason(reason.as_deref())?;
    let ids = find_nodes_to_label(cluster, names, label)?;
    let details = LabelDetails {
        owner: actor.to_owned(),
        reason,
        created_at_ms: cluster.get_unix_time_ms(),
        crashed_run: None,
    };
    for &id in &ids {
        add_label(cluster, actor, id, label, kind, details.clone());
    }
    Ok(ids)
}

pub fn cordon_nodes(
    cluster: &mut ClusterState,
    actor: &str,
    request: &api::LabelRequest,
) -> Result<Accepted, ApiError> {
    let api::LabelRequest { nodes, label, reason } = request;
    accept_nodes(
        label_nodes(cluster, actor, nodes, label, LabelKind::Cordon, reason.clone())?,
        PendingReply::Nodes,
    )
}

pub fn drain_nodes(
    cluster: &mut ClusterState,
    measurements: &FleetMeasurements,
    actor: &str,
    request: &api::DrainRequest,
) -> Result<Accepted, ApiError> {
    let api::DrainRequest { nodes, label, retire, reason } = request;
    let retire = *retire || measurements.includes_only_controller(cluster, &find_nodes(cluster, nodes)?);
    let kind = if retire { LabelKind::Retire } else { LabelKind::Drain };
    accept_nodes(label_nodes(cluster, actor, nodes, label, kind, reason.clone())?, PendingReply::Drains)
}

pub fn uncordon_nodes(
    cluster: &mut ClusterState,
    actor: &str,
    request: &api::LabelRequest,
) -> Result<Accepted, ApiError> {
    validate_label(&request.label)?;
    let ids = find_nodes(cluster, &request.nodes)?;
    for &id in &ids {
        remove_label(cluster, actor, id, &request.label);
    }
    accept_nodes(ids, PendingReply::Nodes)
}

pub fn evacuate_nodes(
    cluster: &mut ClusterState,
    actor: &str,
    request: &api::EvacuateRequest,
) -> Result<Accepted, ApiError> {
    let ids = find_nodes(cluster, &request.nodes)?;
    for &id in &ids {
        cluster.reaffirm_node(id, |record| &mut record.evacuation_revision);
        let is_comparison_waived = !request.cancel && DiskLoss::of_node(id).may_waive_comparison(cluster);
        if cluster.update_node(id, |record| {
            record.is_evacuating = !request.cancel;
            record.disks.is_comparison_waived = is_comparison_waived;
        }) {
            let message =
                if request.cancel { "evacuation cancelled" } else { "rebuilding its replicas elsewhere" };
            cluster.log_event("evacuate", Some(actor), Some(id), None, message.into());
        }
    }
    accept_nodes(ids, PendingReply::Nodes)
}

pub fn delete_node(
    cluster: &mut ClusterState,
    actor: &str,
    name: &str,
    force: bool,
) -> Result<Accepted, ApiError> {
    let id = cluster.index.node_names.get(name).copied();
    if let Some(id) = id {
        check_removable(cluster, id, force)?;
        cluster.nodes[&id]
            .index
            .volumes
            .iter()
            .try_for_each(|volume| check_volume_witnessed(cluster, *volume))?;
        cluster.record_abandoned_inventory(id);
        for volume in cluster.nodes[&id].index.volumes.clone() {
            if cluster.is_unconfirmed(volume) {
                cluster.suspend_volume(volume);
            }
            cluster.update_volume(volume, Priority::Command, |record| {
                record.members.retain(|member| member.node != id);
                // Only an unconfirmed volume can have its target here.
                if record.target_node == id {
                    let in_sync = record.members.iter().find(|member| member.role == Role::InSync);
                    record.target_node = in_sync.expect("check_removable found another replica").node;
                }
            });
        }
        cluster.log_event("remove-node", Some(actor), Some(id), None, "removed".into());
        cluster.remove_node(id);
    }
    Ok(accept_deletion(cluster, id.is_some()))
}

fn check_removable(cluster: &ClusterState, id: NodeId, force: bool) -> Result<(), ApiError> {
    let node = &cluster.nodes[&id];
    let name = &node.record.name;
    let is_needed = |volume: &&Volume| {
        let record = volume.get_record();
        // A full comparison waits for every member, so no target can drop this one.
        let in_sync = record.members.iter().filter(|member| member.role == Role::InSync);
        let is_unconfirmed = cluster.is_unconfirmed(record.id);
        if (is_unconfirmed || record.requires_full_comparison() && record.target_node != id)
            && in_sync.filter(|member| member.node != id).count() >= usize::from(record.min_copies.max(2))
        {
            return false;
        }
        let member = record.find_member(id);
        member.is_some_and(|member| member.role != Role::Stale) || volume.is_restoring()
    };
    let message = if !force && !node.index.volumes.is_empty() {
        format!(
            "node {name} holds {} replicas; evacuate it first, or force the removal if its disk is lost",
            node.index.volumes.len()
        )
    } else if node.is_reachable() || node.observed.connection.get_stream().is_some() {
        format!("node {name} is connected; stop its process first")
    } else if let Some(volume) = cluster.iter_node_volumes(node).find(is_needed) {
        format!(
            "volume {} still needs its replica on node {name}; recover or delete the volume first",
            volume.get_record().name
        )
    } else if let Some(risk) = DiskLoss::of_node(id).find_risk(cluster) {
        format!("{risk}; start it, or run `voldrain replace node {name} --accept-data-loss` first")
    } else {
        if !node.observed.has_joined {
            check_not_reconnecting(cluster, node)?;
        }
        let Some(risk) = describe_deletion_risk(cluster, id) else { return Ok(()) };
        risk
    };
    Err(ApiError::new(ErrorKind::Unsafe, message))
}

pub fn delete_orphan(
    cluster: &mut ClusterState,
    actor: &str,
    node_name: &str,
    replica: ReplicaId,
    force: bool,
) -> Result<Accepted, ApiError> {
    let node = find_node(cluster, node_name)?;
    let mut assigned = cluster.nodes[&node].index.volumes.iter();
    if let Some(volume) = assigned.find(|volume| cluster.is_member(**volume, replica)) {
        let name = &cluster.volumes[volume].get_record().name;
        let message = format!("replica {replica} is not an orphan: it is a member of volume {name}");
        return Err(ApiError::new(ErrorKind::Conflict, message));
    }
    if !cluster.nodes[&node].has_reported() {
        let message = format!("node {node_name} has not reported its replicas; start it first");
        return Err(ApiError::new(ErrorKind::Conflict, message));
    }
    let orphan =
        cluster.iter_node_orphans(&cluster.nodes[&node]).find(|orphan| orphan.replica == replica).copied();
    if let Some(UnassignedReplica { volume: id, has_data, .. }) = orphan {
        let volume = cluster.volumes.get(&id);
        if let Some(volume) =
            volume.filter(|volume| volume.health != VolumeHealth::Healthy && has_data && !force)
        {
            let message = format!(
                "orphan {node_name}:{replica} holds data of volume {}, which is {}; wait until the volume is \
                 healthy, or force the deletion",
                volume.get_record().name,
                volume.health
            );
            return Err(ApiError::new(ErrorKind::Unsafe, message));
        }
        // A node that has not reported, or whose disk was given up, may have its record.
        let may_exist =
            cluster.record.history.recovery.is_some() && !cluster.has_tombstone(DeletedId::Volume(id));
        if volume.is_none() && may_exist && has_data && !force {
            let message = format!(
                "orphan {node_name}:{replica} holds data of the volume with id {id}, which the restored control store \
                 lacks and which is not known to be deleted; start every node, or force the deletion"
            );
            return Err(ApiError::new(ErrorKind::Unsafe, message));
        }
        let message = format!("deleted orphan replica {replica} of the volume with id {id}");
        cluster.log_event("delete-orphan", Some(actor), Some(node), volume.map(|_| id), message);
        cluster.order_deletion(id, replica, node);
        cluster.writes.raise_priority(RecordKey::Deletion(id), Priority::Command);
    }
    // A repeated request must not be answered before the order of the first is durable.
    let reported = cluster.nodes[&node].observed.unassigned_replicas.get(&replica);
    Ok(Accepted {
        keys: Vec::from_iter(reported.map(|orphan| RecordKey::Deletion(orphan.volume))),
        reply: PendingReply::Fixed(Reply::Deleted(api::Deletion {
            existed: orphan.is_some(),
            ..Default::default()
        })),
    })
}
