//! The only code that inserts, changes or removes records, so that the indexes follow them.

use std::sync::Arc;

use voldrain_api::{VolumeCounts, VolumeHealth};
use voldrain_types::{HostId, Member, NodeId, ReplicaId, Role, RunId, VolumeId, VolumeRecord};

use crate::commit::Priority;
use crate::host::Host;
use crate::node::Node;
use crate::volume::Volume;
use crate::{HostRecord, NodeRecord, Reconciler, RecordKey};

pub(crate) fn get_health_counter(counts: &mut VolumeCounts, health: VolumeHealth) -> &mut u64 {
    match health {
        VolumeHealth::Creating => &mut counts.creating,
        VolumeHealth::Healthy => &mut counts.healthy,
        VolumeHealth::Degraded => &mut counts.degraded,
        VolumeHealth::Unavailable => &mut counts.unavailable,
    }
}

impl Reconciler {
    pub(crate) fn get_node_mut(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("node identifiers in records and indexes are valid")
    }

    pub(crate) fn get_volume_mut(&mut self, id: VolumeId) -> &mut Volume {
        self.volumes.get_mut(&id).expect("volume identifiers in indexes are valid")
    }

    pub(crate) fn get_node_name(&self, id: NodeId) -> &str {
        self.nodes.get(&id).map_or("(removed node)", |node| &node.record.name)
    }

    pub(crate) fn allocate_replica_id(&mut self) -> ReplicaId {
        self.cluster.last_replica = self.cluster.last_replica.next();
        self.cluster.last_replica
    }

    pub(crate) fn insert_node(&mut self, record: NodeRecord) {
        self.node_ids.push(record.id);
        self.node_names.insert(record.name.clone(), record.id);
        let node = Node { record, liveness_since: self.now, last_heartbeat_at: self.now, ..Node::default() };
        self.nodes.insert(node.record.id, node);
    }

    /// Changes a node's record, and reconsiders its volumes if anything changed. Returns whether it did.
    pub(crate) fn update_node(&mut self, id: NodeId, change: impl FnOnce(&mut NodeRecord)) -> bool {
        let node = self.get_node_mut(id);
        let (before, was_draining, was_retiring) =
            (node.record.clone(), node.is_draining(), node.is_retiring());
        change(&mut node.record);
        if node.record == before {
            return false;
        }
        if (node.is_draining() && !was_draining) || (node.is_retiring() && !was_retiring) {
            self.extend_wave();
        }
        self.writes.enqueue(RecordKey::Node(id), Priority::Metadata);
        self.mark_node_dirty(id);
        // The node's state is derived from these sets, so they never lag behind its labels.
        for volume in self.nodes[&id].volumes.clone() {
            self.refresh_volume(volume);
        }
        true
    }

    pub(crate) fn insert_host(&mut self, record: HostRecord) {
        self.host_access.index_secrets(&record);
        self.host_names.insert(record.host_nqn.clone(), record.id);
        self.hosts.insert(
            record.id,
            Host { record, namespaces: Default::default(), connection_change_times: Default::default() },
        );
    }

    /// No record of a volume may refer to the host, in memory or in the store.
    pub(crate) fn remove_host(&mut self, id: HostId) {
        let host = self.hosts.remove(&id).expect("the caller found the host");
        self.host_names.remove(&host.record.host_nqn);
        self.host_access.forget_host(id);
        // No priority is higher, so the store never holds this record beside a later one with its NQN.
        self.writes.enqueue(RecordKey::Host(id), Priority::Metadata);
    }

    pub(crate) fn insert_volume(&mut self, volume: Volume) {
        let record = volume.stored.record.clone();
        self.volume_counts.total += 1;
        *get_health_counter(&mut self.volume_counts, volume.health) += 1;
        self.volume_names.insert(record.name.clone(), record.id);
        self.rollback.index_volume(&volume, &self.cluster.history);
        self.volumes.insert(record.id, Box::new(volume));
        self.add_to_indexes(&record, 0);
        self.mark_dirty(record.id);
    }

    pub(crate) fn remove_volume(&mut self, id: VolumeId) {
        self.cancel_move(id);
        self.rollback.forget_volume(id);
        let volume = self.volumes.remove(&id).expect("the caller found the volume");
        let record = volume.get_record();
        self.volume_counts.total -= 1;
        *get_health_counter(&mut self.volume_counts, volume.health) -= 1;
        self.volume_names.remove(&record.name);
        self.remove_from_indexes(record, volume.load_iops);
        for member in &record.members {
            self.release_member(id, member);
        }
        self.writes.enqueue(RecordKey::Volume(id), Priority::Command);
    }

