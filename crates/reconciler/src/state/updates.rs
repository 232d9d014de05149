//! Inserts, changes and removes records. Each function queues its record for a transaction.

use rand::Rng;
use smallvec::SmallVec;
use voldrain_types::control::AcceptedSecrets;
use voldrain_types::{
    Epoch, HostId, Member, NodeId, ReplicaId, Role, RunId, StoreRevision, VolumeId, VolumeRecord,
};

use super::ClusterState;
use super::indexes::rename;
use super::indexes::set_membership;
use super::volume::Volume;
use super::writes::Priority;
use crate::{DeletedId, HostRecord, NodeRecord, RecordKey, RolloutRecord, StoredVolume};

impl ClusterState {
    pub fn allocate_replica_id(&mut self) -> ReplicaId {
        self.record.last_replica = self.record.last_replica.next();
        self.record.last_replica
    }

    pub fn insert_node(&mut self, record: NodeRecord) {
        self.writes.enqueue(RecordKey::Node(record.id), Priority::Metadata);
        self.index_node(record);
    }

    /// Notes the feature level that all nodes have reached.
    pub fn raise_common_feature_level(&mut self) {
        let level = self.nodes.values().map(|node| node.record.feature_level).min().unwrap_or_default();
        self.record.common_feature_level = self.record.common_feature_level.max(level);
    }

    /// Changes a node's record, and reconsiders its volumes if anything changed. Returns whether it did.
    pub fn update_node(&mut self, id: NodeId, change: impl FnOnce(&mut NodeRecord)) -> bool {
        let before = &self.nodes[&id].record;
        let mut record = before.clone();
        change(&mut record);
        if record == *before {
            return false;
        }
        record.stamp_changes(before, self.record.revision.next());
        self.replace_node(record)
    }

    /// Gives a part of a node's record a new version although a command has not changed it, as long as a node
    /// may report a change from a lost history that the command must override.
    pub fn reaffirm_node(
        &mut self,
        id: NodeId,
        get_version: impl FnOnce(&mut NodeRecord) -> &mut StoreRevision,
    ) {
        let (history, mut record) = (&self.record.history, self.nodes[&id].record.clone());
        let version = get_version(&mut record);
        // An old disk can report a lost history even after every node has been heard.
        if history.has_unreported_nodes() || history.is_before_recovery(*version) {
            *version = self.record.revision.next();
            self.replace_node(record);
        }
    }

    /// Like `update_node`, for a `record` that keeps its versions.
    pub fn replace_node(&mut self, record: NodeRecord) -> bool {
        let id = record.id;
        let node = self.nodes.0.get_mut(&id).expect("the caller found the node");
        let (was_draining, was_retiring) = (node.is_draining(), node.is_retiring());
        let before = std::mem::replace(&mut node.record, record);
        if node.record == before {
            return false;
        }
        let owner = self.index.node_names.get(&node.record.name);
        assert!(owner.is_none_or(|&owner| owner == id), "two nodes are named {}", node.record.name);
        rename(&mut self.index.0.node_names, id, &before.name, &node.record.name);
        if (node.is_draining() && !was_draining) || (node.is_retiring() && !was_retiring) {
            self.extend_wave();
        }
        self.writes.enqueue(RecordKey::Node(id), Priority::Metadata);
        self.mark_node_dirty(id);
        // The node's state follows from its pending volumes, so they must never lag behind its labels.
        for volume in self.nodes[&id].index.volumes.clone() {
            self.refresh_volume(volume);
        }
        true
    }

    /// Changes no version of the node's record.
    pub fn set_upgrade_group(&mut self, id: NodeId, group: u32) {
        self.get_node_mut(id).record.upgrade_group = Some(group);
        self.writes.enqueue(RecordKey::Node(id), Priority::Planned);
        self.mark_node_dirty(id);
        self.change_count += 1;
    }

