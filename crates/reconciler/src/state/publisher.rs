//! The committed state, and the snapshots and updates that carry it to nodes.
//!
//! The publisher receives records only after their commit, so no node can see any other version.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use uuid::Uuid;
use voldrain_types::control::{
    Assignment, ControllerMessage, DeletionOrder, Peer, SharedEntry, Update, push_detached_nsid,
};
use voldrain_types::health::PeerDegradation;
use voldrain_types::{
    HostId, NodeId, ReplicaId, StorePosition, StoreRevision, VolumeId, VolumeRecord, merge_store_position,
};

use super::published_hosts::{HostProbe, PublishedHosts};
use super::saved_records::{Recipients, SavedRecords};
use super::sorted_set::SortedSet;
use super::witnesses::needs_announcement;
use crate::records::RecordTagger;
use crate::{ClusterRecord, NodeRecord, Output, Record, RecordKey, StreamId};

#[derive(Default)]
struct Selection {
    volumes: SortedSet<VolumeId>,
    hosts: SortedSet<HostId>,
    deletions: BTreeSet<DeletionOrder>,
    /// Shared records, which are sent or removed. `contents` has none.
    records: BTreeSet<RecordKey>,
}

#[derive(Default)]
pub(crate) struct Publisher {
    cluster: Uuid,
    pub tagger: RecordTagger,
    revision: StoreRevision,
    peers: BTreeMap<NodeId, SharedEntry<Peer>>,
    hosts: PublishedHosts,
    volumes: FxHashMap<VolumeId, Arc<VolumeRecord>>,
    deletions: FxHashMap<VolumeId, BTreeMap<ReplicaId, NodeId>>,
    /// What each node's snapshot contains.
    contents: FxHashMap<NodeId, Selection>,
    /// The destination that prepares each volume. Needs no commit, because it grants nothing.
    preparations: FxHashMap<VolumeId, NodeId>,
    subscribers: FxHashMap<NodeId, StreamId>,
    changed_peers: BTreeSet<NodeId>,
    changed_hosts: BTreeSet<HostId>,
    changes: FxHashMap<NodeId, Selection>,
    pub saved: SavedRecords,
    /// The committed ones, and those that were reported since. They need no commit, because they grant nothing.
    pub(super) store_positions: FxHashMap<NodeId, Vec<StorePosition>>,
    has_shared_changes: bool,
    /// The latest revision that the witnesses must save.
    pub(super) min_saved_revision: StoreRevision,
    /// The next cluster record raises `min_saved_revision`.
    pub(super) has_announcement: bool,
}

fn list_paths(record: &VolumeRecord) -> impl Iterator<Item = (HostId, NodeId)> {
    record.attachments.iter().flat_map(|attachment| {
        record.members.iter().filter(|member| member.is_full()).map(|member| (attachment.host, member.node))
    })
}

impl Publisher {
    pub fn new(cluster: &ClusterRecord) -> Self {
        Self {
            cluster: cluster.id,
            tagger: RecordTagger::new(&cluster.history.record_tag_key),
            ..Self::default()
        }
    }

    pub fn get_revision(&self) -> StoreRevision {
        self.revision
    }

    pub fn list_volumes(&self, node: NodeId) -> Vec<VolumeId> {
        self.contents.get(&node).into_iter().flat_map(|contents| contents.volumes.iter().copied()).collect()
    }

    /// Whether a committed record has a member on `node`.
    pub fn has_volumes(&self, node: NodeId) -> bool {
        self.contents.get(&node).is_some_and(|contents| !contents.volumes.is_empty())
    }

    pub fn list_path_nodes(&self, host: HostId) -> Vec<NodeId> {
        self.hosts.get(&host).map(|host| host.path_nodes.clone()).unwrap_or_default()
    }

    pub fn get_secret_revision(&self, host: HostId) -> Option<StoreRevision> {
        self.hosts.get(&host)?.secret_revision
    }

