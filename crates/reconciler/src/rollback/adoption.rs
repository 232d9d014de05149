//! Repairs a store that was restored from a backup with the records in the nodes' inventories.

use std::collections::BTreeMap;
use std::sync::Arc;

use voldrain_api::limits::MAX_NQN_BYTES;
use voldrain_types::control::{HostEntry, HostSecret, Inventory, Peer};
use voldrain_types::{HostId, NodeId, Role, StoreRevision, VolumeId, VolumeRecord};

use super::collection::Inventories;
use crate::state::{ClusterState, Priority};
use crate::{HostRecord, NodeRecord, RecordKey};

/// Adopts what the nodes have reported since the detection, before any of them has a snapshot.
pub(super) fn adopt_inventories(cluster: &mut ClusterState, collected: Inventories) {
    adopt_nodes(cluster, &collected.peers);
    let mut inventories = Vec::from_iter(collected.by_node.into_values());
    inventories.sort_by_key(|inventory| inventory.revision);
    // A later inventory replaces the hosts of an earlier one.
    let lost_inventories = inventories.iter().filter(|inventory| is_from_lost_history(cluster, inventory));
    let hosts = BTreeMap::from_iter(lost_inventories.flat_map(|inventory| &inventory.hosts));
    hosts.into_values().for_each(|host| adopt_host(cluster, host));
    for inventory in &inventories {
        adopt_secrets(cluster, inventory);
        adopt_deletions(cluster, inventory);
    }
    inventories.iter().rev().for_each(|inventory| adopt_volumes(cluster, inventory));
}

/// Adopts the hosts and volumes of a node that is admitted, and notes which records it can confirm.
pub fn accept_inventory(cluster: &mut ClusterState, node: NodeId, inventory: Option<&Inventory>) {
    if let Some(inventory) = inventory {
        let is_lost = is_from_lost_history(cluster, inventory);
        for host in inventory.hosts.values() {
            if is_lost && !cluster.hosts.contains_key(&host.id) {
                adopt_host(cluster, host);
            }
        }
        adopt_secrets(cluster, inventory);
        adopt_deletions(cluster, inventory);
        adopt_volumes(cluster, inventory);
    }
    // A disk that an operator has accepted in place of another may be old.
    let is_current = !cluster.nodes[&node].record.has_unverified_disk;
    let inventory =
        inventory.filter(|inventory| is_current && inventory.node == node && !inventory.is_outdated);
    let records = inventory.into_iter().flat_map(|inventory| inventory.volumes.values());
    cluster.observe_node(node).recorded_replicas =
        records.filter_map(|record| Some(record.find_member(node)?.replica)).collect();
}

pub fn is_from_lost_history(cluster: &ClusterState, inventory: &Inventory) -> bool {
    cluster.record.history.find_skipped_range(inventory.revision).is_some()
}

/// Registers the nodes that joined after the backup, running or not, and the disks that replaced others.
/// Returns the nodes whose disks were replaced.
pub fn adopt_nodes(cluster: &mut ClusterState, peers: &BTreeMap<NodeId, Peer>) -> Vec<NodeId> {
    let Some(recovery) = cluster.record.history.recovery else { return Vec::new() };
    // Of two peers with one name, the higher identifier is the later registration.
    for peer in peers.values().rev().filter(|peer| peer.id > recovery.last_node) {
        let Peer { id, name, run, shard_count, replication_endpoint, nvme_endpoint, .. } = peer.clone();
        cluster.record.last_node = cluster.record.last_node.max(id);
        if !cluster.nodes.contains_key(&id) && !cluster.index.node_names.contains_key(&name) {
            let defaults = NodeRecord::default();
            cluster.insert_node(NodeRecord {
                id,
                name,
                run,
                shard_count,
                replication_endpoint,
                nvme_endpoint,
                ..defaults
            });
            cluster.observe_node(id).is_retirement_deferred = recovery.has_unheard_nodes;
            cluster.writes.hold_snapshots_for(RecordKey::Node(id));
        }
    }
    peers.values().filter_map(|peer| adopt_disks(cluster, peer)).collect()
}

fn adopt_disks(cluster: &mut ClusterState, peer: &Peer) -> Option<NodeId> {
    let node = cluster.nodes.get(&peer.id).filter(|node| peer.disks.is_newer_than(&node.record.disks))?;
    let is_replacement = peer.disks.replacement_number > node.record.disks.replacement_number;
    cluster.forget_run(peer.id);
    cluster.forget_first_report(peer.id);
    cluster.update_node(peer.id, |record| {
        record.disks = peer.disks.clone();
        record.shard_count = peer.shard_count;
        record.has_unverified_disk |= is_replacement;
    });
    cluster.writes.hold_snapshots_for(RecordKey::Node(peer.id));
    Some(peer.id)
}