    pub fn remove_node(&mut self, id: NodeId) {
        assert!(self.nodes[&id].index.volumes.is_empty(), "node {id} is removed while it holds members");
        // Every record that refers to the node is written before its deletion.
        for volume in self.publisher.list_volumes(id) {
            self.writes.raise_priority(RecordKey::Volume(volume), Priority::Command);
        }
        for volume in self.index.active_moves.clone() {
            if self.volumes[&volume].get_move().is_some_and(|planned| planned.destination == id) {
                self.cancel_move(volume);
            }
        }
        for volume in Vec::from_iter(self.deletion_orders.keys().copied()) {
            self.remove_deletion_orders(volume, |_, node| node == id);
        }
        self.record_deletion(DeletedId::Node(id));
        let node = self.nodes.0.remove(&id).expect("checked above");
        self.index.0.node_ids.retain(|&other| other != id);
        self.index.0.node_names.remove(&node.record.name);
        self.raise_common_feature_level();
        self.writes.enqueue_last(RecordKey::Node(id), Priority::Command);
    }

    pub fn insert_host(&mut self, record: HostRecord, priority: Priority) {
        self.writes.enqueue(RecordKey::Host(record.id), priority);
        self.index_host(record);
    }

    pub fn update_host(&mut self, id: HostId, priority: Priority, change: impl FnOnce(&mut HostRecord)) {
        let before = &self.hosts[&id].record;
        let mut record = before.clone();
        change(&mut record);
        record.stamp_changes(before, self.record.revision.next());
        self.replace_host(record, priority);
    }

    /// Like `update_host`, for a `record` that keeps its versions.
    pub fn replace_host(&mut self, record: HostRecord, priority: Priority) {
        let id = record.id;
        let known = &mut self.hosts.0.get_mut(&id).expect("the caller found the host").record;
        rename(&mut self.index.0.host_names, id, &known.host_nqn, &record.host_nqn);
        *known = record;
        self.index_host_secrets(id);
        self.writes.enqueue(RecordKey::Host(id), priority);
    }

    pub fn change_host_secret(&mut self, id: HostId, secret: Option<AcceptedSecrets>) {
        let (history, record) = (&self.record.history, &self.hosts[&id].record);
        // Nodes save the version without the secret, so a restore discards a secret whose version is outdated.
        let is_repeated = record.secret == secret
            && !history.has_unreported_nodes()
            && !history.is_before_recovery(record.secret_revision);
        let revision = if is_repeated { record.secret_revision } else { self.record.revision.next() };
        self.update_host(id, Priority::Command, |record| record.set_secret(secret, revision));
    }

    /// Lets the driver change the form of each host's secrets in the working copy. It queues no write.
    pub fn iter_host_secrets_mut(&mut self) -> impl Iterator<Item = (HostId, &mut AcceptedSecrets)> {
        self.hosts.0.iter_mut().filter_map(|(id, host)| Some((*id, host.record.secret.as_mut()?)))
    }

    pub fn remove_host(&mut self, id: HostId) {
        self.record_deletion(DeletedId::Host(id));
        let host = self.hosts.0.remove(&id).expect("the caller found the host");
        assert!(host.namespaces.is_empty(), "host {id} is removed while a volume is attached to it");
        self.index.0.host_names.remove(&host.record.host_nqn);
        self.index.0.rotating_hosts.remove(&id);
        self.index.0.hosts_with_lost_secrets.remove(&id);
        self.work.changed_hosts.remove(&id);
        // No priority is higher, so the store never holds this record beside a later one with its NQN.
        self.writes.enqueue(RecordKey::Host(id), Priority::Metadata);
    }

    pub fn insert_volume(&mut self, record: VolumeRecord, priority: Priority) {
        self.writes.enqueue(RecordKey::Volume(record.id), priority);
        self.index_volume(Volume::new(StoredVolume::new(record)));
    }

    /// Also orders the deletion of the volume's replicas.
    pub fn remove_volume(&mut self, id: VolumeId) {
        let record = self.volumes[&id].stored.record.clone();
        self.forget_volume(id);
        self.delete_former_members(&record);
    }

    /// Leaves the volume's replicas on their nodes, as orphans.
    pub fn forget_volume(&mut self, id: VolumeId) {
        self.cancel_move(id);
        self.record_deletion(DeletedId::Volume(id));
        let volume = self.volumes.0.remove(&id).expect("the caller found the volume");
        self.unindex_volume(&volume);
        for member in &volume.get_record().members {
            let node = self.get_node_mut(member.node);
            if node.is_needed_by(&volume, member) {
                node.uncommitted_deletions.insert(id);
            }
        }
        self.writes.enqueue(RecordKey::Volume(id), Priority::Command);
        // Lets the components discard what they keep about it.
        self.work.mark_dirty(id);
    }