    fn replace_saved_record(&mut self, key: RecordKey, record: Option<(&Record, Bytes)>) {
        let own_node = if let RecordKey::Node(id) = key { Some(id) } else { None };
        let nodes = match self.saved.replace_record(key, record) {
            Recipients::Nobody => return,
            Recipients::Holders => Vec::from_iter(self.saved.holders.keys().copied().chain(own_node)),
            Recipients::All => Vec::from_iter(self.subscribers.keys().copied()),
        };
        self.has_shared_changes = true;
        for node in nodes.into_iter().filter(|node| self.subscribers.contains_key(node)) {
            self.changes.entry(node).or_default().records.insert(key);
        }
    }

    /// Sends the shared records to `node`, or removes them. A new holder confirms them with the next revision.
    pub fn set_holder(&mut self, node: NodeId, is_holder: bool) {
        let is_subscribed = self.subscribers.contains_key(&node);
        match is_holder {
            true if is_subscribed => self.saved.holders.insert(node, self.revision.next()),
            true => self.saved.holders.insert(node, self.revision),
            false => self.saved.holders.remove(&node),
        };
        if is_subscribed {
            self.changes.entry(node).or_default().records.extend(self.saved.list_shared_keys());
        }
    }

    /// `saved_bytes` is what nodes save of `record`.
    pub fn apply_put(&mut self, record: &Record, saved_bytes: Option<Bytes>) {
        let saved_bytes = saved_bytes.map(|encoded| self.tagger.append_tag(&encoded));
        self.replace_saved_record(record.get_key(), Some(record).zip(saved_bytes));
        match record {
            Record::Cluster(cluster) => {
                for (node, _) in self.saved.holders.iter().filter(|(_, due)| **due > self.revision) {
                    self.changes.entry(*node).or_default();
                }
                let witnesses = cluster.history.witnesses.as_ref();
                if std::mem::take(&mut self.has_announcement)
                    || witnesses.is_some_and(|witnesses| witnesses.has_pending_change_after(self.revision))
                {
                    self.min_saved_revision = cluster.revision;
                    self.subscribers.keys().for_each(|node| _ = self.changes.entry(*node).or_default());
                }
                (self.cluster, self.revision) = (cluster.id, cluster.revision);
            }
            Record::Node(node) => self.replace_peer(node),
            Record::Host(host) => {
                let published = self.hosts.get_or_insert(host.id);
                let previous = published.record.replace(host.clone());
                if previous.as_ref().is_some_and(|previous| previous.initiator != host.initiator) {
                    published.probe = None;
                }
                if previous.as_ref().is_some_and(|previous| {
                    (&previous.initiator, &previous.evicted_nodes, previous.revision)
                        != (&host.initiator, &host.evicted_nodes, host.revision)
                }) {
                    self.changed_hosts.insert(host.id);
                }
                if previous.is_none_or(|previous| {
                    (previous.secret, previous.secret_revision) != (host.secret.clone(), host.secret_revision)
                }) {
                    published.secret_revision = None;
                    self.changed_hosts.insert(host.id);
                }
            }
            Record::Volume(stored) => {
                self.has_announcement |= needs_announcement(stored, self.volumes.get(&stored.record.id));
                self.replace_volume(stored.record.id, Some(&stored.record))
            }
            Record::Deletion(record) => self.replace_deletions(record.volume, Some(&record.replicas)),
            Record::Rollout(_) | Record::Tombstone(_) => {}
        }
    }

    pub fn apply_delete(&mut self, key: RecordKey) {
        self.replace_saved_record(key, None);
        match key {
            RecordKey::Node(id) => {
                self.peers.remove(&id);
                self.contents.remove(&id);
                self.store_positions.remove(&id);
                self.changed_peers.insert(id);
            }
            RecordKey::Volume(id) => self.replace_volume(id, None),
            RecordKey::Host(id) => {
                self.hosts.remove(&id);
                self.changed_hosts.remove(&id);
            }
            RecordKey::Deletion(id) => self.replace_deletions(id, None),
            RecordKey::Cluster | RecordKey::Rollout(_) | RecordKey::Tombstone(_) => {}
        }
    }

