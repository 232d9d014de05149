//! Repairs a restored or lost store with the records in the nodes' inventories: the newest version wins.
//!
//! The order of the inventories does not matter, and an adopted record keeps its version.

use voldrain_api::limits::MAX_NQN_BYTES;
use voldrain_types::control::{Hello, Inventory};
use voldrain_types::quorum::has_spare_member;
use voldrain_types::{MAX_NAME_BYTES, Member, NodeId, Role, StoreRevision, VolumeRecord};

use super::authentication::are_tags_optional;
use super::reported::{copy_member_disks, get_version, list_reported_records};
use super::reused_ids::{remove_reused_hosts, renumber_reused_nodes};
use super::{
    HOST_MARGIN, MAX_CONTROLLER_ID, NODE_MARGIN, NSID_MARGIN, pause_rollout, raise_last_nsid,
    skip_namespace_ids,
};
use crate::state::{ClusterState, Priority, Volume};
use crate::{DeletedId, HostRecord, NodeRecord, Record, RecordKey, StoredVolume, Tombstone};

pub(super) fn is_from_lost_history(cluster: &ClusterState, revision: StoreRevision) -> bool {
    // Release 0.1.0 gave a volume no revision, which only a rebuild has lost.
    cluster.record.history.find_skipped_range(revision.max(StoreRevision(1))).is_some()
}

/// Returns the nodes whose disks it supersedes.
pub(super) fn adopt_inventory(cluster: &mut ClusterState, inventory: &Inventory) -> Vec<NodeId> {
    let mut records = list_reported_records(cluster, inventory);
    // A node of this history has nothing new, but may have a volume that release 0.1.0 changed.
    if !is_from_lost_history(cluster, inventory.revision) {
        records.retain(|record| matches!(record, Record::Volume(_)));
    }
    let node = renumber_reused_nodes(cluster, &mut records, inventory.node);
    remove_reused_hosts(cluster, &mut records);
    // A deletion has no tag, so it counts only from a member, which could destroy the volume's data anyway.
    let reporter = (!are_tags_optional(cluster)).then_some(node);
    let reported_deletions =
        inventory.deleted_volumes.iter().map(|&(id, revision)| ((id, reporter), revision));
    cluster.reported_deletions.extend(reported_deletions);
    let deletions = (inventory.deleted_volumes.iter()).filter(|(id, revision)| {
        let is_member =
            |volume: &Volume| reporter.is_none_or(|node| volume.get_record().find_member(node).is_some());
        cluster.volumes.get(id).is_some_and(|volume| is_member(volume))
            && is_from_lost_history(cluster, *revision)
    });
    let deletions = deletions.map(|&(id, revision)| Tombstone::new(DeletedId::Volume(id), revision));
    records.extend(deletions.map(Record::Tombstone));
    for record in &records {
        // A backup can have the revision of a tombstone that a later transaction wrote.
        if let Record::Tombstone(tombstone) = record
            && !cluster.tombstones.is_covered(tombstone)
        {
            cluster.adopt_tombstone(*tombstone);
        }
    }
    // The removal of a node must not be overtaken by the adoption of its namesake.
    remove_deleted_records(cluster, |id| !matches!(id, DeletedId::Node(_)));
    let mut superseded_nodes = Vec::new();
    for record in records {
        let key = record.get_key();
        match record {
            Record::Cluster(reported) => cluster.record = cluster.record.merge_newest(&reported),
            Record::Node(reported) => superseded_nodes.extend(adopt_node(cluster, *reported)),
            Record::Host(reported) => adopt_host(cluster, reported),
            Record::Volume(reported) => adopt_volume(cluster, node, reported),
            Record::Rollout(reported) => {
                if cluster.rollouts.get(&reported.id).is_none_or(|known| known.revision < reported.revision) {
                    pause_rollout(cluster, reported);
                }
            }
            Record::Deletion(_) | Record::Tombstone(_) => {}
        }
        cluster.writes.hold_snapshots_for(key);
    }
    superseded_nodes
}

