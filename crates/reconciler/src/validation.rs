//! Checks of names, labels and sizes, and lookups by name.

use bytesize::ByteSize;
use voldrain_api::limits::check_limit;
use voldrain_api::{ApiError, ErrorKind, limits};
use voldrain_types::{BLOCK_SIZE, HostId, NodeId, VolumeId, check_name_characters};

use crate::records::is_volume_reference;
use crate::state::ClusterState;

pub(crate) const HOST_DELETION_HINT: &str =
    "`voldrain delete host --unused` deletes those without a volume or a secret";

pub fn reject_argument<T>(message: String) -> Result<T, ApiError> {
    Err(ApiError::new(ErrorKind::InvalidArgument, message))
}

/// Quotes a string from a request, shortened to a length that suits a message.
pub fn quote_text(text: &str) -> String {
    format!("{:?}", &text[..text.floor_char_boundary(limits::MAX_NAME_BYTES)])
}

fn validate_text(subject: &str, text: &str, limit: usize) -> Result<(), ApiError> {
    check_limit(&format!("the length of the {subject} in bytes"), text.len(), limit)?;
    if text.trim().is_empty() {
        reject_argument(format!("the {subject} is empty"))
    } else if text.chars().any(char::is_control) || text.trim() != text {
        reject_argument(format!("the {subject} {text:?} has a control character or surrounding white space"))
    } else {
        Ok(())
    }
}

pub fn validate_name(subject: &str, name: &str) -> Result<(), ApiError> {
    validate_text(subject, name, limits::MAX_NAME_BYTES)?;
    check_name_characters(subject, name).or_else(reject_argument)
}

pub fn validate_label(label: &str) -> Result<(), ApiError> {
    validate_label_text("label", label)
}

pub fn validate_reason(reason: Option<&str>) -> Result<(), ApiError> {
    reason.map_or(Ok(()), |reason| validate_text("reason", reason, limits::MAX_REASON_BYTES))
}

/// Checks free text under the limits of a label.
pub fn validate_label_text(subject: &str, text: &str) -> Result<(), ApiError> {
    validate_text(subject, text, limits::MAX_LABEL_BYTES)
}

pub fn validate_host_nqn(nqn: &str) -> Result<(), ApiError> {
    validate_text("host NQN", nqn, limits::MAX_NQN_BYTES)?;
    if nqn.strip_prefix("nqn.").is_some_and(|rest| !rest.is_empty()) {
        return Ok(());
    }
    reject_argument(format!("the host NQN {nqn:?} must have a form such as nqn.2026-01.com.example:host-1"))
}

pub fn validate_size(size_bytes: u64) -> Result<(), ApiError> {
    if size_bytes > limits::MAX_VOLUME_SIZE_BYTES {
        let (size, limit) = (ByteSize(size_bytes), ByteSize(limits::MAX_VOLUME_SIZE_BYTES));
        return Err(ApiError::new(
            ErrorKind::LimitExceeded,
            format!("the size is {size}, and the limit is {limit}"),
        ));
    }
    if size_bytes == 0 || !size_bytes.is_multiple_of(BLOCK_SIZE as u64) {
        return reject_argument(format!(
            "the size of {size_bytes} bytes is not a positive multiple of {BLOCK_SIZE}; use a binary unit, such as MiB or GiB"
        ));
    }
    Ok(())
}

pub fn find_node(cluster: &ClusterState, name: &str) -> Result<NodeId, ApiError> {
    let id = cluster.index.node_names.get(name).copied();
    id.ok_or_else(|| ApiError::new(ErrorKind::NotFound, format!("node {} not found", quote_text(name))))
}

/// Resolves a non-empty list of names, in order and without repetitions.
pub fn find_nodes(cluster: &ClusterState, names: &[String]) -> Result<Vec<NodeId>, ApiError> {
    check_limit("the number of nodes", names.len(), limits::MAX_NODES_PER_REQUEST)?;
    if names.is_empty() {
        return reject_argument("the list of nodes is empty".into());
    }
    let mut ids = Vec::with_capacity(names.len());
    for name in names {
        let id = find_node(cluster, name)?;
        if !ids.contains(&id) {
            ids.push(id);
        }
    }
    Ok(ids)
}

pub fn find_host(cluster: &ClusterState, nqn: &str) -> Result<HostId, ApiError> {
    let id = cluster.index.host_names.get(nqn).copied();
    id.ok_or_else(|| ApiError::new(ErrorKind::NotFound, format!("host {} not found", quote_text(nqn))))
}

/// Like `find_volume`, but `reference` may also be a UUID, which no volume with that name can hide.
pub fn find_snapshot_volume(cluster: &ClusterState, reference: &str) -> Result<VolumeId, ApiError> {
    let id = reference.parse().ok().and_then(|uuid| cluster.index.volume_uuids.get(&uuid));
    id.map_or_else(|| find_volume(cluster, reference), |id| Ok(*id))
}

/// `name` may be `NAME=UUID`, which matches no other volume of that name.
pub fn find_volume(cluster: &ClusterState, name: &str) -> Result<VolumeId, ApiError> {
    let plain_name = name.split_once('=').map_or(name, |(plain_name, _)| plain_name);
    let id = (cluster.index.volume_names.get(plain_name).copied())
        .filter(|id| is_volume_reference(name, plain_name, cluster.volumes[id].get_record().uuid));
    id.ok_or_else(|| ApiError::new(ErrorKind::NotFound, format!("volume {} not found", quote_text(name))))
}

/// Resolves `names`, and checks that each node can take `label`.
pub fn find_nodes_to_label(
    cluster: &ClusterState,
    names: &[String],
    label: &str,
) -> Result<Vec<NodeId>, ApiError> {
    validate_label(label)?;
    let ids = find_nodes(cluster, names)?;
    for record in ids.iter().map(|id| &cluster.nodes[id].record) {
        let other_count = record.list_labels().into_iter().filter(|other| *other != label).count();
        check_limit(
            &format!("the number of labels on node {}", record.name),
            other_count + 1,
            limits::MAX_LABELS_PER_NODE,
        )?;
    }
    Ok(ids)
}

/// Asks for a retry while a node that could take work is neither online nor offline.
pub fn check_nodes_decided(cluster: &ClusterState) -> Result<(), ApiError> {
    match cluster.nodes.values().find(|node| node.is_undecided() && !node.is_cordoned()) {
        Some(node) => Err(ApiError::new(
            ErrorKind::Unavailable,
            format!("node {} is not responding; try again", node.record.name),
        )),
        None => Ok(()),
    }
}

pub fn check_schedulable(cluster: &ClusterState, id: NodeId) -> Result<(), ApiError> {
    let node = &cluster.nodes[&id];
    let (kind, condition) = if node.is_cordoned() {
        (ErrorKind::Conflict, node.get_state().as_str())
    } else if node.is_offline() {
        (ErrorKind::Conflict, "offline")
    } else if !node.has_working_disk() {
        (ErrorKind::Conflict, "on a hung or failed disk")
    } else if node.is_degraded() {
        (ErrorKind::Unavailable, "degraded")
    } else if !node.is_healthy() {
        (ErrorKind::Unavailable, "not responding")
    } else {
        return Ok(());
    };
    let name = &node.record.name;
    Err(ApiError::new(kind, format!("node {name} is {condition}, so it takes no new target or replica")))
}
