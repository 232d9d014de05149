//! Admits the additional disks of a node one by one, and follows their condition.
//!
//! A member names its disk by id, and a disk's successor holds other replicas. So a disk that is absent or
//! refused costs only its own replicas, and no empty disk ever answers for them.

use std::time::Duration;

use voldrain_types::control::DiskHealth;
use voldrain_types::{
    AdditionalDisk, DiskClaim, DiskKey, DiskOrigin, DiskRecord, FoundDisk, MAX_ADDITIONAL_DISK_COUNT,
    MAX_DISK_PATH_BYTES, NodeDisks, NodeId,
};

use super::claims::Mismatch;
use super::validate_claims;
use crate::state::{ClusterState, DiskCondition, FaultStage, Node, get_disk_name};

/// How long a disk hangs before its targets leave, and is not open before that is logged.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(1);
const MAX_ERROR_BYTES: usize = 1024;
/// One disk in this many nodes is rebuilt at a time because it hangs or is missing, and at least one.
const NODES_PER_REBUILD: usize = 100;

/// Returns why the disk that `node` has found at `path` is refused.
pub(crate) fn check_found_disk(
    cluster: &ClusterState,
    node: &Node,
    path: &str,
    claim: &DiskClaim,
) -> Result<(), Mismatch> {
    let disks = &node.record.disks;
    if let Some(other) = claim.get_cluster().filter(|id| *id != cluster.record.id) {
        return Err(Mismatch::OtherCluster(other));
    } else if let Some(disk) = disks.find_additional(DiskKey::Additional(claim.id)) {
        // Only the store confirms generations, so a higher one shows that the store was restored.
        let DiskRecord { generation, token, .. } = disk.identity;
        return match claim.tokens.contains(&token) || claim.get_generation() > Some(generation) {
            _ if disk.is_lost => Err(Mismatch::Superseded),
            true => Ok(()),
            false => Err(Mismatch::Cloned),
        };
    }
    // An empty directory in the place of a recorded disk is most often a mount point without its disk.
    let is_path_taken =
        disks.additional.iter().any(|disk| disk.path == path && find_admitted_path(node, disk).is_none());
    match claim.origin {
        _ if disks.find_current(claim.id).is_some() => Err(Mismatch::Cloned),
        _ if disks.superseded.contains(&claim.id) => Err(Mismatch::Superseded),
        _ if disks.deleted.iter().any(|disk| disk.identity.id == claim.id) => Err(Mismatch::Superseded),
        DiskOrigin::Joined { .. } if claim.node_name != node.record.name => {
            Err(Mismatch::OtherNode(claim.node_name.clone()))
        }
        DiskOrigin::Unidentified => Err(Mismatch::Unknown),
        DiskOrigin::Empty if is_path_taken => Err(Mismatch::Empty),
        DiskOrigin::Joined { .. } if is_path_taken => Err(Mismatch::Unknown),
        DiskOrigin::Empty | DiskOrigin::Joined { .. } => Ok(()),
    }
}

/// Returns the entry with which the node serves, or is about to serve, from `disk`.
pub(crate) fn find_admitted_path<'a>(node: &'a Node, disk: &AdditionalDisk) -> Option<&'a FoundDisk> {
    let mut found_disks = node.observed.found_disks.iter().flatten();
    found_disks.find(|found| found.claim.as_ref().is_some_and(|claim| disk.is_admitted(claim)))
}

/// Whether a running node has yet to open `disk`, and has reported no fault of it. Its capacity is unknown until then.
pub(crate) fn is_disk_opening(node: &Node, disk: DiskKey) -> bool {
    let Some(record) = node.record.disks.find_additional(disk) else { return false };
    node.is_reachable()
        && node.get_disk_health(disk).is_none()
        && find_admitted_path(node, record).is_some_and(|found| found.error.is_none())
}

/// Whether another disk of the node is in use at the path of `disk`, so that only its id names it.
pub(crate) fn is_displaced(node: &Node, disk: &AdditionalDisk) -> bool {
    let mut others = node.record.disks.additional.iter().filter(|other| other.get_key() != disk.get_key());
    others.any(|other| other.path == disk.path && find_admitted_path(node, other).is_some())
}

