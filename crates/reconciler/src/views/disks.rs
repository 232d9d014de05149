//! Describes each disk of a node, with the remedy for its fault.

use voldrain_api::{self as api, DiskState};
use voldrain_types::control::DiskHealth;
use voldrain_types::{AdditionalDisk, DiskKey, FoundDisk, MAX_ADDITIONAL_DISK_COUNT};

use super::blockers::build_blocker;
use crate::disks::MAX_WARNING_COUNT;
use crate::disks::additional::{check_found_disk, find_admitted_path, is_displaced};
use crate::disks::claims::Mismatch;
use crate::drain::blockers::iter_blocker_causes;
use crate::moves::blockers::BlockerCause;
use crate::placement::get_placeable_disk_bytes;
use crate::state::{ClusterState, Node, get_disk_name};

const HUNG_MESSAGE: &str = "hangs, so it gets no new work";

/// Returns the data directory, and then by path the recorded disks and the listed paths that have none.
pub fn list_disk_statuses(cluster: &ClusterState, node: &Node) -> Vec<api::DiskStatus> {
    let disks = &node.record.disks;
    let build_status = |disk: DiskKey, id, (state, message)| {
        let (space, allocation) = (node.get_disk_space(disk), node.get_disk_allocation(disk));
        api::DiskStatus {
            node: node.record.name.clone(),
            path: get_disk_name(node, disk),
            id,
            state,
            evacuating: node.record.evacuating_disks.contains(&disk),
            replica_count: allocation.replica_count,
            capacity_bytes: node.get_disk_capacity(disk),
            allocated_bytes: allocation.allocated_bytes,
            placeable_bytes: get_placeable_disk_bytes(node, disk),
            used_bytes: space.map(|space| space.used_bytes),
            free_bytes: space.map(|space| space.free_bytes),
            message,
        }
    };
    let state = match node.observed.statistics.disk_health {
        _ if disks.is_lost() => DiskState::Lost,
        _ if !node.is_reachable() => DiskState::Offline,
        DiskHealth::Working => DiskState::Working,
        DiskHealth::Hung => DiskState::Hung,
        DiskHealth::Failed => DiskState::Failed,
    };
    let id = disks.current.first().map(|disk| disk.id.0);
    // The fault of a node's only working disk is in the node's own message.
    let message = match state {
        _ if !node.has_working_disk() => None,
        DiskState::Hung => Some(HUNG_MESSAGE.to_owned()),
        DiskState::Failed => Some(format!(
            "has failed, and the node cannot start without it; repair it, or restart the node on an empty one and run `voldrain replace node {}`",
            node.record.name
        )),
        _ => None,
    };
    let mut statuses = vec![build_status(DiskKey::DataDirectory, id, (state, message))];
    statuses.extend(disks.additional.iter().map(|disk| {
        build_status(disk.get_key(), Some(disk.identity.id.0), describe_recorded_disk(cluster, node, disk))
    }));
    let found_disks = node.observed.found_disks.iter().flatten().filter(|_| node.is_reachable());
    for found in found_disks.filter(|found| disks.additional.iter().all(|disk| disk.path != found.path)) {
        statuses.push(api::DiskStatus {
            node: node.record.name.clone(),
            path: found.path.clone(),
            id: found.claim.as_ref().map(|claim| claim.id.0),
            state: if found.claim.is_some() { DiskState::Refused } else { DiskState::Missing },
            evacuating: false,
            replica_count: 0,
            capacity_bytes: 0,
            allocated_bytes: 0,
            placeable_bytes: 0,
            used_bytes: None,
            free_bytes: None,
            message: Some(describe_found_disk(cluster, node, found)),
        });
    }
    statuses[1..].sort_by(|left, right| left.path.cmp(&right.path));
    statuses
}