fn adopt_host(cluster: &mut ClusterState, entry: &HostEntry) {
    let HostEntry { id, host_nqn, subsystem_nqn, secret, secret_revision, .. } = entry.clone();
    if let Some(host) = cluster.hosts.get(&id) {
        // Release 0.1.0 gave a secret no revision. `adopt_secrets` orders all others.
        if host.record.host_nqn != host_nqn || host.record.secret_revision != StoreRevision::default() {
            return;
        }
        cluster.update_host(id, Priority::Urgent, |record| record.set_secret(secret, secret_revision));
    } else {
        if cluster.record.history.recovery.is_none_or(|recovery| id <= recovery.last_host) {
            return;
        }
        match cluster.index.host_names.get(&host_nqn) {
            Some(&other) if other > id => return,
            Some(&other) => rename_deleted_host(cluster, other),
            None => {}
        }
        cluster.record.last_host = cluster.record.last_host.max(id);
        let mut record = HostRecord::new(id, host_nqn, subsystem_nqn);
        record.set_secret(secret, secret_revision);
        cluster.insert_host(record, Priority::Urgent);
    }
    cluster.writes.hold_snapshots_for(RecordKey::Host(id));
}

/// Replaces each secret that has changed since the backup. A node that has restarted knows only that it has
/// changed, so the host is refused until an operator or a running node supplies it.
fn adopt_secrets(cluster: &mut ClusterState, inventory: &Inventory) {
    for (&id, &revision) in &inventory.secret_revisions {
        let Some(known) = cluster.hosts.get(&id).map(|host| &host.record) else { continue };
        let entry = inventory.hosts.get(&id);
        let is_supplied = known.is_secret_lost && entry.is_some();
        if revision > known.secret_revision || revision == known.secret_revision && is_supplied {
            let secret = entry.map_or(Some(HostSecret::create_lost().into()), |entry| entry.secret.clone());
            cluster.update_host(id, Priority::Urgent, |record| record.set_secret(secret, revision));
            cluster.writes.hold_snapshots_for(RecordKey::Host(id));
        }
    }
}

/// Removes the volumes that were deleted after the backup. A replica that missed the deletion is outdated, and
/// must not serve. It becomes an orphan.
fn adopt_deletions(cluster: &mut ClusterState, inventory: &Inventory) {
    for &(id, revision) in &inventory.deleted_volumes {
        cluster.adopted_deletions.insert(id, revision);
        if cluster.is_unconfirmed(id) && is_deleted(cluster, cluster.volumes[&id].get_record()) {
            let message = "it was deleted after the backup".to_owned();
            cluster.log_event("delete", None, None, Some(id), message);
            cluster.forget_volume(id);
            // No priority is higher, so the store never holds it beside an adopted volume with its name.
            cluster.writes.raise_priority(RecordKey::Volume(id), Priority::Metadata);
        }
    }
}

/// A record that is newer than the deletion belongs to a volume that an operator has brought back.
fn is_deleted(cluster: &ClusterState, record: &VolumeRecord) -> bool {
    cluster.adopted_deletions.get(&record.id).is_some_and(|revision| *revision > record.revision)
}

/// Frees the NQN of a host that was deleted after the backup. An operator deletes it again.
fn rename_deleted_host(cluster: &mut ClusterState, id: HostId) {
    let suffix = format!(".deleted-{id}");
    // No priority is higher, so the store never holds two hosts with one NQN.
    cluster.update_host(id, Priority::Metadata, |HostRecord { host_nqn, .. }| {
        host_nqn.truncate(host_nqn.floor_char_boundary(MAX_NQN_BYTES - suffix.len()));
        host_nqn.push_str(&suffix);
    });
    cluster.writes.hold_snapshots_for(RecordKey::Host(id));
}

/// Whether the latest recovery is known to have adopted an inventory from the current disk of `node`.
///
/// `has_unheard_nodes` does not cover a node that joined after the backup, or a replacement disk.
fn has_reported_since_recovery(cluster: &ClusterState, node: NodeId) -> bool {
    let recovery = cluster.record.history.recovery;
    recovery.is_some_and(|recovery| !recovery.has_unheard_nodes && node <= recovery.last_node)
        && cluster.nodes.get(&node).is_some_and(|node| !node.record.has_unverified_disk)
}

fn adopt_volumes(cluster: &mut ClusterState, inventory: &Inventory) {
    for (&id, reported) in &inventory.volumes {
        // A node's removal changes an unconfirmed record, and not its revision.
        let get_version = |record: &VolumeRecord| (record.revision, record.epoch, record.membership_version);
        let history = &cluster.record.history;
        let lost_range = history.find_skipped_range(reported.revision);
        let has_diverged = |known: &VolumeRecord| {
            lost_range.is_some_and(|range| range.may_diverge && known.revision > range.last)
        };
        match cluster.volumes.get(&id).map(|volume| volume.get_record()) {
            Some(known) if has_diverged(known) => isolate_diverged_replica(cluster, inventory.node, reported),
            Some(known) if get_version(known) >= get_version(reported) => {}
            Some(_) if !cluster.is_unconfirmed(id) => {}
            // It was deleted before the backup, or since the restore.
            None if lost_range.is_none() => {}
            None if is_deleted(cluster, reported) => {}
            // The recovery adopted it, so it was deleted since. The node's disk was rolled back.
            None if has_reported_since_recovery(cluster, inventory.node) => {}
            None if reported.members.iter().any(|member| cluster.has_deletion_order(id, member.replica)) => {}
            _ => adopt_volume(cluster, reported),
        }
    }
}