    /// Changes a volume's record, and advances its membership version if its members changed.
    pub fn update_volume(
        &mut self,
        id: VolumeId,
        priority: Priority,
        change: impl FnOnce(&mut VolumeRecord),
    ) {
        let is_unconfirmed = self.is_unconfirmed(id);
        let volume = self.get_volume_mut(id);
        let has_served = volume.has_served();
        let before = volume.stored.record.clone();
        let mut record = VolumeRecord::clone(&before);
        change(&mut record);
        // An unconfirmed record may be replaced by one from another history.
        if !is_unconfirmed {
            assert_valid_change(&before, &record);
        }
        if record.members != before.members {
            record.membership_version = record.membership_version.max(before.membership_version.next());
        }
        volume.carry_lagging_nodes(&mut record);
        if record.size_bytes > before.size_bytes {
            // A single member too, because another may join before the target has applied the growth.
            record.is_size_withheld |= !before.attachments.is_empty();
            record.is_size_withheld_by_standbys = record.is_size_withheld;
            (volume.observed.growth_applied_at, volume.observed.growth_poll_interval) = Default::default();
        }
        if (record.size_bytes, record.is_size_withheld) != (before.size_bytes, before.is_size_withheld)
            || record.attachments != before.attachments
            || record.fill.is_some() != before.fill.is_some()
        {
            volume.definition_revision = None;
        }
        if has_served {
            volume.stored.previous_targets.clear();
        }
        volume.stored.replace_record(record);
        let record = volume.stored.record.clone();
        volume
            .observed
            .replicas
            .retain(|status| record.members.iter().any(|member| member.replica == status.replica));
        self.writes.enqueue(RecordKey::Volume(id), priority);
        self.reindex_volume(&before, &record);
        // A growth changes nothing that nodes report.
        if record.is_size_withheld && record.size_bytes > before.size_bytes {
            self.work.mark_dirty(id);
        }
    }

    /// Changes the parts of a stored volume that are outside its record.
    pub fn update_volume_intent(
        &mut self,
        id: VolumeId,
        priority: Priority,
        change: impl FnOnce(&mut StoredVolume),
    ) {
        change(&mut self.get_volume_mut(id).stored);
        let is_unowned = self.volumes[&id].stored.owner.is_none();
        set_membership(&mut self.index.0.unowned_volumes, id, is_unowned);
        self.writes.enqueue(RecordKey::Volume(id), priority);
        self.work.mark_dirty(id);
    }

    /// Notes that a new full member has never been in sync. Call it before the update that adds the member.
    pub fn mark_unfinished(&mut self, id: VolumeId, replica: ReplicaId) {
        self.get_volume_mut(id).stored.unfinished_replicas.push(replica);
    }

    pub fn set_needs_all_nodes(&mut self, id: VolumeId, needs_all_nodes: bool, priority: Priority) {
        self.get_volume_mut(id).stored.needs_all_nodes = needs_all_nodes;
        self.writes.enqueue(RecordKey::Volume(id), priority);
    }

    /// Makes an unconfirmed volume whose record loses a member wait for every node, and gives its epoch to a run that
    /// no process has. That member may be all that keeps a target which the lost history replaced from serving.
    pub fn suspend_volume(&mut self, id: VolumeId) {
        let unused_run = RunId(self.rng.random());
        self.update_volume(id, Priority::Command, |record| record.target_run = unused_run);
        self.set_needs_all_nodes(id, true, Priority::Command);
    }

