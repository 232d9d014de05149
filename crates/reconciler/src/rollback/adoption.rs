//! Repairs a store that was restored from a backup with the records in the nodes' inventories.

use std::collections::BTreeMap;
use std::sync::Arc;

use voldrain_api::limits::MAX_NQN_BYTES;
use voldrain_types::control::{HostEntry, Inventory, Peer};
use voldrain_types::{HostId, NodeId, Role, VolumeId, VolumeRecord};

use super::guard::Reports;
use crate::commit::Priority;
use crate::volume::Volume;
use crate::{HostRecord, NodeRecord, Reconciler, RecordKey, StoredVolume};

impl Reconciler {
    /// Adopts what the nodes have reported since the detection, before any of them has a snapshot.
    pub(super) fn adopt_reports(&mut self, reports: Reports) {
        self.adopt_nodes(&reports.peers);
        let mut inventories = Vec::from_iter(reports.inventories.into_values());
        inventories.sort_by_key(|inventory| inventory.revision);
        // A later inventory replaces the hosts of an earlier one.
        let lost_inventories = inventories.iter().filter(|inventory| self.is_from_lost_history(inventory));
        let hosts = BTreeMap::from_iter(lost_inventories.flat_map(|inventory| &inventory.hosts));
        hosts.into_values().for_each(|host| self.adopt_host(host));
        inventories.iter().rev().for_each(|inventory| self.adopt_volumes(inventory));
    }

    /// Adopts the hosts and volumes of a node that is admitted, and notes which records it can confirm.
    pub(crate) fn accept_inventory(&mut self, node: NodeId, inventory: Option<&Inventory>) {
        if let Some(inventory) = inventory {
            // The operator may have set the secret of a known host since the restore.
            let is_lost = self.is_from_lost_history(inventory);
            for host in inventory.hosts.values() {
                if is_lost && !self.hosts.contains_key(&host.id) {
                    self.adopt_host(host);
                }
            }
            self.adopt_volumes(inventory);
        }
        // A disk that an operator has accepted in place of another may be old.
        let is_current = !self.nodes[&node].record.has_unverified_disk;
        self.rollback.record_inventory(node, inventory.filter(|_| is_current));
    }

    pub(super) fn is_from_lost_history(&self, inventory: &Inventory) -> bool {
        self.cluster.history.find_skipped_range(inventory.revision).is_some()
    }

    fn enqueue_adopted(&mut self, key: RecordKey, priority: Priority) {
        self.writes.enqueue(key, priority);
        self.rollback.uncommitted_keys.insert(key);
    }

    /// Registers the nodes that joined after the backup, running or not, and the disks that replaced others.
    pub(super) fn adopt_nodes(&mut self, peers: &BTreeMap<NodeId, Peer>) {
        let Some(recovery) = self.cluster.history.recovery else { return };
        // Of two peers with one name, the higher identifier is the later registration.
        for peer in peers.values().rev().filter(|peer| peer.id > recovery.last_node) {
            let Peer { id, name, run, shard_count, replication_endpoint, nvme_endpoint, .. } = peer.clone();
            self.cluster.last_node = self.cluster.last_node.max(id);
            if !self.nodes.contains_key(&id) && !self.node_names.contains_key(&name) {
                let defaults = NodeRecord::default();
                self.insert_node(NodeRecord {
                    id,
                    name,
                    run,
                    shard_count,
                    replication_endpoint,
                    nvme_endpoint,
                    ..defaults
                });
                self.enqueue_adopted(RecordKey::Node(id), Priority::Metadata);
            }
        }
        peers.values().for_each(|peer| self.adopt_disks(peer));
    }

    fn adopt_disks(&mut self, peer: &Peer) {
        let Some(node) = self.nodes.get(&peer.id).filter(|node| peer.disks.is_newer_than(&node.record.disks))
        else {
            return;
        };
        let is_replacement = peer.disks.replacement_number > node.record.disks.replacement_number;
        if let Some(stream) = node.connection.get_stream() {
            self.refuse_stream(stream, "the node's disks were superseded".to_owned());
        }
        self.forget_run(peer.id);
        self.get_node_mut(peer.id).has_reported = false;
        self.update_node(peer.id, |record| {
            record.disks = peer.disks.clone();
            record.shard_count = peer.shard_count;
            record.has_unverified_disk |= is_replacement;
        });
        self.rollback.uncommitted_keys.insert(RecordKey::Node(peer.id));
    }

    fn adopt_host(&mut self, entry: &HostEntry) {
        let HostEntry { id, host_nqn, subsystem_nqn, secret, .. } = entry.clone();
        if let Some(host) = self.hosts.get_mut(&id) {
            if host.record.host_nqn != host_nqn {
                return;
            }
            host.record.secret = secret;
        } else {
            if self.cluster.history.recovery.is_none_or(|recovery| id <= recovery.last_host) {
                return;
            }
            match self.host_names.get(&host_nqn) {
                Some(&other) if other > id => return,
                Some(&other) => self.rename_deleted_host(other),
                None => {}
            }
            self.cluster.last_host = self.cluster.last_host.max(id);
            self.insert_host(HostRecord { id, host_nqn, subsystem_nqn, secret, last_nsid: 0 });
        }
        self.enqueue_adopted(RecordKey::Host(id), Priority::Urgent);
    }