/// Notes which records a node that is admitted can confirm.
pub fn accept_inventory(cluster: &mut ClusterState, node: NodeId, hello: &Hello) {
    // A disk that an operator has accepted in place of another may be old, until a snapshot replaces its inventory.
    let is_current = hello.has_snapshot || !cluster.nodes[&node].record.has_unverified_disk;
    let inventory = (hello.inventory.as_deref())
        .filter(|inventory| is_current && inventory.node == node && !inventory.is_outdated);
    let records = inventory.into_iter().flat_map(|inventory| inventory.volumes.values());
    cluster.observe_node(node).recorded_replicas =
        records.filter_map(|record| Some(record.find_member(node)?.replica)).collect();
}

/// Whether the process with `hello`, which joins as node `id` or as a new one, has the disk of a deleted node.
pub fn is_deleted_node(cluster: &ClusterState, id: Option<NodeId>, hello: &Hello) -> bool {
    match id {
        // A volume whose record names the node may need its confirmation.
        Some(id) => cluster.is_overridden(DeletedId::Node(id)) && cluster.nodes[&id].index.volumes.is_empty(),
        // No record need name a node that joined in a lost history.
        None if cluster.record.lacks_revision(hello.seen_revision) => hello
            .inventory
            .as_ref()
            .is_some_and(|inventory| cluster.has_tombstone(DeletedId::Node(inventory.node))),
        None => true,
    }
}

/// Removes each record that was deleted after the backup, once no other refers to it. Replicas become orphans.
pub(super) fn remove_deleted_records(cluster: &mut ClusterState, is_selected: fn(&DeletedId) -> bool) {
    let message = |name: &str| format!("{name} was deleted after the backup");
    for id in cluster.list_overridden_records().into_iter().filter(is_selected) {
        match id {
            DeletedId::Volume(id) => {
                cluster.log_event("delete", None, None, Some(id), message("it"));
                cluster.forget_volume(id);
                // No priority is higher, so the store never holds it beside an adopted volume with its name.
                cluster.writes.raise_priority(RecordKey::Volume(id), Priority::Metadata);
            }
            DeletedId::Host(id)
                if cluster.hosts[&id].namespaces.is_empty() && !cluster.is_host_referenced_in_store(id) =>
            {
                let message = message(&cluster.hosts[&id].record.host_nqn);
                cluster.log_event("delete-host", None, None, None, message);
                cluster.remove_host(id);
            }
            // Until its removal is written, no node is adopted. A pending change may free its name.
            DeletedId::Node(id)
                if cluster.nodes[&id].index.volumes.is_empty()
                    && cluster.nodes[&id].observed.connection.get_stream().is_none()
                    && !cluster.writes.is_pending(RecordKey::Node(id)) =>
            {
                cluster.log_event("remove-node", None, Some(id), None, message("it"));
                cluster.remove_node(id);
            }
            DeletedId::Host(_) | DeletedId::Node(_) => {}
        }
    }
}

/// Of two records with one name, the older was deleted, and takes this name until its tombstone is known.
pub(super) fn build_deleted_name(name: &str, id: impl std::fmt::Display, max_bytes: usize) -> String {
    let suffix = format!(".deleted-{id}");
    format!("{}{suffix}", &name[..name.floor_char_boundary(max_bytes - suffix.len())])
}

