//! Keeps the indexes and each volume's health in step with the records, and checks that they are.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use voldrain_api::{self as api, VolumeHealth};
use voldrain_types::{HostId, Member, Role, VolumeId, VolumeRecord};

use super::host::Host;
use super::node::{Node, NodeIndex};
use super::planned_moves::{Move, MoveState};
use super::volume::Volume;
use super::{ClusterState, Indexes};
use crate::{HostRecord, NodeRecord};

/// Returns whether `set` changed.
pub(super) fn set_membership<T: Ord>(set: &mut BTreeSet<T>, id: T, is_member: bool) -> bool {
    if is_member { set.insert(id) } else { set.remove(&id) }
}

pub(super) fn rename<T>(names: &mut BTreeMap<String, T>, id: T, previous: &str, name: &str) {
    if previous != name {
        names.remove(previous);
        names.insert(name.to_owned(), id);
    }
}

fn get_health_counter(counts: &mut api::VolumeCounts, health: VolumeHealth) -> &mut u64 {
    match health {
        VolumeHealth::Creating => &mut counts.creating,
        VolumeHealth::Healthy => &mut counts.healthy,
        VolumeHealth::Degraded => &mut counts.degraded,
        VolumeHealth::Unavailable => &mut counts.unavailable,
    }
}

/// Adds an amount to a counter, or subtracts it.
type Adjustment = fn(&mut u64, u64);
const ADD: Adjustment = |counter, amount| *counter += amount;
const SUBTRACT: Adjustment = |counter, amount| *counter -= amount;

fn count_member(
    index: &mut NodeIndex,
    record: &VolumeRecord,
    member: &Member,
    load_iops: u64,
    adjust: Adjustment,
) {
    let disk = index.disks.entry(member.disk).or_default();
    if member.is_full() || member.is_backfilling() {
        adjust(&mut index.allocated_bytes, record.get_allocated_bytes());
        adjust(&mut disk.allocated_bytes, record.get_allocated_bytes());
    } else {
        adjust(&mut index.delta_bytes, record.size_bytes);
        adjust(&mut disk.delta_bytes, record.size_bytes);
    }
    adjust(&mut disk.replica_count, 1);
    if disk.replica_count == 0 {
        index.disks.remove(&member.disk);
    }
    adjust(&mut index.out_of_sync_count, u64::from(member.is_full() && member.role != Role::InSync));
    adjust(&mut index.delta_count, u64::from(!member.is_full()));
    if member.node == record.target_node {
        adjust(&mut index.target_count, 1);
        adjust(&mut index.load_iops, load_iops);
    }
}

fn count_volume(
    counts: &mut api::VolumeCounts,
    record: &VolumeRecord,
    health: VolumeHealth,
    adjust: Adjustment,
) {
    adjust(&mut counts.total, 1);
    adjust(get_health_counter(counts, health), 1);
    adjust(&mut counts.with_delta, u64::from(record.members.iter().any(|member| !member.is_full())));
    let in_sync_count = record.count_in_sync_members();
    let counts = &mut counts.by_in_sync_count;
    adjust(&mut counts[in_sync_count.min(counts.len() - 1)], 1);
}

/// Whether `volume` keeps `node` from being drained.
fn is_move_pending(volume: &Volume, node: &Node) -> bool {
    let id = node.record.id;
    node.is_draining()
        && (id == volume.get_record().target_node
            || (!volume.has_served() && volume.stored.previous_targets.contains(&id)))
}

impl ClusterState {
    pub(super) fn index_node(&mut self, record: NodeRecord) {
        self.index.0.node_ids.push(record.id);
        self.index.0.node_names.insert(record.name.clone(), record.id);
        self.nodes.0.insert(record.id, Node { record, liveness_since: self.now, ..Node::default() });
    }

