//! Repairs a store that was restored from a backup with the records that running nodes still hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use voldrain_types::control::{Hello, HostEntry};
use voldrain_types::{Role, VolumeId, VolumeRecord};

use crate::commit::Priority;
use crate::volume::Volume;
use crate::{HostRecord, NodeRecord, Reconciler, RecordKey, StoredVolume};

impl Reconciler {
    /// Returns the number of volume records that it took from `reports`. The caller writes all volumes.
    pub(crate) fn adopt_inventories(&mut self, mut reports: Vec<Hello>) -> usize {
        // A later report replaces an earlier one.
        reports.sort_by_key(|hello| hello.seen_revision);
        let (mut hosts, mut volumes) = (BTreeMap::new(), BTreeMap::<VolumeId, Arc<VolumeRecord>>::new());
        for mut hello in reports {
            let Some(inventory) = hello.inventory.take() else { continue };
            if !self.nodes.contains_key(&inventory.node) && !self.node_names.contains_key(&hello.name) {
                let mut record = NodeRecord { id: inventory.node, ..NodeRecord::default() };
                record.apply_hello(hello);
                self.insert_node(record);
                self.writes.enqueue(RecordKey::Node(inventory.node), Priority::Metadata);
            }
            hosts.extend(inventory.hosts);
            for (id, record) in inventory.volumes {
                let known = volumes.get(&id).or(self.volumes.get(&id).map(|volume| &volume.stored.record));
                let get_version = |record: &VolumeRecord| (record.epoch, record.membership_version);
                if known.is_none_or(|known| get_version(known) <= get_version(&record)) {
                    volumes.insert(id, record);
                }
            }
        }
        hosts.into_values().for_each(|host| self.adopt_host(host));
        volumes.into_values().map(|record| usize::from(self.adopt_volume(Arc::unwrap_or_clone(record)))).sum()
    }

    fn adopt_host(&mut self, HostEntry { id, host_nqn, subsystem_nqn, secret, .. }: HostEntry) {
        if let Some(host) = self.hosts.get_mut(&id) {
            host.record.secret = secret;
        } else if self.host_names.contains_key(&host_nqn) {
            return;
        } else {
            self.insert_host(HostRecord { id, host_nqn, subsystem_nqn, secret, last_nsid: 0 });
        }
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
            let host = &mut self.hosts.get_mut(&attachment.host).expect("checked above").record;
            host.last_nsid = host.last_nsid.max(attachment.nsid);
        }
        self.insert_volume(Volume::new(StoredVolume::new(record)));
        true
    }
}