    fn replace_deletions(&mut self, volume: VolumeId, replicas: Option<&BTreeMap<ReplicaId, NodeId>>) {
        let previous = match replicas {
            Some(replicas) => self.deletions.insert(volume, replicas.clone()),
            None => self.deletions.remove(&volume),
        };
        for (&replica, node) in previous.iter().flatten() {
            if let Some(contents) = self.contents.get_mut(node) {
                contents.deletions.remove(&DeletionOrder { volume, replica });
            }
        }
        for (&replica, &node) in replicas.into_iter().flatten() {
            let order = DeletionOrder { volume, replica };
            self.contents.entry(node).or_default().deletions.insert(order);
            if previous.as_ref().is_none_or(|previous| !previous.contains_key(&replica)) {
                self.changes.entry(node).or_default().deletions.insert(order);
            }
        }
    }

    fn replace_peer(&mut self, node: &NodeRecord) {
        let positions = self.store_positions.entry(node.id).or_default();
        node.store_positions.iter().for_each(|position| _ = merge_store_position(positions, *position));
        positions.retain(|position| node.disks.has_disk(position.disk));
        // A new leader presumes nodes online, so that an election makes no target drop a member.
        let is_online = self.peers.get(&node.id).is_none_or(|peer| peer.is_online);
        let mut peer = Peer {
            id: node.id,
            name: node.name.clone(),
            run: node.run,
            is_online,
            degradation: self.peers.get(&node.id).and_then(|peer| peer.degradation),
            min_lease_revision: node.min_lease_revision,
            disks: node.disks.clone(),
            shard_count: node.shard_count,
            replication_endpoint: node.replication_endpoint.clone(),
            nvme_endpoint: node.nvme_endpoint.clone(),
            tag: Bytes::new(),
        };
        peer.tag = self.tagger.compute_peer_tag(&peer);
        if self.peers.get(&node.id).is_none_or(|previous| **previous != peer) {
            self.peers.insert(node.id, peer.into());
            self.changed_peers.insert(node.id);
        }
    }

