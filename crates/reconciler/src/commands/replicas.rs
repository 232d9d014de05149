//! Commands that move replicas or change their number.

use bytesize::ByteSize;
use voldrain_api::limits::{MAX_REPLICA_COUNT, check_limit};
use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::VolumeRecord;

use super::{Accepted, Reply, accept_volume};
use crate::Redundancy;
use crate::placement::{Reservations, choose_node, find_best_node};
use crate::replica_moves::background::BackgroundMoves;
use crate::replica_moves::{build_move_placement, can_move_replica_from, move_replica};
use crate::state::ClusterState;
use crate::validation::{check_nodes_decided, check_schedulable, find_node, find_volume, reject_argument};
use crate::views::blockers::describe_volume;
use crate::views::placement::build_replica_move;

pub const DEFAULT_MIN_COPIES: u8 = 2;

pub fn validate_redundancy(replica_count: u8, min_copies: u8) -> Result<Redundancy, ApiError> {
    check_limit("replicas", replica_count.into(), MAX_REPLICA_COUNT.into())?;
    if replica_count == 0 {
        reject_argument("replicas must be at least 1".into())
    } else if !(1..=replica_count).contains(&min_copies) {
        reject_argument(format!(
            "min_copies is {min_copies}, and must be from 1 to replicas ({replica_count})"
        ))
    } else {
        Ok(Redundancy { replica_count, min_copies })
    }
}

/// Returns the redundancy that `request` asks for. A volume that had one replica gets the default `min_copies`.
pub fn find_requested_redundancy(
    record: &VolumeRecord,
    pending: Option<Redundancy>,
    request: &api::SetVolumeRequest,
) -> Result<Option<Redundancy>, ApiError> {
    if request.replicas.is_none() && request.min_copies.is_none() {
        return Ok(pending);
    }
    let current = Redundancy { replica_count: record.replica_count, min_copies: record.min_copies };
    let previous = pending.unwrap_or(current);
    let replica_count = request.replicas.unwrap_or(previous.replica_count);
    let default = if previous.replica_count == 1 { DEFAULT_MIN_COPIES } else { previous.min_copies };
    let requested =
        validate_redundancy(replica_count, request.min_copies.unwrap_or(default.min(replica_count)))?;
    Ok((requested != current).then_some(requested))
}

pub fn request_replica_move(
    cluster: &mut ClusterState,
    actor: &str,
    name: String,
    request: &api::MoveReplicaRequest,
) -> Result<Accepted, ApiError> {
    let (id, source) = (find_volume(cluster, &name)?, find_node(cluster, &request.from)?);
    let requested = request.to.as_deref().map(|name| find_node(cluster, name)).transpose()?;
    let volume = &cluster.volumes[&id];
    let has_member = |node| volume.get_record().find_member(node).is_some();
    let is_in_progress = (volume.stored.find_moving_members())
        .is_some_and(|[from, to]| from.node == source && requested.is_none_or(|node| node == to.node));
    let refuse = |kind, cause: &str| {
        Err(ApiError::new(
            kind,
            format!("cannot move the replica of volume {name} from {}: {cause}", request.from),
        ))
    };
    if is_in_progress || (!has_member(source) && requested.is_none_or(has_member)) {
        return accept_volume(id, name);
    } else if !has_member(source) {
        return refuse(ErrorKind::Conflict, "that node has none");
    } else if requested.is_some_and(has_member) {
        return refuse(ErrorKind::Conflict, "the destination has one already");
    } else if !can_move_replica_from(volume, source) {
        let cause = describe_volume(cluster, volume);
        // Only an operator removes a label, so a client must not repeat the request.
        let is_retired = |node| cluster.nodes[node].record.iter_retire_labels().next().is_some();
        let has_retired_member = volume.get_record().members.iter().any(|member| is_retired(&member.node));
        let kind = if has_retired_member { ErrorKind::Conflict } else { ErrorKind::Unavailable };
        return refuse(kind, cause.as_deref().unwrap_or("another change is in progress"));
    }
    requested.map_or(Ok(()), |node| check_schedulable(cluster, node))?;
    let (placement, reservations) = (build_move_placement(cluster, volume, source), Reservations::default());
    let destination = match requested {
        Some(node) => find_best_node(cluster, &placement, &reservations, [node].into_iter())
            .map(|(location, _)| location),
        None => choose_node(cluster, &placement, &reservations),
    };
    let Some(destination) = destination else {
        let subject = request.to.as_deref().unwrap_or("every other schedulable node");
        let cause = format!("{subject} has less than {} of free capacity", ByteSize(placement.size_bytes));
        return refuse(ErrorKind::InsufficientCapacity, &cause);
    };
    move_replica(cluster, id, source, destination, Some(actor), "requested");
    accept_volume(id, name)
}

pub fn rebalance_replicas(
    cluster: &mut ClusterState,
    background: &BackgroundMoves,
    actor: &str,
    request: &api::RebalanceRequest,
) -> Result<Accepted, ApiError> {
    check_nodes_decided(cluster)?;
    let plan = background.plan_all_moves(cluster);
    let nodes_without_space =
        plan.nodes_without_space.take().into_iter().map(|id| cluster.get_node_name(id).to_owned()).collect();
    let moves = Vec::from_iter(plan.moves.into_iter().map(|planned| {
        build_replica_move(
            cluster,
            &cluster.volumes[&planned.volume],
            planned.source,
            planned.destination.node,
        )
    }));
    let total_bytes = moves.iter().map(|planned| planned.size_bytes).sum();
    if !request.dry_run {
        cluster.record.is_balancing_replicas = true;
        let excluded = cluster.iter_nodes().filter(|node| !node.is_schedulable());
        cluster.record.unbalanced_nodes = excluded.map(|node| node.record.id).collect();
        let message = format!("moving about {} replicas of {}", moves.len(), ByteSize(total_bytes));
        cluster.log_event("rebalance", Some(actor), None, None, message);
    }
    Ok(Accepted::with_reply(Reply::ReplicaPlan(api::ReplicaPlan { moves, total_bytes, nodes_without_space })))
}

pub fn set_background_paused(cluster: &mut ClusterState, actor: &str, is_paused: bool) {
    if std::mem::replace(&mut cluster.record.is_background_paused, is_paused) != is_paused {
        let message = if is_paused { "paused background work" } else { "resumed background work" };
        cluster.log_event("background", Some(actor), None, None, message.into());
    }
}