/// Returns the node if its disks were replaced.
fn adopt_node(cluster: &mut ClusterState, mut reported: NodeRecord) -> Option<NodeId> {
    let (id, recovery) = (reported.id, cluster.record.history.recovery?);
    if let Some(known) = cluster.nodes.get(&id).map(|node| &node.record) {
        let merged = known.merge_newest(&reported);
        let is_superseded = (merged.run, &merged.disks) != (known.run, &known.disks);
        if is_superseded {
            cluster.forget_run(id);
            cluster.forget_first_report(id);
        }
        cluster.replace_node(merged);
        return is_superseded.then_some(id);
    }
    if !cluster.is_deleted(DeletedId::Node(id), reported.get_latest_revision()) {
        match cluster.index.node_names.get(&reported.name) {
            Some(&other) if other < id => {
                let name = build_deleted_name(&reported.name, other, MAX_NAME_BYTES);
                cluster.replace_node(NodeRecord { name, ..cluster.nodes[&other].record.clone() });
            }
            Some(_) => reported.name = build_deleted_name(&reported.name, id, MAX_NAME_BYTES),
            None => {}
        }
        // Keeps the margin above the node's identifier, in the NVMe controller identifier too.
        let [last, min] = [cluster.record.last_node.0, id.0 + NODE_MARGIN];
        cluster.record.last_node.0 = last.max(min) / MAX_CONTROLLER_ID * MAX_CONTROLLER_ID
            + (last % MAX_CONTROLLER_ID).max(min % MAX_CONTROLLER_ID);
        cluster.insert_node(reported);
        let observed = cluster.observe_node(id);
        observed.is_retirement_deferred = recovery.has_unreported_nodes;
        observed.is_drain_deferred = recovery.has_unreported_nodes;
    }
    None
}

fn adopt_host(cluster: &mut ClusterState, mut reported: HostRecord) {
    let (id, saved_nsid) = (reported.id, reported.last_nsid);
    if let Some(known) = cluster.hosts.get(&id).map(|host| &host.record) {
        let merged = known.merge_newest(&reported);
        if merged != *known {
            cluster.replace_host(merged, Priority::Urgent);
        }
        raise_last_nsid(cluster, id, saved_nsid.saturating_add(NSID_MARGIN));
    } else if !cluster.is_deleted(DeletedId::Host(id), reported.get_latest_revision()) {
        match cluster.index.host_names.get(&reported.host_nqn) {
            Some(&other) if other < id => {
                let host_nqn = build_deleted_name(&reported.host_nqn, other, MAX_NQN_BYTES);
                // No priority is higher, so the store never holds two hosts with one NQN.
                let record = HostRecord { host_nqn, ..cluster.hosts[&other].record.clone() };
                cluster.replace_host(record, Priority::Metadata);
            }
            Some(_) => reported.host_nqn = build_deleted_name(&reported.host_nqn, id, MAX_NQN_BYTES),
            None => {}
        }
        cluster.record.last_host.0 = cluster.record.last_host.0.max(id.0 + HOST_MARGIN);
        cluster.insert_host(reported, Priority::Urgent);
        skip_namespace_ids(cluster, id);
    }
}