    pub fn set_online(&mut self, node: NodeId, is_online: bool) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.is_online != is_online) {
            *peer = Peer { is_online, ..Peer::clone(peer) }.into();
            self.changed_peers.insert(node);
        }
    }

    pub fn set_host_probe(&mut self, id: HostId, probe: Option<HostProbe>) {
        if self.hosts.get(&id).is_some_and(|host| host.probe != probe) {
            self.hosts.get_or_insert(id).probe = probe;
            self.changed_hosts.insert(id);
        }
    }

    /// Needs no commit, because it grants nothing.
    pub fn set_initiator_ambiguous(&mut self, id: HostId, is_ambiguous: bool) {
        if self.hosts.get(&id).is_some_and(|host| host.is_initiator_ambiguous != is_ambiguous) {
            self.hosts.get_or_insert(id).is_initiator_ambiguous = is_ambiguous;
            self.changed_hosts.insert(id);
        }
    }

    pub fn get_host_probe(&self, id: HostId) -> Option<HostProbe> {
        self.hosts.get(&id)?.probe
    }

    pub fn set_degradation(&mut self, node: NodeId, degradation: Option<PeerDegradation>) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.degradation != degradation) {
            *peer = Peer { degradation, ..Peer::clone(peer) }.into();
            self.changed_peers.insert(node);
        }
    }

    pub fn set_preparation(&mut self, volume: VolumeId, destination: Option<NodeId>) {
        let previous = match destination {
            Some(node) => self.preparations.insert(volume, node),
            None => self.preparations.remove(&volume),
        };
        if previous != destination {
            for node in previous.into_iter().chain(destination) {
                self.mark_volume_changed(node, volume);
            }
        }
    }

    pub fn request_update(&mut self, node: NodeId) {
        self.changes.entry(node).or_default();
    }

    fn mark_volume_changed(&mut self, node: NodeId, volume: VolumeId) {
        if self.subscribers.contains_key(&node) {
            self.changes.entry(node).or_default().volumes.insert(volume);
        }
    }

    fn replace_volume(&mut self, id: VolumeId, record: Option<&Arc<VolumeRecord>>) {
        let previous = match record {
            Some(record) => self.volumes.insert(id, record.clone()),
            None => self.volumes.remove(&id),
        };
        if let Some(record) = record {
            if self.preparations.get(&id) == Some(&record.target_node) {
                self.preparations.remove(&id);
            }
            record.members.iter().for_each(|member| self.mark_volume_changed(member.node, id));
            if previous.as_ref().is_some_and(|previous| previous.has_same_placement(record)) {
                return;
            }
            for member in &record.members {
                self.contents.entry(member.node).or_default().volumes.insert(id);
            }
            // Adding before removing keeps the count of an unchanged path above zero.
            for (host, node) in list_paths(record) {
                if self.hosts.get_or_insert(host).add_volume(node) {
                    self.contents.entry(node).or_default().hosts.insert(host);
                    self.changed_hosts.insert(host);
                }
            }
        }
        let Some(previous) = previous else { return };
        for member in &previous.members {
            if record.is_none_or(|record| record.find_member(member.node).is_none()) {
                self.contents.entry(member.node).or_default().volumes.remove(&id);
                self.mark_volume_changed(member.node, id);
            }
        }
        for attachment in &previous.attachments {
            if record.is_none_or(|record| !record.attachments.contains(attachment)) {
                push_detached_nsid(
                    &mut self.hosts.get_or_insert(attachment.host).detached_nsids,
                    attachment.nsid,
                );
                self.changed_hosts.insert(attachment.host);
            }
        }
        for (host, node) in list_paths(&previous) {
            if self.hosts.get_or_insert(host).remove_volume(node) {
                self.contents.entry(node).or_default().hosts.remove(&host);
                self.changed_hosts.insert(host);
                self.changes.entry(node).or_default().hosts.insert(host);
            }
        }
    }

    /// Sends `node` its snapshot, and updates from then on. Flush first to avoid repeating changes.
    pub fn subscribe(&mut self, node: NodeId, stream: StreamId) -> Output {
        self.subscribers.insert(node, stream);
        self.contents.entry(node).or_default();
        let mut update = self.build_update(node, &self.contents[&node], self.peers.keys());
        self.saved.list_keys(node).into_iter().for_each(|key| self.add_saved_record(&mut update, key));
        Output::Send { stream, message: ControllerMessage::Snapshot { cluster: self.cluster, node, update } }
    }

    pub fn unsubscribe(&mut self, node: NodeId) {
        self.subscribers.remove(&node);
        self.saved.holders.remove(&node);
    }

    /// Sends one update to each node that is affected by the changes since the last call.
    pub fn flush(&mut self, outputs: &mut VecDeque<Output>) {
        if std::mem::take(&mut self.has_shared_changes) {
            self.saved.shared_revision = self.revision;
        }
        for host in std::mem::take(&mut self.changed_hosts) {
            let published = self.hosts.get_or_insert(host);
            published.secret_revision.get_or_insert(self.revision);
            for node in published.path_nodes.iter().filter(|node| self.subscribers.contains_key(node)) {
                self.changes.entry(*node).or_default().hosts.insert(host);
            }
        }
        let changed_peers = std::mem::take(&mut self.changed_peers);
        if !changed_peers.is_empty() {
            for &node in self.subscribers.keys() {
                self.changes.entry(node).or_default();
            }
        }
        let mut changes = Vec::from_iter(self.changes.drain());
        changes.sort_unstable_by_key(|(node, _)| *node);
        for (node, selection) in changes {
            if let Some(&stream) = self.subscribers.get(&node) {
                let update = self.build_update(node, &selection, changed_peers.iter());
                outputs.push_back(Output::Send { stream, message: ControllerMessage::Update(update) });
            }
        }
    }

    fn add_saved_record(&self, update: &mut Update, key: RecordKey) {
        match self.saved.find_bytes(key) {
            Some(bytes) => update.records.push((key.get_saved_key(), bytes.clone())),
            None => update.removed_records.push(key.get_saved_key()),
        }
    }

    /// Adds the saved form of everything in `update`, and of the shared records `keys`.
    fn add_saved_records(&self, node: NodeId, update: &mut Update, keys: &BTreeSet<RecordKey>) {
        let mut needed = Vec::from_iter(update.hosts.iter().map(|host| RecordKey::Host(host.id)));
        for record in update.assignments.iter().map(|assignment| &assignment.record) {
            needed.push(RecordKey::Volume(record.id));
            // A delta is no path, and its record may be the only one that names the host.
            if record.find_member(node).is_some_and(|member| !member.is_full()) {
                needed.extend(record.attachments.iter().map(|attachment| RecordKey::Host(attachment.host)));
            }
        }
        let removed_hosts = Vec::from_iter(update.removed_hosts.iter().map(|id| RecordKey::Host(*id)));
        for &key in keys.iter().chain(&removed_hosts) {
            let is_assigned = self.contents.get(&node).is_some_and(|contents| match key {
                RecordKey::Host(id) => contents.hosts.contains(&id),
                RecordKey::Volume(id) => contents.volumes.contains(&id),
                _ => false,
            });
            if self.saved.is_listed(node, key) || is_assigned {
                needed.push(key);
            } else if !needed.contains(&key) {
                update.removed_records.push(key.get_saved_key());
            }
        }
        update.records.reserve_exact(needed.len());
        needed.into_iter().for_each(|key| self.add_saved_record(update, key));
        let removed_volumes = update.removed_volumes.iter().map(|id| RecordKey::Volume(*id));
        let removed_volumes = removed_volumes.filter(|key| !self.saved.is_listed(node, *key));
        update.removed_records.extend(removed_volumes.map(RecordKey::get_saved_key));
    }

    fn build_update<'a>(
        &self,
        node: NodeId,
        selection: &Selection,
        peers: impl Iterator<Item = &'a NodeId>,
    ) -> Update {
        let deletions = Vec::from_iter(selection.deletions.iter().copied());
        let Self { revision, min_saved_revision, .. } = *self;
        let mut update = Update { revision, min_saved_revision, deletions, ..Update::default() };
        update.hosts.reserve_exact(selection.hosts.len());
        update.assignments.reserve_exact(selection.volumes.len());
        for id in peers {
            if *id == node {
                update.store_positions = self.store_positions.get(id).cloned().unwrap_or_default();
            }
            match self.peers.get(id) {
                Some(peer) => update.peers.push(peer.clone()),
                None => update.removed_peers.push(*id),
            }
        }
        for id in &selection.hosts {
            let host = self.hosts.get(id).filter(|host| host.path_nodes.binary_search(&node).is_ok());
            match host.and_then(|host| host.get_entry(node, &self.tagger)) {
                Some(entry) => update.hosts.push(entry),
                None => update.removed_hosts.push(*id),
            }
        }
        let contents = self.contents.get(&node);
        for id in &selection.volumes {
            match self
                .volumes
                .get(id)
                .filter(|_| contents.is_some_and(|contents| contents.volumes.contains(id)))
            {
                Some(record) => update.assignments.push(Assignment {
                    record: record.clone(),
                    should_prepare: self.preparations.get(id) == Some(&node),
                }),
                None => update.removed_volumes.push(*id),
            }
        }
        let unassigned = update.deletions.iter().map(|order| &order.volume).chain(&update.removed_volumes);
        let deleted = BTreeSet::from_iter(unassigned.copied().filter(|id| !self.volumes.contains_key(id)));
        update.deleted_volumes.extend(deleted);
        self.add_saved_records(node, &mut update, &selection.records);
        update
    }
}