/// Records `claim` as the current disk at `path`. A new token starts a generation above all earlier ones.
pub(super) fn record_disk(disks: &mut NodeDisks, path: &str, claim: &DiskClaim) {
    let index = disks.additional.iter().position(|disk| disk.identity.id == claim.id);
    if index.is_some_and(|index| {
        disks.additional[index].is_admitted(claim) && disks.additional[index].path == path
    }) {
        return;
    }
    let generation = disks.last_generation.max(claim.get_generation().unwrap_or_default()).next();
    let token = *claim.tokens.last().expect("a valid claim has a token");
    let identity = DiskRecord { id: claim.id, generation, token };
    let disk = AdditionalDisk { identity, path: path.to_owned(), is_lost: false };
    match index {
        Some(index) => disks.additional[index] = disk,
        None => disks.additional.push(disk),
    }
    disks.last_generation = generation;
}

pub fn validate_found_disks(found_disks: &[FoundDisk]) -> Result<(), String> {
    let is_valid = |found: &FoundDisk| {
        voldrain_types::is_valid_disk_path(&found.path)
            && found.error.as_ref().is_none_or(|error| error.len() <= MAX_ERROR_BYTES)
    };
    // A path that has left the `disks` setting is still reported while its disk is open.
    if found_disks.len() > 2 * MAX_ADDITIONAL_DISK_COUNT || !found_disks.iter().all(is_valid) {
        return Err(format!(
            "a node may have {MAX_ADDITIONAL_DISK_COUNT} additional disks, with paths of at most {MAX_DISK_PATH_BYTES} bytes"
        ));
    }
    let mut claims = found_disks.iter().filter_map(|found| found.claim.as_ref());
    claims.try_for_each(|claim| validate_claims(std::slice::from_ref(claim)))
}

pub fn record_found_disks(cluster: &mut ClusterState, id: NodeId, found_disks: Vec<FoundDisk>) {
    cluster.observe_node(id).found_disks = Some(found_disks);
    cluster.change_count += 1;
    admit_found_disks(cluster, id);
}

fn admit_found_disks(cluster: &mut ClusterState, id: NodeId) {
    let node = &cluster.nodes[&id];
    let is_pending = |found: &&FoundDisk| {
        let is_admitted = |claim| {
            node.record.disks.additional.iter().any(|disk| disk.is_admitted(claim) && disk.path == found.path)
        };
        found.claim.as_ref().is_some_and(|claim| !is_admitted(claim))
    };
    let mut pending = Vec::from_iter(node.observed.found_disks.iter().flatten().filter(is_pending).cloned());
    // Recorded disks go first, so that a path that one of them has left is free. Of a disk and its copy, the one
    // at the recorded path is admitted.
    pending.sort_by_key(|found| {
        let id = found.claim.as_ref().map(|claim| DiskKey::Additional(claim.id));
        let recorded = id.and_then(|id| node.record.disks.find_additional(id));
        (recorded.is_none(), recorded.is_none_or(|disk| disk.path != found.path))
    });
    for FoundDisk { path, claim, .. } in pending {
        let (node, claim) = (&cluster.nodes[&id], claim.expect("a pending disk has a claim"));
        let recorded = node.record.disks.find_additional(DiskKey::Additional(claim.id));
        let is_new = recorded.is_none();
        let is_in_use_elsewhere = recorded
            .is_some_and(|disk| !disk.is_admitted(&claim) && find_admitted_path(node, disk).is_some());
        if check_found_disk(cluster, node, &path, &claim).is_err()
            || is_in_use_elsewhere
            || (is_new && node.iter_disks().count() > MAX_ADDITIONAL_DISK_COUNT)
        {
            continue;
        }
        cluster.update_node(id, |record| record_disk(&mut record.disks, &path, &claim));
        if is_new {
            cluster.log_node_event("disk-added", id, format!("added the disk at {path}"));
        }
    }
}