    pub(super) fn index_host(&mut self, record: HostRecord) {
        let id = record.id;
        self.index.0.host_names.insert(record.host_nqn.clone(), id);
        self.hosts.0.insert(
            id,
            Host { record, namespaces: BTreeMap::new(), connection_change_times: Default::default() },
        );
        self.index_host_secrets(id);
    }

    pub(super) fn index_host_secrets(&mut self, id: HostId) {
        let is_lost = self.hosts[&id].record.is_secret_lost;
        set_membership(&mut self.index.0.hosts_with_lost_secrets, id, is_lost);
        let is_rotating = self.hosts[&id].record.has_previous_secret();
        set_membership(&mut self.index.0.rotating_hosts, id, is_rotating);
        set_membership(&mut self.work.changed_hosts, id, is_rotating);
    }

    pub(super) fn index_volume(&mut self, volume: Volume) {
        let record = volume.stored.record.clone();
        self.index.0.volume_names.insert(record.name.clone(), record.id);
        self.index_references(&record, true);
        if self.record.history.is_before_recovery(record.revision) {
            self.index.0.unconfirmed_volumes.insert(record.id);
        }
        self.adjust_counters(&record, volume.health, volume.load_iops, ADD);
        set_membership(&mut self.index.0.unowned_volumes, record.id, volume.stored.owner.is_none());
        self.volumes.0.insert(record.id, Box::new(volume));
        self.index_placement(&record);
        self.work.mark_dirty(record.id);
    }

    pub(super) fn unindex_volume(&mut self, volume: &Volume) {
        let record = volume.get_record();
        self.index.0.volume_names.remove(&record.name);
        self.index_references(record, false);
        // Its unfinished clones have failed.
        self.iter_clones(record.uuid).collect::<Vec<_>>().into_iter().for_each(|id| self.work.mark_dirty(id));
        self.index.0.unconfirmed_volumes.remove(&record.id);
        self.index.0.unowned_volumes.remove(&record.id);
        self.adjust_counters(record, volume.health, volume.load_iops, SUBTRACT);
        self.unindex_placement(record, None);
    }

    pub(super) fn reindex_volume(&mut self, before: &VolumeRecord, after: &VolumeRecord) {
        let Volume { health, load_iops, .. } = *self.volumes[&after.id];
        rename(&mut self.index.0.volume_names, after.id, &before.name, &after.name);
        if before.uuid != after.uuid || before.fill.is_some() || after.fill.is_some() {
            self.index_references(before, false);
            self.index_references(after, true);
        }
        self.adjust_counters(before, health, load_iops, SUBTRACT);
        self.adjust_counters(after, health, load_iops, ADD);
        if !after.has_same_placement(before) {
            self.unindex_placement(before, Some(after));
            self.index_placement(after);
        }
        self.refresh_volume(after.id);
    }

    /// Adds the UUID of `record`, its fill and its link to the parent of a clone, or removes them. The parent's record follows.
    fn index_references(&mut self, record: &VolumeRecord, is_added: bool) {
        match is_added {
            true => self.index.0.volume_uuids.insert(record.uuid, record.id),
            false => self.index.0.volume_uuids.remove(&record.uuid),
        };
        set_membership(&mut self.index.0.fills, record.id, is_added && record.fill.is_some());
        if let Some(source) = record.get_clone_source() {
            set_membership(&mut self.index.0.clones, (source.volume_uuid, record.id), is_added);
            self.index
                .volume_uuids
                .get(&source.volume_uuid)
                .into_iter()
                .for_each(|id| self.work.mark_dirty(*id));
        }
    }

    /// Returns the unfinished clones of the volume `parent`.
    pub fn iter_clones(&self, parent: uuid::Uuid) -> impl Iterator<Item = VolumeId> {
        self.index.clones.range((parent, VolumeId(0))..=(parent, VolumeId(u64::MAX))).map(|(_, id)| *id)
    }