fn describe_recorded_disk(
    cluster: &ClusterState,
    node: &Node,
    disk: &AdditionalDisk,
) -> (DiskState, Option<String>) {
    let (key, argument) = (disk.get_key(), format!("{}:{}", node.record.name, disk.path));
    let found = node.observed.found_disks.iter().flatten().find(|found| found.path == disk.path);
    let (state, message) = match (node.get_disk_health(key), find_admitted_path(node, disk)) {
        _ if disk.is_lost && node.index.disks.contains_key(&key) => {
            (DiskState::Lost, "was superseded, and its replicas are not all rebuilt yet".to_owned())
        }
        _ if disk.is_lost => (
            DiskState::Lost,
            format!(
                "was superseded; remove it from `disks`, or mount an empty disk and run `voldrain replace disk {argument}`"
            ),
        ),
        _ if !node.is_reachable() => return (DiskState::Offline, None),
        (Some(DiskHealth::Working), _) if node.get_disk_capacity(key) == 0 => (
            DiskState::Working,
            format!(
                "is not in `disks`, so the node's next start will not open it; list it again, or run `voldrain evacuate {argument}` and `voldrain delete disk {argument}`"
            ),
        ),
        (Some(DiskHealth::Working), _) => return (DiskState::Working, None),
        (Some(DiskHealth::Hung), _) => (DiskState::Hung, HUNG_MESSAGE.to_owned()),
        (Some(DiskHealth::Failed), _) => (
            DiskState::Failed,
            format!(
                "has failed; repair it and restart the node, or give it up with `voldrain delete disk {argument}`"
            ),
        ),
        (None, Some(FoundDisk { error: None, .. })) => return (DiskState::Opening, None),
        (None, _) if is_displaced(node, disk) => (
            DiskState::Missing,
            format!(
                "is missing, and another is at its path; list it in `disks`, or run `voldrain delete disk {}:{}`",
                node.record.name, disk.identity.id
            ),
        ),
        (None, _) => {
            let cause = found
                .map_or("is not in `disks`".to_owned(), |found| describe_found_disk(cluster, node, found));
            let is_refused = found.is_some_and(|found| found.claim.is_some() && found.error.is_none());
            let (state, remedy) = match is_refused {
                true => (DiskState::Refused, "accept an empty one with `voldrain replace"),
                false => (DiskState::Missing, "give it up with `voldrain delete"),
            };
            (state, format!("{cause}; mount the recorded disk, or {remedy} disk {argument}`"))
        }
    };
    (state, Some(message))
}

/// Says why the node does not serve from what it has found.
fn describe_found_disk(cluster: &ClusterState, node: &Node, found: &FoundDisk) -> String {
    let Some(claim) = found.claim.as_ref().filter(|_| found.error.is_none()) else {
        return format!("cannot be opened: {}", found.error.as_deref().unwrap_or_default());
    };
    let is_recorded = node.record.disks.find_additional(DiskKey::Additional(claim.id)).is_some();
    match check_found_disk(cluster, node, &found.path, claim) {
        Err(mismatch) => format!("is refused, because it {mismatch}"),
        Ok(()) if is_recorded => format!("is refused, because it {}", Mismatch::Cloned),
        Ok(()) => {
            format!("is refused, because a node may have {MAX_ADDITIONAL_DISK_COUNT} additional disks")
        }
    }
}

pub(super) fn list_additional_disk_warnings(cluster: &ClusterState) -> Vec<String> {
    let mut remaining = cluster.iter_nodes().flat_map(|node| list_node_disk_warnings(cluster, node));
    let mut warnings = Vec::from_iter(remaining.by_ref().take(MAX_WARNING_COUNT));
    if let count @ 1.. = remaining.count() {
        warnings.push(format!("{count} more disks need attention; see `voldrain get disks`"));
    }
    warnings
}

fn list_node_disk_warnings(cluster: &ClusterState, node: &Node) -> Vec<String> {
    let mut warnings = Vec::new();
    if node.observed.found_disks.iter().flatten().next().is_some() || !node.record.disks.additional.is_empty()
    {
        let statuses = list_disk_statuses(cluster, node).into_iter();
        warnings.extend(statuses.filter_map(|status| {
            Some(format!("the disk {} of node {} {}", status.path, status.node, status.message?))
        }));
    }
    warnings.into_iter().chain(describe_blocked_evacuation(cluster, node)).collect()
}

/// Names the first blocker. `get drains` has all.
fn describe_blocked_evacuation(cluster: &ClusterState, node: &Node) -> Option<String> {
    if node.record.evacuating_disks.is_empty() {
        return None;
    }
    let (volume, cause, disk) = iter_blocker_causes(cluster, node).find_map(|(volume, cause)| {
        let disk = volume.get_record().find_member(node.record.id)?.disk;
        node.record.evacuating_disks.contains(&disk).then_some((volume, cause, disk))
    })?;
    let name = &volume.get_record().name;
    let cause = match cause {
        BlockerCause::NoReplicaNode => {
            format!(", because no schedulable node can take the replica of volume {name}")
        }
        _ => format!(" for volume {name}: {}", build_blocker(cluster, volume, cause).message),
    };
    Some(format!(
        "the evacuation of the disk {} of node {} waits{cause}",
        get_disk_name(node, disk),
        node.record.name
    ))
}