/// `node` has reported the record.
fn adopt_volume(cluster: &mut ClusterState, node: NodeId, saved: StoredVolume) {
    let (reported, id) = (&*saved.record, saved.record.id);
    let lost_range = cluster.record.history.find_skipped_range(reported.revision);
    let has_diverged = |known: &VolumeRecord| {
        lost_range.is_some_and(|range| range.may_diverge && known.revision > range.last)
    };
    // Unless the record is from a lost history, this one has had it, and so has deleted the volume.
    let is_deleted = !is_from_lost_history(cluster, reported.revision)
        || cluster.is_deleted(DeletedId::Volume(id), cluster.get_existence_revision(&saved))
        || (reported.members.iter().map(|member| Some(member.node)).chain([None]))
            .any(|reporter| cluster.reported_deletions.get(&(id, reporter)) > Some(&reported.revision))
        // Release 0.2.0 left only these orders. They say nothing about a record that is newer than a tombstone.
        || !cluster.has_tombstone(DeletedId::Volume(id))
            && reported.members.iter().any(|member| cluster.has_deletion_order(id, member.replica));
    match cluster.volumes.get(&id).map(|volume| volume.get_record()) {
        Some(known) if has_diverged(known) => isolate_diverged_replica(cluster, node, reported),
        // A record of the same version may have lacked fields or hosts.
        Some(known) if get_version(known) > get_version(reported) || known == reported => {
            let mut record = known.clone();
            copy_member_disks(&mut record, reported);
            if record != *known && cluster.is_unconfirmed(id) {
                cluster.update_volume(id, Priority::Urgent, |known| *known = record);
            }
        }
        Some(known) if cluster.is_unconfirmed(id) => {
            let is_same_version = get_version(known) == get_version(reported);
            replace_volume(cluster, saved, is_same_version && cluster.volumes[&id].stored.needs_all_nodes)
        }
        None if !is_deleted => replace_volume(cluster, saved, false),
        _ => {}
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
        // That log may have writes beyond this history's size.
        if reported.size_bytes > record.size_bytes {
            cluster.update_volume(id, Priority::Urgent, |record| record.size_bytes = reported.size_bytes);
        }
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
}

/// Replaces the store's record by `saved`, unless that has neither an in-sync replica nor a restore on a known node.
fn replace_volume(cluster: &mut ClusterState, saved: StoredVolume, needs_all_nodes: bool) {
    let (id, mut record) = (saved.record.id, VolumeRecord::clone(&saved.record));
    // A target that serves during its restore has no in-sync replica.
    let is_source = |member: &&Member| {
        member.role == Role::InSync || (saved.record.count_in_sync_members() == 0 && member.is_full())
    };
    record.members.retain(|member| cluster.nodes.contains_key(&member.node));
    let Some(source) = record.members.iter().find(is_source) else {
        // The store's record is outdated, so its members must not confirm it.
        if cluster.volumes.contains_key(&id) {
            cluster.set_needs_all_nodes(id, true, Priority::Urgent);
        }
        return;
    };
    if record.find_member(record.target_node).is_none() {
        record.target_node = source.node;
    }
    let has_lost_members = record.members.len() < saved.record.members.len();
    // The remaining members may be too few to show that a demotion was possible.
    if has_lost_members && saved.is_demotion_requested() && has_spare_member(&saved.record) {
        record.lagging_nodes = record.iter_required_members().map(|member| member.node).collect();
    }
    claim_namespaces(cluster, &mut record);
    if let Some(volume) = cluster.volumes.get(&id) {
        record.name = volume.get_record().name.clone();
        // It may have the size of a diverged record.
        record.size_bytes = record.size_bytes.max(volume.get_record().size_bytes);
        cluster.update_volume(id, Priority::Urgent, |known| *known = record);
    } else {
        match cluster.index.volume_names.get(&record.name) {
            Some(&other) if other < id => {
                let name = build_deleted_name(&record.name, other, MAX_NAME_BYTES);
                cluster.update_volume(other, Priority::Urgent, |other_record| other_record.name = name);
            }
            Some(_) => record.name = build_deleted_name(&record.name, id, MAX_NAME_BYTES),
            None => {}
        }
        cluster.insert_volume(record, Priority::Urgent);
    }
    cluster.update_volume_intent(id, Priority::Urgent, |stored| {
        let StoredVolume { record, previous_targets, .. } = stored.clone();
        *stored = StoredVolume { record, previous_targets, needs_all_nodes, ..saved };
    });
    if has_lost_members {
        cluster.suspend_volume(id);
    }
}

/// Keeps the attachments of known hosts. Of two volumes with one namespace identifier, the one with the
/// older record was detached in the lost history.
fn claim_namespaces(cluster: &mut ClusterState, record: &mut VolumeRecord) {
    for attachment in std::mem::take(&mut record.attachments) {
        let Some(host) = cluster.hosts.get(&attachment.host) else { continue };
        let other = host.namespaces.get(&attachment.nsid).copied().filter(|id| *id != record.id);
        raise_last_nsid(cluster, attachment.host, attachment.nsid.saturating_add(NSID_MARGIN));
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