    fn adjust_counters(
        &mut self,
        record: &VolumeRecord,
        health: VolumeHealth,
        load_iops: u64,
        adjust: Adjustment,
    ) {
        count_volume(&mut self.index.0.volume_counts, record, health, adjust);
        for member in &record.members {
            count_member(&mut self.get_node_mut(member.node).index, record, member, load_iops, adjust);
        }
    }

    fn index_placement(&mut self, record: &VolumeRecord) {
        // Only the recovery from a store rollback makes a replica with a deletion order a member again.
        self.remove_deletion_orders(record.id, |replica, _| {
            record.members.iter().any(|member| member.replica == replica)
        });
        for member in &record.members {
            self.get_node_mut(member.node).index.volumes.insert(record.id);
        }
        for attachment in &record.attachments {
            self.hosts
                .0
                .entry(attachment.host)
                .and_modify(|host| _ = host.namespaces.insert(attachment.nsid, record.id));
        }
    }

    /// Leaves the nodes that also have a member in `next`.
    fn unindex_placement(&mut self, record: &VolumeRecord, next: Option<&VolumeRecord>) {
        for member in record
            .members
            .iter()
            .filter(|member| next.is_none_or(|next| next.find_member(member.node).is_none()))
        {
            let index = &mut self.get_node_mut(member.node).index;
            index.volumes.remove(&record.id);
            for volumes in [&mut index.pending_moves, &mut index.pending_retirements] {
                volumes.remove(&record.id);
            }
            self.work.changed_nodes.insert(member.node);
            self.work.has_new_capacity = true;
        }
        for attachment in &record.attachments {
            self.hosts
                .0
                .entry(attachment.host)
                .and_modify(|host| _ = host.namespaces.remove(&attachment.nsid));
        }
    }

    /// Recomputes the volume's health, and whether it keeps its members' nodes from being drained or retired.
    pub fn refresh_volume(&mut self, id: VolumeId) {
        let health = self.compute_health(&self.volumes[&id]);
        self.track_outage(id, health);
        let needed_ephemeral_nodes = self.list_needed_ephemeral_nodes(&self.volumes[&id]);
        let volume = self.volumes.0.get_mut(&id).expect("the caller found the volume");
        volume.needed_ephemeral_nodes = needed_ephemeral_nodes;
        if let Some(lag) = &mut volume.observed.lag {
            lag.has_unseen_grant = false;
        }
        let counts = &mut self.index.0.volume_counts;
        *get_health_counter(counts, std::mem::replace(&mut volume.health, health)) -= 1;
        *get_health_counter(counts, health) += 1;
        for member in &volume.get_record().members {
            let node = self.nodes.0.get_mut(&member.node).expect("members are on registered nodes");
            let is_move_pending = is_move_pending(volume, node);
            let is_retirement_pending = node.is_retiring() && node.is_needed_by(volume, member);
            if set_membership(&mut node.index.pending_moves, id, is_move_pending)
                | set_membership(&mut node.index.pending_retirements, id, is_retirement_pending)
            {
                self.work.changed_nodes.insert(member.node);
            }
        }
    }

    fn compute_health(&self, volume: &Volume) -> VolumeHealth {
        let record = volume.get_record();
        // During a switchover the report of the old target still applies.
        let old_status = volume
            .observed
            .status
            .as_ref()
            .filter(|status| volume.is_switching() && status.epoch < record.epoch);
        let status = old_status.or(volume.get_epoch_status());
        if !record.is_initialized() || status.is_some_and(|status| !status.is_initialized) {
            return VolumeHealth::Creating;
        }
        let is_serving = volume.is_switching()
            || (self.is_target_running(volume)
                // In a mass loss a node stays suspect for long, and its last report is outdated.
                && self.nodes[&record.target_node].is_reachable()
                && status.is_some_and(|status| status.is_serving() && !status.is_stalled));
        let is_stalled = record
            .iter_required_members()
            .any(|member| volume.is_member_faulty(member) || self.nodes[&member.node].is_offline());
        if !is_serving || is_stalled || record.is_salvaging() {
            VolumeHealth::Unavailable
        } else if record.count_in_sync_members() < usize::from(record.replica_count)
            || record.members.iter().any(|member| volume.is_member_unverified(member))
            || volume.stored.mismatched_block_count > 0
        {
            VolumeHealth::Degraded
        } else {
            VolumeHealth::Healthy
        }
    }