    /// Gives the volume a new epoch on the current run of `target`. Above the leader's floor, a volume's epoch
    /// increases by at most one in a transaction, so the store revision bounds every epoch ever used.
    pub fn start_epoch(
        &mut self,
        id: VolumeId,
        target: NodeId,
        handoff_node: Option<NodeId>,
        priority: Priority,
    ) {
        assert!(!self.is_unconfirmed(id), "volume {id} gets an epoch from an unconfirmed record");
        let run = self.nodes[&target].record.run;
        let min_epoch = Epoch(self.record.history.get_epoch_floor());
        let is_reusable = std::mem::replace(&mut self.get_volume_mut(id).is_epoch_unwritten, true);
        self.update_volume(id, priority, |record| {
            if !is_reusable {
                record.epoch = record.epoch.next().max(min_epoch);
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

    /// Makes every volume unconfirmed, and discards what nodes have reported about their replicas.
    pub fn unconfirm_volumes(&mut self) {
        for id in Vec::from_iter(self.volumes.keys().copied()) {
            self.index.0.unconfirmed_volumes.insert(id);
            self.cancel_move(id);
            let observed = &mut self.get_volume_mut(id).observed;
            (observed.status, observed.replicas, observed.lag) = (None, SmallVec::new(), None);
            self.work.mark_dirty(id);
        }
    }

    /// Gives an unconfirmed volume an epoch above those of all lost histories. The caller starts that epoch.
    pub fn confirm_volume(&mut self, id: VolumeId) {
        if self.is_unconfirmed(id) {
            // An earlier leader of this recovery may have used its floor before a rollback in place.
            let epoch =
                Epoch(self.record.history.get_counter_floor().max(self.record.history.get_epoch_floor()));
            self.update_volume(id, Priority::Urgent, |record| record.epoch = epoch);
            self.set_needs_all_nodes(id, false, Priority::Urgent);
            let volume = self.get_volume_mut(id);
            volume.is_epoch_unwritten = true;
            volume.stored.presumed_revision.get_or_insert(volume.stored.record.revision);
            self.index.0.unconfirmed_volumes.remove(&id);
            self.writes.hold_snapshots_for(RecordKey::Volume(id));
        }
    }

    /// Returns whether `rollout` differs from its previous version.
    pub fn put_rollout(&mut self, mut rollout: RolloutRecord) -> bool {
        let has_changed = self.rollouts.get(&rollout.id) != Some(&rollout);
        if has_changed {
            // A record that may be outdated must not override the one that a node may still report.
            if !self.record.history.has_unreported_nodes() || rollout.is_finished() {
                rollout.revision = self.record.revision.next();
            }
            self.replace_rollout(rollout);
        }
        has_changed
    }

    /// Like `put_rollout`, for a `rollout` that keeps its version.
    pub fn replace_rollout(&mut self, rollout: RolloutRecord) {
        // Queued after the labels that it refers to, so it is never committed before them.
        self.writes.enqueue_last(RecordKey::Rollout(rollout.id), Priority::Command);
        self.record.last_rollout = self.record.last_rollout.max(rollout.id);
        self.rollouts.0.insert(rollout.id, rollout);
        self.change_count += 1;
    }

    pub fn remove_oldest_rollouts(&mut self, kept_count: usize) {
        while self.rollouts.len() > kept_count
            && let Some(id) =
                self.rollouts.values().find(|rollout| rollout.is_finished()).map(|rollout| rollout.id)
        {
            self.rollouts.0.remove(&id);
            self.writes.enqueue(RecordKey::Rollout(id), Priority::Command);
        }
    }
}

/// Panics before a record that could lose data reaches the store. The next leader loads the committed one.
fn assert_valid_change(before: &VolumeRecord, after: &VolumeRecord) {
    let id = before.id;
    assert!(
        after.epoch >= before.epoch,
        "volume {id} returns from epoch {} to {}",
        before.epoch,
        after.epoch
    );
    assert!(after.size_bytes >= before.size_bytes, "volume {id} shrinks to {} bytes", after.size_bytes);
    assert!(
        after.is_initialized() || !before.is_initialized(),
        "volume {id} would trust its empty replicas again"
    );
    assert!(
        after.find_member(after.target_node).is_some_and(Member::is_full),
        "the target of volume {id} has no full replica"
    );
    assert!(
        after.is_shared || after.attachments.len() <= before.attachments.len().max(1),
        "volume {id} is not shared, and gets a second host"
    );
    for member in &after.members {
        assert!(
            after.find_member(member.node) == Some(member),
            "volume {id} has two members on node {}",
            member.node
        );
        let is_consistent = match member.role {
            Role::InSync => member.is_full(),
            Role::Delta => member.get_delta_start().is_some(),
            Role::Syncing | Role::Stale => true,
        };
        assert!(is_consistent, "the role of {member:?} in volume {id} contradicts its kind");
    }
}