    /// Changes a volume's record, and advances its membership version if its members changed.
    pub(crate) fn update_volume(
        &mut self,
        id: VolumeId,
        priority: Priority,
        change: impl FnOnce(&mut VolumeRecord),
    ) {
        let volume = self.get_volume_mut(id);
        let has_served = volume.has_served();
        let before = volume.stored.record.clone();
        let mut record = VolumeRecord::clone(&before);
        change(&mut record);
        if record.members != before.members {
            record.membership_version = record.membership_version.max(before.membership_version.next());
        }
        if record.size_bytes != before.size_bytes || record.attachments != before.attachments {
            volume.definition_revision = None;
        }
        let members = &record.members;
        let find_role =
            |replica| members.iter().find(|member| member.replica == replica).map(|member| member.role);
        let stored = &mut volume.stored;
        if has_served {
            stored.previous_targets.clear();
        }
        if record.target_node != before.target_node && !stored.previous_targets.contains(&before.target_node)
        {
            stored.previous_targets.push(before.target_node);
        }
        stored.stale_since.retain(|&(replica, _)| find_role(replica) == Some(Role::Stale));
        for member in members.iter().filter(|member| member.role == Role::Stale) {
            if stored.stale_since.iter().all(|&(replica, _)| replica != member.replica) {
                stored.stale_since.push((member.replica, record.membership_version));
            }
        }
        stored
            .unfinished_replicas
            .retain(|&replica| find_role(replica).is_some_and(|role| role != Role::InSync));
        volume.replicas.retain(|status| find_role(status.replica).is_some());

        let record = Arc::new(record);
        volume.stored.record = record.clone();
        let load_iops = volume.load_iops;
        if record.has_same_placement(&before) {
            self.adjust_counters(&before, load_iops, |counter, amount| *counter -= amount);
            self.adjust_counters(&record, load_iops, |counter, amount| *counter += amount);
        } else {
            self.remove_from_indexes(&before, load_iops);
            self.add_to_indexes(&record, load_iops);
        }
        for member in before.members.iter().filter(|member| record.find_member(member.node).is_none()) {
            self.release_member(id, member);
        }
        self.writes.enqueue(RecordKey::Volume(id), priority);
        self.refresh_volume(id);
    }

    /// Gives the volume a new epoch on the current run of `target`. A volume's epoch increases by
    /// at most one in a transaction, so the store revision bounds every epoch ever used.
    pub(crate) fn start_epoch(
        &mut self,
        id: VolumeId,
        target: NodeId,
        handoff_node: Option<NodeId>,
        priority: Priority,
    ) {
        let run: RunId = self.nodes[&target].record.run;
        assert!(!self.rollback.is_unconfirmed(id), "volume {id} gets an epoch from an unconfirmed record");
        let is_reusable = std::mem::replace(&mut self.get_volume_mut(id).is_epoch_unwritten, true);
        self.update_volume(id, priority, |record| {
            if !is_reusable {
                record.epoch = record.epoch.next();
            }
            record.target_node = target;
            record.target_run = run;
            record.handoff_node = handoff_node;
            let member = record.members.iter_mut().find(|member| member.node == target);
            if let Some(member) = member.filter(|member| member.role == Role::Stale) {
                member.role = Role::Syncing;
            }
        });
    }

    fn release_member(&mut self, id: VolumeId, member: &Member) {
        let node = self.get_node_mut(member.node);
        node.pending_moves.remove(&id);
        node.pending_retirements.remove(&id);
        node.active_resyncs.remove(&id);
        self.work.changed_nodes.insert(member.node);
        self.work.has_new_capacity = true;
    }

    fn add_to_indexes(&mut self, record: &VolumeRecord, load_iops: u64) {
        self.adjust_counters(record, load_iops, |counter, amount| *counter += amount);
        self.cancel_deletions(record);
        for member in &record.members {
            self.get_node_mut(member.node).volumes.insert(record.id);
        }
        for attachment in &record.attachments {
            self.hosts.entry(attachment.host).and_modify(|host| {
                host.namespaces.insert(attachment.nsid, record.id);
            });
        }
    }

    fn remove_from_indexes(&mut self, record: &VolumeRecord, load_iops: u64) {
        self.adjust_counters(record, load_iops, |counter, amount| *counter -= amount);
        for member in &record.members {
            self.get_node_mut(member.node).volumes.remove(&record.id);
        }
        for attachment in &record.attachments {
            self.hosts.entry(attachment.host).and_modify(|host| {
                host.namespaces.remove(&attachment.nsid);
            });
        }
    }

    fn adjust_counters(&mut self, record: &VolumeRecord, load_iops: u64, adjust: impl Fn(&mut u64, u64)) {
        for member in &record.members {
            let node = self.get_node_mut(member.node);
            if member.is_full() {
                adjust(&mut node.allocated_bytes, record.size_bytes);
                adjust(&mut node.out_of_sync_count, u64::from(member.role != Role::InSync));
            } else {
                adjust(&mut node.delta_count, 1);
                adjust(
                    &mut node.allocated_bytes,
                    if member.is_backfilling() { record.size_bytes } else { 0 },
                );
            }
        }
        let target = self.get_node_mut(record.target_node);
        adjust(&mut target.target_count, 1);
        adjust(&mut target.load_iops, load_iops);
        let has_delta = record.members.iter().any(|member| !member.is_full());
        adjust(&mut self.volume_counts.with_delta, u64::from(has_delta));
        let in_sync_count = record.members.iter().filter(|member| member.role == Role::InSync).count();
        let counts = &mut self.volume_counts.by_in_sync_count;
        adjust(&mut counts[in_sync_count.min(counts.len() - 1)], 1);
    }
}