    /// Rebuilds every index from the records, and panics if one differs. It visits every volume.
    pub fn assert_indexes(&self) {
        let mut expected = Indexes::default();
        let mut node_indexes: FxHashMap<_, _> =
            self.nodes.keys().map(|&id| (id, NodeIndex::default())).collect();
        let mut namespaces = BTreeSet::new();
        for (&id, volume) in self.volumes.iter() {
            let record = volume.get_record();
            assert_eq!(self.index.volume_names.get(&record.name), Some(&id));
            assert_eq!(self.index.unowned_volumes.contains(&id), volume.stored.owner.is_none());
            count_volume(&mut expected.volume_counts, record, volume.health, ADD);
            set_membership(
                &mut expected.unplanned_moves,
                id,
                matches!(volume.move_state, MoveState::AwaitingPlan),
            );
            set_membership(&mut expected.active_moves, id, volume.get_move().is_some());
            namespaces
                .extend(record.attachments.iter().map(|attachment| (attachment.host, attachment.nsid, id)));
            for (node, target_change, load_change) in
                volume.get_move().into_iter().flat_map(Move::iter_planned_changes)
            {
                let index = node_indexes.entry(node).or_default();
                index.planned_target_change += target_change;
                index.planned_load_change += load_change;
            }
            for member in &record.members {
                assert!(!self.has_deletion_order(id, member.replica), "{member:?} has a deletion order");
                let (node, index) = (&self.nodes[&member.node], node_indexes.entry(member.node).or_default());
                index.volumes.insert(id);
                count_member(index, record, member, volume.load_iops, ADD);
                // A report changes these sets only when its volume is reconciled.
                let (has_move, has_retirement) = match self.work.is_dirty(id) {
                    true => {
                        (node.index.pending_moves.contains(&id), node.index.pending_retirements.contains(&id))
                    }
                    false => (
                        is_move_pending(volume, node),
                        node.is_retiring() && node.is_needed_by(volume, member),
                    ),
                };
                set_membership(&mut index.pending_moves, id, has_move);
                set_membership(&mut index.pending_retirements, id, has_retirement);
            }
        }
        for (id, index) in node_indexes {
            assert_eq!(self.nodes[&id].index, index, "the index of node {id}");
            assert_eq!(self.index.node_names.get(self.get_node_name(id)), Some(&id));
        }
        for (&id, host) in self.hosts.iter() {
            assert_eq!(self.index.host_names.get(&host.record.host_nqn), Some(&id));
            set_membership(&mut expected.rotating_hosts, id, host.record.has_previous_secret());
            for (&nsid, &volume) in &host.namespaces {
                assert!(
                    namespaces.remove(&(id, nsid, volume)),
                    "host {id} is not attached to volume {volume}"
                );
            }
        }
        let index = &*self.index;
        assert!(namespaces.is_empty(), "attachments are missing from their hosts' indexes: {namespaces:?}");
        assert!(index.unconfirmed_volumes.iter().all(|id| self.volumes.contains_key(id)));
        assert_eq!(
            [index.node_ids.len(), index.node_names.len(), index.host_names.len(), index.volume_names.len()],
            [self.nodes.len(), self.nodes.len(), self.hosts.len(), self.volumes.len()]
        );
        assert_eq!(
            (index.volume_counts, &index.unplanned_moves, &index.active_moves, &index.rotating_hosts),
            (
                expected.volume_counts,
                &expected.unplanned_moves,
                &expected.active_moves,
                &expected.rotating_hosts
            )
        );
    }
}
