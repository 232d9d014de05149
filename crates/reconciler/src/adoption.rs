//! Repairs a store that was restored from a backup with the records that nodes still hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use voldrain_api::limits::MAX_NQN_BYTES;
use voldrain_types::control::{Hello, HostEntry, Peer};
use voldrain_types::{HostId, NodeId, Role, VolumeId, VolumeRecord};

use crate::commit::Priority;
use crate::volume::Volume;
use crate::{HostRecord, NodeRecord, Reconciler, RecordKey, StoredVolume};

impl Reconciler {
    /// Registers the nodes that joined after the backup, whether they are running or not.
    pub(crate) fn adopt_nodes(&mut self, peers: BTreeMap<NodeId, Peer>, reports: &[Hello]) {
        // A lost transaction may have been an earlier recovery, which skipped as many identifiers as this one.
        self.cluster.last_node = peers.keys().copied().fold(self.cluster.last_node, NodeId::max);
        // The rollback failed these deletions. The store still has the nodes, so no other may take their names.
        let undeleted_peers = self.list_pending_node_deletions().into_iter().filter_map(|key| match key {
            RecordKey::Node(id) => self.publisher.get_peer(id).cloned(),
            _ => None,
        });
        // Of two peers with one name, the higher identifier is the later registration.
        for Peer { id, name, run, shard_count, replication_endpoint, nvme_endpoint, .. } in
            Vec::from_iter(undeleted_peers.chain(peers.into_values().rev()))
        {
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
                self.writes.enqueue(RecordKey::Node(id), Priority::Metadata);
            }
        }
        for hello in reports {
            if !self.node_names.contains_key(&hello.name) {
                self.cluster.last_node = self.cluster.last_node.next();
                let mut record = NodeRecord { id: self.cluster.last_node, ..NodeRecord::default() };
                record.apply_hello(hello.clone());
                self.writes.enqueue(RecordKey::Node(record.id), Priority::Metadata);
                self.insert_node(record);
            }
        }
    }

    /// Returns the number of volume records that it took from `reports`. The caller writes all volumes.
    pub(crate) fn adopt_inventories(&mut self, reports: &mut [Hello]) -> usize {
        // A later report replaces an earlier one.
        reports.sort_by_key(|hello| hello.inventory.as_ref().map(|inventory| inventory.revision));
        let (mut hosts, mut volumes) =
            (BTreeMap::<_, &HostEntry>::new(), BTreeMap::<VolumeId, Arc<VolumeRecord>>::new());
        for inventory in reports.iter().filter_map(|hello| hello.inventory.as_ref()) {
            hosts.extend(&inventory.hosts);
            for (&id, record) in &inventory.volumes {
                let known = volumes.get(&id).or(self.volumes.get(&id).map(|volume| &volume.stored.record));
                let get_version = |record: &VolumeRecord| (record.epoch, record.membership_version);
                if known.is_none_or(|known| get_version(known) <= get_version(record)) {
                    volumes.insert(id, record.clone());
                }
            }
        }
        hosts.into_values().for_each(|host| self.adopt_host(host.clone()));
        volumes.into_values().map(|record| usize::from(self.adopt_volume(Arc::unwrap_or_clone(record)))).sum()
    }

    fn adopt_host(&mut self, HostEntry { id, host_nqn, subsystem_nqn, secret, .. }: HostEntry) {
        if let Some(host) = self.hosts.get_mut(&id) {
            host.record.secret = secret;
        } else {
            match self.host_names.get(&host_nqn) {
                Some(&other) if other > id => return,
                Some(&other) => self.rename_deleted_host(other),
                None => {}
            }
            self.cluster.last_host = self.cluster.last_host.max(id);
            self.insert_host(HostRecord { id, host_nqn, subsystem_nqn, secret, last_nsid: 0 });
        }
        self.writes.enqueue(RecordKey::Host(id), Priority::Urgent);
    }

    /// Frees the NQN of a host that was deleted after the backup. An operator deletes it again.
    fn rename_deleted_host(&mut self, id: HostId) {
        let nqn = &mut self.hosts.get_mut(&id).expect("indexed hosts exist").record.host_nqn;
        self.host_names.remove(nqn);
        let suffix = format!(".deleted-{id}");
        nqn.truncate(nqn.floor_char_boundary(MAX_NQN_BYTES - suffix.len()));
        nqn.push_str(&suffix);
        self.host_names.insert(nqn.clone(), id);
        self.writes.enqueue(RecordKey::Host(id), Priority::Urgent);
    }

    /// Returns false if the record is known already, or names no in-sync replica on a known node.
    fn adopt_volume(&mut self, mut record: VolumeRecord) -> bool {
        let id = record.id;
        record.members.retain(|member| self.nodes.contains_key(&member.node));
        record.attachments.retain(|attachment| self.hosts.contains_key(&attachment.host));
        let Some(in_sync) = record.members.iter().find(|member| member.role == Role::InSync) else {
            return false;
        };
        if record.find_member(record.target_node).is_none() {
            record.target_node = in_sync.node;
        }
        if let Some(volume) = self.volumes.get(&id) {
            record.name = volume.get_record().name.clone();
            if *volume.get_record() == record {
                return false;
            }
            self.remove_volume(id);
        }
        // The older volume of that name was deleted after the backup. An operator deletes it again.
        if let Some(other) = self.volume_names.remove(&record.name) {
            let name = format!("{}.deleted-{}", record.name, other.min(id));
            if other < id {
                self.volume_names.insert(name.clone(), other);
                self.update_volume(other, Priority::Urgent, |record| record.name = name);
            } else {
                self.volume_names.insert(std::mem::replace(&mut record.name, name), other);
            }
        }
        for attachment in &record.attachments {
            let host = self.hosts.get_mut(&attachment.host).expect("checked above");
            host.record.last_nsid = host.record.last_nsid.max(attachment.nsid);
            // The identifier was reused, so the other volume was detached after the backup.
            if let Some(&other) = host.namespaces.get(&attachment.nsid) {
                self.update_volume(other, Priority::Urgent, |record| {
                    record.attachments.retain(|other_attachment| other_attachment != attachment)
                });
            }
        }
        self.insert_volume(Volume::new(StoredVolume::new(record)));
        true
    }
}