    /// Frees the NQN of a host that was deleted after the backup. An operator deletes it again.
    fn rename_deleted_host(&mut self, id: HostId) {
        let nqn = &mut self.hosts.get_mut(&id).expect("indexed hosts exist").record.host_nqn;
        self.host_names.remove(nqn);
        let suffix = format!(".deleted-{id}");
        nqn.truncate(nqn.floor_char_boundary(MAX_NQN_BYTES - suffix.len()));
        nqn.push_str(&suffix);
        self.host_names.insert(nqn.clone(), id);
        // No priority is higher, so the store never holds two hosts with one NQN.
        self.enqueue_adopted(RecordKey::Host(id), Priority::Metadata);
    }

    fn adopt_volumes(&mut self, inventory: &Inventory) {
        for (&id, reported) in &inventory.volumes {
            // A node's removal changes an unconfirmed record, and not its revision.
            let get_version =
                |record: &VolumeRecord| (record.revision, record.epoch, record.membership_version);
            let history = &self.cluster.history;
            let lost_range = history.find_skipped_range(reported.revision);
            let has_diverged = |known: &VolumeRecord| {
                lost_range.is_some_and(|range| range.may_diverge && known.revision > range.last)
            };
            match self.volumes.get(&id).map(|volume| volume.get_record()) {
                Some(known) if has_diverged(known) => self.isolate_diverged_replica(inventory.node, reported),
                Some(known) if get_version(known) >= get_version(reported) => {}
                Some(_) if !self.rollback.is_unconfirmed(id) => {}
                // It was deleted before the backup, or since the restore.
                None if lost_range.is_none() => {}
                None if reported.members.iter().any(|member| self.has_deletion_order(id, member.replica)) => {
                }
                _ => self.adopt_volume(reported),
            }
        }
    }

    /// Handles the replica on `node` of a volume that was changed both in a lost history, whose record is
    /// `reported`, and in this one before the rollback was detected.
    fn isolate_diverged_replica(&mut self, node: NodeId, reported: &VolumeRecord) {
        let (id, replica) = (reported.id, reported.find_member(node).map(|member| member.replica));
        let record = self.volumes[&id].get_record();
        let Some(member) = record.find_member(node).filter(|member| Some(member.replica) == replica) else {
            return;
        };
        if member.role.is_required() || record.target_node == node {
            // This history has acknowledged no write, so the most advanced log on any node is the right one.
            self.get_volume_mut(id).stored.needs_all_nodes |= self.rollback.is_unconfirmed(id);
        } else {
            self.update_volume(id, Priority::Urgent, |record| {
                record.members.retain(|member| member.node != node)
            });
            let message = "the volume continued from a store that was rolled back in place while this node was \
                           down; its replica is kept as an orphan, and may hold writes that the volume lacks";
            tracing::error!(volume = reported.name, node = self.get_node_name(node), "{message}");
            self.log_event("replica-diverged", None, Some(node), Some(id), message.to_owned());
        }
        self.enqueue_adopted(RecordKey::Volume(id), Priority::Urgent);
    }

    /// Replaces the store's record by `reported`, unless that has no in-sync replica on a known node.
    fn adopt_volume(&mut self, reported: &Arc<VolumeRecord>) {
        let (id, mut record) = (reported.id, VolumeRecord::clone(reported));
        record.members.retain(|member| self.nodes.contains_key(&member.node));
        let Some(in_sync) = record.members.iter().find(|member| member.role == Role::InSync) else {
            // The store's record is outdated, so its members must not confirm it.
            if let Some(volume) = self.volumes.get_mut(&id) {
                volume.stored.needs_all_nodes = true;
                self.enqueue_adopted(RecordKey::Volume(id), Priority::Urgent);
            }
            return;
        };
        if record.find_member(record.target_node).is_none() {
            record.target_node = in_sync.node;
        }
        let has_deleted_member = record.members.len() < reported.members.len();
        self.claim_namespaces(&mut record);
        if let Some(volume) = self.volumes.get(&id) {
            record.name = volume.get_record().name.clone();
            self.update_volume(id, Priority::Urgent, |known| *known = record);
        } else {
            self.claim_name(&mut record);
            self.insert_volume(Volume::new(StoredVolume::new(record)));
        }
        self.get_volume_mut(id).stored.needs_all_nodes = has_deleted_member;
        self.enqueue_adopted(RecordKey::Volume(id), Priority::Urgent);
        self.mark_dirty(id);
    }

    /// Keeps the attachments of known hosts. Of two volumes with one namespace identifier, the one with the
    /// older record was detached in the lost history.
    fn claim_namespaces(&mut self, record: &mut VolumeRecord) {
        for attachment in std::mem::take(&mut record.attachments) {
            let Some(host) = self.hosts.get_mut(&attachment.host) else { continue };
            host.record.last_nsid = host.record.last_nsid.max(attachment.nsid);
            if let Some(other) = host.namespaces.get(&attachment.nsid).copied().filter(|id| *id != record.id)
            {
                if self.volumes[&other].get_record().revision > record.revision {
                    continue;
                }
                self.update_volume(other, Priority::Urgent, |other_record| {
                    other_record.attachments.retain(|other_attachment| *other_attachment != attachment)
                });
            }
            record.attachments.push(attachment);
        }
    }

    /// Of two volumes with one name, the older was deleted in the lost history. An operator deletes it again.
    fn claim_name(&mut self, record: &mut VolumeRecord) {
        let Some(other) = self.volume_names.get(&record.name).copied() else { return };
        let build_name = |id: VolumeId| format!("{}.deleted-{id}", record.name);
        if other > record.id {
            record.name = build_name(record.id);
        } else {
            let name = build_name(other);
            self.volume_names.insert(name.clone(), other);
            self.update_volume(other, Priority::Urgent, |other_record| other_record.name = name);
        }
    }
}
