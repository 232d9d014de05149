//! Commands on one existing volume.

use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::{Role, VolumeId};

use super::apply::apply_volumes;
use super::writers::{fence_detached_hosts, list_attached_nqns};
use super::{Accepted, PendingReply, Reply, accept_deletion, accept_volume};
use crate::moves::destinations::{can_host_target, is_movable};
use crate::moves::start_move;
use crate::state::{ClusterState, Move, MoveReason, Priority};
use crate::validation::{check_schedulable, find_node, find_volume, validate_host_nqn};
use crate::views::blockers::describe_volume;

pub(crate) fn remove_volume(cluster: &mut ClusterState, actor: Option<&str>, id: VolumeId, message: String) {
    cluster.log_event("delete", actor, None, Some(id), message);
    cluster.start_deletion_fence(id);
    cluster.remove_volume(id);
}

/// Frees the name of a detached volume, which stays until `SnapshotCommands::is_volume_expired`.
pub fn keep_volume_for_snapshots(
    cluster: &mut ClusterState,
    actor: &str,
    name: &str,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, name)?;
    let volume = &cluster.volumes[&id];
    let new_name = format!("deleted-{}", volume.get_record().uuid);
    if !volume.get_record().attachments.is_empty() {
        return delete_volume(cluster, actor, name, false);
    } else if cluster.index.volume_names.get(&new_name).is_some_and(|other| *other != id) {
        return Err(ApiError::new(ErrorKind::Conflict, format!("another volume has the name {new_name}")));
    } else if !volume.has_served() {
        // No deletion fence follows, so the epoch of the detach must have fenced the former hosts.
        return Err(ApiError::new(
            ErrorKind::Unavailable,
            format!("volume {name} is not serving; try again"),
        ));
    }
    let message = format!("deleted; it remains as {new_name} until its snapshots are deleted");
    cluster.log_event("delete", Some(actor), None, Some(id), message);
    // Further scheduled backups would displace those from before the deletion.
    cluster
        .update_volume(id, Priority::Command, |record| (record.name, record.protection) = (new_name, None));
    cluster.update_volume_intent(id, Priority::Command, |stored| stored.is_kept_for_snapshots = true);
    Ok(Accepted { keys: vec![crate::RecordKey::Volume(id)], ..accept_deletion(cluster, true) })
}

pub fn delete_volume(
    cluster: &mut ClusterState,
    actor: &str,
    name: &str,
    force: bool,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, name).ok();
    if let Some(id) = id {
        let hosts = list_attached_nqns(cluster, id).join(", ");
        if !hosts.is_empty() && !force {
            let message =
                format!("volume {name} is attached to {hosts}; detach it first, or force the deletion");
            return Err(ApiError::new(ErrorKind::Unsafe, message));
        }
        let message =
            if hosts.is_empty() { "deleted".into() } else { format!("deleted while attached to {hosts}") };
        remove_volume(cluster, Some(actor), id, message);
    }
    let is_fence_pending = cluster.iter_deletion_fences().any(|(fence, _)| fence.has_reference(name));
    let reply = Reply::Deleted(api::Deletion { existed: id.is_some(), is_fence_pending });
    Ok(Accepted { reply: PendingReply::Fixed(reply), ..accept_deletion(cluster, id.is_some()) })
}

/// Applies `change` to a specification that the volume satisfies.
fn apply_to_existing(
    cluster: &mut ClusterState,
    actor: &str,
    id: VolumeId,
    change: impl FnOnce(&mut api::VolumeSpec),
) -> Result<Accepted, ApiError> {
    let record = cluster.volumes[&id].get_record();
    let name = record.name.clone();
    let mut spec =
        api::VolumeSpec { name: name.clone(), size: api::Size(record.size_bytes), ..Default::default() };
    change(&mut spec);
    apply_volumes(cluster, actor, &api::ApplyRequest { volumes: vec![spec], dry_run: false })?;
    accept_volume(id, name)
}

pub fn grow_volume(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
    request: &api::GrowRequest,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, &name)?;
    let accepted = apply_to_existing(cluster, actor, id, |spec| spec.size = request.size)?;
    if let Some(pending) =
        cluster.volumes[&id].stored.pending_size_bytes.filter(|&size| size > request.size.0)
    {
        cluster.update_volume_intent(id, Priority::Command, |stored| stored.pending_size_bytes = None);
        let message = format!("cancelled the growth to {}", bytesize::ByteSize(pending));
        cluster.log_event("grow", Some(actor), None, Some(id), message);
    }
    Ok(accepted)
}