pub(super) fn check_additional_disks(cluster: &mut ClusterState) {
    let has_disks = |node: &&Node| {
        !node.record.disks.additional.is_empty()
            || node.observed.found_disks.iter().flatten().next().is_some()
    };
    // A node of this release reports its space in every heartbeat.
    let is_reporting = |node: &&Node| node.is_reachable() && node.observed.statistics.disk_space.is_some();
    let ids = Vec::from_iter(
        cluster.iter_nodes().filter(has_disks).filter(is_reporting).map(|node| node.record.id),
    );
    let mut free_slot_count = cluster.nodes.len().div_ceil(NODES_PER_REBUILD);
    for node in ids.iter().map(|id| &cluster.nodes[id]) {
        let rebuilt = node.observed.disk_conditions.iter().filter(|(disk, condition)| {
            condition.stage == FaultStage::Abandoned && node.index.disks.contains_key(disk)
        });
        free_slot_count = free_slot_count.saturating_sub(rebuilt.count());
    }
    for id in ids {
        admit_found_disks(cluster, id);
        remove_unused_disks(cluster, id);
        // A fault of a node's only disk is a fault of the node.
        if cluster.nodes[&id].record.disks.additional.is_empty() {
            continue;
        }
        for disk in Vec::from_iter(cluster.nodes[&id].iter_disks()) {
            update_condition(cluster, id, disk, &mut free_slot_count);
        }
    }
}

/// Forgets each disk that no member names, once its path is no longer listed or belongs to its successor.
fn remove_unused_disks(cluster: &mut ClusterState, id: NodeId) {
    let node = &cluster.nodes[&id];
    let Some(found_disks) = &node.observed.found_disks else { return };
    let disks = &node.record.disks.additional;
    let is_unused = |disk: &&AdditionalDisk| {
        !node.index.disks.contains_key(&disk.get_key())
            && (is_displaced(node, disk) || found_disks.iter().all(|found| found.path != disk.path))
    };
    let unused = disks.iter().find(is_unused).filter(|_| cluster.index.unconfirmed_volumes.is_empty());
    let Some((key, path)) = unused.map(|disk| (disk.get_key(), disk.path.clone())) else { return };
    cluster.update_node(id, |record| {
        record.disks.remove_additional(key);
        record.evacuating_disks.remove(&key);
    });
    let has_several_disks = !cluster.nodes[&id].record.disks.additional.is_empty();
    let observed = cluster.observe_node(id);
    observed.disk_conditions.retain(|disk, _| *disk != key && has_several_disks);
    observed.unassigned_replicas.retain(|_, replica| replica.disk != key);
    cluster.log_node_event("disk-removed", id, format!("forgot the disk that was at {path}"));
}

fn update_condition(cluster: &mut ClusterState, id: NodeId, disk: DiskKey, free_slot_count: &mut usize) {
    let node = &cluster.nodes[&id];
    let (now, health) = (cluster.now, node.get_disk_health(disk));
    let previous = node.observed.disk_conditions.get(&disk).copied();
    let mut condition = previous.filter(|previous| previous.health == health).unwrap_or(DiskCondition {
        health,
        since: now,
        stage: FaultStage::Reported,
    });
    let has_changed = previous.is_none_or(|previous| previous.health != health);
    let is_opening = is_disk_opening(node, disk);
    let (duration, rebuild_after) = (now - condition.since, cluster.config.rebuild_after);
    let is_evacuating = node.record.evacuating_disks.contains(&disk);
    let was_faulty =
        previous.is_some_and(|previous| previous.health.is_some() || previous.stage > FaultStage::Reported);
    let event = match (health, condition.stage) {
        (Some(DiskHealth::Working), _) => {
            (has_changed && was_faulty).then_some(("disk-online", "works again".into()))
        }
        (Some(DiskHealth::Failed), _) => {
            has_changed.then_some(("disk-fault", "has failed: rebuilding its replicas".into()))
        }
        (None, FaultStage::Reported) if is_opening => None,
        (_, FaultStage::Reported) if duration >= CONFIRMATION_DELAY => {
            condition.stage = FaultStage::Confirmed;
            Some(("disk-fault", if health.is_some() { "hangs" } else { "is missing" }.to_owned()))
        }
        (_, FaultStage::Confirmed)
            if is_evacuating || (duration >= rebuild_after && *free_slot_count > 0) =>
        {
            *free_slot_count = free_slot_count.saturating_sub(1);
            condition.stage = FaultStage::Abandoned;
            Some(("disk-fault", "has not returned: rebuilding its replicas".to_owned()))
        }
        _ => None,
    };
    let path = get_disk_name(node, disk);
    if has_changed || event.is_some() {
        cluster.observe_node(id).disk_conditions.insert(disk, condition);
        cluster.mark_node_dirty(id);
    }
    if let Some((kind, description)) = event {
        cluster.log_node_event(kind, id, format!("the disk at {path} {description}"));
    }
}