/// Handles the replica on `node` of a volume that was changed both in a lost history, whose record is
/// `reported`, and in this one before the rollback was detected.
fn isolate_diverged_replica(cluster: &mut ClusterState, node: NodeId, reported: &VolumeRecord) {
    let (id, replica) = (reported.id, reported.find_member(node).map(|member| member.replica));
    let record = cluster.volumes[&id].get_record();
    let Some(member) = record.find_member(node).filter(|member| Some(member.replica) == replica) else {
        return;
    };
    if member.role.is_required() || record.target_node == node {
        // This history has acknowledged no write, so the most advanced log on any node is the right one.
        let needs_all_nodes = cluster.volumes[&id].stored.needs_all_nodes || cluster.is_unconfirmed(id);
        cluster.set_needs_all_nodes(id, needs_all_nodes, Priority::Urgent);
    } else {
        cluster.update_volume(id, Priority::Urgent, |record| {
            record.members.retain(|member| member.node != node)
        });
        let message = "the volume continued from a store that was rolled back in place while this node was \
                       down; its replica is kept as an orphan, and may hold writes that the volume lacks";
        tracing::error!(volume = reported.name, node = cluster.get_node_name(node), "{message}");
        cluster.log_event("replica-diverged", None, Some(node), Some(id), message.to_owned());
    }
    cluster.writes.hold_snapshots_for(RecordKey::Volume(id));
}

/// Replaces the store's record by `reported`, unless that has no in-sync replica on a known node.
fn adopt_volume(cluster: &mut ClusterState, reported: &Arc<VolumeRecord>) {
    let (id, mut record) = (reported.id, VolumeRecord::clone(reported));
    record.members.retain(|member| cluster.nodes.contains_key(&member.node));
    let Some(in_sync) = record.members.iter().find(|member| member.role == Role::InSync) else {
        // The store's record is outdated, so its members must not confirm it.
        if cluster.volumes.contains_key(&id) {
            cluster.set_needs_all_nodes(id, true, Priority::Urgent);
            cluster.writes.hold_snapshots_for(RecordKey::Volume(id));
        }
        return;
    };
    if record.find_member(record.target_node).is_none() {
        record.target_node = in_sync.node;
    }
    let has_deleted_member = record.members.len() < reported.members.len();
    claim_namespaces(cluster, &mut record);
    if let Some(volume) = cluster.volumes.get(&id) {
        record.name = volume.get_record().name.clone();
        cluster.update_volume(id, Priority::Urgent, |known| *known = record);
    } else {
        claim_name(cluster, &mut record);
        cluster.insert_volume(record, Priority::Urgent);
    }
    cluster.set_needs_all_nodes(id, has_deleted_member, Priority::Urgent);
    cluster.writes.hold_snapshots_for(RecordKey::Volume(id));
    cluster.work.mark_dirty(id);
}

/// Keeps the attachments of known hosts. Of two volumes with one namespace identifier, the one with the
/// older record was detached in the lost history.
fn claim_namespaces(cluster: &mut ClusterState, record: &mut VolumeRecord) {
    for attachment in std::mem::take(&mut record.attachments) {
        let Some(host) = cluster.hosts.get(&attachment.host) else { continue };
        let other = host.namespaces.get(&attachment.nsid).copied().filter(|id| *id != record.id);
        if host.record.last_nsid < attachment.nsid {
            cluster.update_host(attachment.host, Priority::Planned, |host| host.last_nsid = attachment.nsid);
        }
        if let Some(other) = other {
            if cluster.volumes[&other].get_record().revision > record.revision {
                continue;
            }
            cluster.update_volume(other, Priority::Urgent, |other_record| {
                other_record.attachments.retain(|other_attachment| *other_attachment != attachment)
            });
        }
        record.attachments.push(attachment);
    }
}

/// Of two volumes with one name, the older was deleted in the lost history. An operator deletes it again.
fn claim_name(cluster: &mut ClusterState, record: &mut VolumeRecord) {
    let Some(other) = cluster.index.volume_names.get(&record.name).copied() else { return };
    let build_name = |id: VolumeId| format!("{}.deleted-{id}", record.name);
    if other > record.id {
        record.name = build_name(record.id);
    } else {
        let name = build_name(other);

        cluster.update_volume(other, Priority::Urgent, |other_record| other_record.name = name);
    }
}