pub fn set_volume(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
    request: &api::SetVolumeRequest,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, &name)?;
    let (record, previous) =
        (cluster.volumes[&id].get_record(), cluster.volumes[&id].stored.pending_redundancy);
    let pending = super::replicas::find_requested_redundancy(record, previous, request)?;
    let node_count = cluster.nodes.len();
    if let Some(count) =
        request.replicas.filter(|&count| count > record.replica_count && usize::from(count) > node_count)
    {
        let message =
            format!("volume {name}: {count} replicas need as many nodes, and the cluster has {node_count}");
        return Err(ApiError::new(ErrorKind::InsufficientCapacity, message));
    }
    let accepted = apply_to_existing(cluster, actor, id, |spec| {
        (spec.owner, spec.claim) = (request.owner.clone(), request.claim.clone());
        (spec.demotion, spec.snapshot_space) = (request.demotion, request.snapshot_space);
        spec.schedules = request.schedules.clone();
        (spec.shared, spec.max_iops, spec.max_bandwidth) =
            (request.shared, request.max_iops, request.max_bandwidth);
    })?;
    if pending != previous {
        cluster.update_volume_intent(id, Priority::Command, |stored| stored.pending_redundancy = pending);
        let message = pending.map_or("cancelled the change of the replica count".to_owned(), |pending| {
            format!("requested {} replicas with min_copies {}", pending.replica_count, pending.min_copies)
        });
        cluster.log_event("replicas", Some(actor), None, Some(id), message);
    }
    Ok(accepted)
}

pub fn attach_volume(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
    request: api::AttachRequest,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, &name)?;
    apply_to_existing(cluster, actor, id, |spec| spec.hosts.push(request.host_nqn))
}

pub fn detach_volume(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
    request: &api::DetachRequest,
) -> Result<Accepted, ApiError> {
    let id = find_volume(cluster, &name)?;
    validate_host_nqn(&request.host_nqn)?;
    let host = cluster.index.host_names.get(&request.host_nqn).copied();
    let record = cluster.volumes[&id].get_record();
    let is_attached = host.is_some_and(|host| record.is_attached(host));
    // A shared volume is fenced also after an earlier detach, which a target that is cut off may not
    // have seen. Any other was fenced then, and may be in use by its next host.
    let needs_fence = if record.is_shared { request.force } else { is_attached };
    if is_attached {
        cluster.record_detached_host(id, &request.host_nqn);
        cluster.update_volume(id, Priority::Command, |record| {
            record.attachments.retain(|attachment| Some(attachment.host) != host)
        });
        let kind = if request.force { "forced-detach" } else { "detach" };
        cluster.log_event(kind, Some(actor), None, Some(id), format!("detached from {}", request.host_nqn));
    }
    if needs_fence {
        fence_detached_hosts(cluster, id);
    }
    cluster.work.mark_dirty(id);
    accept_volume(id, name)
}

pub fn move_volume(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
    request: &api::MoveRequest,
) -> Result<Accepted, ApiError> {
    let (id, destination) = (find_volume(cluster, &name)?, find_node(cluster, &request.to)?);
    let volume = &cluster.volumes[&id];
    let record = volume.get_record();
    let planned = volume.get_move();
    let is_switching = planned.is_some_and(Move::has_epoch);
    if record.target_node == destination || planned.is_some_and(|planned| planned.destination == destination)
    {
        if record.target_node == destination && !is_switching {
            cluster.cancel_move(id);
            cluster.work.mark_dirty(id);
        }
        return accept_volume(id, name);
    }
    let Some(member) = record.find_member(destination).filter(|member| member.role == Role::InSync) else {
        let in_sync = record.members.iter().filter(|member| member.role == Role::InSync);
        let message = format!(
            "volume {name} has no in-sync replica on node {}; it can move between {}",
            request.to,
            cluster.join_node_names(in_sync.map(|member| member.node))
        );
        return Err(ApiError::new(ErrorKind::Conflict, message));
    };
    check_schedulable(cluster, destination)?;
    if is_switching || !is_movable(cluster, volume) || !can_host_target(cluster, volume, member) {
        let cause =
            describe_volume(cluster, volume).unwrap_or_else(|| "another change is in progress".into());
        return Err(ApiError::new(ErrorKind::Unavailable, format!("volume {name} cannot move now: {cause}")));
    }
    start_move(cluster, id, destination, MoveReason::Operator { actor: actor.into() });
    accept_volume(id, name)
}
